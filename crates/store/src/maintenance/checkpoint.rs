//! When to save the index, and the steps from a draft to the checkpoint that a restart uses.

use std::sync::Arc;

use super::jobs::{Task, draft_name};
use crate::{
    Store,
    file::{DataFile, Kind},
    frame::Frame,
    log::Replay,
};

/// Each boot starts a segment, so a node that only ever crashes would collect them.
const MAX_REPLAY_SEGMENTS: u64 = 32;
/// However small the index, a restart may replay this many changes.
const MIN_REPLAY_WEIGHT: u64 = 200_000;
/// A copy writes the whole state to the log, and saving the index all along would double the work.
const COPY_PATIENCE: u64 = 32;
/// Each checkpoint writes the blocks in flight again, which under a flood would otherwise double what is written.
const MIN_LOG_PER_REWRITE: u64 = 32;

#[derive(Default)]
pub(crate) struct Checkpoints {
    pub committed: Option<Arc<DataFile>>,
    pending: Option<Pending>,
    /// A checkpoint of lower order relies on files that are damaged or lost.
    sound_from: u64,
    /// A new checkpoint would leave behind the damage that the open found, a doubt that has ended, or a segment whose turn has come.
    is_wanted: bool,
}

struct Pending {
    order: u64,
    start: Arc<Frame>,
    /// The finished draft, and the position up to which the log must be durable before it counts.
    draft: Option<(Arc<DataFile>, u64)>,
}

impl Checkpoints {
    pub fn new(committed: Option<Arc<DataFile>>, is_wanted: bool) -> Self {
        Self {
            committed,
            is_wanted,
            ..Self::default()
        }
    }

    /// A restart replays the segments from this order on.
    pub fn order(&self) -> u64 {
        self.committed.as_ref().map_or(0, |file| file.order)
    }

    pub fn is_sound(&self) -> bool {
        self.order() >= self.sound_from
    }

    /// Makes sure that a restart will soon not need the segment of this order.
    pub(super) fn want_past(&mut self, order: u64) {
        self.is_wanted |= self.order() <= order;
    }

    pub(super) fn want(&mut self) {
        self.is_wanted = true;
    }

    pub(super) fn is_settled(&self) -> bool {
        self.pending.is_none() && !self.is_wanted
    }

    pub(super) fn draft_name(&self) -> Option<String> {
        Some(draft_name(&self.pending.as_ref()?.draft.as_ref()?.0))
    }
}

impl Store {
    /// What is on disk would no longer bring this state back, so it is saved anew.
    pub(crate) fn rewrite(&mut self) {
        self.maintenance.checkpoints.sound_from = self.start_checkpoint();
    }

    pub(super) fn checkpoint_task(&mut self) -> Option<Task> {
        if self.maintenance.checkpoints.pending.is_none() && self.is_checkpoint_due() {
            self.start_checkpoint();
        }
        let pending = self.maintenance.checkpoints.pending.as_ref()?;
        match &pending.draft {
            // Its draft would take the log's last room, at each try.
            None if !self.may_fit_a_checkpoint() => None,
            None => {
                let file = self.log.new_file(Kind::Checkpoint, pending.order);
                Some(Task::WriteCheckpoint(Arc::new(file), pending.start.clone()))
            }
            // The draft has some of the writes made while it was written, so it needs all of them.
            Some((file, position)) => self
                .log
                .is_durable(*position)
                .then(|| Task::CommitCheckpoint(file.clone())),
        }
    }

    pub(super) fn checkpoint_written(&mut self, file: Arc<DataFile>, is_written: bool) {
        match &mut self.maintenance.checkpoints.pending {
            Some(pending) if is_written && pending.order == file.order => {
                pending.draft = Some((file, self.log.require_all()));
            }
            _ => self.maintenance.discard(draft_name(&file), Some(file)),
        }
    }

    pub(super) fn checkpoint_committed(&mut self, file: Arc<DataFile>, is_committed: bool) {
        let checkpoints = &mut self.maintenance.checkpoints;
        if is_committed {
            checkpoints
                .pending
                .take_if(|pending| pending.order == file.order);
            if let Some(old) = checkpoints.committed.replace(file) {
                self.maintenance.discard(old.name.clone(), Some(old));
            }
        } else if let Some(pending) = &mut checkpoints.pending {
            pending.draft = None;
        }
    }

    fn is_checkpoint_due(&self) -> bool {
        // Blocks that wait to be applied look like garbage too, and each checkpoint writes them again.
        let waiting: u64 = self.chain.all().map(|it| u64::from(it.extent.len)).sum();
        let garbage = self.replayed_garbage().saturating_sub(waiting);
        // What the last checkpoint itself has logged is no reason for the next.
        if garbage.min(self.log.replay.bytes) > self.allowance().replayed {
            return true;
        }
        let state = self.shared.state.read();
        let (totals, replay) = (state.index.totals(), &self.log.replay);
        let patience = if state.is_verified() && totals.missing_values == 0 {
            1
        } else {
            COPY_PATIENCE
        };
        let bytes = patience * self.shared.tuning.slack_bytes.max(2 * totals.leaf_bytes);
        self.maintenance.checkpoints.is_wanted
            || replay.segments > patience * MAX_REPLAY_SEGMENTS
            || replay.bytes > bytes.max(MIN_LOG_PER_REWRITE * waiting)
            || replay.weight > patience * MIN_REPLAY_WEIGHT.max(totals.records / 8)
    }

    /// Starts a segment from which a replay needs no earlier frame, and returns its order.
    pub(crate) fn start_checkpoint(&mut self) -> u64 {
        let order = self.log.roll();
        // A replay ends at the last such frame.
        if !self.may_hide_later_state() {
            let clues = self.shared.state.read().clues;
            (self.log).append(Frame::Applied(self.applied.clone(), clues).alone());
        }
        // † The checkpoint does not cover the blocks that are not applied, so they are written again.
        for block in self
            .chain
            .take(|stored| stored.block.is_some())
            .into_iter()
            .filter_map(|stored| stored.block)
        {
            self.append(&block);
        }
        self.list_doubts();
        self.log.replay = Replay::default();
        let start = Arc::new(Frame::Start {
            applied: self.applied.clone(),
            history: self.chain.history.clone(),
        });
        self.maintenance.checkpoints.is_wanted = false;
        self.maintenance.checkpoints.pending = Some(Pending {
            order,
            start,
            draft: None,
        });
        order
    }
}
