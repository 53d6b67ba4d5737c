//! Whether it is this replica's own network that keeps breaking its links, or its own clocks that keep leaping.
//!
//! Such a replica still reaches a quorum now and then, so Raft would keep it as leader, and every
//! sequencer would fail under it.

use std::{collections::BTreeMap, time::Duration};

/// Breaks this close together have one cause.
const TOGETHER: Duration = Duration::from_secs(2);
/// Leading brings the traffic that shows the fault, so the replica must not come back at once.
const SUSPECT_FOR: Duration = Duration::from_secs(10);
/// So many in a row are no pauses.
const LEAPS: u32 = 8;

#[derive(Default)]
pub(crate) struct Breaks {
    /// By slot.
    last: BTreeMap<u8, Duration>,
    suspect_until: Duration,
    /// How many have come close together, and the last.
    leaps: (u32, Duration),
    leaping_until: Duration,
}

impl Breaks {
    /// A minority of the slots may all have died, or be the bad ones themselves.
    pub fn record(&mut self, slot: u8, slots: usize, now: Duration) {
        self.last.insert(slot, now);
        self.last.retain(|_, at| now < *at + TOGETHER);
        if 2 * self.last.len() > slots {
            if !self.are_own_fault(now) {
                tracing::warn!(
                    "its links to most other replicas broke, so it will not lead for now; if they are up, check this host's network"
                );
            }
            self.suspect_until = now + SUSPECT_FOR;
        }
    }

    /// After each, it does not know the time until it has heard the others again, and as leader anchors no write.
    pub fn record_leap(&mut self, now: Duration) {
        let before = if now < self.leaps.1 + TOGETHER {
            self.leaps.0
        } else {
            0
        };
        self.leaps = (before.saturating_add(1), now);
        if self.leaps.0 >= LEAPS {
            self.leaping_until = now + SUSPECT_FOR;
        }
    }

    pub fn is_unfit_to_lead(&self, now: Duration) -> bool {
        self.are_own_fault(now) || now < self.leaping_until
    }

    pub fn are_own_fault(&self, now: Duration) -> bool {
        now < self.suspect_until
    }
}
