//! Whether a term has truly ended.
//!
//! A leader without a quorum can log the end of a term, while the next leader goes on anchoring its blocks. If the
//! others then go back, that log wins the cold start. So an end is *unsure* until a later entry shows that it was
//! committed. Until then the term's stored blocks outlast a cold start, and nothing relies on their being void.

use kedge_core::format::Format;
use serde::{Deserialize, Serialize};

use super::State;

/// The first term with a sequencer whose end is unsure.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct UnsureEnd {
    term: u64,
    /// The epoch by which all of its blocks had their writers judged.
    pub(super) judged: u64,
}

impl State {
    /// For the present term. Witnesses tell of each acknowledged write, so with them no block is proposed again.
    pub(super) fn note_unsure_end(&mut self) {
        if self.sequencer.is_some()
            && self.view.format >= Format::V8
            && !self.witnesses().are_in_force()
        {
            let (term, judged) = (self.term, self.judged);
            (self.descent.unsure_end).get_or_insert(UnsureEnd { term, judged });
        }
    }

    pub fn has_unsure_end(&self) -> bool {
        self.descent.unsure_end.is_some()
    }

    /// The proposer had applied the beginning of this term, so that was committed.
    pub(super) fn settle_ends(&mut self, term: u64) {
        // † A later end may be from the same leader, after it was cut off.
        if term == self.term {
            self.descent.unsure_end = None;
        }
    }

    /// The first that has ended here, and may have had more blocks anchored elsewhere.
    pub fn unsure_term(&self) -> Option<u64> {
        // An anchor of a later term shows the end too.
        let term = self.descent.unsure_end?.term.max(self.head_term);
        (term < self.term).then_some(term)
    }

    /// For a recovery, which leaves out the branches on probation.
    pub(super) fn keep_unsure_term(&mut self) {
        if let Some(term) = self.view.branches.first_unsure_term(self.stored()) {
            self.descent.unsure_end = Some(UnsureEnd { term, judged: 0 });
        }
    }
}
