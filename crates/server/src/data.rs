//! A data directory, which belongs to one cluster, and which only one process may use at a time.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use kedge_core::ids::ClusterId;
use kedge_store::make_folder;

use crate::{files, process};

/// Followed by the cluster's id. It is in the name, where no damage can turn it into another's.
const MARK: &str = "cluster-";
const MARK_TEXT: &[u8] = b"This file's name says which Kedge cluster this folder belongs to.\n";

/// Marks the directory as this cluster's, or refuses it untouched.
///
/// Release 0.1.0 left no mark. `looks_foreign` then says if this server's keys fail to open it.
pub(crate) fn claim(
    data: &Path,
    cluster: &ClusterId,
    looks_foreign: impl FnOnce() -> Result<bool>,
) -> Result<()> {
    let shown = data.display();
    let names = fs::read_dir(data).and_then(|entries| {
        (entries.map(|entry| Ok(entry?.file_name()))).collect::<io::Result<Vec<_>>>()
    });
    let names = names.with_context(|| format!("cannot use {shown} as the data directory"))?;
    let owner = |name: &std::ffi::OsString| name.to_str()?.strip_prefix(MARK)?.parse().ok();
    let owners: Vec<ClusterId> = names.iter().filter_map(owner).collect();
    if let Some(other) = owners.iter().find(|&owner| owner != cluster) {
        bail!(
            "the data directory {shown} is from cluster {other:.16}, and this server is of cluster \
             {cluster:.16}. Nothing in it was changed. Run it with its own cluster's server folder, \
             or give this server an empty one"
        );
    }
    if owners.is_empty() {
        let mark = data.join(format!("{MARK}{cluster}"));
        ensure!(
            !looks_foreign()?,
            "this server's keys do not open the data directory {shown}, so it is from another \
             cluster or server. Nothing in it was changed. Run it with its own server folder, or \
             give this server an empty one. If it is this server's, and damaged, create the file {}",
            mark.display()
        );
        // A full disk must not stop a start, and the next start can tell by the keys.
        if let Err(error) = files::write_private(&mark, MARK_TEXT) {
            tracing::warn!("{error:#}");
        }
    }
    Ok(())
}

/// Guards against an operator's mistake. No promise rests on it, since a host can copy the disk.
pub(crate) struct DataLock {
    _folder: File,
}

impl DataLock {
    /// Makes the directory if it is missing. The lock is on the directory itself, so it needs no free space.
    pub(crate) async fn take(data: &Path) -> Result<Self> {
        let context = || format!("cannot use {} as the data directory", data.display());
        make_folder(data).with_context(context)?;
        let folder = File::open(data).with_context(context)?;
        let lock = || folder.try_lock().map_err(io::Error::from);
        match process::outwait_predecessor(io::ErrorKind::WouldBlock, lock).await {
            Ok(()) => Ok(Self { _folder: folder }),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => bail!(
                "another process is using the data directory {}; stop it, or give this one its own `data`",
                data.display()
            ),
            Err(error) => Err(error).with_context(context),
        }
    }
}
