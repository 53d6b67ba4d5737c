//! Whether the load is light or heavy, which alone decides how a block travels.
//!
//! | Load | Goes down | The registry |
//! |---|---|---|
//! | Light | The usual tree | Carries it |
//! | Heavy | The stripes, in turn | Anchors it once it is stored |
//!
//! Trees that have not been in use have cold links, and one slow block holds up all that follow it. So after a change
//! the new trees get only copies, until their links have had time to open and to speed up.

use std::time::Duration;

use kedge_core::log::Block;

use crate::write::relay::STRIPES;

/// A load stays heavy down to this share of the rate at which it became so.
const STAYS_HEAVY: f64 = 0.8;
/// Or this while nodes hold writes back. A write's second round trip halves what the window lets through, until that has grown.
const STAYS_HEAVY_IF_HELD: f64 = 0.5;
/// The rate forgets at this pace.
const MEMORY: Duration = Duration::from_millis(250);
/// Enough to open the new connections' windows for that rate. With the handshakes, it takes this many round trips.
const WARMING_BYTES: usize = 2 << 20;
const WARMING_TRIPS: u32 = 7;
const MAX_WARMING: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(super) struct Weight {
    pub is_heavy: bool,
    heavy_rate: f64,
    rate: f64,
    counted_at: Duration,
    is_striped: bool,
    /// While that has yet to follow the load: when it will, and the bytes that are still to be copied.
    warming: Option<(Duration, usize)>,
}

impl Weight {
    pub fn new(heavy_rate: u32) -> Self {
        Self {
            heavy_rate: heavy_rate.into(),
            ..Self::default()
        }
    }

    /// Counts a block. Without a `round_trip` to another region, no load is heavy.
    pub fn on_block(
        &mut self,
        bytes: usize,
        is_held: bool,
        round_trip: Option<Duration>,
        now: Duration,
    ) {
        let gap = now - std::mem::replace(&mut self.counted_at, now);
        self.rate += bytes as f64 / MEMORY.as_secs_f64();
        self.rate *= MEMORY.div_duration_f64(MEMORY + gap);
        let share = match (self.is_heavy, is_held) {
            (false, _) => 1.0,
            (true, false) => STAYS_HEAVY,
            (true, true) => STAYS_HEAVY_IF_HELD,
        };
        self.is_heavy = self.rate >= share * self.heavy_rate && round_trip.is_some();
        let wait = MAX_WARMING.min(WARMING_TRIPS * round_trip.unwrap_or_default());
        let (ready_at, to_copy) = self.warming.unwrap_or((now + wait, WARMING_BYTES));
        if now >= ready_at {
            self.is_striped = self.is_heavy;
        }
        self.warming = (self.is_striped != self.is_heavy).then_some((ready_at, to_copy));
    }

    /// The block's tree, and another that gets a copy. The usual one is 0.
    pub fn trees(&mut self, block: &Block) -> (u8, Option<u8>) {
        if block.is_empty() {
            return (0, None);
        }
        let stripe = 1 + (block.head().height % u64::from(STRIPES)) as u8;
        let tree = |is_striped| if is_striped { stripe } else { 0 };
        let to_copy = self.warming.as_mut().map(|(_, bytes)| bytes);
        let copy = to_copy.filter(|it| **it > 0).map(|bytes| {
            *bytes = bytes.saturating_sub(block.bytes().len());
            tree(self.is_heavy)
        });
        (tree(self.is_striped), copy)
    }
}
