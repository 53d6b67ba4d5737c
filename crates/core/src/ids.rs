//! Hashes and the identifiers made from them.

use std::{borrow::Borrow, fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

use crate::frozen;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("expected {0} hexadecimal digits")]
pub struct ParseIdError(usize);

/// Declares a public byte string, which is hex in text formats and raw in binary ones.
macro_rules! byte_id {
    ($(#[$doc:meta])* $name:ident, $len:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $len]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&hex::encode(&self.0[..4]))
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                let mut bytes = [0; $len];
                hex::decode_to_slice(text.trim(), &mut bytes).map_err(|_| ParseIdError(2 * $len))?;
                Ok(Self(bytes))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
                } else {
                    <[u8; $len]>::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

byte_id!(
    /// A BLAKE3 hash.
    Hash, 32
);
byte_id!(
    /// The hash of a cluster's trust root.
    ClusterId, 32
);
byte_id!(
    /// One boot of one process: the hash of the TLS key that it made at that boot.
    IncarnationId, 32
);
byte_id!(
    /// A machine, and so its slot: the hash of its platform key.
    NodeId, 16
);
byte_id!(
    /// A random value that is used once.
    Nonce, 16
);
byte_id!(
    /// An Ed25519 public key.
    PublicKey, 32
);
byte_id!(
    /// An X25519 public key, to which HPKE seals.
    SealKey, 32
);

impl Hash {
    pub fn of_bytes(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// Hashes a value under a label, so that values of different kinds never collide.
    pub fn of<T: Serialize + ?Sized>(label: &str, value: &T) -> Self {
        Self::of_bytes(&frozen::encode(&(label, value)))
    }

    pub fn truncated<const N: usize>(&self) -> [u8; N] {
        std::array::from_fn(|i| self.0[i])
    }
}

impl IncarnationId {
    /// From the DER of the TLS key's SubjectPublicKeyInfo.
    pub fn of_tls_key(spki: &[u8]) -> Self {
        Self(Hash::of_bytes(spki).0)
    }
}

impl NodeId {
    pub fn of_platform(key: &PublicKey) -> Self {
        Self(Hash::of("kedge node id", key).truncated())
    }
}

impl Nonce {
    pub fn random(rng: &mut impl rand::CryptoRng) -> Self {
        let mut nonce = Self::default();
        rng.fill_bytes(&mut nonce.0);
        nonce
    }
}

/// An application's name: 1 to 63 of `a-z`, `0-9`, `-`, `_` and `.`, starting with a letter or digit.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct AppName(Arc<str>);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("an app's name is 1 to 63 of a-z, 0-9, '-', '_' and '.', starting with a letter or digit")]
pub struct InvalidAppName;

impl AppName {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Taken from the name, not a counter, so that no recovery can give one app another's data.
    /// The registry refuses a name whose id is taken.
    pub fn id(&self) -> AppId {
        AppId(Hash::of("kedge app id", self).truncated())
    }
}

impl Borrow<str> for AppName {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl FromStr for AppName {
    type Err = InvalidAppName;

    fn from_str(name: &str) -> Result<Self, InvalidAppName> {
        let plain = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit();
        let valid = name.len() <= 63
            && name.bytes().next().is_some_and(plain)
            && name
                .bytes()
                .all(|byte| plain(byte) || b"-_.".contains(&byte));
        valid.then(|| Self(name.into())).ok_or(InvalidAppName)
    }
}

impl TryFrom<String> for AppName {
    type Error = InvalidAppName;

    fn try_from(name: String) -> Result<Self, InvalidAppName> {
        name.parse()
    }
}

impl fmt::Display for AppName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

byte_id!(
    /// The short form of an app's name, under which its data is stored.
    AppId, 8
);
