//! What `kedge init`, `platform issue`, `release allow` and the authority do, from a seed.

use std::sync::LazyLock;

use kedge_client::Credential;
use kedge_core::{
    attest::{
        Attestation, BootKeys, Enclave, Issuer, Platform, PlatformCertificate, PlatformCredential,
        Release, Role, StandIn,
    },
    crypto::{SecretKey, SigningKey, Statement},
    format::Format,
    ids::{ClusterId, Hash, NodeId, Nonce},
    trust::{AdminSet, Charter, Endorsed, RegistryRoot, Succession, TrustRoot},
};
use rand_chacha::ChaCha8Rng;

pub(crate) struct Keys {
    pub trust: TrustRoot,
    pub cluster: ClusterId,
    pub root: RegistryRoot,
    pub admins: Admins,
    pub issuer: SigningKey,
    /// Otherwise the admins certify every node themselves.
    pub uses_issuer: bool,
    authority: SigningKey,
    platforms: SecretKey,
}

/// Of three admins, two must sign. The third is always away.
#[derive(Clone)]
pub(crate) struct Admins {
    pub keys: [SigningKey; 2],
    pub successions: Vec<Succession>,
}

impl Admins {
    pub fn endorse<T: Statement>(&self, statement: T, cluster: &ClusterId) -> Endorsed<T> {
        self.endorse_alone(statement, cluster)
            .signed_by(&self.keys[1], cluster)
    }

    fn endorse_alone<T: Statement>(&self, statement: T, cluster: &ClusterId) -> Endorsed<T> {
        Endorsed::unsigned(statement, self.successions.clone()).signed_by(&self.keys[0], cluster)
    }
}

impl Keys {
    pub fn new(replicas: usize, min_nodes: u16, format: Format, rng: &mut ChaCha8Rng) -> Self {
        let [admin, second_admin, absent, issuer, authority] =
            [(); 5].map(|()| SigningKey::from_seed(&SecretKey::random(rng)));
        let (root, platforms) = (RegistryRoot::random(rng), SecretKey::random(rng));
        let platform =
            |machine| SigningKey::from_seed(&platform_seed(&platforms, machine)).public();
        let trust = TrustRoot {
            admins: AdminSet {
                generation: 0,
                keys: vec![admin.public(), second_admin.public(), absent.public()],
                threshold: 2,
                founding: 0,
                disowns: false,
                awaits_order: false,
            },
            authority: authority.public(),
            registry: root.signing_key().public(),
            node_ca: crate::clients::CERTIFICATE.0.clone(),
            replicas: (0..replicas)
                .map(|slot| NodeId::of_platform(&platform(slot)))
                .collect(),
            client_ca: b"client CA".to_vec(),
            min_nodes,
            charter: Charter::of(format),
        };
        Self {
            cluster: trust.cluster(),
            trust,
            root,
            admins: Admins {
                keys: [admin, second_admin],
                successions: Vec::new(),
            },
            issuer,
            uses_issuer: true,
            authority,
            platforms,
        }
    }

    pub fn credential(&self, machine: usize, region: &str, role: Role) -> PlatformCredential {
        let seed = platform_seed(&self.platforms, machine);
        let platform = Platform {
            key: SigningKey::from_seed(&seed).public(),
            region: region.to_owned(),
            role,
        };
        let certificate = if role == Role::Node && self.uses_issuer && is_issued(machine) {
            let (key, cap) = (self.issuer.public(), u16::MAX);
            PlatformCertificate::ByIssuer {
                issuer: self.endorse(Issuer { key, cap }),
                platform: self.issuer.sign(&self.cluster, platform),
            }
        } else {
            PlatformCertificate::ByAdmins(self.endorse(platform))
        };
        PlatformCredential { seed, certificate }
    }

    pub fn launch(&self, credential: &PlatformCredential, release: u32) -> StandIn {
        let measurement = measurement(release);
        let release = self.endorse(Release::of(measurement));
        StandIn::launch(credential.clone(), measurement, release, &self.trust)
            .expect("the admin signed both")
    }

    pub fn attest(&self, enclave: &StandIn, boot: BootKeys, nonce: Nonce) -> Attestation {
        let evidence = enclave.evidence(boot, nonce);
        (evidence.attest(&self.trust, &self.authority)).expect("the evidence is genuine")
    }

    pub fn endorse<T: Statement>(&self, statement: T) -> Endorsed<T> {
        self.admins.endorse(statement, &self.cluster)
    }

    pub fn endorse_alone<T: Statement>(&self, statement: T) -> Endorsed<T> {
        self.admins.endorse_alone(statement, &self.cluster)
    }
}

/// Whether a key node on this machine has its credential from the issuer.
pub(crate) fn is_issued(machine: usize) -> bool {
    !machine.is_multiple_of(3)
}

pub(crate) fn measurement(release: u32) -> Hash {
    Hash::of("release", &release)
}

fn platform_seed(platforms: &SecretKey, machine: usize) -> SecretKey {
    platforms.subkey("platform", &(machine as u64).to_be_bytes())
}

/// The library wants a certificate to trust, and one to show. No handshake ever uses it.
pub(crate) static CERTIFICATE: LazyLock<(Vec<u8>, Credential)> = LazyLock::new(|| {
    const PKCS8: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    let key = rcgen::KeyPair::try_from([PKCS8, &[1; 32]].concat()).expect("it is an Ed25519 key");
    let certificate = rcgen::CertificateParams::default().self_signed(&key);
    let certificate = certificate.expect("the defaults are valid");
    let credential = Credential::from_pem(&(certificate.pem() + &key.serialize_pem()));
    (
        certificate.der().to_vec(),
        credential.expect("the key fits"),
    )
});
