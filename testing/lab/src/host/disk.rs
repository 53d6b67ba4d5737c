//! Tampers with a data directory. Files are changed in place, so a server that holds them open sees the change too.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

/// The regular files under `folder`, relative to it, in name order.
pub fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(folder)
        .sort_by_file_name()
        .into_iter()
        .filter_map(Result::ok);
    let files = entries.filter(|entry| entry.file_type().is_file());
    files
        .filter_map(|entry| Some(entry.path().strip_prefix(folder).ok()?.into()))
        .collect()
}

/// Makes `data` hold exactly what `source` holds.
pub fn restore(source: &Path, data: &Path) -> Result<()> {
    fs::create_dir_all(data)?;
    for name in files(data)
        .iter()
        .filter(|name| !source.join(name).exists())
    {
        erase(&data.join(name))?;
    }
    files(source)
        .iter()
        .try_for_each(|name| copy(&source.join(name), &data.join(name)))
}

pub fn wipe(data: &Path) -> Result<()> {
    files(data)
        .iter()
        .try_for_each(|name| erase(&data.join(name)))
}

/// Exchanges two directories' contents, by way of `scratch`.
pub fn swap(a: &Path, b: &Path, scratch: &Path) -> Result<()> {
    restore(a, scratch)?;
    restore(b, a)?;
    restore(scratch, b)?;
    Ok(fs::remove_dir_all(scratch)?)
}

/// Flips `count` bits, each in a file drawn by its size.
pub fn corrupt(data: &Path, count: usize, rng: &mut impl Rng) -> Result<()> {
    let sized = sized_files(data);
    for _ in 0..count {
        let Ok((path, size)) = sized.choose_weighted(rng, |(_, size)| *size) else {
            break;
        };
        let offset = rng.random_range(0..*size);
        let bit = 1 << rng.random_range(0..8);
        unless_gone(path, || {
            let file = File::options().read(true).write(true).open(path)?;
            let mut byte = [0];
            file.read_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ bit], offset)
        })?;
    }
    Ok(())
}

/// Cuts one file, drawn by its size, at a random point.
pub fn truncate(data: &Path, rng: &mut impl Rng) -> Result<()> {
    let sized = sized_files(data);
    let Ok((path, size)) = sized.choose_weighted(rng, |(_, size)| *size) else {
        return Ok(());
    };
    let size = rng.random_range(0..*size);
    unless_gone(path, || {
        File::options().write(true).open(path)?.set_len(size)
    })
}

/// Mixes an older copy into `data`: about half of its files come back, and at least one that differs.
pub fn splice(old: &Path, data: &Path, rng: &mut impl Rng) -> Result<()> {
    let differs = |name: &PathBuf| fs::read(old.join(name)).ok() != fs::read(data.join(name)).ok();
    let changed: Vec<_> = files(old).into_iter().filter(differs).collect();
    changed
        .sample(rng, changed.len().div_ceil(2))
        .try_for_each(|name| copy(&old.join(name), &data.join(name)))
}

/// The zeros that end a replica's log, and a node's ballast, are left out, since damage there would test nothing.
fn sized_files(data: &Path) -> Vec<(PathBuf, u64)> {
    let sized = |path: PathBuf| {
        let size = match path.ends_with("registry.log") {
            true => 1 + fs::read(&path).ok()?.iter().rposition(|it| *it != 0)? as u64,
            false => fs::metadata(&path).ok()?.len(),
        };
        Some((path, size))
    };
    files(data)
        .into_iter()
        .filter(|name| !name.ends_with("ballast") && !name.ends_with("ballast-spare"))
        .filter_map(|name| sized(data.join(name)))
        .collect()
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to.parent().context("a file has a folder")?)?;
    unless_gone(from, || fs::copy(from, to).map(drop))
}

/// Deleting alone would leave an open file readable.
fn erase(path: &Path) -> Result<()> {
    unless_gone(path, || {
        File::options()
            .write(true)
            .open(path)?
            .set_len(0)
            .and_then(|()| fs::remove_file(path))
    })
}

/// A running server may delete a file at any moment.
fn unless_gone(path: &Path, change: impl FnOnce() -> io::Result<()>) -> Result<()> {
    match change() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot tamper with {}", path.display())),
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn folder(contents: &[(&str, &str)]) -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("sub")).unwrap();
        contents
            .iter()
            .for_each(|(name, text)| fs::write(folder.path().join(name), text).unwrap());
        folder
    }

    fn contents(folder: &tempfile::TempDir) -> Vec<Vec<u8>> {
        files(folder.path())
            .iter()
            .map(|name| fs::read(folder.path().join(name)).unwrap())
            .collect()
    }

    #[test]
    fn a_rollback_reaches_files_that_are_open() {
        let (old, data) = (
            folder(&[("sub/a", "old")]),
            folder(&[("sub/a", "newer"), ("b", "extra")]),
        );
        let open = ["sub/a", "b"].map(|name| File::open(data.path().join(name)).unwrap());
        restore(old.path(), data.path()).unwrap();
        assert_eq!(
            open.map(|file| io::read_to_string(file).unwrap()),
            ["old", ""]
        );
        assert_eq!(files(data.path()), files(old.path()));
    }

    #[test]
    fn each_kind_of_damage_changes_something() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (old, data) = (
            folder(&[("a", "1111"), ("b", "1111")]),
            folder(&[("a", "2222"), ("b", "2222")]),
        );
        splice(old.path(), data.path(), rng).unwrap();
        let spliced = contents(&data);
        assert_ne!(spliced[0], spliced[1]);
        corrupt(data.path(), 1, rng).unwrap();
        assert_ne!(contents(&data), spliced);
        truncate(data.path(), rng).unwrap();
        assert!(contents(&data).concat().len() < 8);
        wipe(data.path()).unwrap();
        swap(old.path(), data.path(), &folder(&[]).path().join("scratch")).unwrap();
        assert_eq!(
            (contents(&old).len(), contents(&data).concat()),
            (0, b"11111111".to_vec())
        );
    }
}
