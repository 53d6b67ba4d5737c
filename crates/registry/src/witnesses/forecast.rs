//! The leader's proposals that a note must know of, until they are applied.

use std::collections::VecDeque;

use kedge_consensus::Position;
use kedge_core::{branches::Mark, format::Format};
use kedge_witness::Written;

use crate::state::{Advance, Command, State};

#[derive(Default)]
pub(crate) struct Forecast {
    /// Those that are not in the log yet.
    queued: Option<Batch>,
    appended: VecDeque<(Position, Batch)>,
    /// The term and the height of the last block that the sequencer's disk is known to have.
    synced: (u64, u64),
}

/// Proposals that are appended together.
#[derive(Default)]
struct Batch {
    written: Option<Written>,
    /// Whether that block may be on no key node's disk.
    is_carried: bool,
    /// What such a command does to a note shows only when it is applied.
    has_order: bool,
}

impl Forecast {
    pub fn note_proposal(&mut self, state: &State, command: &Command) {
        let terms = command.terms();
        if terms.alters_note {
            self.queued.get_or_insert_default().has_order = true;
        }
        let (term, head, version) = match terms.advance {
            Advance::Anchor(it) => (it.term, Some(it.head), it.version),
            Advance::Carry(it) => (it.term, it.blocks.last().map(|it| it.head), it.version),
            Advance::Nothing | Advance::Time(_) | Advance::Unknown => return,
        };
        if let Some((head, version)) = head.zip(version) {
            let block = Mark {
                term,
                head,
                ..state.stamp(0).mark()
            };
            // Earlier formats can't tell of the sequencer's disk.
            let is_carried =
                matches!(terms.advance, Advance::Carry(_)) && state.view.format >= Format::V8;
            self.note_block(state, Written { block, version }, is_carried);
        }
    }

    pub(super) fn note_block(&mut self, state: &State, written: Written, is_carried: bool) {
        let batches = self.appended.iter().map(|it| &it.1).chain(&self.queued);
        let last = batches.rev().find_map(|it| it.written);
        if (last.or(state.witnessed.written)).is_some_and(|it| it.version < written.version) {
            let batch = self.queued.get_or_insert_default();
            (batch.written, batch.is_carried) = (Some(written), is_carried);
        }
    }

    pub fn note_synced(&mut self, term: u64, height: u64) {
        self.synced = self.synced.max((term, height));
    }

    /// `end` is the log's, if that has every proposal.
    pub fn follow(&mut self, end: Option<Position>, applied: Position) {
        if let Some(end) = end {
            self.appended.extend(self.queued.take().map(|it| (end, it)));
        }
        while self.appended.pop_front_if(|it| it.0 <= applied).is_some() {}
    }

    /// The last write up to there, with a position that covers it.
    pub fn through(&self, limit: Position) -> Option<(Position, Written)> {
        // † A note's rank would cover an order that the rest of it knows nothing of.
        let batches = (self.appended.iter()).take_while(|(end, it)| *end <= limit && !it.has_order);
        let (term, height) = self.synced;
        // † Otherwise the leader's disk has the only copy, and its loss would pass for that of an acknowledged write.
        let has_a_copy = |it: &Written| it.block.term == term && it.block.head.height <= height;
        let told = |it: &Batch| (it.written).filter(|block| !it.is_carried || has_a_copy(block));
        (batches.filter_map(|(end, it)| Some((*end, told(it)?)))).last()
    }
}
