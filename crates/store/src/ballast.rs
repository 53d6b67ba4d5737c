//! Room that is held back, so that the log and its upkeep go on when something else fills the disk.
//!
//! Its *core* is for the log alone. The rest is *spare*: the store counts it as free, and it fits a checkpoint and a
//! compaction, which free what the log has taken. Whatever filled the disk would take any room that is freed. So each
//! write gets only what it needs, just before it is made, and a removed file's room is taken back at once.

use std::{
    io,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;

use crate::{Disk, Tuning};

/// A small disk gives the core no more than this part.
const CORE_DIVISOR: u64 = 64;
/// Besides a checkpoint, the spare takes half of the store's reserve at most. The audit trail needs the other.
const SPARE_DIVISOR: u64 = 16;

pub fn is_no_room(error: &io::Error) -> bool {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded)
}

/// In steps, since one that another writer leaves no room for gets nothing. Where the file system can't reserve room, there is none.
fn grow(disk: &dyn Disk, mut held: u64, wanted: u64, tuning: &Tuning) {
    let (sector, mut step) = (tuning.sector_bytes(), tuning.slack_bytes / 16);
    while step >= sector && held + sector <= wanted {
        let next = wanted.min(held + step) / sector * sector;
        match disk.set_ballast(next) {
            Ok(()) => held = next,
            Err(_) => step /= 4,
        }
    }
}

/// In bytes.
#[derive(Clone, Copy)]
pub struct Needs {
    /// What the store's files take.
    pub files: u64,
    pub checkpoint: u64,
    /// For emptying any one segment, and for the log between two checkpoints.
    pub segments: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Share {
    All,
    Spare,
}

#[derive(Default)]
pub struct Ballast {
    /// Held while the file's size changes. Only jobs take it.
    account: Mutex<Account>,
    is_in_use: AtomicBool,
    spare: AtomicU64,
    loan: AtomicU64,
}

#[derive(Default)]
struct Account {
    core: u64,
    fullest: u64,
    /// To the writes that are running.
    promised: u64,
    /// Whether it has given room, and has not been full since.
    is_drawn: bool,
}

impl Ballast {
    /// Whether the disk has no other room.
    pub fn is_in_use(&self) -> bool {
        self.is_in_use.load(Relaxed)
    }

    pub fn spare(&self) -> u64 {
        self.spare.load(Relaxed)
    }

    /// How much of the core compaction may take. The rest is for reads and deletes.
    pub fn loan(&self) -> u64 {
        self.loan.load(Relaxed)
    }

    /// Fills it up, as far as there is room. Returns what is free then, with the spare, if the disk tells.
    pub fn refill(&self, disk: &dyn Disk, needs: Needs, tuning: &Tuning) -> Option<u64> {
        let account = &mut *self.account.lock();
        disk.hold_spare_files();
        let (free, held) = (disk.free_bytes()?, disk.ballast());
        let (unused, space) = (
            free.saturating_add(held),
            free.saturating_add(held + needs.files),
        );
        // A disk that something else fills looks ever smaller.
        account.core = (tuning.slack_bytes / 2).min(account.core.max(space / CORE_DIVISOR));
        account.fullest = account.fullest.max(held);
        let full = (account.core + needs.checkpoint + needs.segments).max(account.fullest);
        let wanted = match account.is_drawn {
            true => unused.saturating_sub(account.promised),
            false => (account.core + needs.checkpoint + space / SPARE_DIVISOR).min(unused / 2),
        };
        let wanted = wanted.min(full);
        grow(disk, held, wanted, tuning);
        account.is_drawn &= wanted < full;
        let held = disk.ballast();
        let free = unused.saturating_sub(held);
        (self.is_in_use).store(free < tuning.slack_bytes / 16, Relaxed);
        self.note(account, held);
        Some(free.saturating_add(self.spare()))
    }

    /// Repeats a write of this many bytes with room from here, while it fails for lack of that.
    pub fn write<E>(
        &self,
        (disk, tuning): (&dyn Disk, &Tuning),
        (bytes, share): (u64, Share),
        write: impl Fn() -> Result<(), E>,
        lacks_room: impl Fn(&E) -> bool,
    ) -> Result<(), E> {
        let (mut outcome, sector) = (write(), tuning.sector_bytes());
        // A file grows by whole sectors, and its file system takes some too. What is given in vain is lost,
        // and another writer may be quicker.
        let again = bytes + 2 * sector;
        for more in [bytes, sector, again, again, again] {
            if outcome.as_ref().is_err_and(&lacks_room) && self.give(disk, more, share) {
                outcome = write();
                self.account.lock().promised -= more;
            } else {
                break;
            }
        }
        outcome
    }

    fn give(&self, disk: &dyn Disk, bytes: u64, share: Share) -> bool {
        let account = &mut *self.account.lock();
        let left = disk.ballast().checked_sub(bytes);
        let left = left.filter(|it| share == Share::All || *it >= account.core);
        let Some(left) = left.filter(|it| disk.set_ballast(*it).is_ok()) else {
            return false;
        };
        account.is_drawn = true;
        account.promised += bytes;
        self.is_in_use.store(true, Relaxed);
        self.note(account, left);
        true
    }

    fn note(&self, Account { core, .. }: &Account, held: u64) {
        self.spare.store(held.saturating_sub(*core), Relaxed);
        // Whatever fills the disk may take all that a loan frees, so the last quarter is never lent.
        (self.loan).store(held.min(*core).saturating_sub(core / 4) / 2, Relaxed);
    }
}
