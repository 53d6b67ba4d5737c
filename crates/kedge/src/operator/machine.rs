//! A machine's folder: its configuration, credential, trust root and releases, ready to copy over.

use std::{
    fmt, fs, io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    num::{NonZeroU16, NonZeroUsize},
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use kedge_core::{
    attest::{Platform, PlatformCertificate, PlatformCredential, Role},
    crypto::SecretKey,
    ids::{NodeId, PublicKey},
    trust::Endorsed,
};
use kedge_server::{
    config::{self, AuthorityConfig, ConfigFile, NodeConfig, Port, ReplicaConfig, WitnessConfig},
    files::{self, AuthorityKey, OwnKey, Stored},
};
use serde::{Deserialize, Serialize};

use super::{Operator, profile::RELEASES};

pub const CONFIG: &str = "server.toml";
pub const DATA: &str = "data";
pub const CREDENTIAL: &str = "platform.key";
const TRUST_ROOT: &str = "trust-root.pem";
const AUTHORITY_KEY: &str = "authority.key";
pub const SEALED_ROOT: &str = "registry-root.sealed";

/// How many ports a server takes, from the one in its address.
pub const PORTS: u16 = 3;
const METRICS_OFFSET: u16 = 1;
const PEER_OFFSET: u16 = 2;

/// The `HOST:PORT` at which others find a server.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    host: String,
    port: u16,
}

/// A machine's certificate, and where its key is.
pub struct Papers {
    pub key: Custodian,
    pub certificate: PlatformCertificate,
}

pub enum Custodian {
    /// It was made here, and goes in the machine's folder.
    Folder(SecretKey),
    /// It was made on the machine, at this path or else the usual one.
    Machine(Option<PathBuf>),
}

impl Custodian {
    pub fn of(seed: Option<&SecretKey>) -> Self {
        seed.cloned().map_or(Self::Machine(None), Self::Folder)
    }
}

impl Papers {
    pub fn endorsed(key: Custodian, platform: Endorsed<Platform>) -> Self {
        let certificate = PlatformCertificate::ByAdmins(platform);
        Self { key, certificate }
    }

    pub fn node(&self) -> NodeId {
        NodeId::of_platform(&self.certificate.unverified().key)
    }
}

/// The key that a machine has made, or else a new one, with its seed.
pub fn key_or_new(given: Option<PublicKey>) -> (Option<SecretKey>, PublicKey) {
    given.map(|key| (None, key)).unwrap_or_else(|| {
        let key = OwnKey::generate();
        (Some(key.0.clone()), key.signer().public())
    })
}

pub fn new_platform(
    region: &str,
    role: Role,
    key: Option<PublicKey>,
) -> (Option<SecretKey>, Platform) {
    let ((seed, key), region) = (key_or_new(key), region.into());
    (seed, Platform { key, region, role })
}

/// Where a machine keeps a key that it made. No snapshot of its folder has it.
pub fn key_path(role: &str) -> PathBuf {
    format!("/etc/kedge/{role}.key").into()
}

pub fn parse_region(text: &str) -> Result<String> {
    let (text, plain) = (text.trim(), |c: char| {
        c.is_ascii_alphanumeric() || "-_.".contains(c)
    });
    ensure!(
        (1..=63).contains(&text.len()) && text.chars().all(plain),
        "a region's name is 1 to 63 letters, digits, '-', '_' and '.'"
    );
    Ok(text.into())
}

pub fn write_authority(
    folder: &Path,
    operator: &Operator,
    key: &AuthorityKey,
    address: &Address,
) -> Result<()> {
    operator.trust().write(&folder.join(TRUST_ROOT))?;
    key.write(&folder.join(AUTHORITY_KEY))?;
    let config = AuthorityConfig {
        trust_root: TRUST_ROOT.into(),
        key: AUTHORITY_KEY.into(),
        listen: address.listen(0),
        metrics: Some(address.listen(METRICS_OFFSET)),
    };
    config.save(&folder.join(CONFIG))
}

pub fn write_witness(folder: &Path, operator: &Operator, address: &Address) -> Result<()> {
    operator.trust().write(&folder.join(TRUST_ROOT))?;
    operator.memory()?.copy_to(folder)?;
    let config = WitnessConfig {
        trust_root: TRUST_ROOT.into(),
        data: DATA.into(),
        registry: operator.settings.registry.clone(),
        listen: address.listen(0),
        metrics: Some(address.listen(METRICS_OFFSET)),
    };
    config.save(&folder.join(CONFIG))
}

/// All but its [`SEALED_ROOT`].
pub fn write_replica(
    folder: &Path,
    operator: &Operator,
    papers: &Papers,
    address: &Address,
) -> Result<()> {
    let credential = write_identity(folder, operator, papers, "registry")?;
    let config = ReplicaConfig {
        note_folder: None,
        trust_root: TRUST_ROOT.into(),
        credential,
        releases: RELEASES.into(),
        sealed_root: SEALED_ROOT.into(),
        data: DATA.into(),
        authorities: operator.settings.authorities.clone(),
        registry: operator.settings.registry.clone(),
        listen: address.listen(0),
        metrics: Some(address.listen(METRICS_OFFSET)),
        threads: None,
    };
    config.save(&folder.join(CONFIG))
}

pub fn write_node(
    folder: &Path,
    operator: &Operator,
    papers: &Papers,
    options: &NodeOptions,
) -> Result<()> {
    let credential = write_identity(folder, operator, papers, "node")?;
    let config = NodeConfig {
        note_folder: None,
        trust_root: TRUST_ROOT.into(),
        credential,
        releases: RELEASES.into(),
        data: DATA.into(),
        authorities: operator.settings.authorities.clone(),
        registry: operator.settings.registry.clone(),
        names: options.names.clone(),
        metrics: Some(options.address.listen(METRICS_OFFSET)),
        threads: options.threads,
        vault: options
            .vault_port
            .map(|it| options.address.listen_at(it.get())),
        leave_on_stop: options.leave_on_stop,
        peer: options.address.port(PEER_OFFSET),
        client: options.address.port(0),
    };
    config.check()?;
    config.save(&folder.join(CONFIG))
}

/// Returns the configuration's `credential`.
fn write_identity(
    folder: &Path,
    operator: &Operator,
    papers: &Papers,
    role: &str,
) -> Result<PathBuf> {
    operator.trust().write(&folder.join(TRUST_ROOT))?;
    operator.memory()?.copy_to(folder)?;
    let (releases, certificate) = (folder.join(RELEASES), papers.certificate.clone());
    copy_releases(&operator.releases(), &releases)?;
    match &papers.key {
        Custodian::Folder(seed) => {
            let seed = seed.clone();
            PlatformCredential { seed, certificate }.write(&folder.join(CREDENTIAL))?;
            Ok(CREDENTIAL.into())
        }
        Custodian::Machine(path) => {
            if certificate.verify(operator.trust()).is_ok() {
                certificate.write(&files::certificate_path(
                    &releases,
                    &certificate.unverified().key,
                ))?;
            }
            Ok(path.clone().unwrap_or_else(|| key_path(role)))
        }
    }
}

pub fn copy_releases(from: &Path, to: &Path) -> Result<()> {
    let context = || {
        let from = from.display();
        format!("cannot read the releases in {from}; keep that folder with the profile")
    };
    for entry in fs::read_dir(from).with_context(context)? {
        let path = entry.with_context(context)?.path();
        if let (Some(name), Some(kind)) = (path.file_name(), path.extension())
            && kind == "release"
        {
            files::write_private(&to.join(name), &fs::read(&path).with_context(context)?)?;
        }
    }
    Ok(())
}

/// Makes a private folder that appears whole or not at all, and returns its absolute path.
pub fn create_folder(path: &Path, fill: impl FnOnce(&Path) -> Result<()>) -> Result<PathBuf> {
    check_unused(path)?;
    let path = std::path::absolute(path)?;
    ensure!(
        path.canonicalize().ok() != Some(std::env::current_dir()?),
        "this would replace the current folder; name a new one inside it"
    );
    let context = || format!("cannot create {}", path.display());
    let parent = files::folder_of(&path);
    fs::create_dir_all(parent).with_context(context)?;
    let (draft, _lock) = super::drafts::folder(parent).with_context(context)?;
    fill(draft.path())?;
    fs::rename(draft.path(), &path).with_context(context)?;
    fs::File::open(parent)?.sync_all()?;
    Ok(path)
}

/// Keys are never overwritten.
pub fn check_unused(path: &Path) -> Result<()> {
    match fs::read_dir(path).map(|mut entries| entries.next()) {
        Ok(None) => Ok(()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        _ => bail!(
            "{} is in use, and may hold keys; choose a new path",
            path.display()
        ),
    }
}

impl Address {
    pub fn loopback(port: u16) -> Self {
        let host = Ipv4Addr::LOCALHOST.to_string();
        Self { host, port }
    }

    pub fn metrics(&self) -> Self {
        self.offset(METRICS_OFFSET)
    }

    fn offset(&self, offset: u16) -> Self {
        let (host, port) = (self.host.clone(), self.port + offset);
        Self { host, port }
    }

    fn listen(&self, offset: u16) -> SocketAddr {
        self.listen_at(self.port + offset)
    }

    fn listen_at(&self, port: u16) -> SocketAddr {
        let any = IpAddr::V6(Ipv6Addr::UNSPECIFIED);
        SocketAddr::new(self.host.parse().unwrap_or(any), port)
    }

    fn port(&self, offset: u16) -> Port {
        Port {
            listen: self.listen(offset),
            advertise: Some(self.offset(offset).to_string()),
        }
    }
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        let host = config::host_of(text)?.to_owned();
        let port: u16 = text.rsplit(':').next().unwrap_or_default().parse()?;
        ensure!(
            port.checked_add(PORTS - 1).is_some(),
            "a server also uses the two ports after {port}; choose a lower one"
        );
        ensure!(
            !host.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified()),
            "nobody can dial {host}; give the machine's name or address"
        );
        Ok(Self { host, port })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.host.contains(':') {
            true => write!(f, "[{}]:{}", self.host, self.port),
            false => write!(f, "{}:{}", self.host, self.port),
        }
    }
}

impl TryFrom<String> for Address {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

#[derive(Args, Clone, Serialize, Deserialize)]
pub struct NodeOptions {
    /// Where clients reach the node. Metrics use the next port, and other nodes the one after
    #[arg(long, value_name = "HOST:PORT")]
    pub address: Address,
    /// One more name for its certificate, such as a load balancer's; repeat for several
    #[arg(long = "name", value_name = "HOST")]
    pub names: Vec<String>,
    // Sets `leave_on_stop` in the node's configuration, whose comment gives the trade. See journal/running-at-scale.md.
    /// Make the node remove itself from the cluster on SIGTERM
    #[arg(long)]
    pub leave_on_stop: bool,
    /// How many threads serve clients [default: as the machine's cores allow]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Also listen for Vault's clients on this port, such as 8200. See `kedge vault`
    #[arg(long, value_name = "PORT")]
    #[serde(default, with = "kedge_core::format::since_7")]
    pub vault_port: Option<NonZeroU16>,
}

impl NodeOptions {
    pub fn at(address: Address) -> Self {
        Self {
            address,
            names: Vec::new(),
            leave_on_stop: false,
            vault_port: None,
            threads: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_listens_on_its_ip_or_else_everywhere() {
        for (text, listen, peer) in [
            ("10.0.0.1:7000", "10.0.0.1:7002", "10.0.0.1:7002"),
            (" a.example:7000 ", "[::]:7002", "a.example:7002"),
            ("[::1]:7000", "[::1]:7002", "[::1]:7002"),
        ] {
            let port = text.parse::<Address>().unwrap().port(PEER_OFFSET);
            assert_eq!(port.listen.to_string(), listen);
            assert_eq!(port.advertise.unwrap(), peer);
        }
    }

    #[test]
    fn an_address_that_nobody_could_dial_is_refused() {
        for text in ["host", "host:0", "host:65534", "0.0.0.0:7000", "a b:7000"] {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }
}
