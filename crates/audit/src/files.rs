//! The trail's files: their names, and the authentic batches in them.

use std::{
    collections::BTreeSet,
    fmt,
    fs::{File, Metadata},
    io::{self, Read as _},
    ops::Range,
    path::Path,
};

use kedge_core::{
    audit::{AuditHead, AuditKey},
    ids::{NodeId, Nonce},
    wire,
};

use kedge_folder::{Folder, if_found};

use crate::{
    Record,
    batch::{Header, PREFIX_BYTES},
    pieces::{HEADER_BYTES, Pieces, length_of},
    reach::Reach,
};

/// A chain's files sort in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    pub node: NodeId,
    /// If so, it is a chain by itself, and each of its batches is a [`kept::Remnant`].
    pub is_kept: bool,
    pub chain: Nonce,
    pub first_batch: u64,
}

/// Each batch's offset, and the batch unless it is damaged.
///
/// Half a batch at the end is no damage in itself, since it may be being written. If it was whole
/// once, the next file or the registry's head shows the gap.
pub struct Batches {
    pieces: Pieces,
    keys: Vec<AuditKey>,
    /// A stretch of damage is told once.
    is_in_damage: bool,
}

pub type Numbered<'a> = Vec<(u64, Record<'a>)>;

pub struct Batch {
    pub header: Header,
    pub head: AuditHead,
    /// Its records, and from format 5 on its [`Reach`].
    pub plain: Vec<u8>,
    /// In its file.
    pub bytes: u64,
    /// The place of the key that opened it.
    pub key: usize,
}

/// The trail files that are directly in `folder`. A link or a pipe is none.
pub fn list(folder: &Folder) -> io::Result<Vec<(Name, Metadata)>> {
    let mut files = Vec::new();
    for name in folder
        .names()?
        .iter()
        .filter_map(|it| Name::parse(it.as_ref()))
    {
        let about = if_found(name.open_in(folder).and_then(|it| it.metadata()))?;
        files.extend(about.map(|about| (name, about)));
    }
    Ok(files)
}

impl Name {
    /// For a file that starts with this batch.
    pub fn of(first: &Header) -> Self {
        Self {
            node: first.node,
            is_kept: false,
            chain: first.chain,
            first_batch: first.number,
        }
    }

    pub(crate) fn open_in(&self, folder: &Folder) -> io::Result<File> {
        folder.file(&self.to_string())
    }

    /// The file's first bytes, if they begin a batch of this chain.
    pub(crate) fn start_of(&self, file: &File) -> io::Result<Option<Vec<u8>>> {
        let mut start = Vec::new();
        file.take(HEADER_BYTES as u64).read_to_end(&mut start)?;
        let is_own =
            Header::of(&start).is_some_and(|it| (it.node, it.chain) == (self.node, self.chain));
        Ok((is_own && length_of(&start).is_some()).then_some(start))
    }

    pub(crate) fn parse(path: &Path) -> Option<Self> {
        let stem = path.file_name()?.to_str()?.strip_suffix(".audit")?;
        let kept = stem.strip_suffix(".kept");
        let (node, rest) = kept.unwrap_or(stem).split_once('-')?;
        let (chain, first_batch) = rest.split_once('-')?;
        Some(Self {
            node: node.parse().ok()?,
            is_kept: kept.is_some(),
            chain: chain.parse().ok()?,
            first_batch: first_batch.parse().ok()?,
        })
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.is_kept { ".kept" } else { "" };
        let Self { node, chain, .. } = self;
        write!(f, "{node}-{chain}-{:012}{kind}.audit", self.first_batch)
    }
}

impl Batches {
    pub fn new(file: File, name: Name, keys: &[AuditKey]) -> Self {
        Self {
            pieces: Pieces::new(file, name.node, name.chain),
            keys: match name.is_kept {
                true => keys.iter().map(kept_key).collect(),
                false => keys.to_vec(),
            },
            is_in_damage: false,
        }
    }

    /// The generations that its first batches name, of those that no key opens. A file has one, unless it is damaged.
    pub fn unopened(mut self) -> io::Result<BTreeSet<u32>> {
        const BATCHES_TRIED: usize = 3;
        let (mut generations, mut tried) = (BTreeSet::new(), 0);
        while tried < BATCHES_TRIED
            && let Some(piece) = self.pieces.next().transpose()?
        {
            if let Some(header) = piece.header.filter(|_| !piece.is_unfinished) {
                let generation = header.generation;
                if self.authentic(header, &piece.bytes).is_some() {
                    return Ok(BTreeSet::new());
                }
                generations.insert(generation);
                tried += 1;
            }
        }
        Ok(generations)
    }

    fn read(&mut self) -> io::Result<Option<(u64, Option<Batch>)>> {
        while let Some(piece) = self.pieces.next().transpose()? {
            let goes_on = self.is_in_damage && piece.header.is_none();
            if !piece.is_unfinished && !goes_on {
                let batch = piece.header.and_then(|it| self.authentic(it, &piece.bytes));
                self.is_in_damage = batch.is_none();
                return Ok(Some((piece.offset, batch)));
            }
        }
        Ok(None)
    }

    fn authentic(&self, header: Header, bytes: &[u8]) -> Option<Batch> {
        let length = u32::try_from(bytes.len().checked_sub(PREFIX_BYTES)?).ok()?;
        let is_whole = bytes.starts_with(&length.to_le_bytes());
        let keys = self.keys.iter().enumerate().rev();
        let mut keys = keys.filter(|(_, key)| is_whole && key.generation == header.generation);
        let (key, plain) = keys.find_map(|(at, key)| Some((at, header.open(bytes, key)?)))?;
        Some(Batch {
            key,
            plain,
            head: header.head(bytes),
            bytes: bytes.len() as u64,
            header,
        })
    }
}

impl Iterator for Batches {
    type Item = io::Result<(u64, Option<Batch>)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().transpose()
    }
}

impl Batch {
    /// Of its records, and of those that were dropped after them.
    pub fn numbers(&self) -> Range<u64> {
        self.header.first_record + 1..self.head.records + 1
    }

    pub fn reach(&self) -> Option<Reach> {
        self.contents()?.1
    }

    pub fn contents(&self) -> Option<(Numbered<'_>, Option<Reach>)> {
        let mut rest = &self.plain[..];
        let next = |number| {
            let record;
            (record, rest) = wire::decode_prefix(rest).ok()?;
            Some((number, record))
        };
        let numbers = self.numbers().take(self.header.records as usize);
        let records = numbers.map(next).collect::<Option<_>>()?;
        Some((records, wire::decode(rest).ok()))
    }
}

/// So that neither kind of file opens under the other's name.
pub fn kept_key(key: &AuditKey) -> AuditKey {
    AuditKey {
        generation: key.generation,
        key: key.key.subkey("kept", &[]),
    }
}
