//! Which replica a petition goes to: the one that should rule soonest.
//!
//! A ruling takes a replica's CPU, so the nearest can fall behind with them while its pongs and confirms are quick. And a
//! ruling takes no leader, so one that is passed over for confirms in an election may still be the best.

use std::{collections::VecDeque, time::Duration};

use super::{PENALTY, Replicas};

#[derive(Default)]
pub(crate) struct Dockets {
    /// The petitions that await a ruling, oldest first.
    open: VecDeque<Open>,
    last_sent: Option<Duration>,
}

struct Open {
    id: u64,
    slot: u8,
    sent: Duration,
}

impl Dockets {
    pub fn assign(&mut self, id: u64, replicas: &Replicas, now: Duration) -> u8 {
        // It may have been lost, and must not keep its replica unasked for good.
        self.open.retain(|it| now < it.sent + PENALTY);
        self.last_sent = Some(now);
        let standing = nearer_by_its_stand(replicas, now);
        let nearest = standing.map_or(replicas.best(now), |(slot, _)| slot);
        let quorum_trip = replicas.quorum_trip();
        let wait = |slot: u8, round_trip: Duration| {
            let oldest = self.open.iter().find(|it| it.slot == slot);
            let so_far = oldest.map_or(Duration::ZERO, |it| now.saturating_sub(it.sent));
            so_far.max(round_trip + quorum_trip)
        };
        let waits = replicas
            .usable(now)
            .chain(standing)
            .map(|(slot, round_trip)| {
                // Of two that are about as near, `best` has had its reasons.
                let round_trip = if slot == nearest {
                    Duration::ZERO
                } else {
                    round_trip
                };
                (wait(slot, round_trip), slot != nearest, slot)
            });
        let slot = waits.min().map_or(nearest, |(.., slot)| slot);
        self.open.push_back(Open {
            id,
            slot,
            sent: now,
        });
        slot
    }

    /// Whether petitions are coming. Only stands then show which replicas can rule without the leader.
    pub fn are_in_use(&self, now: Duration) -> bool {
        self.last_sent.is_some_and(|at| now < at + PENALTY)
    }

    /// A replica takes them in order, so its earlier ones are done with too.
    pub fn close(&mut self, slot: u8, id: u64) {
        if let Some(ruled) = self.open.iter().find(|it| (it.slot, it.id) == (slot, id)) {
            let sent = ruled.sent;
            self.open.retain(|it| it.slot != slot || it.sent > sent);
        }
    }
}

/// The nearest that has lately answered without the leader, unless one that can confirm is as near. With the round trip.
fn nearer_by_its_stand(replicas: &Replicas, now: Duration) -> Option<(u8, Duration)> {
    let standing = (0..).zip(&replicas.slots).filter_map(|(slot, it)| {
        let has_stood = it.stood.is_some_and(|at| now < at + PENALTY);
        Some((slot, it.round_trip.filter(|_| has_stood)?))
    });
    (standing.min_by_key(|it| it.1)).filter(|it| replicas.usable(now).all(|other| other.1 > it.1))
}
