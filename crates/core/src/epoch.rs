//! An epoch that may be of another history.

use serde::{Deserialize, Serialize};

use crate::view::View;

/// One that another process has named. Each [branch](crate::branches) makes the epochs leap, so a higher one need not
/// follow a lower. That is why this has no order: ask [`View::own_epoch`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ForeignEpoch(u64);

impl From<u64> for ForeignEpoch {
    fn from(epoch: u64) -> Self {
        Self(epoch)
    }
}

impl View {
    /// Its number, which can be compared with this history's others, if this view descends from the one of that epoch.
    pub fn own_epoch(&self, epoch: ForeignEpoch) -> Option<u64> {
        // † A registry that has gone back soon has higher epochs than those that it lost.
        self.has_been_through(epoch.0).then_some(epoch.0)
    }
}
