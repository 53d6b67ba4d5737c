//! Where the agent listens: a Unix socket for its own user, or loopback with a token.

use std::{
    fs::{self, DirBuilder, Permissions},
    io::ErrorKind,
    net::SocketAddr,
    os::unix::fs::{DirBuilderExt, FileTypeExt, MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use kedge_api::{Connection, listen};
use tokio::{
    io::BufReader,
    net::{TcpListener, UnixListener, UnixStream},
};

use crate::{local::Local, socket::Stream, token::Token};

pub struct Listener(Kind);

/// What a listener's callers speak.
pub(crate) enum Protocol {
    /// With the token that they need.
    Http(Option<Token>),
    /// With the name of the key.
    Kubernetes(String),
}

enum Kind {
    Unix {
        listener: UnixListener,
        path: PathBuf,
        owner: u32,
        kubernetes_key: Option<String>,
    },
    Tcp {
        listener: TcpListener,
        address: SocketAddr,
        token: Token,
        token_file: PathBuf,
    },
}

impl Listener {
    /// Replaces a socket that an agent left behind when it was killed.
    pub async fn unix(path: &Path) -> Result<Self> {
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
            std::io::Result::Ok((listener, path.metadata()?.uid()))
        };
        let (listener, owner) = bind().with_context(|| format!("cannot listen on {path:?}"))?;
        Ok(Self(Kind::Unix {
            listener,
            path,
            owner,
            kubernetes_key: None,
        }))
    }

    /// Such a socket, on which the agent is Kubernetes' KMS provider with this key.
    pub async fn kubernetes(path: &Path, key: String) -> Result<Self> {
        kedge_core::limits::check_name(&key).context("this is no name for a key")?;
        let mut listener = Self::unix(path).await?;
        if let Kind::Unix { kubernetes_key, .. } = &mut listener.0 {
            *kubernetes_key = Some(key);
        }
        Ok(listener)
    }

    /// Lets Vault's clients log in with the token in this file.
    pub fn take_logins_with(&mut self, file: PathBuf) {
        if let Kind::Tcp { token, .. } = &mut self.0 {
            token.login_file = Some(file);
        }
    }

    pub async fn tcp(address: SocketAddr, token_file: &Path) -> Result<Self> {
        ensure!(
            address.ip().is_loopback(),
            "the agent speaks plain HTTP, so it listens only on loopback; use 127.0.0.1:PORT"
        );
        let token = Token::load(token_file)?;
        let listener = TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self(Kind::Tcp {
            address: listener.local_addr()?,
            listener,
            token,
            token_file: token_file.into(),
        }))
    }

    /// In the form that `VAULT_ADDR` and `KEDGE_AGENT` take.
    pub fn url(&self) -> String {
        match &self.0 {
            Kind::Unix { path, .. } => format!("unix://{}", path.display()),
            Kind::Tcp { address, .. } => format!("http://{address}"),
        }
    }

    /// Where the next agent that listens here finds the calls that may be repeated.
    pub(crate) fn file_for_calls(&self) -> Option<PathBuf> {
        match &self.0 {
            Kind::Unix {
                path,
                kubernetes_key,
                ..
            } => kubernetes_key
                .is_none()
                .then(|| path.with_added_extension("calls")),
            Kind::Tcp {
                address,
                token_file,
                ..
            } => Some(token_file.with_added_extension(format!("{}.calls", address.port()))),
        }
    }

    pub(crate) fn protocol(&self) -> Protocol {
        match &self.0 {
            Kind::Unix { kubernetes_key, .. } => kubernetes_key
                .clone()
                .map_or(Protocol::Http(None), Protocol::Kubernetes),
            Kind::Tcp { token, .. } => Protocol::Http(Some(token.clone())),
        }
    }

    pub(crate) async fn accept(&self) -> Stream {
        let (listener, owner) = match &self.0 {
            Kind::Tcp { listener, .. } => return Stream::tcp(listen::accept(listener).await),
            Kind::Unix {
                listener, owner, ..
            } => (listener, *owner),
        };
        loop {
            match listener.accept().await {
                // The file's mode is not enough: it is set only after the socket exists.
                Ok((stream, _)) => match stream.peer_cred().map(|peer| peer.uid()) {
                    Ok(user) if user == owner || user == 0 => match Local::new(stream) {
                        Ok(local) => return Stream::unix(local),
                        Err(error) => tracing::warn!("cannot take a connection: {error}"),
                    },
                    _ => tracing::warn!("refused a connection from another user"),
                },
                // Running out of files passes as connections close.
                Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if let Kind::Unix { path, .. } = &self.0 {
            let _ = fs::remove_file(path);
        }
    }
}

/// A local program's connection, which is also the body of its request.
pub(crate) type Caller = Connection<BufReader<Stream>>;
