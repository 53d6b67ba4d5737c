//! Terms and anchors: who may move the head, and what an anchor proves.

use kedge_core::{
    ids::IncarnationId,
    session::Anchor,
    status::Refusal,
    view::{SlotState, Storers},
};

use super::State;

impl State {
    /// All but the storers.
    pub fn may_anchor(&self, from: IncarnationId, anchor: &Anchor) -> bool {
        // † Only this term's sequencer process, not an earlier term's and not a clone.
        let is_sequencer = anchor.term == self.term && self.sequencer == Some(from);
        // † A term's blocks are one chain from its base, so a higher one extends the head.
        is_sequencer && anchor.base == self.base && anchor.head.height > self.head.height
    }

    pub(super) fn anchor(&mut self, from: IncarnationId, anchor: &Anchor) -> bool {
        let storers = &anchor.storers;
        let completes_removal = self.view.completes_removal(storers);
        if !self.may_anchor(from, anchor) || !(completes_removal || self.view.is_quorum(storers)) {
            return false;
        }
        (self.head, self.head_term) = (anchor.head, anchor.term);
        // † Both need acks for the current head, so they happen here and nowhere else.
        if completes_removal {
            for seat in self.seats_where(|slot| slot.leaving) {
                self.vacate(seat, Some(Refusal::Removed));
            }
        }
        self.promote(storers);
        true
    }

    fn promote(&mut self, storers: &Storers) {
        for seat in self.seats_where(|slot| slot.state == SlotState::Joining) {
            if storers.whole.contains(seat) && self.view.seated_since(seat, storers.epoch) {
                self.edit(seat, |slot| slot.state = SlotState::Member);
            }
        }
    }

    pub(super) fn grant(&mut self, after: u64, sequencer: Option<IncarnationId>) {
        if after == self.term && sequencer.is_none_or(|id| self.is_member(&id)) {
            self.begin_term(sequencer);
        }
    }

    /// † The term and its head are fixed in one step, so no earlier term can move the head after.
    pub(super) fn begin_term(&mut self, sequencer: Option<IncarnationId>) {
        self.term += 1;
        self.sequencer = sequencer;
        self.base = self.head;
    }
}
