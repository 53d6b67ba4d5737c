//! What lets a group cross a gap while one region's members are off.
//!
//! It can't tell a replica's restart from a recovery that has declared it dead. So the two must meet in a member:
//! the gap does without the members of one region only, and a group that may have such a rival begins only with
//! members of two.

use std::collections::BTreeSet;

use kedge_core::{
    branches::Branch,
    format::Format,
    view::{SlotState, Storers, View},
};

use super::State;

/// Whether a group that begins from this view needs a second region, while it may have a rival.
pub(super) fn binds_a_rival(view: &View) -> bool {
    let members = (view.slots.values()).filter(|it| it.state == SlotState::Member);
    let regions = BTreeSet::from_iter(members.map(|it| &it.region));
    regions.len() > 1 && !view.policy.excuses_absent && view.policy.custody.witnesses.is_empty()
}

impl State {
    /// Whether no block has followed a cold start or a recovery, and only the members could keep a rival from serving.
    pub fn awaits_two_regions(&self) -> bool {
        let is_unproven = |it: &&Branch| self.stored() <= it.after.head.height;
        let mut unproven = (self.view.branches.0.iter().rev()).take_while(is_unproven);
        unproven.any(|it| it.is_recovery() || !self.descent.is_after_gap)
            && self.view.format >= Format::V7
            && binds_a_rival(&self.view)
    }

    /// Whether these are members of one region only. A region's only member is left to `node remove --accept-loss`.
    pub fn are_of_one_region(&self, storers: &Storers) -> bool {
        let members = || (self.view.slots.iter()).filter(|(_, it)| it.state == SlotState::Member);
        let stored = members().filter(|(seat, _)| {
            storers.whole.contains(**seat) && self.view.seated_since(**seat, storers.epoch)
        });
        let regions = BTreeSet::from_iter(stored.map(|(_, it)| &it.region));
        let neighbours = members().filter(|(_, it)| regions.contains(&it.region));
        regions.len() == 1 && neighbours.count() > 1
    }
}
