//! What has happened to secrets since some time. No history tells of an erasure, or when a version was undeleted.

use serde::{Deserialize, Serialize};

use crate::log::{Effect, Entry, Revision, ValueRef};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub name: String,
    pub version: u64,
    pub deleted: bool,
}

/// Changes in the order of their versions, from the first that is dated after the time asked for.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub changes: Vec<(Change, Turn)>,
    /// The next page's `after`.
    pub next: Option<u64>,
}

/// When a secret changed, and what a read gave on either side of that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    pub time_s: u32,
    /// `None` if the change does not tell, as an erasure does not.
    pub before: Option<Shown>,
    pub after: Shown,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shown {
    Nothing,
    /// With 32 bits of its keyed hash, or 0 if those are not known.
    Value(u32),
}

impl Turn {
    /// For an entry that a watch reports. `block_s` dates those that bear no time of their own.
    pub fn of(entry: &Entry<'_>, block_s: u32) -> Self {
        let (newest, before) = match entry {
            Entry::Puts(record) => {
                let newest = record.puts.newest().expect("it has a revision");
                (newest, record.puts.previous_hash().map(Shown::hashed))
            }
            Entry::Whole(Effect::Put { record, .. }) if !record.revisions.is_empty() => {
                let mut older = record.revisions.iter().rev();
                let newest = *older.next().expect("it has a revision");
                let (time_s, before, after) = match (record.expired, newest.is_live()) {
                    (true, _) => {
                        let end_s = record.expires_ms.map_or(0, |it| (it / 1000) as u32);
                        (end_s, Shown::of(&newest), Shown::Nothing)
                    }
                    (_, false) => {
                        let value = newest.value.map_or(Shown::Value(0), Shown::value);
                        (newest.deleted_s.unwrap_or(block_s), value, Shown::Nothing)
                    }
                    _ if record.brought().is_none() => {
                        (block_s, Shown::Nothing, Shown::of(&newest))
                    }
                    _ => return Self::of_put(&newest, older.next().map(Shown::of)),
                };
                let before = Some(before);
                return Self {
                    time_s,
                    before,
                    after,
                };
            }
            Entry::Whole(_) => {
                return Self {
                    time_s: block_s,
                    before: None,
                    after: Shown::Nothing,
                };
            }
        };
        Self::of_put(&newest, before)
    }

    fn of_put(new: &Revision, before: Option<Shown>) -> Self {
        Self {
            time_s: new.created_s,
            before: before.or((new.number == 1).then_some(Shown::Nothing)),
            after: Shown::of(new),
        }
    }

    pub fn erases(&self) -> bool {
        (self.before, self.after) == (None, Shown::Nothing)
    }

    /// With the hashes, a caller could test guesses at a value that is deleted.
    pub fn without_hashes(self) -> Self {
        let blank = |it| match it {
            Shown::Value(_) => Shown::Value(0),
            nothing => nothing,
        };
        Self {
            before: self.before.map(blank),
            after: blank(self.after),
            ..self
        }
    }
}

impl Shown {
    /// Whether both are known to be one value.
    pub fn is_same_value(self, other: Self) -> bool {
        matches!(self, Self::Value(1..)) && self == other
    }

    fn of(revision: &Revision) -> Self {
        revision.readable().map_or(Self::Nothing, Self::value)
    }

    fn value(value: ValueRef) -> Self {
        Self::hashed(*value.hash.first_chunk().expect("it is longer"))
    }

    fn hashed(hash: [u8; ValueRef::SHORT_HASH_BYTES]) -> Self {
        Self::Value(u32::from_le_bytes(hash))
    }
}
