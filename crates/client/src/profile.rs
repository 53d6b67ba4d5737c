//! The profile: a TOML file with seed addresses, the trust root and a credential.

use std::{
    fmt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use kedge_core::{genesis::UNBOUND, ids::Hash, trust::TrustRoot, wire};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    Config, Credential, CredentialError, Login, Notary, Trust, driver,
    files::{self, FileError},
};

const FORMAT: u32 = 1;

#[derive(Clone)]
pub struct Profile {
    /// `HOST:PORT` of some key nodes, and `registry@HOST:PORT` of each replica.
    pub seeds: Vec<String>,
    pub trust_root: TrustRoot,
    /// In DER, oldest first. Once the registry's root has been replaced, they take the place of the trust root's
    /// CA for nodes. The library trusts only the last.
    pub node_cas: Vec<Vec<u8>>,
    /// The certificate and key as PEM text, or else the path of such a file, from the profile's folder.
    pub credential: Option<String>,
    /// The path of the key's file, if `credential` has only the certificate.
    pub key: Option<String>,
    pub region: Option<String>,
    /// In place of a credential.
    pub login: Option<Login>,
    /// What an operator's commands need. The library does not look inside.
    pub admin: Option<toml::Table>,
    /// The file from which it was loaded.
    pub path: Option<PathBuf>,
    /// The first master secret that its files have named, for when they no longer do.
    #[doc(hidden)]
    pub known_secret: Arc<OnceLock<Hash>>,
}

#[derive(Debug, thiserror::Error)]
pub enum ProfileError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("the profile {0:?} is not valid: {1}")]
    Invalid(PathBuf, String),
    #[error("the credential in {0:?} is not usable: {1}")]
    Credential(PathBuf, CredentialError),
    #[error("the profile {0:?} has no credential; use an app's profile, from `kedge app issue`")]
    NoCredential(PathBuf),
    #[error("cannot replace {0:?}: {1}")]
    Unwritable(PathBuf, std::io::Error),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Layout {
    format: Option<u32>,
    #[serde(default)]
    seeds: Vec<String>,
    region: Option<String>,
    trust_root: String,
    ca: Option<String>,
    credential: Option<String>,
    key: Option<String>,
    login: Option<Login>,
    admin: Option<toml::Table>,
}

impl Profile {
    pub fn new(seeds: Vec<String>, trust_root: TrustRoot) -> Self {
        Self {
            seeds,
            trust_root,
            node_cas: Vec::new(),
            credential: None,
            key: None,
            region: None,
            login: None,
            admin: None,
            path: None,
            known_secret: Arc::default(),
        }
    }

    /// Refuses a profile that holds a key and is not private.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ProfileError> {
        let path = path.as_ref();
        let mut profile = Self::parse(&files::read_text(path)?)
            .map_err(|why| ProfileError::Invalid(path.into(), why))?;
        if profile.admin.is_some() || profile.credential.as_deref().is_some_and(is_pem) {
            files::check_private(path)?;
        }
        // Absolute, so that reloading survives a change of the working directory.
        profile.path = Some(std::path::absolute(path).unwrap_or_else(|_| path.into()));
        Ok(profile)
    }

    pub fn to_toml(&self) -> String {
        let layout = Layout {
            format: Some(FORMAT),
            seeds: self.seeds.clone(),
            region: self.region.clone(),
            trust_root: BASE64_STANDARD.encode(wire::encode(&self.trust_root)),
            ca: (!self.node_cas.is_empty()).then(|| self.ca_pem()),
            credential: self.credential.clone(),
            key: self.key.clone(),
            login: self.login.clone(),
            admin: self.admin.clone(),
        };
        toml::to_string(&layout).expect("a profile is always valid TOML")
    }

    /// The CAs that a plain HTTP client should trust.
    pub fn ca_pem(&self) -> String {
        let first = self.node_cas.is_empty().then_some(&self.trust_root.node_ca);
        let cas = first.into_iter().chain(&self.node_cas);
        pem_text(&Vec::from_iter(
            cas.map(|der| pem::Pem::new("CERTIFICATE", &der[..])),
        ))
    }

    fn trust(&self) -> Result<Arc<Trust>, rustls::Error> {
        Trust::with_ca(&self.trust_root, self.node_cas.last().map(Vec::as_slice))
    }

    /// Reads the credential, if it is in a file of its own.
    pub fn config(&self) -> Result<Config, ProfileError> {
        let credential = self.read_credential()?;
        let Notary { seeds, trust, .. } = self.notary()?;
        Ok(Config {
            region: self.region.clone(),
            ..Config::new(seeds, trust, credential)
        })
    }

    /// Its `[login]`, with the token's path as seen from the profile's folder.
    pub fn resolved_login(&self) -> Option<Login> {
        let login = self.login.clone()?;
        let token_file = self.beside(&login.token_file);
        Some(Login {
            token_file,
            ..login
        })
    }

    /// Replaces the certificate in the credential's file, and keeps its key, its owner and its mode.
    pub fn save_renewed(&self, renewed: &Credential) -> Result<(), ProfileError> {
        let file = self.credential.as_deref().filter(|it| !is_pem(it));
        let why = "its credential has no file of its own";
        let path =
            self.beside(file.ok_or_else(|| ProfileError::Invalid(self.source(), why.into()))?);
        let found = files::read_text(&path)?;
        let old = pem::parse_many(&*files::tidy_pem(&found)).unwrap_or_default();
        let certificate = pem::Pem::new("CERTIFICATE", renewed.certificate());
        let keys = old.into_iter().filter(|it| it.tag() != certificate.tag());
        let blocks = Vec::from_iter([certificate.clone()].into_iter().chain(keys));
        let text = Zeroizing::new(pem_text(&blocks));
        // An admin may have put another credential there meanwhile.
        if !self.read_credential()?.is_same_issue(renewed.certificate()) {
            return Ok(());
        }
        let is_unchanged = || files::read_text(&path).is_ok_and(|now| now == found);
        files::rewrite_or_overwrite(&path, text.as_bytes(), &is_unchanged)
            .map_err(|error| ProfileError::Unwritable(path.clone(), error))
    }

    pub fn notary(&self) -> Result<Notary, ProfileError> {
        let invalid = |why: &str| ProfileError::Invalid(self.source(), why.into());
        if self.seeds.is_empty() {
            return Err(invalid("it has no seeds; add `seeds = [\"HOST:PORT\"]`"));
        }
        let trust = self.trust().map_err(|_| invalid(DAMAGED_ROOT))?;
        // A whole fleet may share one list.
        let mut seeds = self.seeds.clone();
        seeds.shuffle(&mut rand::rng());
        let (seeds, source) = (seeds.into(), None);
        Ok(Notary {
            seeds,
            trust,
            source,
        })
    }

    /// Adds the addresses of present members to the seeds, if a replica among the seeds answers in time.
    pub async fn refresh_seeds(&mut self, patience: Duration) {
        let replicas: Vec<_> = driver::replicas_among(&self.seeds).collect();
        let Ok(trust) = self.trust() else {
            return;
        };
        let found = tokio::time::timeout(patience, driver::find_nodes(&replicas, &trust)).await;
        let mut found = found.unwrap_or_default();
        found.retain(|address| !self.seeds.contains(address));
        self.seeds.splice(..0, found);
    }

    /// As its file is now, which may name another credential.
    pub(crate) fn reloaded(&self) -> Result<Self, ProfileError> {
        let new = (self.path.as_ref()).map_or_else(|| Ok(self.clone()), Self::load)?;
        Ok(Self {
            known_secret: self.known_secret.clone(),
            ..new
        })
    }

    pub(crate) fn read_credential(&self) -> Result<Credential, ProfileError> {
        let (path, pem) = self.credential_pem()?;
        let mut credential =
            Credential::from_pem(&pem).map_err(|error| ProfileError::Credential(path, error))?;
        // † Also for a certificate that names a secret, since it may have been renewed under a second.
        credential.1 = self.pinned_secret()?;
        match (credential.1).or(credential.secret().filter(|it| *it != UNBOUND)) {
            Some(secret) => _ = self.known_secret.set(secret),
            // A deploy may replace a running client's certificate, or remove its pin.
            None => {
                credential.1 = self.known_secret.get().copied();
                credential.1.inspect(|it| _ = self.pin(*it));
            }
        }
        Ok(credential)
    }

    /// The hash of the master secret that a client of its folder has noted.
    pub fn pinned_secret(&self) -> Result<Option<Hash>, ProfileError> {
        let Some(file) = self
            .pin_file()
            .filter(|it| !matches!(it.try_exists(), Ok(false)))
        else {
            return Ok(None);
        };
        let why = "it must hold the master secret's hash, as `kedge status` shows it";
        let pinned = files::read_text(&file)?.trim().parse().map(Some);
        pinned.map_err(|_| ProfileError::Invalid(file, why.into()))
    }

    /// Unless another client of its folder was first.
    pub(crate) fn pin(&self, secret: Hash) -> std::io::Result<()> {
        match self.pin_file() {
            Some(file) if !file.try_exists()? => {
                files::replace(&file, format!("{secret}\n").as_bytes(), 0o644)
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn pin_file(&self) -> Option<PathBuf> {
        let name = || format!("secret-{:.8}.pin", self.trust_root.cluster());
        self.path.as_ref().map(|_| self.beside(name()))
    }

    /// The certificate's file, and the text of the certificate and its key.
    pub fn credential_pem(&self) -> Result<(PathBuf, Zeroizing<String>), ProfileError> {
        let beside = |file: &str| self.beside(file);
        let (path, mut pem) = match (&self.credential, &self.key) {
            (None, _) => return Err(ProfileError::NoCredential(self.source())),
            (Some(pem), _) if is_pem(pem) => (self.source(), Zeroizing::new(pem.clone())),
            (Some(file), None) => (beside(file), files::read_private(&beside(file))?),
            (Some(file), Some(_)) => (beside(file), files::read_text(&beside(file))?),
        };
        if let Some(file) = &self.key {
            pem = Zeroizing::new([&pem, "\n", &files::read_private(&beside(file))?].concat());
        }
        Ok((path, pem))
    }

    /// Those that decide its credential: its own, and the certificate's and the key's.
    pub fn files(&self) -> Vec<PathBuf> {
        let named = self.credential.iter().chain(&self.key);
        let named = named.filter(|it| !is_pem(it)).map(|it| self.beside(it));
        self.path.iter().cloned().chain(named).collect()
    }

    fn beside(&self, file: impl AsRef<Path>) -> PathBuf {
        let folder = self.path.as_deref().and_then(Path::parent);
        folder.unwrap_or(Path::new("")).join(file)
    }

    fn source(&self) -> PathBuf {
        self.path.clone().unwrap_or_else(|| "(in memory)".into())
    }

    fn parse(text: &str) -> Result<Self, String> {
        if text.trim_start().starts_with("-----BEGIN") {
            return Err("it is PEM, not TOML; give the .toml file that came with it".into());
        }
        // The parser's own report quotes the line, which may be part of a key.
        let layout: Layout = toml::from_str(text).map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start));
            let line = before.unwrap_or_default().matches('\n').count() + 1;
            let unquoted = error.message().split('"').next().unwrap_or_default();
            let hint = kedge_files::lookalike_hint(text, before.unwrap_or_default().len());
            format!("line {line}: {}{hint}", unquoted.trim())
        })?;
        if let Some(format) = layout.format.filter(|&format| format != FORMAT) {
            return Err(format!("its format, {format}, needs a newer release"));
        }
        if layout.key.as_deref().is_some_and(is_pem) {
            return Err("`key` is a file's path; put PEM text in `credential`".into());
        }
        if layout.login.is_some() && layout.credential.is_some() {
            return Err("it has both `credential` and [login]; keep one".into());
        }
        let root: String = layout.trust_root.split_whitespace().collect();
        let root = BASE64_STANDARD.decode(root).map_err(|_| DAMAGED_ROOT)?;
        let cas = layout
            .ca
            .map(|it| pem::parse_many(&*files::tidy_pem(&it)).unwrap_or_default());
        if cas.as_ref().is_some_and(Vec::is_empty) {
            return Err("its `ca` is damaged; copy the profile again".into());
        }
        let seeds = layout.seeds.iter().map(|seed| parse_seed(seed));
        Ok(Self {
            seeds: seeds.collect::<Result<_, _>>()?,
            trust_root: wire::decode(&root).map_err(|_| DAMAGED_ROOT)?,
            node_cas: cas
                .into_iter()
                .flatten()
                .map(pem::Pem::into_contents)
                .collect(),
            credential: layout.credential,
            key: layout.key,
            region: layout.region,
            login: layout.login,
            admin: layout.admin,
            path: None,
            known_secret: Arc::default(),
        })
    }
}

impl fmt::Debug for Profile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Profile({:?})", self.source())
    }
}

const DAMAGED_ROOT: &str = "its trust_root is damaged; copy the profile again";

fn pem_text(blocks: &[pem::Pem]) -> String {
    let lines = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_many_config(blocks, lines)
}

fn is_pem(text: &str) -> bool {
    text.contains("-----") || text.contains('\n')
}

/// Takes a node's URL too, since that is what people have at hand.
fn parse_seed(seed: &str) -> Result<String, String> {
    let address = seed.trim();
    let address = address.strip_prefix("https://").unwrap_or(address);
    let address = address.trim_end_matches('/');
    match address.rsplit_once(':') {
        Some((host, port))
            if port.parse::<u16>().is_ok() && !host.is_empty() && !host.contains('/') =>
        {
            Ok(address.into())
        }
        _ => Err(format!("the seed {seed:?} is not HOST:PORT")),
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::format::Format;

    use super::*;

    #[test]
    fn a_running_client_keeps_its_secret_when_its_pin_is_removed() {
        let (folder, secret) = (tempfile::tempdir().unwrap(), Hash([1; 32]));
        let made = rcgen::generate_simple_self_signed([]).unwrap();
        let mut profile = Profile::new(Vec::new(), TrustRoot::empty(Format::NEWEST));
        profile.credential = Some(made.cert.pem() + &made.signing_key.serialize_pem());
        let path = folder.path().join("client.toml");
        files::replace(&path, profile.to_toml().as_bytes(), 0o600).unwrap();
        let running = Profile::load(&path).unwrap();
        running.pin(secret).unwrap();
        for _ in 0..2 {
            let credential = running.reloaded().unwrap().read_credential().unwrap();
            assert_eq!(credential.1, Some(secret));
            std::fs::remove_file(running.pin_file().unwrap()).unwrap();
        }
    }
}
