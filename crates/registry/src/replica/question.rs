//! An order that accepts a loss lapses with the leader that has asked the admins more about it.
//!
//! The nodes that caused the question may have stopped since, and the next leader would give them up as silent.

use kedge_core::ids::Nonce;

use super::Registry;
use crate::admin::{Action, Order};

/// From the advice of every release. Only the words tell of it.
const ASKS_WHICH: &str = "--keep NODE";

#[derive(Clone, Copy)]
pub(super) struct Question {
    attempt: Nonce,
    /// Of the leader that first asked it.
    term: Option<u64>,
}

impl Registry {
    /// After each word of the leader on a recovery.
    pub(super) fn note_question(&mut self) {
        let Some(order) = (self.state().recovery.as_ref()).map(|it| &it.order.order) else {
            return;
        };
        let (attempt, term) = (order.nonce, self.group.term());
        let names_none = matches!(&order.action, Action::Recover(it) if it.keep.is_none());
        let asks_which = (self.recovery_note.as_ref()).is_some_and(|it| it.contains(ASKS_WHICH));
        let shows_a_loss = self.loss.is_some_and(|it| it.0 == attempt);
        let is_new = self.question.is_none_or(|it| it.attempt != attempt);
        if is_new && (shows_a_loss || (names_none && asks_which)) {
            self.question = Some(Question { attempt, term });
        }
    }

    /// † A leader accepts a loss only while the replica that took the order repeats it.
    pub(crate) fn has_lapsed(&self, order: &Order) -> bool {
        (self.question)
            .is_some_and(|asked| order.nonce == asked.attempt && self.group.term() != asked.term)
    }
}
