//! The copies of other nodes' trails that this node has been handed. It has no key to them.
//!
//! Each is the start of its original, under the same name. When their room is used up, the oldest go.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Seek as _, SeekFrom, Write as _},
    time::{Duration, SystemTime},
};

use kedge_core::{audit::Piece, ids::NodeId, wire};
use kedge_folder::{Folder, Subfolder, if_found};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::{deposits, files::Name};

/// In a node's data directory.
pub const HANDED_FOLDER: &str = "audit-of-others";
pub const HANDED_BYTES: u64 = 4 << 30;
/// The store needs the rest of the room that they could have.
const SHARE_OF_DISK: u64 = 4;
/// What a file counts for at the least, which bounds their number.
const LEAST_BYTES: u64 = 256 << 10;
/// A file that may still grow would only be handed over again.
const KEPT_FOR: Duration = Duration::from_secs(60);

pub struct Handed {
    pub(crate) folder: Subfolder,
    /// By name, once the folder has been read.
    files: Mutex<Option<Files>>,
}

type Files = BTreeMap<String, Held>;

struct Held {
    node: NodeId,
    bytes: u64,
    written: SystemTime,
}

impl Handed {
    pub fn new(folder: Subfolder) -> Self {
        let files = Mutex::default();
        Self { folder, files }
    }

    pub fn nodes(&self) -> io::Result<BTreeSet<NodeId>> {
        Ok(self.files()?.values().map(|it| it.node).collect())
    }

    /// The names and lengths of these nodes' files.
    pub(crate) fn of(&self, is_wanted: impl Fn(&NodeId) -> bool) -> io::Result<Vec<(String, u64)>> {
        let files = self.files()?;
        let wanted = files.iter().filter(|it| is_wanted(&it.1.node));
        Ok(wanted.map(|(name, it)| (name.clone(), it.bytes)).collect())
    }

    /// Returns how much of each piece's file is on the disk now. It takes no piece that would leave a hole.
    pub fn take(&self, pieces: &[Piece], free_bytes: Option<u64>) -> io::Result<Vec<u64>> {
        let folder = self.folder.make()?;
        self.make_room(&folder, free_bytes)?;
        let (mut lengths, mut has_new) = (Vec::new(), false);
        for piece in pieces {
            let node = node_of(&piece.name).ok_or(io::ErrorKind::InvalidData)?;
            let bytes = store(&folder, piece)?;
            lengths.push(bytes);
            if bytes > 0 {
                let written = SystemTime::now();
                let held = Held {
                    node,
                    bytes,
                    written,
                };
                self.files()?.insert(piece.name.clone(), held);
            }
            has_new |= piece.offset == 0;
        }
        if has_new {
            folder.sync()?;
        }
        Ok(lengths)
    }

    fn make_room(&self, folder: &Folder, free_bytes: Option<u64>) -> io::Result<()> {
        let (mut files, weight) = (self.files()?, |it: &Held| it.bytes.max(LEAST_BYTES));
        let shared = free_bytes.map_or(u64::MAX, |free| {
            files.values().fold(free, |sum, it| sum + it.bytes) / SHARE_OF_DISK
        });
        let mut used: u64 = files.values().map(weight).sum();
        while used + LEAST_BYTES > shared.min(HANDED_BYTES) {
            let oldest = files.iter().min_by_key(|it| it.1.written);
            let is_old = |it: &Held| it.written.elapsed().map_or(true, |it| it > KEPT_FOR);
            let (name, held) =
                (oldest.filter(|it| is_old(it.1))).ok_or(io::ErrorKind::StorageFull)?;
            folder.remove(name)?;
            used -= weight(held);
            let name = name.clone();
            files.remove(&name);
        }
        Ok(())
    }

    fn files(&self) -> io::Result<MappedMutexGuard<'_, Files>> {
        let mut files = self.files.lock();
        if files.is_none() {
            *files = Some(if_found(self.folder.open())?.map_or(Ok(Files::new()), |it| list(&it))?);
        }
        Ok(MutexGuard::map(files, |it| it.get_or_insert_default()))
    }
}

/// The names and lengths of one node's files.
pub(crate) fn own(folder: &Subfolder, node: NodeId) -> io::Result<Vec<(String, u64)>> {
    let files = if_found(folder.open())?.map_or(Ok(Files::new()), |it| list(&it))?;
    let own = files.into_iter().filter(|it| it.1.node == node);
    Ok(own.map(|(name, it)| (name, it.bytes)).collect())
}

fn list(folder: &Folder) -> io::Result<Files> {
    let mut files = Files::new();
    for name in folder.names()? {
        if let Some(node) = node_of(&name)
            && let Some(about) = if_found(folder.file(&name).and_then(|it| it.metadata()))?
        {
            let (bytes, written) = (about.len(), about.modified()?);
            let held = Held {
                node,
                bytes,
                written,
            };
            files.insert(name, held);
        }
    }
    Ok(files)
}

/// `None` for a name that no node gives to a file of its trail.
fn node_of(name: &str) -> Option<NodeId> {
    let batches = Name::parse(name.as_ref()).filter(|it| it.to_string() == name);
    batches
        .map(|it| it.node)
        .or_else(|| deposits::node_of(name))
}

fn store(folder: &Folder, piece: &Piece) -> io::Result<u64> {
    let Some(name) = Name::parse(piece.name.as_ref()) else {
        let deposit = wire::decode(&piece.bytes).ok();
        let deposit = deposit.filter(|it| deposits::name_of(it) == piece.name);
        deposits::keep(folder, &[deposit.ok_or(io::ErrorKind::InvalidData)?])?;
        return Ok(piece.bytes.len() as u64);
    };
    let start = if_found(name.open_in(folder).and_then(|it| name.start_of(&it)))?;
    let known = (start.flatten()).map(|start| folder.marked_file(&piece.name, &start));
    let mut file = match known.transpose()?.flatten() {
        Some(file) => file,
        None if piece.offset == 0 => folder.create(&piece.name)?,
        None => return Ok(0),
    };
    let held = file.seek(SeekFrom::End(0))?;
    let repeated = held.checked_sub(piece.offset);
    let new = repeated.and_then(|it| piece.bytes.get(it as usize..));
    file.write_all(new.unwrap_or_default())?;
    // Its sender's disk may be gone as soon as it has the answer.
    file.sync_data()?;
    file.stream_position()
}
