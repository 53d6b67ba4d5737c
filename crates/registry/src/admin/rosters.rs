//! Who could have acknowledged a write that a majority of some view's members never heard of.
//!
//! Members leave in an anchor that only a majority of the rest acknowledge. So those who left, with others who were
//! silent, can be a majority of the members that they remember. A recovery that hears only them must wait for the rest.
//! Their view tells who could leave without an admin, and the signers' logbooks tell what the admins saw and ordered.

use std::collections::BTreeSet;

use kedge_core::{
    format::Format,
    ids::{NodeId, PublicKey},
    view::{SPANNED_FROM, Slot, SlotState, View},
};
use serde::{Deserialize, Serialize};

use super::Status;

/// What admins know of the members. It can only make a recovery wait.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rosters {
    /// The newest of each history.
    seen: Vec<Roster>,
    /// Signed, and not yet seen to have taken effect.
    ordered: Vec<Ordered>,
}

/// One view's slots, without their processes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Roster {
    era: u32,
    epoch: u64,
    slots: Vec<Slot>,
    min_nodes: usize,
    drop_floor: Option<usize>,
    can_issuers_remove: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Ordered {
    era: u32,
    /// How many admin actions there had been when it was drafted.
    after: u64,
    shrinkage: Shrinkage,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Shrinkage {
    Node(NodeId),
    Issuer(PublicKey),
    Minimum(usize),
    DropFloor(usize),
}

impl Rosters {
    pub(super) fn note(&mut self, status: &Status) {
        let view = &status.view;
        // No write was acknowledged under any other view, and it may be of old disks.
        if !view.secret.is_anchored()
            || status.recovery.is_some()
            || (view.branches.on_probation(status.stamp.head.height)).is_some()
        {
            return;
        }
        self.seen.retain(|it| !it.is_behind(view));
        self.seen.push(Roster::of(view));
        self.ordered.retain(|it| {
            let is_later = it.era == view.era && it.after < status.actions;
            it.era >= view.era && !(is_later && it.shrinkage.shows_in(view))
        });
    }

    pub(super) fn note_order(&mut self, era: u32, after: u64, shrinkages: Vec<Shrinkage>) {
        let ordered = |shrinkage| Ordered {
            era,
            after,
            shrinkage,
        };
        add_new(&mut self.ordered, shrinkages.into_iter().map(ordered));
    }

    pub(super) fn include(&mut self, other: Self) {
        add_new(&mut self.seen, other.seen);
        add_new(&mut self.ordered, other.ordered);
    }

    /// The members of the views that `source` has not been through.
    pub(crate) fn members_after(&self, source: &View) -> impl Iterator<Item = NodeId> {
        let later = self.seen.iter().filter(|it| !it.is_behind(source));
        let slots = later.flat_map(|it| &it.slots);
        (slots.filter(|it| it.state == SlotState::Member && !it.leaving)).map(|it| it.node)
    }

    /// Some `unheard` nodes that could have acknowledged writes without any other, after `source`.
    /// `view` is that one, with whatever a recovery has added to it.
    pub(crate) fn could_go_on_alone(
        &self,
        source: &View,
        view: &View,
        unheard: impl Fn(&Slot) -> bool,
    ) -> Option<Vec<NodeId>> {
        let ordered = self.ordered.iter().filter(|it| it.era >= source.era);
        let ordered = Vec::from_iter(ordered.map(|it| it.shrinkage));
        let own = Roster::of(view);
        let later = self.seen.iter().filter(|it| !it.is_behind(source));
        let roster = (later.chain([&own])).find(|it| it.could_shrink_to(&unheard, &ordered))?;
        let slots = roster.slots.iter().filter(|it| unheard(it));
        Some(slots.map(|it| it.node).collect())
    }
}

impl Roster {
    fn of(view: &View) -> Self {
        let outline = |slot: &Slot| Slot {
            leaving: slot.is_removed() || view.is_banned(slot),
            incarnation: None,
            ..slot.clone()
        };
        Self {
            era: view.era,
            epoch: view.epoch,
            slots: view.slots.values().map(|it| outline(it)).collect(),
            min_nodes: view.policy.min_nodes.into(),
            drop_floor: view.drop_floor(),
            can_issuers_remove: view.format >= Format::V5,
        }
    }

    fn is_behind(&self, view: &View) -> bool {
        self.era < view.era || (self.era == view.era && view.has_been_through(self.epoch))
    }

    /// Whether these slots could have become a quorum. Joiners count, since they may have become members first.
    fn could_shrink_to(&self, is_in: impl Fn(&Slot) -> bool, ordered: &[Shrinkage]) -> bool {
        let is_ordered_out = |slot: &Slot| ordered.iter().any(|it| it.removes(slot));
        let members = (self.slots.iter()).filter(|it| it.state == SlotState::Member && !it.leaving);
        let (ordered_out, members): (Vec<_>, Vec<_>) = members.partition(|it| is_ordered_out(it));
        let others = members.iter().filter(|it| !is_in(it));
        let floors = Vec::from_iter(others.map(|it| self.floor_for(it, ordered)));
        let quorum = self.slots.iter().filter(|it| is_in(it));
        let size = quorum.clone().count();
        // The admins' removals may have come last, and go below any floor.
        let floor = (floors.iter().flatten().min()).map(|it| it.saturating_sub(ordered_out.len()));
        let staying = floors.iter().filter(|it| it.is_none()).count();
        let fewest = (floor.unwrap_or(0)).clamp(size + staying, size + floors.len());
        2 * size > fewest && (regions(members) < SPANNED_FROM || regions(quorum) >= 2)
    }

    /// The number of members down to which this one can lose its slot without an admin, if it can.
    fn floor_for(&self, slot: &Slot, ordered: &[Shrinkage]) -> Option<usize> {
        let has_issuer = self.can_issuers_remove && slot.issuer.is_some();
        let ordered = ordered.iter().filter_map(|it| match *it {
            Shrinkage::Minimum(count) => has_issuer.then_some(count),
            Shrinkage::DropFloor(count) => Some(count),
            Shrinkage::Node(_) | Shrinkage::Issuer(_) => None,
        });
        let minimum = has_issuer.then_some(self.min_nodes);
        ordered.chain(self.drop_floor).chain(minimum).min()
    }
}

impl Shrinkage {
    fn removes(self, slot: &Slot) -> bool {
        self == Self::Node(slot.node) || Some(self) == slot.issuer.map(Self::Issuer)
    }

    fn shows_in(self, view: &View) -> bool {
        match self {
            Self::Node(_) | Self::Issuer(_) => {
                (view.slots.values()).all(|it| !self.removes(it) || view.is_banned(it))
            }
            Self::Minimum(count) => count == usize::from(view.policy.min_nodes),
            Self::DropFloor(count) => Some(count) == view.drop_floor(),
        }
    }
}

fn regions<'a>(slots: impl IntoIterator<Item = &'a Slot>) -> usize {
    BTreeSet::from_iter(slots.into_iter().map(|it| &it.region)).len()
}

fn add_new<T: PartialEq>(known: &mut Vec<T>, more: impl IntoIterator<Item = T>) {
    for item in more {
        if !known.contains(&item) {
            known.push(item);
        }
    }
}
