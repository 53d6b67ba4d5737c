//! What has waited out a stall of the registry is all ready at one moment, and would fill the node's network. So it
//! leaves in the order in which it came, and only a little faster than it did.
//!
//! Invariant: this makes no answer wait longer in all than the oldest before it has had to.

use std::time::Duration;

/// More than a round of the registry takes.
pub const LONGEST_ROUND: Duration = Duration::from_millis(250);
/// The gaps between requests shrink to this part.
const GAPS: (u32, u32) = (3, 4);

/// Times are on any one clock.
#[derive(Default)]
pub struct Stalled {
    /// When an answer would leave whose request came at time zero.
    origin: Duration,
}

impl Stalled {
    pub fn is_long(wait: Duration) -> bool {
        wait > LONGEST_ROUND
    }

    /// For an answer that is ready now, after a [long](Self::is_long) wait.
    pub fn delay(&mut self, came: Duration, now: Duration) -> Duration {
        let place = came * GAPS.0 / GAPS.1;
        self.origin = self.origin.max(now.saturating_sub(place));
        (self.origin + place).saturating_sub(now)
    }
}

#[test]
fn a_stalls_answers_leave_in_turn_and_a_slow_registrys_at_once() {
    let (mut stalled, ms) = (Stalled::default(), Duration::from_millis);
    let delays = [1000, 1400, 2000].map(|came| stalled.delay(ms(came), ms(2500)));
    assert_eq!(delays, [0, 300, 750].map(ms));
    let delays = [6000, 6010, 6020].map(|came| stalled.delay(ms(came), ms(came + 400)));
    assert_eq!(delays, [Duration::ZERO; 3]);
}
