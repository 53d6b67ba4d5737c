//! The data log: hash-chained blocks of effects, and the digest of the state that they make.

mod block;
mod entries;
mod key;
mod lanes;
mod puts;
mod record;
mod record_wire;
mod steps;

use std::fmt;

pub use block::{Block, Notes, Packed};
use bytes::Bytes;
pub use entries::{Entries, Entry};
pub use key::{Key, Space};
pub use puts::{NOTHING_MORE, Puts, PutsAt, PutsRecord};
pub use record::{Details, Record, Revision, Revisions, Settings, ValueKind, ValueRef};
use serde::{Deserialize, Serialize};
pub use steps::{Steps, push_number};

use crate::{crypto::SecretKey, format::Format, ids::Hash, wire};

/// Versions resume at `era << ERA_SHIFT` or later after a recovery, above all that were given out.
pub const ERA_SHIFT: u32 = 40;
/// A recovery that accepts a loss skips from this many eras to twice as many.
pub const ERA_LEAP: u32 = 64;
/// From format 4 the clock decides where in its era a recovery resumes, in steps of `1 << SECOND_SHIFT` a second.
pub const SECOND_SHIFT: u32 = 21;
/// Three days take the lower half of an era's versions.
pub const SECONDS_AN_ERA: u64 = 1 << (ERA_SHIFT - SECOND_SHIFT - 1);

/// A block, known by its hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Head {
    pub height: u64,
    pub hash: Hash,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub height: u64,
    pub parent: Hash,
    pub term: u64,
    /// No node may pass on this block, or state that includes it, using a view older than this epoch.
    pub floor: u64,
    /// The highest version given out up to and including this block.
    pub version: u64,
    /// Of the state after this block.
    pub digest: Digest,
    pub body: Hash,
}

/// No block with a write, in some log, has a higher term or version.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Highest {
    pub term: u64,
    pub version: u64,
}

impl Header {
    /// The empty log.
    pub fn genesis() -> Self {
        Self::default()
    }

    pub fn head(&self) -> Head {
        Head {
            height: self.height,
            hash: Hash::of("kedge block", self),
        }
    }
}

/// An effect gives the key's whole new record, so that it also applies to a half-copied state.
#[derive(Clone, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "most effects are puts")]
pub enum Effect {
    /// `value` is that of [`Record::brought`], or empty.
    Put {
        record: Record,
        value: Bytes,
    },
    Delete {
        key: Key,
        version: u64,
    },
    /// Format 2's delete of an expired record, which watchers saw go when it expired.
    Erase {
        key: Key,
        version: u64,
    },
}

impl Effect {
    pub fn key(&self) -> &Key {
        match self {
            Self::Put { record, .. } => &record.key,
            Self::Delete { key, .. } | Self::Erase { key, .. } => key,
        }
    }

    pub fn version(&self) -> u64 {
        match self {
            Self::Put { record, .. } => record.version,
            Self::Delete { version, .. } | Self::Erase { version, .. } => *version,
        }
    }

    /// The key's record after it.
    pub fn record(&self) -> Option<&Record> {
        match self {
            Self::Put { record, .. } => Some(record),
            Self::Delete { .. } | Self::Erase { .. } => None,
        }
    }

    /// The bytes that it brings, if any.
    pub fn value(&self) -> Option<&Bytes> {
        match self {
            Self::Put { record, value } => record.brought().map(|_| value),
            Self::Delete { .. } | Self::Erase { .. } => None,
        }
    }

    /// The same without its writer's name.
    pub fn secret(&self) -> Option<Bytes> {
        match self {
            Self::Put { record, value } => Some(record.brought()?.split(value.clone()).0),
            Self::Delete { .. } | Self::Erase { .. } => None,
        }
    }

    /// Whether the secret exists after it. `None` if it changes nothing that a watch reports.
    pub fn leaves_secret(&self) -> Option<bool> {
        match self {
            _ if self.key().space != Space::Secret => None,
            Self::Delete { .. } => Some(false),
            Self::Erase { .. } => None,
            Self::Put { record, .. } => {
                let newest = record.revisions.last();
                let is_seen = record.expired || newest?.version == record.version;
                is_seen.then(|| record.current().is_some())
            }
        }
    }
}

impl fmt::Debug for Effect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Effect({:?}, {})", self.key(), self.version())
    }
}

/// The XOR of keyed hashes of records. Without the key, no host can make two sets collide.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

impl std::ops::BitXorAssign for Digest {
    fn bitxor_assign(&mut self, other: Self) {
        self.0 = (u128::from_le_bytes(self.0) ^ u128::from_le_bytes(other.0)).to_le_bytes();
    }
}

impl std::ops::BitXor for Digest {
    type Output = Self;

    fn bitxor(mut self, other: Self) -> Self {
        self ^= other;
        self
    }
}

/// Derived from the master secret, so it is the same on every node.
#[derive(Debug, Clone)]
pub struct DigestKey {
    records: SecretKey,
    values: SecretKey,
}

impl DigestKey {
    pub fn new(key: &SecretKey) -> Self {
        Self {
            records: key.subkey("records", &[]),
            values: key.subkey("values", &[]),
        }
    }

    pub fn record(&self, record: &Record) -> Digest {
        let room = Vec::with_capacity(128 + record.key.name.len() + 64 * record.revisions.len());
        Digest(keyed(&self.records, &wire::encode_onto(record, room)))
    }

    /// The same as [`Self::record`] gives once it is decoded.
    pub fn puts_record(&self, record: PutsRecord<'_>, room: &mut Vec<u8>) -> Digest {
        room.clear();
        room.push(Format::BASE.0);
        record.write(room);
        Digest(keyed(&self.records, room))
    }

    pub fn value_hash(&self, value: &[u8]) -> [u8; 16] {
        keyed(&self.values, value)
    }

    /// [`Self::value_hash`] of each, several times sooner if they are many and under 4 KiB.
    pub fn value_hashes(&self, values: &[&[u8]]) -> impl Iterator<Item = [u8; 16]> + use<> {
        let hashes = lanes::keyed_hashes(self.values.expose(), values);
        hashes.into_iter().map(|it| Hash(it).truncated())
    }
}

fn keyed(key: &SecretKey, bytes: &[u8]) -> [u8; 16] {
    Hash(blake3::keyed_hash(key.expose(), bytes).into()).truncated()
}
