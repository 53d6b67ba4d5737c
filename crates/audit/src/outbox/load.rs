//! The pieces that go to a steward at one time.

use std::{fs::File, io, ops::Range};

use kedge_core::{
    format::Format,
    ids::{Hash, IncarnationId, NodeId},
    stewards::{Piece, Purpose},
};

use crate::listing::{CHECK_BYTES, read};

/// At once.
const MAX_PIECES: usize = 256;
/// Checking so many bytes counts as sending one.
const CHECKED_PER_BYTE: u64 = 8;

pub struct Delivery<'a> {
    pub steward: (IncarnationId, NodeId),
    pub format: Format,
    /// Such a node hands its trail over itself.
    pub is_present: &'a dyn Fn(&NodeId) -> bool,
    pub piece_bytes: u64,
    /// Of all pieces, but for the last.
    pub most_bytes: u64,
}

/// A piece without its bytes.
pub struct Sent {
    pub(super) name: String,
    pub(super) range: Range<u64>,
    pub(super) purpose: Purpose,
}

/// The next pieces, in the making.
pub struct Load<'a> {
    pub delivery: &'a Delivery<'a>,
    pub pieces: Vec<Piece>,
    bytes: u64,
    /// Whether it does more than ask for lengths.
    pub has_work: bool,
}

impl Sent {
    pub fn of(piece: &Piece) -> Self {
        let end = match piece.purpose {
            Purpose::Check { end, .. } => end,
            _ => piece.offset + piece.bytes.len() as u64,
        };
        Self {
            name: piece.name.clone(),
            range: piece.offset..end,
            purpose: piece.purpose,
        }
    }

    /// What it counts for against [`Delivery::most_bytes`].
    pub fn weight(&self) -> u64 {
        let bytes = self.range.end - self.range.start;
        match self.purpose {
            Purpose::Check { .. } => bytes / CHECKED_PER_BYTE,
            _ => bytes,
        }
    }
}

impl<'a> Load<'a> {
    pub fn new(delivery: &'a Delivery<'a>) -> Self {
        Self {
            delivery,
            pieces: Vec::new(),
            bytes: 0,
            has_work: false,
        }
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= self.delivery.most_bytes || self.pieces.len() >= MAX_PIECES
    }

    pub fn add(&mut self, name: &str, offset: u64, bytes: Vec<u8>, purpose: Purpose) {
        let piece = Piece {
            name: name.into(),
            offset,
            bytes: bytes.into(),
            purpose,
        };
        self.bytes += Sent::of(&piece).weight();
        self.pieces.push(piece);
    }

    pub fn add_bytes(
        &mut self,
        name: &str,
        file: &File,
        ranges: impl IntoIterator<Item = Range<u64>>,
        purpose: Purpose,
    ) -> io::Result<()> {
        let size = self.delivery.piece_bytes.min(self.delivery.most_bytes);
        self.add_each(name, file, parts(ranges, size), |_, bytes| (bytes, purpose))
    }

    pub fn add_checks(
        &mut self,
        name: &str,
        file: &File,
        ranges: Vec<Range<u64>>,
    ) -> io::Result<()> {
        self.add_each(name, file, parts(ranges, CHECK_BYTES), |end, bytes| {
            let hash = Hash::of_bytes(&bytes);
            (Vec::new(), Purpose::Check { end, hash })
        })
    }

    fn add_each(
        &mut self,
        name: &str,
        file: &File,
        ranges: impl Iterator<Item = Range<u64>>,
        content: impl Fn(u64, Vec<u8>) -> (Vec<u8>, Purpose),
    ) -> io::Result<()> {
        for range in ranges {
            if self.is_full() {
                break;
            }
            let (bytes, purpose) = content(range.end, read(file, &range)?);
            self.add(name, range.start, bytes, purpose);
            self.has_work = true;
        }
        Ok(())
    }
}

fn parts(
    ranges: impl IntoIterator<Item = Range<u64>>,
    size: u64,
) -> impl Iterator<Item = Range<u64>> {
    ranges.into_iter().flat_map(move |range| {
        let end = range.end;
        (range.step_by(size as usize)).map(move |start| start..end.min(start + size))
    })
}
