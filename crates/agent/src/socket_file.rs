//! A Unix socket for the agent's own user, whose file is put back if it is removed.

use std::{
    fs::{self, DirBuilder, Metadata, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, FileTypeExt, MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use tokio::{
    net::{UnixListener, UnixStream},
    time::{sleep, timeout},
};

use crate::{local::Local, reach};

/// A cleaner may empty a folder for temporary files, and systemd removes one that two units share.
pub(crate) const LOOK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct SocketFile {
    pub path: PathBuf,
    listener: UnixListener,
    made: Metadata,
}

impl SocketFile {
    /// Replaces a socket that an agent left behind when it was killed.
    pub async fn listen(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path).context("the socket's path is not valid")?;
        if let Ok(existing) = path.symlink_metadata() {
            ensure!(
                existing.file_type().is_socket(),
                "{path:?} exists and is not a socket; choose another path"
            );
            match UnixStream::connect(&path).await {
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
                    fs::remove_file(&path)?
                }
                _ => bail!("{path:?} is in use; stop that agent, or choose another path"),
            }
        }
        let bind = || {
            let folder = path.parent().unwrap_or(&path);
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(folder)?;
            let listener = UnixListener::bind(&path)?;
            fs::set_permissions(&path, Permissions::from_mode(0o600))?;
            io::Result::Ok((listener, path.metadata()?))
        };
        let (listener, made) = bind().with_context(|| format!("cannot listen on {path:?}"))?;
        Ok(Self {
            path,
            listener,
            made,
        })
    }

    pub async fn accept(&mut self) -> Local {
        loop {
            match timeout(LOOK_INTERVAL, self.listener.accept()).await {
                // The file's mode is not enough: it is set only after the socket exists.
                Ok(Ok((stream, _))) => match stream.peer_cred().map(|peer| peer.uid()) {
                    Ok(user) if user == self.made.uid() || user == 0 => match Local::new(stream) {
                        Ok(local) => return local,
                        Err(error) => tracing::warn!("cannot take a connection: {error}"),
                    },
                    _ => tracing::warn!("refused a connection from another user"),
                },
                // Running out of files passes as connections close.
                Ok(Err(_)) => sleep(Duration::from_millis(50)).await,
                Err(_) => {
                    let trouble = self.put_back().await.err();
                    let what = format!("{:?}", self.path);
                    reach::note(&what, trouble.map(|it| format!("{it:#}")));
                }
            }
        }
    }

    async fn put_back(&mut self) -> Result<()> {
        if !self.is_in_place() {
            // The old one still holds its file's number, so the new file is not taken for it.
            *self = Self::listen(&self.path).await?;
            tracing::warn!("{:?} was removed, so it has made it again", self.path);
        }
        Ok(())
    }

    fn is_in_place(&self) -> bool {
        let identity = |file: &Metadata| (file.dev(), file.ino());
        (self.path.metadata()).is_ok_and(|it| identity(&it) == identity(&self.made))
    }
}

impl Drop for SocketFile {
    fn drop(&mut self) {
        if self.is_in_place() {
            let _ = fs::remove_file(&self.path);
        }
    }
}
