//! The copies of other nodes' trails that this node has been handed. It has no key to them.
//!
//! Each is the start of its original, under the same name. `copy` changes one, and `shelf` shares their room.

mod copy;
mod shelf;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::SystemTime,
};

use kedge_core::{
    ids::NodeId,
    stewards::{Piece, Purpose},
};
use kedge_folder::{Folder, Subfolder, if_found};
use parking_lot::{Mutex, MutexGuard};

pub use self::shelf::HANDED_BYTES;
use self::{copy::Stored, shelf::Shelf};
use crate::listing::{Files, list, node_of};

/// In a node's data directory.
pub const HANDED_FOLDER: &str = "audit-of-others";
/// A file system serves syncs that wait together with one commit.
const SYNCS_AT_ONCE: usize = 32;

pub struct Handed {
    pub(crate) folder: Subfolder,
    shelf: Mutex<Shelf>,
    /// Whether every file's name is durable.
    has_synced_names: AtomicBool,
}

/// What the disk has now, for each piece of an offer.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Taken {
    pub lengths: Vec<u64>,
    /// The places of the checks that failed.
    pub differing: Vec<u32>,
}

impl Handed {
    pub fn new(folder: Subfolder) -> Self {
        Self {
            folder,
            shelf: Mutex::default(),
            has_synced_names: false.into(),
        }
    }

    pub fn nodes(&self) -> io::Result<BTreeSet<NodeId>> {
        Ok(self.shelf()?.trails().map(|it| it.0).collect())
    }

    /// Returns each trail's bytes on the disk. Copies that are complete will soon not be the only ones.
    pub fn begin_export(&self, now: SystemTime) -> io::Result<BTreeMap<NodeId, u64>> {
        let mut shelf = self.shelf()?;
        shelf.set(if_found(self.folder.open())?.map_or(Ok(Files::new()), |it| list(&it))?);
        shelf.note_export(now);
        Ok(shelf.trails().collect())
    }

    pub(crate) fn of(&self, is_wanted: impl Fn(&NodeId) -> bool) -> io::Result<Files> {
        let shelf = self.shelf()?;
        let wanted = shelf.files().iter().filter(|it| is_wanted(&it.1.node));
        Ok(wanted.map(|(name, it)| (name.clone(), *it)).collect())
    }

    /// Stores these nodes' offers together, with one sync for each file. It takes no piece that would leave a hole.
    pub fn take(
        &self,
        offers: &[(NodeId, &[Piece])],
        free_bytes: Option<u64>,
        now: SystemTime,
    ) -> Vec<io::Result<Taken>> {
        self.take_all(offers, free_bytes, now)
            .unwrap_or_else(|error| offers.iter().map(|_| Err(again(&error))).collect())
    }

    fn take_all(
        &self,
        offers: &[(NodeId, &[Piece])],
        free_bytes: Option<u64>,
        now: SystemTime,
    ) -> io::Result<Vec<io::Result<Taken>>> {
        if offers.iter().all(|it| it.1.is_empty()) {
            return Ok(offers.iter().map(|_| Ok(Taken::default())).collect());
        }
        let folder = match if_found(self.folder.open())? {
            Some(folder) if self.has_synced_names.load(SeqCst) => folder,
            _ => self.folder.make()?,
        };
        let (mut by_file, mut verdicts) = (BTreeMap::<&str, Vec<&Piece>>::new(), Vec::new());
        let mut shelf = self.shelf()?;
        shelf.review(&folder, free_bytes, now)?;
        let room = shelf.room(free_bytes);
        for &(sender, pieces) in offers {
            verdicts.push(pieces.iter().try_for_each(|piece| {
                let node = node_of(&piece.name).filter(|it| may_send(sender, *it, piece));
                let is_admitted = shelf.admit(node.ok_or(io::ErrorKind::InvalidData)?, piece, room);
                if !is_admitted && piece.purpose != Purpose::Refill {
                    let why = "their room is used up, and none of them is known to be exported";
                    return Err(io::Error::new(io::ErrorKind::StorageFull, why));
                }
                (by_file.entry(&piece.name).or_default()).extend(is_admitted.then_some(piece));
                Ok(())
            }));
        }
        drop(shelf);

        let stored = store_all(&folder, by_file);
        let mut shelf = self.shelf()?;
        for (name, outcome) in &stored {
            match outcome {
                Ok(it) => shelf.note(name, it.bytes, it.has_changed.then_some(now)),
                Err(_) => shelf.doubt(),
            }
        }
        drop(shelf);
        if (stored.values()).any(|it| it.as_ref().map_or(true, |it| it.is_new)) {
            self.has_synced_names.store(false, SeqCst);
        }
        if !self.has_synced_names.load(SeqCst) {
            folder.sync()?;
            self.has_synced_names.store(true, SeqCst);
        }
        let answer = |(&(_, pieces), verdict): (&(_, &[Piece]), io::Result<()>)| {
            verdict?;
            let mut taken = Taken::default();
            for (place, piece) in (0..).zip(pieces) {
                let file = stored[&*piece.name].as_ref().map_err(again)?;
                taken.lengths.push(file.bytes);
                (taken.differing).extend(file.fails(piece).then_some(place));
            }
            Ok(taken)
        };
        Ok(offers.iter().zip(verdicts).map(answer).collect())
    }

    fn shelf(&self) -> io::Result<MutexGuard<'_, Shelf>> {
        let mut shelf = self.shelf.lock();
        if !shelf.is_listed() {
            let folder = if_found(self.folder.open())?;
            let files = folder.map_or(Ok(Files::new()), |folder| {
                for name in list(&folder)?.keys() {
                    // A copy that can't be cut is still read, and mended at its next check.
                    _ = copy::cut_zeros(&folder, name);
                }
                list(&folder)
            });
            shelf.set(files?);
        }
        Ok(shelf)
    }
}

/// Only its own node can tell that a file's bytes are right, or needless.
fn may_send(sender: NodeId, owner: NodeId, piece: &Piece) -> bool {
    match piece.purpose {
        Purpose::Append | Purpose::Refill | Purpose::Check { .. } => true,
        Purpose::Mend | Purpose::Remove => sender == owner,
    }
}

fn store_all<'a>(
    folder: &Folder,
    by_file: BTreeMap<&'a str, Vec<&Piece>>,
) -> BTreeMap<&'a str, io::Result<Stored>> {
    let helpers = 1..by_file.len().min(SYNCS_AT_ONCE);
    let (due, stored) = (Mutex::new(by_file), Mutex::new(BTreeMap::new()));
    let next = || due.lock().pop_first();
    let work = || {
        while let Some((name, pieces)) = next() {
            let outcome = copy::store(folder, name, &pieces);
            stored.lock().insert(name, outcome);
        }
    };
    thread::scope(|scope| {
        // The others do the work of one that can't be started.
        helpers.for_each(|_| _ = thread::Builder::new().spawn_scoped(scope, work));
        work();
    });
    stored.into_inner()
}

fn again(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}
