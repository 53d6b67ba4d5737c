//! Making and checking signatures, whether the private key comes from a seed or is stored.

use aws_lc_rs::{
    agreement::{ECDH_P256, ECDH_P384, PrivateKey},
    digest::{Digest, digest},
    encoding::{AsBigEndian, AsDer},
    rsa::KeySize,
    signature::{
        ED25519, EcdsaCurve, EcdsaKeyPair, EcdsaSignatureFormat, EcdsaSigningAlgorithm,
        Ed25519KeyPair, KeyPair, RsaKeyPair, RsaParameters, RsaPssSaltLength, RsaSignatureEncoding,
        RsaSignaturePadding, VerificationAlgorithm,
    },
};
use bytes::Bytes;

use super::{
    ciphertext::invalid,
    kind::Kind,
    method::{Method, Padding, Sha},
};
use crate::error::Error;

pub(super) enum Signer {
    Ed25519(Ed25519KeyPair),
    Ecdsa(EcdsaKeyPair),
    Rsa(RsaKeyPair),
}

/// What a signature covers.
pub(super) enum Signed<'a> {
    /// Ed25519 hashes the message together with its key.
    Message(&'a [u8]),
    Digest(Digest, Sha, Padding),
}

impl<'a> Signed<'a> {
    pub fn new(kind: Kind, method: Method, data: &'a [u8], is_digest: bool) -> Result<Self, Error> {
        let hash = match (kind.usual_hash(), method.hash) {
            (None, _) => return Ok(Self::Message(data)),
            (_, Some(Sha::Sha1)) => return Err(invalid("SHA-1 is too weak for signatures")),
            (Some(usual), given) => given.unwrap_or(usual),
        };
        let digest = match is_digest {
            false => digest(hash.digest(), data),
            true => Digest::import_less_safe(data, hash.digest()).map_err(|_| {
                let len = hash.digest().output_len();
                invalid(format!("a digest is the {len} bytes of a {hash} hash"))
            })?,
        };
        Ok(Self::Digest(
            digest,
            hash,
            method.padding.unwrap_or_default(),
        ))
    }

    pub fn hash(&self) -> Sha {
        match self {
            Self::Message(_) => Sha::Sha512,
            Self::Digest(_, hash, _) => *hash,
        }
    }

    pub fn matches(&self, kind: Kind, public: &[u8], signature: &[u8]) -> bool {
        match self {
            Self::Message(message) => ED25519.verify_sig(public, message, signature),
            Self::Digest(digest, _, padding) if kind.is_rsa() => {
                let (padding, salt) = rsa_padding(*padding);
                (RsaParameters::get(padding, digest.algorithm(), KeySize::Rsa2048))
                    .expect("RSA takes any SHA-2")
                    .copy_with_pss_salt_length(salt)
                    .verify_digest_sig(public, digest, signature)
            }
            Self::Digest(digest, hash, _) => {
                ecdsa(kind, *hash).verify_digest_sig(public, digest, signature)
            }
        }
        .is_ok()
    }
}

impl Signer {
    /// For a kind that [is generated](Kind::is_generated).
    pub fn generate(kind: Kind) -> Self {
        match kind.rsa_size() {
            Some(size) => RsaKeyPair::generate(size).map(Self::Rsa),
            None => EcdsaKeyPair::generate(ecdsa(kind, Sha::default())).map(Self::Ecdsa),
        }
        .expect("there are random numbers")
    }

    /// PKCS#8, SEC 1 or PKCS#1. An ECDSA key then signs only with `hash`.
    pub fn from_der(kind: Kind, hash: Sha, der: &[u8]) -> Option<Self> {
        match kind {
            Kind::Ed25519 => Ed25519KeyPair::from_pkcs8(der).ok().map(Self::Ed25519),
            Kind::P256 | Kind::P384 => {
                (EcdsaKeyPair::from_private_key_der(ecdsa(kind, hash), der).ok()).map(Self::Ecdsa)
            }
            _ => {
                let size = kind.rsa_size()?;
                let pair = RsaKeyPair::from_pkcs8(der).or_else(|_| RsaKeyPair::from_der(der));
                (pair.ok().filter(|it| it.public_modulus_len() == size.len())).map(Self::Rsa)
            }
        }
    }

    /// From a big-endian number as long as [`Kind::curve_bytes`].
    pub fn from_scalar(kind: Kind, scalar: &[u8]) -> Option<Self> {
        let curve = match kind {
            Kind::P256 => &ECDH_P256,
            Kind::P384 => &ECDH_P384,
            _ => return None,
        };
        let point = PrivateKey::from_private_key(curve, scalar)
            .ok()?
            .compute_public_key()
            .ok()?;
        let pair = EcdsaKeyPair::from_private_key_and_public_key(
            ecdsa(kind, Sha::default()),
            scalar,
            point.as_ref(),
        );
        pair.ok().map(Self::Ecdsa)
    }

    /// An ECDSA key would remember whether its file had the point, and had it compressed.
    pub fn in_usual_form(self, kind: Kind) -> Option<Self> {
        match self {
            Self::Ecdsa(pair) => {
                Self::from_scalar(kind, pair.private_key().as_be_bytes().ok()?.as_ref())
            }
            other => Some(other),
        }
    }

    pub fn to_pkcs8(&self) -> Bytes {
        let copy = Bytes::copy_from_slice;
        match self {
            Self::Ed25519(pair) => pair.to_pkcs8v1().map(|it| copy(it.as_ref())),
            Self::Ecdsa(pair) => pair.to_pkcs8v1().map(|it| copy(it.as_ref())),
            Self::Rsa(pair) => pair.as_der().map(|it| copy(it.as_ref())),
        }
        .expect("a valid key can be encoded")
    }

    pub fn public_key(&self) -> Bytes {
        Bytes::copy_from_slice(match self {
            Self::Ed25519(pair) => pair.public_key().as_ref(),
            Self::Ecdsa(pair) => pair.public_key().as_ref(),
            Self::Rsa(pair) => pair.public_key().as_ref(),
        })
    }

    pub fn sign(&self, signed: &Signed<'_>) -> Result<Vec<u8>, Error> {
        let signature = match (self, signed) {
            (Self::Ed25519(pair), Signed::Message(message)) => pair.try_sign(message),
            (Self::Ecdsa(pair), Signed::Digest(digest, ..)) => pair.sign_digest(digest),
            (Self::Rsa(pair), Signed::Digest(digest, _, padding)) => {
                return sign_with_rsa(pair, digest, *padding);
            }
            _ => unreachable!("both were made for the key's kind"),
        };
        Ok(signature.expect("a valid key signs").as_ref().into())
    }
}

fn sign_with_rsa(pair: &RsaKeyPair, digest: &Digest, padding: Padding) -> Result<Vec<u8>, Error> {
    let (padding, salt) = rsa_padding(padding);
    let encoding = RsaSignatureEncoding::get(padding, digest.algorithm());
    let encoding = (encoding.expect("RSA takes any SHA-2")).copy_with_pss_salt_length(salt);
    let mut signature = vec![0; pair.public_modulus_len()];
    // An import does not test that the factors are prime.
    let why = "this salt is too long for the key, or the key was imported with false primes";
    (pair.sign_digest(&encoding, digest, &mut signature)).map_err(|_| invalid(why))?;
    Ok(signature)
}

pub(super) fn ecdsa(kind: Kind, hash: Sha) -> &'static EcdsaSigningAlgorithm {
    let curve = match kind {
        Kind::P384 => EcdsaCurve::P384,
        _ => EcdsaCurve::P256,
    };
    EcdsaSigningAlgorithm::get(curve, hash.digest(), EcdsaSignatureFormat::Fixed)
        .expect("ECDSA takes any SHA-2")
}

fn rsa_padding(padding: Padding) -> (RsaSignaturePadding, RsaPssSaltLength) {
    use RsaSignaturePadding::{PKCS1, PSS};
    match padding {
        Padding::Pkcs1 => (PKCS1, RsaPssSaltLength::Digest),
        Padding::Pss => (PSS, RsaPssSaltLength::Digest),
        Padding::PssMax => (PSS, RsaPssSaltLength::Max),
        Padding::PssSalt(bytes) => (PSS, RsaPssSaltLength::Custom(bytes)),
    }
}
