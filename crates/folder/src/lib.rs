//! A folder whose entries someone else may have planted: none is followed as a link, or opened as a pipe or a device.

mod home;

use std::{
    fs::File,
    io::{self, Read},
    os::{
        fd::{AsFd, BorrowedFd},
        unix::fs::MetadataExt,
    },
    path::Path,
};

pub use home::{Home, Subfolder, make_folder};
use rustix::{
    fs::{self, AtFlags, FileType, Mode, OFlags},
    io::Errno,
};

const FOLDER: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);

/// Its methods take the names of its own entries, so no path is resolved twice.
pub struct Folder(File);

/// Tells a file or a folder from another that has taken its name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Identity(u64, u64);

impl Identity {
    pub fn of(file: &File) -> io::Result<Self> {
        file.metadata().map(|it| Self(it.dev(), it.ino()))
    }
}

impl AsFd for Folder {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Folder {
    /// The path itself is its owner's choice, and may be a link.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self(fs::open(path, FOLDER, Mode::empty())?.into()))
    }

    pub fn folder(&self, name: &str) -> io::Result<Self> {
        let flags = FOLDER | OFlags::NOFOLLOW;
        Ok(Self(
            fs::openat(&self.0, name, flags, Mode::empty())?.into(),
        ))
    }

    /// Makes it, private and durably, if it is missing.
    pub fn make_folder(&self, name: &str) -> io::Result<Self> {
        match fs::mkdirat(&self.0, name, Mode::RWXU) {
            Ok(()) | Err(Errno::EXIST) => self.sync()?,
            Err(error) => return Err(error.into()),
        }
        self.folder(name)
    }

    /// In order.
    pub fn names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::Dir::read_from(&self.0)? {
            names.extend(entry?.file_name().to_str().ok().map(String::from));
        }
        names.retain(|name| name != "." && name != "..");
        names.sort();
        Ok(names)
    }

    /// For reading. Anything but a regular file is not found.
    pub fn file(&self, name: &str) -> io::Result<File> {
        self.regular(name, OFlags::RDONLY)
    }

    /// For writing too, if it begins with `mark`. Any other might be a hard link to a file that matters.
    pub fn marked_file(&self, name: &str, mark: &[u8]) -> io::Result<Option<File>> {
        let Some(file) = if_found(self.regular(name, OFlags::RDWR))? else {
            return Ok(None);
        };
        let mut start = Vec::new();
        (&file).take(mark.len() as u64).read_to_end(&mut start)?;
        Ok((start == mark).then_some(file))
    }

    fn regular(&self, name: &str, access: OFlags) -> io::Result<File> {
        let regular = |about: fs::Stat| match FileType::from_raw_mode(about.st_mode).is_file() {
            true => Ok(()),
            false => Err(io::Error::new(
                io::ErrorKind::NotFound,
                format!("{name} is not a regular file"),
            )),
        };
        // Merely opening a device can have effects. The flags and the second look are for a swap in between.
        regular(fs::statat(&self.0, name, AtFlags::SYMLINK_NOFOLLOW)?)?;
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        let file = fs::openat(&self.0, name, flags | access, Mode::empty())?;
        regular(fs::fstat(&file)?)?;
        fs::fcntl_setfl(&file, OFlags::empty())?;
        Ok(file.into())
    }

    /// A whole file, unless it is larger than this.
    pub fn read(&self, name: &str, most_bytes: u64) -> io::Result<Vec<u8>> {
        let (file, mut bytes) = (self.file(name)?, Vec::new());
        if file.metadata()?.len() > most_bytes {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        file.take(most_bytes).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    /// An empty, private file, in place of whatever has that name.
    pub fn create(&self, name: &str) -> io::Result<File> {
        self.remove(name)?;
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        Ok(fs::openat(&self.0, name, flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    /// Succeeds also when there is no such file.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        match fs::unlinkat(&self.0, name, AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    /// With the files in it.
    pub fn remove_folder(&self, name: &str) -> io::Result<()> {
        let folder = self.folder(name)?;
        (folder.names()?.iter()).try_for_each(|file| folder.remove(file))?;
        Ok(fs::unlinkat(&self.0, name, AtFlags::REMOVEDIR)?)
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(fs::renameat(&self.0, from, &self.0, to)?)
    }

    /// Gives an entry the same name in `other` too.
    pub fn link_into(&self, name: &str, other: &Self) -> io::Result<()> {
        Ok(fs::linkat(&self.0, name, &other.0, name, AtFlags::empty())?)
    }

    pub fn identity(&self) -> io::Result<Identity> {
        Identity::of(&self.0)
    }

    /// Held until this handle is dropped.
    pub fn try_lock(&self) -> io::Result<()> {
        Ok(self.0.try_lock()?)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_all()
    }
}

/// [`Folder::file`], for a path whose folder is its owner's choice.
pub fn open_file(path: &Path) -> io::Result<File> {
    let (parent, name) = split(path)?;
    Folder::open(parent)?.file(name)
}

/// So that the next read comes from the disk, of all but what is yet to be written.
pub fn forget_cached(file: &File) -> io::Result<()> {
    Ok(fs::fadvise(file, 0, None, fs::Advice::DontNeed)?)
}

/// A path's folder and its last part.
pub fn split(path: &Path) -> io::Result<(&Path, &str)> {
    let parent = path.parent().filter(|it| !it.as_os_str().is_empty());
    let name = path.file_name().and_then(|it| it.to_str());
    let name = name.ok_or(io::ErrorKind::InvalidInput)?;
    Ok((parent.unwrap_or(Path::new(".")), name))
}

/// Takes [`io::ErrorKind::NotFound`] for absence, and no other error.
pub fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, os::unix::fs::symlink};

    use super::*;

    #[test]
    fn nothing_planted_is_followed_waited_for_or_read_without_end() {
        let outer = tempfile::tempdir().unwrap();
        let (key, data) = (outer.path().join("key"), outer.path().join("data"));
        std::fs::write(&key, "private").unwrap();
        let folder = Folder::open(outer.path()).unwrap();
        let folder = folder.make_folder("data").unwrap();
        symlink(&key, data.join("link")).unwrap();
        symlink(outer.path(), data.join("up")).unwrap();
        let made = std::process::Command::new("mkfifo")
            .arg(data.join("pipe"))
            .status();
        assert!(made.unwrap().success());
        folder.create("vast").unwrap().set_len(1 << 21).unwrap();
        for name in ["link", "up", "pipe", "vast"] {
            assert!(folder.read(name, 1 << 20).is_err(), "{name}");
            assert!(folder.make_folder(name).is_err() && folder.remove_folder(name).is_err());
            assert!(folder.folder(name).is_err());
            folder.create(name).unwrap().write_all(b"ours").unwrap();
            assert_eq!(folder.read(name, 4).unwrap(), b"ours");
        }
        assert_eq!(std::fs::read(key).unwrap(), b"private");
    }
}
