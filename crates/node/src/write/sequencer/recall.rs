//! The first answers of repeated writes, when they are on disk and not in its cache.
//!
//! The protocol's thread must not wait for them, so the repeat waits while a job reads its answer.

use std::collections::HashMap;

use bytes::Bytes;
use kedge_core::log::{Key, Record};
use kedge_store::{ReadError, Reader, Which};

use crate::message::Forwarded;

/// Of one app's repeats, so that a job is short for the others. The rest are sent again.
const MAX_WAITING: usize = 16;
const MAX_RECALLED: usize = 4096;

#[derive(Default)]
pub(crate) struct Recall {
    /// By version.
    recalled: HashMap<u64, Bytes>,
    /// The answer that the write being decided lacks.
    lacked: Option<(Key, u64)>,
    waiting: Vec<Repeat>,
    is_reading: bool,
}

pub(crate) struct RecallJob {
    reader: Reader,
    repeats: Vec<Repeat>,
}

pub(crate) struct Recalled(Vec<(Repeat, Bytes)>);

struct Repeat {
    key: Key,
    version: u64,
    write: Forwarded,
}

impl Recall {
    pub fn answer(&mut self, record: &Record, reader: Reader) -> Option<Bytes> {
        if let Some(answer) = self.recalled.get(&record.version) {
            return Some(answer.clone());
        }
        let found = reader.cached_only().get(&record.key, Which::Current);
        if found == Err(ReadError::NotCached) {
            self.lacked = Some((record.key.clone(), record.version));
        }
        Some(found.ok()??.1)
    }

    /// Keeps a write that was left undecided, if that was for lack of its answer.
    pub fn keep(&mut self, write: Forwarded) {
        let Some((key, version)) = self.lacked.take() else {
            return;
        };
        let of_its_app = self.waiting.iter().filter(|it| it.key.app == key.app);
        if of_its_app.count() < MAX_WAITING {
            self.waiting.push(Repeat {
                key,
                version,
                write,
            });
        }
    }

    pub fn job(&mut self, reader: impl FnOnce() -> Reader) -> Option<RecallJob> {
        if self.waiting.is_empty() || std::mem::replace(&mut self.is_reading, true) {
            return None;
        }
        let (reader, repeats) = (reader(), std::mem::take(&mut self.waiting));
        Some(RecallJob { reader, repeats })
    }

    /// Returns the writes that can now be decided.
    pub fn on_recalled(&mut self, Recalled(answers): Recalled) -> Vec<Forwarded> {
        self.is_reading = false;
        if self.recalled.len() >= MAX_RECALLED {
            self.recalled.clear();
        }
        let note = |(repeat, answer): (Repeat, Bytes)| {
            self.recalled.insert(repeat.version, answer);
            repeat.write
        };
        answers.into_iter().map(note).collect()
    }
}

impl RecallJob {
    pub fn run(self) -> Recalled {
        let read = |repeat: Repeat| {
            let (version, answer) = self.reader.get(&repeat.key, Which::Current).ok()??;
            (version == repeat.version).then_some((repeat, answer))
        };
        Recalled(self.repeats.into_iter().filter_map(read).collect())
    }
}
