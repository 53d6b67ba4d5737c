//! How many trees the blocks take turns at, which follows the load, and which of them a block goes down.
//!
//! A new tree's links are cold, and one slow block holds up all that follow it. So a tree gets only copies
//! until its links have had time to open and to speed up.

use std::time::Duration;

use kedge_core::log::Block;

use crate::write::relay::STRIPES;

/// Bytes a second for each tree. A connection across an ocean takes under three times that, so those that
/// are ready have room for a load that rises.
const TREE_RATE: f64 = 10e6;
/// A tree goes once the others would have this much of their rate.
const SPARE_BELOW: f64 = 0.8;
/// The registry's leader sends what it carries four times, on the connections that confirms use.
const MAX_CARRIED_TREES: usize = 2;
/// The rate forgets at this pace.
const MEMORY: Duration = Duration::from_millis(250);
/// Enough to open a connection's window for a tree's rate. With the handshakes, that takes ten round trips.
const WARMING_BYTES: usize = 1 << 20;
const WARMING_TRIPS: u32 = 10;
const MAX_WARMING: Duration = Duration::from_millis(900);

#[derive(Default)]
pub(super) struct Trees {
    rate: f64,
    counted_at: Duration,
    /// Those beside the usual one, oldest first.
    stripes: Vec<Stripe>,
}

struct Stripe {
    ready_at: Duration,
    copied: usize,
}

impl Trees {
    pub fn may_carry(&self) -> bool {
        self.stripes.len() < MAX_CARRIED_TREES
    }

    /// Counts a block. Without the `round_trip` to another region, one tree is enough.
    pub fn on_block(&mut self, bytes: usize, round_trip: Option<Duration>, now: Duration) {
        let gap = now - std::mem::replace(&mut self.counted_at, now);
        let kept = MEMORY.div_duration_f64(MEMORY + gap);
        self.rate = kept * (self.rate + bytes as f64 / MEMORY.as_secs_f64());
        let wanted = round_trip.map_or(0.0, |_| self.rate / TREE_RATE);
        self.stripes.truncate((wanted / SPARE_BELOW) as usize);
        let warming = MAX_WARMING.min(WARMING_TRIPS * round_trip.unwrap_or_default());
        while self.stripes.len() < usize::from(STRIPES).min(wanted as usize) {
            let ready_at = self.stripes.last().map_or(now, |it| it.ready_at);
            self.stripes.push(Stripe {
                ready_at: ready_at.max(now + warming),
                copied: 0,
            });
        }
    }

    /// The tree whose turn it is, and a new one that gets a copy. The usual one is 0.
    pub fn choose(&mut self, block: &Block, now: Duration) -> (u8, Option<u8>) {
        if block.is_empty() {
            return (0, None);
        }
        let ready = self.stripes.partition_point(|it| it.ready_at <= now);
        let mut new = (1..).zip(&mut self.stripes).skip(ready);
        let cold = new.find(|(_, it)| it.copied < WARMING_BYTES);
        let copy = cold.map(|(number, stripe)| {
            stripe.copied += block.bytes().len();
            number
        });
        ((block.head().height % (ready as u64 + 1)) as u8, copy)
    }
}
