//! Turns the host's clock, which may jump, crawl or stop, into one that timers can use.

use std::time::Duration;

use crate::{Slot, membership::MAX_SLOTS, peers::PING_INTERVAL};

/// A longer gap is a jump or a pause of this process, and says nothing about the others.
const MAX_STEP: Duration = Duration::from_millis(100);

/// This many pings from one slot may arrive within one reading of a working clock.
const PINGS_IN_A_BURST: u32 = 3;

/// A clock crawls if most slots' run this many times as fast.
const CRAWL_FACTOR: u32 = 2;
/// And have gained this much beyond that, which no burst of pings explains.
const CRAWL_SHOWS_AFTER: Duration = Duration::from_millis(500);
/// It counts as crawling for this long after they last gained.
const CRAWLS_FOR: Duration = Duration::from_secs(2);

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

    /// For time that others vouch for, while the host's clock crawls or stands still.
    pub fn advance_to(&mut self, now: Duration) {
        self.now = self.now.max(now);
    }
}

/// Keeps moving while any peer's clock does, and at no less than half of most slots' pace.
#[derive(Default)]
pub(crate) struct Clock {
    steady: Steady,
    /// Pings from each slot since the reading last changed.
    pings: [u32; MAX_SLOTS],
    /// Which slots have pinged in this batch of inputs.
    in_batch: [bool; MAX_SLOTS],
    /// How many ping intervals were added since then.
    borrowed: u32,
    /// What each slot's pings have gained on [`CRAWL_FACTOR`] times this clock.
    gains: [Duration; MAX_SLOTS],
    crawls_until: Duration,
    made_up: Duration,
}

impl Clock {
    pub fn now(&self) -> Duration {
        self.steady.now()
    }

    /// Whether time now comes from peers' pings.
    pub fn is_frozen(&self) -> bool {
        self.borrowed > 0 || self.now() < self.crawls_until
    }

    /// All the time that was added since the host's clock crawled.
    pub fn made_up(&self) -> Duration {
        self.made_up
    }

    pub fn read(&mut self, reading: Duration) {
        let before = self.now();
        if self.steady.read(reading) {
            (self.pings, self.borrowed) = Default::default();
            self.lessen_gains((self.now() - before) * CRAWL_FACTOR);
        }
    }

    fn lessen_gains(&mut self, by: Duration) {
        self.gains = self.gains.map(|it| it.saturating_sub(by));
    }

    pub fn end_batch(&mut self) {
        self.in_batch = Default::default();
    }

    /// Notes a ping from a peer whose own clock runs. Two frozen peers must not drive each other.
    pub fn count_ping(&mut self, slot: Slot, slots: u8) {
        // A link that heals delivers seconds of pings at once, and a batch has only one reading.
        if std::mem::replace(&mut self.in_batch[usize::from(slot)], true) {
            return;
        }
        let pings = &mut self.pings[usize::from(slot)];
        *pings = pings.saturating_add(1);
        if *pings > self.borrowed.saturating_add(PINGS_IN_A_BURST) {
            self.borrowed += 1;
            self.steady.advance_to(self.now() + PING_INTERVAL);
            self.lessen_gains(PING_INTERVAL * CRAWL_FACTOR);
        }
        self.keep_up_with_most(slot, slots);
    }

    fn keep_up_with_most(&mut self, pinged: Slot, slots: u8) {
        let gain = &mut self.gains[usize::from(pinged)];
        *gain = (*gain + PING_INTERVAL).min(CRAWL_SHOWS_AFTER + PING_INTERVAL);
        let mut gains = self.gains;
        gains.sort_unstable_by(|a, b| b.cmp(a));
        // † A minority's clocks may race, and would end every time-out here at once.
        let lost = gains[usize::from(slots / 2)].saturating_sub(CRAWL_SHOWS_AFTER);
        // † Or as leader it would do each duty that much less often, and as follower pass on reports that late.
        if !lost.is_zero() {
            self.lessen_gains(lost);
            self.made_up += lost;
            self.steady.advance_to(self.now() + lost);
            self.crawls_until = self.now() + CRAWLS_FOR;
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
        (0..50).for_each(|_| clock.count_ping(1, 3));
        assert_eq!((clock.is_frozen(), clock.now()), (false, Duration::ZERO));
    }

    #[test]
    fn a_frozen_clock_follows_one_peer_not_their_sum() {
        let mut clock = Clock::default();
        for _ in 0..PINGS_IN_A_BURST + 10 {
            clock.count_ping(1, 3);
            clock.count_ping(2, 3);
            clock.end_batch();
        }
        assert!(clock.is_frozen());
        assert_eq!(clock.now(), PING_INTERVAL * 10);
        clock.read(Duration::from_millis(1));
        assert!(!clock.is_frozen());
    }

    /// Twenty seconds in which its host's clock runs at `percent`, beside `peers` of five slots.
    fn beside(peers: u8, percent: u32) -> Clock {
        let mut clock = Clock::default();
        for ping in 1..=200 {
            clock.read(PING_INTERVAL * ping * percent / 100);
            (1..=peers).for_each(|slot| clock.count_ping(slot, 5));
            clock.end_batch();
        }
        clock
    }

    #[test]
    fn a_crawling_clock_keeps_up_with_most_slots() {
        for (peers, percent) in [(3, 1), (4, 1), (3, 10), (4, 45)] {
            let clock = beside(peers, percent);
            assert!(clock.is_frozen(), "at {percent}%");
            assert!((10..20).contains(&clock.now().as_secs()), "at {percent}%");
        }
    }

    #[test]
    fn neither_a_minority_nor_a_small_lead_hurries_a_clock() {
        for (peers, percent) in [(2, 1), (4, 55), (4, 100)] {
            let clock = beside(peers, percent);
            assert!(!clock.is_frozen(), "at {percent}%");
            assert_eq!(clock.now(), PING_INTERVAL * 2 * percent);
        }
    }
}
