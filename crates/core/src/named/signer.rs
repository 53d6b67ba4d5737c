//! A version's private key, whether it comes from a seed or from an import.

use aws_lc_rs::{
    digest::Digest,
    rand::SystemRandom,
    signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, Ed25519KeyPair, KeyPair},
};
use bytes::Bytes;

use super::Kind;

pub(super) enum Signer {
    Ed25519(Ed25519KeyPair),
    P256(EcdsaKeyPair),
}

impl Signer {
    pub fn from_pkcs8(kind: Kind, der: &[u8]) -> Option<Self> {
        Some(match kind {
            Kind::Ed25519 => Self::Ed25519(Ed25519KeyPair::from_pkcs8(der).ok()?),
            Kind::P256 => {
                Self::P256(EcdsaKeyPair::from_pkcs8(&ECDSA_P256_SHA256_FIXED_SIGNING, der).ok()?)
            }
            Kind::Aes256 | Kind::Hmac => return None,
        })
    }

    pub fn public_key(&self) -> Bytes {
        Bytes::copy_from_slice(match self {
            Self::Ed25519(pair) => pair.public_key().as_ref(),
            Self::P256(pair) => pair.public_key().as_ref(),
        })
    }

    /// `None` for Ed25519, which hashes the message together with its key.
    pub fn sign_digest(&self, digest: &Digest) -> Option<Vec<u8>> {
        match self {
            Self::Ed25519(_) => None,
            Self::P256(pair) => Some(pair.sign_digest(digest).ok()?.as_ref().into()),
        }
    }

    pub fn sign(&self, message: &[u8]) -> Vec<u8> {
        let signature = match self {
            Self::Ed25519(pair) => pair.try_sign(message),
            Self::P256(pair) => pair.sign(&SystemRandom::new(), message),
        };
        signature.expect("a valid key signs").as_ref().into()
    }
}
