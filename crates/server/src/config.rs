//! The servers' configuration files. The host controls them, so no setting weakens a check.

use std::{
    net::SocketAddr,
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use kedge_core::trust::TrustRoot;
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::files;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuthorityConfig {
    pub trust_root: PathBuf,
    /// An [`files::AuthorityKey`].
    pub key: PathBuf,
    pub listen: SocketAddr,
    pub metrics: Option<SocketAddr>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessConfig {
    pub trust_root: PathBuf,
    pub data: PathBuf,
    /// The replicas' addresses. It dials them only to learn of more changes of admins than a handshake has room for.
    pub registry: Vec<String>,
    pub listen: SocketAddr,
    pub metrics: Option<SocketAddr>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaConfig {
    pub trust_root: PathBuf,
    /// The platform credential, which names the slot.
    pub credential: PathBuf,
    /// A folder of endorsed releases: see [`files::release_path`].
    pub releases: PathBuf,
    /// A [`files::SealedRoot`] for this platform.
    pub sealed_root: PathBuf,
    pub data: PathBuf,
    // Lets a replica with a read-only folder restart unattended after a power cut. Unset, since the trust root's folder
    // needs no second volume. Set it when that folder can't be written. See journal/one-folder-and-a-note.md.
    /// Where to note how far the log has got, if the trust root's folder is read-only. It must lie outside `data`.
    pub note_folder: Option<PathBuf>,
    pub authorities: Vec<String>,
    /// Every replica's advertised address, by slot, this one's included.
    pub registry: Vec<String>,
    pub listen: SocketAddr,
    pub metrics: Option<SocketAddr>,
    /// How many threads take handshakes.
    pub threads: Option<NonZeroUsize>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub trust_root: PathBuf,
    pub credential: PathBuf,
    /// A folder of endorsed releases: see [`files::release_path`].
    pub releases: PathBuf,
    pub data: PathBuf,
    // Lets a node with a read-only folder tell a missing volume from an emptied disk. Unset, as for a replica.
    /// Where to note how far the log has got, if the trust root's folder is read-only. It must lie outside `data`.
    pub note_folder: Option<PathBuf>,
    pub authorities: Vec<String>,
    /// Every replica's advertised address, by slot.
    pub registry: Vec<String>,
    /// More names for the client port's certificate, such as a load balancer's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<String>,
    pub metrics: Option<SocketAddr>,
    /// Where it serves Vault's protocol, once the admins have opened that port.
    pub vault: Option<SocketAddr>,
    /// How many threads serve clients.
    pub threads: Option<NonZeroUsize>,
    // Frees the slot with no admin: 140 of 200 nodes were gone in 2.1 s. Off, since a node that has left must join
    // again, which it can't after `admin set`. Turn it on for machines that an autoscaler ends. See
    // journal/running-at-scale.md and journal/figures-of-0.1.0.md.
    /// Whether SIGTERM also removes the node from the cluster.
    #[serde(default)]
    pub leave_on_stop: bool,
    pub peer: Port,
    pub client: Port,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Port {
    pub listen: SocketAddr,
    /// The `host:port` that others dial, if it is not `listen`.
    pub advertise: Option<String>,
}

pub trait ConfigFile: Serialize + DeserializeOwned {
    /// Reads and checks a file. Its relative paths start from its own folder.
    fn load(path: &Path) -> Result<Self> {
        let load = || -> Result<Self> {
            let text = kedge_files::read_text(path)?;
            let mut config: Self = toml::from_str(&text).map_err(|error| {
                let hint =
                    kedge_files::lookalike_hint(&text, error.span().unwrap_or_default().start);
                anyhow::anyhow!("{}{hint}", error.to_string().trim_end())
            })?;
            let folder = std::path::absolute(files::folder_of(path))?;
            for path in config.paths() {
                *path = folder.join(&path);
            }
            config.check()?;
            Ok(config)
        };
        load().with_context(|| format!("cannot use the configuration {}", path.display()))
    }

    fn save(&self, path: &Path) -> Result<()> {
        files::write_private(path, toml::to_string(self)?.as_bytes())
    }

    fn paths(&mut self) -> Vec<&mut PathBuf>;

    fn check(&self) -> Result<()>;
}

impl ConfigFile for AuthorityConfig {
    fn paths(&mut self) -> Vec<&mut PathBuf> {
        vec![&mut self.trust_root, &mut self.key]
    }

    fn check(&self) -> Result<()> {
        Ok(())
    }
}

impl ConfigFile for WitnessConfig {
    fn paths(&mut self) -> Vec<&mut PathBuf> {
        vec![&mut self.trust_root, &mut self.data]
    }

    fn check(&self) -> Result<()> {
        check_addresses("registry", &self.registry)
    }
}

impl ConfigFile for ReplicaConfig {
    fn paths(&mut self) -> Vec<&mut PathBuf> {
        let always = [
            &mut self.trust_root,
            &mut self.credential,
            &mut self.releases,
            &mut self.sealed_root,
            &mut self.data,
        ];
        always.into_iter().chain(&mut self.note_folder).collect()
    }

    fn check(&self) -> Result<()> {
        check_addresses("authorities", &self.authorities)?;
        check_addresses("registry", &self.registry)?;
        check_apart(&self.credential, &self.data)
    }
}

impl ConfigFile for NodeConfig {
    fn paths(&mut self) -> Vec<&mut PathBuf> {
        let always = [
            &mut self.trust_root,
            &mut self.credential,
            &mut self.releases,
            &mut self.data,
        ];
        always.into_iter().chain(&mut self.note_folder).collect()
    }

    fn check(&self) -> Result<()> {
        check_addresses("authorities", &self.authorities)?;
        check_addresses("registry", &self.registry)?;
        self.peer.check().context("in [peer]")?;
        self.client.check().context("in [client]")?;
        for name in &self.names {
            check_host(name).context("in `names`")?;
        }
        check_apart(&self.credential, &self.data)
    }
}

impl Port {
    /// What others dial, once the listener is `bound`.
    pub fn advertised(&self, bound: SocketAddr) -> String {
        self.advertise.clone().unwrap_or_else(|| bound.to_string())
    }

    fn check(&self) -> Result<()> {
        match &self.advertise {
            Some(address) => host_of(address).map(drop),
            None if self.listen.ip().is_unspecified() => {
                let listen = self.listen;
                bail!("nobody can dial {listen}; add `advertise = \"HOST:PORT\"`")
            }
            None => Ok(()),
        }
    }
}

/// Checks a `registry` setting against the cluster's size.
pub(crate) fn check_slots(registry: &[String], root: &TrustRoot) -> Result<()> {
    let (listed, slots) = (registry.len(), root.replicas.len());
    ensure!(
        listed == slots,
        "`registry` has {listed} addresses, and this cluster has {slots} replicas; list each, in slot order"
    );
    Ok(())
}

/// The host of a valid `host:port`, without an IPv6 address's brackets.
pub fn host_of(address: &str) -> Result<&str> {
    let is_port = |port: &str| port.parse::<std::num::NonZeroU16>().is_ok();
    let (host, _) = address
        .rsplit_once(':')
        .filter(|(host, port)| is_port(port) && host.contains(':') == host.starts_with('['))
        .with_context(|| format!("{address:?} is not HOST:PORT"))?;
    let bracketed = host.strip_prefix('[').and_then(|it| it.strip_suffix(']'));
    let host = bracketed.unwrap_or(host);
    check_host(host)?;
    Ok(host)
}

fn check_host(host: &str) -> Result<()> {
    let valid = ServerName::try_from(host).is_ok();
    ensure!(valid, "{host:?} is neither a host name nor an IP address");
    Ok(())
}

fn check_addresses(key: &str, addresses: &[String]) -> Result<()> {
    ensure!(!addresses.is_empty(), "`{key}` needs at least one address");
    for address in addresses {
        host_of(address).with_context(|| format!("in `{key}`"))?;
    }
    Ok(())
}

fn check_apart(credential: &Path, data: &Path) -> Result<()> {
    let climbs_out = |rest: &Path| rest.starts_with("..");
    ensure!(
        credential.strip_prefix(data).map_or(true, climbs_out),
        "`credential` is inside `data`, so a copy of the disk could be decrypted; move it out"
    );
    Ok(())
}
