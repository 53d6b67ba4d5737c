//! What `kedge init`, the admins and the authority would make.

use kedge_core::{
    attest::*,
    crypto::{SecretKey, SigningKey, Statement},
    format::Format,
    ids::*,
    trust::Charter,
    trust::*,
};
use rand::CryptoRng;

pub const RELEASE: Hash = Hash([1; 32]);

pub fn seed(label: &str, number: usize) -> SecretKey {
    SecretKey::from_bytes(Hash::of(label, &number).0)
}

pub fn key(label: &str, number: usize) -> SigningKey {
    SigningKey::from_seed(&seed(label, number))
}

pub struct Keys {
    pub trust: TrustRoot,
    pub root: RegistryRoot,
    /// Those who sign from now on.
    pub admins: Vec<SigningKey>,
    pub successions: Vec<Succession>,
}

impl Keys {
    /// Any two of three admins.
    pub fn new(replicas: usize, rng: &mut impl CryptoRng) -> Self {
        let admins: Vec<_> = (0..3).map(|number| key("admin", number)).collect();
        let root = RegistryRoot::random(rng);
        let platform = |slot| NodeId::of_platform(&key("replica", slot).public());
        let trust = TrustRoot {
            admins: AdminSet {
                generation: 0,
                keys: admins.iter().map(SigningKey::public).collect(),
                threshold: 2,
                founding: 0,
                disowns: false,
                awaits_order: false,
            },
            authority: key("authority", 0).public(),
            registry: root.signing_key().public(),
            node_ca: Vec::new(),
            replicas: (0..replicas).map(platform).collect(),
            client_ca: Vec::new(),
            min_nodes: 3,
            charter: Charter::of(Format::NEWEST),
        };
        Self {
            trust,
            root,
            admins,
            successions: Vec::new(),
        }
    }

    /// As lines have it once the registry has carried it out.
    pub fn with_receipt(&self, signed: Succession) -> Succession {
        let receipt = self.root.receipt(&signed.admins, &self.trust.cluster());
        signed.with_receipt(self.trust.registry, receipt)
    }

    pub fn endorse<T: Statement>(&self, statement: T) -> Endorsed<T> {
        self.sign(statement, &self.admins)
    }

    pub fn sign<T: Statement>(&self, statement: T, signers: &[SigningKey]) -> Endorsed<T> {
        let unsigned = Endorsed::unsigned(statement, self.successions.clone());
        let sign = |it: Endorsed<T>, admin| it.signed_by(admin, &self.trust.cluster());
        signers.iter().fold(unsigned, sign)
    }

    pub fn credential(&self, seed: SecretKey, region: &str, role: Role) -> PlatformCredential {
        let platform = Platform {
            key: SigningKey::from_seed(&seed).public(),
            region: region.into(),
            role,
        };
        let certificate = PlatformCertificate::ByAdmins(self.endorse(platform));
        PlatformCredential { seed, certificate }
    }

    pub fn release(&self, measurement: Hash) -> Endorsed<Release> {
        self.endorse(Release::of(measurement))
    }

    pub fn enclave(&self, credential: &PlatformCredential, release: &Endorsed<Release>) -> StandIn {
        let measurement = release.statement.measurement;
        StandIn::launch(
            credential.clone(),
            measurement,
            release.clone(),
            &self.trust,
        )
        .unwrap()
    }

    pub fn attest(
        &self,
        enclave: &StandIn,
        incarnation: IncarnationId,
        nonce: Nonce,
    ) -> Attestation {
        let boot = BootKeys {
            incarnation,
            seal_key: SealKey::default(),
        };
        let evidence = enclave.evidence(boot, nonce);
        evidence.attest(&self.trust, &key("authority", 0)).unwrap()
    }
}
