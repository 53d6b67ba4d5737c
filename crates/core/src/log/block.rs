//! A block's bytes: the header, then the body. That has the entries, receipts, audit records and
//! shifts, and then the values in order.

use std::{fmt, ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Digest, Effect, Head, Header, Record};
use crate::{
    format::{since_2, since_3},
    ids::Hash,
    wire::{self, DecodeError},
    write::Receipt,
};

/// A block whose body matches its header. Cheap to clone.
#[derive(Clone)]
pub struct Block(Arc<Parsed>);

struct Parsed {
    header: Header,
    head: Head,
    contents: Contents,
    bytes: Bytes,
    /// Where the body is, up to its values.
    listing: Range<usize>,
}

#[derive(Default)]
pub struct Contents {
    pub effects: Arc<Vec<Effect>>,
    pub receipts: Vec<Receipt>,
    /// From format 2. See [`Block::audit`].
    pub audit: Bytes,
    /// From format 3: 16 bytes for each effect. See [`Block::shifts`].
    pub shifts: Bytes,
}

/// A block that is encoded and hashed, but does not know its parent yet. So several can be made at once.
pub struct Packed {
    header: Header,
    contents: Contents,
    bytes: Vec<u8>,
    listing: Range<usize>,
}

/// A body up to its values.
#[derive(Serialize, Deserialize)]
struct Body<E> {
    entries: Vec<E>,
    receipts: Vec<Receipt>,
    #[serde(with = "since_2")]
    audit: Bytes,
    #[serde(with = "since_3")]
    shifts: Bytes,
}

#[derive(Serialize, Deserialize)]
enum Entry<R, K> {
    Put(R),
    Delete(K, u64),
    Erase(K, u64),
}

/// A guess at what an effect and its receipt take, so that the buffer seldom grows.
const ENTRY_BYTES: usize = 320;

impl Packed {
    /// Fills in `header.body`.
    pub fn new(mut header: Header, mut contents: Contents) -> Self {
        let entries = contents.effects.iter().map(|effect| match effect {
            Effect::Put { record, .. } => Entry::Put(record),
            Effect::Delete { key, version } => Entry::Delete(key, *version),
            Effect::Erase { key, version } => Entry::Erase(key, *version),
        });
        debug_assert!(contents.effects.iter().all(|effect| {
            match effect {
                Effect::Put { record, value } => record
                    .brought()
                    .is_none_or(|it| it.len as usize == value.len()),
                Effect::Delete { .. } | Effect::Erase { .. } => true,
            }
        }));
        let value_bytes: usize = values(&contents.effects).map(Bytes::len).sum();
        let room = ENTRY_BYTES * (1 + entries.len()) + contents.audit.len() + value_bytes;
        let bytes = wire::encode_onto(&header, Vec::with_capacity(room));
        let body_start = bytes.len();
        let body = Body {
            entries: entries.collect(),
            receipts: contents.receipts,
            audit: contents.audit,
            shifts: contents.shifts,
        };
        let mut bytes = wire::encode_onto(&body, bytes);
        (contents.receipts, contents.audit) = (body.receipts, body.audit);
        contents.shifts = body.shifts;
        let listing = body_start..bytes.len();
        bytes.reserve_exact(value_bytes);
        values(&contents.effects).for_each(|value| bytes.extend_from_slice(value));
        header.body = Hash::of_bytes(&bytes[body_start..]);
        Self {
            header,
            contents,
            bytes,
            listing,
        }
    }

    pub fn link(mut self, parent: Hash, digest: Digest) -> Block {
        (self.header.parent, self.header.digest) = (parent, digest);
        // Hashes have a fixed width, so the header can be written again in place.
        self.bytes[..self.listing.start].copy_from_slice(&wire::encode(&self.header));
        Block::assemble(self.header, self.contents, self.bytes.into(), self.listing)
    }
}

impl Block {
    /// Fills in `header.body`.
    pub fn new(header: Header, effects: Vec<Effect>, receipts: Vec<Receipt>) -> Self {
        let contents = Contents {
            effects: effects.into(),
            receipts,
            ..Contents::default()
        };
        Self::of(header, contents)
    }

    /// Fills in `header.body`.
    pub fn of(header: Header, contents: Contents) -> Self {
        let (parent, digest) = (header.parent, header.digest);
        Packed::new(header, contents).link(parent, digest)
    }

    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let (header, body): (Header, _) = wire::decode_prefix(&bytes)?;
        if Hash::of_bytes(body) != header.body {
            return Err(DecodeError::Malformed);
        }
        let body_start = bytes.len() - body.len();
        let (body, values): (Body<_>, _) = wire::decode_prefix(body)?;
        let listing = body_start..bytes.len() - values.len();
        let (mut rest, mut effects) = (
            bytes.slice(listing.end..),
            Vec::with_capacity(body.entries.len()),
        );
        for entry in body.entries {
            effects.push(match entry {
                Entry::Put(record) => {
                    let len = Record::brought(&record).map_or(0, |value| value.len as usize);
                    if len > rest.len() {
                        return Err(DecodeError::Malformed);
                    }
                    let value = rest.split_to(len);
                    Effect::Put { record, value }
                }
                Entry::Delete(key, version) => Effect::Delete { key, version },
                Entry::Erase(key, version) => Effect::Erase { key, version },
            });
        }
        let shifts = [0, size_of::<Digest>() * effects.len()];
        if !rest.is_empty() || !shifts.contains(&body.shifts.len()) {
            return Err(DecodeError::Malformed);
        }
        let contents = Contents {
            effects: effects.into(),
            receipts: body.receipts,
            audit: body.audit,
            shifts: body.shifts,
        };
        Ok(Self::assemble(header, contents, bytes, listing))
    }

    fn assemble(header: Header, contents: Contents, bytes: Bytes, listing: Range<usize>) -> Self {
        Self(Arc::new(Parsed {
            head: header.head(),
            header,
            contents,
            bytes,
            listing,
        }))
    }

    pub fn header(&self) -> &Header {
        &self.0.header
    }

    pub fn head(&self) -> Head {
        self.0.head
    }

    pub fn effects(&self) -> &[Effect] {
        &self.0.contents.effects
    }

    pub fn receipts(&self) -> &[Receipt] {
        &self.0.contents.receipts
    }

    /// Who asked for its writes, in the audit trail's encoding.
    pub fn audit(&self) -> &Bytes {
        &self.0.contents.audit
    }

    /// What each effect does to the digest, if the block says. So only the sequencer hashes records.
    pub fn shifts(&self) -> impl Iterator<Item = Digest> {
        let (shifts, _) = self.0.contents.shifts.as_chunks();
        shifts.iter().copied().map(Digest)
    }

    /// Whether it only shows that a majority is there.
    pub fn is_empty(&self) -> bool {
        self.effects().is_empty() && self.receipts().is_empty()
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// The encoded header, and the encoded body up to its values.
    pub fn listing(&self) -> [&[u8]; 2] {
        let Parsed { bytes, listing, .. } = &*self.0;
        [&bytes[..listing.start], &bytes[listing.clone()]]
    }

    /// Where the first value starts in [`Self::bytes`]. The others follow it without gaps.
    pub fn values_start(&self) -> usize {
        self.0.listing.end
    }
}

fn values(effects: &[Effect]) -> impl Iterator<Item = &Bytes> {
    effects.iter().filter_map(Effect::value)
}

impl fmt::Debug for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let effects = self.effects().len();
        write!(f, "Block({:?}, {effects} effects)", self.head())
    }
}

impl Serialize for Block {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.bytes().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Block {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(wire::shared(deserializer)?).map_err(serde::de::Error::custom)
    }
}
