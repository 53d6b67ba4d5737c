//! A key node's storage: an encrypted log of blocks on disk, and an index of every record in memory.
//! `docs/storage.md` describes the files and the copy.
//!
//! The disk is hostile, so it is only a cache. Whatever it holds, a [`Reader`] answers from the state
//! whose digest is in [`Store::applied`]'s header, or fails. Whether that header is the newest is
//! for the registry to say.
//!
//! The protocol thread owns the [`Store`], which starts no thread and reads no clock. It hands slow
//! work out as jobs, to be run anywhere:
//!
//! | Ask | When | Give the result to |
//! |---|---|---|
//! | [`Store::sync`] | after every event | [`Store::synced`] |
//! | [`Store::maintain`] | every 100 ms, and after each finish | [`Store::finish`] |
//! | [`Store::next_copy_request`] | after every event; a peer runs [`Reader::serve_copy`] | [`Store::merge`] or [`Store::copy_failed`] |

mod chain;
mod copy;
mod disk;
mod file;
mod frame;
mod index;
mod log;
mod maintenance;
mod open;
mod reader;
mod sealed;
mod state;
mod store;
mod tuning;

use std::{io, sync::Arc};

pub use copy::{CopyReply, CopyRequest};
pub use disk::{Disk, File, FsDisk, MemDisk, make_folder};
pub use kedge_core::frames::Which;
pub use log::{SyncDone, SyncJob};
pub use maintenance::{Maintained, MaintenanceJob};
pub use reader::{Page, Reader};
pub use sealed::{read_sealed, write_sealed};
pub use store::Store;
pub use tuning::Tuning;

#[derive(Debug, Clone, thiserror::Error)]
#[error("the data directory failed: {0}")]
pub struct DiskError(Arc<io::Error>);

impl From<io::Error> for DiskError {
    fn from(error: io::Error) -> Self {
        Self(Arc::new(error))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("the stored value is damaged or not yet copied")]
    Damaged,
    #[error("the state is still being copied")]
    Incomplete,
}

/// One app's secrets.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Usage {
    pub secrets: u64,
    /// Of their current values.
    pub bytes: u64,
    pub idempotency_keys: u64,
}

/// The counts of work done start from zero at each open.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stats {
    pub secrets: u64,
    /// Of all current and previous values.
    pub value_bytes: u64,
    pub disk_bytes: u64,
    /// Waiting in memory for a sync.
    pub unsynced_bytes: u64,
    /// Values that must come from a peer.
    pub damaged_records: u64,
    /// Values, frames and files that turned out not to be on disk as they were written.
    pub damage_found: u64,
    pub copied_bytes: u64,
    pub compacted_bytes: u64,
}
