//! Terms and anchors: who may move the head, and what an anchor proves.

use kedge_core::{
    carry::MAX_CARRIED_BYTES,
    format::Format,
    ids::IncarnationId,
    session::Anchor,
    status::Refusal,
    view::{SlotState, Storers},
};

use super::{Carry, State};

impl State {
    /// The height that a majority has stored.
    pub fn stored(&self) -> u64 {
        self.head.height - self.carried.len() as u64
    }

    /// † Only this term's sequencer process, not an earlier term's and not a clone.
    pub fn is_sequencer(&self, from: IncarnationId, term: u64) -> bool {
        term == self.term && self.sequencer == Some(from)
    }

    /// All but the storers.
    pub fn may_anchor(&self, from: IncarnationId, anchor: &Anchor) -> bool {
        // † A term's blocks are one chain from its base, so a higher one extends what is stored.
        self.is_sequencer(from, anchor.term)
            && anchor.base == self.base
            && anchor.head.height > self.stored()
            // † An anchor must not lift a registry that was rolled back to where nodes can't tell.
            && anchor.known_height <= self.head.height
    }

    pub(super) fn carry(&mut self, carry: Carry) {
        let (term, blocks) = (carry.term, carry.blocks);
        // † One node could otherwise move the head of a registry that has been rolled back.
        if !self.is_sequencer(carry.from, term) || self.is_on_probation() {
            return;
        }
        let last = blocks.last().map(|block| block.head);
        let mut bytes: usize = self.carried.iter().map(|block| block.sealed.len()).sum();
        let new = blocks.iter().filter(|it| it.head.height > self.head.height);
        let fits = bytes + new.map(|it| it.sealed.len()).sum::<usize>() <= MAX_CARRIED_BYTES;
        // † Only the last block's version is told, and a cold start needs the head's to tell clients what it lacks.
        if !fits && self.view.format >= Format::V5 {
            return;
        }
        for block in blocks {
            // † The head moves without storers only when the block that it names is kept with it.
            let continues =
                block.parent == self.head.hash && block.head.height == self.head.height + 1;
            if continues && bytes + block.sealed.len() <= MAX_CARRIED_BYTES {
                bytes += block.sealed.len();
                (self.head, self.head_term) = (block.head, term);
                self.note_version(carry.version.filter(|_| last == Some(block.head)));
                self.carried.push_back(block);
            }
        }
    }

    pub(super) fn anchor(&mut self, from: IncarnationId, anchor: &Anchor) -> bool {
        let storers = &anchor.storers;
        let completes_removal = self.view.completes_removal(storers);
        if !self.may_anchor(from, anchor) || !(completes_removal || self.view.is_quorum(storers)) {
            return false;
        }
        self.stored_version = anchor.version;
        self.idle.clone_from(&anchor.idle);
        self.carried
            .retain(|block| block.head.height > anchor.head.height);
        if self.carried.is_empty() {
            (self.head, self.head_term) = (anchor.head, anchor.term);
            self.note_version(anchor.version);
        }
        self.end_probation(anchor.head.height);
        // † Both need acks for all that the registry does not carry, so they happen only here.
        if completes_removal {
            for seat in self.seats_where(|slot| slot.leaving) {
                match self.view.slots[&seat].is_silent {
                    true => self.drop_member(seat),
                    false => self.vacate(seat, Some(Refusal::Removed)),
                }
            }
        }
        self.promote(storers, anchor.floor);
        self.settle_epochs(anchor.floor);
        self.judge_by(anchor.floor);
        self.release_minimum(anchor.floor);
        self.note_stored_witnesses(anchor.floor);
        true
    }

    fn promote(&mut self, storers: &Storers, block_epoch: u64) {
        // † Members that fall silent next must know of the new member, or a recovery from them would not wait for it.
        let epoch = match self.view.format >= Format::V5 {
            true => storers.epoch.min(block_epoch),
            false => storers.epoch,
        };
        for seat in self.seats_where(|slot| slot.state == SlotState::Joining) {
            if storers.whole.contains(seat) && self.view.seated_since(seat, epoch) {
                self.edit(seat, |slot| slot.state = SlotState::Member);
                self.forget_absence(self.view.slots[&seat].node);
                self.retire_banned();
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
        self.note_unsure_end();
        self.term += 1;
        self.sequencer = sequencer;
        self.base = self.head;
        self.note_term_end();
        self.judge_by(self.view.epoch);
    }
}
