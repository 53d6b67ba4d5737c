//! Which registry replica to talk to: the nearest that works.

mod dockets;
mod lookout;

use std::{collections::VecDeque, time::Duration};

use kedge_core::{
    format::Format, ids::Nonce, session::ToRegistry, timing::SEQUENCER_REDIALS_WITHIN,
};
use rand::Rng;

pub(crate) use self::{dockets::Dockets, lookout::Lookout};
use crate::{context::Context, serve::distances::least_of_late};

const PING_PERIOD: Duration = Duration::from_secs(2);
/// While no replica is known to be ready, as at a cluster's start.
const EAGER_PING_PERIOD: Duration = Duration::from_millis(100);
/// How long a replica that left a request unanswered is passed over.
const PENALTY: Duration = Duration::from_secs(1);
/// They cover the longest round trip at the quickest pace.
const PINGS_KEPT: usize = 32;

/// Three pings, and time to dial again.
const UNHEARD_AFTER: Duration = Duration::from_secs(7);

pub(crate) const UNSTEADY_SLACK: Duration = Duration::from_millis(50);

pub(crate) struct Replicas {
    slots: Vec<Replica>,
    /// Spreads nodes over replicas that are equally near.
    offset: usize,
    /// When the last few went out.
    pings: VecDeque<Duration>,
    /// The most that a pong has been late, fading over a few seconds of quick pings.
    lateness: Duration,
    owes_redial: bool,
}

#[derive(Clone, Default)]
struct Replica {
    round_trip: Option<Duration>,
    /// The same, but steady to a millisecond.
    distance: Option<Duration>,
    /// When the newest ping that it has answered went out.
    answered: Duration,
    nonce: Option<Nonce>,
    ready: bool,
    /// Its last pong said that it could not confirm.
    is_excused: bool,
    /// When it last said that it could again.
    returned: Option<Duration>,
    is_starved: bool,
    failed: Option<Duration>,
    /// When it last answered without the leader.
    stood: Option<Duration>,
}

impl Replicas {
    pub fn new(count: usize, cx: &mut Context) -> Self {
        Self {
            slots: vec![Replica::default(); count.max(1)],
            offset: cx.rng.next_u32() as usize,
            pings: VecDeque::new(),
            lateness: Duration::ZERO,
            owes_redial: false,
        }
    }

    /// One that was out while others went on answers once, and then stalls on its backlog.
    fn is_behind(&self, replica: &Replica, now: Duration) -> bool {
        let has_returned = |it: &Replica| it.returned.is_some_and(|at| now < at + PENALTY);
        let was_out = |it: &Replica| it.is_excused || has_returned(it);
        let went_on =
            |it: &Replica| !was_out(it) && it.nonce.is_some() && now < it.answered + PENALTY;
        was_out(replica) && self.slots.iter().any(went_on)
    }

    fn is_usable(&self, it: &Replica, now: Duration) -> bool {
        it.ready && !self.is_behind(it, now) && it.failed.is_none_or(|at| now >= at + PENALTY)
    }

    /// With the round trip to each.
    fn usable(&self, now: Duration) -> impl Iterator<Item = (u8, Duration)> {
        let slots = (0..).zip(&self.slots);
        let slots = slots.filter(move |(_, it)| self.is_usable(it, now));
        slots.filter_map(|(slot, it)| Some((slot, it.round_trip?)))
    }

    /// To the farthest of the nearest majority: about what a round takes in this region.
    pub fn quorum_trip(&self) -> Duration {
        let mut trips = Vec::from_iter(self.slots.iter().filter_map(|it| it.round_trip));
        trips.sort();
        let farthest = trips.get(self.slots.len() / 2).or(trips.last());
        farthest.copied().unwrap_or_default()
    }

    pub fn best(&self, now: Duration) -> u8 {
        let nearest = self.usable(now).map(|(_, round_trip)| round_trip).min();
        let is_near = |replica: &Replica| {
            let slack = |nearest: Duration| nearest + nearest / 4 + Duration::from_millis(5);
            self.is_usable(replica, now) && replica.round_trip <= nearest.map(slack)
        };
        let order = (0..self.slots.len()).map(|step| (self.offset + step) % self.slots.len());
        let best = order.min_by_key(|&slot| {
            let replica = &self.slots[slot];
            let drawbacks = (replica.failed, replica.nonce.is_none(), replica.round_trip);
            let drawbacks =
                (!is_near(replica)).then_some((self.is_behind(replica, now), drawbacks));
            (drawbacks, replica.is_starved)
        });
        best.unwrap_or(0) as u8
    }

    pub fn all(&self) -> impl Iterator<Item = u8> + use<> {
        0..self.slots.len() as u8
    }

    pub fn on_stand(&mut self, slot: u8, now: Duration) {
        if let Some(replica) = self.slots.get_mut(usize::from(slot)) {
            replica.stood = Some(now);
        }
    }

    pub fn has_one_stood(&self, now: Duration) -> bool {
        (self.slots.iter()).any(|it| it.stood.is_some_and(|at| now < at + PENALTY))
    }

    /// The nearest that has lately answered without the leader, or else may be about to.
    pub fn likeliest_to_stand(&self, now: Duration) -> Option<u8> {
        let nearest_by = |when: fn(&Replica) -> Option<Duration>| {
            let slots = (0..).zip(&self.slots);
            let recent = slots.filter(|(_, it)| when(it).is_some_and(|at| now < at + PENALTY));
            recent.min_by_key(|(_, it)| it.round_trip.unwrap_or(Duration::MAX))
        };
        let found = nearest_by(|it| it.stood).or_else(|| nearest_by(|it| it.failed));
        found.map(|(slot, _)| slot)
    }

    /// These are passed over only for one that is as near, since another region costs more than they do.
    pub fn set_starved(&mut self, slots: &[u8]) {
        for (slot, replica) in (0..).zip(&mut self.slots) {
            replica.is_starved = slots.contains(&slot);
        }
    }

    pub fn distance(&self, slot: u8) -> Option<Duration> {
        self.slots.get(usize::from(slot))?.distance
    }

    pub fn nonce(&self, slot: u8) -> Option<Nonce> {
        self.slots.get(usize::from(slot))?.nonce
    }

    /// The slots that have never answered, or not for long.
    pub fn unheard(&self, now: Duration) -> Vec<u8> {
        let is_unheard = |replica: &Replica| {
            // One ping is owed after any pause of this node's own.
            let owed = self.pings.iter().filter(|at| **at > replica.answered);
            replica.round_trip.is_none()
                || (now >= replica.answered + UNHEARD_AFTER && owed.count() > 1)
        };
        let slots = (0..).zip(&self.slots);
        slots
            .filter(|(_, it)| is_unheard(it))
            .map(|(slot, _)| slot)
            .collect()
    }

    pub fn failed(&mut self, slot: u8, now: Duration) {
        if let Some(replica) = self.slots.get_mut(usize::from(slot)) {
            // Not ready until its next pong, so that a dead one is not tried again each second.
            (replica.failed, replica.ready) = (Some(now), false);
        }
    }

    /// It answered before any that was asked in its place, so giving up on it was a mistake.
    pub fn forgive(&mut self, slot: u8) {
        if let Some(replica) = self.slots.get_mut(usize::from(slot)) {
            replica.ready |= replica.failed.take().and(replica.round_trip).is_some();
        }
    }

    pub fn on_pong(&mut self, slot: u8, id: u64, nonce: Nonce, ready: bool, now: Duration) {
        if let Some(replica) = self.slots.get_mut(usize::from(slot)) {
            replica.answered = Duration::from_micros(Format::of_ping(id).1);
            let took = now.saturating_sub(replica.answered);
            let late = took.saturating_sub(replica.round_trip.unwrap_or(took));
            self.lateness = late.clamp(self.lateness - self.lateness / 128, UNSTEADY_SLACK);
            // Rises slowly, since one slow answer says more about load than about distance.
            replica.round_trip = Some(replica.round_trip.map_or(took, |old| {
                took.min(old + old / 4 + Duration::from_millis(1))
            }));
            replica.distance = Some(least_of_late(replica.distance.unwrap_or(took), took));
            // It failed only for want of a quorum, which it now has.
            if std::mem::replace(&mut replica.is_excused, !ready) && ready {
                (replica.failed, replica.returned) = (None, Some(now));
            }
            (replica.nonce, replica.ready) = (Some(nonce), ready);
        }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        let lately = |at: Duration| cx.now < at + 2 * PENALTY;
        let period = if self.owes_redial {
            SEQUENCER_REDIALS_WITHIN / 4
        } else if self.slots.iter().all(|replica| !replica.ready) {
            EAGER_PING_PERIOD
        } else if self
            .slots
            .iter()
            .any(|replica| replica.failed.is_some_and(lately))
        {
            PENALTY / 2
        } else {
            PING_PERIOD
        };
        // After the registry's restart, a far replica may be the first to say that it is ready.
        let has_returned = |it: &Replica| it.returned.is_some_and(|at| cx.now < at + PENALTY);
        if self.slots.iter().any(has_returned) && self.slots.iter().any(|it| it.is_excused) {
            self.ping_every(EAGER_PING_PERIOD, cx);
        }
        self.ping_every(period, cx);
    }

    /// For a sequencer whose link to the leader has closed, as a dead one's does.
    pub fn redial(&mut self) {
        self.owes_redial = true;
    }

    /// Whether so many pongs are over `slack` late that the other replicas are no majority.
    fn are_most_silent(&self, slack: Duration, cx: &mut Context) -> bool {
        let is_heard = |replica: &&Replica| {
            let owed = self.pings.partition_point(|at| *at <= replica.answered);
            let late_at = |at: &Duration| *at + replica.round_trip.unwrap_or_default() + slack;
            self.pings.get(owed).is_none_or(|at| !cx.due(late_at(at)))
        };
        2 * self.slots.iter().filter(is_heard).count() <= self.slots.len()
    }

    fn ping_every(&mut self, period: Duration, cx: &mut Context) {
        if self.pings.back().is_none_or(|at| cx.due(*at + period)) {
            self.owes_redial = false;
            if self.pings.len() == PINGS_KEPT {
                self.pings.pop_front();
            }
            self.pings
                .push_back(Duration::from_micros(cx.now.as_micros() as u64));
            cx.due(cx.now + period);
            for slot in 0..self.slots.len() {
                cx.tell_registry(
                    slot as u8,
                    ToRegistry::Ping {
                        id: Format::NEWEST.in_ping(cx.now.as_micros() as u64),
                    },
                );
            }
        }
    }
}
