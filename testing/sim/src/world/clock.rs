//! A host's clocks, which it may skew, jump, slow or freeze.

use std::time::Duration;

const START_MS: i64 = 1_800_000_000_000;
const TRUE_RATE: u32 = 100;

#[derive(Clone)]
pub(crate) struct HostClock {
    /// The true time and the reading at the last change.
    changed: (Duration, Duration),
    /// In percent of the true rate.
    rate: u32,
    /// The highest reading before any change. After a jump back, a process waits for it.
    highest: Duration,
    /// By running slow or jumping back, up to the last change.
    lost: Duration,
    pub skew_ms: i64,
    /// Whether the monotonic clock has ever jumped, or run at another rate.
    pub has_lied: bool,
}

impl HostClock {
    pub fn new() -> Self {
        Self {
            changed: (Duration::ZERO, Duration::from_secs(3600)),
            rate: TRUE_RATE,
            highest: Duration::ZERO,
            lost: Duration::ZERO,
            skew_ms: -3_600_000,
            has_lied: false,
        }
    }

    pub fn monotonic(&self, now: Duration) -> Duration {
        let (at, reading) = self.changed;
        match self.rate {
            TRUE_RATE => reading + (now - at),
            rate => reading + (now - at) * rate / TRUE_RATE,
        }
    }

    pub fn unix_ms(&self, now: Duration) -> u64 {
        (START_MS + self.monotonic(now).as_millis() as i64 + self.skew_ms) as u64
    }

    pub fn lost(&self, now: Duration) -> Duration {
        let (at, reading) = self.changed;
        self.lost + (now - at).saturating_sub(self.monotonic(now) - reading)
    }

    /// How long it truly takes this clock to move by `span`.
    pub fn true_span(&self, span: Duration) -> Option<Duration> {
        (span * TRUE_RATE).checked_div(self.rate)
    }

    /// Whether the monotonic clock has run true since `then`.
    pub fn is_true_since(&self, then: Duration) -> bool {
        self.rate == TRUE_RATE && self.changed.0 <= then && self.monotonic(then) >= self.highest
    }

    pub fn set_rate(&mut self, now: Duration, rate: u32) {
        self.jump(now, 0);
        self.rate = rate;
        self.has_lied |= rate != TRUE_RATE;
    }

    /// Moves the monotonic clock alone.
    pub fn jump(&mut self, now: Duration, by_ms: i64) {
        let (reading, by) = (
            self.monotonic(now),
            Duration::from_millis(by_ms.unsigned_abs()),
        );
        self.lost = self.lost(now) + Duration::from_millis(by_ms.min(0).unsigned_abs());
        self.changed = (
            now,
            if by_ms < 0 {
                reading - by
            } else {
                reading + by
            },
        );
        self.highest = self.highest.max(reading);
        self.skew_ms -= by_ms;
        self.has_lied |= by_ms != 0;
    }

    /// Makes it run true, and sets the wall clock right.
    pub fn mend(&mut self, now: Duration) {
        self.set_rate(now, TRUE_RATE);
        self.skew_ms = now.as_millis() as i64 - self.monotonic(now).as_millis() as i64;
    }
}

/// What an honest wall clock reads.
pub(crate) fn true_wall_ms(now: Duration) -> u64 {
    START_MS as u64 + now.as_millis() as u64
}
