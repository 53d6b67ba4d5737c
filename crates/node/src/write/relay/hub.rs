//! A far region's own count of a block's acks, kept by the relay at which blocks enter it.
//!
//! The sequencer's region stores a block while it crosses the ocean, so word of that arrives right behind it. With
//! this region's acks that is a majority, and its writers need not wait for a verdict to cross and come back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_core::{
    ids::Hash,
    log::{Block, Head},
    seats::Seat,
    view::View,
};

use crate::{
    Spread,
    write::{
        relay::acks::{Ack, storers},
        sequencer::MAX_FLIGHT_BLOCKS,
    },
};

/// Of one term.
#[derive(Default)]
pub(crate) struct Hub {
    /// The term's blocks that have passed through and are not yet settled.
    blocks: BTreeMap<u64, Hash>,
    /// The heights of those that some node may wait for.
    awaited: BTreeSet<u64>,
    /// Each is from the process that has the seat in the present view.
    acks: BTreeMap<Seat, Ack>,
    has_new_acks: bool,
    /// The height that a majority is known to have stored.
    stored: u64,
    /// The anchored and the stored height that the region has been told.
    told: (u64, u64),
    pub next_follow: Duration,
}

impl Hub {
    /// Returns whether the news is worth passing on.
    pub fn on_spread(&mut self, spread: &Spread) -> bool {
        let before = self.told;
        self.told = (
            before.0.max(spread.anchored.height),
            before.1.max(spread.stored),
        );
        self.stored = self.stored.max(spread.stored);
        let settled = self.told.0.min(self.told.1);
        while self.blocks.len() > 2 * MAX_FLIGHT_BLOCKS
            || self
                .blocks
                .first_key_value()
                .is_some_and(|(&height, _)| height < settled)
        {
            self.blocks.pop_first();
        }
        let lowest = self.blocks.keys().next().copied().unwrap_or_default();
        self.awaited = self.awaited.split_off(&lowest.max(settled + 1));
        spread.block.is_some() || self.told != before
    }

    /// From any tree, and so in any order.
    pub fn on_block(&mut self, block: &Block) {
        let Head { height, hash } = block.head();
        self.blocks.insert(height, hash);
        if !block.is_empty() && height > self.told.0.min(self.told.1) {
            self.awaited.insert(height);
        }
    }

    pub fn on_ack(&mut self, seat: Seat, ack: Ack) {
        // † As at the sequencer, an ack counts for the block that it names, not for a height.
        if self.blocks.get(&ack.head.height) == Some(&ack.head.hash) {
            super::acks::keep_newer(&mut self.acks, seat, ack);
            self.has_new_acks = true;
        }
    }

    pub fn acks_mut(&mut self) -> &mut BTreeMap<Seat, Ack> {
        &mut self.acks
    }

    /// Returns whether a majority has stored more than was known.
    pub fn count(&mut self, view: &View) -> bool {
        if !std::mem::take(&mut self.has_new_acks) || self.awaited.is_empty() {
            return false;
        }
        let is_stored = |height: u64| {
            let acks = self
                .acks
                .iter()
                .filter(|(_, ack)| ack.head.height >= height);
            // † It takes what an anchor would.
            view.is_quorum(&storers(acks, view))
        };
        let unstored = self
            .blocks
            .range(self.stored + 1..)
            .map(|(&height, _)| height);
        let stored = unstored.take_while(|&height| is_stored(height)).last();
        self.stored = stored.unwrap_or(self.stored);
        stored.is_some()
    }

    /// The stored height, if that and this anchored head settle a block that some node may wait for.
    pub fn verdict(&self, anchored: Head) -> Option<u64> {
        let is_ours = self.blocks.get(&anchored.height) == Some(&anchored.hash);
        (is_ours && *self.awaited.first()? <= self.stored.min(anchored.height))
            .then_some(self.stored)
    }
}
