//! A file or folder that appears whole or not at all is first a draft beside it, locked by its maker.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
};

use tempfile::{Builder, NamedTempFile, TempDir};

/// Earlier releases' drafts lack its last word, and a lock.
const PREFIX: &str = ".kedge-draft-locked-";

pub fn file(folder: &Path) -> io::Result<NamedTempFile> {
    sweep(folder);
    let draft = NamedTempFile::with_prefix_in(PREFIX, folder)?;
    // Where nothing can be locked, nothing is swept either.
    let _ = draft.as_file().lock();
    Ok(draft)
}

/// With its lock.
pub fn folder(parent: &Path) -> io::Result<(TempDir, File)> {
    sweep(parent);
    let private = fs::Permissions::from_mode(0o700);
    let draft = (Builder::new().prefix(PREFIX).permissions(private)).tempdir_in(parent)?;
    let lock = File::open(&draft)?;
    let _ = lock.lock();
    Ok((draft, lock))
}

/// Removes this user's drafts whose makers were killed. An empty one may be about to be locked.
fn sweep(folder: &Path) {
    let remove = |path: &Path| {
        let found = path.symlink_metadata()?;
        let is_begun = match found.is_dir() {
            true => fs::read_dir(path)?.next().is_some(),
            false => found.is_file() && found.len() > 0,
        };
        if !is_begun || found.uid() != rustix::process::geteuid().as_raw() {
            return Ok(());
        }
        File::open(path)?.try_lock()?;
        match found.is_dir() {
            true => fs::remove_dir_all(path),
            false => fs::remove_file(path),
        }
    };
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(PREFIX) {
            let _ = remove(&entry.path());
        }
    }
}

#[test]
fn only_a_dead_makers_draft_is_swept() {
    let parent = tempfile::tempdir().unwrap();
    let (live, (dead, lock)) = (
        folder(parent.path()).unwrap(),
        folder(parent.path()).unwrap(),
    );
    let paths = [live.0.path(), dead.path(), parent.path()].map(|it| it.join("data"));
    paths.iter().for_each(|it| fs::write(it, "x").unwrap());
    lock.unlock().unwrap();
    file(parent.path()).unwrap();
    assert_eq!(paths.map(|it| it.exists()), [true, false, true]);
}
