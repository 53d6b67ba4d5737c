//! Sharing a saturated thread between apps, by deficit round robin.
//!
//! A thread's run queue is first come, first served, so one app's storm would delay all. Instead
//! each app may start a millisecond of work in each pass over the run queue, and the rest waits in
//! its own line. The thread never idles meanwhile, so waiting costs no throughput.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicI64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    task,
    time::{Instant, timeout_at},
};

/// In microseconds of work, like all costs here.
const QUANTUM: i64 = 1000;
/// Work that is never followed by a turn, such as a watch's, must not add up for ever.
const MAX_DEBT: i64 = 32 * QUANTUM;
/// Longer than a line of small requests can get within the app's memory. They are better kept
/// waiting, since refusing one costs as much as answering it.
pub const MAX_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Turns {
    /// The lines in which something waits.
    busy: Mutex<Vec<Arc<Line>>>,
    became_busy: Notify,
    waiting: AtomicUsize,
}

/// One app's. Bounded by the memory that each request holds, and by the connections.
#[derive(Default)]
pub struct Line {
    credit: AtomicI64,
    waiters: Mutex<VecDeque<Waiter>>,
}

/// A turn that a request asked for when it joined a round, so that it is woken once for both.
pub struct Booking {
    line: Arc<Line>,
    cost: u64,
    go: oneshot::Sender<()>,
}

struct Waiter {
    cost: u64,
    since: Instant,
    go: oneshot::Sender<()>,
}

impl Line {
    /// For work whose cost is known only afterwards.
    pub fn charge(&self, cost: u64) {
        self.credit.fetch_sub(cost as i64, Relaxed);
    }

    /// The receiver fails if the booking is dropped, or if its turn would take too long.
    pub fn book(self: &Arc<Self>, cost: u64) -> (Booking, oneshot::Receiver<()>) {
        let (line, (go, turn)) = (self.clone(), oneshot::channel());
        (Booking { line, cost, go }, turn)
    }

    /// Takes a turn at once, unless others wait or the credit is spent.
    fn try_take(&self, cost: u64) -> bool {
        let is_free = self.waiters.lock().is_empty() && self.credit.load(Relaxed) > 0;
        if is_free {
            self.charge(cost);
        }
        is_free
    }
}

impl Turns {
    /// Waits until the app may start work of about this cost. False if that would take too long, or
    /// last beyond the request's deadline.
    pub async fn take(&self, line: &Arc<Line>, cost: u64, deadline: Instant) -> bool {
        if line.try_take(cost) {
            return true;
        }
        let ((booking, turn), now) = (line.book(cost), Instant::now());
        self.queue(booking, now);
        if now + MAX_WAIT <= deadline {
            return turn.await.is_ok();
        }
        // Boxed, so that only a request that is short of time carries a timer.
        matches!(Box::pin(timeout_at(deadline, turn)).await, Ok(Ok(())))
    }

    /// Gives each its turn, or its place in line.
    pub fn admit(&self, bookings: Vec<Booking>, now: Instant) {
        for booking in bookings {
            if booking.line.try_take(booking.cost) {
                let _ = booking.go.send(());
            } else {
                self.queue(booking, now);
            }
        }
    }

    pub fn waiting(&self) -> usize {
        self.waiting.load(Relaxed)
    }

    pub async fn run(&self) {
        loop {
            self.became_busy.notified().await;
            while self.pass() {
                // Returns after all that is ready has run, and new input has been polled.
                task::yield_now().await;
            }
        }
    }

    fn queue(&self, Booking { line, cost, go }: Booking, since: Instant) {
        let mut waiters = line.waiters.lock();
        if waiters.is_empty() {
            self.busy.lock().push(line.clone());
            self.became_busy.notify_one();
        }
        waiters.push_back(Waiter { cost, since, go });
        self.waiting.fetch_add(1, Relaxed);
    }

    /// Returns whether any line had waiters.
    fn pass(&self) -> bool {
        let (mut busy, now) = (self.busy.lock(), Instant::now());
        let any = !busy.is_empty();
        busy.retain(|line| {
            let mut waiters = line.waiters.lock();
            let before = waiters.len();
            while waiters
                .pop_front_if(|waiter| now - waiter.since > MAX_WAIT)
                .is_some()
            {}
            let mut credit = line.credit.load(Relaxed).clamp(-MAX_DEBT, 0) + QUANTUM;
            while let Some(waiter) = waiters.pop_front_if(|_| credit > 0) {
                credit -= waiter.cost as i64;
                let _ = waiter.go.send(());
            }
            line.credit.store(credit, Relaxed);
            self.waiting.fetch_sub(before - waiters.len(), Relaxed);
            !waiters.is_empty()
        });
        any
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_modest_app_overtakes_a_storm_which_keeps_its_order() {
        let (turns, done) = (Turns::default(), Mutex::new(Vec::new()));
        let (storm, modest) = (Arc::default(), Arc::default());
        let work = async |line, number| {
            assert!(turns.take(line, 500, Instant::now() + 60 * MAX_WAIT).await);
            done.lock().push(number);
        };
        let all = (0..20)
            .map(|number| work(&storm, number))
            .chain([work(&modest, 99)]);
        tokio::select! {
            biased;
            _ = join_all(all) => {}
            () = turns.run() => {}
        }
        let expected: Vec<_> = [0, 1, 99].into_iter().chain(2..20).collect();
        assert_eq!((&*done.lock(), turns.waiting()), (&expected, 0));
    }

    #[tokio::test]
    async fn a_request_leaves_a_line_that_does_not_move_at_its_deadline() {
        let (turns, line) = (Turns::default(), Arc::default());
        let take = turns.take(&line, 1, Instant::now() + MAX_WAIT / 100);
        assert_eq!(tokio::time::timeout(60 * MAX_WAIT, take).await, Ok(false));
    }
}
