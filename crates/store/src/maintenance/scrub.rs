//! A slow, endless walk over all that a read or a restart would need: first records and values, then frames.

use std::sync::Arc;

use super::jobs::{Sweep, Task};
use crate::{Store, file::DataFile, index::PackedKey};

/// Between passes, so that a small store is not read all the time.
const REST_TICKS: u64 = 100;

#[derive(Default)]
pub(super) struct Scrub {
    step: Step,
    /// The first tick at which the next step may run.
    pub due: u64,
}

enum Step {
    Values(PackedKey),
    /// The files that are left, and the offset in the last of them.
    Frames(Vec<Arc<DataFile>>, u64),
}

impl Default for Step {
    fn default() -> Self {
        Self::Values(Vec::new())
    }
}

impl Store {
    pub(super) fn scrub_task(&mut self) -> Option<Task> {
        let (now, checkpoints) = (self.maintenance.ticks, &self.maintenance.checkpoints);
        let scrub = &mut self.maintenance.scrub;
        if let Step::Frames(files, _) = &mut scrub.step {
            // A newer checkpoint makes these frames needless.
            if !checkpoints.is_settled()
                || files
                    .last()
                    .is_none_or(|file| file.order < checkpoints.order())
            {
                (scrub.step, scrub.due) = (Step::default(), now + REST_TICKS);
            }
        }
        if now < scrub.due {
            return None;
        }
        scrub.due = now + 1;
        Some(match &scrub.step {
            Step::Values(start) => Task::ScrubValues(start.clone()),
            Step::Frames(files, offset) => Task::ScrubFrames(files.last()?.clone(), *offset),
        })
    }

    pub(super) fn values_scrubbed(&mut self, sweep: Sweep) {
        self.doubt_values(sweep.damaged);
        let scrub = &mut self.maintenance.scrub;
        scrub.step = sweep.next.map(Step::Values).unwrap_or_else(|| {
            let (state, checkpoints) = (self.shared.state.read(), &self.maintenance.checkpoints);
            let replayed = state
                .segments
                .values()
                .filter(|segment| segment.order >= checkpoints.order());
            Step::Frames(replayed.chain(&checkpoints.committed).cloned().collect(), 0)
        });
    }

    /// Most digests are taken from blocks, so a record that a bug or bad memory has made wrong would pass for whole.
    pub(super) fn digest_anew(&mut self, bounds: &[PackedKey]) {
        if !bounds.is_empty() {
            self.shared.state.write().index.digest_anew(bounds);
            self.maintenance.damage_found += 1;
            self.end_echoes();
            self.restart_copy();
            self.rewrite();
        }
    }

    pub(super) fn frames_scrubbed(&mut self, file: &DataFile, next: Option<u64>) {
        let Some(next) = next else {
            self.maintenance.damage_found += 1;
            // It may be an outage, which must not leave a full disk waiting for a checkpoint.
            return self.maintenance.checkpoints.want();
        };
        if let Step::Frames(files, offset) = &mut self.maintenance.scrub.step {
            *offset = next;
            if next >= file.durable() {
                files.pop();
                *offset = 0;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::{
        crypto::SecretKey,
        ids::AppId,
        log::{DigestKey, Key, Record},
    };

    use crate::{FsDisk, Store};

    #[test]
    fn a_record_that_its_digest_does_not_cover_is_found() {
        let (folder, key) = (tempfile::tempdir().unwrap(), SecretKey::from_bytes([1; 32]));
        let disk = std::sync::Arc::new(FsDisk::new(&folder).unwrap());
        let keys = [key.clone()];
        let mut store = Store::open(disk, &keys, DigestKey::new(&key), &key).unwrap();
        let record = Record::empty(Key::secret(AppId::default(), "wrong"));
        store.shared.state.write().index.put_unnoticed(&record);
        assert!(store.is_whole());
        while let Some(job) = store.maintain() {
            store.finish(job.run());
        }
        assert!(!store.has_all_records() && store.next_copy_request().is_some());
    }
}
