//! Keeps secrets in files, and tells the service when they change.
//!
//! A folder is laid out like a Kubernetes volume: each name is a link through `..data`, and one rename
//! replaces them all. So a reader never finds half a file, or a new key beside an old certificate.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, DirBuilder},
    io,
    os::unix::fs::{DirBuilderExt, symlink},
    path::{Path, PathBuf},
    str::FromStr,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kedge_client::{Client, Selection, files, patiently};
use tokio::time::sleep;

const CURRENT: &str = "..data";
const NEXT: &str = "..data_tmp";
/// Each version's folder starts so.
const VERSION: &str = "..kedge-";
/// The owner and the group, which is how a pod's containers share files.
const FILE_MODE: u32 = 0o640;
const FOLDER_MODE: u32 = 0o750;
/// So that a burst of writes is rendered once.
const SETTLE: Duration = Duration::from_millis(200);

type Files = BTreeMap<String, Bytes>;

/// The secrets under a prefix, each as a file named by the rest of its name.
#[derive(Debug, Clone)]
pub struct Rendering {
    prefix: String,
    pub folder: PathBuf,
}

impl FromStr for Rendering {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (prefix, folder) = (text.rsplit_once('=').filter(|it| !it.1.is_empty()))
            .context("give PREFIX=FOLDER, such as db/=/run/secrets/db")?;
        kedge_core::limits::check_name_part(prefix)?;
        let (prefix, folder) = (prefix.into(), folder.into());
        Ok(Self { prefix, folder })
    }
}

impl Rendering {
    /// Returns whether any file changed, and the version from which to watch.
    pub async fn render(&self, client: &Client) -> Result<(bool, u64)> {
        let prefixes = vec![self.prefix.clone()];
        let selection = Selection {
            prefixes,
            ..Selection::default()
        };
        let read = patiently(|| client.read(selection.clone())).await?;
        // `db/pass` gives `password`, as `db/` does.
        let start = self.prefix.rfind('/').map_or(0, |at| at + 1);
        let files = read.secrets.into_iter();
        let files = Files::from_iter(files.map(|it| (it.name[start..].into(), it.value)));
        let folder = self.folder.clone();
        let changed = tokio::task::spawn_blocking(move || install(&folder, &files)).await?;
        let changed = changed.with_context(|| format!("cannot render {:?}", self.folder))?;
        Ok((changed, read.version))
    }

    /// Renders, and again after each change, until something fails. Calls `rendered` with whether a file changed.
    pub async fn follow(&self, client: &Client, rendered: impl Fn(bool)) -> anyhow::Error {
        let follow = async {
            let (changed, mut version) = self.render(client).await?;
            let mut watch = client.watch(&self.prefix, Some(version)).await?;
            rendered(changed);
            loop {
                let changes = watch.next().await?.changes;
                if changes.iter().any(|it| it.version > version) {
                    sleep(SETTLE).await;
                    let changed;
                    (changed, version) = self.render(client).await?;
                    rendered(changed);
                }
            }
        };
        let ended: Result<std::convert::Infallible> = follow.await;
        let Err(error) = ended;
        error
    }
}

/// Returns whether the folder had anything else. If it fails, the folder shows all of the old or all of the new.
fn install(folder: &Path, files: &Files) -> Result<bool> {
    check(files)?;
    let make = |path: &Path| {
        DirBuilder::new()
            .recursive(true)
            .mode(FOLDER_MODE)
            .create(path)
    };
    make(folder)?;
    let tops = BTreeSet::from_iter(files.keys().filter_map(|it| it.split('/').next()));
    let is_own_link =
        |name: &str| fs::read_link(folder.join(name)).is_ok_and(|it| it.starts_with(CURRENT));
    for top in &tops {
        let is_free = is_own_link(top) || fs::symlink_metadata(folder.join(top)).is_err();
        ensure!(
            is_free,
            "a file that is not Kedge's has a secret's name; give a folder of its own"
        );
    }
    let mut old = Files::new();
    let changed = read_all(&folder.join(CURRENT), "", &mut old).is_err() || old != *files;
    if changed {
        let version = format!("{VERSION}{:016x}", rand::random::<u64>());
        make(&folder.join(&version))?;
        let write = |(name, value): (&String, &Bytes)| {
            let path = folder.join(&version).join(name);
            make(path.parent().unwrap_or(folder))?;
            files::replace(&path, value, FILE_MODE)
        };
        (files.iter().try_for_each(write))
            .inspect_err(|_| _ = fs::remove_dir_all(folder.join(&version)))?;
        let _ = fs::remove_file(folder.join(NEXT));
        symlink(&version, folder.join(NEXT))?;
        fs::rename(folder.join(NEXT), folder.join(CURRENT))?;
    }
    for top in tops.iter().filter(|it| !is_own_link(it)) {
        symlink(Path::new(CURRENT).join(top), folder.join(top))?;
    }
    let current = fs::read_link(folder.join(CURRENT))?;
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.starts_with(VERSION) && Path::new(&name) != current {
            fs::remove_dir_all(folder.join(name))?;
        } else if is_own_link(&name) && !tops.contains(&*name) {
            fs::remove_file(folder.join(name))?;
        }
    }
    Ok(changed)
}

/// Whoever may write secrets chooses these names. An error names none, since it is logged.
fn check(files: &Files) -> Result<()> {
    for name in files.keys() {
        // † No name may lead out of the folder, or onto its links.
        let is_plain = |part: &str| !matches!(part, "" | ".") && !part.starts_with("..");
        ensure!(
            name.split('/').all(is_plain),
            "a part of a secret's name starts with two dots"
        );
        let mut folders = name.match_indices('/').map(|(at, _)| &name[..at]);
        ensure!(
            folders.all(|it| !files.contains_key(it)),
            "one secret's name is another's folder, so they can't both be files"
        );
    }
    Ok(())
}

fn read_all(folder: &Path, prefix: &str, files: &mut Files) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = format!("{prefix}{}", entry.file_name().to_string_lossy());
        match entry.file_type()?.is_dir() {
            true => read_all(&entry.path(), &format!("{name}/"), files)?,
            false => drop(files.insert(name, fs::read(entry.path())?.into())),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    fn files(pairs: &[(&str, &'static str)]) -> Files {
        Files::from_iter(
            pairs
                .iter()
                .map(|&(name, value)| (name.into(), value.into())),
        )
    }

    #[test]
    fn a_folder_has_just_the_newest_secrets_and_keeps_other_files() {
        let folder = tempfile::tempdir().unwrap();
        let (path, read) = (folder.path(), |name| {
            fs::read_to_string(folder.path().join(name)).ok()
        });
        fs::write(path.join("own"), "mine").unwrap();
        let first = files(&[("a", "1"), ("tls/key", "2")]);
        assert!(install(path, &first).unwrap() && !install(path, &first).unwrap());
        let mode = path
            .join("tls/key")
            .metadata()
            .unwrap()
            .permissions()
            .mode();
        assert_eq!(mode & 0o777, FILE_MODE);
        assert!(install(path, &files(&[("tls", "3")])).unwrap());
        assert_eq!(
            ["a", "tls", "own"].map(read),
            [None, Some("3".into()), Some("mine".into())]
        );
        assert_eq!(fs::read_dir(path).unwrap().count(), 4);
    }

    #[test]
    fn names_that_cannot_be_files_change_nothing() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("own"), "mine").unwrap();
        install(folder.path(), &files(&[("a", "1")])).unwrap();
        for name in [
            "../out",
            "..x",
            "..data",
            "/b",
            "a/b",
            "own",
            &"n".repeat(300),
        ] {
            assert!(
                install(folder.path(), &files(&[("a", "2"), (name, "x")])).is_err(),
                "{name}"
            );
            assert_eq!(fs::read(folder.path().join("a")).unwrap(), b"1");
        }
    }
}
