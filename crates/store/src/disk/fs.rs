//! A [`Disk`] that is a real folder.

use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use super::{Disk, File};

const ASIDE: &str = "set-aside";

#[derive(Debug)]
pub struct FsDisk {
    folder: PathBuf,
}

impl FsDisk {
    /// Uses `folder`, making it and its parents durably if they are missing.
    pub fn new(folder: impl AsRef<Path>) -> io::Result<Self> {
        let folder = std::path::absolute(folder)?;
        make_folder(&folder)?;
        Ok(Self { folder })
    }
}

impl Disk for FsDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        names_in(&self.folder)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        make_folder(&self.folder)?;
        self.remove(name)?;
        let mut options = fs::OpenOptions::new();
        options.read(true).write(true).create_new(true).mode(0o600);
        Ok(Arc::new(options.open(self.folder.join(name))?))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let path = self.folder.join(name);
        // Opening a named pipe would block for ever.
        if !fs::metadata(&path)?.is_file() {
            return Err(io::Error::new(
                io::ErrorKind::NotFound,
                format!("{name} is not a regular file"),
            ));
        }
        Ok(Arc::new(fs::File::open(path)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.folder.join(from), self.folder.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.folder.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    fn sync(&self) -> io::Result<()> {
        fs::File::open(&self.folder)?.sync_all()
    }

    fn free_bytes(&self) -> Option<u64> {
        // Some network file systems say that they have no blocks at all.
        let about = nix::sys::statvfs::statvfs(&self.folder).ok();
        let about = about.filter(|about| about.blocks() > 0)?;
        Some(
            about
                .blocks_available()
                .saturating_mul(about.fragment_size()),
        )
    }

    fn link_aside(&self, label: &str, names: &[String]) -> io::Result<()> {
        let aside = self.folder.join(ASIDE).join(label);
        make_folder(&aside)?;
        for name in names {
            keep_as(&self.folder.join(name), &aside.join(name), |a, b| {
                fs::hard_link(a, b)
            })?;
        }
        fs::File::open(aside)?.sync_all()
    }

    fn list_aside(&self) -> io::Result<Vec<String>> {
        match names_in(&self.folder.join(ASIDE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            outcome => outcome,
        }
    }

    fn remove_aside(&self, label: &str) -> io::Result<()> {
        fs::remove_dir_all(self.folder.join(ASIDE).join(label))
    }
}

/// Copies the file where it can't be linked, as on SMB shares, FAT and many FUSE mounts.
fn keep_as(file: &Path, kept: &Path, link: fn(&Path, &Path) -> io::Result<()>) -> io::Result<()> {
    if link(file, kept).is_ok() || kept.try_exists()? || !file.try_exists()? {
        return Ok(());
    }
    let part = kept.with_file_name("part");
    fs::copy(file, &part)?;
    fs::File::open(&part)?.sync_all()?;
    fs::rename(part, kept)
}

fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder)? {
        names.extend(entry?.file_name().into_string());
    }
    names.sort();
    Ok(names)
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

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

/// Makes a private folder and its parents, so that they outlast a power loss.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else {
        return Ok(());
    };
    make_folder(parent)?;
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&folder)?;
    fs::File::open(parent)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_cannot_be_linked_is_copied_once() {
        let folder = tempfile::tempdir().unwrap();
        let [file, kept] = ["file", "kept"].map(|name| folder.path().join(name));
        let keep = || {
            keep_as(&file, &kept, |_, _| {
                Err(io::ErrorKind::PermissionDenied.into())
            })
        };
        keep().unwrap();
        for content in ["first", "second"] {
            fs::write(&file, content).unwrap();
            keep().unwrap();
            assert_eq!(fs::read(&kept).unwrap(), b"first");
        }
        assert_eq!(names_in(folder.path()).unwrap(), ["file", "kept"]);
    }
}
