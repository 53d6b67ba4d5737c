//! The receipts of recent blocks, which let any next sequencer recognise a retried write.

use std::{collections::VecDeque, time::Duration};

use kedge_core::{log::Block, write::Receipt};

/// Several times as long as a client retries.
const KEEP_FOR: Duration = Duration::from_secs(60);
/// An idle minute's blocks, so that a clock that jumps fails no retry.
const MIN_BLOCKS: usize = 300;
/// 32 MB, and several seconds of writes at the highest rate.
const MAX_RECEIPTS: usize = 1 << 19;

#[derive(Default)]
pub(crate) struct Receipts {
    /// Every receipt of every applied block above this height is here.
    since: u64,
    receipts: VecDeque<Receipt>,
    /// The height of each block, when it came, and how many receipts it had.
    blocks: VecDeque<(u64, Duration, usize)>,
}

impl Receipts {
    pub fn starting_at(since: u64) -> Self {
        Self {
            since,
            ..Self::default()
        }
    }

    pub fn since(&self) -> u64 {
        self.since
    }

    pub fn iter(&self) -> impl Iterator<Item = &Receipt> {
        self.receipts.iter()
    }

    pub fn push(&mut self, block: &Block, now: Duration, mut forget: impl FnMut(Receipt)) {
        self.receipts.extend(block.receipts());
        self.blocks
            .push_back((block.head().height, now, block.receipts().len()));
        while (self.blocks.len() > MIN_BLOCKS || self.receipts.len() > MAX_RECEIPTS)
            && let Some((height, _, count)) = (self.blocks).pop_front_if(|(_, at, _)| {
                now > *at + KEEP_FOR || self.receipts.len() > MAX_RECEIPTS
            })
        {
            self.receipts.drain(..count).for_each(&mut forget);
            self.since = height;
        }
    }
}
