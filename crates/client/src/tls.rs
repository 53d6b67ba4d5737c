//! Who the client is, and which cluster it trusts.

use std::{
    collections::VecDeque,
    fmt,
    sync::{Arc, LazyLock, OnceLock},
};

use kedge_core::{
    check_handshake_signatures,
    format::Format,
    hello::pin_offer,
    ids::{ClusterId, Hash, PublicKey},
    lease::Roster,
    login::{self, PetitionKey, Proof},
    trust::TrustRoot,
};
use parking_lot::Mutex;
use rustls::{
    ClientConfig, DistinguishedName, RootCertStore, SignatureScheme,
    client::{
        Resumption,
        danger::{ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::ParsedCertificate,
    sign::{CertifiedKey, SigningKey, SingleCertAndKey},
};

/// Clients renew within seconds of each other, so they ask for only the newest few.
const SHARED_ROSTERS: usize = 8;

/// Every node has this key exchange. With others listed, each dial would also make a P-384 key that none uses.
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        kx_groups: vec![aws_lc_rs::kx_group::X25519MLKEM768],
        ..aws_lc_rs::default_provider()
    })
});

/// A cluster's trust root, ready for use by any number of clients.
#[derive(Debug)]
pub struct Trust {
    pub(crate) cluster: ClusterId,
    /// That at which the cluster began.
    pub(crate) first_format: Format,
    /// Signs leases, the beacon's word and the petition key.
    pub(crate) registry: PublicKey,
    /// The same, if it is a later root's.
    pub(crate) signer: Option<PublicKey>,
    pub(crate) petition_key: OnceLock<PetitionKey>,
    nodes: Arc<NodeVerifier>,
    pub(crate) rosters: Mutex<VecDeque<(Hash, Arc<Roster>)>>,
}

impl Trust {
    /// Fails if the root's node CA is not a certificate.
    pub fn new(root: &TrustRoot) -> Result<Arc<Self>, rustls::Error> {
        Self::with_ca(root, None)
    }

    /// With the node CA of a later root of the registry's, in DER, it trusts no other.
    pub fn with_ca(root: &TrustRoot, later: Option<&[u8]>) -> Result<Arc<Self>, rustls::Error> {
        let mut ca = RootCertStore::empty();
        // † Whoever had an earlier root can pose as a key node under its CA.
        ca.add(later.unwrap_or(&root.node_ca).into())?;
        let named = later.map(|_| ca.subjects());
        let signer = later.and_then(kedge_core::roots::signer_in);
        Ok(Arc::new(Self {
            cluster: root.cluster(),
            first_format: root.charter.format,
            // † With the first root and a revoked node's keys, anyone could vouch for that node.
            registry: signer.unwrap_or(root.registry),
            signer,
            petition_key: OnceLock::new(),
            nodes: Arc::new(NodeVerifier(ca, named)),
            rosters: Mutex::default(),
        }))
    }

    /// The roster with this hash: the copy that other clients hold, or else `build`'s if it is right.
    pub(crate) fn roster(&self, hash: Hash, build: impl FnOnce() -> Roster) -> Option<Arc<Roster>> {
        let mut rosters = self.rosters.lock();
        if let Some((_, roster)) = rosters.iter().find(|(known, _)| *known == hash) {
            return Some(roster.clone());
        }
        let roster = Some(Arc::new(build())).filter(|roster| roster.hash() == hash)?;
        rosters.push_front((hash, roster.clone()));
        rosters.truncate(SHARED_ROSTERS);
        Some(roster)
    }

    pub(crate) fn tls(&self, credential: &Credential) -> Arc<ClientConfig> {
        let mut config = self.config();
        config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(credential.0.clone()));
        config.alpn_protocols = Vec::from_iter(credential.1.map(pin_offer));
        Arc::new(config)
    }

    pub(crate) fn anonymous_tls(&self) -> Arc<ClientConfig> {
        Arc::new(self.config())
    }

    fn config(&self) -> ClientConfig {
        let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(self.nodes.clone())
            .with_no_client_auth();
        // A node is known by its key, so each connection must prove that key afresh.
        config.resumption = Resumption::disabled();
        config
    }
}

pub(crate) fn signer(key: PrivateKeyDer<'static>) -> Result<Arc<dyn SigningKey>, rustls::Error> {
    PROVIDER.key_provider.load_private_key(key)
}

/// A client certificate and its private key.
#[derive(Clone)]
pub struct Credential(
    pub(crate) Arc<CertifiedKey>,
    /// The master secret that its client is pinned to.
    pub(crate) Option<Hash>,
);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CredentialError {
    #[error("it has no intact CERTIFICATE block; it needs the certificate and its key in one PEM")]
    NoCertificate,
    #[error("it has no intact, unencrypted PRIVATE KEY block; append the key to the certificate")]
    NoKey,
    #[error("the key is not that of the first certificate; ask for a new credential")]
    Mismatch,
    #[error("{0}; ask for a new credential")]
    Unusable(String),
}

impl Credential {
    /// The certificate, any intermediates after it, and the key. Indentation and CRLF are fine.
    pub fn from_pem(pem: &str) -> Result<Self, CredentialError> {
        let pem = kedge_files::tidy_pem(pem);
        let chain = CertificateDer::pem_slice_iter(pem.as_bytes())
            .collect::<Result<Vec<_>, _>>()
            .ok()
            .filter(|chain| !chain.is_empty())
            .ok_or(CredentialError::NoCertificate)?;
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes());
        Self::from_der(chain, key.map_err(|_| CredentialError::NoKey)?)
    }

    pub(crate) fn of(certificate: bytes::Bytes, key: Arc<dyn SigningKey>) -> Self {
        Self(
            Arc::new(CertifiedKey::new(vec![certificate.to_vec().into()], key)),
            None,
        )
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Result<(SignatureScheme, Vec<u8>), rustls::Error> {
        let schemes = PROVIDER
            .signature_verification_algorithms
            .supported_schemes();
        let unusable = rustls::PeerIncompatible::NoSignatureSchemesInCommon;
        let signer = self.0.key.choose_scheme(&schemes).ok_or(unusable)?;
        Ok((signer.scheme(), signer.sign(message)?))
    }

    /// A framed [`Proof`] of its key.
    pub(crate) fn prove(&self, certificate: &[u8], signed: &[u8]) -> std::io::Result<Vec<u8>> {
        let (scheme, signature) = self.sign(signed).map_err(std::io::Error::other)?;
        Ok(login::framed(&Proof {
            certificate: certificate.into(),
            scheme: scheme.into(),
            signature,
        }))
    }

    pub fn from_der(
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, CredentialError> {
        match CertifiedKey::from_der(chain, key, &PROVIDER) {
            Ok(key) => Ok(Self(Arc::new(key), None)),
            Err(rustls::Error::InconsistentKeys(_)) => Err(CredentialError::Mismatch),
            Err(error) => Err(CredentialError::Unusable(error.to_string())),
        }
    }
}

impl PartialEq for Credential {
    fn eq(&self, other: &Self) -> bool {
        self.0.cert == other.0.cert && self.1 == other.1
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Credential(..)")
    }
}

/// Accepts any node of the cluster, under any name. That earns a node only lease requests: for the
/// rest, its key must be in a leased roster, which says more than a name could.
#[derive(Debug)]
struct NodeVerifier(RootCertStore, Option<Vec<DistinguishedName>>);

impl ServerCertVerifier for NodeVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        rustls::client::verify_server_cert_signed_by_trust_anchor(
            &ParsedCertificate::try_from(certificate)?,
            &self.0,
            intermediates,
            now,
            PROVIDER.signature_verification_algorithms.all,
        )?;
        Ok(ServerCertVerified::assertion())
    }

    check_handshake_signatures!(|_| &PROVIDER.signature_verification_algorithms);

    /// Tells a node which of its certificates to show.
    fn root_hint_subjects(&self) -> Option<&[DistinguishedName]> {
        self.1.as_deref()
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        algorithms.supported_schemes()
    }
}
