//! A few dozen neighbouring entries, packed into one allocation.

use std::ops::Range;

use bytes::Bytes;
use kedge_core::{format::since_2, log::Digest};
use serde::{Deserialize, Serialize};

use super::{
    cell::{self, Cell},
    ends::Firsts,
    entry::{Entry, PackedKey},
};

/// Larger leaves save little more memory, and each lookup walks through one.
pub const MAX_BYTES: usize = 3072;

#[derive(Default)]
pub struct Leaf {
    /// The prefix that all keys share, the tail that they share, and then a cell for each entry.
    bytes: Vec<u8>,
    prefix_len: u16,
    tail_len: u16,
    pub count: u32,
    /// How many values have no place.
    pub missing: u32,
    pub firsts: Firsts,
    pub digest: Digest,
}

/// A leaf in a checkpoint.
#[derive(Serialize, Deserialize)]
pub struct SavedLeaf {
    pub bound: PackedKey,
    pub bytes: Bytes,
    prefix_len: u16,
    digest: Digest,
    /// `None` if the cells are format 1's.
    #[serde(with = "since_2")]
    tail_len: Option<u16>,
}

/// Where a key is, or would go.
pub struct Position {
    span: Range<usize>,
    pub entry: Option<Entry>,
}

impl Leaf {
    /// The entries are in order.
    pub fn build(entries: &[(PackedKey, Entry)], digest: Digest) -> Self {
        let (prefix, tail) = shared_ends(entries);
        let (mut bytes, mut counts) = (Vec::with_capacity(MAX_BYTES), Self::default());
        bytes.extend(prefix.iter().chain(tail));
        for (key, entry) in entries {
            let middle = &key[prefix.len()..key.len() - tail.len()];
            cell::write(middle, entry, &mut bytes);
            counts.count_in(key, entry);
        }
        Self {
            bytes: bytes.as_slice().into(),
            prefix_len: prefix.len() as u16,
            tail_len: tail.len() as u16,
            digest,
            ..counts
        }
    }

    /// Shows `visit` each entry.
    pub fn load(saved: &SavedLeaf, visit: impl FnMut(&[u8], &Entry)) -> Self {
        let mut bytes = saved.bytes.to_vec();
        if saved.tail_len.is_none() {
            bytes.truncate(saved.prefix_len.into());
            cell::from_format_1(&saved.bytes[saved.prefix_len.into()..], &mut bytes);
        }
        let leaf = Self {
            bytes,
            prefix_len: saved.prefix_len,
            tail_len: saved.tail_len.unwrap_or(0),
            digest: saved.digest,
            ..Self::default()
        };
        let counts = leaf.counts(visit);
        Self {
            count: counts.count,
            missing: counts.missing,
            firsts: counts.firsts,
            ..leaf
        }
    }

    /// In format 1, if that can hold every entry.
    pub fn save(&self, bound: &[u8]) -> SavedLeaf {
        let mut old = self.prefix().to_vec();
        let is_old = (self.cells()).all(|(_, cell)| cell.to_format_1(self.tail(), &mut old));
        SavedLeaf {
            bound: bound.to_vec(),
            bytes: if is_old { old } else { self.bytes.clone() }.into(),
            prefix_len: self.prefix_len,
            digest: self.digest,
            tail_len: (!is_old).then_some(self.tail_len),
        }
    }

    /// † An earlier release would take a place in doubt for none, and remove the segment that has the value.
    pub fn save_undoubted(&self, bound: &[u8]) -> SavedLeaf {
        if self.missing == 0 {
            return self.save(bound);
        }
        let mut entries = self.entries();
        let places = entries.iter_mut().flat_map(|(_, it)| &mut it.places);
        places.for_each(|place| *place = place.undoubted());
        Self::build(&entries, self.digest).save(bound)
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_too_large(&self) -> bool {
        self.size() > MAX_BYTES && self.count > 1
    }

    pub fn find(&self, key: &[u8]) -> Position {
        let (span, cell) = self.find_cell(key);
        let entry = cell.map(|cell| cell.entry());
        Position { span, entry }
    }

    /// Where the key's cell is, or would go.
    pub fn find_cell(&self, key: &[u8]) -> (Range<usize>, Option<Cell<'_>>) {
        let (end, tail) = (self.bytes.len(), self.tail());
        let mut cells = &self.bytes[usize::from(self.prefix_len + self.tail_len)..];
        let Some(rest) = key.strip_prefix(self.prefix()) else {
            return (end..end, None);
        };
        let mut found = None;
        while let Some((cell, later)) = Cell::read(cells) {
            // Keys differ early, where comparing byte by byte beats a call to memcmp.
            let is_below = match cell.middle.iter().zip(rest).find(|(a, b)| a != b) {
                Some((held, wanted)) => held < wanted,
                None => rest
                    .get(cell.middle.len()..)
                    .is_some_and(|rest| tail < rest),
            };
            if !is_below {
                found = (rest.strip_suffix(tail) == Some(cell.middle)).then_some((cell, later));
                break;
            }
            cells = later;
        }
        let after = found.as_ref().map_or(cells, |(_, later)| later);
        let span = end - cells.len()..end - after.len();
        (span, found.map(|(cell, _)| cell))
    }

    /// Puts `new` where [`Self::find`] found `key`. The caller keeps the digest.
    pub fn replace(&mut self, key: &[u8], at: Position, new: Option<&Entry>) {
        let rest = key.strip_prefix(self.prefix());
        let Some(middle) = rest.and_then(|rest| rest.strip_suffix(self.tail())) else {
            let mut entries = self.entries();
            entries.extend(new.map(|entry| (key.to_vec(), entry.clone())));
            entries.sort_by(|a, b| a.0.cmp(&b.0));
            *self = Self::build(&entries, self.digest);
            return;
        };
        let mut cell = Vec::with_capacity(middle.len() + at.span.len() + 96);
        if let Some(entry) = new {
            cell::write(middle, entry, &mut cell);
        }
        self.replace_cell(at.span, &cell);
        if let Some(old) = &at.entry {
            self.count -= 1;
            self.missing -= old.missing();
        }
        if let Some(new) = new {
            self.count_in(key, new);
        }
        if at.entry.is_some_and(|old| self.firsts.rests_on(key, &old)) {
            self.firsts = self.counts(|_, _| {}).firsts;
        }
    }

    /// The caller keeps the counts.
    pub fn replace_cell(&mut self, span: Range<usize>, cell: &[u8]) {
        // Doubling, as a vector would, wastes a third of the index.
        let size = self.bytes.len() - span.len() + cell.len();
        if size > self.bytes.capacity() {
            self.bytes
                .reserve_exact(size.next_multiple_of(256) - self.bytes.len());
        }
        let (after, cell_end) = (span.end..self.bytes.len(), span.start + cell.len());
        if cell_end != after.start {
            self.bytes.resize(size.max(after.end), 0);
            self.bytes.copy_within(after, cell_end);
            self.bytes.truncate(size);
        }
        self.bytes[span.start..cell_end].copy_from_slice(cell);
        if size < self.bytes.capacity() / 2 {
            self.bytes.shrink_to_fit();
        }
    }

    /// Visits the entries from `start` on, for as long as `visit` returns true. Says whether it always did.
    pub fn scan(&self, start: &[u8], visit: &mut impl FnMut(&[u8], Entry) -> bool) -> bool {
        let mut key = self.prefix().to_vec();
        self.cells().all(|(_, cell)| {
            key.truncate(self.prefix_len.into());
            key.extend_from_slice(cell.middle);
            key.extend_from_slice(self.tail());
            key.as_slice() < start || visit(&key, cell.entry())
        })
    }

    pub fn entries(&self) -> Vec<(PackedKey, Entry)> {
        let key = |cell: &Cell| [self.prefix(), cell.middle, self.tail()].concat();
        let entry = |(_, cell)| (key(&cell), cell.entry());
        self.cells().map(entry).collect()
    }

    fn counts(&self, mut visit: impl FnMut(&[u8], &Entry)) -> Self {
        let mut counts = Self::default();
        self.scan(&[], &mut |key, entry| {
            counts.count_in(key, &entry);
            visit(key, &entry);
            true
        });
        counts
    }

    fn count_in(&mut self, key: &[u8], entry: &Entry) {
        self.count += 1;
        self.missing += entry.missing();
        self.firsts.add(key, entry);
    }

    fn prefix(&self) -> &[u8] {
        &self.bytes[..self.prefix_len.into()]
    }

    fn tail(&self) -> &[u8] {
        &self.bytes[self.prefix_len.into()..][..self.tail_len.into()]
    }

    fn cells(&self) -> impl Iterator<Item = (Range<usize>, Cell<'_>)> {
        let mut end = usize::from(self.prefix_len + self.tail_len);
        std::iter::from_fn(move || {
            let (start, (cell, rest)) = (end, Cell::read(&self.bytes[end..])?);
            end = self.bytes.len() - rest.len();
            Some((start..end, cell))
        })
    }
}

pub fn shared_len(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// What all keys start with, and what the rest of each ends with.
fn shared_ends(entries: &[(PackedKey, Entry)]) -> (&[u8], &[u8]) {
    let [(first, _), .., (last, _)] = entries else {
        return (&[], &[]);
    };
    let (prefix, rest) = first.split_at(shared_len(first, last));
    let shared = |(key, _): &(PackedKey, Entry)| {
        let backwards = key[prefix.len()..].iter().rev().zip(rest.iter().rev());
        backwards.take_while(|(a, b)| a == b).count()
    };
    let tail_len = entries.iter().map(shared).min().unwrap_or(0);
    (prefix, &rest[rest.len() - tail_len..])
}
