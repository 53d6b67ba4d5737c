//! Making blocks of decided writes: hashing records, encoding, copying values and hashing the body.
//!
//! None of that needs the block before, so large blocks are packed by jobs, several at once, while
//! the protocol's thread goes on deciding. They leave in the order in which they were decided.

use std::collections::VecDeque;

use kedge_core::{
    ids::Hash,
    log::{Block, Digest, Header},
};

use crate::{
    context::Context,
    job::Work,
    write::sequencer::batch::{Batch, PackedBatch},
};

/// Packing takes less time than deciding, so with this many it never holds that up.
const MAX_WAITING: usize = 3;

/// One term's batches that have not left yet.
pub(super) struct Packing {
    /// By height. `None` while its job runs.
    waiting: VecDeque<(u64, Option<PackedBatch>)>,
    /// Of the last block that left.
    parent: Hash,
    digest: Digest,
}

impl Packing {
    pub fn new(base: &Header) -> Self {
        Self {
            waiting: VecDeque::new(),
            parent: base.head().hash,
            digest: base.digest,
        }
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.len() >= MAX_WAITING
    }

    pub fn add(&mut self, batch: Batch, is_large: bool, cx: &mut Context) {
        let height = batch.header.height;
        if is_large {
            cx.start(Work::Pack(Box::new(batch)));
            self.waiting.push_back((height, None));
        } else {
            self.waiting.push_back((height, Some(batch.pack())));
        }
    }

    pub fn on_packed(&mut self, batch: PackedBatch) {
        if let Some((_, place)) = self.waiting.iter_mut().find(|it| it.0 == batch.height) {
            *place = Some(batch);
        }
    }

    pub fn next_block(&mut self) -> Option<Block> {
        let batch = self.waiting.pop_front_if(|(_, it)| it.is_some())?.1?;
        self.digest ^= batch.shift;
        let block = batch.packed.link(self.parent, self.digest);
        self.parent = block.head().hash;
        Some(block)
    }
}
