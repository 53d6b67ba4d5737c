//! One process's way to its disk, which can be cut in the middle of a job.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
};

use kedge_store::{Disk, File};
use kedge_testkit::MemDisk;

pub(crate) struct Mount {
    pub disk: Arc<MemDisk>,
    fuse: Arc<Fuse>,
}

struct Fuse(AtomicI64);

struct Handle {
    file: Arc<dyn File>,
    fuse: Arc<Fuse>,
}

impl Mount {
    pub fn new(disk: Arc<MemDisk>) -> Arc<Self> {
        let fuse = Arc::new(Fuse(AtomicI64::new(i64::MAX)));
        Arc::new(Self { disk, fuse })
    }

    /// Only this many more changes reach the disk.
    pub fn cut_after(&self, changes: i64) {
        self.fuse.0.store(changes, Relaxed);
    }

    fn wrap(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        let fuse = self.fuse.clone();
        Arc::new(Handle { file, fuse })
    }
}

impl Fuse {
    fn spend(&self) -> io::Result<()> {
        match self.0.fetch_sub(1, Relaxed) {
            1.. => Ok(()),
            _ => Err(io::ErrorKind::BrokenPipe.into()),
        }
    }
}

impl Disk for Mount {
    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.fuse.spend()?;
        Ok(self.wrap(self.disk.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(self.disk.open(name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.fuse.spend()?;
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.fuse.spend()?;
        self.disk.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.fuse.spend()?;
        self.disk.sync()
    }

    fn free_bytes(&self) -> Option<u64> {
        self.disk.free_bytes()
    }

    fn ballast(&self) -> u64 {
        self.disk.ballast()
    }

    fn set_ballast(&self, bytes: u64) -> io::Result<()> {
        self.disk.set_ballast(bytes)
    }

    fn link_aside(&self, label: &str, names: &[String]) -> io::Result<()> {
        self.fuse.spend()?;
        self.disk.link_aside(label, names)
    }

    fn open_aside(&self, label: &str, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(self.disk.open_aside(label, name)?))
    }

    fn list_aside(&self) -> io::Result<Vec<String>> {
        self.disk.list_aside()
    }

    fn remove_aside(&self, label: &str) -> io::Result<()> {
        self.fuse.spend()?;
        self.disk.remove_aside(label)
    }
}

impl File for Handle {
    fn identity(&self) -> io::Result<u64> {
        self.file.identity()
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.file.drop_cache()
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.fuse.spend()?;
        self.file.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.fuse.spend()?;
        self.file.sync()
    }
}
