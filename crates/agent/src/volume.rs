//! A folder of secrets on disk.
//!
//! It is laid out like a Kubernetes volume: each name is a link through `..data`, and one rename
//! replaces them all. So a reader never finds half a file, or a new key beside an old certificate.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, DirBuilder, File, Permissions, TryLockError},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use kedge_client::files;
use kedge_core::ids::Hash;

const CURRENT: &str = "..data";
const NEXT: &str = "..data_tmp";
/// Each version's folder starts so.
const VERSION: &str = "..kedge-";
/// In a version's name, before the hash of its prefix.
const OF_PREFIX: &str = "-of-";
/// Before a service's name and the version that it last heard of: an empty folder.
const TOLD: &str = "..told-";
/// In place of a note's version, while the service can't be told of a change.
const FAILING: &str = "..failing";
/// The owner and the group, which is how a pod's containers share files.
const FILE_MODE: u32 = 0o640;
const FOLDER_MODE: u32 = 0o750;
/// The longest name of a file.
const NAME_MAX: usize = 255;
const BETWEEN_TRIES: Duration = Duration::from_millis(10);
/// An `open` that has followed `..data` still needs the former version, and a busy machine can pause it there.
const FORMER_STAYS_FOR: Duration = Duration::from_millis(500);

pub(crate) type Files = BTreeMap<String, Bytes>;

/// Locked against every other renderer.
pub(crate) struct Volume {
    /// As it was given. A link in it may come to lead elsewhere.
    path: PathBuf,
    /// Where that led.
    folder: PathBuf,
    /// How the names of its prefix's versions end.
    ending: String,
    /// The version that it has.
    pub found: Option<String>,
    _lock: File,
}

pub(crate) struct Installed {
    /// Whether the folder had anything else.
    pub is_new: bool,
    /// Whether it had no version at all.
    pub was_empty: bool,
    /// Of the names and values.
    pub digest: Hash,
    /// The name of the folder that has the files.
    pub version: String,
    /// The one that it had before, perhaps from another renderer.
    pub found: Option<String>,
    /// Why some secrets have no file.
    pub left_out: Option<String>,
    /// The names of others' files that were in the way.
    taken: Vec<String>,
    source: String,
    folder: PathBuf,
    names: Vec<String>,
    stamped: BTreeSet<PathBuf>,
    stamps: Stamps,
    /// A shared lock on the version, which tells other prefixes' renderers that it is in use.
    pub claim: Option<Arc<File>>,
}

/// The folders of versions that have been replaced.
pub(crate) struct Former(Vec<PathBuf>);

/// What has become of an installed version.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Condition {
    Intact,
    LacksFiles,
    /// The path leads to a render of other secrets, or of other versions of them.
    Replaced,
}

/// Of the folder, its version and the folders in that, which change when a name in them does.
type Stamps = Vec<Option<(u64, SystemTime)>>;

/// A version that a service may have yet to hear of. The note of what it has heard outlives the agent.
pub(crate) struct Untold {
    pub folder: PathBuf,
    version: String,
}

impl Volume {
    pub fn lock(path: PathBuf, prefix: &str, patience: Option<Duration>) -> Result<Self> {
        make(&path)?;
        let folder = path.canonicalize()?;
        let lock = File::open(&folder)?;
        match patience {
            Some(patience) => lock_within(&lock, patience)?,
            None => lock.lock()?,
        }
        let ending = format!(
            "{OF_PREFIX}{:.16}",
            Hash::of("kedge rendered prefix", prefix)
        );
        let found = version_in(&folder).ok();
        let is_kept = || {
            File::open(folder.join(CURRENT))
                .is_ok_and(|it| matches!(it.try_lock(), Err(TryLockError::WouldBlock)))
        };
        ensure!(
            found.as_ref().is_some_and(|it| it.ends_with(&ending)) || !is_kept(),
            "a running agent keeps it for another prefix; give each its own folder"
        );
        Ok(Self {
            path,
            folder,
            ending,
            found,
            _lock: lock,
        })
    }

    /// If it fails, the folder shows all of the old or all of the new. The old stays among its [other versions](Self::other_versions).
    ///
    /// `source` stands for the secrets' names and versions, and goes into the name of a new version.
    pub fn install(&self, mut files: Files, source: Hash) -> Result<Installed> {
        let (folder, source) = (&self.folder, format!("-{source:.16}{}", self.ending));
        let taken = tops(&files)
            .into_iter()
            .filter(|it| is_taken(folder, it))
            .map(String::from)
            .collect();
        let left_out = leave_out_misfits(folder, &mut files);
        let tops = tops(&files);
        let mut old = Files::new();
        // Equal files are not enough. The name says whose prefix they are, and tells a slower renderer of this one.
        let is_own = self.found.as_ref().is_some_and(|it| it.ends_with(&source));
        let holds = read_all(&folder.join(CURRENT), "", &mut old).is_ok() && old == files && is_own;
        let (is_new, was_empty) = (!holds, !folder.join(CURRENT).exists());
        if is_new {
            // What a killed renderer left may have the room.
            if !self.has_just_changed() {
                self.other_versions()?.remove()?;
            }
            self.replace(&old, &files, &source)?;
        }
        link(folder, &files)?;
        for entry in fs::read_dir(folder)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if is_own_link(folder, &name) && !tops.contains(&*name) {
                fs::remove_file(folder.join(name))?;
            }
        }
        let (version, data) = (version_in(folder)?, self.path.join(CURRENT));
        let inner = inner_folders(&files).into_iter().map(|it| data.join(it));
        let stamped = inner.chain([self.path.clone(), data.clone()]).collect();
        Ok(Installed {
            is_new,
            was_empty,
            digest: Hash::of("kedge rendered files", &files),
            version,
            found: self.found.clone(),
            left_out,
            taken,
            source,
            // The path may lead elsewhere by now, so the first look is a close one.
            stamps: Stamps::new(),
            stamped,
            claim: (File::open(folder.join(CURRENT)).ok())
                .filter(|it| it.try_lock_shared().is_ok())
                .map(Arc::new),
            folder: self.path.clone(),
            names: files.into_keys().collect(),
        })
    }

    /// None of them becomes the current one again, so their removal needs no lock.
    pub fn other_versions(&self) -> io::Result<Former> {
        let (current, mut others) = (version_in(&self.folder).ok(), Vec::new());
        for entry in fs::read_dir(&self.folder)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name.starts_with(VERSION) && current.as_ref() != Some(&name) {
                others.push(self.folder.join(name));
            }
        }
        Ok(Former(others))
    }

    fn has_just_changed(&self) -> bool {
        let linked = (self.folder.join(CURRENT).symlink_metadata()).and_then(|it| it.modified());
        linked.is_ok_and(|at| at.elapsed().is_ok_and(|age| age < FORMER_STAYS_FOR))
    }

    fn replace(&self, old: &Files, files: &Files, source: &str) -> io::Result<()> {
        let (folder, version) = (
            &self.folder,
            format!("{VERSION}{:016x}{source}", rand::random::<u64>()),
        );
        make(&folder.join(&version))?;
        let write = |(name, value): (&String, &Bytes)| {
            let path = folder.join(&version).join(name);
            make(path.parent().unwrap_or(folder))?;
            // A link needs no sync of its own. Some file systems have none, and another user's file may allow none.
            let former = folder.join(CURRENT).join(name);
            let is_linked = old.get(name) == Some(value)
                && former
                    .symlink_metadata()
                    .is_ok_and(|it| it.is_file() && it.mode() & 0o7777 & !FILE_MODE == 0)
                && fs::hard_link(former, &path).is_ok();
            match is_linked {
                true => Ok(()),
                false => files::replace(&path, value, FILE_MODE),
            }
        };
        let sync = |inner| File::open(folder.join(&version).join(inner))?.sync_all();
        (files.iter().try_for_each(write))
            .and_then(|()| inner_folders(files).into_iter().try_for_each(sync))
            .inspect_err(|_| _ = fs::remove_dir_all(folder.join(&version)))?;
        // New names lead nowhere until the rename, which so shows them with the rest.
        link(folder, files)?;
        let _ = fs::remove_file(folder.join(NEXT));
        symlink(&version, folder.join(NEXT))?;
        fs::rename(folder.join(NEXT), folder.join(CURRENT))
    }
}

impl Former {
    pub fn remove_once_unused(self) -> io::Result<()> {
        if !self.0.is_empty() {
            std::thread::sleep(FORMER_STAYS_FOR);
        }
        self.remove()
    }

    fn remove(self) -> io::Result<()> {
        (self.0.iter()).try_for_each(|version| match fs::remove_dir_all(version) {
            // Another renderer has come first.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        })
    }
}

impl Installed {
    pub fn untold(&self) -> Untold {
        Untold {
            folder: self.folder.clone(),
            version: self.version.clone(),
        }
    }

    /// Whether the folder had neither `own`, nor another renderer's version of these same secrets.
    pub fn has_replaced_other_than(&self, own: &str) -> bool {
        (self.found.as_ref()).is_some_and(|it| it != own && !it.ends_with(&self.source))
    }

    /// Cheap enough for every second.
    pub fn may_be_altered(&self) -> bool {
        stamps(&self.stamped) != self.stamps || self.is_replaced()
    }

    /// What a service or its command does to the files, short of removing them, is their business.
    pub fn condition(&mut self) -> Condition {
        self.stamps = stamps(&self.stamped);
        let mut names = self.names.iter().map(String::as_str).chain([CURRENT]);
        match names.all(|it| !matches!(self.folder.join(it).try_exists(), Ok(false))) {
            _ if self.is_replaced() => Condition::Replaced,
            true if self.taken.iter().all(|it| is_taken(&self.folder, it)) => Condition::Intact,
            _ => Condition::LacksFiles,
        }
    }

    /// Another renderer's version of the same secrets is as good as this one.
    fn is_replaced(&self) -> bool {
        match version_in(&self.folder) {
            Ok(version) => version != self.version && !version.ends_with(&self.source),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        }
    }
}

impl Untold {
    /// Also if the service has no note at all, since it may have read an earlier version.
    pub fn is_news_to(&self, service: &str) -> bool {
        !self.note(service).exists()
    }

    /// If the note can't be made, the service is only told once more.
    pub fn told(self, service: &str) {
        let _ = (DirBuilder::new().mode(FOLDER_MODE)).create(self.note(service));
        for old in self.former_notes(service) {
            let _ = fs::remove_dir(old);
        }
    }

    /// Whether the service has been told of an earlier version.
    pub fn is_change_to(&self, service: &str) -> bool {
        self.former_notes(service).next().is_some()
    }

    /// It lasts until the service is [told](Self::told).
    pub fn note_failure(&self, service: &str) {
        let _ = (DirBuilder::new().mode(FOLDER_MODE)).create(self.failure(service));
    }

    pub fn has_failed(&self, service: &str) -> bool {
        self.failure(service).exists()
    }

    fn failure(&self, service: &str) -> PathBuf {
        self.folder.join(format!("{TOLD}{service}{FAILING}"))
    }

    fn note(&self, service: &str) -> PathBuf {
        self.folder.join(format!("{TOLD}{service}{}", self.version))
    }

    fn former_notes(&self, service: &str) -> impl Iterator<Item = PathBuf> {
        let (start, own) = (format!("{TOLD}{service}"), self.note(service));
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let notes = entries.filter(move |it| it.file_name().to_string_lossy().starts_with(&start));
        notes.map(|it| it.path()).filter(move |it| *it != own)
    }
}

fn version_in(folder: &Path) -> io::Result<String> {
    fs::read_link(folder.join(CURRENT)).map(|it| it.to_string_lossy().into_owned())
}

fn lock_within(folder: &File, patience: Duration) -> Result<()> {
    let began = Instant::now();
    while began.elapsed() < patience {
        match folder.try_lock() {
            Err(TryLockError::WouldBlock) => std::thread::sleep(BETWEEN_TRIES),
            locked => return Ok(locked?),
        }
    }
    bail!("another agent has kept it locked for {patience:?}; check whether that one is paused")
}

/// With its parents, and open to the group whatever the umask.
fn make(path: &Path) -> io::Result<()> {
    if path.is_dir() || path.as_os_str().is_empty() {
        return Ok(());
    }
    path.parent().map_or(Ok(()), make)?;
    (DirBuilder::new().recursive(true).mode(FOLDER_MODE)).create(path)?;
    let mode = path.metadata()?.mode();
    // A change of mode can clear the bit by which the files get the folder's group.
    match mode & FOLDER_MODE {
        FOLDER_MODE => Ok(()),
        _ => fs::set_permissions(path, Permissions::from_mode(mode | FOLDER_MODE)),
    }
}

fn tops(files: &Files) -> BTreeSet<&str> {
    BTreeSet::from_iter(files.keys().filter_map(|it| it.split('/').next()))
}

/// The empty path is one of them, if there are any files.
fn inner_folders(files: &Files) -> BTreeSet<&Path> {
    BTreeSet::from_iter(
        files
            .keys()
            .flat_map(|it| Path::new(it).ancestors().skip(1)),
    )
}

fn link(folder: &Path, files: &Files) -> io::Result<()> {
    let mut missing = tops(files)
        .into_iter()
        .filter(|it| !is_own_link(folder, it));
    missing.try_for_each(|top| symlink(Path::new(CURRENT).join(top), folder.join(top)))
}

fn is_own_link(folder: &Path, name: &str) -> bool {
    fs::read_link(folder.join(name)).is_ok_and(|it| it.starts_with(CURRENT))
}

fn is_taken(folder: &Path, name: &str) -> bool {
    !is_own_link(folder, name) && fs::symlink_metadata(folder.join(name)).is_ok()
}

fn stamps(folders: &BTreeSet<PathBuf>) -> Stamps {
    let stamp = |path: &PathBuf| {
        let found = path.metadata().ok()?;
        Some((found.ino(), found.modified().ok()?))
    };
    folders.iter().map(stamp).collect()
}

/// Whoever may write secrets chooses their names, and one that can't be a file must not hold back the others.
/// Returns why any were left out. That names none, since it is logged.
fn leave_out_misfits(folder: &Path, files: &mut Files) -> Option<String> {
    let (count, mut reasons) = (files.len(), BTreeSet::new());
    files.retain(|name, _| misfit(folder, name).map(|it| reasons.insert(it)).is_none());
    let mut clashing = Vec::new();
    for name in files.keys() {
        let outer = name.match_indices('/').map(|(at, _)| &name[..at]);
        for outer in outer.filter(|it| files.contains_key(*it)) {
            // A service may be reading the one that is there.
            let is_there = folder.join(CURRENT).join(outer).is_file();
            clashing.push(if is_there { name } else { outer }.to_owned());
            reasons.insert("one secret's name is another's folder");
        }
    }
    clashing.iter().for_each(|it| _ = files.remove(it));
    let reasons = Vec::from_iter(reasons).join("; ");
    let count = count - files.len();
    (count > 0).then(|| format!("{count} of its secrets can't be files: {reasons}"))
}

fn misfit(folder: &Path, name: &str) -> Option<&'static str> {
    // † No name may lead out of the folder, or onto its links.
    let is_plain = |part: &str| !matches!(part, "" | ".") && !part.starts_with("..");
    let top = name.split('/').next()?;
    if !name.split('/').all(is_plain) {
        Some("a part of a name starts with two dots")
    } else if name.split('/').any(|it| it.len() > NAME_MAX) {
        Some("a part of a name has over 255 bytes")
    } else if is_taken(folder, top) {
        Some("a file that is not Kedge's has a secret's name, so give a folder of its own")
    } else {
        None
    }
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
    use super::*;

    fn install(folder: &Path, files: &Files) -> Result<bool> {
        let volume = Volume::lock(folder.into(), "", None)?;
        let installed = volume.install(files.clone(), Hash::of("test", files))?;
        volume.other_versions()?.remove()?;
        ensure!(installed.left_out.is_none());
        installed.untold().told("service");
        Ok(installed.is_new)
    }

    #[test]
    fn a_folder_has_one_renderer_at_a_time() {
        let folder = tempfile::tempdir().unwrap();
        let _held = Volume::lock(folder.path().into(), "", None).unwrap();
        assert!(File::open(&folder).unwrap().try_lock().is_err());
    }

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
        assert_eq!(fs::read_dir(path).unwrap().count(), 5);
    }

    #[test]
    fn only_the_files_that_differ_are_written_anew() {
        let folder = tempfile::tempdir().unwrap();
        let (path, names) = (folder.path(), ["same/file", "changed", "altered", "opened"]);
        let inodes = || names.map(|it| path.join(it).metadata().unwrap().ino());
        let mut all = files(&names.map(|it| (it, "1")));
        install(path, &all).unwrap();
        let before = inodes();
        fs::write(path.join("altered"), "by the service").unwrap();
        fs::set_permissions(path.join("opened"), Permissions::from_mode(0o666)).unwrap();
        fs::set_permissions(path.join("same/file"), Permissions::from_mode(0o600)).unwrap();
        all.insert("changed".into(), "2".into());
        install(path, &all).unwrap();
        let kept = std::iter::zip(before, inodes()).map(|(old, new)| old == new);
        assert_eq!(Vec::from_iter(kept), [true, false, false, false]);
        assert_eq!(
            names.map(|it| fs::read(path.join(it)).unwrap()),
            [b"1", b"2", b"1", b"1"]
        );
    }

    #[test]
    fn a_new_name_is_there_as_soon_as_a_file_points_to_it() {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut all) = (folder.path(), Files::new());
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                for number in 0..30 {
                    all.insert(format!("key-{number}"), "key".into());
                    all.insert("current".into(), format!("key-{number}").into());
                    install(path, &all).unwrap();
                }
            });
            while !writer.is_finished() {
                if let Ok(name) = fs::read_to_string(path.join("current")) {
                    assert!(path.join(name).is_symlink());
                }
            }
        });
    }

    #[test]
    fn an_open_that_has_followed_the_link_finds_its_file_for_a_while() {
        let folder = tempfile::tempdir().unwrap();
        install(folder.path(), &files(&[("same", "1"), ("other", "1")])).unwrap();
        let followed = folder.path().join("same").canonicalize().unwrap();
        let volume = Volume::lock(folder.path().into(), "", None).unwrap();
        let next = files(&[("same", "1"), ("other", "2")]);
        volume.install(next, Hash::of_bytes(b"next")).unwrap();
        let (installed, former) = (Instant::now(), volume.other_versions().unwrap());
        assert!(followed.exists());
        former.remove_once_unused().unwrap();
        assert!(!followed.exists() && installed.elapsed() >= FORMER_STAYS_FOR);
    }

    #[test]
    fn what_a_killed_render_left_goes_before_the_next_needs_its_room() {
        let folder = tempfile::tempdir().unwrap();
        let left = folder.path().join(format!("{VERSION}left"));
        fs::create_dir(&left).unwrap();
        // Only the kernel refuses so long a path.
        let name = vec!["n".repeat(200); 30].join("/");
        assert!(install(folder.path(), &files(&[(&name, "x")])).is_err());
        assert!(!left.exists());
    }

    #[test]
    fn names_that_cannot_be_files_hold_back_no_other() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("own"), "mine").unwrap();
        for name in [
            "../out",
            "..x",
            "..data",
            "/b",
            "a/b",
            "own",
            &"n".repeat(300),
        ] {
            install(folder.path(), &files(&[("a", "1"), ("gone", "1")])).unwrap();
            assert!(
                install(folder.path(), &files(&[("a", "2"), (name, "x")])).is_err(),
                "{name}"
            );
            let mut rendered = Files::new();
            read_all(&folder.path().join(CURRENT), "", &mut rendered).unwrap();
            assert_eq!(rendered, files(&[("a", "2")]));
            assert_eq!(fs::read(folder.path().join("own")).unwrap(), b"mine");
            assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 5);
        }
    }

    #[test]
    fn another_renderers_version_of_the_same_secrets_is_no_change() {
        let folder = tempfile::tempdir().unwrap();
        let render = |source: u8| {
            let volume = Volume::lock(folder.path().into(), "db/", None).unwrap();
            let files = Files::from([("password".into(), "same".into())]);
            volume.install(files, Hash::of_bytes(&[source])).unwrap()
        };
        let own = render(1).version;
        render(2);
        assert!(!render(2).has_replaced_other_than(&own));
        assert!(render(3).has_replaced_other_than(&own));
    }
}
