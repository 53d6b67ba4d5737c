//! How many bytes of blocks may be on their way.
//!
//! A backlog sent all at once can take longer to store than the registry waits for an anchor. The
//! next sequencer would then send it again, for ever. So blocks start small, and the window follows the wait.

use std::{collections::VecDeque, time::Duration};

/// Enough for 120 MB/s at the waits of a heavy load across regions.
pub(crate) const MAX_FLIGHT_BYTES: usize = 48 << 20;
/// What one link's queue holds.
const MAX_UNSTRIPED_BYTES: usize = 32 << 20;
/// A wait can also be long for distance and cold links. This still carries 1,000 writes a second then.
const MIN_BYTES: usize = 1 << 20;
/// A term's first window holds the backlog of the pause before it.
const FIRST_BYTES: usize = 4 << 20;
/// For this long, a term's waits come from its cold links, and say nothing of the load.
const WARM_UP: Duration = Duration::from_secs(2);
/// Small enough that no block holds up a link for long.
const MAX_BLOCK_BYTES: usize = 1 << 20;
/// Above two of the longest round trips, and below the registry's patience.
const TARGET_WAIT: Duration = Duration::from_millis(450);
/// Bytes a second from which a load is heavy, and below which it no longer is. One connection across an ocean
/// carries not much more, and the registry should not.
const HEAVY_FROM: f64 = 20e6;
const LIGHT_FROM: f64 = 16e6;
const RATE_PERIOD: Duration = Duration::from_millis(500);

pub(super) struct Window {
    pub is_heavy: bool,
    /// Since when bytes have been counted for that, and how many.
    counted: (Duration, usize),
    size: usize,
    used: usize,
    sent_at: VecDeque<Duration>,
    /// A block sent before this does not shrink the window.
    shrunk_at: Duration,
    block_bytes: usize,
}

impl Window {
    pub fn new(now: Duration) -> Self {
        Self {
            is_heavy: false,
            counted: (now, 0),
            size: FIRST_BYTES,
            used: 0,
            sent_at: VecDeque::new(),
            shrunk_at: now + WARM_UP,
            block_bytes: MIN_BYTES / 4,
        }
    }

    pub fn is_full(&self) -> bool {
        self.used >= self.size
    }

    pub fn block_bytes(&self) -> usize {
        self.block_bytes
    }

    pub fn on_sent(&mut self, bytes: usize, now: Duration) {
        self.used += bytes;
        self.sent_at.push_back(now);
        let (since, sent) = (self.counted.0, self.counted.1 + bytes);
        self.counted = (since, sent);
        if now >= since + RATE_PERIOD {
            let rate = sent as f64 / (now - since).as_secs_f64();
            // A full window holds the rate down just when it would rise.
            self.is_heavy =
                rate >= HEAVY_FROM || (self.is_heavy && (rate >= LIGHT_FROM || self.is_full()));
            self.counted = (now, 0);
        }
    }

    pub fn on_landed(&mut self, bytes: usize, is_striped: bool, now: Duration) {
        let most = if is_striped {
            MAX_FLIGHT_BYTES
        } else {
            MAX_UNSTRIPED_BYTES
        };
        let sent_at = self.sent_at.pop_front().unwrap_or(now);
        if now < sent_at + TARGET_WAIT {
            // Only a window that is in use has shown what the cluster can take.
            self.size = (self.size + bytes)
                .min(self.size.max(2 * self.used))
                .min(most);
            self.block_bytes += bytes / 4;
        } else if sent_at >= self.shrunk_at {
            // Under a heavy load some relay is always a little late. Halving for that would halve the rate.
            let is_mild = is_striped && now < sent_at + 2 * TARGET_WAIT;
            let cut = self.size / if is_mild { 8 } else { 2 };
            (self.size, self.shrunk_at) = ((self.size - cut).max(MIN_BYTES), now);
        }
        self.block_bytes = self.block_bytes.min(self.size / 4).min(MAX_BLOCK_BYTES);
        self.used -= bytes;
    }
}
