//! Who else is running, what they last reported, and how far away they are.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use crate::{
    Peer,
    membership::{MAX_SLOTS, NodeId},
    message::Report,
};

pub(crate) const PING_INTERVAL: Duration = Duration::from_millis(100);

/// A process that has missed five pings is forgotten, and may be replaced.
pub(crate) const SILENT_AFTER: Duration = Duration::from_millis(500);

/// A voter, a learner and a spare for each: further clones wait until one falls silent.
const MAX_PER_SLOT: usize = 4;

/// A round trip is the least of this many, which leaves out queueing.
const SAMPLES: usize = 16;

/// The other processes that answered a ping lately.
#[derive(Default)]
pub(crate) struct Peers(BTreeMap<Peer, Heard>);

struct Heard {
    report: Report,
    asked_at: Duration,
    heard_at: Duration,
    round_trips: VecDeque<Duration>,
}

impl Peers {
    /// Records the answer to the ping sent at `asked_at`.
    pub fn record(&mut self, now: Duration, peer: Peer, asked_at: Duration, report: Report) {
        let is_crowded = self.is_crowded(peer);
        let mut round_trips = match self.0.get_mut(&peer) {
            Some(heard) if heard.asked_at > asked_at => return,
            Some(heard) => std::mem::take(&mut heard.round_trips),
            None if is_crowded => return,
            None => VecDeque::new(),
        };
        round_trips.truncate(SAMPLES - 1);
        round_trips.push_front(now.saturating_sub(asked_at));
        self.0.insert(
            peer,
            Heard {
                report,
                asked_at,
                heard_at: now,
                round_trips,
            },
        );
    }

    pub fn forget_silent(&mut self, now: Duration) {
        self.0
            .retain(|_, heard| now < heard.heard_at + SILENT_AFTER);
    }

    pub fn forget(&mut self, peer: Peer) {
        self.0.remove(&peer);
    }

    pub fn iter(&self) -> impl Iterator<Item = (Peer, &Report)> {
        self.0.iter().map(|(&peer, heard)| (peer, &heard.report))
    }

    pub fn get(&self, peer: Peer) -> Option<&Report> {
        self.0.get(&peer).map(|heard| &heard.report)
    }

    pub fn with_id(&self, id: NodeId) -> Option<(Peer, &Report)> {
        self.iter().find(|(_, report)| report.id == id)
    }

    pub fn round_trip(&self, peer: Peer) -> Option<Duration> {
        self.0.get(&peer)?.round_trips.iter().copied().min()
    }

    /// The round trip to each slot's nearest process.
    pub fn round_trips(&self) -> [Option<Duration>; MAX_SLOTS] {
        std::array::from_fn(|slot| {
            let of_slot = self.0.keys().filter(|peer| usize::from(peer.slot) == slot);
            of_slot.filter_map(|&peer| self.round_trip(peer)).min()
        })
    }

    fn is_crowded(&self, peer: Peer) -> bool {
        self.0
            .keys()
            .filter(|known| known.slot == peer.slot)
            .count()
            >= MAX_PER_SLOT
    }
}
