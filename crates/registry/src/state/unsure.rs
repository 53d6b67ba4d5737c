//! Whether an epoch of this log is the one that key nodes and witnesses know by that number.
//!
//! A leader without a quorum can log epochs, and its successor give their numbers to others. If the rest then go back,
//! that log wins the cold start. So an epoch is *unsure* until a later entry shows that it was committed, as an
//! [end](super::ends) is.

use std::ops::RangeInclusive;

use kedge_core::format::Format;
use serde::{Deserialize, Serialize};

use super::State;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct UnsureEpochs {
    /// The first of the present branch.
    since: Option<u64>,
    /// The last few of each branch that has ended, on this probation or just before it.
    ended: Vec<RangeInclusive<u64>>,
}

impl State {
    /// For the present epoch. Those of a recovery belong to no branch.
    pub(super) fn note_unsure_epoch(&mut self) {
        if self.view.format >= Format::V8 && self.recovery.is_none() {
            self.descent.unsure.since.get_or_insert(self.view.epoch);
        }
    }

    pub fn has_unsure_epochs(&self) -> bool {
        self.descent.unsure.since.is_some() && self.recovery.is_none()
    }

    /// A leader had applied this epoch, or a sequencer had heard of it, so it was committed.
    pub(super) fn settle_epochs(&mut self, epoch: u64) {
        let since = &mut self.descent.unsure.since;
        // † Later ones may be from the same leader, after it was cut off.
        *since = (since.map(|it| it.max(epoch + 1))).filter(|&it| it <= self.view.epoch);
    }

    /// As a branch ends.
    pub(super) fn keep_unsure_epochs(&mut self) {
        let since = self.descent.unsure.since.take();
        let ended = since.filter(|_| self.is_on_probation());
        (self.descent.unsure.ended).extend(ended.map(|it| it..=self.view.epoch));
    }

    /// As a probation ends.
    pub(super) fn forget_unsure_epochs(&mut self) {
        self.descent.unsure.ended.clear();
    }

    /// Whether another history may have made something else of this epoch.
    pub fn is_unsure_epoch(&self, epoch: u64) -> bool {
        (self.descent.unsure.ended.iter()).any(|it| it.contains(&epoch))
    }
}
