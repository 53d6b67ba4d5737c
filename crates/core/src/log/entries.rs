//! A run of effects, in which the [usual put](super::puts) stays encoded.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Effect, Key, PutsAt, PutsRecord, Record, Space, ValueRef,
    puts::NOTHING_MORE,
    steps::{push_number, read_number},
};
use crate::{format, ids::AppId};

/// One effect, without the bytes of a usual put's value.
#[derive(Clone, Copy)]
pub enum Entry<'a> {
    Puts(PutsRecord<'a>),
    Whole(&'a Effect),
}

/// The usual puts point into a buffer, which the owner keeps and lends to each call.
#[derive(Default)]
pub struct Entries {
    listed: Vec<Listed>,
    whole: Vec<Effect>,
}

enum Listed {
    Puts {
        app: AppId,
        name: [u32; 2],
        puts: PutsAt,
    },
    Whole(usize),
}

/// An effect's bytes in a block. No field of it depends on the block's format.
#[derive(Serialize, Deserialize)]
enum Encoded<R, K> {
    Put(R),
    Delete(K, u64),
    Erase(K, u64),
}

const PUT: u8 = 0;
const MIN_ENCODED_BYTES: usize = 12;

impl<'a> Entry<'a> {
    /// Its key's parts. The name is UTF-8.
    pub fn key(&self) -> (AppId, Space, &'a [u8]) {
        match self {
            Self::Puts(record) => (record.app, Space::Secret, record.name),
            Self::Whole(effect) => effect.key().parts(),
        }
    }

    pub fn version(&self) -> u64 {
        match self {
            Self::Puts(record) => record.version(),
            Self::Whole(effect) => effect.version(),
        }
    }

    /// As [`Record::brought`].
    pub fn brought(&self) -> Option<ValueRef> {
        match self {
            Self::Puts(record) => Some(record.brought()),
            Self::Whole(effect) => effect.record()?.brought(),
        }
    }

    /// As [`Effect::leaves_secret`].
    pub fn leaves_secret(&self) -> Option<bool> {
        match self {
            Self::Puts(_) => Some(true),
            Self::Whole(effect) => effect.leaves_secret(),
        }
    }

    /// The key's record after it.
    pub fn record(&self) -> Option<Record> {
        match self {
            Self::Puts(record) => Some(record.decode()),
            Self::Whole(effect) => effect.record().cloned(),
        }
    }
}

impl Entries {
    pub fn with_capacity(count: usize) -> Self {
        Self {
            listed: Vec::with_capacity(count),
            whole: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.listed.len()
    }

    pub fn is_empty(&self) -> bool {
        self.listed.is_empty()
    }

    pub fn push(&mut self, effect: Effect) {
        self.listed.push(Listed::Whole(self.whole.len()));
        self.whole.push(effect);
    }

    pub fn push_puts(&mut self, record: PutsRecord<'_>, buffer: &mut Vec<u8>) {
        let (name_start, puts) = record.write(buffer);
        self.list(record, name_start, puts);
    }

    #[inline]
    pub fn get<'a>(&'a self, at: usize, buffer: &'a [u8]) -> Entry<'a> {
        match &self.listed[at] {
            Listed::Whole(at) => Entry::Whole(&self.whole[*at]),
            Listed::Puts { app, name, puts } => Entry::Puts(PutsRecord {
                app: *app,
                name: &buffer[name[0] as usize..name[1] as usize],
                puts: puts.within(buffer),
            }),
        }
    }

    pub fn iter<'a>(
        &'a self,
        buffer: &'a [u8],
    ) -> impl ExactSizeIterator<Item = Entry<'a>> + Clone {
        (0..self.len()).map(|at| self.get(at, buffer))
    }

    /// All of them, if none is left encoded.
    pub(super) fn as_effects(&self) -> Option<&[Effect]> {
        (self.whole.len() == self.len()).then_some(&self.whole)
    }

    /// Appends a block's list of entries to the buffer.
    pub(super) fn encode<'a>(
        all: impl ExactSizeIterator<Item = Entry<'a>>,
        buffer: &mut Vec<u8>,
    ) -> Self {
        let mut entries = Self::with_capacity(all.len());
        push_number(all.len() as u64, buffer);
        for entry in all {
            let effect = match entry {
                Entry::Whole(effect) => effect,
                Entry::Puts(record) => {
                    buffer.push(PUT);
                    entries.push_puts(record, buffer);
                    continue;
                }
            };
            let encoded = match effect {
                Effect::Put { record, .. } => Encoded::Put(record),
                Effect::Delete { key, version } => Encoded::Delete(key, *version),
                Effect::Erase { key, version } => Encoded::Erase(key, *version),
            };
            format::write_bare(&encoded, buffer);
            entries.push(effect.clone());
        }
        entries
    }

    /// Reads the list that starts at `start`, and returns the bytes after it. [`Self::take_values`] comes next.
    pub(super) fn decode(buffer: &[u8], start: usize) -> Option<(Self, &[u8])> {
        let mut rest = buffer.get(start..)?;
        let count = usize::try_from(read_number(&mut rest)?).ok();
        let count = count.filter(|count| *count <= rest.len() / MIN_ENCODED_BYTES)?;
        let mut entries = Self::with_capacity(count);
        for _ in 0..count {
            if let Some((record, after)) = rest.strip_prefix(&[PUT]).and_then(PutsRecord::read) {
                let name_start = record.name.as_ptr().addr() - buffer.as_ptr().addr();
                let steps_end = buffer.len() - after.len() - NOTHING_MORE.len();
                entries.list(record, name_start, record.puts.ending_at(steps_end));
                rest = after;
                continue;
            }
            let encoded: Encoded<Record, Key>;
            (encoded, rest) = postcard::take_from_bytes(rest).ok()?;
            entries.push(match encoded {
                Encoded::Put(record) => Effect::Put {
                    record,
                    value: Bytes::new(),
                },
                Encoded::Delete(key, version) => Effect::Delete { key, version },
                Encoded::Erase(key, version) => Effect::Erase { key, version },
            });
        }
        Some((entries, rest))
    }

    /// `None` unless the buffer has just their values from `start` on.
    pub(super) fn take_values(&mut self, buffer: &Bytes, mut start: usize) -> Option<()> {
        for at in 0..self.len() {
            let len = self.get(at, buffer).brought().map_or(0, |it| it.len);
            let end = (start.checked_add(len as usize)).filter(|end| *end <= buffer.len())?;
            if let Listed::Whole(at) = self.listed[at]
                && let Effect::Put { value, .. } = &mut self.whole[at]
            {
                *value = buffer.slice(start..end);
            }
            start = end;
        }
        (start == buffer.len()).then_some(())
    }

    fn list(&mut self, record: PutsRecord<'_>, name_start: usize, puts: PutsAt) {
        let name = [name_start, name_start + record.name.len()].map(|it| it as u32);
        let app = record.app;
        self.listed.push(Listed::Puts { app, name, puts });
    }
}
