//! When an admin's word was given.

use serde::{Deserialize, Serialize};

/// Seconds of cluster time, moved on where needed to follow the last word on the same subject.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub(super) u32);

impl Moment {
    pub fn of(time_ms: u64) -> Self {
        // Wild clocks must leave room for later words.
        Self((time_ms / 1000).min(u64::from(u32::MAX - (1 << 28))) as u32)
    }

    pub(crate) fn after(self, earlier: Self) -> Self {
        self.max(Self(earlier.0.saturating_add(1)))
    }
}

impl std::fmt::Display for Moment {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
