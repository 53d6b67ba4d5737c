//! A [`Disk`] in memory, with the powers of a hostile host, for tests and the simulator.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use kedge_store::{Disk, File};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Share it through an `Arc`. `clone` makes an independent copy, as a host copying the folder would.
#[derive(Default)]
pub struct MemDisk {
    folder: Mutex<Folder>,
    /// By label. Faults leave it alone, and a clone goes without.
    aside: Mutex<BTreeMap<String, Files>>,
    full: Arc<AtomicBool>,
    is_unlistable: AtomicBool,
    cold: Cold,
    faults: Arc<Mutex<Faults>>,
    size: Mutex<Option<u64>>,
}

/// What becomes of reads while a fault lasts. No stored byte changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BadReads {
    Fail,
    GiveZeros,
}

#[derive(Default)]
struct Faults {
    reads: Option<BadReads>,
    syncs_fail: bool,
    /// It counts in no size.
    ballast: u64,
    /// On a disk that something else fills: what the ballast has given since the last sync.
    given: Option<u64>,
}

#[derive(Default)]
struct Folder {
    files: Files,
    /// The names as of the last sync of the folder.
    durable: Files,
}

type Files = BTreeMap<String, Arc<MemFile>>;
type Cold = Arc<OnceLock<Box<dyn Fn() + Send + Sync>>>;

struct MemFile {
    content: Mutex<Content>,
    full: Arc<AtomicBool>,
    cold: Cold,
    faults: Arc<Mutex<Faults>>,
}

/// Files only ever grow, so one length says what is durable.
#[derive(Default)]
struct Content {
    bytes: Vec<u8>,
    durable: usize,
    /// Whether a sync has failed since the last write. As on Linux, later ones then succeed and write nothing.
    is_stranded: bool,
    /// Reads that touch it fail.
    bad_byte: Option<usize>,
    syncs_fail: bool,
}

impl MemDisk {
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    /// Replaces every file with those of `other`. Files that are open keep their old content.
    pub fn restore(&self, other: &MemDisk) {
        let contents = other.contents();
        self.replace_all(contents);
    }

    /// Loses power: everything that was not synced is gone.
    pub fn crash(&self) {
        self.lose_power(|_| {}, false);
    }

    /// A copy of what would survive [`Self::crash`].
    pub fn after_power_loss(&self) -> Self {
        let survivor = |(name, file): (&String, &Arc<MemFile>)| {
            let content = file.content.lock();
            (name.clone(), content.bytes[..content.durable].to_vec())
        };
        let copy = Self::default();
        copy.replace_all(self.folder.lock().durable.iter().map(survivor).collect());
        copy
    }

    /// Loses power while some of the unsynced writes, in any order, have reached the disk.
    pub fn crash_torn(&self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let keep_names = rng.random();
        let tear = |content: &mut Content| {
            let kept = rng.random_range(content.durable..=content.bytes.len());
            let hole = rng.random_range(content.durable..=kept);
            content.bytes[hole..kept.min(hole + rng.random_range(0..512))].fill(0);
            content.durable = kept;
        };
        self.lose_power(tear, keep_names);
    }

    /// Inverts one byte, at `offset` modulo the file's size. Says whether there was a byte to invert.
    pub fn corrupt(&self, name: &str, offset: u64) -> bool {
        self.edit(name, |bytes| {
            let at = offset.checked_rem(bytes.len() as u64);
            at.map(|at| bytes[at as usize] ^= 0xff).is_some()
        })
        .unwrap_or(false)
    }

    pub fn truncate(&self, name: &str, size: u64) {
        self.edit(name, |bytes| bytes.truncate(size as usize));
    }

    /// Changes a file in place, durably, also for those who have it open.
    pub fn edit<T>(&self, name: &str, change: impl FnOnce(&mut Vec<u8>) -> T) -> Option<T> {
        let file = self.folder.lock().files.get(name)?.clone();
        let mut content = file.content.lock();
        let outcome = change(&mut content.bytes);
        content.durable = content.bytes.len();
        Some(outcome)
    }

    /// Durably puts a new file in place of any of that name.
    pub fn plant(&self, name: &str, bytes: Vec<u8>) {
        let file = self.file(bytes);
        let mut folder = self.folder.lock();
        folder.files.insert(name.to_owned(), file.clone());
        folder.durable.insert(name.to_owned(), file);
    }

    /// From now on nothing is cached, and each read calls this on the thread that waits for it.
    pub fn make_cold(&self, on_read: impl Fn() + Send + Sync + 'static) {
        let _ = self.cold.set(Box::new(on_read));
    }

    /// While the disk is full, files can't be created, and a write that grows one stops half way.
    pub fn set_full(&self, full: bool) {
        self.full.store(full, Relaxed);
        self.faults.lock().given = None;
    }

    /// Like [`Self::set_full`], but room that the ballast or a removal gives can be used, until the next sync.
    pub fn fill(&self) {
        self.set_full(true);
        self.faults.lock().given = Some(0);
    }

    pub fn set_bad_reads(&self, reads: Option<BadReads>) {
        self.faults.lock().reads = reads;
    }

    pub fn set_syncs_fail(&self, fail: bool) {
        self.faults.lock().syncs_fail = fail;
    }

    /// Reads of this byte fail for as long as the file lasts.
    pub fn wear_out(&self, name: &str, offset: usize) {
        self.folder.lock().files[name].content.lock().bad_byte = Some(offset);
    }

    pub fn fail_syncs_of(&self, name: &str) {
        self.folder.lock().files[name].content.lock().syncs_fail = true;
    }

    pub fn set_unlistable(&self, is_unlistable: bool) {
        self.is_unlistable.store(is_unlistable, Relaxed);
    }

    /// The size that it claims to have. Writes past it still succeed.
    pub fn set_size(&self, bytes: u64) {
        *self.size.lock() = Some(bytes);
    }

    /// A copy of every file, by name.
    pub fn contents(&self) -> BTreeMap<String, Vec<u8>> {
        let folder = self.folder.lock();
        let copy = |(name, file): (&String, &Arc<MemFile>)| {
            (name.clone(), file.content.lock().bytes.clone())
        };
        folder.files.iter().map(copy).collect()
    }

    /// A copy of what was set aside under this label, as a disk of its own.
    pub fn aside(&self, label: &str) -> Option<Self> {
        let (aside, copy) = (self.aside.lock(), Self::default());
        for (name, file) in aside.get(label)? {
            copy.plant(name, file.content.lock().bytes.clone());
        }
        Some(copy)
    }

    pub fn used_bytes(&self) -> u64 {
        let folder = self.folder.lock();
        folder
            .files
            .values()
            .map(|file| file.content.lock().bytes.len() as u64)
            .sum()
    }

    fn lose_power(&self, mut tear: impl FnMut(&mut Content), keep_names: bool) {
        let folder = std::mem::take(&mut *self.folder.lock());
        let files = if keep_names {
            folder.files
        } else {
            folder.durable
        };
        let survive = |(name, file): (String, Arc<MemFile>)| {
            let mut content = file.content.lock();
            tear(&mut content);
            (name, content.bytes[..content.durable].to_vec())
        };
        self.replace_all(files.into_iter().map(survive).collect());
    }

    fn replace_all(&self, contents: BTreeMap<String, Vec<u8>>) {
        let files: Files = contents
            .into_iter()
            .map(|(name, bytes)| (name, self.file(bytes)))
            .collect();
        *self.folder.lock() = Folder {
            durable: files.clone(),
            files,
        };
    }

    fn file(&self, bytes: Vec<u8>) -> Arc<MemFile> {
        let content = Mutex::new(Content {
            durable: bytes.len(),
            bytes,
            ..Content::default()
        });
        Arc::new(MemFile {
            content,
            full: self.full.clone(),
            cold: self.cold.clone(),
            faults: self.faults.clone(),
        })
    }
}

impl Clone for MemDisk {
    fn clone(&self) -> Self {
        let copy = Self::default();
        copy.restore(self);
        copy
    }
}

impl Disk for MemDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        if self.is_unlistable.load(Relaxed) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        Ok(self.folder.lock().files.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if self.full.load(Relaxed) && self.faults.lock().given.is_none() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let file = self.file(Vec::new());
        self.folder
            .lock()
            .files
            .insert(name.to_owned(), file.clone());
        Ok(file)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self
            .folder
            .lock()
            .files
            .get(name)
            .ok_or(io::ErrorKind::NotFound)?
            .clone())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut folder = self.folder.lock();
        let file = folder.files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        folder.files.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let removed = self.folder.lock().files.remove(name);
        let is_linked = self.aside.lock().values().any(|it| it.contains_key(name));
        if let Some(file) = removed.filter(|_| !is_linked) {
            let freed = file.content.lock().bytes.len() as u64;
            self.faults
                .lock()
                .given
                .iter_mut()
                .for_each(|it| *it += freed);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut folder = self.folder.lock();
        folder.durable = folder.files.clone();
        Ok(())
    }

    fn free_bytes(&self) -> Option<u64> {
        let size = (*self.size.lock())?;
        let free = size.saturating_sub(self.used_bytes() + self.ballast());
        Some(self.faults.lock().given.unwrap_or(free))
    }

    fn ballast(&self) -> u64 {
        // A size fails no write, so files that outgrow it take the ballast's room.
        let size = *self.size.lock();
        let unused = size.map_or(u64::MAX, |it| it.saturating_sub(self.used_bytes()));
        self.faults.lock().ballast.min(unused)
    }

    fn set_ballast(&self, bytes: u64) -> io::Result<()> {
        let faults = &mut *self.faults.lock();
        if let Some(given) = &mut faults.given {
            *given = (*given + faults.ballast)
                .checked_sub(bytes)
                .ok_or(io::ErrorKind::StorageFull)?;
        }
        faults.ballast = bytes;
        Ok(())
    }

    fn link_aside(&self, label: &str, names: &[String]) -> io::Result<()> {
        if self.full.load(Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut files = self.folder.lock().files.clone();
        files.retain(|name, _| names.contains(name));
        let mut aside = self.aside.lock();
        let linked = aside.entry(label.to_owned()).or_default();
        files.append(linked);
        *linked = files;
        Ok(())
    }

    fn open_aside(&self, label: &str, name: &str) -> io::Result<Arc<dyn File>> {
        let aside = self.aside.lock();
        let file = aside.get(label).and_then(|it| it.get(name));
        Ok(file.ok_or(io::ErrorKind::NotFound)?.clone())
    }

    fn list_aside(&self) -> io::Result<Vec<String>> {
        Ok(self.aside.lock().keys().cloned().collect())
    }

    fn remove_aside(&self, label: &str) -> io::Result<()> {
        self.aside.lock().remove(label);
        Ok(())
    }
}

impl File for MemFile {
    fn identity(&self) -> io::Result<u64> {
        Ok(std::ptr::from_ref(self).addr() as u64)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.content.lock().bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.cold.get().inspect(|on_read| on_read());
        let (content, start) = (self.content.lock(), offset as usize);
        let stored = content.bytes.get(start..start + buffer.len());
        buffer.copy_from_slice(stored.ok_or(io::ErrorKind::UnexpectedEof)?);
        let is_worn = (content.bad_byte).filter(|at| (start..start + buffer.len()).contains(at));
        match self.faults.lock().reads.or(is_worn.map(|_| BadReads::Fail)) {
            Some(BadReads::Fail) => return Err(io::Error::other("a read failed")),
            Some(BadReads::GiveZeros) => buffer.fill(0),
            None => {}
        }
        Ok(())
    }

    fn read_cached_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self.cold.get() {
            Some(_) => Err(io::ErrorKind::WouldBlock.into()),
            None => self.read_at(offset, buffer),
        }
    }

    fn drop_cache(&self) -> io::Result<()> {
        let content = &mut *self.content.lock();
        if content.is_stranded {
            content.bytes[content.durable..].fill(0);
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.content.lock().is_stranded = false;
        let (stored, start) = (&mut self.content.lock().bytes, offset as usize);
        let given = self.faults.lock().given.unwrap_or(0) as usize;
        let no_room = self.full.load(Relaxed) && start + bytes.len() > stored.len() + given;
        let written = if no_room {
            &bytes[..bytes.len() / 2]
        } else {
            bytes
        };
        let end = start + written.len();
        stored.resize(end.max(stored.len()), 0);
        stored[start..end].copy_from_slice(written);
        if no_room {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            Ok(())
        }
    }

    fn sync(&self) -> io::Result<()> {
        let mut content = self.content.lock();
        self.faults.lock().given.iter_mut().for_each(|it| *it = 0);
        if content.syncs_fail || self.faults.lock().syncs_fail {
            content.is_stranded = true;
            return Err(io::Error::other("a sync failed"));
        }
        if !content.is_stranded {
            content.durable = content.bytes.len();
        }
        Ok(())
    }
}
