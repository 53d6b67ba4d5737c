//! Making blocks of decided writes: hashing records, encoding, copying values and hashing the body.
//!
//! None of that needs the block before, so large blocks are packed by jobs, several at once, while
//! the protocol's thread goes on deciding. They leave in the order in which they were decided.

use std::{collections::VecDeque, sync::Arc};

use kedge_core::{
    audit::{Verb, WriteRecord},
    format::Format,
    ids::Hash,
    log::{Block, Contents, Digest, DigestKey, Effect, Header, Packed, Record},
    write::Receipt,
};

use crate::{context::Context, job::Work, message::ClientWrite};

/// Packing takes less time than deciding, so with this many it never holds that up.
const MAX_WAITING: usize = 3;

/// All that was decided for one block.
pub(crate) struct Batch {
    /// Without its hashes.
    pub header: Header,
    pub format: Format,
    pub key: DigestKey,
    pub time_ms: u64,
    pub effects: Arc<Vec<Effect>>,
    pub decisions: Decisions,
}

#[derive(Default)]
pub(crate) struct Decisions {
    /// The record that each effect replaces.
    pub replaced: Vec<Option<Record>>,
    pub receipts: Vec<Receipt>,
    /// The writes that had effects, with their versions.
    pub authors: Vec<(ClientWrite, u64)>,
}

pub(crate) struct PackedBatch {
    pub term: u64,
    height: u64,
    packed: Packed,
    /// What all its effects do to the digest.
    shift: Digest,
}

impl Decisions {
    /// Leaves room for as many again.
    pub fn take(&mut self) -> Self {
        let next = Self {
            replaced: Vec::with_capacity(self.replaced.len()),
            receipts: Vec::with_capacity(self.receipts.len()),
            authors: Vec::with_capacity(self.authors.len()),
        };
        std::mem::replace(self, next)
    }
}

impl Batch {
    pub fn pack(self) -> PackedBatch {
        let Decisions {
            replaced,
            receipts,
            authors,
        } = self.decisions;
        let (mut total, mut shifts) = (Digest::default(), Vec::new());
        for (effect, old) in self.effects.iter().zip(replaced) {
            let mut shift = old.map_or_else(Digest::default, |old| self.key.record(&old));
            if let Some(record) = effect.record() {
                shift ^= self.key.record(record);
            }
            total ^= shift;
            if self.format >= Format::V3 {
                shifts.extend_from_slice(&shift.0);
            }
        }
        let mut audit = Vec::new();
        // † A write's audit record is in its own block, so neither outlives the other.
        for (job, version) in authors.into_iter().filter(|_| self.format >= Format::V2) {
            let (caller, write) = (&job.caller, &job.hashed.write);
            let record = WriteRecord {
                time_ms: self.time_ms,
                app: caller.app.as_str(),
                instance: &caller.instance,
                verb: Verb::of(&write.action),
                name: &write.name,
                version,
            };
            record.append_to(&mut audit);
        }
        let contents = Contents {
            effects: self.effects,
            receipts,
            audit: audit.into(),
            shifts: shifts.into(),
        };
        PackedBatch {
            term: self.header.term,
            height: self.header.height,
            packed: Packed::new(self.header, contents),
            shift: total,
        }
    }
}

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
