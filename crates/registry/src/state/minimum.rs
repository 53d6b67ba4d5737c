//! The number of members below which the cluster shrinks only with an accepted loss.
//!
//! Members can lose their slots unawares. The [roll call](crate::roll) is skipped only if those who have not run on
//! are too few to have stored a write by themselves, and it goes by the minimum of a view that may be old.

use kedge_core::format::Format;
use serde::{Deserialize, Serialize};

use super::State;

/// A higher minimum than the view's. It counts until a majority has stored a block of this epoch.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct FormerMinimum {
    count: u16,
    until_epoch: u64,
}

impl State {
    /// † Members that know of no lower one would serve under old replicas, beside fewer that have gone on without them.
    pub fn minimum(&self) -> u16 {
        let former = self.former_minimum.map_or(0, |it| it.count);
        self.view.policy.min_nodes.max(former)
    }

    /// Whether the order of this epoch has lowered the minimum, and that does not count yet.
    pub fn holds_minimum_from(&self, epoch: u64) -> bool {
        (self.former_minimum).is_some_and(|it| it.until_epoch == epoch)
    }

    /// The fewest members that drops may leave, if the admins allow drops.
    pub fn drop_floor(&self) -> Option<usize> {
        Some(self.view.drop_floor()?.max(self.minimum().into()))
    }

    pub(super) fn has_spare_member(&self) -> bool {
        self.view.has_more_members_than(self.minimum())
    }

    /// For a next epoch that has the `new` one, while members may know only the `old`.
    pub(super) fn hold_minimum(&mut self, old: u16, new: u16) {
        let is_due = self.view.format >= Format::V7 && self.view.secret.is_anchored();
        let former = FormerMinimum {
            count: old.max(self.former_minimum.map_or(0, |it| it.count)),
            until_epoch: self.view.epoch + 1,
        };
        self.former_minimum = Some(former).filter(|it| is_due && new < it.count);
    }

    pub(super) fn holds_minimum(&self) -> bool {
        self.former_minimum.is_some()
    }

    /// A majority has stored a block that was made in this epoch.
    pub(super) fn release_minimum(&mut self, block_epoch: u64) {
        let is_known = |it: &mut FormerMinimum| it.until_epoch <= block_epoch;
        if self.former_minimum.take_if(is_known).is_some() {
            self.retire_banned();
        }
    }
}
