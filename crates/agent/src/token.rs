//! The token that keeps other local users, and web pages, away from a TCP listener.

use std::{
    fs::OpenOptions,
    io::{ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use hyper::{HeaderMap, header::AUTHORIZATION};
use kedge_client::files;
use kedge_core::error::{Code, Error};

/// Only its hash, which compares in constant time.
#[derive(Clone, Copy)]
pub(crate) struct Token(blake3::Hash);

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
        Ok(Self(blake3::hash(token.as_bytes())))
    }

    pub fn admit(&self, headers: &HeaderMap) -> Result<(), Error> {
        let text = |name: &str| headers.get(name)?.to_str().ok();
        let bearer = text(AUTHORIZATION.as_str()).and_then(|value| {
            let (scheme, token) = value.split_once(' ')?;
            scheme.eq_ignore_ascii_case("bearer").then_some(token)
        });
        let mut offered = [bearer, text("x-vault-token")].into_iter().flatten();
        if offered.any(|token| blake3::hash(token.trim().as_bytes()) == self.0) {
            return Ok(());
        }
        let why = "permission denied; send the token in the agent's --token-file, as a bearer token or X-Vault-Token";
        Err(Error::new(Code::Forbidden, why))
    }
}
