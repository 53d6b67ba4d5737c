//! When a confirm round leaves. It costs as much as ten derives, so all lanes share it, and busy
//! ones wait a little for each other. Each lane has a part of the round, which others touch only then.
//!
//! † A request joins only a round that has not been sent, so its confirm starts after it arrived.

use std::{collections::VecDeque, time::Duration};

use kedge_core::{ids::Hash, lease::MerkleTree};
use kedge_node::Request;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::ticket::{MAX_LANES, Need, OVERLAP, Ticket};

/// A part with fewer requests waits for no others, and none wait for its successor.
const BUSY: usize = 8;
/// A round with this many costs each of them too little to be worth more waiting.
const FULL: usize = 512;
const NEEDS: [Need; 4] = [Need::Stand, Need::View, Need::Head, Need::Lease];

pub struct Gather(Box<[Aligned]>);

/// Keeps lanes off each other's cache lines.
#[repr(align(128))]
struct Aligned(Mutex<Part>);

/// One lane's share of the rounds.
pub struct Part {
    open: [Option<Open>; NEEDS.len()],
    sent_at: [Instant; NEEDS.len()],
    token: u64,
    /// Oldest first.
    sent: VecDeque<Sent>,
    /// Its last round was busy and quick, so it should be ready for another before this.
    expected_by: Option<Instant>,
    /// How long its last round for keys took, of those that succeeded.
    pub stand_took: Option<Duration>,
}

pub struct Open {
    pub ticket: Ticket,
    /// For those without a lease, who had rather be refused than wait at a node that is cut off.
    pub hasty: Option<Ticket>,
    pub nonces: Vec<Hash>,
    /// Whether an app has joined that should not wait for the rest of the lane's work.
    pub is_urgent: bool,
    pub requests: usize,
    since: Instant,
}

pub struct Sent {
    pub token: u64,
    pub at: Instant,
    pub ticket: Ticket,
    pub hasty: Option<Ticket>,
    pub nonces: Option<MerkleTree>,
    pub need: Need,
    requests: usize,
}

impl Gather {
    pub fn new(lanes: usize) -> Self {
        let part = |lane| Part {
            open: Default::default(),
            sent_at: [Instant::now(); NEEDS.len()],
            token: lane as u64,
            sent: VecDeque::new(),
            expected_by: None,
            stand_took: None,
        };
        Self((0..lanes).map(|lane| Aligned(part(lane).into())).collect())
    }

    /// Hold one at a time.
    pub fn part(&self, lane: usize) -> MutexGuard<'_, Part> {
        self.0[lane].0.lock()
    }

    /// For a lane whose part is due: every lane's requests for the node, or until when to wait for
    /// another lane. The last to be ready takes the parts of those that wait.
    pub fn leave(&self, lane: usize, now: Instant) -> Result<Vec<Request>, Instant> {
        let mut own = self.part(lane);
        own.expected_by = None;
        let patience = own.waits_until(now, false);
        drop(own);
        if let Some(patience) = patience {
            let (mut requests, mut expected_by) = (0, None);
            for part in self.parts() {
                requests += part.requests();
                expected_by = expected_by.max(part.expected_by);
            }
            if let Some(expected_by) = expected_by.filter(|&by| now < by && requests < FULL) {
                return Err(expected_by.min(patience));
            }
        }
        let close = |mut part: MutexGuard<Part>| NEEDS.map(|need| part.close(need, now));
        Ok(self.parts().flat_map(close).flatten().collect())
    }

    fn parts(&self) -> impl Iterator<Item = MutexGuard<'_, Part>> {
        self.0.iter().map(|part| part.0.lock())
    }
}

impl Part {
    /// Calls `opened` for a round's first request.
    pub fn join(&mut self, need: Need, opened: impl FnOnce()) -> &mut Open {
        let open = self.open[need as usize].get_or_insert_with(|| {
            opened();
            Open {
                ticket: Ticket::default(),
                hasty: None,
                nonces: Vec::new(),
                is_urgent: false,
                requests: 0,
                since: Instant::now(),
            }
        });
        open.requests += 1;
        open
    }

    /// How many have joined, and are not yet sent.
    pub fn requests(&self) -> usize {
        self.open.iter().flatten().map(|open| open.requests).sum()
    }

    /// When its requests should leave, if it has any. They are held while the round before is out.
    pub fn due_at(&self) -> Option<Instant> {
        let due_at = |need: Need| {
            let open = self.open[need as usize].as_ref()?;
            let is_held = self.sent.iter().any(|sent| sent.need == need);
            Some(match is_held {
                true => self.sent_at[need as usize] + OVERLAP,
                false => open.since,
            })
        };
        NEEDS.into_iter().filter_map(due_at).min()
    }

    /// Until when it may wait for more requests, if it may. A lane that has work loses nothing by it.
    pub fn waits_until(&self, now: Instant, has_work: bool) -> Option<Instant> {
        let until = self.open.iter().flatten().map(|it| it.since).min()? + OVERLAP;
        let is_urgent = self.open.iter().flatten().any(|it| it.is_urgent);
        let fewest = if has_work { 1 } else { BUSY };
        ((fewest..FULL).contains(&self.requests()) && now < until && !is_urgent).then_some(until)
    }

    pub fn oldest_sent(&self) -> Option<&Sent> {
        self.sent.front()
    }

    /// Those of the rounds that are out.
    pub fn hasty(&mut self) -> impl Iterator<Item = &mut Option<Ticket>> {
        let all = self.sent.iter_mut().map(|sent| &mut sent.hasty);
        all.filter(|ticket| ticket.is_some())
    }

    pub fn answered(&mut self, token: u64, now: Instant) -> Option<Sent> {
        let place = self.sent.binary_search_by_key(&token, |sent| sent.token);
        let sent = self.sent.remove(place.ok()?)?;
        // A frozen clock makes every round look quick, and would never end the wait for this lane.
        if sent.requests >= BUSY && sent.at < now && now < sent.at + OVERLAP {
            self.expected_by = Some(now + OVERLAP);
        }
        Some(sent)
    }

    fn close(&mut self, need: Need, now: Instant) -> Option<Request> {
        let open = self.open[need as usize].take()?;
        let nonces = MerkleTree::new(open.nonces);
        self.token += MAX_LANES as u64;
        (self.sent_at[need as usize], self.expected_by) = (now, None);
        let request = match need {
            Need::Stand => Request::Stand { token: self.token },
            _ => Request::Confirm {
                token: self.token,
                read: need == Need::Head,
                nonces: nonces.as_ref().map(MerkleTree::root),
            },
        };
        self.sent.push_back(Sent {
            token: self.token,
            at: now,
            ticket: open.ticket,
            hasty: open.hasty,
            nonces,
            need,
            requests: open.requests,
        });
        Some(request)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUICK: Duration = Duration::from_micros(300);

    fn join(gather: &Gather, lane: usize, requests: usize) {
        for _ in 0..requests {
            gather.part(lane).join(Need::View, || ());
        }
    }

    /// How many parts left.
    fn leave(gather: &Gather, lane: usize, now: Instant) -> Result<usize, Instant> {
        gather.leave(lane, now).map(|requests| requests.len())
    }

    /// Two lanes whose last round was busy, and was answered after `took`.
    fn after_a_round(took: Duration) -> (Gather, Instant) {
        let (gather, sent) = (Gather::new(2), Instant::now());
        (0..2).for_each(|lane| join(&gather, lane, BUSY));
        assert_eq!(leave(&gather, 0, sent), Ok(2));
        for lane in 0..2 {
            let token = (MAX_LANES + lane) as u64;
            assert!(gather.part(lane).answered(token, sent + took).is_some());
        }
        (gather, sent + took)
    }

    #[test]
    fn busy_lanes_leave_together() {
        let (gather, now) = after_a_round(QUICK);
        (0..2).for_each(|lane| join(&gather, lane, BUSY));
        assert!(leave(&gather, 0, now).is_err_and(|until| until <= now + OVERLAP));
        assert_eq!(leave(&gather, 1, now), Ok(2));
    }

    #[test]
    fn a_lane_that_has_gone_quiet_is_not_waited_for_long() {
        let (gather, now) = after_a_round(QUICK);
        join(&gather, 0, BUSY);
        let until = leave(&gather, 0, now).unwrap_err();
        assert_eq!(leave(&gather, 0, until), Ok(1));
    }

    #[test]
    fn nobody_is_waited_for_when_alone_full_far_from_the_registry_or_on_a_frozen_clock() {
        let frozen = Duration::ZERO;
        for (requests, took) in [(1, QUICK), (FULL, QUICK), (BUSY, OVERLAP), (BUSY, frozen)] {
            let (gather, now) = after_a_round(took);
            join(&gather, 0, requests);
            assert_eq!(leave(&gather, 0, now), Ok(1));
        }
    }
}
