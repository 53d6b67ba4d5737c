//! Replacing a file so that a reader, or a crash, finds all of the old one or all of the new.

use std::{
    fs::{File, Metadata, Permissions, TryLockError},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::Path,
    thread,
    time::Duration,
};

pub fn replace(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    put(path, contents, mode, None, &|| true)
}

/// For a file that another user may read: it keeps its owner, its group and the bits of its mode that
/// are in `most`. A link stays a link, and a new file is private.
pub fn rewrite(path: &Path, contents: &[u8], most: u32) -> io::Result<()> {
    rewrite_if(path, contents, most, &|| true)
}

/// It is asked at the last moment, since a sync can take seconds.
type IsWanted<'a> = &'a dyn Fn() -> bool;

fn rewrite_if(path: &Path, contents: &[u8], most: u32, is_wanted: IsWanted<'_>) -> io::Result<()> {
    match path.metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => replace(path, contents, 0o600),
        Err(error) => Err(error),
        Ok(old) if !old.is_file() => Err(io::Error::other("it is not a regular file")),
        // Or whoever may make a link there could have root overwrite any file.
        Ok(old) if ![0, old.uid()].contains(&path.symlink_metadata()?.uid()) => Err(
            io::Error::other("it is a link of one user's to a file of another's"),
        ),
        Ok(old) => put(
            &path.canonicalize()?,
            contents,
            old.mode() & most,
            Some(&old),
            is_wanted,
        ),
    }
}

/// Like [`rewrite`], also for a user who may write the file, but not its folder. It writes only while that `is_wanted`.
pub fn rewrite_or_overwrite(
    path: &Path,
    contents: &[u8],
    is_wanted: IsWanted<'_>,
) -> io::Result<()> {
    use io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem, ResourceBusy};
    if !is_wanted() {
        return Ok(());
    }
    rewrite_if(path, contents, 0o777, is_wanted).or_else(|error| match error.kind() {
        // The last two are what a file gives that is mounted by itself.
        PermissionDenied | ReadOnlyFilesystem | ResourceBusy => {
            overwrite(path, contents, path.metadata()?.mode() & 0o777).map_err(|_| error)
        }
        _ => Err(error),
    })
}

/// Says whether all who could read the old file can read this one.
fn hand_over(file: &File, old: &Metadata, mode: u32) -> io::Result<bool> {
    let new = file.metadata()?;
    let keeps_group = new.gid() == old.gid() || fchown(file, None, Some(old.gid())).is_ok();
    let keeps_owner = new.uid() == old.uid() || fchown(file, Some(old.uid()), None).is_ok();
    // Root needs neither.
    let serves_group = keeps_group || old.gid() == 0 || mode & 0o040 == 0;
    Ok(mode & 0o004 != 0 || (serves_group && (keeps_owner || old.uid() == 0)))
}

/// For a file that is being changed. Its holder may be paused, so this waits for only a second.
/// A file system without locks passes.
pub fn take_turn(try_lock: impl Fn() -> Result<(), TryLockError>) -> bool {
    (0..200).any(|_| {
        let is_held = matches!(try_lock(), Err(TryLockError::WouldBlock));
        if is_held {
            thread::sleep(Duration::from_millis(5));
        }
        !is_held
    })
}

/// Atomic only to those who lock, but the only way for an owner to keep a group that it is not in.
fn overwrite(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let mut file = File::options().write(true).open(path).map_err(|error| {
        let why = "this user can neither write it, nor give a new file its owner and group";
        io::Error::new(error.kind(), why)
    })?;
    file.set_permissions(Permissions::from_mode(mode))?;
    // Or one writer could cut another's longer text to its own length.
    if !take_turn(|| file.try_lock()) {
        return Err(io::Error::other("another process keeps it locked"));
    }
    file.write_all(contents)?;
    file.set_len(contents.len() as u64)?;
    let _ = file.unlock();
    file.sync_all()
}

fn put(
    path: &Path,
    contents: &[u8],
    mode: u32,
    old: Option<&Metadata>,
    is_wanted: IsWanted<'_>,
) -> io::Result<()> {
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty());
    let folder = folder.unwrap_or(Path::new("."));
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    if let Some(old) = old
        && !hand_over(file.as_file(), old, mode)?
    {
        return overwrite(path, contents, mode);
    }
    file.write_all(contents)?;
    file.as_file()
        .set_permissions(Permissions::from_mode(mode))?;
    file.as_file().sync_all()?;
    if !is_wanted() {
        return Ok(());
    }
    file.persist(path)?;
    File::open(folder)?.sync_all()
}

#[test]
fn a_rewritten_file_stays_readable_by_the_same_users_and_no_others() {
    let folder = tempfile::tempdir().unwrap();
    let (path, link) = (folder.path().join("key"), folder.path().join("link"));
    replace(&path, b"old", 0o644).unwrap();
    std::os::unix::fs::symlink(&path, &link).unwrap();
    // Only root can give it away.
    let _ = std::os::unix::fs::chown(&path, Some(64123), Some(64124));
    let old = path.metadata().unwrap();
    rewrite(&link, b"new", 0o640).unwrap();
    let new = path.metadata().unwrap();
    assert_eq!(
        (new.uid(), new.gid(), new.mode() & 0o777),
        (old.uid(), old.gid(), 0o640)
    );
    assert_eq!(std::fs::read(&path).unwrap(), b"new");
    if std::os::unix::fs::lchown(&link, Some(64125), None).is_ok() {
        assert!(rewrite(&link, b"stolen", 0o640).is_err());
    }
}

#[test]
fn no_file_is_overwritten_under_another_writer() {
    let file = tempfile::NamedTempFile::new().unwrap();
    file.as_file().lock().unwrap();
    assert!(overwrite(file.path(), b"new", 0o600).is_err());
    assert_eq!(std::fs::read(file.path()).unwrap(), b"");
    file.as_file().unlock().unwrap();
    overwrite(file.path(), b"new", 0o600).unwrap();
    assert_eq!(std::fs::read(file.path()).unwrap(), b"new");
}

#[test]
fn a_file_that_is_installed_during_a_rewrite_stays() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let read = || std::fs::read(file.path()).unwrap();
    let is_wanted = || {
        let is_old = read().is_empty();
        std::fs::write(file.path(), b"installed").unwrap();
        is_old
    };
    rewrite_or_overwrite(file.path(), b"renewed", &is_wanted).unwrap();
    assert_eq!(read(), b"installed");
}
