//! Room that is held back, so that the log goes on when something else fills the disk.
//!
//! Whatever filled it would take any room that is freed. So each write gets only what it needs, just before it is made.

use std::{
    io,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use crate::{Disk, Tuning};

/// A small disk gives it no more than this part.
const DIVISOR: u64 = 64;

fn is_no_room(error: &io::Error) -> bool {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded)
}

#[derive(Default)]
pub struct Ballast {
    is_in_use: AtomicBool,
    loan: AtomicU64,
}

impl Ballast {
    /// Whether the disk has had no other room since the log last needed some of it.
    pub fn is_in_use(&self) -> bool {
        self.is_in_use.load(Relaxed)
    }

    /// How much of it compaction may take. The rest is for reads and deletes.
    pub fn loan(&self) -> u64 {
        self.loan.load(Relaxed)
    }

    /// Fills it up, if there is room to spare beside the store's own bytes.
    pub fn refill(&self, disk: &dyn Disk, (free, ours): (u64, u64), tuning: &Tuning) {
        let wanted = (tuning.slack_bytes / 2).min(free.saturating_add(ours) / DIVISOR);
        if free >= tuning.slack_bytes / 16 {
            self.is_in_use.store(false, Relaxed);
        }
        if free >= 4 * wanted && disk.ballast() < wanted / 8 * 7 {
            // Where the file system can't reserve room, there is none.
            let _ = disk.set_ballast(wanted);
        }
        // Whatever fills the disk may take all that a loan frees, so the last quarter is never lent.
        (self.loan).store(disk.ballast().saturating_sub(wanted / 4) / 2, Relaxed);
    }

    /// Returns whether a write of this many bytes, which has failed so, is worth trying again at once.
    pub fn give(&self, disk: &dyn Disk, error: &io::Error, bytes: u64, tuning: &Tuning) -> bool {
        // A file grows by whole sectors, and its file system takes some too.
        let needed = bytes + 2 * tuning.sector_bytes();
        let is_given = is_no_room(error)
            && (disk.ballast().checked_sub(needed)).is_some_and(|it| disk.set_ballast(it).is_ok());
        if is_given {
            self.is_in_use.store(true, Relaxed);
            self.loan.store(self.loan().saturating_sub(needed), Relaxed);
        }
        is_given
    }
}
