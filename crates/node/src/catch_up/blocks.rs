//! Answering a peer that asks for the blocks after its own: with blocks, or by telling it to copy.

use kedge_core::log::{Block, Head, Header};
use kedge_store::Run;

use crate::message::Answer;

/// More blocks than this are replayed only if they are not mostly empty.
const MAX_IDLE_BLOCKS: u64 = 16 << 10;

/// All that the answer depends on, so that the disk can be read on another thread.
pub(crate) struct Reading {
    /// From where the asker might go on, best first, with the applied blocks that follow.
    pub starts: Vec<(Head, Run)>,
    pub own: Header,
    pub own_tip: Head,
    pub unapplied: Vec<Block>,
    pub asker_height: u64,
    pub bytes: usize,
    pub may_copy: bool,
}

impl Reading {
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
