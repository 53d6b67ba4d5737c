//! Stored values on which a decision rests: a repeated write's first answer, a secret's labels, or a value to restore.
//!
//! The protocol's thread must not wait for the disk, so the write waits while a job reads what is not cached.

use std::collections::HashMap;

use bytes::Bytes;
use kedge_core::log::{Key, ValueRef};
use kedge_store::{ReadError, Reader, Store};

use crate::message::Forwarded;

/// Of one app's values, so that a job is short for the others. Its further writes are sent again.
const MAX_WANTED: usize = 256;
const MAX_RECALLED_BYTES: usize = 16 << 20;
/// What each takes besides its own bytes.
const ENTRY_BYTES: usize = 1024;

/// `None` if it is lost.
type Stored = Option<Bytes>;

#[derive(Default)]
pub(crate) struct Recall {
    /// By version.
    recalled: HashMap<u64, Stored>,
    bytes: usize,
    /// What the write being decided lacks.
    lacked: Vec<(Key, ValueRef)>,
    waiting: Vec<Waiting>,
    is_reading: bool,
}

pub(crate) struct RecallJob {
    reader: Reader,
    waiting: Vec<Waiting>,
}

#[derive(Default)]
pub(crate) struct Recalled {
    values: Vec<(u64, Stored)>,
    writes: Vec<Forwarded>,
}

struct Waiting {
    wanted: Vec<(Key, ValueRef)>,
    write: Option<Forwarded>,
}

impl Recall {
    /// `None` if the write in hand must wait for it.
    pub fn value(&mut self, key: &Key, value: ValueRef, store: &Store) -> Option<Stored> {
        // A lost value can come back with a disk.
        let holds = |it: &&Stored| it.is_some() || store.has_lost_values();
        if let Some(stored) = self.recalled.get(&value.version).filter(holds) {
            return Some(stored.clone());
        }
        let found = store.reader().cached_only().stored(key, value);
        if found == Err(ReadError::NotCached) {
            self.lacked.push((key.clone(), value));
        }
        found.ok()?.map(Some)
    }

    /// Keeps a write that was left undecided, if that was for lack of values.
    /// The schedule gives none, since its next sweep tries again.
    pub fn keep(&mut self, write: Option<Forwarded>) {
        let wanted = std::mem::take(&mut self.lacked);
        let Some((Key { app, .. }, _)) = wanted.first() else {
            return;
        };
        let all = self.waiting.iter().flat_map(|it| &it.wanted);
        if all.filter(|(key, _)| key.app == *app).count() < MAX_WANTED {
            self.waiting.push(Waiting { wanted, write });
        }
    }

    pub fn job(&mut self, reader: impl FnOnce() -> Reader) -> Option<RecallJob> {
        if self.waiting.is_empty() || std::mem::replace(&mut self.is_reading, true) {
            return None;
        }
        let (reader, waiting) = (reader(), std::mem::take(&mut self.waiting));
        Some(RecallJob { reader, waiting })
    }

    /// Returns the writes that can now be decided.
    pub fn on_recalled(&mut self, Recalled { values, writes }: Recalled) -> Vec<Forwarded> {
        self.is_reading = false;
        if self.bytes >= MAX_RECALLED_BYTES {
            (self.recalled, self.bytes) = Default::default();
        }
        for (version, stored) in values {
            self.bytes += ENTRY_BYTES + stored.as_ref().map_or(0, Bytes::len);
            self.recalled.insert(version, stored);
        }
        writes
    }
}

impl RecallJob {
    pub fn run(self) -> Recalled {
        let mut recalled = Recalled::default();
        for Waiting { wanted, write } in self.waiting {
            let read = |(key, value): &(Key, ValueRef)| match self.reader.stored(key, *value) {
                // If a later write has dropped it, this one no longer needs it.
                Ok(found) => Ok(found.map(|it| (value.version, Some(it)))),
                Err(ReadError::Lost) => Ok(Some((value.version, None))),
                Err(error) => Err(error),
            };
            if let Ok(values) = wanted.iter().map(read).collect::<Result<Vec<_>, _>>() {
                recalled.values.extend(values.into_iter().flatten());
                recalled.writes.extend(write);
            }
        }
        recalled
    }
}
