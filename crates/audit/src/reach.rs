//! How far a chain's records reach. Each batch ends with that, so it shows a reader that all before it are old.

use serde::{Deserialize, Serialize};

use crate::{Event, Record};

/// Of a batch and all before it in its chain. Records are not in the order of their times, but these only rise.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub time_ms: u64,
    /// Of the records from blocks.
    pub version: u64,
}

impl Reach {
    pub fn of(record: &Record<'_>) -> Self {
        let version = match record.event {
            Event::Applied { through, .. } => through,
            _ => 0,
        };
        let time_ms = record.time_ms;
        Self { time_ms, version }
    }

    pub fn extend(&mut self, other: Self) {
        // † Cluster time can be set back, and a block's records can be made long after it.
        self.time_ms = self.time_ms.max(other.time_ms);
        self.version = self.version.max(other.version);
    }
}
