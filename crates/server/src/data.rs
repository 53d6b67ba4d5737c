//! A data directory, which only one process may use at a time.

use std::{fs::File, io, path::Path};

use anyhow::{Context, Result, bail};
use kedge_store::make_folder;

use crate::process;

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
