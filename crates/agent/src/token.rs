//! The token that keeps other local users, and web pages, away from a TCP listener.

use std::{
    fs::OpenOptions,
    io::{ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result, ensure};
use hyper::HeaderMap;
use kedge_client::files;
use kedge_core::error::{Code, Error};
use kedge_vault::tokens::shown;

const CHILD: &str = "kedge.";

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

    /// What AWS's clients sign with.
    pub fn secret(&self) -> &str {
        &self.text
    }

    /// One that ends at this Unix second. It needs no memory, so it outlives a restart.
    pub fn child(&self, end_s: u64) -> String {
        let seal = blake3::keyed_hash(self.hash.as_bytes(), &end_s.to_be_bytes());
        format!("{CHILD}{end_s}.{seal}")
    }

    /// If this is a child: when it ends.
    pub fn end_of(&self, token: &str) -> Option<u64> {
        let end_s = token
            .trim()
            .strip_prefix(CHILD)?
            .split_once('.')?
            .0
            .parse()
            .ok()?;
        (hash(token) == hash(&self.child(end_s))).then_some(end_s)
    }

    /// The first of the tokens shown that is good.
    pub fn good<'a>(&self, headers: &'a HeaderMap) -> Option<&'a str> {
        let is_alive = |token| self.end_of(token).is_some_and(|end_s| now_s() < end_s);
        shown(headers).find(|token| hash(token) == self.hash || is_alive(token))
    }

    /// Returns when the token ends, if it does.
    pub fn admit(&self, headers: &HeaderMap) -> Result<Option<u64>, Error> {
        if let Some(token) = self.good(headers) {
            return Ok(self.end_of(token));
        }
        let why = "permission denied; send the token in the agent's --token-file, as a bearer token or X-Vault-Token";
        Err(Error::new(Code::Forbidden, why))
    }
}

pub(crate) fn ended() -> Error {
    Error::new(Code::Forbidden, "permission denied; this token has ended")
}

pub(crate) fn now_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn hash(token: &str) -> blake3::Hash {
    blake3::hash(token.trim().as_bytes())
}
