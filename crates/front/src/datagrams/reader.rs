//! Which threads read datagrams, and when.
//!
//! Waking a thread costs more than a derive. So one thread reads for as long as it keeps up, and only glances
//! at its socket while datagrams come steadily. When it falls behind, others open sockets on the same
//! port, and the kernel spreads the senders over them. One that still falls behind hears only some of its senders.

use std::{io, sync::atomic::Ordering::Relaxed, time::Duration};

use futures_util::FutureExt as _;
use kedge_core::frames::datagram::{
    opening::is_opening,
    session_of,
    sieve::{self, Sieve},
};
use kedge_service::turns::{self, Step};
use tokio::{io::Interest, time::Instant};

use super::{
    Datagrams,
    socket::{Batch, Socket},
};

/// Datagrams a second from which a glance each millisecond wakes a thread less often than they would.
const STEADY_RATE: f32 = 1500.0;
const COUNTED_OVER: Duration = Duration::from_millis(50);
/// A thread is behind if its queue was never shorter than this while it counted.
pub const BEHIND: Duration = Duration::from_millis(1);
/// A helper leaves once it has had under this many datagrams a second, and has not been behind, for this long.
const SLACK: (f32, Duration) = (10_000.0, Duration::from_secs(5));
/// That rate is a mean over about so many counts, so that a burst after a stall keeps no helper.
const COUNTS_IN_MEAN: f32 = 10.0;

/// Anyone can send openings. While they are one datagram in so many, they are sifted at this part of the queue at which sessions are.
const OPENINGS: (usize, u32) = (8, 4);

/// What one thread has read lately.
struct Traffic {
    since: Instant,
    datagrams: usize,
    least_queue: Duration,
    /// Datagrams a second, when it last counted.
    rate: f32,
    mean_rate: f32,
    needed_at: Instant,
    began: Instant,
    sieve: Sieve,
    openings: Sieve,
    /// As it last told its thread.
    backlog: Duration,
    kernels_limits: [u32; 2],
}

impl Datagrams {
    pub(super) async fn read_first(&self) {
        self.read(&self.port.socket, false).await;
    }

    pub(super) async fn help(&self) {
        loop {
            self.port.is_behind.notified().await;
            if let Ok(socket) = self.port.socket.sibling() {
                self.read(&socket, true).await;
                // A call for help that came while it was helping is out of date.
                self.port.is_behind.notified().now_or_never();
            }
        }
    }

    async fn read(&self, socket: &Socket, may_leave: bool) {
        let (mut batch, mut watched, mut traffic) =
            (Batch::new(), socket.watch().ok(), Traffic::new());
        loop {
            match &watched {
                Some(watched) => drop(watched.readable().await),
                None => self.beats.glance.next().await,
            }
            while !self.read_batch(socket, &mut batch, &mut traffic) {
                turns::pause().await;
            }
            if may_leave && Step::current().began > traffic.needed_at + SLACK.1 {
                return;
            }
            if let Some(watched) = &watched {
                let emptied = || Err::<(), _>(io::ErrorKind::WouldBlock.into());
                let _ = watched.try_io(Interest::READABLE, emptied);
            }
            // A backlog must be seen to end, even if nothing more comes or passes.
            let is_steady = traffic.rate >= STEADY_RATE && super::beat::is_crowd(&self.lane);
            watched = match is_steady || traffic.backlog >= BEHIND {
                true => None,
                false => watched.or_else(|| socket.watch().ok()),
            };
            turns::pause().await;
        }
    }

    /// Returns whether it has emptied the socket.
    fn read_batch(&self, socket: &Socket, batch: &mut Batch, traffic: &mut Traffic) -> bool {
        let (is_empty, step) = (socket.receive(batch), Step::current());
        let queue = match is_empty {
            true => step.began.saturating_duration_since(step.woken),
            false => batch.waited(),
        };
        let queue = queue.max(self.lane.strangers.turns().queue());
        if traffic.count(batch.count, queue, step.began) {
            self.port.is_behind.notify_one();
        }
        let network = self.look_at_network(batch);
        self.sift(socket, batch, traffic);
        if batch.count > 1 {
            let heard = batch.datagrams().filter(|it| traffic.sieve.passes(it.0));
            let ids = Vec::from_iter(heard.filter_map(|it| session_of(it.0)));
            self.port.sessions.warm(&ids);
        }
        self.take_all(batch, &traffic.sieve, network);
        is_empty
    }

    /// Only the kernel's queue counts here, since it alone holds up all apps.
    fn sift(&self, socket: &Socket, batch: &mut Batch, traffic: &mut Traffic) {
        let (waited, count) = (batch.waited(), batch.count);
        let is_flooded = waited >= BEHIND
            && OPENINGS.0 * batch.datagrams().filter(|it| is_opening(it.0)).count() >= count;
        let (sieve, now) = (&mut traffic.sieve, Step::current().began - traffic.began);
        let third_full = socket.holds as f32 / 3.0 / traffic.rate.max(1.0);
        let aim = sieve::QUEUE.min(Duration::from_secs_f32(third_full));
        (traffic.openings).note(now, waited * u32::from(is_flooded), aim / OPENINGS.1);
        let (has_ended, now) = (sieve.note(now, waited, aim), self.port.now());
        let mut pacer = self.port.pacer.lock();
        if pacer.note(now, waited, sieve) {
            self.port.owes_calls.notify_one();
        }
        let backlog = pacer.backlog(now, sieve);
        let paces = pacer.is_past_capacity(now);
        drop(pacer);
        if !has_ended {
            return;
        }
        self.lane.strangers.turns().set_backlog(backlog);
        traffic.backlog = backlog;
        let spared = match sieve.is_open() {
            true => sieve.spared.clone(),
            false => {
                self.port.is_short.notify_one();
                self.port.spared.lock().clone()
            }
        };
        let has_new_list = std::mem::replace(&mut sieve.spared, spared) != sieve.spared;
        let limits = [sieve.limit(), traffic.openings.limit()];
        if (has_new_list || limits != traffic.kernels_limits)
            && socket.sift(sieve, &traffic.openings).is_ok()
        {
            traffic.kernels_limits = limits;
        }
        let ignored = (100.0 * (1.0 - sieve.share())).ceil() as u64;
        let paused = self.port.paused_percent.load(Relaxed) * u64::from(paces);
        (self.lane.meters.ignored_percent).store(ignored.max(paused), Relaxed);
    }
}

impl Traffic {
    fn new() -> Self {
        let now = Step::current().began;
        Self {
            since: now,
            datagrams: 0,
            least_queue: Duration::MAX,
            rate: 0.0,
            mean_rate: 0.0,
            needed_at: now,
            began: now,
            sieve: Sieve::new(rand::random()),
            openings: Sieve::new(rand::random()),
            backlog: Duration::ZERO,
            kernels_limits: [u32::MAX; 2],
        }
    }

    /// Returns whether it has just found the thread to be behind.
    fn count(&mut self, datagrams: usize, queue: Duration, now: Instant) -> bool {
        self.datagrams += datagrams;
        self.least_queue = self.least_queue.min(queue);
        let passed = now.saturating_duration_since(self.since);
        if passed < COUNTED_OVER {
            return false;
        }
        self.rate = self.datagrams as f32 / passed.as_secs_f32();
        let is_behind = self.least_queue >= BEHIND;
        self.mean_rate += (self.rate - self.mean_rate) / COUNTS_IN_MEAN;
        if is_behind || self.mean_rate >= SLACK.0 {
            self.needed_at = now;
        }
        (self.since, self.datagrams, self.least_queue) = (now, 0, Duration::MAX);
        is_behind
    }
}
