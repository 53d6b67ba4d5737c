//! The folder in which a server keeps its files, while volumes come and go at its path.

use std::{
    io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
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
    /// How many mounts led to it then.
    mounts: usize,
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
        if let Some(used) = self.used().filter(|it| Some(it.identity) != identity) {
            let is_bare = match &found {
                Some(found) => mounts_to(found)? < used.mounts,
                None => {
                    let mut above = self.path.ancestors().skip(1).map(Folder::open);
                    let nearest = above.find_map(Result::ok).ok_or(io::ErrorKind::NotFound)?;
                    mounts_to(&nearest)? < used.mounts
                }
            };
            // † What is written under a mount point is hidden as soon as its volume is back.
            if is_bare && !mounts_to(&used.folder).is_ok_and(|it| it >= used.mounts) {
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
                mounts: mounts_to(folder)?,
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

/// How often the way up from it leaves a mount. A volume that has been detached has no way up.
fn mounts_to(folder: &Folder) -> io::Result<usize> {
    let place = |way: &Path| -> io::Result<_> {
        let about = fs::statat(&folder.0, way, AtFlags::empty())?;
        // Only this tells two mounts of one device apart, and older kernels lack it.
        let mount = fs::statx(&folder.0, way, AtFlags::empty(), StatxFlags::MNT_ID);
        let mount = mount.map(|it| it.stx_mnt_id).unwrap_or_default();
        Ok(((about.st_dev, mount), about.st_ino))
    };
    let (mut way, mut mounts) = (PathBuf::from("."), 0);
    let mut below = place(&way)?;
    loop {
        way.push("..");
        match place(&way) {
            Ok(above) if above == below => return Ok(mounts),
            Ok(above) => mounts += usize::from(std::mem::replace(&mut below, above).0 != above.0),
            // A relative path may lie below a folder that this user can't enter.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(mounts),
            Err(error) => return Err(error),
        }
    }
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
