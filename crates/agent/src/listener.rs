//! Where the agent listens: a Unix socket for its own user, or loopback with a token.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use kedge_api::{Connection, listen};
use tokio::{io::BufReader, net::TcpListener};

use crate::{socket::Stream, socket_file::SocketFile, token::Token};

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
        socket: SocketFile,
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
    pub async fn unix(path: &Path) -> Result<Self> {
        Ok(Self(Kind::Unix {
            socket: SocketFile::listen(path).await?,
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
        let listener = kedge_sockets::listen(address);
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
            Kind::Unix { socket, .. } => format!("unix://{}", socket.path.display()),
            Kind::Tcp { address, .. } => format!("http://{address}"),
        }
    }

    /// Where the next agent that listens here finds the calls that may be repeated.
    pub(crate) fn file_for_calls(&self) -> Option<PathBuf> {
        match &self.0 {
            Kind::Unix {
                socket,
                kubernetes_key,
            } => kubernetes_key
                .is_none()
                .then(|| socket.path.with_added_extension("calls")),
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

    pub(crate) async fn accept(&mut self) -> Stream {
        match &mut self.0 {
            Kind::Tcp { listener, .. } => Stream::tcp(listen::accept(listener).await),
            Kind::Unix { socket, .. } => Stream::unix(socket.accept().await),
        }
    }
}

/// A local program's connection, which is also the body of its request.
pub(crate) type Caller = Connection<BufReader<Stream>>;
