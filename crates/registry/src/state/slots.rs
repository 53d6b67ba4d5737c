//! Who holds the slots, and genesis, which makes the first members.

use std::{collections::BTreeMap, sync::Arc};

use kedge_core::{
    ids::{Hash, IncarnationId, NodeId, PublicKey},
    policy::{PolicyChange, ReleaseState},
    seats::Seat,
    status::Refusal,
    view::{Change, SecretState, Slot, SlotState, Storers},
};

use super::{SlotChanges, State};
use crate::candidate::Candidate;

/// Ten restarts of 200 nodes. A process that is forgotten counts as one more boot, which is safe.
const MAX_DEPARTED: usize = 2048;

/// Members that were revoked and have not come back, with their issuers. Once restored they may join
/// on the papers that they have, as they could have rebooted had their slots stayed.
pub(super) type CutOffMembers = BTreeMap<NodeId, Option<PublicKey>>;

impl SlotChanges {
    pub fn is_empty(&self) -> bool {
        self.back_to_waiting.is_empty()
            && self.reboots.is_empty()
            && self.joins.is_empty()
            && self.holding.is_empty()
            && self.leaving.is_empty()
            && self.passed.is_empty()
            && self.silent.is_empty()
    }
}

impl State {
    /// Why this process will never have a slot again.
    pub fn departure(&self, id: &IncarnationId) -> Option<&Refusal> {
        let departed = self.departed.iter().find(|(departed, _)| departed == id);
        departed.map(|(_, why)| why)
    }

    pub fn may_seat(&self, candidate: &Candidate) -> Result<(), Refusal> {
        let seat = self.view.seat_of_node(&candidate.node);
        // † Its new certificate may be from any issuer, even one that `admin set` has ended.
        if seat.is_some_and(|it| self.view.is_banned(&self.view.slots[&it])) {
            return Err(Refusal::Revoked);
        }
        let issuer = candidate.issuer.as_ref().map(|it| it.key);
        let slot = seat
            .map(|it| &self.view.slots[&it])
            .filter(|_| self.is_open());
        // Quorums go by the slot's region, and revocations by its issuer.
        if slot.is_some_and(|it| it.region != candidate.region || it.issuer != issuer) {
            self.check_candidate(candidate)?;
            return Err(Refusal::Rejected(
                "its platform has a slot under another region or issuer: start its earlier folder, or run `kedge node remove` first".into(),
            ));
        }
        self.check_candidate(candidate)
    }

    pub(super) fn was_member(&self, candidate: &Candidate) -> bool {
        let issuer = candidate.issuer.as_ref().map(|it| it.key);
        self.cut_off_members.get(&candidate.node) == Some(&issuer)
            || (self.find_dropped(&candidate.node)).is_some_and(|it| it.issuer == issuer)
    }

    fn check_candidate(&self, candidate: &Candidate) -> Result<(), Refusal> {
        match self.departure(&candidate.incarnation.id) {
            Some(why) => Err(why.clone()),
            None => candidate.check(&self.view, self.was_member(candidate)),
        }
    }

    pub fn slot_of(&self, id: &IncarnationId) -> Option<(Seat, &Slot)> {
        let seat = self.view.seat_of(id)?;
        Some((seat, &self.view.slots[&seat]))
    }

    pub fn is_member(&self, id: &IncarnationId) -> bool {
        self.slot_of(id)
            .is_some_and(|(_, slot)| slot.state == SlotState::Member)
    }

    pub fn count(&self, counts: impl Fn(&Slot) -> bool) -> usize {
        self.view.slots.values().filter(|slot| counts(slot)).count()
    }

    /// Whether an anchor with these storers could, now or after others that could not.
    pub(super) fn may_change_slots(&self, storers: &Storers) -> bool {
        let joiners = self.seats_where(|slot| slot.state == SlotState::Joining);
        self.view.completes_removal(storers)
            || joiners.into_iter().any(|it| storers.whole.contains(it))
            || self.is_on_probation()
            || self.holds_minimum()
    }

    pub fn may_claim(&self, hash: &Hash) -> bool {
        // † Nodes wipe a dropped claim's secret, and their late reports must not anchor it.
        let is_new = !self.dropped_claims.contains(hash);
        is_new && self.view.secret == SecretState::Unclaimed && self.has_min_nodes()
    }

    pub fn may_anchor_secret(&self) -> bool {
        self.has_min_nodes() && 2 * self.count(|slot| slot.holds_claim) > self.view.slots.len()
    }

    pub fn may_leave(&self, id: &IncarnationId) -> bool {
        let is_spare = self.has_spare_member();
        self.slot_of(id)
            .is_some_and(|(_, slot)| slot.state != SlotState::Member || (is_spare && !slot.leaving))
    }

    fn has_min_nodes(&self) -> bool {
        self.view.slots.len() >= usize::from(self.view.policy.min_nodes)
    }

    /// Whether a new boot may take its platform's slot, and so get its keys.
    pub fn takes_reboots(&self) -> bool {
        match &self.recovery {
            Some(recovery) => recovery.adopted.is_some(),
            // Under a dispute too: without a certificate, a node could not tell its clients why it refuses.
            None => !self.blank && !self.broken,
        }
    }

    pub(super) fn change_slots(&mut self, changes: SlotChanges) {
        for candidate in changes.reboots {
            if self.takes_reboots() && self.view.seat_of_node(&candidate.node).is_some() {
                self.seat(candidate);
            }
        }
        if !self.is_open() {
            return;
        }
        for id in changes.back_to_waiting {
            if let Some((seat, slot)) = self.slot_of(&id)
                && slot.state != SlotState::Member
            {
                self.vacate(seat, None);
            }
        }
        for id in changes.passed {
            if let Some((seat, slot)) = self.slot_of(&id)
                && slot.state == SlotState::Trial
            {
                self.edit(seat, |slot| slot.state = SlotState::Joining);
            }
        }
        changes
            .joins
            .into_iter()
            .for_each(|joiner| self.seat(joiner));
        for (id, hash) in changes.holding {
            // † A report counts only for the current claim, and only from the current process.
            if let Some((seat, slot)) = self.slot_of(&id)
                && self.view.secret == SecretState::Claimed(hash)
                && !slot.holds_claim
            {
                self.edit(seat, |slot| slot.holds_claim = true);
            }
        }
        for id in changes.leaving {
            if let Some(seat) = self.view.seat_of(&id).filter(|_| self.may_leave(&id)) {
                self.start_removal(seat);
                self.leavers.insert(id);
                self.leavers.retain(|id| self.view.seat_of(id).is_some());
            }
        }
        for (node, is_silent) in changes.silent {
            self.mark_silent(node, is_silent);
        }
    }

    fn seat(&mut self, candidate: Candidate) {
        let id = candidate.incarnation.id;
        if self.view.seat_of(&id).is_some() || self.may_seat(&candidate).is_err() {
            return;
        }
        self.welcome_back(&candidate);
        self.mark_silent(candidate.node, false);
        let mut incarnation = candidate.incarnation;
        incarnation.since_epoch = self.view.epoch + 1;
        if !self.view.policy.releases.contains_key(&incarnation.release) {
            let allow = PolicyChange::Release(incarnation.release, ReleaseState::Allowed);
            self.change(Change::Policy(allow));
        }
        if let Some(seat) = self.view.seat_of_node(&candidate.node) {
            let was_own_wish = self.forget_wish_to_leave(seat);
            self.dismiss(seat, Refusal::Replaced);
            self.begin_tenure(candidate.node, candidate.certifiers);
            return self.edit(seat, |slot| {
                slot.incarnation = Some(incarnation);
                slot.leaving &= !was_own_wish;
                // † The new boot may have another disk.
                slot.holds_claim = false;
            });
        }
        let slot = Slot {
            node: candidate.node,
            region: candidate.region,
            issuer: candidate.issuer.map(|issuer| issuer.key),
            state: match candidate.is_on_trial {
                true => SlotState::Trial,
                false => SlotState::Joining,
            },
            leaving: false,
            holds_claim: false,
            accepts_loss: false,
            is_silent: false,
            incarnation: Some(incarnation),
        };
        if let Some(seat) = (0..Seat::MAX).find(|seat| !self.view.slots.contains_key(seat)) {
            self.change(Change::Slot(seat, Arc::new(slot)));
            self.begin_tenure(candidate.node, candidate.certifiers);
        }
    }

    pub(super) fn remove(&mut self, nodes: &[NodeId]) {
        (self.cut_off_members).retain(|node, _| !nodes.contains(node));
        for seat in self.seats_where(|slot| nodes.contains(&slot.node)) {
            self.forget_wish_to_leave(seat);
        }
        for seat in self.seats_where(|slot| nodes.contains(&slot.node) && !slot.is_removed()) {
            self.start_removal(seat);
        }
        for node in nodes {
            if let Some(process) = self.forget_dropped(node) {
                self.note_departure(process, Refusal::Removed);
            }
        }
    }

    /// Returns whether the seat's process had asked to leave, which does not bind the next boot.
    fn forget_wish_to_leave(&mut self, seat: Seat) -> bool {
        (self.view.incarnation(seat)).is_some_and(|it| self.leavers.remove(&it.id))
    }

    /// A joiner goes at once, since no data depends on it. A member goes in an anchor.
    pub(super) fn start_removal(&mut self, seat: Seat) {
        match self.view.slots[&seat].state {
            SlotState::Member => self.edit(seat, |it| (it.leaving, it.is_silent) = (true, false)),
            SlotState::Joining | SlotState::Trial => {
                self.forget_absence(self.view.slots[&seat].node);
                self.vacate(seat, Some(Refusal::Removed))
            }
        }
    }

    pub(super) fn claim(&mut self, from: IncarnationId, hash: Hash) {
        if self.may_claim(&hash) && self.view.seat_of(&from).is_some() {
            self.change(Change::Secret(SecretState::Claimed(hash)));
        }
    }

    pub(super) fn drop_claim(&mut self, hash: Hash) {
        // † Never an anchored secret.
        if self.view.secret == SecretState::Claimed(hash) {
            self.dropped_claims.insert(hash);
            self.change(Change::Secret(SecretState::Unclaimed));
            for seat in self.seats_where(|slot| slot.holds_claim) {
                self.edit(seat, |slot| slot.holds_claim = false);
            }
        }
    }

    pub(super) fn anchor_secret(&mut self, hash: Hash) {
        if self.view.secret != SecretState::Claimed(hash) || !self.may_anchor_secret() {
            return;
        }
        self.dropped_claims.clear();
        let generation = 0;
        self.change(Change::Secret(SecretState::Anchored { generation, hash }));
        for seat in self.seats_where(|_| true) {
            if self.view.slots[&seat].holds_claim {
                self.edit(seat, |slot| slot.state = SlotState::Member);
            } else {
                self.vacate(seat, None);
            }
        }
        self.begin_past();
    }

    pub(super) fn seats_where(&self, matches: impl Fn(&Slot) -> bool) -> Vec<Seat> {
        let slots = self.view.slots.iter().filter(|(_, slot)| matches(slot));
        slots.map(|(&seat, _)| seat).collect()
    }

    pub(super) fn edit(&mut self, seat: Seat, edit: impl FnOnce(&mut Slot)) {
        let mut slot = Slot::clone(&self.view.slots[&seat]);
        edit(&mut slot);
        slot.accepts_loss &= slot.leaving;
        self.change(Change::Slot(seat, Arc::new(slot)));
    }

    /// Without a reason, its process may register again.
    pub(super) fn vacate(&mut self, seat: Seat, why: Option<Refusal>) {
        let may_return = why.is_none();
        if let Some(why) = why {
            self.dismiss(seat, why);
        }
        if let Some(node) = self.view.slots.get(&seat).map(|it| it.node) {
            self.end_trail(node);
            self.pause_trail(node, may_return);
        }
        self.change(Change::Vacate(seat));
    }

    pub(super) fn dismiss(&mut self, seat: Seat, why: Refusal) {
        if let Some(id) = self.view.incarnation(seat).map(|current| current.id) {
            self.note_departure(id, why);
        }
    }

    pub(super) fn note_departure(&mut self, id: IncarnationId, why: Refusal) {
        if self.departed.len() == MAX_DEPARTED {
            self.departed.pop_front();
        }
        self.departed.push_back((id, why));
    }
}
