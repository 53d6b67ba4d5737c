//! Replacing a file so that a reader, or a crash, finds all of the old one or all of the new.

use std::{
    fs::{File, Metadata, Permissions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::Path,
};

pub fn replace(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    put(path, contents, mode, None)
}

/// For a file that another user may read: it keeps its owner, its group and the bits of its mode that
/// are in `most`. A link stays a link, and a new file is private.
pub fn rewrite(path: &Path, contents: &[u8], most: u32) -> io::Result<()> {
    match path.metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => replace(path, contents, 0o600),
        Err(error) => Err(error),
        Ok(old) if !old.is_file() => Err(io::Error::other("it is not a regular file")),
        Ok(old) => put(
            &path.canonicalize()?,
            contents,
            old.mode() & most,
            Some(&old),
        ),
    }
}

/// Fails rather than take the file from someone who could read it.
fn hand_over(file: &File, old: &Metadata, mode: u32) -> io::Result<()> {
    let (new, is_public) = (file.metadata()?, mode & 0o004 != 0);
    let keeps_group = new.gid() == old.gid() || fchown(file, None, Some(old.gid())).is_ok();
    let keeps_owner = new.uid() == old.uid() || fchown(file, Some(old.uid()), None).is_ok();
    let locks_out = (!keeps_owner && old.uid() != 0) || (!keeps_group && mode & 0o040 != 0);
    match locks_out && !is_public {
        true => Err(io::Error::new(
            io::ErrorKind::PermissionDenied,
            "this user can't give the new file the old one's owner and group; run as its owner, or as root",
        )),
        false => Ok(()),
    }
}

fn put(path: &Path, contents: &[u8], mode: u32, old: Option<&Metadata>) -> io::Result<()> {
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty());
    let folder = folder.unwrap_or(Path::new("."));
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    old.map_or(Ok(()), |old| hand_over(file.as_file(), old, mode))?;
    file.write_all(contents)?;
    file.as_file()
        .set_permissions(Permissions::from_mode(mode))?;
    file.as_file().sync_all()?;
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
    assert_eq!(std::fs::read(path).unwrap(), b"new");
}
