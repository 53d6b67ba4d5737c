//! The data log: hash-chained blocks of effects, and the digest of the state that they make.

mod record;
mod record_wire;
mod steps;

use std::{fmt, sync::Arc};

use bytes::Bytes;
pub use record::{Details, Record, Revision, Revisions, Settings, ValueRef};
use serde::{Deserialize, Serialize};
pub use steps::Steps;

use crate::{
    crypto::SecretKey,
    format::since_2,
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
    /// An app's own [`Settings`], under the empty name.
    Settings,
}

impl Key {
    pub fn secret(app: AppId, name: &str) -> Self {
        Self {
            app,
            space: Space::Secret,
            name: name.into(),
        }
    }

    pub fn settings(app: AppId) -> Self {
        Self {
            space: Space::Settings,
            ..Self::secret(app, "")
        }
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Key({:?}, {:?}, ..)", self.app, self.space)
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

    /// Whether these are the bytes that `value` stands for.
    pub fn matches(&self, value: &ValueRef, bytes: &[u8]) -> bool {
        bytes.len() == value.len as usize
            && value.has_hash(self.value_hash(&bytes[..value.secret_len()]))
    }
}

fn keyed(key: &SecretKey, bytes: &[u8]) -> [u8; 16] {
    Hash(blake3::keyed_hash(key.expose(), bytes).into()).truncated()
}

/// A block whose body matches its header. Cheap to clone.
///
/// Its bytes are the header, then the body: the entries, receipts and audit records, then the values in order.
#[derive(Clone)]
pub struct Block(Arc<Parsed>);

struct Parsed {
    header: Header,
    head: Head,
    effects: Vec<Effect>,
    receipts: Vec<Receipt>,
    audit: Bytes,
    bytes: Bytes,
}

/// A body up to its values.
#[derive(Serialize, Deserialize)]
struct Body<E> {
    entries: Vec<E>,
    receipts: Vec<Receipt>,
    #[serde(with = "since_2")]
    audit: Bytes,
}

#[derive(Serialize, Deserialize)]
enum Entry<R, K> {
    Put(R),
    Delete(K, u64),
    Erase(K, u64),
}

impl Block {
    /// Fills in `header.body`.
    pub fn new(header: Header, effects: Vec<Effect>, receipts: Vec<Receipt>) -> Self {
        Self::with_audit(header, effects, receipts, Bytes::new())
    }

    /// Format 1 has no room for `audit`.
    pub fn with_audit(
        mut header: Header,
        effects: Vec<Effect>,
        receipts: Vec<Receipt>,
        audit: Bytes,
    ) -> Self {
        let entries = effects.iter().map(|effect| match effect {
            Effect::Put { record, .. } => Entry::Put(record),
            Effect::Delete { key, version } => Entry::Delete(key, *version),
            Effect::Erase { key, version } => Entry::Erase(key, *version),
        });
        // The body's hash has a fixed width, so the header can be written again in place.
        let bytes = wire::encode(&header);
        let body_start = bytes.len();
        let body = Body {
            entries: entries.collect(),
            receipts,
            audit,
        };
        let mut bytes = wire::encode_onto(&body, bytes);
        let rest = (body.receipts, body.audit);
        let values_start = bytes.len();
        bytes.reserve_exact(values(&effects).map(Bytes::len).sum());
        values(&effects).for_each(|value| bytes.extend_from_slice(value));
        header.body = Hash::of_bytes(&bytes[body_start..]);
        bytes[..body_start].copy_from_slice(&wire::encode(&header));
        Self::assemble(header, effects, rest, bytes.into(), values_start)
            .expect("each record gives its value's length")
    }

    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let (header, body): (Header, _) = wire::decode_prefix(&bytes)?;
        if Hash::of_bytes(body) != header.body {
            return Err(DecodeError::Malformed);
        }
        let (body, values): (Body<_>, _) = wire::decode_prefix(body)?;
        let effects = body.entries.into_iter().map(|entry| match entry {
            Entry::Put(record) => Effect::Put {
                record,
                value: Bytes::new(),
            },
            Entry::Delete(key, version) => Effect::Delete { key, version },
            Entry::Erase(key, version) => Effect::Erase { key, version },
        });
        let values_start = bytes.len() - values.len();
        let rest = (body.receipts, body.audit);
        Self::assemble(header, effects.collect(), rest, bytes, values_start)
    }

    /// Points each value into `bytes`.
    fn assemble(
        header: Header,
        mut effects: Vec<Effect>,
        (receipts, audit): (Vec<Receipt>, Bytes),
        bytes: Bytes,
        values_start: usize,
    ) -> Result<Self, DecodeError> {
        let mut rest = bytes.slice(values_start..);
        for effect in &mut effects {
            if let Effect::Put { record, value } = effect {
                let len = record.brought().map_or(0, |value| value.len as usize);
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
            audit,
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

    /// Who asked for its writes, in the audit trail's encoding.
    pub fn audit(&self) -> &Bytes {
        &self.0.audit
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
    effects.iter().filter_map(Effect::value)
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
