//! The keys that a client's certificate may be for.

use anyhow::{Context, Result, bail, ensure};
use rcgen::PublicKeyData;
use x509_parser::{
    certification_request::X509CertificationRequest, error::X509Error, prelude::FromDer,
    public_key::PublicKey, x509::SubjectPublicKeyInfo,
};
use zeroize::Zeroizing;

const KEY_TYPES: &str = "P-256, P-384, Ed25519, or RSA of 2,048 to 8,192 bits";

/// A public key with which a client can complete a handshake.
pub struct ClientKey(pub(crate) rcgen::SubjectPublicKeyInfo);

impl ClientKey {
    /// A new P-256 key, with its private half in PEM.
    pub fn generate() -> Result<(Self, Zeroizing<String>)> {
        let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let key = rcgen::SubjectPublicKeyInfo::from_der(&pair.subject_public_key_info())?;
        Ok((Self(key), Zeroizing::new(pair.serialize_pem())))
    }

    /// The DER of its SubjectPublicKeyInfo.
    pub fn spki(&self) -> Vec<u8> {
        self.0.subject_public_key_info()
    }

    /// The key of a PEM signing request. All else that it asks for is ignored.
    pub fn from_request(pem: &str) -> Result<Self> {
        let der = block(pem, "CERTIFICATE REQUEST")?;
        let (_, request) = (X509CertificationRequest::from_der(&der).ok())
            .context("the signing request is damaged; make it again")?;
        let key = Self::new(&request.certification_request_info.subject_pki)?;
        match request.verify_signature() {
            Ok(()) => Ok(key),
            Err(X509Error::SignatureUnsupportedAlgorithm) => bail!(
                "the signing request's algorithm is not supported; sign it with SHA-256 or SHA-384, by a key of {KEY_TYPES}"
            ),
            Err(_) => bail!("the signing request is not signed by its own key; make it again"),
        }
    }

    /// From a SubjectPublicKeyInfo.
    pub fn from_der(der: &[u8]) -> Result<Self> {
        Self::new(
            &SubjectPublicKeyInfo::from_der(der)
                .ok()
                .context("the key is damaged")?
                .1,
        )
    }

    /// The type comes from the key itself: a request's signature algorithm does not tell its curve.
    pub(crate) fn new(key: &SubjectPublicKeyInfo<'_>) -> Result<Self> {
        const UNCOMPRESSED: u8 = 4;
        let is_usable = match key.parsed() {
            Ok(PublicKey::RSA(rsa)) => (2048..=8192).contains(&rsa.key_size()),
            Ok(PublicKey::EC(point)) => point.data().first() == Some(&UNCOMPRESSED),
            _ => true,
        };
        let key = rcgen::SubjectPublicKeyInfo::from_der(key.raw).ok();
        let key = key.filter(|_| is_usable).with_context(|| {
            format!("that key type is not supported; use {KEY_TYPES}, with a named curve and an uncompressed point")
        })?;
        Ok(Self(key))
    }
}

/// Windows' tools put `NEW` before a request's label.
pub(crate) fn block(pem: &str, label: &str) -> Result<Vec<u8>> {
    let blocks = pem::parse_many(kedge_files::tidy_pem(pem).as_bytes()).unwrap_or_default();
    let mut blocks = blocks.into_iter();
    let found = blocks.find(|block| block.tag().trim_start_matches("NEW ") == label);
    let found = found.map(pem::Pem::into_contents).unwrap_or_default();
    ensure!(
        !found.is_empty(),
        "the file has no intact {label} block of PEM"
    );
    Ok(found)
}
