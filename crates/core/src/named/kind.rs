//! What a key can do, and how an imported version does it.

use aws_lc_rs::{aead, rsa::KeySize};
use serde::{Deserialize, Serialize};

use super::method::Sha;

/// Every kind also makes and checks HMACs. A new one goes last.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Kind {
    #[default]
    Aes256,
    Ed25519,
    P256,
    /// It does nothing else.
    Hmac,
    P384,
    /// These both sign and encrypt, as Vault's do.
    Rsa2048,
    Rsa3072,
    Rsa4096,
    /// RSA keys that never sign, as AWS's for encryption don't.
    Oaep2048,
    Oaep3072,
    Oaep4096,
}

impl Kind {
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    pub fn signs(self) -> bool {
        self == Self::Ed25519 || self.usual_hash().is_some()
    }

    pub fn encrypts(self) -> bool {
        self == Self::Aes256 || self.is_rsa()
    }

    /// For its signatures. A kind that has one can also sign a digest.
    pub fn usual_hash(self) -> Option<Sha> {
        match self {
            Self::P256 | Self::Rsa2048 | Self::Rsa3072 | Self::Rsa4096 => Some(Sha::Sha256),
            Self::P384 => Some(Sha::Sha384),
            _ => None,
        }
    }

    /// Of each of the two numbers in an ECDSA signature, or in its public key.
    pub fn curve_bytes(self) -> Option<usize> {
        match self {
            Self::P256 => Some(32),
            Self::P384 => Some(48),
            _ => None,
        }
    }

    pub fn is_rsa(self) -> bool {
        self.rsa_size().is_some()
    }

    /// Of an RSA key's modulus.
    pub fn rsa_bytes(self) -> Option<usize> {
        self.rsa_size().map(KeySize::len)
    }

    /// Whether each version stores a whole key, since deriving that from a seed would take too long.
    pub fn is_generated(self) -> bool {
        self == Self::P384 || self.is_rsa()
    }

    pub(super) fn rsa_size(self) -> Option<KeySize> {
        match self {
            Self::Rsa2048 | Self::Oaep2048 => Some(KeySize::Rsa2048),
            Self::Rsa3072 | Self::Oaep3072 => Some(KeySize::Rsa3072),
            Self::Rsa4096 | Self::Oaep4096 => Some(KeySize::Rsa4096),
            _ => None,
        }
    }
}

/// A new one goes last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Algorithm {
    Aes128,
    Aes256,
    ChaCha20,
    Hmac,
    /// A private key of this kind.
    #[strum(to_string = "{0}")]
    Pair(Kind),
    /// A seed of this cluster's own, which has come back from a backup, or from format 6 has another [`ContextUse`].
    #[strum(to_string = "a restored seed")]
    Seed(Kind),
}

/// What a cipher does with the `context` of Vault's interface.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ContextUse {
    /// It is associated data, as it is for a seed.
    Bound,
    /// As for Vault's ordinary keys, whose ciphertexts would otherwise not open.
    Ignored,
    /// As for Vault's derived keys: a context is needed. Each has a key of its own, or with a seed is bound.
    Derives,
}

/// How an imported version works. It is no secret.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scheme {
    pub algorithm: Algorithm,
    pub context: ContextUse,
}

impl Algorithm {
    pub fn kind(self) -> Kind {
        match self {
            Self::Aes128 | Self::Aes256 | Self::ChaCha20 => Kind::Aes256,
            Self::Hmac => Kind::Hmac,
            Self::Pair(kind) | Self::Seed(kind) => kind,
        }
    }

    pub(super) fn cipher(self) -> Option<&'static aead::Algorithm> {
        match self {
            Self::Aes128 => Some(&aead::AES_128_GCM),
            Self::Aes256 => Some(&aead::AES_256_GCM),
            Self::ChaCha20 => Some(&aead::CHACHA20_POLY1305),
            Self::Hmac | Self::Pair(_) | Self::Seed(_) => None,
        }
    }
}
