//! Copying the part of a trail that a reader has yet to see, still sealed, from its node to a folder.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{File, OpenOptions},
    io::{self, BufReader, Read, Seek, Write},
    path::Path,
};

use kedge_core::{audit::AuditHead, ids::Nonce, wire};
use kedge_folder::{Folder, if_found};
use serde::{Deserialize, Serialize};

use crate::{
    batch::{Header, PREFIX_BYTES},
    files::Name,
    log,
};

const PIECE_BYTES: u64 = 4 << 20;
/// More than a batch's length and header take.
const HEADER_BYTES: u64 = 256;

/// What a reader has of one node's trail.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Seen {
    /// How far each chain was read.
    pub chains: BTreeMap<Nonce, AuditHead>,
    /// Of the kept files that the node still has. Those never change.
    pub kept: BTreeSet<Nonce>,
}

/// The node's side. Each item is a file's name and its next bytes.
pub struct Unseen {
    seen: Seen,
    /// These bytes leave the node unchecked, so they must come from its own files.
    folder: Option<Folder>,
    files: std::vec::IntoIter<Name>,
    current: Option<(Name, BufReader<File>)>,
}

impl Unseen {
    pub fn new(folder: &Path, seen: Seen) -> io::Result<Self> {
        let folder = if_found(Folder::open_within(folder))?;
        let names = folder.as_ref().map(Folder::names).transpose()?;
        let names = names.iter().flatten();
        let mut files = Vec::from_iter(names.filter_map(|it| Name::parse(it.as_ref())));
        files.sort();
        let is_passed = |name: &Name, next: Option<&Name>| {
            let read = seen.chains.get(&name.chain).map_or(0, |head| head.batches);
            next.is_some_and(|next| next.chain == name.chain && next.first_batch <= read)
        };
        let unread = (0..files.len()).filter(|&at| !is_passed(&files[at], files.get(at + 1)));
        let files = Vec::from_iter(unread.map(|at| files[at])).into_iter();
        Ok(Self {
            seen,
            folder,
            files,
            current: None,
        })
    }

    fn open(&self, name: Name, folder: &Folder) -> io::Result<BufReader<File>> {
        let mut file = BufReader::new(folder.file(&name.to_string())?);
        // † A hard link looks like any file, and may lead to the platform's key.
        let is_own = begins_a_trail(&mut file, name)?;
        if !is_own || (name.is_kept && self.seen.kept.contains(&name.chain)) {
            file.seek(io::SeekFrom::End(0))?;
        }
        while let Some(head) = self.seen.chains.get(&name.chain) {
            let start = peek(&mut file)?;
            let is_seen = |it: Header| it.number < head.batches || it.first_record < head.records;
            let Some(length) = start
                .first_chunk()
                .filter(|_| Header::of(&start).is_some_and(is_seen))
            else {
                break;
            };
            file.seek_relative(PREFIX_BYTES as i64 + i64::from(u32::from_le_bytes(*length)))?;
        }
        Ok(file)
    }

    fn piece(&mut self) -> io::Result<Option<Vec<u8>>> {
        while self.current.is_none() {
            let Some((name, folder)) = self.files.next().zip(self.folder.as_ref()) else {
                return Ok(None);
            };
            self.current = match self.open(name, folder) {
                // It was thinned since. What that took shows as missing.
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                file => Some((name, file?)),
            };
        }
        let (name, file) = self.current.as_mut().expect("the loop has found one");
        let mut piece = wire::encode(&name.to_string());
        if (file.take(PIECE_BYTES).read_to_end(&mut piece)? as u64) < PIECE_BYTES {
            self.current = None;
        }
        Ok(Some(piece))
    }
}

/// Whoever plants a file picks its name, and can guess how a text begins. But no text begins with so small a length.
fn begins_a_trail(file: &mut BufReader<File>, name: Name) -> io::Result<bool> {
    let is_named = |start: &[u8]| {
        Header::of(start).is_some_and(|it| (it.node, it.chain) == (name.node, name.chain))
    };
    let first = peek(file)?;
    let length = first.first_chunk().map(|it| u32::from_le_bytes(*it));
    let Some(length) = length.filter(|it| (*it as usize) < 2 * log::CAPACITY) else {
        return Ok(false);
    };
    // The first header may be damaged.
    file.seek_relative(PREFIX_BYTES as i64 + i64::from(length))?;
    let second = peek(file)?;
    file.rewind()?;
    Ok(is_named(&first) || is_named(&second))
}

/// Enough for the header of the batch that comes next.
fn peek(file: &mut BufReader<File>) -> io::Result<Vec<u8>> {
    let mut start = Vec::new();
    let read = file.take(HEADER_BYTES).read_to_end(&mut start)? as i64;
    file.seek_relative(-read)?;
    Ok(start)
}

impl Iterator for Unseen {
    type Item = io::Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.piece().transpose()
    }
}

/// The reader's side: adds a piece to its file in `folder`, and returns that file's name.
pub fn spool(folder: &Path, piece: &[u8]) -> io::Result<Name> {
    let (name, bytes): (&str, _) = wire::decode_prefix(piece).map_err(io::Error::other)?;
    let name = Name::parse(name.as_ref()).ok_or(io::ErrorKind::InvalidData)?;
    let path = folder.join(name.to_string());
    (OpenOptions::new().append(true).create(true).open(path)?).write_all(bytes)?;
    Ok(name)
}
