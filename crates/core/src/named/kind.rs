//! What a key can do, and how an imported version does it.

use aws_lc_rs::aead;
use serde::{Deserialize, Serialize};

/// Every kind also makes and checks HMACs.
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
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Kind {
    #[default]
    Aes256,
    Ed25519,
    P256,
    /// It does nothing else. It needs format 5.
    Hmac,
}

impl Kind {
    pub fn signs(self) -> bool {
        matches!(self, Self::Ed25519 | Self::P256)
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
    Ed25519,
    P256,
}

/// What a cipher does with the `context` of Vault's interface.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ContextUse {
    /// It is associated data, as it is for a seed.
    Bound,
    /// As for Vault's ordinary keys, whose ciphertexts would otherwise not open.
    Ignored,
    /// As for Vault's derived keys: each context has a key of its own.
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
            Self::Ed25519 => Kind::Ed25519,
            Self::P256 => Kind::P256,
        }
    }

    pub(super) fn cipher(self) -> Option<&'static aead::Algorithm> {
        match self {
            Self::Aes128 => Some(&aead::AES_128_GCM),
            Self::Aes256 => Some(&aead::AES_256_GCM),
            Self::ChaCha20 => Some(&aead::CHACHA20_POLY1305),
            Self::Hmac | Self::Ed25519 | Self::P256 => None,
        }
    }
}
