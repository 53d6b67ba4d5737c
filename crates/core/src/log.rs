//! The data log: hash-chained blocks of effects, and the digest of the state that they make.

use std::{fmt, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    crypto::SecretKey,
    frozen,
    ids::{AppId, Hash},
    wire::{self, DecodeError},
    write::Receipt,
};

/// Versions resume at `era << ERA_SHIFT` after a recovery, above all that were given out.
pub const ERA_SHIFT: u32 = 40;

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

/// Ordered by app, then space, then the name's bytes.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub app: AppId,
    pub space: Space,
    pub name: Box<str>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Space {
    Secret,
    /// What a write with an `Idempotency-Key` answered, under that key.
    Idempotency,
}

impl Key {
    pub fn secret(app: AppId, name: &str) -> Self {
        Self {
            app,
            space: Space::Secret,
            name: name.into(),
        }
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Key({:?}, {:?}, ..)", self.app, self.space)
    }
}

/// All that the state holds for one key, but for the values' bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub key: Key,
    pub current: ValueRef,
    pub previous: Option<ValueRef>,
    /// In cluster time. The record stays until the sequencer deletes it.
    pub expires_ms: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueRef {
    pub version: u64,
    pub len: u32,
    /// From [`DigestKey::value_hash`].
    pub hash: [u8; 16],
}

/// An effect gives the key's whole new record, so that it also applies to a half-copied state.
#[derive(Clone, PartialEq, Eq)]
pub enum Effect {
    Put { record: Record, value: Bytes },
    Delete { key: Key, version: u64 },
}

impl Effect {
    pub fn key(&self) -> &Key {
        match self {
            Self::Put { record, .. } => &record.key,
            Self::Delete { key, .. } => key,
        }
    }

    pub fn version(&self) -> u64 {
        match self {
            Self::Put { record, .. } => record.current.version,
            Self::Delete { version, .. } => *version,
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
        Digest(keyed(&self.records, &frozen::encode(record)))
    }

    pub fn value_hash(&self, value: &[u8]) -> [u8; 16] {
        keyed(&self.values, value)
    }
}

fn keyed(key: &SecretKey, bytes: &[u8]) -> [u8; 16] {
    Hash(blake3::keyed_hash(key.expose(), bytes).into()).truncated()
}

/// A block whose body matches its header. Cheap to clone.
///
/// Its bytes are the header, then the body: the entries and receipts, then the values in order.
#[derive(Clone)]
pub struct Block(Arc<Parsed>);

struct Parsed {
    header: Header,
    head: Head,
    effects: Vec<Effect>,
    receipts: Vec<Receipt>,
    bytes: Bytes,
}

#[derive(Serialize, Deserialize)]
enum Entry<R, K> {
    Put(R),
    Delete(K, u64),
}

impl Block {
    /// Fills in `header.body`.
    pub fn new(mut header: Header, effects: Vec<Effect>, receipts: Vec<Receipt>) -> Self {
        let entries = effects.iter().map(|effect| match effect {
            Effect::Put { record, .. } => Entry::Put(record),
            Effect::Delete { key, version } => Entry::Delete(key, *version),
        });
        // The body's hash has a fixed width, so the header can be written again in place.
        let bytes = wire::encode(&header);
        let body_start = bytes.len();
        let mut bytes = wire::encode_onto(&(entries.collect::<Vec<_>>(), &receipts), bytes);
        let values_start = bytes.len();
        bytes.reserve_exact(values(&effects).map(Bytes::len).sum());
        values(&effects).for_each(|value| bytes.extend_from_slice(value));
        header.body = Hash::of_bytes(&bytes[body_start..]);
        bytes[..body_start].copy_from_slice(&wire::encode(&header));
        Self::assemble(header, effects, receipts, bytes.into(), values_start)
            .expect("each record gives its value's length")
    }

    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let (header, body): (Header, _) = wire::decode_prefix(&bytes)?;
        if Hash::of_bytes(body) != header.body {
            return Err(DecodeError::Malformed);
        }
        let ((entries, receipts), values): ((Vec<_>, _), _) = wire::decode_prefix(body)?;
        let effects = entries.into_iter().map(|entry| match entry {
            Entry::Put(record) => Effect::Put {
                record,
                value: Bytes::new(),
            },
            Entry::Delete(key, version) => Effect::Delete { key, version },
        });
        let values_start = bytes.len() - values.len();
        Self::assemble(header, effects.collect(), receipts, bytes, values_start)
    }

    /// Points each value into `bytes`.
    fn assemble(
        header: Header,
        mut effects: Vec<Effect>,
        receipts: Vec<Receipt>,
        bytes: Bytes,
        values_start: usize,
    ) -> Result<Self, DecodeError> {
        let mut rest = bytes.slice(values_start..);
        for effect in &mut effects {
            if let Effect::Put { record, value } = effect {
                let len = record.current.len as usize;
                if len > rest.len() {
                    return Err(DecodeError::Malformed);
                }
                *value = rest.split_to(len);
            }
        }
        if !rest.is_empty() {
            return Err(DecodeError::Malformed);
        }
        Ok(Self(Arc::new(Parsed {
            head: header.head(),
            header,
            effects,
            receipts,
            bytes,
        })))
    }

    pub fn header(&self) -> &Header {
        &self.0.header
    }

    pub fn head(&self) -> Head {
        self.0.head
    }

    pub fn effects(&self) -> &[Effect] {
        &self.0.effects
    }

    pub fn receipts(&self) -> &[Receipt] {
        &self.0.receipts
    }

    /// Whether it only shows that a majority is there.
    pub fn is_empty(&self) -> bool {
        self.effects().is_empty() && self.receipts().is_empty()
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Where the first value starts in [`Self::bytes`]. The others follow it without gaps.
    pub fn values_start(&self) -> usize {
        self.0.bytes.len() - values(self.effects()).map(Bytes::len).sum::<usize>()
    }
}

fn values(effects: &[Effect]) -> impl Iterator<Item = &Bytes> {
    effects.iter().filter_map(|effect| match effect {
        Effect::Put { value, .. } => Some(value),
        Effect::Delete { .. } => None,
    })
}

impl fmt::Debug for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "Block({:?}, {} effects)",
            self.head(),
            self.effects().len()
        )
    }
}

impl Serialize for Block {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.bytes().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Block {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(Bytes::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
