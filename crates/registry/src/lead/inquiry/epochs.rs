//! Whether the history that a recovery keeps has an epoch that a key node or a witness names.

use kedge_core::branches::Mark;

use super::{
    Review,
    histories::{Choice, has_passed},
};
use crate::lead::claims;

impl Review<'_> {
    /// † The registry's own view does not tell, if a leader may only have logged that epoch.
    pub(super) fn has_kept(&self, choice: &Choice, seen: &Mark) -> bool {
        let is_sure = !self.is_unsure(seen.epoch) || self.is_shown(seen.era, seen.epoch);
        is_sure && has_passed(choice.view, seen.era, seen.epoch)
    }

    /// Nodes save only what was committed, and so gets no second meaning.
    pub(super) fn is_shown(&self, era: u32, epoch: u64) -> bool {
        let mut saved = self.panel.views.iter().filter(|it| it.is_proven);
        saved.any(|it| has_passed(&it.view, era, epoch))
    }

    /// Whether a node has saved a view that the registry's own may only seem to go on from.
    pub(super) fn doubts_own_view(&self) -> bool {
        let saved = self.panel.views.iter().filter(|it| it.is_proven);
        (saved.clone()).all(|it| it.seal != self.inquiry.own) && { saved }
            .any(|it| self.is_unsure(it.view.epoch))
    }

    fn is_unsure(&self, epoch: u64) -> bool {
        let state = self.cx.state();
        // † An order is done once they have it, which may be before any node has.
        let lacks_nothing = || {
            state.witnesses().are_in_force()
                && claims::word(self.cx).is_ok_and(|it| it.note.is_none())
        };
        state.is_unsure_epoch(epoch) && !lacks_nothing()
    }
}
