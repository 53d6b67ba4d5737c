//! What a revocation does to the slots.

use kedge_core::{
    policy::{PolicyChange, ReleaseState},
    status::Refusal,
    view::SlotState,
};

use super::State;

impl State {
    /// Every revoked process goes at once.
    pub(super) fn evict_revoked(&mut self) {
        let view = self.view.clone();
        for (&seat, slot) in &view.slots {
            let release = slot.incarnation.as_ref().map(|current| &current.release);
            let release = release.and_then(|release| view.policy.releases.get(release));
            let is_banned = view.is_banned(slot);
            if !is_banned && release != Some(&ReleaseState::Revoked) {
                continue;
            }
            if is_banned && slot.state == SlotState::Member {
                self.cut_off_members.insert(slot.node, slot.issuer);
            }
            // No data depends on a joiner, and without a process nothing could send it back to waiting.
            // † A member's slot still counts, since its disk may be the only one with the newest writes.
            if slot.state != SlotState::Member {
                self.vacate(seat, Some(Refusal::Revoked));
            } else if slot.incarnation.is_some() {
                self.dismiss(seat, Refusal::Revoked);
                self.edit(seat, |slot| {
                    (slot.incarnation, slot.holds_claim) = (None, false)
                });
            }
        }
        self.retire_banned();
    }

    /// A banned member leaves as if it had asked to: in an anchor that shows the rest to hold all the data.
    pub(super) fn retire_banned(&mut self) {
        for seat in self.seats_where(|slot| !slot.leaving && self.view.is_banned(slot)) {
            // † Or one admin could shrink the majority to a single machine.
            if self.has_spare_member() {
                self.start_removal(seat);
            }
        }
    }

    pub(super) fn say(&mut self, change: PolicyChange) {
        if !self.is_open() || self.is_on_probation() {
            self.said_meanwhile.push(change.clone());
        }
        self.set(change);
    }
}
