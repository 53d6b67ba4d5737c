//! What every derived key must be, worked out without asking a server.
//!
//! The lab holds every platform's key, which a real host does not, so it can open the master secret on a node's
//! disk. The derivation here follows `docs/reference/derivation.md`, and shares no code or library with the servers'.

use std::path::Path;

use anyhow::{Context, Result};
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk, Salt};
use kedge_core::attest::{Enclave, PlatformCredential, Release, StandIn, keeper_key};
use kedge_core::crypto::SecretKey;
use kedge_core::ids::NodeId;
use kedge_core::trust::{Endorsed, RegistryRoot, TrustRoot};
use kedge_core::wire;
use kedge_server::config::{ConfigFile, NodeConfig, ReplicaConfig};
use kedge_server::files::{SealedRoot, Stored};

use crate::caller::KEY_BYTES;
use crate::host::disk;
use crate::layout::CONFIG;

#[derive(Clone)]
pub struct Reference(Prk);

/// Each revoked release adds a generation of a node's keys.
const KEY_GENERATIONS: u32 = 16;

impl Reference {
    pub fn new(master_secret: &[u8]) -> Self {
        Self(Salt::new(HKDF_SHA256, b"kedge/v1/derive").extract(master_secret))
    }

    /// `node` is the folder, or a copy of the folder, of a key node that has served in this `cluster`.
    pub fn from_disk(cluster: &Path, node: &Path) -> Result<Self> {
        Ok(Self::new(master_secret(cluster, node)?.expose()))
    }

    pub fn derive(&self, app: &str, path: &str, context: &str) -> [u8; KEY_BYTES] {
        let [app_bytes, generation, path_bytes, context_bytes, length] =
            [app.len(), 0, path.len(), context.len(), KEY_BYTES].map(|n| (n as u32).to_be_bytes());
        let info = [
            &app_bytes,
            app.as_bytes(),
            &generation,
            &path_bytes,
            path.as_bytes(),
            &context_bytes,
            context.as_bytes(),
            &length,
        ];
        let mut key = [0; KEY_BYTES];
        let filled = self
            .0
            .expand(&info, HKDF_SHA256)
            .and_then(|output| output.fill(&mut key));
        filled.expect("a key is as long as a SHA-256 hash");
        key
    }
}

pub fn master_secret(cluster: &Path, node: &Path) -> Result<SecretKey> {
    let open = || {
        let config = NodeConfig::load(&node.join(CONFIG))?;
        let disk = kedge_store::FsDisk::new(&config.data)?;
        let sealed =
            kedge_store::find_sealed(&disk, ["secret"; 2], &disk_keys(cluster, &config)?)?.opened();
        let held: Option<(SecretKey, bool)> =
            wire::decode(&sealed.context("it is missing or damaged")?)?;
        let (secret, _anchored) = held.context("the node has wiped it")?;
        anyhow::Ok(secret)
    };
    open().with_context(|| format!("cannot open the master secret in {}", node.display()))
}

/// The keys that a node's disk may be sealed under, oldest first.
pub fn disk_keys(cluster: &Path, node: &NodeConfig) -> Result<Vec<SecretKey>> {
    let replica = ReplicaConfig::load(&cluster.join("registry-0").join(CONFIG))?;
    let keeper = keeper_key(&PlatformCredential::read(&replica.credential)?.seed);
    let registry = RegistryRoot::unseal(&SealedRoot::read(&replica.sealed_root)?.0, &keeper)?;

    let credential = PlatformCredential::read(&node.credential)?;
    let id = NodeId::of_platform(&credential.certificate.unverified().key);
    let releases = disk::files(&node.releases);
    let release = releases.first().context("the node has no release")?;
    let release: Endorsed<Release> = Stored::read(&node.releases.join(release))?;
    let root = TrustRoot::read(&node.trust_root)?;
    let sealing_key =
        StandIn::launch(credential, release.statement.measurement, release, &root)?.sealing_key();
    let keys = registry.node_keys(&id, KEY_GENERATIONS);
    Ok(keys
        .iter()
        .map(|key| sealing_key.subkey("kedge disk key", key.expose()))
        .collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_the_published_vectors() {
        let vectors = include_str!("../../../docs/reference/derivation-vectors.json");
        let mut vectors: Vec<serde_json::Value> = serde_json::from_str(vectors).unwrap();
        vectors.retain(|vector| vector["length"] == KEY_BYTES);
        assert!(!vectors.is_empty());
        for vector in vectors {
            let text = |field: &str| vector[field].as_str().unwrap();
            let reference = Reference::new(&hex::decode(text("secret")).unwrap());
            let key = reference.derive(text("app"), text("path"), text("context"));
            assert_eq!(hex::encode(key), text("key"));
        }
    }
}
