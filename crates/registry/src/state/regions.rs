//! What lets a group cross a gap while one region's members are off.
//!
//! It can't tell a replica's restart from a recovery that has declared it dead. So the two must meet in a member:
//! the gap does without the members of one region only, and a group that may have such a rival begins only with
//! members of two.

use kedge_core::{branches::Branch, format::Format, ids::NodeId, view::Storers};

use super::State;
use crate::roll_rule::{Roster, Witnessed};

impl State {
    /// Whether no block has followed a cold start or a recovery, and only the members could keep a rival from serving.
    pub fn awaits_two_regions(&self) -> bool {
        let is_unproven = |it: &&Branch| self.stored() <= it.after.head.height;
        let mut unproven = (self.view.branches.0.iter().rev()).take_while(is_unproven);
        unproven.any(|it| it.is_recovery() || !self.descent.is_after_gap)
            && self.view.format >= Format::V7
            && self.roster().binds_a_rival()
    }

    pub fn are_of_one_region(&self, storers: &Storers) -> bool {
        let has_stored =
            |seat| storers.whole.contains(seat) && self.view.seated_since(seat, storers.epoch);
        let has_stored = |node: &NodeId| self.view.seat_of_node(node).is_some_and(has_stored);
        self.roster().are_of_one_region(has_stored)
    }

    fn roster(&self) -> Roster<'_> {
        let mut roster = Roster::of(&self.view);
        let is_stored = self.are_witnesses_stored || self.view.format < Format::V8;
        if roster.witnessed == Witnessed::Named && is_stored {
            roster.witnessed = Witnessed::Stored;
        }
        roster
    }

    /// A majority has stored a block that was made in this epoch.
    pub(super) fn note_stored_witnesses(&mut self, block_epoch: u64) {
        self.are_witnesses_stored = self.view.format >= Format::V8
            && !self.witnesses().is_empty()
            && (self.are_witnesses_stored || self.view.policy_epoch <= block_epoch);
    }
}
