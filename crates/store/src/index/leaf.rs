//! A few dozen neighbouring entries, packed into one allocation.

use std::ops::Range;

use bytes::Bytes;
use kedge_core::log::Digest;
use serde::{Deserialize, Serialize};

use super::entry::{Entry, PackedKey};

/// Larger leaves save little more memory, and each lookup walks through one.
pub const MAX_BYTES: usize = 3072;
const CELL_HEADER: usize = 3;
const MAX_BODY: usize = 96;

#[derive(Default)]
pub struct Leaf {
    /// The prefix that all keys share, then for each entry: the lengths of the rest of its key
    /// (two bytes) and of its body (one), the rest of its key, and its body.
    bytes: Vec<u8>,
    prefix_len: u16,
    pub count: u32,
    /// How many values have no place.
    pub missing: u32,
    pub earliest_expiry: Option<u64>,
    pub digest: Digest,
}

/// A leaf in a checkpoint.
#[derive(Serialize, Deserialize)]
pub struct SavedLeaf {
    pub bound: PackedKey,
    pub bytes: Bytes,
    prefix_len: u16,
    digest: Digest,
}

/// Where a key is, or would go.
pub struct Position {
    span: Range<usize>,
    pub entry: Option<Entry>,
}

struct Cell<'a> {
    span: Range<usize>,
    suffix: &'a [u8],
    body: &'a [u8],
}

impl Leaf {
    /// The entries are in order.
    pub fn build(entries: &[(PackedKey, Entry)], digest: Digest) -> Self {
        let prefix = match entries {
            [(first, _), .., (last, _)] => &first[..shared_len(first, last)],
            _ => &[],
        };
        let mut bytes = prefix.to_vec();
        for (key, entry) in entries {
            write_cell(&key[prefix.len()..], entry, &mut bytes);
        }
        Self::from_parts(bytes.as_slice().into(), prefix.len() as u16, digest)
    }

    pub fn load(saved: &SavedLeaf) -> Self {
        Self::from_parts(saved.bytes.to_vec(), saved.prefix_len, saved.digest)
    }

    pub fn save(&self, bound: &[u8]) -> SavedLeaf {
        let bytes = Bytes::copy_from_slice(&self.bytes);
        SavedLeaf {
            bound: bound.to_vec(),
            bytes,
            prefix_len: self.prefix_len,
            digest: self.digest,
        }
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    pub fn find(&self, key: &[u8]) -> Position {
        let mut span = self.bytes.len()..self.bytes.len();
        // Suffixes differ early, where comparing byte by byte beats a call to memcmp.
        if let Some(suffix) = key.strip_prefix(self.prefix())
            && let Some(cell) = self.cells().find(|cell| cell.suffix.iter().ge(suffix))
        {
            if cell.suffix == suffix {
                return Position {
                    entry: Some(cell.entry()),
                    span: cell.span,
                };
            }
            span = cell.span.start..cell.span.start;
        }
        Position { span, entry: None }
    }

    /// Puts `new` where [`Self::find`] found `key`. The caller keeps the digest.
    pub fn replace(&mut self, key: &[u8], at: Position, new: Option<Entry>) {
        let Some(suffix) = key.strip_prefix(self.prefix()) else {
            let mut entries = self.entries();
            entries.extend(new.map(|entry| (key.to_vec(), entry)));
            entries.sort_by(|a, b| a.0.cmp(&b.0));
            *self = Self::build(&entries, self.digest);
            return;
        };
        let mut cell = Vec::with_capacity(CELL_HEADER + suffix.len() + MAX_BODY);
        if let Some(entry) = &new {
            write_cell(suffix, entry, &mut cell);
        }
        // Doubling, as a vector would, wastes a third of the index.
        let size = self.bytes.len() - at.span.len() + cell.len();
        if size > self.bytes.capacity() {
            self.bytes
                .reserve_exact(size.next_multiple_of(256) - self.bytes.len());
        }
        self.bytes.splice(at.span, cell);
        if size < self.bytes.capacity() / 2 {
            self.bytes.shrink_to_fit();
        }
        if let Some(old) = at.entry {
            self.count -= 1;
            self.missing -= old.missing();
        }
        if let Some(new) = new {
            self.count_in(new);
        }
        if self.earliest_expiry.is_some()
            && at
                .entry
                .is_some_and(|old| old.expires_ms == self.earliest_expiry)
        {
            self.earliest_expiry = self
                .cells()
                .filter_map(|cell| cell.entry().expires_ms)
                .min();
        }
    }

    /// Visits the entries from `start` on, for as long as `visit` returns true. Says whether it always did.
    pub fn scan(&self, start: &[u8], visit: &mut impl FnMut(&[u8], Entry) -> bool) -> bool {
        let mut key = self.prefix().to_vec();
        self.cells().all(|cell| {
            key.truncate(self.prefix_len.into());
            key.extend_from_slice(cell.suffix);
            key.as_slice() < start || visit(&key, cell.entry())
        })
    }

    pub fn entries(&self) -> Vec<(PackedKey, Entry)> {
        let entry = |cell: Cell| ([self.prefix(), cell.suffix].concat(), cell.entry());
        self.cells().map(entry).collect()
    }

    fn from_parts(bytes: Vec<u8>, prefix_len: u16, digest: Digest) -> Self {
        let leaf = Self {
            bytes,
            prefix_len,
            ..Self::default()
        };
        let mut counts = Self::default();
        leaf.cells().for_each(|cell| counts.count_in(cell.entry()));
        Self {
            bytes: leaf.bytes,
            prefix_len,
            digest,
            ..counts
        }
    }

    fn count_in(&mut self, entry: Entry) {
        self.count += 1;
        self.missing += entry.missing();
        self.earliest_expiry = self
            .earliest_expiry
            .into_iter()
            .chain(entry.expires_ms)
            .min();
    }

    fn prefix(&self) -> &[u8] {
        &self.bytes[..self.prefix_len.into()]
    }

    fn cells(&self) -> impl Iterator<Item = Cell<'_>> {
        let mut end = usize::from(self.prefix_len);
        std::iter::from_fn(move || {
            let start = end;
            let (&[low, high, body_len], rest) = self.bytes[start..].split_first_chunk()?;
            let (suffix, rest) = rest.split_at(u16::from_le_bytes([low, high]).into());
            let body = &rest[..body_len.into()];
            end += CELL_HEADER + suffix.len() + body.len();
            Some(Cell {
                span: start..end,
                suffix,
                body,
            })
        })
    }
}

impl Cell<'_> {
    fn entry(&self) -> Entry {
        postcard::from_bytes(self.body).expect("a leaf holds only what write_cell wrote")
    }
}

fn write_cell(suffix: &[u8], entry: &Entry, out: &mut Vec<u8>) {
    let mut body = [0; MAX_BODY];
    let body = postcard::to_slice(entry, &mut body).expect("an entry has at most 90 bytes");
    out.extend((suffix.len() as u16).to_le_bytes());
    out.push(body.len() as u8);
    out.extend_from_slice(suffix);
    out.extend_from_slice(body);
}

pub fn shared_len(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}
