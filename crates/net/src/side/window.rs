//! A guess at a connection's congestion window, from what was written to it. No safe call reads the kernel's own.

use std::time::Duration;

use tokio::time::Instant;

/// Linux's ten packets, at an MTU of 1,500.
const FIRST_BYTES: usize = 14_000;
/// After each round trip and this much, Linux takes back half of what was not used.
const MIN_TIME_OUT: Duration = Duration::from_millis(200);

pub(super) struct Window {
    bytes: usize,
    /// What is written, and was not sent before this round trip.
    waiting: usize,
    round_began: Instant,
    /// The most that a round trip has sent since the window was last reviewed.
    used: usize,
    reviewed_at: Instant,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes: FIRST_BYTES,
            waiting: 0,
            round_began: now,
            used: 0,
            reviewed_at: now,
        }
    }

    /// How many more bytes would leave in this round trip.
    pub fn room(&mut self, round_trip: Duration, now: Instant) -> usize {
        while self.waiting > 0 && now >= self.round_began + round_trip {
            let sent = self.waiting.min(self.bytes);
            self.round_began += round_trip;
            if self.waiting >= self.bytes {
                (self.bytes, self.reviewed_at) = (self.waiting.min(2 * sent), self.round_began);
            }
            (self.waiting, self.used) = (self.waiting - sent, self.used.max(sent));
        }
        if self.waiting == 0 {
            self.round_began = now;
        }
        let time_out = round_trip + MIN_TIME_OUT;
        while self.bytes > FIRST_BYTES && now >= self.reviewed_at + time_out {
            self.bytes = FIRST_BYTES.max(self.bytes.midpoint(std::mem::take(&mut self.used)));
            self.reviewed_at += time_out;
        }
        self.bytes.saturating_sub(self.waiting)
    }

    pub fn on_written(&mut self, bytes: usize) {
        self.waiting += bytes;
    }
}
