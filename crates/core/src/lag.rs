//! The one measure of a slow server. Its *lag* is what a write waits for its machine: a few wake-ups and one sync.
//!
//! The registry compares the lags, and calls a server *starved* if its lag is far above its peers'.
//! Lags come from hosts' clocks, so they decide only who does which work, and no promise.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::seats::Seats;

/// A meter wants a wake-up about this often. The sleeps must vary, or they could fall in step with a throttle.
pub const PROBE_PERIOD: Duration = Duration::from_millis(20);
/// How often a write wakes a sequencer or a leader.
const WAKES_PER_WRITE: u32 = 4;
/// The lag is the median of this many intervals of this length, so that one pause or one long sync counts for nothing.
const INTERVALS: usize = 5;
const INTERVAL: Duration = Duration::from_millis(170);
/// A starved server's lag is above this many times its peers', and this much more.
const TIMES: u32 = 3;
const MARGIN: Duration = Duration::from_millis(5);

pub fn is_far_above(lag: Duration, usual: Duration) -> bool {
    lag > usual.saturating_mul(TIMES).saturating_add(MARGIN)
}

/// The servers that one replica takes for starved.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Starved {
    pub nodes: Seats,
    /// Registry slots.
    pub replicas: Vec<u8>,
}

#[derive(Default)]
pub struct LagMeter {
    recent: [Duration; INTERVALS],
    interval_began: Duration,
    wakes: Mean,
    syncs: Mean,
    /// The mean sync of the last interval in which one ended.
    sync: Duration,
    syncing_since: Option<Duration>,
}

#[derive(Default)]
struct Mean {
    sum: Duration,
    count: u32,
}

impl LagMeter {
    pub fn lag(&self) -> Duration {
        let mut sorted = self.recent;
        sorted.sort_unstable();
        sorted[INTERVALS / 2]
    }

    /// A thread with nothing else to do has woken this much too `late`.
    pub fn on_wake(&mut self, late: Duration, now: Duration) {
        self.wakes.add(late);
        if now < self.interval_began + INTERVAL {
            return;
        }
        self.interval_began = now;
        self.sync = self.syncs.take().unwrap_or(self.sync);
        let unfinished = now.saturating_sub(self.syncing_since.unwrap_or(now));
        let wake = self.wakes.take().unwrap_or_default();
        self.recent.rotate_right(1);
        self.recent[0] = WAKES_PER_WRITE * wake + self.sync.max(unfinished);
    }

    /// A server syncs its log once at a time.
    pub fn on_sync_began(&mut self, now: Duration) {
        self.syncing_since = Some(now);
    }

    pub fn on_sync_ended(&mut self, now: Duration) {
        if let Some(since) = self.syncing_since.take() {
            self.syncs.add(now.saturating_sub(since));
        }
    }
}

impl Mean {
    fn add(&mut self, sample: Duration) {
        (self.sum, self.count) = (self.sum + sample, self.count.saturating_add(1));
    }

    fn take(&mut self) -> Option<Duration> {
        let Self { sum, count } = std::mem::take(self);
        sum.checked_div(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Returns the highest lag of that second.
    fn wake_for_a_second(meter: &mut LagMeter, now: &mut Duration, late: Duration) -> Duration {
        let (end, mut highest) = (*now + 1000 * MS, Duration::ZERO);
        while *now < end {
            *now += PROBE_PERIOD + late;
            meter.on_wake(late, *now);
            highest = highest.max(meter.lag());
        }
        highest
    }

    #[test]
    fn steady_lateness_counts_and_one_pause_does_not() {
        let (meter, now) = (&mut LagMeter::default(), &mut Duration::default());
        wake_for_a_second(meter, now, MS);
        assert_eq!(wake_for_a_second(meter, now, 5000 * MS), 4 * MS);
        assert_eq!(wake_for_a_second(meter, now, MS), 4 * MS);
        assert_eq!(wake_for_a_second(meter, now, 5 * MS), 20 * MS);
    }

    #[test]
    fn a_sync_counts_before_it_ends() {
        let (meter, now) = (&mut LagMeter::default(), &mut Duration::default());
        meter.on_sync_began(*now);
        assert!(wake_for_a_second(meter, now, Duration::ZERO) > 300 * MS);
    }
}
