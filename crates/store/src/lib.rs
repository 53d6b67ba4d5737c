//! A key node's storage: an encrypted log of blocks on disk, and an index of every record in memory.
//! `docs/internals/storage.md` describes the files and the copy.
//!
//! The disk is hostile, so it is only a cache. Whatever it holds, a [`Reader`] answers from the state
//! whose digest is in [`Store::applied`]'s header, or fails. Whether that header is the newest is
//! for the registry to say.
//!
//! The protocol thread owns the [`Store`], which once open starts no thread and reads no clock. It hands slow
//! work out as jobs, to be run anywhere:
//!
//! | Ask | When | Give the result to |
//! |---|---|---|
//! | [`Store::sync`] | after every event | [`Store::synced`] |
//! | [`Store::maintain`] | every 100 ms, and after each finish | [`Store::finish`] |
//! | [`Store::next_copy_request`] | after every event; a peer runs [`Reader::serve_copy`] | [`Store::unpack`] and [`Store::merge_unpacked`], or [`Store::copy_failed`] |

mod ballast;
mod chain;
mod copy;
mod disk;
mod file;
mod frame;
mod gap;
mod glance;
mod index;
mod load;
mod log;
mod maintenance;
mod named;
mod open;
mod parity;
mod past;
mod queries;
mod reader;
mod sealed;
mod seeds;
mod snapshot;
mod state;
mod store;
mod tuning;

use std::{io, sync::Arc};

pub use copy::{CopyReply, CopyRequest, Inquest, Pool, UnpackJob, Unpacked};
pub use disk::{Disk, File, FsDisk, is_store_file, make_folder, set_aside};
pub use glance::{highest_stored, last_applied};
pub use index::Queue;
pub use kedge_core::frames::Which;
use kedge_core::log::{Record, Space};
pub use log::{SyncDone, SyncJob};
pub use maintenance::{Maintained, MaintenanceJob};
pub use open::Tolerate;
pub use past::{PastBlocks, Run};
pub use queries::{Wanted, json::is_object};
pub use reader::{Page, Reader};
pub use sealed::{Sealed, draft_sealed, find_sealed, write_sealed};
pub use snapshot::{Pages, Snapshot};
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
    #[error("{}", kedge_core::error::LOST_VALUE)]
    Lost,
    #[error("{}", kedge_core::error::LOST_RECORD)]
    LostRecord,
    #[error("the state is still being copied")]
    Incomplete,
    #[error("the value is not in memory")]
    NotCached,
}

/// One app's secrets.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Usage {
    pub secrets: u64,
    /// By [`Record::charged_bytes`].
    pub bytes: u64,
    /// The part of that in older versions than the two newest.
    pub older_bytes: u64,
    /// What puts will add to those, since a stage keeps it.
    pub reserved_bytes: u64,
    /// The part of `bytes` in secrets' labels.
    pub label_bytes: u64,
    /// Of all its values, whatever the quota makes of them.
    pub stored_bytes: u64,
    pub idempotency_keys: u64,
    /// Secrets that have expired and are still kept, which count in neither figure above.
    pub expired: u64,
    pub expired_bytes: u64,
    /// Those of `secrets` that are deleted, and kept for a time.
    pub binned: u64,
}

impl Usage {
    /// Of the older versions, and of those that no put can keep from becoming such.
    pub fn aging_bytes(&self) -> u64 {
        self.older_bytes + self.reserved_bytes
    }

    /// Adds a record with a `sign` of 1, and takes it away with -1.
    pub fn count<K>(&mut self, space: Space, record: &Record<K>, sign: i64) {
        let add =
            |total: &mut u64, amount: u64| *total = total.wrapping_add_signed(sign * amount as i64);
        add(
            &mut self.stored_bytes,
            record.values().map(|it| u64::from(it.len)).sum(),
        );
        if space == Space::Secret && !record.expired {
            add(&mut self.older_bytes, record.older_bytes());
            let reserved = record.details.as_ref().map_or(0, |it| it.reserved_bytes);
            add(&mut self.reserved_bytes, reserved.into());
            let labels = record.details.as_ref().and_then(|it| it.labels);
            add(&mut self.label_bytes, labels.map_or(0, |it| it.len.into()));
        }
        add(&mut self.binned, record.binned_s().is_some().into());
        match space {
            Space::Secret if record.expired => {
                add(&mut self.expired, 1);
                add(&mut self.expired_bytes, record.charged_bytes());
            }
            Space::Secret | Space::Key => {
                add(&mut self.secrets, 1);
                add(&mut self.bytes, record.charged_bytes());
            }
            Space::Idempotency => add(&mut self.idempotency_keys, 1),
            Space::Settings => {}
        }
    }
}

/// The counts of work done start from zero at each open.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stats {
    pub secrets: u64,
    /// Of all values that are kept.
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
