//! A [`Disk`] that is a real folder.

use std::{
    fs, io,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::Arc,
};

use kedge_folder::{Folder, Home, Identity, if_found};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use super::{Disk, File};

const ASIDE: &str = "set-aside";
const BALLAST: &str = "ballast";
const BALLAST_MARK: &[u8] = b"kedge ballast\n";

pub struct FsDisk {
    home: Home,
    /// The only folder that may be changed.
    own: Mutex<Identity>,
}

impl FsDisk {
    /// Uses `folder`, making it and its parents durably if they are missing.
    pub fn new(folder: impl AsRef<Path>) -> io::Result<Self> {
        let home = Home::new(std::path::absolute(folder)?);
        let own = Mutex::new(home.for_writing()?.identity()?);
        Ok(Self { home, own })
    }

    /// Anew each time, since an operator may replace it.
    fn folder(&self) -> io::Result<Folder> {
        self.home.present()
    }

    /// † What was read in one folder is no reason to write or remove anything in another.
    fn own_folder(&self) -> io::Result<Folder> {
        let folder = self.folder()?;
        let is_own = folder.identity()? == *self.own.lock();
        match is_own {
            true => self.home.settle_in(&folder).map(|()| folder),
            false => Err(io::Error::other("another folder has taken its place")),
        }
    }
}

impl Disk for FsDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.folder()?.names()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.home.made()?;
        Ok(Arc::new(self.own_folder()?.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(self.folder()?.file(name)?))
    }

    fn reopen(&self, name: &str, mark: &[u8]) -> io::Result<Arc<dyn File>> {
        let file = self.folder()?.marked_file(name, mark)?;
        Ok(Arc::new(file.ok_or(io::ErrorKind::NotFound)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.own_folder()?.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        if_found(self.own_folder())?.map_or(Ok(()), |folder| folder.remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.own_folder()?.sync()
    }

    fn free_bytes(&self) -> Option<u64> {
        // Some network file systems say that they have no blocks at all.
        let about = nix::sys::statvfs::fstatvfs(self.folder().ok()?).ok();
        let about = about.filter(|about| about.blocks() > 0)?;
        Some(
            about
                .blocks_available()
                .saturating_mul(about.fragment_size()),
        )
    }

    fn ballast(&self) -> u64 {
        let about = self.folder().and_then(|it| it.file(BALLAST)?.metadata());
        about.map_or(0, |it| it.len())
    }

    fn set_ballast(&self, bytes: u64) -> io::Result<()> {
        let folder = self.own_folder()?;
        // Making it anew would free all of it for a moment, for whatever fills the disk.
        let file = match folder.marked_file(BALLAST, BALLAST_MARK)? {
            Some(file) if bytes < file.size()? => return file.set_len(bytes),
            Some(file) => file,
            None => folder.create(BALLAST)?,
        };
        file.write_all_at(BALLAST_MARK, 0)?;
        Ok(fallocate(file, FallocateFlags::empty(), 0, bytes)?)
    }

    fn link_aside(&self, label: &str, names: &[String]) -> io::Result<()> {
        self.home.made()?;
        let folder = self.own_folder()?;
        let aside = folder.make_folder(ASIDE)?.make_folder(label)?;
        for name in names {
            if folder.link_into(name, &aside).is_err() {
                copy_into(&folder, name, &aside)?;
            }
        }
        aside.sync()
    }

    fn list_aside(&self) -> io::Result<Vec<String>> {
        if_found(self.folder()?.folder(ASIDE))?.map_or(Ok(Vec::new()), |it| it.names())
    }

    fn remove_aside(&self, label: &str) -> io::Result<()> {
        self.own_folder()?.folder(ASIDE)?.remove_folder(label)
    }

    fn newcomer(&self) -> Option<Identity> {
        let found = self.folder().and_then(|it| it.identity()).ok();
        found.filter(|it| *it != *self.own.lock())
    }

    fn move_to(&self, folder: Identity) {
        *self.own.lock() = folder;
    }
}

/// For where a file can't be linked, as on SMB shares, FAT and many FUSE mounts.
fn copy_into(folder: &Folder, name: &str, aside: &Folder) -> io::Result<()> {
    let (Some(mut file), None) = (if_found(folder.file(name))?, if_found(aside.file(name))?) else {
        return Ok(());
    };
    let mut part = aside.create("part")?;
    io::copy(&mut file, &mut part)?;
    part.sync_all()?;
    aside.rename("part", name)
}

impl File for fs::File {
    fn identity(&self) -> io::Result<u64> {
        Ok(self.metadata()?.ino())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    /// Only Linux can tell, and not on every file system.
    fn read_cached_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        {
            use rustix::io::{ReadWriteFlags, preadv2};
            let (wanted, buffers) = (buffer.len(), &mut [io::IoSliceMut::new(buffer)]);
            if preadv2(self, buffers, offset, ReadWriteFlags::NOWAIT)? == wanted {
                return Ok(());
            }
        }
        Err(io::ErrorKind::WouldBlock.into())
    }

    #[cfg(target_os = "linux")]
    fn drop_cache(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(
            self,
            0,
            None,
            rustix::fs::Advice::DontNeed,
        )?)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_cannot_be_linked_is_copied_once() {
        let folder = tempfile::tempdir().unwrap();
        let data = Folder::open(folder.path()).unwrap();
        let aside = data.make_folder("aside").unwrap();
        copy_into(&data, "file", &aside).unwrap();
        for content in ["first", "second"] {
            fs::write(folder.path().join("file"), content).unwrap();
            copy_into(&data, "file", &aside).unwrap();
            assert_eq!(aside.read("file", 100).unwrap(), b"first");
        }
        assert_eq!(aside.names().unwrap(), ["file"]);
    }

    #[test]
    fn ballast_takes_real_room_and_writes_through_no_link() {
        let outer = tempfile::tempdir().unwrap();
        let path = |name: &str| outer.path().join(name);
        let disk = FsDisk::new(path("data")).unwrap();
        fs::write(path("key"), "private").unwrap();
        fs::hard_link(path("key"), path("data/ballast")).unwrap();
        for bytes in [100, 1 << 20, 1 << 16] {
            disk.set_ballast(bytes).unwrap();
            assert_eq!(disk.ballast(), bytes);
            let taken = 512 * fs::metadata(path("data/ballast")).unwrap().blocks();
            assert!(taken >= bytes);
        }
        assert_eq!(fs::read(path("key")).unwrap(), b"private");

        let before = disk.open("ballast").unwrap();
        let restarted = FsDisk::new(path("data")).unwrap();
        restarted.set_ballast(100).unwrap();
        assert_eq!(before.size().unwrap(), 100, "all of it was freed at once");
    }

    #[test]
    fn a_folder_that_takes_its_place_is_changed_only_once_it_has_moved_there() {
        let outer = tempfile::tempdir().unwrap();
        let path = |name: &str| outer.path().join(name);
        let disk = FsDisk::new(path("data")).unwrap();
        assert_eq!(disk.newcomer(), None);
        fs::rename(path("data"), path("hidden")).unwrap();
        fs::create_dir_all(path("data/set-aside/copy")).unwrap();
        fs::write(path("data/view"), "later").unwrap();
        let changes = || {
            let outcomes = [
                disk.link_aside("found", &["view".into()]),
                disk.remove_aside("copy"),
                disk.set_ballast(100),
                disk.rename("view", "other"),
                disk.create("view").map(drop),
                disk.remove("view"),
                disk.sync(),
            ];
            outcomes.map(|it| it.is_ok())
        };
        assert_eq!(changes(), [false; 7]);
        disk.move_to(disk.newcomer().unwrap());
        assert_eq!(changes(), [true; 7]);
    }

    #[test]
    fn a_link_is_neither_read_nor_copied_aside() {
        let outer = tempfile::tempdir().unwrap();
        let path = |name: &str| outer.path().join(name);
        let disk = FsDisk::new(path("data")).unwrap();
        fs::write(path("key"), "private").unwrap();
        fs::create_dir_all(path("data/set-aside/copy")).unwrap();
        std::os::unix::fs::symlink(path("key"), path("data/secret")).unwrap();
        std::os::unix::fs::symlink("nowhere", path("data/set-aside/copy/secret")).unwrap();
        disk.link_aside("copy", &["secret".into()]).unwrap();
        assert!(fs::read(path("data/set-aside/copy/secret")).is_err());
        assert!(disk.open("secret").is_err());
    }
}
