//! Who else is running, what they last reported, and how far away they are.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use crate::{
    Peer,
    duty::SlotSet,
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
pub(crate) struct Peers {
    heard: BTreeMap<Peer, Heard>,
    /// For each slot, an identity whose links were closed while it still answered, as a killed process's are.
    ended: [Option<NodeId>; MAX_SLOTS],
}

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
        let mut round_trips = match self.heard.get_mut(&peer) {
            Some(heard) if heard.asked_at > asked_at => return,
            Some(heard) => std::mem::take(&mut heard.round_trips),
            None if is_crowded => return,
            None => VecDeque::new(),
        };
        self.ended[usize::from(peer.slot)].take_if(|id| *id == report.id);
        round_trips.truncate(SAMPLES - 1);
        round_trips.push_front(now.saturating_sub(asked_at));
        self.heard.insert(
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
        self.heard
            .retain(|_, heard| now < heard.heard_at + SILENT_AFTER);
    }

    pub fn unlinked(&mut self, peer: Peer) {
        if let Some(heard) = self.heard.get(&peer) {
            self.ended[usize::from(peer.slot)] = Some(heard.report.id);
        }
    }

    /// Whether it has probably died, rather than been cut off.
    pub fn has_ended(&self, id: NodeId) -> bool {
        self.ended.contains(&Some(id))
    }

    /// Whether it has answered the last ping that it had the time to.
    pub fn is_prompt(&self, id: NodeId, now: Duration) -> bool {
        let is_recent = |it: &Heard| now < it.heard_at + PING_INTERVAL + PING_INTERVAL / 2;
        !self.has_ended(id) && (self.heard.values()).any(|it| it.report.id == id && is_recent(it))
    }

    pub fn forget(&mut self, peer: Peer) {
        self.heard.remove(&peer);
    }

    pub fn iter(&self) -> impl Iterator<Item = (Peer, &Report)> {
        self.heard
            .iter()
            .map(|(&peer, heard)| (peer, &heard.report))
    }

    pub fn get(&self, peer: Peer) -> Option<&Report> {
        self.heard.get(&peer).map(|heard| &heard.report)
    }

    /// When the last ping that it has answered was sent.
    pub fn asked_at(&self, peer: Peer) -> Option<Duration> {
        self.heard.get(&peer).map(|heard| heard.asked_at)
    }

    /// Of one that is silent: whether its slot has another process, or is silent to others too.
    pub fn is_gone(&self, peer: Peer) -> bool {
        self.iter().any(|(other, report)| {
            other.slot == peer.slot || report.round_trips[usize::from(peer.slot)].is_none()
        })
    }

    /// The slots from which this process, or another that it hears, hears a process.
    pub fn heard_by_any(&self) -> SlotSet {
        let all = self
            .iter()
            .map(|(_, it)| it.round_trips)
            .chain([self.round_trips()]);
        let heard = all.flat_map(|it| (0..).zip(it).filter_map(|(slot, trip)| trip.map(|_| slot)));
        heard.collect()
    }

    pub fn with_id(&self, id: NodeId) -> Option<(Peer, &Report)> {
        self.iter().find(|(_, report)| report.id == id)
    }

    pub fn round_trip(&self, peer: Peer) -> Option<Duration> {
        self.heard.get(&peer)?.round_trips.iter().copied().min()
    }

    /// The round trip to each slot's nearest process.
    pub fn round_trips(&self) -> [Option<Duration>; MAX_SLOTS] {
        std::array::from_fn(|slot| {
            let of_slot = self
                .heard
                .keys()
                .filter(|peer| usize::from(peer.slot) == slot);
            of_slot.filter_map(|&peer| self.round_trip(peer)).min()
        })
    }

    fn is_crowded(&self, peer: Peer) -> bool {
        self.heard
            .keys()
            .filter(|known| known.slot == peer.slot)
            .count()
            >= MAX_PER_SLOT
    }
}
