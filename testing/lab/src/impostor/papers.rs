//! The attestation that an impostor shows to the registry.

use std::path::PathBuf;

use anyhow::Result;
use kedge_core::attest::{
    Attestation, BootKeys, Claims, Enclave, Evidence, PlatformCredential, Release, StandIn, Verdict,
};
use kedge_core::crypto::SigningKey;
use kedge_core::ids::{Hash, Nonce};
use kedge_core::trust::{Endorsed, TrustRoot};
use kedge_core::wire;
use kedge_net::{BootKey, Connection, Endpoint};
use kedge_server::config::{AuthorityConfig, ConfigFile, NodeConfig};
use kedge_server::files::{self, AuthorityKey, Stored};
use kedge_server::vetting;
use serde::{Deserialize, Serialize};

use crate::layout::CONFIG;

/// What is wrong with its evidence. If the authority refuses that, it signs the verdict with the best key it has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Guise {
    /// Nothing, though its platform or release may be revoked.
    Genuine,
    /// It never asks the authority.
    Unattested,
    /// Its platform reports the lab's executable, beside the endorsement of `kedge`.
    WrongMeasurement,
    /// The same, beside an endorsement of the lab's executable that no admin signed.
    SelfEndorsed,
    /// It shows a true attestation of another process.
    Borrowed,
    /// The registry lists it, and its links show no evidence.
    Listed,
    /// It has the first node's credential and the authority's key from the cluster in this folder.
    Foreign(PathBuf),
}

const RULING_BYTES: usize = 64 << 10;

/// What its links show to key nodes. It is true, so that only the view can keep the impostor out.
pub(super) fn for_links(
    part: &Part,
    config: &NodeConfig,
    key: &BootKey,
) -> Result<Option<Vec<u8>>> {
    let root = TrustRoot::read(&config.trust_root)?;
    let credential = PlatformCredential::read(&config.credential)?;
    let release = Stored::read(&files::release_path(&config.releases, &part.release))?;
    let boot = BootKeys {
        incarnation: key.id(),
        seal_key: Default::default(),
    };
    let evidence =
        StandIn::launch(credential, part.release, release, &root)?.evidence(boot, Nonce::default());
    Ok((part.guise != Guise::Listed).then(|| vetting::show(evidence)))
}

/// Returns the attestation, and why the authority did not give it.
pub(super) async fn obtain(
    part: &Part,
    config: &NodeConfig,
    endpoint: &Endpoint,
    (mut boot, nonce): (BootKeys, Nonce),
) -> Result<(Attestation, Option<String>)> {
    let cluster = TrustRoot::read(&config.trust_root)?.cluster();
    let mut credential = PlatformCredential::read(&config.credential)?;
    let mut release: Endorsed<Release> =
        Stored::read(&files::release_path(&config.releases, &part.release))?;
    let mut measurement: Hash = part.release;
    let mut signer = SigningKey::from_seed(&credential.seed);
    match &part.guise {
        Guise::Genuine | Guise::Unattested | Guise::Listed => {}
        Guise::WrongMeasurement => measurement = files::measure_self()?,
        Guise::SelfEndorsed => {
            measurement = files::measure_self()?;
            release = Endorsed::unsigned(Release::of(measurement), Vec::new());
            release = release.signed_by(&signer, &cluster);
        }
        Guise::Borrowed => boot.incarnation = BootKey::generate().id(),
        Guise::Foreign(folder) => {
            let node = NodeConfig::load(&folder.join("node-0").join(CONFIG))?;
            let authority = AuthorityConfig::load(&folder.join("authority-0").join(CONFIG))?;
            credential = PlatformCredential::read(&node.credential)?;
            signer = SigningKey::from_seed(&AuthorityKey::read(&authority.key)?.0);
        }
    }
    let platform = SigningKey::from_seed(&credential.seed);
    let claims = Claims {
        platform: platform.public(),
        measurement,
        boot,
        nonce,
    };
    let made_up = Attestation {
        verdict: signer.sign(&cluster, Verdict(claims.clone())),
        certificate: credential.certificate.clone(),
        release: release.clone(),
        claims: Some(platform.sign(&cluster, claims.clone())),
    };
    if part.guise == Guise::Unattested {
        return Ok((made_up, None));
    }
    let evidence = Evidence {
        claims: platform.sign(&cluster, claims),
        certificate: credential.certificate,
        release,
    };
    let mut authority = Connection::open(endpoint, &config.authorities[0]).await?;
    authority.send(wire::encode(&evidence).into()).await?;
    let ruling: Result<_, String> = wire::decode(&authority.receive(RULING_BYTES).await?)?;
    Ok(ruling.map_or_else(|why| (made_up, Some(why)), |granted| (granted, None)))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub guise: Guise,
    /// The release whose endorsement it shows.
    pub release: Hash,
    /// Whether its peer port offers only a key exchange that is not post-quantum.
    pub weak_tls: bool,
}
