//! Turns the host's clock, which may jump or stop, into one that timers can use.

use std::time::Duration;

use crate::{Slot, membership::MAX_SLOTS, peers::PING_INTERVAL};

/// A longer gap is a jump or a pause of this process, and says nothing about the others.
const MAX_STEP: Duration = Duration::from_millis(100);

/// This many pings from one slot may arrive within one reading of a working clock.
const PINGS_IN_A_BURST: u32 = 3;

/// The sum of a host clock's steps, each cut short. It never falls.
#[derive(Default)]
pub struct Steady {
    now: Duration,
    reading: Duration,
}

impl Steady {
    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn reading(&self) -> Duration {
        self.reading
    }

    /// Returns whether the host's clock has moved.
    pub fn read(&mut self, reading: Duration) -> bool {
        self.now += reading.saturating_sub(self.reading).min(MAX_STEP);
        std::mem::replace(&mut self.reading, reading) != reading
    }

    /// For time that others vouch for, while the host's clock stands still.
    pub fn advance_to(&mut self, now: Duration) {
        self.now = self.now.max(now);
    }
}

/// Keeps moving while any peer's clock does.
#[derive(Default)]
pub(crate) struct Clock {
    steady: Steady,
    /// Pings from each slot since the reading last changed.
    pings: [u32; MAX_SLOTS],
    /// Which slots have pinged in this batch of inputs.
    in_batch: [bool; MAX_SLOTS],
    /// How many ping intervals were added since then.
    borrowed: u32,
}

impl Clock {
    pub fn now(&self) -> Duration {
        self.steady.now()
    }

    /// Whether time now comes from peers' pings.
    pub fn is_frozen(&self) -> bool {
        self.borrowed > 0
    }

    pub fn read(&mut self, reading: Duration) {
        if self.steady.read(reading) {
            (self.pings, self.borrowed) = Default::default();
        }
    }

    pub fn end_batch(&mut self) {
        self.in_batch = Default::default();
    }

    /// Notes a ping from a peer whose own clock runs. Two frozen peers must not drive each other.
    pub fn count_ping(&mut self, slot: Slot) {
        // A link that heals delivers seconds of pings at once, and a batch has only one reading.
        if std::mem::replace(&mut self.in_batch[usize::from(slot)], true) {
            return;
        }
        let pings = &mut self.pings[usize::from(slot)];
        *pings = pings.saturating_add(1);
        if *pings > self.borrowed.saturating_add(PINGS_IN_A_BURST) {
            self.borrowed += 1;
            self.steady.advance_to(self.now() + PING_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jumps_are_cut_short() {
        let mut clock = Clock::default();
        clock.read(Duration::from_secs(3600));
        clock.read(Duration::from_secs(1));
        clock.read(Duration::from_millis(1010));
        assert_eq!(clock.now(), Duration::from_millis(110));
    }

    #[test]
    fn a_backlog_of_pings_is_no_sign_of_a_frozen_clock() {
        let mut clock = Clock::default();
        (0..50).for_each(|_| clock.count_ping(1));
        assert_eq!((clock.is_frozen(), clock.now()), (false, Duration::ZERO));
    }

    #[test]
    fn a_frozen_clock_follows_one_peer_not_their_sum() {
        let mut clock = Clock::default();
        for _ in 0..PINGS_IN_A_BURST + 10 {
            clock.count_ping(1);
            clock.count_ping(2);
            clock.end_batch();
        }
        assert!(clock.is_frozen());
        assert_eq!(clock.now(), PING_INTERVAL * 10);
        clock.read(Duration::from_millis(1));
        assert!(!clock.is_frozen());
    }
}
