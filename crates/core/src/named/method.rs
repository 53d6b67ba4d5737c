//! The hash and the padding of one use, where a kind of key has several.

use aws_lc_rs::{digest, hmac};
use serde::{Deserialize, Serialize};

/// What is `None` is the kind's usual one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Method {
    /// Of a signature, an HMAC or OAEP.
    pub hash: Option<Sha>,
    /// Of an RSA signature.
    pub padding: Option<Padding>,
}

#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Sha {
    /// Not for signatures, which its collisions would let anyone reuse.
    Sha1,
    Sha224,
    #[default]
    Sha256,
    Sha384,
    Sha512,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, strum::EnumString)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Padding {
    /// PKCS#1 v1.5.
    #[default]
    Pkcs1,
    /// With a salt as long as the hash, as in JWS and AWS.
    Pss,
    /// With the longest salt that fits, as in Vault.
    PssMax,
    /// With a salt of so many bytes.
    #[strum(disabled)]
    PssSalt(u16),
}

impl From<Sha> for Method {
    fn from(hash: Sha) -> Self {
        Self {
            hash: Some(hash),
            padding: None,
        }
    }
}

impl Sha {
    pub fn of(self, message: &[u8]) -> Vec<u8> {
        digest::digest(self.digest(), message).as_ref().into()
    }

    pub(super) fn digest(self) -> &'static digest::Algorithm {
        self.hmac().digest_algorithm()
    }

    pub(super) fn hmac(self) -> hmac::Algorithm {
        match self {
            Self::Sha1 => hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY,
            Self::Sha224 => hmac::HMAC_SHA224,
            Self::Sha256 => hmac::HMAC_SHA256,
            Self::Sha384 => hmac::HMAC_SHA384,
            Self::Sha512 => hmac::HMAC_SHA512,
        }
    }
}
