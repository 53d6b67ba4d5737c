//! Whose handshake starts next, when there are more than a thread can do.
//!
//! A caller that gives up dials again. Served oldest first, each would have gone by its turn, and the
//! crowd would never get in. So addresses take turns, and once there is a line, the newest go first.
//! A caller that can do without the connection does not join a long line, and lets the others go first.

use std::{
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    net::IpAddr,
    task::{Poll, Waker},
    time::Duration,
};

use kedge_core::hello::Need;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

/// Until the oldest has waited this long, it goes first.
const SHORT_WAIT: Duration = Duration::from_millis(20);
/// Many give up after about a second. A caller that is still there after this long will probably stay, and gets one turn in `PATIENT_EVERY`.
const PATIENT_WAIT: Duration = Duration::from_millis(1200);
const PATIENT_EVERY: u64 = 4;
/// Taking in this many callers costs half of what a handshake does. More would starve the handshakes.
const ARRIVALS_A_TURN: u64 = 4;

#[derive(Default)]
pub struct Door(Mutex<Waiting>);

#[derive(Default)]
struct Waiting {
    by_address: BTreeMap<IpAddr, Callers>,
    turns: VecDeque<IpAddr>,
    arrivals: u64,
    count: usize,
    keeper: Option<Waker>,
}

#[derive(Default)]
struct Callers {
    by_arrival: BTreeMap<(Need, u64), (Instant, oneshot::Sender<()>)>,
    admitted: u64,
}

struct Place<'a>(&'a Door, IpAddr, (Need, u64));

impl Door {
    /// Returns whether the caller got in. Dropping the future gives up the place.
    pub async fn wait(&self, from: IpAddr, need: Need) -> bool {
        let (go, turn) = oneshot::channel();
        let Some(arrival) = self.0.lock().add(from, need, Instant::now(), go) else {
            return false;
        };
        let _place = Place(self, from, (need, arrival));
        turn.await.is_ok()
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().count == 0
    }

    /// Must run in the same line as the handshakes. It lets few in each time that it comes to the
    /// front, so those that have begun, and news of those that have gone, come before the next.
    pub async fn keep(&self) {
        let mut seen = 0;
        poll_fn(|cx| {
            let (mut waiting, now) = (self.0.lock(), Instant::now());
            let arrived = waiting.arrivals - std::mem::replace(&mut seen, waiting.arrivals);
            for _ in 0..(arrived / ARRIVALS_A_TURN).max(1) {
                let Some(go) = waiting.next(now) else {
                    waiting.keeper = Some(cx.waker().clone());
                    return Poll::Pending;
                };
                let _ = go.send(());
            }
            cx.waker().wake_by_ref();
            Poll::Pending
        })
        .await
    }
}

impl Waiting {
    fn add(
        &mut self,
        from: IpAddr,
        need: Need,
        now: Instant,
        go: oneshot::Sender<()>,
    ) -> Option<u64> {
        // Addresses take turns, so one's flood is no long line for another.
        let own = self
            .by_address
            .get(&from)
            .map_or(0, |it| it.by_arrival.len());
        if self.count.min((own + 1) * self.turns.len()) >= need.longest_line() {
            return None;
        }
        self.arrivals += 1;
        self.count += 1;
        let callers = self.by_address.entry(from).or_insert_with(|| {
            self.turns.push_back(from);
            Callers::default()
        });
        callers.by_arrival.insert((need, self.arrivals), (now, go));
        if let Some(keeper) = self.keeper.take() {
            keeper.wake();
        }
        Some(self.arrivals)
    }

    fn next(&mut self, now: Instant) -> Option<oneshot::Sender<()>> {
        loop {
            let address = self.turns.pop_front()?;
            if let Some(go) = self.by_address.get_mut(&address)?.next(now) {
                self.turns.push_back(address);
                self.count -= 1;
                return Some(go);
            }
            self.by_address.remove(&address);
        }
    }
}

impl Callers {
    fn next(&mut self, now: Instant) -> Option<oneshot::Sender<()>> {
        let (&oldest, (arrived, _)) = self.by_arrival.first_key_value()?;
        let waited = now - *arrived;
        self.admitted += 1;
        let is_owed = waited >= PATIENT_WAIT && self.admitted.is_multiple_of(PATIENT_EVERY);
        let next = match waited < SHORT_WAIT || is_owed {
            true => oldest,
            false => *self.by_arrival.range(..(oldest.0, u64::MAX)).next_back()?.0,
        };
        self.by_arrival.remove(&next).map(|(_, go)| go)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Self(door, address, arrival) = self;
        let mut waiting = door.0.lock();
        let callers = waiting.by_address.get_mut(address);
        if callers.is_some_and(|callers| callers.by_arrival.remove(arrival).is_some()) {
            waiting.count -= 1;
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
            waiting.add([127, 0, 0, *host].into(), Need::Only, now, go);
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

    #[test]
    fn newer_spares_do_not_bury_a_caller_that_has_no_other_way_in() {
        let (mut waiting, now) = (Waiting::default(), Instant::now());
        let [_, mut only, _] = [Need::Spare, Need::Only, Need::Spare].map(|need| {
            let (go, turn) = oneshot::channel();
            waiting.add([127, 0, 0, 1].into(), need, now, go);
            turn
        });
        let _ = waiting.next(now + SHORT_WAIT).unwrap().send(());
        assert!(only.try_recv().is_ok());
    }

    #[test]
    fn a_long_line_turns_away_those_who_can_wait_but_not_for_another_addresss_flood() {
        let (mut waiting, now) = (Waiting::default(), Instant::now());
        let mut joins = |host: u8, need| {
            let (go, _) = oneshot::channel();
            (waiting.add([127, 0, 0, host].into(), need, now, go)).is_some()
        };
        let mut joined = |need| (0..1000).filter(|_| joins(1, need)).count();
        assert_eq!(
            [Need::Spare, Need::Extra, Need::Only].map(&mut joined),
            [32, 96, 1000]
        );
        assert!(joins(2, Need::Spare));
        assert!((3..100).all(|host| joins(host, Need::Only)));
        assert!(!joins(100, Need::Spare) && joins(100, Need::Extra));
        while waiting.next(now).is_some() {}
        assert_eq!(waiting.count, 0);
    }
}
