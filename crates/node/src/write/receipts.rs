//! The receipts of recent blocks, which let any next sequencer recognise a retried write.

use std::{collections::VecDeque, time::Duration};

use kedge_core::{
    audit::WriteRecord,
    log::Block,
    timing::RECEIPTS_KEPT_FOR,
    write::{Outcome, Receipt},
};

/// An idle minute's blocks, so that a clock that jumps fails no retry.
const MIN_BLOCKS: usize = 300;
/// 32 MB, and several seconds of writes at the highest rate.
const MAX_RECEIPTS: usize = 1 << 19;

#[derive(Default)]
pub(crate) struct Receipts {
    /// Every receipt of every applied block above this height is here.
    since: u64,
    /// The height of each block, when it came, and its receipts. One list of them all would stop every
    /// node at once each time that it doubled.
    blocks: VecDeque<(u64, Duration, Box<[Receipt]>)>,
    count: usize,
    last_date_ms: u64,
}

/// Whether it decides later attempts under the same id. Any other leaves the id free for a receipt that does.
pub(crate) fn binds(receipt: &Receipt) -> bool {
    !matches!(receipt.outcome, Outcome::IdReused | Outcome::IdTooOld)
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

    /// Of the last write among them, from which the next sequencer's dates go on.
    pub fn last_date_ms(&self) -> u64 {
        self.last_date_ms
    }

    pub fn iter(&self) -> impl Iterator<Item = &Receipt> {
        self.blocks.iter().flat_map(|(.., receipts)| receipts)
    }

    pub fn push(&mut self, block: &Block, now: Duration, mut forget: impl FnMut(Receipt)) {
        let written = WriteRecord::all(block.audit()).last();
        self.last_date_ms = written.map_or(self.last_date_ms, |it| it.time_ms);
        self.count += block.receipts().len();
        self.blocks
            .push_back((block.head().height, now, block.receipts().into()));
        while (self.blocks.len() > MIN_BLOCKS || self.count > MAX_RECEIPTS)
            && let Some((height, _, receipts)) = (self.blocks).pop_front_if(|(_, at, _)| {
                now > *at + RECEIPTS_KEPT_FOR || self.count > MAX_RECEIPTS
            })
        {
            self.count -= receipts.len();
            receipts.into_iter().filter(binds).for_each(&mut forget);
            self.since = height;
        }
    }
}
