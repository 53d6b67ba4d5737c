//! Whose handshake starts next, when there are more than a thread can do.
//!
//! A caller that gives up dials again. Served oldest first, each would have gone by its turn, and the
//! crowd would never get in. So addresses take turns, and once there is a line, the newest go first.

use std::{
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    net::IpAddr,
    task::{Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

/// Until the oldest has waited this long, it goes first.
const SHORT_WAIT: Duration = Duration::from_millis(20);
/// A caller that is still there after this long will probably stay, and gets one turn in `PATIENT_EVERY`.
const PATIENT_WAIT: Duration = Duration::from_millis(600);
const PATIENT_EVERY: u64 = 4;

#[derive(Default)]
pub struct Door(Mutex<Waiting>);

#[derive(Default)]
struct Waiting {
    by_address: BTreeMap<IpAddr, Callers>,
    turns: VecDeque<IpAddr>,
    arrivals: u64,
    keeper: Option<Waker>,
}

#[derive(Default)]
struct Callers {
    by_arrival: BTreeMap<u64, (Instant, oneshot::Sender<()>)>,
    admitted: u64,
}

struct Place<'a>(&'a Door, IpAddr, u64);

impl Door {
    /// Dropping the future gives up the place.
    pub async fn wait(&self, from: IpAddr) {
        let (go, turn) = oneshot::channel();
        let _place = Place(self, from, self.0.lock().add(from, Instant::now(), go));
        let _ = turn.await;
    }

    /// Must run in the same line as the handshakes. It lets one in each time that it comes to the
    /// front, so those that have begun, and news of those that have gone, come before the next.
    pub async fn keep(&self) {
        poll_fn(|cx| {
            let mut waiting = self.0.lock();
            match waiting.next(Instant::now()) {
                Some(go) => {
                    let _ = go.send(());
                    cx.waker().wake_by_ref();
                }
                None => waiting.keeper = Some(cx.waker().clone()),
            }
            Poll::Pending
        })
        .await
    }
}

impl Waiting {
    fn add(&mut self, from: IpAddr, now: Instant, go: oneshot::Sender<()>) -> u64 {
        self.arrivals += 1;
        let callers = self.by_address.entry(from).or_insert_with(|| {
            self.turns.push_back(from);
            Callers::default()
        });
        callers.by_arrival.insert(self.arrivals, (now, go));
        if let Some(keeper) = self.keeper.take() {
            keeper.wake();
        }
        self.arrivals
    }

    fn next(&mut self, now: Instant) -> Option<oneshot::Sender<()>> {
        loop {
            let address = self.turns.pop_front()?;
            if let Some(go) = self.by_address.get_mut(&address)?.next(now) {
                self.turns.push_back(address);
                return Some(go);
            }
            self.by_address.remove(&address);
        }
    }
}

impl Callers {
    fn next(&mut self, now: Instant) -> Option<oneshot::Sender<()>> {
        let waited = now - self.by_arrival.first_key_value()?.1.0;
        self.admitted += 1;
        let is_owed = waited >= PATIENT_WAIT && self.admitted.is_multiple_of(PATIENT_EVERY);
        let (_, (_, go)) = match waited < SHORT_WAIT || is_owed {
            true => self.by_arrival.pop_first()?,
            false => self.by_arrival.pop_last()?,
        };
        Some(go)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Self(door, address, arrival) = self;
        if let Some(callers) = door.0.lock().by_address.get_mut(address) {
            callers.by_arrival.remove(arrival);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The order in which callers from these hosts, who came in this order, get in after a wait.
    fn order(hosts: &[u8], wait: Duration) -> Vec<usize> {
        let (mut waiting, now) = (Waiting::default(), Instant::now());
        let arrive = |host: &u8| {
            let (go, turn) = oneshot::channel();
            waiting.add([127, 0, 0, *host].into(), now, go);
            turn
        };
        let mut turns: Vec<_> = hosts.iter().map(arrive).collect();
        let next = || {
            waiting.next(now + wait)?.send(()).ok()?;
            turns.iter_mut().position(|turn| turn.try_recv().is_ok())
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn in_a_line_the_newest_go_first_but_no_address_or_patient_caller_is_shut_out() {
        assert_eq!(order(&[1; 3], Duration::ZERO), [0, 1, 2]);
        assert_eq!(order(&[1; 5], SHORT_WAIT), [4, 3, 2, 1, 0]);
        assert_eq!(order(&[1; 5], PATIENT_WAIT), [4, 3, 2, 0, 1]);
        assert_eq!(order(&[1, 2, 1, 1], SHORT_WAIT), [3, 1, 2, 0]);
    }
}
