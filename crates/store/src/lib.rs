//! A key node's storage. This is the interface; its bodies are not written yet.
#![allow(unused_variables)]

mod disk;
mod sealed;

use std::{io, sync::Arc};

use bytes::Bytes;
pub use disk::{Disk, File, FsDisk, MemDisk};
use kedge_core::{
    crypto::SecretKey,
    ids::{AppId, Hash},
    log::{Block, DigestKey, Head, Header, Key, Record},
};
pub use sealed::{read_sealed, write_sealed};
use serde::{Deserialize, Serialize};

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
    #[error("the stored record is damaged")]
    Damaged,
    #[error("the state is still being copied")]
    Incomplete,
}

/// Owned by the protocol thread.
pub struct Store {}

impl Store {
    /// Slow: run it as a job. `seed` must be fresh at each call.
    pub fn open(
        disk: Arc<dyn Disk>,
        keys: &[SecretKey],
        digest_key: DigestKey,
        seed: &SecretKey,
    ) -> Result<Self, DiskError> {
        unimplemented!()
    }
    pub fn applied(&self) -> &Header {
        unimplemented!()
    }
    /// False during a copy, and while any record is damaged.
    pub fn is_whole(&self) -> bool {
        unimplemented!()
    }
    /// The blocks that are stored but not applied, lowest first.
    pub fn stored_headers(&self) -> Vec<Header> {
        unimplemented!()
    }
    pub fn append(&mut self, block: &Block) {
        unimplemented!()
    }
    /// `None` while a sync is running, or if everything is durable already.
    pub fn sync(&mut self) -> Option<SyncJob> {
        unimplemented!()
    }
    pub fn synced(&mut self, done: SyncDone) -> Result<(), DiskError> {
        unimplemented!()
    }
    /// Whether the state and every appended block are durable now.
    pub fn is_synced(&self) -> bool {
        unimplemented!()
    }
    pub fn block(&self, hash: &Hash) -> Option<Block> {
        unimplemented!()
    }
    /// `block` is an anchored child of [`Self::applied`].
    pub fn apply(&mut self, block: &Block) {
        unimplemented!()
    }
    pub fn applied_block(&self, height: u64) -> Option<Block> {
        unimplemented!()
    }
    pub fn record(&self, key: &Key) -> Option<Record> {
        unimplemented!()
    }
    pub fn usage(&self, app: AppId) -> Usage {
        unimplemented!()
    }
    pub fn expired(&self, now_ms: u64, limit: usize) -> Vec<Key> {
        unimplemented!()
    }
    pub fn add_key(&mut self, key: SecretKey) {
        unimplemented!()
    }
    pub fn stats(&self) -> Stats {
        unimplemented!()
    }
    pub fn reader(&self) -> Reader {
        unimplemented!()
    }
    pub fn begin_copy(&mut self, header: &Header) {
        unimplemented!()
    }
    pub fn next_copy_request(&mut self) -> Option<CopyRequest> {
        unimplemented!()
    }
    pub fn copy_failed(&mut self, request: CopyRequest) {
        unimplemented!()
    }
    pub fn merge(&mut self, request: CopyRequest, reply: CopyReply) {
        unimplemented!()
    }
    pub fn copy_progress(&self) -> Option<u16> {
        unimplemented!()
    }
    pub fn maintain(&mut self) -> Option<MaintenanceJob> {
        unimplemented!()
    }
    pub fn finish(&mut self, done: Maintained) {
        unimplemented!()
    }
}

pub struct SyncJob {}
pub struct SyncDone {}
impl SyncJob {
    pub fn run(self) -> SyncDone {
        unimplemented!()
    }
}

pub struct MaintenanceJob {}
pub struct Maintained {}
impl MaintenanceJob {
    pub fn run(self) -> Maintained {
        unimplemented!()
    }
}

#[derive(Clone)]
pub struct Reader {}

impl Reader {
    pub fn get(&self, key: &Key, which: Which) -> Result<Option<(u64, Bytes)>, ReadError> {
        unimplemented!()
    }
    pub fn list(
        &self,
        app: AppId,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Page, ReadError> {
        unimplemented!()
    }
    /// Reads a few MiB from disk: run it as a job.
    pub fn serve_copy(&self, request: &CopyRequest) -> Result<CopyReply, ReadError> {
        unimplemented!()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Which {
    Current,
    Previous,
    Version(u64),
}

#[derive(Clone, PartialEq, Eq)]
pub struct Page {
    pub secrets: Vec<(String, u64)>,
    /// The `after` of the next page, if there are more names.
    pub next: Option<String>,
    /// The highest version given out in the state that this page shows.
    pub version: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Usage {
    pub secrets: u64,
    pub bytes: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stats {
    pub secrets: u64,
    /// Of all current and previous values.
    pub value_bytes: u64,
    pub disk_bytes: u64,
    /// Waiting in memory for a sync.
    pub unsynced_bytes: u64,
    /// Records that wait for a value from a peer.
    pub damaged_records: u64,
    pub copied_bytes: u64,
    pub compacted_bytes: u64,
    pub scrubbed_bytes: u64,
    pub disk_errors: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CopyRequest {}
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CopyReply {}

impl CopyReply {
    /// The source's applied head when it answered.
    pub fn head(&self) -> Head {
        unimplemented!()
    }
    /// The floor epoch of the newest data in the reply.
    pub fn floor(&self) -> u64 {
        unimplemented!()
    }
}
