//! The token that keeps other local users, and web pages, away from a TCP listener.

use std::{
    fs::OpenOptions,
    io::{ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use hyper::{HeaderMap, header::AUTHORIZATION};
use kedge_client::files;
use kedge_core::error::{Code, Error};

#[derive(Clone)]
pub(crate) struct Token {
    text: Arc<str>,
    /// It compares in constant time.
    hash: blake3::Hash,
    /// Holds the token with which the agent itself logs in.
    pub login_file: Option<PathBuf>,
}

impl Token {
    /// A missing file is made, with a random token.
    pub fn load(path: &Path) -> Result<Self> {
        let mut options = OpenOptions::new();
        let made = match options.write(true).create_new(true).mode(0o600).open(path) {
            Ok(mut file) => writeln!(file, "{}", hex::encode(rand::random::<[u8; 32]>())),
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            Err(error) => Err(error),
        };
        made.with_context(|| format!("cannot create the token file {path:?}"))?;
        let text = files::read_private(path)?;
        let token = text.trim();
        ensure!(
            !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic()),
            "{path:?} must hold one token of printable ASCII, with no spaces; delete it to get a random one"
        );
        Ok(Self {
            text: token.into(),
            hash: hash(token),
            login_file: None,
        })
    }

    /// This token, for itself or for the one with which the agent logs in.
    pub fn trade(&self, proof: &str) -> Option<&str> {
        let own = self
            .login_file
            .as_deref()
            .and_then(|it| files::read_text(it).ok());
        let own = own.filter(|it| !it.trim().is_empty());
        let is_good = hash(proof) == self.hash || own.is_some_and(|it| hash(&it) == hash(proof));
        is_good.then_some(&self.text)
    }

    pub fn admit(&self, headers: &HeaderMap) -> Result<(), Error> {
        if shown(headers).any(|token| hash(token) == self.hash) {
            return Ok(());
        }
        let why = "permission denied; send the token in the agent's --token-file, as a bearer token or X-Vault-Token";
        Err(Error::new(Code::Forbidden, why))
    }
}

pub(crate) fn shown(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    let text = |name: &str| headers.get(name)?.to_str().ok();
    let bearer = text(AUTHORIZATION.as_str()).and_then(|value| {
        let (scheme, token) = value.split_once(' ')?;
        scheme.eq_ignore_ascii_case("bearer").then_some(token)
    });
    [text("x-vault-token"), bearer].into_iter().flatten()
}

fn hash(token: &str) -> blake3::Hash {
    blake3::hash(token.trim().as_bytes())
}
