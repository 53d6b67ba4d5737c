//! How much the disk can hold, and how much garbage it can afford.
//!
//! Deleting first takes space: the delete is logged, and values move before their segment goes. So a
//! part of the disk is never offered to writes, and upkeep tightens as the rest fills.

use kedge_core::status::DiskSpace;

use crate::{Store, ballast::Needs};

/// An eighth of the disk, up to this much, is for deletes, upkeep and the audit trail.
const MAX_RESERVE_BYTES: u64 = 8 << 30;

/// What upkeep may leave uncollected. Without word from the disk, there is no limit.
pub(super) struct Allowance {
    /// In old segments.
    pub garbage: u64,
    /// In those that a restart replays.
    pub replayed: u64,
    /// How much one round of compaction may take on.
    pub round: u64,
}

impl Store {
    /// `None` until the disk has said how much is free.
    pub fn space(&self) -> Option<DiskSpace> {
        let (usable, live) = self.usable_and_live()?;
        let stats = self.stats();
        // The last fifth is for garbage.
        let capacity = usable / 5 * 4;
        let unwritten = match self.shared.ballast.is_in_use() {
            true => 0,
            false => usable.saturating_sub(stats.disk_bytes + stats.unsynced_bytes),
        };
        Some(DiskSpace {
            capacity,
            used: live,
            room: capacity.saturating_sub(live).min(unwritten),
        })
    }

    /// Since it was opened.
    pub fn written_bytes(&self) -> u64 {
        self.log.appended_bytes()
    }

    /// The same, without the values that compaction has moved, since it frees more than that.
    pub fn added_bytes(&self) -> u64 {
        (self.log.appended_bytes()).saturating_sub(self.maintenance.compaction.moved_bytes)
    }

    /// `free` was measured while the store's files had `ours` bytes.
    pub(super) fn space_measured(&mut self, free: u64, ours: u64) {
        self.maintenance.space = Some(free.saturating_add(ours));
        // Both the recent blocks and the segment being written keep garbage from being collected.
        let allowance = self.allowance();
        self.chain.history.trim(allowance.replayed / 2);
        self.log.limit_segments(allowance.garbage / 2);
    }

    /// Whether its files have begun to take what is kept back.
    pub(crate) fn is_short_of_room(&self) -> bool {
        self.would_be_short(0)
    }

    /// The same, after this many more bytes.
    pub(crate) fn would_be_short(&self, more: u64) -> bool {
        let stats = self.stats();
        (self.usable_and_live())
            .is_some_and(|(usable, _)| stats.disk_bytes + stats.unsynced_bytes + more >= usable)
    }

    pub(crate) fn has_half_its_reserve(&self) -> bool {
        let (stats, reserve) = (self.stats(), self.maintenance.space.map_or(0, reserve));
        (self.usable_and_live()).is_none_or(|(usable, _)| {
            stats.disk_bytes + stats.unsynced_bytes < usable + reserve / 2
        })
    }

    /// What is free once all that waits is written, the ballast's core aside.
    pub(crate) fn free_bytes(&self) -> u64 {
        let (stats, space) = (self.stats(), self.maintenance.space.unwrap_or(u64::MAX));
        match self.shared.ballast.is_in_use() {
            true => (self.shared.ballast.spare()).saturating_sub(stats.unsynced_bytes),
            false => space.saturating_sub(stats.disk_bytes + stats.unsynced_bytes),
        }
    }

    /// Whether any more in the log could leave too little to free its garbage.
    pub(crate) fn has_only_room_for_upkeep(&self) -> bool {
        let needs = self.needs();
        self.is_short_of_room() && self.free_bytes() < needs.checkpoint + needs.segments
    }

    /// Whether it has so much garbage that upkeep will free some, once it may remove files.
    pub(crate) fn has_garbage_to_free(&self) -> bool {
        let live = self.usable_and_live().map_or(u64::MAX, |it| it.1);
        let garbage = self.stats().disk_bytes.saturating_sub(live);
        // It leaves some in old segments, in replayed ones, and in those of recent blocks.
        garbage.saturating_sub(self.needs().checkpoint) / 3 > self.allowance().garbage
    }

    pub(super) fn needs(&self) -> Needs {
        let (files, tuning) = (self.stats().disk_bytes, &self.shared.tuning);
        let state = self.shared.state.read();
        let leaves = state.index.totals().leaf_bytes;
        let largest = state.segments.values().map(|it| it.size()).max();
        // With its sums, and the frames that it has twice.
        let checkpoint = leaves + leaves / 4 + leaves.min(tuning.twinned_bytes() / 2);
        Needs {
            files,
            checkpoint: checkpoint.max(self.maintenance.stats().disk_bytes),
            segments: largest.unwrap_or(0) + tuning.slack_bytes / 4,
        }
    }

    pub(super) fn may_fit_a_checkpoint(&self) -> bool {
        let least = self.shared.state.read().index.totals().leaf_bytes;
        (self.maintenance.space).is_none_or(|it| self.stats().disk_bytes + least <= it)
    }

    pub(super) fn allowance(&self) -> Allowance {
        let Some(((usable, live), space)) = self.usable_and_live().zip(self.maintenance.space)
        else {
            return Allowance {
                garbage: u64::MAX,
                replayed: u64::MAX,
                round: u64::MAX,
            };
        };
        let stats = self.stats();
        let taken = stats.disk_bytes + stats.unsynced_bytes;
        let least = self.shared.tuning.slack_bytes / 8;
        // On the ballast, a checkpoint must come while it still fits.
        let most = match self.shared.ballast.is_in_use() {
            true => self.free_bytes().saturating_sub(self.needs().checkpoint) / 2,
            false => u64::MAX,
        };
        let garbage = (usable / 16).max(usable.saturating_sub(live) / 6);
        Allowance {
            garbage: garbage.max(least),
            replayed: garbage.min(most).max(least),
            round: (space.saturating_sub(taken) / 2).max(1),
        }
    }

    fn usable_and_live(&self) -> Option<(u64, u64)> {
        let (space, state) = (self.maintenance.space?, self.shared.state.read());
        let totals = state.index.totals();
        // A new checkpoint is written beside the old one.
        let reserve = reserve(space) + totals.leaf_bytes;
        let live = totals.by_segment.values().sum::<u64>() + totals.leaf_bytes;
        Some((space.saturating_sub(reserve), live))
    }
}

fn reserve(space: u64) -> u64 {
    (space / 8).min(MAX_RESERVE_BYTES)
}
