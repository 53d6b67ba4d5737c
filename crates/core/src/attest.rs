//! Attestation and sealing. [`Enclave`] is all that real hardware has to replace.

use serde::{Deserialize, Serialize};

use crate::{
    crypto::{SecretKey, Signed, SigningKey, Statement, UnsealKey},
    format::{since_3, since_4},
    ids::{ClusterId, Hash, IncarnationId, NodeId, Nonce, PublicKey, SealKey},
    trust::{AdminSet, Endorsed, NotEndorsed, Succession, TrustRoot},
};

pub trait Enclave: Send + Sync {
    /// Binds this boot's keys and a verifier's nonce to the platform and the running code.
    fn evidence(&self, boot: BootKeys, nonce: Nonce) -> Evidence;

    /// A key that only endorsed releases get, and only on this platform and in this cluster.
    fn sealing_key(&self) -> SecretKey;
}

/// The key that opens what was sealed to a platform or an admin, whose secret is `seed`.
pub fn keeper_key(seed: &SecretKey) -> UnsealKey {
    UnsealKey::from_seed(&seed.subkey("kedge keeper key", &[]))
}

/// The stand-in's [`Enclave::sealing_key`], for whoever has the platform's secret.
pub fn sealing_key(seed: &SecretKey, cluster: &ClusterId) -> SecretKey {
    seed.subkey("kedge sealing key", &cluster.0)
}

/// An executable that the admins allow.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub measurement: Hash,
    /// It was proposed with an order, and counts only with the registry's [`Listed`] among its signatures.
    #[serde(with = "since_4")]
    pub awaits_order: bool,
}

impl Release {
    /// One that the admins' signatures alone allow.
    pub fn of(measurement: Hash) -> Self {
        Self {
            measurement,
            awaits_order: false,
        }
    }
}

/// The registry's word that it has taken an order to allow this executable.
#[derive(Serialize)]
pub struct Listed(pub Hash);

impl Statement for Listed {
    const LABEL: &'static str = "kedge listed release";
}

impl Statement for Release {
    const LABEL: &'static str = "kedge release";
    const ENDS_WITH_ITS_ADMINS: bool = true;
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Platform {
    pub key: PublicKey,
    pub region: String,
    pub role: Role,
}

impl Statement for Platform {
    const LABEL: &'static str = "kedge platform";
    const ENDS_WITH_ITS_ADMINS: bool = true;
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Node,
    Replica { slot: u8 },
}

/// A key that may certify key-node platforms, of which at most `cap` hold slots at once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issuer {
    pub key: PublicKey,
    pub cap: u16,
}

impl Statement for Issuer {
    const LABEL: &'static str = "kedge issuer";
    const ENDS_WITH_ITS_ADMINS: bool = true;
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlatformCertificate {
    ByAdmins(Endorsed<Platform>),
    ByIssuer {
        issuer: Endorsed<Issuer>,
        platform: Signed<Platform>,
    },
}

impl PlatformCertificate {
    pub fn unverified(&self) -> &Platform {
        match self {
            Self::ByAdmins(endorsed) => &endorsed.statement,
            Self::ByIssuer { platform, .. } => platform.unverified(),
        }
    }

    pub fn issuer(&self) -> Option<&Issuer> {
        match self {
            Self::ByAdmins(_) => None,
            Self::ByIssuer { issuer, .. } => Some(&issuer.statement),
        }
    }

    /// Returns the admin set that stands behind it.
    pub fn verify<'a>(&'a self, root: &'a TrustRoot) -> Result<&'a AdminSet, AttestError> {
        match self {
            Self::ByAdmins(endorsed) => endorsed.verify(root).map_err(AttestError::Platform),
            Self::ByIssuer { issuer, platform } => {
                let admins = issuer.verify(root).map_err(AttestError::Platform)?;
                match platform.verify(&issuer.statement.key, &root.cluster()) {
                    Ok(Platform {
                        role: Role::Node, ..
                    }) => Ok(admins),
                    _ => Err(AttestError::Issuer),
                }
            }
        }
    }
}

/// The public keys that a process makes when it boots.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootKeys {
    pub incarnation: IncarnationId,
    pub seal_key: SealKey,
}

/// What a platform says about a process. Signing binds it to the trust root too.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    pub platform: PublicKey,
    pub measurement: Hash,
    pub boot: BootKeys,
    pub nonce: Nonce,
}

impl Statement for Claims {
    const LABEL: &'static str = "kedge claims";
}

/// A process's request to the authority.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub claims: Signed<Claims>,
    pub certificate: PlatformCertificate,
    pub release: Endorsed<Release>,
}

/// Claims that the authority has checked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict(pub Claims);

impl Statement for Verdict {
    const LABEL: &'static str = "kedge verdict";
}

/// The authority's answer, which a process shows to the registry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub verdict: Signed<Verdict>,
    pub certificate: PlatformCertificate,
    pub release: Endorsed<Release>,
    /// The platform's own word, in a cluster that began at format 3 or later.
    #[serde(with = "since_3")]
    pub claims: Option<Signed<Claims>>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AttestError {
    #[error("the platform credential is not valid here: {0}")]
    Platform(NotEndorsed),
    #[error("the platform credential is not one that its issuer may sign")]
    Issuer,
    #[error("the release is not valid here: {0}")]
    Release(NotEndorsed),
    #[error(
        "the running executable ({0}) is not the allowed release; run `kedge release allow` on it, and copy the file that this makes into the server's releases folder"
    )]
    Measurement(Hash),
    #[error(
        "the registry has not taken the order for this release; run `kedge release allow` again"
    )]
    Unlisted,
    #[error("the claims are not signed by the credential's platform key")]
    Evidence,
    #[error("the attestation is not signed by this cluster's authority")]
    Authority,
    #[error("the attestation is for another process")]
    Incarnation,
}

impl Evidence {
    /// Checks it for the server at the other end of a link, on nobody's word but the admins'. Returns its platform.
    pub fn verify_peer(
        &self,
        root: &TrustRoot,
        peer: &IncarnationId,
        role: Role,
    ) -> Result<NodeId, AttestError> {
        let attested = self.verify(root)?;
        // † Evidence is public, and a replica's machine must not get the master secret.
        let is_this_peer =
            attested.claims.boot.incarnation == *peer && attested.platform.role == role;
        is_this_peer
            .then_some(attested.node)
            .ok_or(AttestError::Incarnation)
    }

    /// Those of its certificate, and of its release.
    pub fn successions_mut(&mut self) -> [&mut Vec<Succession>; 2] {
        let of_certificate = match &mut self.certificate {
            PlatformCertificate::ByAdmins(platform) => &mut platform.successions,
            PlatformCertificate::ByIssuer { issuer, .. } => &mut issuer.successions,
        };
        [of_certificate, &mut self.release.successions]
    }

    fn verify(&self, root: &TrustRoot) -> Result<Attested, AttestError> {
        let key = self.certificate.unverified().key;
        let claims = self
            .claims
            .verify(&key, &root.cluster())
            .map_err(|_| AttestError::Evidence)?;
        Attested::check(claims, &self.certificate, &self.release, root)
    }

    /// The authority's whole job.
    pub fn attest(
        self,
        root: &TrustRoot,
        authority: &SigningKey,
    ) -> Result<Attestation, AttestError> {
        let claims = self.verify(root)?.claims;
        Ok(Attestation {
            verdict: authority.sign(&root.cluster(), Verdict(claims)),
            claims: root.charter.format.has_custody().then_some(self.claims),
            certificate: self.certificate,
            release: self.release,
        })
    }
}

impl Attestation {
    /// Checks it for the process at the other end of a link. The caller checks the nonce, and the
    /// policy: bans, revoked releases and replaced admins.
    pub fn verify(&self, root: &TrustRoot, peer: &IncarnationId) -> Result<Attested, AttestError> {
        let verdict = self.verdict.verify(&root.authority, &root.cluster());
        let Verdict(claims) = verdict.map_err(|_| AttestError::Authority)?;
        if claims.boot.incarnation != *peer {
            return Err(AttestError::Incarnation);
        }
        let own = (self.claims.as_ref()).map(|it| it.verify(&claims.platform, &root.cluster()));
        // † Certificates are public, so the authority's key alone must not be able to pose as their platforms.
        if root.charter.format.has_custody() && own != Some(Ok(claims)) {
            return Err(AttestError::Evidence);
        }
        Attested::check(claims, &self.certificate, &self.release, root)
    }
}

/// What an attestation proves. Other crates can only get one by verifying.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct Attested {
    pub node: NodeId,
    pub platform: Platform,
    pub claims: Claims,
    pub issuer: Option<Issuer>,
}

impl Attested {
    fn check(
        claims: &Claims,
        certificate: &PlatformCertificate,
        release: &Endorsed<Release>,
        root: &TrustRoot,
    ) -> Result<Self, AttestError> {
        certificate.verify(root)?;
        check_release(release, claims.measurement, root)?;
        let platform = certificate.unverified().clone();
        if platform.key != claims.platform {
            return Err(AttestError::Evidence);
        }
        Ok(Self {
            node: NodeId::of_platform(&platform.key),
            platform,
            claims: claims.clone(),
            issuer: certificate.issuer().cloned(),
        })
    }
}

fn check_release(
    release: &Endorsed<Release>,
    measurement: Hash,
    root: &TrustRoot,
) -> Result<(), AttestError> {
    if release.statement.measurement != measurement {
        return Err(AttestError::Measurement(measurement));
    }
    release.verify(root).map_err(AttestError::Release)?;
    let is_listed = || {
        let receipt = release.signatures.get(&root.registry);
        receipt.is_some_and(|it| {
            (it.verify(&root.registry, &root.cluster(), &Listed(measurement))).is_ok()
        })
    };
    // † Whoever adds the last signature has the paper, also if its order has lapsed.
    if release.statement.awaits_order && !is_listed() {
        return Err(AttestError::Unlisted);
    }
    Ok(())
}

/// What stands in for a chip: its fused key, and the certificate of that key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PlatformCredential {
    pub seed: SecretKey,
    pub certificate: PlatformCertificate,
}

impl PlatformCredential {
    pub fn node(&self) -> NodeId {
        NodeId::of_platform(&self.certificate.unverified().key)
    }
}

/// An ordinary process in the role of an enclave. Root on its machine can read its memory and keys.
pub struct StandIn {
    credential: PlatformCredential,
    release: Endorsed<Release>,
    cluster: ClusterId,
}

impl StandIn {
    /// Refuses, as hardware would, unless the admins have endorsed the measured executable.
    pub fn launch(
        credential: PlatformCredential,
        measurement: Hash,
        release: Endorsed<Release>,
        root: &TrustRoot,
    ) -> Result<Self, AttestError> {
        credential.certificate.verify(root)?;
        check_release(&release, measurement, root)?;
        Ok(Self {
            credential,
            release,
            cluster: root.cluster(),
        })
    }

    /// They open what was sealed to this platform: by whoever made its key, or by its public key.
    pub fn keeper_keys(&self) -> [UnsealKey; 2] {
        [keeper_key, UnsealKey::of_signer].map(|key| key(&self.credential.seed))
    }
}

impl Enclave for StandIn {
    fn evidence(&self, boot: BootKeys, nonce: Nonce) -> Evidence {
        let key = SigningKey::from_seed(&self.credential.seed);
        let measurement = self.release.statement.measurement;
        let claims = Claims {
            platform: key.public(),
            measurement,
            boot,
            nonce,
        };
        Evidence {
            claims: key.sign(&self.cluster, claims),
            certificate: self.credential.certificate.clone(),
            release: self.release.clone(),
        }
    }

    fn sealing_key(&self) -> SecretKey {
        sealing_key(&self.credential.seed, &self.cluster)
    }
}
