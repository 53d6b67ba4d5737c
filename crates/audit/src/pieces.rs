//! Cutting a trail's file into its batches, without a key. Damage hides only those that it touches.

use std::{
    fs::File,
    io::{self, Read as _},
};

use kedge_core::{
    ids::{NodeId, Nonce},
    wire,
};

use crate::{
    batch::{Header, PREFIX_BYTES},
    log,
};

/// More than a batch's length and header take.
pub const HEADER_BYTES: usize = 256;
const READ_BYTES: usize = 64 << 10;

pub struct Pieces {
    file: File,
    of: (NodeId, Nonce),
    /// How each header begins.
    mark: Vec<u8>,
    buffer: Vec<u8>,
    /// Where the next piece begins, in the buffer and in the file.
    at: usize,
    offset: u64,
    has_ended: bool,
}

pub struct Piece {
    pub offset: u64,
    pub bytes: Vec<u8>,
    /// If it begins as a batch of this chain. Not yet authenticated.
    pub header: Option<Header>,
    /// Whether it ends the file, and is shorter than it says. Then it may be being written.
    pub is_unfinished: bool,
}

impl Pieces {
    pub fn new(file: File, node: NodeId, chain: Nonce) -> Self {
        Self {
            file,
            of: (node, chain),
            mark: wire::encode(&node),
            buffer: Vec::new(),
            at: 0,
            offset: 0,
            has_ended: false,
        }
    }

    fn cut(&mut self) -> io::Result<Option<Piece>> {
        if self.fill(HEADER_BYTES)? == 0 {
            return Ok(None);
        }
        let (header, said) = (self.header_at(0), self.length_at(0));
        let most = said.filter(|_| header.is_some()).unwrap_or(READ_BYTES);
        let left = self.fill(most + HEADER_BYTES)?;
        let is_sound = header.is_some() && (left == most || self.header_at(most).is_some());
        let mut within = (1..most.min(left)).take_while(|_| !is_sound);
        let next = within.find(|it| self.header_at(*it).is_some());
        let size = next.unwrap_or(most.min(left));
        let piece = Piece {
            offset: self.offset,
            bytes: self.buffer[self.at..][..size].to_vec(),
            header,
            is_unfinished: size == left && (size < PREFIX_BYTES || said > Some(size)),
        };
        (self.at, self.offset) = (self.at + size, self.offset + size as u64);
        Ok(Some(piece))
    }

    /// Returns how many bytes there are to cut from. They are fewer than `wanted` only at the file's end.
    fn fill(&mut self, wanted: usize) -> io::Result<usize> {
        let left = self.buffer.len() - self.at;
        if left < wanted && !self.has_ended {
            if self.at > left {
                self.buffer.drain(..std::mem::take(&mut self.at));
            }
            let more = READ_BYTES.max(wanted - left);
            let mut file = (&self.file).take(more as u64);
            self.has_ended = file.read_to_end(&mut self.buffer)? < more;
        }
        Ok(self.buffer.len() - self.at)
    }

    fn length_at(&self, place: usize) -> Option<usize> {
        length_of(self.buffer.get(self.at + place..)?)
    }

    fn header_at(&self, place: usize) -> Option<Header> {
        self.length_at(place)?;
        let bytes = &self.buffer[self.at + place..];
        let header = bytes[PREFIX_BYTES..].starts_with(&self.mark);
        (header.then(|| Header::of(bytes))?).filter(|it| (it.node, it.chain) == self.of)
    }
}

/// Of the batch that these bytes begin, with its prefix. No text begins with so small a length.
pub fn length_of(bytes: &[u8]) -> Option<usize> {
    let length = u32::from_le_bytes(*bytes.first_chunk()?);
    let is_possible = (1..2 * log::CAPACITY).contains(&(length as usize));
    is_possible.then(|| PREFIX_BYTES + length as usize)
}

impl Iterator for Pieces {
    type Item = io::Result<Piece>;

    fn next(&mut self) -> Option<Self::Item> {
        self.cut().transpose()
    }
}
