//! Which replica a petition goes to: the one that should rule soonest.
//!
//! A ruling takes a replica's CPU, so the nearest can fall behind with them while its pongs and confirms are quick.

use std::{collections::VecDeque, time::Duration};

use super::{PENALTY, Replicas};

/// The petitions that await a ruling, oldest first.
#[derive(Default)]
pub(crate) struct Dockets(VecDeque<Open>);

struct Open {
    id: u64,
    slot: u8,
    sent: Duration,
}

impl Dockets {
    pub fn assign(&mut self, id: u64, replicas: &Replicas, now: Duration) -> u8 {
        // It may have been lost, and must not keep its replica unasked for good.
        self.0.retain(|it| now < it.sent + PENALTY);
        let (nearest, quorum_trip) = (replicas.best(now), replicas.quorum_trip());
        let wait = |slot: u8, round_trip: Duration| {
            let oldest = self.0.iter().find(|it| it.slot == slot);
            let so_far = oldest.map_or(Duration::ZERO, |it| now.saturating_sub(it.sent));
            so_far.max(round_trip + quorum_trip)
        };
        let waits = replicas.usable(now).map(|(slot, round_trip)| {
            // Of two that are about as near, `best` has had its reasons.
            let round_trip = if slot == nearest {
                Duration::ZERO
            } else {
                round_trip
            };
            (wait(slot, round_trip), slot != nearest, slot)
        });
        let slot = waits.min().map_or(nearest, |(.., slot)| slot);
        self.0.push_back(Open {
            id,
            slot,
            sent: now,
        });
        slot
    }

    /// A replica takes them in order, so its earlier ones are done with too.
    pub fn close(&mut self, slot: u8, id: u64) {
        if let Some(ruled) = self.0.iter().find(|it| (it.slot, it.id) == (slot, id)) {
            let sent = ruled.sent;
            self.0.retain(|it| it.slot != slot || it.sent > sent);
        }
    }
}
