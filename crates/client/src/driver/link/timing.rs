//! When to ping a link again, only to learn its distance.
//!
//! A spare is hardly used, so one wait in a rush of dials, or at a sick node, would stand for its distance for good. Its
//! client would then turn to it too late, or to a farther one.

use std::time::Duration;

use tokio::time::Instant;

/// Beyond a node's distance, most answers take less.
pub(in crate::driver) const JITTER: Duration = Duration::from_millis(15);
const SOONEST: Duration = Duration::from_secs(1);

pub(super) struct Timing {
    pub due: Instant,
}

impl Timing {
    /// For an answer that took `wait` at a link of this `age`, where the `quickest` before it is known.
    ///
    /// Two that agree may both be from one long spell, so it never stops. But a link's whole life takes only a few pings.
    pub fn after(wait: Duration, quickest: Duration, age: Duration, now: Instant) -> Self {
        let gap = match wait.abs_diff(quickest) <= JITTER {
            true => 3 * age,
            false => age / 4,
        };
        let due = now + gap.max(SOONEST);
        Self { due }
    }
}
