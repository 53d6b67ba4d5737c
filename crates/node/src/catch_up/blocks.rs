//! Answering a peer that asks for the blocks after its own: with blocks, or by telling it to copy.

use kedge_core::{
    format::Format,
    log::{Block, Head, Header},
};
use kedge_store::Run;

use crate::{
    message::{ANSWER_BYTES, Answer},
    write::ledger::Ledger,
};

/// An asker that is far behind needs only enough to size its runs by.
const SAMPLE_BYTES: usize = 128 << 10;
/// A new node copies, so that it stores new blocks from the start and holds up no anchor.
const MAX_BLOCKS_FOR_NEW: u64 = 64;
/// More blocks than this are replayed only if they are not mostly empty.
const MAX_IDLE_BLOCKS: u64 = 16 << 10;

/// All that the answer depends on, so that the disk can be read on another thread.
pub(crate) struct Reading {
    /// From where the asker might go on, best first, with the applied blocks that follow.
    starts: Vec<(Head, Run)>,
    own: Header,
    own_tip: Head,
    unapplied: Vec<Block>,
    asker_height: u64,
    bytes: usize,
    may_copy: bool,
}

impl Reading {
    /// `confirmed` is the height of the newest confirmed head.
    pub fn new(ledger: &Ledger, confirmed: u64, [applied, tip]: [Head; 2], format: Format) -> Self {
        let own = ledger.applied().height;
        let is_far =
            own > tip.height.saturating_add(ledger.store.run_blocks() / 2) && format >= Format::V2;
        let bytes = if is_far { SAMPLE_BYTES } else { ANSWER_BYTES };
        let run = |start: Head| {
            let first = start.height.saturating_add(1);
            (start, ledger.store.run(first, u64::MAX, bytes))
        };
        let mut starts = vec![tip, applied];
        starts.dedup();
        starts.retain(|start| applied.height > 0 || own <= start.height + MAX_BLOCKS_FOR_NEW);
        Self {
            starts: starts.into_iter().map(run).collect(),
            own: ledger.store.applied().clone(),
            own_tip: ledger.tip(),
            unapplied: ledger.chain_to(ledger.tip()),
            asker_height: applied.height,
            bytes,
            // A state ahead of a confirmed head is one that a recovery gave up.
            may_copy: own >= confirmed || own > applied.height,
        }
    }

    pub fn needs_disk(&self) -> bool {
        self.starts.iter().any(|(_, run)| !run.is_empty())
    }

    pub fn answer(mut self) -> Option<Answer> {
        let starts = std::mem::take(&mut self.starts);
        let Some((start, blocks)) = (starts.into_iter()).find_map(|(it, run)| self.after(it, run))
        else {
            return self.may_copy.then_some(Answer::CopyFrom(self.own));
        };
        let (last, own) = (blocks.last().map_or(start, Block::head), self.own.head());
        let anchored = if last.height < own.height { last } else { own };
        (!blocks.is_empty() || anchored.height > self.asker_height)
            .then_some(Answer::Blocks { blocks, anchored })
    }

    /// `None` if `start` is not on this node's chain, or too far back.
    fn after(&self, start: Head, run: Run) -> Option<(Head, Vec<Block>)> {
        let mut blocks: Vec<_> = run.read().collect();
        let reached = start.height + blocks.len() as u64;
        if let Some(known) = reached.checked_sub(self.own.height) {
            let mut bytes: usize = blocks.iter().map(|block| block.bytes().len()).sum();
            let has_room = |block: &&Block| {
                let before = bytes;
                bytes += block.bytes().len();
                before < self.bytes
            };
            let unapplied = self.unapplied.iter().skip(usize::try_from(known).ok()?);
            blocks.extend(unapplied.take_while(has_room).cloned());
        }
        let Some(next) = blocks.first().map(Block::header) else {
            return (start == self.own_tip).then_some((start, blocks));
        };
        let behind = self.own.height.saturating_sub(start.height);
        let writes = self.own.version.saturating_sub(next.version);
        let is_worth_it = behind <= MAX_IDLE_BLOCKS || 2 * writes >= behind;
        (next.parent == start.hash && is_worth_it).then_some((start, blocks))
    }
}
