//! Whether every write has its record in one trail or another.

use std::ops::RangeInclusive;

use kedge_core::log::{ERA_SHIFT, SECOND_SHIFT};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use crate::{Event, Record};

/// The versions that records from blocks account for.
#[derive(Default, Serialize, Deserialize)]
pub struct Writes(RangeInclusiveSet<u64>);

impl Writes {
    pub fn note(&mut self, record: &Record<'_>) {
        if let Event::Applied { after, through, .. } = record.event
            && after < through
        {
            self.0.insert(after + 1..=through);
        }
    }

    pub fn forget_above(&mut self, version: u64) {
        self.0.remove(version + 1..=u64::MAX);
    }

    pub fn has(&self, version: u64) -> bool {
        self.0.contains(&version)
    }

    /// From the oldest to the newest.
    pub fn span(&self) -> Option<RangeInclusive<u64>> {
        Some(*self.0.first()?.start()..=*self.0.last()?.end())
    }

    /// The versions within the span that no record accounts for. A recovery skips to its era's first.
    pub fn gaps(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        let pairs = self.0.iter().zip(self.0.iter().skip(1));
        pairs
            .map(|(before, after)| {
                let is_new_era = after.start() >> ERA_SHIFT > before.end() >> ERA_SHIFT;
                let era_start =
                    (after.start() >> SECOND_SHIFT << SECOND_SHIFT) * u64::from(is_new_era);
                era_start.max(*before.end()) + 1..=after.start() - 1
            })
            .filter(|gap| !gap.is_empty())
    }
}
