//! A block's bytes: the header, then the body. That has the entries, receipts, audit records and
//! shifts, and then the values in order.

use std::{
    fmt,
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Digest, Effect, Entries, Entry, Head, Header, ValueRef};
use crate::{
    format::{Format, since_2, since_3, since_4, since_6},
    ids::Hash,
    revise::{Former, Past},
    wire::{self, DecodeError},
    write::Receipt,
};

/// A block whose body matches its header. Cheap to clone.
#[derive(Clone)]
pub struct Block(Arc<Parsed>);

struct Parsed {
    header: Header,
    head: Head,
    body: Body,
    bytes: Bytes,
    effects: OnceLock<Vec<Effect>>,
}

struct Body {
    entries: Entries,
    notes: Notes,
    /// Where it is in the block, up to its values.
    listing: Range<usize>,
}

/// What comes between a block's entries and its values. It decides the body's format.
#[derive(Default, Serialize, Deserialize)]
pub struct Notes {
    pub receipts: Vec<Receipt>,
    /// See [`Block::audit`].
    #[serde(with = "since_2")]
    pub audit: Bytes,
    /// 16 bytes for each effect. See [`Block::shifts`].
    #[serde(with = "since_3")]
    pub shifts: Bytes,
    /// In the order of their versions.
    #[serde(with = "since_4")]
    pub formers: Vec<Former>,
    /// See [`Block::past`]. In the order of their versions.
    #[serde(with = "since_6")]
    pub pasts: Vec<(u64, Past)>,
}

/// A block that is encoded and hashed, but does not know its parent yet. So several can be made at once.
pub struct Packed {
    header: Header,
    body: Body,
    bytes: Vec<u8>,
}

/// A guess at what an effect and its receipt take, so that the buffer seldom grows.
const ENTRY_BYTES: usize = 320;

impl Packed {
    /// Fills in `header.body`. The `values` are those that the entries bring, in order and in any pieces.
    pub fn new<'a>(
        mut header: Header,
        entries: impl ExactSizeIterator<Item = Entry<'a>>,
        notes: Notes,
        values: &[&[u8]],
    ) -> Self {
        let value_bytes: usize = values.iter().map(|it| it.len()).sum();
        let room = ENTRY_BYTES * (1 + entries.len()) + notes.audit.len() + value_bytes;
        let mut bytes = wire::encode_onto(&header, Vec::with_capacity(room));
        let body_start = bytes.len();
        bytes.push(0);
        let entries = Entries::encode(entries, &mut bytes);
        let notes_start = bytes.len();
        let mut bytes = wire::encode_onto(&notes, bytes);
        bytes[body_start] = bytes.remove(notes_start);
        let brought = |it: Entry<'_>| it.brought().map_or(0, |it| it.len as usize);
        debug_assert_eq!(
            value_bytes,
            entries.iter(&bytes).map(brought).sum::<usize>()
        );
        let listing = body_start..bytes.len();
        bytes.reserve_exact(value_bytes);
        values.iter().for_each(|it| bytes.extend_from_slice(it));
        header.body = Hash::of_bytes(&bytes[body_start..]);
        let body = Body {
            entries,
            notes,
            listing,
        };
        Self {
            header,
            body,
            bytes,
        }
    }

    pub fn link(mut self, parent: Hash, digest: Digest) -> Block {
        (self.header.parent, self.header.digest) = (parent, digest);
        // Hashes have a fixed width, so the header can be written again in place.
        self.bytes[..self.body.listing.start].copy_from_slice(&wire::encode(&self.header));
        Block::assemble(self.header, self.body, self.bytes.into())
    }
}

impl Body {
    fn decode(bytes: &Bytes, start: usize) -> Result<Self, DecodeError> {
        let ((), _) = wire::decode_prefix(&bytes[start..])?;
        let (mut entries, rest) =
            Entries::decode(bytes, start + 1).ok_or(DecodeError::Malformed)?;
        let notes = Format(bytes[start]).during(|| postcard::take_from_bytes::<Notes>(rest));
        let (notes, values) = notes.map_err(|_| DecodeError::Malformed)?;
        let listing = start..bytes.len() - values.len();
        let shifts = [0, size_of::<Digest>() * entries.len()];
        (entries.take_values(bytes, listing.end))
            .filter(|()| shifts.contains(&notes.shifts.len()))
            .ok_or(DecodeError::Malformed)?;
        Ok(Self {
            entries,
            notes,
            listing,
        })
    }
}

impl Block {
    /// Fills in `header.body`.
    pub fn new(header: Header, effects: Vec<Effect>, receipts: Vec<Receipt>) -> Self {
        let notes = Notes {
            receipts,
            ..Notes::default()
        };
        Self::of(header, &effects, notes)
    }

    /// Fills in `header.body`.
    pub fn of(header: Header, effects: &[Effect], notes: Notes) -> Self {
        let (parent, digest) = (header.parent, header.digest);
        let values = Vec::from_iter(effects.iter().filter_map(|it| Some(&it.value()?[..])));
        Packed::new(header, effects.iter().map(Entry::Whole), notes, &values).link(parent, digest)
    }

    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let (header, body): (Header, _) = wire::decode_prefix(&bytes)?;
        // No hash covers the header's format, and every release writes the first.
        if Format(bytes[0]) != Format::BASE || Hash::of_bytes(body) != header.body {
            return Err(DecodeError::Malformed);
        }
        let body = Body::decode(&bytes, bytes.len() - body.len())?;
        Ok(Self::assemble(header, body, bytes))
    }

    /// The reverse of [`Self::listing`], whose body comes in pieces. `fill` appends the bytes of each value in turn.
    pub fn from_listing(
        header: &Header,
        body: [&[u8]; 2],
        value_bytes: usize,
        mut fill: impl FnMut(ValueRef, &mut Vec<u8>) -> Option<()>,
    ) -> Option<Self> {
        let mut bytes = wire::encode(header);
        let body_start = bytes.len();
        bytes.reserve_exact(body[0].len() + body[1].len() + value_bytes);
        body.iter().for_each(|it| bytes.extend_from_slice(it));
        let (entries, _) = Entries::decode(&bytes, body_start + 1)?;
        for value in Vec::from_iter(entries.iter(&bytes).filter_map(|it| it.brought())) {
            fill(value, &mut bytes)?;
        }
        Self::decode(bytes.into()).ok()
    }

    fn assemble(header: Header, body: Body, bytes: Bytes) -> Self {
        Self(Arc::new(Parsed {
            head: header.head(),
            header,
            body,
            bytes,
            effects: OnceLock::new(),
        }))
    }

    pub fn header(&self) -> &Header {
        &self.0.header
    }

    pub fn head(&self) -> Head {
        self.0.head
    }

    pub fn entries(&self) -> impl ExactSizeIterator<Item = Entry<'_>> + Clone {
        self.0.body.entries.iter(self.bytes())
    }

    /// The first call decodes every record. What runs for each block uses [`Self::entries`].
    pub fn effects(&self) -> &[Effect] {
        let mut values = self.values();
        let effect = |entry: Entry<'_>| {
            let value = entry.brought().and_then(|_| values.next());
            match entry {
                Entry::Whole(effect) => effect.clone(),
                Entry::Puts(record) => Effect::Put {
                    record: record.decode(),
                    value: value.map_or_else(Bytes::new, |(_, it)| self.bytes().slice_ref(it)),
                },
            }
        };
        let decode = || self.entries().map(effect).collect();
        (self.0.body.entries.as_effects()).unwrap_or_else(|| self.0.effects.get_or_init(decode))
    }

    /// Each value that an effect brings, with its bytes.
    pub fn values(&self) -> impl Iterator<Item = (ValueRef, &[u8])> {
        let mut rest = &self.bytes()[self.values_start()..];
        let brought = self.entries().filter_map(|it| it.brought());
        brought.map_while(move |value| Some((value, rest.split_off(..value.len as usize)?)))
    }

    pub fn receipts(&self) -> &[Receipt] {
        &self.0.body.notes.receipts
    }

    /// Who asked for its writes, in the audit trail's encoding.
    pub fn audit(&self) -> &Bytes {
        &self.0.body.notes.audit
    }

    /// What each effect does to the digest, if the block says. So only the sequencer hashes records.
    pub fn shifts(&self) -> impl Iterator<Item = Digest> {
        let (shifts, _) = self.0.body.notes.shifts.as_chunks();
        shifts.iter().copied().map(Digest)
    }

    pub fn former(&self, version: u64) -> Option<Former> {
        let formers = &self.0.body.notes.formers;
        let at = formers.binary_search_by_key(&version, |it| it.version);
        at.ok().map(|at| formers[at])
    }

    /// For the first effect of a change to a secret, unless that is a plain put.
    pub fn past(&self, version: u64) -> Option<&Past> {
        let pasts = &self.0.body.notes.pasts;
        let at = pasts.binary_search_by_key(&version, |it| it.0);
        at.ok().map(|at| &pasts[at].1)
    }

    /// Whether it only shows that a majority is there.
    pub fn is_empty(&self) -> bool {
        self.0.body.entries.is_empty() && self.receipts().is_empty()
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// The encoded header, and the encoded body up to its values.
    pub fn listing(&self) -> [&[u8]; 2] {
        let (bytes, listing) = (self.bytes(), &self.0.body.listing);
        [&bytes[..listing.start], &bytes[listing.clone()]]
    }

    /// Where the first value starts in [`Self::bytes`]. The others follow it without gaps.
    pub fn values_start(&self) -> usize {
        self.0.body.listing.end
    }
}

impl fmt::Debug for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let effects = self.entries().len();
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
