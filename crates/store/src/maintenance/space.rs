//! How much the disk can hold, and how much garbage it can afford.
//!
//! Deleting first takes space: the delete is logged, and values move before their segment goes. So a
//! part of the disk is never offered to writes, and upkeep tightens as the rest fills.

use kedge_core::status::DiskSpace;

use crate::Store;

/// An eighth of the disk, up to this much, is for deletes, upkeep and the audit trail.
const MAX_RESERVE_BYTES: u64 = 8 << 30;

/// What upkeep may leave uncollected. Without word from the disk, there is no limit.
pub(super) struct Allowance {
    /// In old segments, and again in those that a restart replays.
    pub garbage: u64,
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
        let unwritten = usable.saturating_sub(stats.disk_bytes + stats.unsynced_bytes);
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
        let pinned = self.allowance().garbage / 2;
        self.chain.history.trim(pinned);
        self.log.limit_segments(pinned);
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

    /// What is free once all that waits is written, the ballast aside.
    pub(crate) fn free_bytes(&self) -> u64 {
        let (stats, space) = (self.stats(), self.maintenance.space.unwrap_or(u64::MAX));
        match self.shared.ballast.is_in_use() {
            true => 0,
            false => space.saturating_sub(stats.disk_bytes + stats.unsynced_bytes),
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
                round: u64::MAX,
            };
        };
        let stats = self.stats();
        let taken = stats.disk_bytes + stats.unsynced_bytes;
        let least = self.shared.tuning.slack_bytes / 8;
        Allowance {
            garbage: (usable / 16)
                .max(usable.saturating_sub(live) / 6)
                .max(least),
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
