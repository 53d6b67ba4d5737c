//! The folder in which a server keeps its files, while volumes come and go at its path.

use std::{
    collections::BTreeMap,
    io,
    os::{
        fd::AsRawFd,
        unix::fs::{DirBuilderExt, MetadataExt},
    },
    path::{Path, PathBuf},
    sync::{Arc, Mutex, Once, PoisonError},
    time::{Duration, SystemTime},
};

use rustix::fs::{self, AtFlags, StatxFlags};

use crate::{Folder, Identity, if_found};

pub struct Home {
    path: PathBuf,
    /// The last that was written in.
    used: Mutex<Option<Arc<Used>>>,
}

struct Used {
    folder: Folder,
    identity: Identity,
    /// Of the folder that this process began in.
    first: Identity,
    mount: Option<u64>,
    /// All that there were then.
    mounts: BTreeMap<u64, String>,
    since: SystemTime,
    /// Its path, without links.
    place: Option<PathBuf>,
    warning: Once,
}

impl Home {
    pub fn new(path: PathBuf) -> Self {
        let used = Mutex::default();
        let home = Self { path, used };
        // Its first use tries again.
        let _ = home.present().and_then(|it| home.settle_in(&it));
        home
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The folder at its path. But a volume that has been detached is still the one to use, if it works at all.
    pub fn present(&self) -> io::Result<Folder> {
        let found = if_found(Folder::open(&self.path))?;
        let identity = found.as_ref().map(Folder::identity).transpose()?;
        // The next start will most likely be where the last one was.
        let is_other = |it: &Arc<Used>| ![Some(it.identity), Some(it.first)].contains(&identity);
        if let Some(used) = self.used().filter(is_other) {
            let mut above = self.path.ancestors().map(Folder::open);
            let mount = match &found {
                Some(found) => mount_of(found),
                None => above.find_map(Result::ok).as_ref().and_then(mount_of),
            };
            let (then, now) = (&used.mounts, mounts()?);
            let has_left = used
                .mount
                .is_some_and(|it| then.get(&it).is_some_and(|was| now.get(&it) != Some(was)));
            let places = self.path.canonicalize().ok().zip(used.place.as_ref());
            let is_new = found.as_ref().map(|it| is_filled_since(it, used.since));
            let is_bare = mount.is_some_and(|it| now.get(&it) == then.get(&it))
                && is_new.transpose()? != Some(true)
                && places.is_none_or(|(now, then)| now == *then);
            // † What is written under a mount point is hidden as soon as its volume is back.
            if is_bare && has_left {
                used.warning.call_once(|| {
                    let path = self.path.display();
                    tracing::warn!("goes on in the volume that was taken off {path}: mount it again, or the next start uses the folder beneath")
                });
                return used.folder.0.try_clone().map(Folder);
            }
        }
        Ok(found.ok_or(io::ErrorKind::NotFound)?)
    }

    /// Like [`Self::present`], but it first makes the folder if that is missing.
    pub fn made(&self) -> io::Result<Folder> {
        if_found(self.present())?
            .map_or_else(|| make_folder(&self.path).and_then(|()| self.present()), Ok)
    }

    /// Call it before writing in a folder that [`Self::present`] gave.
    pub fn settle_in(&self, folder: &Folder) -> io::Result<()> {
        let identity = folder.identity()?;
        if self.used().is_none_or(|it| it.identity != identity) {
            let used = Used {
                first: self.used().map_or(identity, |it| it.first),
                mount: mount_of(folder),
                mounts: mounts().unwrap_or_default(),
                since: SystemTime::now(),
                place: self.path.canonicalize().ok(),
                warning: Once::new(),
                folder: Folder(folder.0.try_clone()?),
                identity,
            };
            let mut slot = self.used.lock().unwrap_or_else(PoisonError::into_inner);
            *slot = Some(Arc::new(used));
        }
        Ok(())
    }

    /// Both of those.
    pub fn for_writing(&self) -> io::Result<Folder> {
        let folder = self.made()?;
        self.settle_in(&folder)?;
        Ok(folder)
    }

    fn used(&self) -> Option<Arc<Used>> {
        (self.used.lock().unwrap_or_else(PoisonError::into_inner)).clone()
    }
}

/// Nothing can fill or move a folder while a volume covers it.
fn is_filled_since(folder: &Folder, since: SystemTime) -> io::Result<bool> {
    let about = folder.0.metadata()?;
    let changed = Duration::new(about.ctime().max(0) as u64, about.ctime_nsec() as u32);
    Ok(SystemTime::UNIX_EPOCH + changed > since && !folder.names()?.is_empty())
}

/// Each by its number: what it mounts, and where. Empty where the system does not say.
fn mounts() -> io::Result<BTreeMap<u64, String>> {
    let table = if_found(std::fs::read("/proc/self/mountinfo"))?.unwrap_or_default();
    let entry = |line: &str| {
        let fields = Vec::from_iter(line.split(' '));
        Some((fields[0].parse().ok()?, fields.get(2..5)?.join(" ")))
    };
    Ok(String::from_utf8_lossy(&table)
        .lines()
        .filter_map(entry)
        .collect())
}

/// No other mount gets that number while the folder is open.
fn mount_of(folder: &Folder) -> Option<u64> {
    let about = fs::statx(&folder.0, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok();
    let about = about.filter(|it| it.stx_mask & StatxFlags::MNT_ID.bits() != 0);
    // Before Linux 5.8 only this tells.
    about.map(|it| it.stx_mnt_id).or_else(|| {
        let path = format!("/proc/self/fdinfo/{}", folder.0.as_raw_fd());
        let text = std::fs::read_to_string(path).ok()?;
        let number = text.lines().find_map(|it| it.strip_prefix("mnt_id:"))?;
        number.trim().parse().ok()
    })
}

/// Makes a private folder and its parents, so that they outlast a power loss.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else {
        return Ok(());
    };
    make_folder(parent)?;
    std::fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&folder)?;
    std::fs::File::open(parent)?.sync_all()
}
