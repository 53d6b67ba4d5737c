//! The small files that operators carry between machines: credentials, the trust root and releases.
//!
//! Each is one PEM block, so it survives editors, terminals and secret stores, and names its own kind.

use std::{
    fs::File,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use kedge_core::{
    attest::{Issuer, PlatformCertificate, PlatformCredential, Release},
    crypto::{Sealed, SecretKey, SigningKey, UnsealKey},
    ids::{Hash, NodeId, PublicKey},
    trust::{Endorsed, TrustRoot},
    wire,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

/// The largest of these files is a proposal with a long list.
const MAX_MIB: u64 = 64;

/// A value with a file of its own.
pub trait Stored: Serialize + DeserializeOwned {
    /// Lower case, for messages. The PEM label is this in upper case, after `KEDGE`.
    const KIND: &'static str;

    fn read(path: &Path) -> Result<Self> {
        let context = || format!("cannot use {} as the {}", path.display(), Self::KIND);
        let text = kedge_files::read_text_within(path, MAX_MIB).with_context(context)?;
        Self::from_text(&text).with_context(context)
    }

    fn write(&self, path: &Path) -> Result<()> {
        write_private(path, Zeroizing::new(self.to_text()).as_bytes())
    }

    fn to_text(&self) -> String {
        pem_text(&label(Self::KIND), &Zeroizing::new(wire::encode(self)))
    }

    fn from_text(text: &str) -> Result<Self> {
        // The parser's own error can quote a byte of a key.
        let block = pem::parse(kedge_files::tidy_pem(text).as_bytes())
            .map_err(|_| anyhow!("it is not PEM; copy it again"))?;
        let (found, wanted) = (block.tag(), label(Self::KIND));
        ensure!(found == wanted, "it holds {found:?}, not {wanted:?}");
        Ok(wire::decode(&Zeroizing::new(block.into_contents()))?)
    }
}

/// What `kedge key new` makes, for a person, a job or a platform.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct OwnKey(pub SecretKey);

impl OwnKey {
    pub fn generate() -> Self {
        Self(SecretKey::random(&mut rand::rng()))
    }

    /// Refuses one that others can read.
    pub fn load(path: &Path) -> Result<Self> {
        let key = Self::read(path)?;
        kedge_files::check_private(path)?;
        Ok(key)
    }

    pub fn signer(&self) -> SigningKey {
        SigningKey::from_seed(&self.0)
    }

    /// Opens what is sealed to its public key.
    pub fn keeper(&self) -> UnsealKey {
        UnsealKey::of_signer(&self.0)
    }
}

/// The seed of the key that signs attestations.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AuthorityKey(pub SecretKey);

/// The seed of the CA behind `kedge app issue`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ClientCaKey(pub SecretKey);

/// The registry's root, sealed to one replica's platform or to one admin.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SealedRoot(pub Sealed);

/// What lets an autoscaler issue platform credentials.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct IssuerCredential {
    pub seed: SecretKey,
    pub issuer: Endorsed<Issuer>,
}

impl Stored for OwnKey {
    const KIND: &'static str = "key";
}

impl Stored for PlatformCertificate {
    const KIND: &'static str = "platform certificate";
}

impl Stored for Endorsed<Issuer> {
    const KIND: &'static str = "issuer certificate";
}

impl Stored for TrustRoot {
    const KIND: &'static str = "trust root";
}

impl Stored for PlatformCredential {
    const KIND: &'static str = "platform credential";
}

impl Stored for Endorsed<Release> {
    const KIND: &'static str = "release";
}

impl Stored for AuthorityKey {
    const KIND: &'static str = "authority key";
}

impl Stored for ClientCaKey {
    const KIND: &'static str = "client CA key";
}

impl Stored for SealedRoot {
    const KIND: &'static str = "sealed registry root";
}

impl Stored for IssuerCredential {
    const KIND: &'static str = "issuer credential";
}

/// Replaces `path` atomically and durably with a file that only its owner can read.
pub fn write_private(path: &Path, contents: &[u8]) -> Result<()> {
    let folder = folder_of(path);
    let write = || -> std::io::Result<()> {
        kedge_store::make_folder(folder)?;
        kedge_files::replace(path, contents, 0o600)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Likewise for a client's file. One that exists stays its owner's, and its group may go on reading it.
pub fn rewrite_private(path: &Path, contents: &[u8]) -> Result<()> {
    let made = kedge_store::make_folder(folder_of(path));
    (made.and_then(|()| kedge_files::rewrite(path, contents, 0o640)))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// The folder that holds `path`, also when that is a bare name.
pub fn folder_of(path: &Path) -> &Path {
    let parent = path.parent().filter(|it| !it.as_os_str().is_empty());
    parent.unwrap_or(Path::new("."))
}

/// Where a `releases` folder keeps the admins' endorsement of one executable.
pub fn release_path(releases: &Path, measurement: &Hash) -> PathBuf {
    releases.join(format!("{measurement}.release"))
}

/// Where a `releases` folder keeps the certificate of a platform that made its own key.
pub fn certificate_path(releases: &Path, key: &PublicKey) -> PathBuf {
    releases.join(format!("{}.platform", NodeId::of_platform(key)))
}

/// `path` has a whole credential, or a key whose certificate is in `releases`.
pub fn read_credential(path: &Path, releases: &Path) -> Result<PlatformCredential> {
    let Ok(key) = OwnKey::read(path) else {
        return PlatformCredential::read(path);
    };
    kedge_files::check_private(path)?;
    let public = key.signer().public();
    let certificate = Stored::read(&certificate_path(releases, &public)).with_context(|| {
        format!(
            "the admins have not certified the key {public} in {}; have them sign its proposal",
            path.display()
        )
    })?;
    Ok(PlatformCredential {
        seed: key.0,
        certificate,
    })
}

/// The BLAKE3 hash of an executable.
pub fn measure(executable: &Path) -> Result<Hash> {
    let hash = || -> std::io::Result<Hash> {
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(File::open(executable)?)?;
        Ok(Hash(hasher.finalize().into()))
    };
    hash().with_context(|| format!("cannot measure {}", executable.display()))
}

/// The measurement of this process.
pub fn measure_self() -> Result<Hash> {
    // Linux's link opens the running image even after an upgrade has replaced the file.
    let image = Path::new("/proc/self/exe");
    if image.exists() {
        return measure(image);
    }
    measure(&std::env::current_exe().context("cannot find the running executable")?)
}

pub fn pem_text(label: &str, bytes: &[u8]) -> String {
    let style = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(&pem::Pem::new(label, bytes), style)
}

fn label(kind: &str) -> String {
    format!("KEDGE {}", kind.to_uppercase())
}
