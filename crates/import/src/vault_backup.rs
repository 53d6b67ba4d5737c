//! What Vault's `transit/backup` gives: base64 of JSON with a key's settings and all its versions.

use std::collections::BTreeMap;

use aws_lc_rs::{
    encoding::AsDer,
    rsa::{self, KeyPairComponents, PublicKeyComponents},
    signature::Ed25519KeyPair,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use kedge_core::{
    error::Error,
    named::{Algorithm, ContextUse, ImportedVersion, KeyImport, Kind, Material},
    revise::MAX_KEPT,
};
use num_bigint::BigUint;
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::key_file::invalid;

/// Vault's number for deriving keys by HKDF with SHA-256.
const HKDF: u32 = 1;
/// Of a number below 2^4096.
const MAX_DIGITS: usize = 1234;

#[derive(Deserialize)]
struct Backup {
    policy: Policy,
    archived_keys: Option<Archive>,
}

#[derive(Deserialize)]
struct Policy {
    name: String,
    #[serde(rename = "type")]
    key_type: u32,
    latest_version: u32,
    min_decryption_version: u32,
    /// From `min_decryption_version` on.
    keys: BTreeMap<u32, Entry>,
    derived: bool,
    kdf: u32,
    convergent_encryption: bool,
    deletion_allowed: bool,
    #[serde(default)]
    min_available_version: u32,
    #[serde(default)]
    min_encryption_version: u32,
    #[serde(default)]
    auto_rotate_period: u64,
}

/// Every version from `min_available_version` on. If that is 0, the first is blank.
#[derive(Deserialize)]
struct Archive {
    keys: Vec<Entry>,
}

#[derive(Deserialize)]
struct Entry {
    key: Option<String>,
    hmac_key: Option<String>,
    ec_d: Option<Number>,
    rsa_key: Option<RsaKey>,
    creation_time: Option<u32>,
}

/// As Go's `rsa.PrivateKey` is written.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct RsaKey {
    n: Number,
    e: Number,
    d: Number,
    primes: [Number; 2],
}

/// Too large for any of serde's.
#[derive(Deserialize)]
struct Number(Box<RawValue>);

/// The key's name in Vault, and the key.
pub fn parse(text: &str) -> Result<(String, KeyImport), Error> {
    let json = BASE64_STANDARD.decode(String::from_iter(text.split_whitespace()));
    let backup = (json.ok()).and_then(|it| serde_json::from_slice::<Backup>(&it).ok());
    let backup = backup.ok_or_else(|| {
        invalid("this is not a whole backup, as `vault read -field=backup transit/backup/NAME` prints it")
    })?;
    let policy = &backup.policy;
    let algorithm = policy.algorithm()?;
    let numbers = policy.min_available_version.max(1)..=policy.latest_version;
    if numbers.end().saturating_sub(*numbers.start()) >= MAX_KEPT {
        return Err(invalid(
            "a key has at most 1,000 versions; trim this one in Vault",
        ));
    }
    let version = |number| {
        let missing = || invalid(format!("this backup has no valid key for version {number}"));
        backup.version(algorithm, number).ok_or_else(missing)
    };
    let import = KeyImport {
        versions: numbers.map(version).collect::<Result<_, _>>()?,
        allows_deletion: policy.deletion_allowed,
        is_trial: false,
    };
    import.check()?;
    Ok((backup.policy.name, import))
}

impl Backup {
    fn version(&self, algorithm: Algorithm, number: u32) -> Option<ImportedVersion> {
        let policy = &self.policy;
        let place = (number - policy.min_available_version) as usize;
        let archived = || self.archived_keys.as_ref()?.keys.get(place);
        let entry = policy.keys.get(&number).or_else(archived)?;
        let mut material = entry.material(algorithm)?;
        material.scheme.context = match (policy.derived, algorithm.kind()) {
            (true, _) => ContextUse::Derives,
            (false, kind) if kind.encrypts() => ContextUse::Ignored,
            (false, _) => ContextUse::Bound,
        };
        Some(ImportedVersion {
            number,
            created_s: entry.creation_time.filter(|it| *it > 0),
            is_retired: number < policy.min_decryption_version,
            material,
        })
    }
}

impl Policy {
    /// Refuses each setting that its author would count on, and that would have no effect here.
    fn algorithm(&self) -> Result<Algorithm, Error> {
        let why = match self.key_type {
            _ if self.convergent_encryption => "convergent encryption is not supported",
            _ if self.derived && self.kdf != HKDF => "only keys derived by HKDF are supported",
            _ if self.auto_rotate_period > 0 => {
                "Vault would go on to make versions that the copy lacks; set auto_rotate_period=0 there, back it up again, and set the period here"
            }
            _ if self.min_encryption_version > self.min_decryption_version => {
                "each version that decrypts here can also encrypt; lower min_encryption_version to min_decryption_version in Vault, and back it up again"
            }
            0 => return Ok(Algorithm::Aes256),
            1 => return Ok(Algorithm::Pair(Kind::P256)),
            2 => return Ok(Algorithm::Pair(Kind::Ed25519)),
            3 => return Ok(Algorithm::Pair(Kind::Rsa2048)),
            4 => return Ok(Algorithm::Pair(Kind::Rsa4096)),
            5 => return Ok(Algorithm::ChaCha20),
            6 => return Ok(Algorithm::Pair(Kind::P384)),
            8 => return Ok(Algorithm::Aes128),
            9 => return Ok(Algorithm::Pair(Kind::Rsa3072)),
            11 => return Ok(Algorithm::Hmac),
            _ => {
                "this type of key is not supported; those that are: aes128-gcm96, aes256-gcm96, chacha20-poly1305, ed25519, ecdsa-p256, ecdsa-p384, rsa-2048, rsa-3072, rsa-4096 and hmac"
            }
        };
        Err(invalid(why))
    }
}

impl Entry {
    fn material(&self, algorithm: Algorithm) -> Option<Material> {
        let key = || BASE64_STANDARD.decode(self.key.as_ref()?).ok();
        let mut material = match algorithm {
            Algorithm::Pair(kind) => match kind {
                Kind::Ed25519 => Material::of_private_key(kind, &ed25519_pkcs8(&key()?)?)?,
                Kind::P256 | Kind::P384 => {
                    Material::of_scalar(kind, &self.ec_d.as_ref()?.value()?.to_bytes_be())?
                }
                _ => Material::of_private_key(kind, &self.rsa_key.as_ref()?.pkcs8()?)?,
            },
            _ => Material::new(algorithm, &key()?),
        };
        // A key of the type hmac uses `key`, whatever `hmac_key` says.
        if let Some(text) = (self.hmac_key.as_ref()).filter(|_| algorithm != Algorithm::Hmac) {
            material.hmac_key = BASE64_STANDARD.decode(text).ok()?.into();
        }
        Some(material)
    }
}

/// Go keeps the public key after the seed.
fn ed25519_pkcs8(key: &[u8]) -> Option<Vec<u8>> {
    let (seed, public) = key.split_at_checked(32)?;
    let pair = Ed25519KeyPair::from_seed_and_public_key(seed, public).ok()?;
    Some(pair.to_pkcs8v1().ok()?.as_ref().into())
}

impl RsaKey {
    /// Not every release of Go writes the three numbers that follow from the others.
    fn pkcs8(&self) -> Option<Vec<u8>> {
        let [p, q] = &self.primes;
        let (d, p, q) = (self.d.value()?, p.value()?, q.value()?);
        let exponent = |prime: &BigUint| (prime.bits() > 1).then(|| &d % (prime - 1u8));
        let components = KeyPairComponents {
            public_key: PublicKeyComponents {
                n: self.n.value()?.to_bytes_be(),
                e: self.e.value()?.to_bytes_be(),
            },
            d: d.to_bytes_be(),
            p: p.to_bytes_be(),
            q: q.to_bytes_be(),
            dP: exponent(&p)?.to_bytes_be(),
            dQ: exponent(&q)?.to_bytes_be(),
            qInv: q.modinv(&p)?.to_bytes_be(),
        };
        let pair = rsa::KeyPair::from_components(&components).ok()?;
        Some(pair.as_der().ok()?.as_ref().into())
    }
}

impl Number {
    fn value(&self) -> Option<BigUint> {
        let decimal = Some(self.0.get()).filter(|it| it.len() <= MAX_DIGITS);
        decimal?.parse().ok()
    }
}
