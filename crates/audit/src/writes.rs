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
        let Event::Applied {
            after,
            through,
            write,
        } = record.event
        else {
            return;
        };
        // † A stored trail may say 0 although it began much later. Those before would pass for shown.
        let after = match write {
            Some((.., version)) if after == 0 => version.checked_sub(1).unwrap_or(through),
            _ => after,
        };
        if after < through {
            self.0.insert(after + 1..=through);
        }
    }

    pub fn forget_above(&mut self, version: u64) {
        self.0.remove(version + 1..=u64::MAX);
    }

    /// `version` is the last in the trails of running nodes. One that has left since they were read can have later ones.
    pub fn forget_beyond_a_hole_after(&mut self, version: u64) {
        if self.has(version) && !self.has(version + 1) {
            self.forget_above(version);
        }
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

#[cfg(test)]
mod tests {
    use kedge_core::audit::Verb;

    use super::*;

    #[test]
    fn a_hole_is_no_gap_yet_only_where_the_running_trails_end() {
        for (running, gaps) in [(20, 1), (15, 2), (40, 2)] {
            let mut writes = Writes([1..=5, 10..=20, 30..=40].into_iter().collect());
            writes.forget_beyond_a_hole_after(running);
            assert_eq!(writes.gaps().count(), gaps);
        }
    }

    #[test]
    fn a_trail_that_begins_with_a_write_of_no_version_accounts_for_no_earlier_ones() {
        let span = |records: &[(u64, u64, u64)]| {
            let mut writes = Writes::default();
            for &(after, through, version) in records {
                let write = Some((Verb::Delete, "name", version));
                writes.note(&Record {
                    time_ms: 5,
                    app: "pay",
                    instance: "web",
                    request_id: "",
                    event: Event::Applied {
                        after,
                        through,
                        write,
                    },
                });
            }
            writes.span()
        };
        assert_eq!(span(&[(0, 40, 0), (40, 41, 41)]), Some(41..=41));
        assert_eq!(span(&[(0, 0, 0), (0, 42, 41)]), Some(41..=42));
        assert_eq!(span(&[(0, 1, 1), (1, 2, 2)]), Some(1..=2));
    }
}
