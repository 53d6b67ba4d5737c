//! What one version's seed does. `docs/keys.md` has the formats, which never change.

use aws_lc_rs::{
    agreement::{ECDH_P256, PrivateKey},
    digest::{Digest, SHA256},
    hmac,
    signature::{
        ECDSA_P256_SHA256_FIXED, ECDSA_P256_SHA256_FIXED_SIGNING, ED25519, EcdsaKeyPair,
        Ed25519KeyPair, UnparsedPublicKey,
    },
};
use bytes::Bytes;
use hkdf::Hkdf;
use rand::CryptoRng;
use sha2::Sha256;

use super::{
    KeyOp, KeyUse, Kind, Used,
    ciphertext::{HEADER_BYTES, LAYOUT, OVERHEAD, SALT_BYTES, invalid, unopened},
    kind::Scheme,
    material::Material,
    signer::Signer,
};
use crate::{
    crypto::{Cipher, SecretKey},
    error::{Code, Error},
    log::ValueRef,
    wire,
};

const SEED_BYTES: usize = 32;

/// What one version stores.
#[derive(Clone)]
pub struct Seed {
    pub version: u32,
    secret: Secret,
}

#[derive(Clone)]
enum Secret {
    Random(RandomSeed),
    Imported(Material),
}

#[derive(Clone)]
struct RandomSeed(SecretKey);

/// Whether this value of a key's record is [`Material`].
pub fn is_material(value: ValueRef) -> bool {
    value.secret_len() > SEED_BYTES
}

/// The seeds for one use, as [`KeyUse::versions`] orders them. It gives out none.
#[derive(Clone)]
pub struct Unlocked {
    pub kind: Kind,
    pub seeds: [Option<Seed>; 2],
}

impl Unlocked {
    pub fn run(&self, asked: &KeyUse, rng: &mut impl CryptoRng) -> Result<Used, Error> {
        let KeyUse {
            op, data, extra, ..
        } = asked;
        let fits = match op {
            KeyOp::Hmac | KeyOp::CheckHmac => true,
            KeyOp::Sign | KeyOp::Verify => self.kind.signs(),
            KeyOp::SignDigest | KeyOp::VerifyDigest => self.kind == Kind::P256,
            _ => self.kind == Kind::Aes256,
        };
        if !fits {
            let (kind, op) = (self.kind, <&str>::from(op));
            return Err(invalid(format!("a key of kind {kind} can't {op}")));
        }
        let [opening, making] = &self.seeds;
        let seed = making
            .as_ref()
            .or(opening.as_ref())
            .expect("each use has a seed");
        let open = || opening.as_ref().unwrap_or(seed).decrypt(data, extra);
        let checked = |is_right: bool| {
            let why = "it does not match this message and this version of the key";
            (is_right.then(Vec::new)).ok_or_else(|| Error::new(Code::VersionMismatch, why))
        };
        let digest = || {
            Digest::import_less_safe(data, &SHA256)
                .map_err(|_| invalid("a digest is the 32 bytes of a SHA-256"))
        };
        let mut plaintext = Bytes::new();
        let data = match op {
            KeyOp::Encrypt => seed.encrypt(data, extra, rng)?,
            KeyOp::Decrypt => open()?,
            KeyOp::Rewrap => seed.encrypt(&zeroize::Zeroizing::new(open()?), extra, rng)?,
            KeyOp::DataKey => {
                plaintext = Bytes::copy_from_slice(SecretKey::random(rng).expose());
                seed.encrypt(&plaintext, extra, rng)?
            }
            KeyOp::Hmac => hmac::sign(&seed.hmac_key(), data).as_ref().into(),
            KeyOp::CheckHmac => checked(hmac::verify(&seed.hmac_key(), data, extra).is_ok())?,
            KeyOp::Sign => seed.signer(self.kind)?.sign(data),
            KeyOp::Verify => checked(seed.verifies(self.kind, data, extra))?,
            KeyOp::SignDigest => {
                (seed.signer(self.kind)?.sign_digest(&digest()?)).expect("P-256 signs any digest")
            }
            KeyOp::VerifyDigest => {
                let public = seed.public_key(self.kind).unwrap_or_default();
                let public = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, public);
                checked(public.verify_digest(&digest()?, extra).is_ok())?
            }
        };
        Ok(Used {
            data: data.into(),
            plaintext,
            version: seed.version,
        })
    }
}

impl Seed {
    pub fn new(version: u32, stored: &[u8]) -> Option<Self> {
        let secret = match <[u8; SEED_BYTES]>::try_from(stored) {
            Ok(seed) => Secret::Random(RandomSeed(SecretKey::from_bytes(seed))),
            Err(_) => Secret::Imported(wire::decode(stored).ok()?),
        };
        Some(Self { version, secret })
    }

    /// Of an imported version.
    pub fn scheme(&self) -> Option<Scheme> {
        match &self.secret {
            Secret::Random(_) => None,
            Secret::Imported(material) => Some(material.scheme),
        }
    }

    pub fn public_key(&self, kind: Kind) -> Option<Bytes> {
        match (&self.secret, kind) {
            (_, Kind::Aes256 | Kind::Hmac) => None,
            // Making the pair would multiply on the curve again.
            (Secret::Random(seed), Kind::P256) => Some(seed.p256().1),
            _ => Some(self.signer(kind).ok()?.public_key()),
        }
    }

    fn encrypt(
        &self,
        plaintext: &[u8],
        associated: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<u8>, Error> {
        match &self.secret {
            Secret::Random(it) => Ok(it.encrypt(self.version, plaintext, associated, rng)),
            Secret::Imported(it) => it.encrypt(self.version, plaintext, associated, rng),
        }
    }

    fn decrypt(&self, ciphertext: &[u8], associated: &[u8]) -> Result<Vec<u8>, Error> {
        match &self.secret {
            Secret::Random(it) => it.decrypt(ciphertext, associated),
            Secret::Imported(it) => it.decrypt(ciphertext, associated),
        }
    }

    fn hmac_key(&self) -> hmac::Key {
        let key = |bytes: &[u8]| hmac::Key::new(hmac::HMAC_SHA256, bytes);
        match &self.secret {
            Secret::Random(it) => key(it.subkey("kedge named key: hmac", &[]).expose()),
            Secret::Imported(it) => key(&it.hmac_key),
        }
    }

    fn signer(&self, kind: Kind) -> Result<Signer, Error> {
        match &self.secret {
            Secret::Random(it) => Ok(it.signer(kind)),
            Secret::Imported(it) => it.signer(),
        }
    }

    fn verifies(&self, kind: Kind, message: &[u8], signature: &[u8]) -> bool {
        let public = self.public_key(kind).unwrap_or_default();
        match kind {
            Kind::Ed25519 => UnparsedPublicKey::new(&ED25519, public).verify(message, signature),
            _ => {
                UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, public).verify(message, signature)
            }
        }
        .is_ok()
    }
}

impl RandomSeed {
    /// Each message has a key of its own, so no number of them wears the seed out.
    fn encrypt(
        &self,
        version: u32,
        plaintext: &[u8],
        associated: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(OVERHEAD + plaintext.len());
        sealed.push(LAYOUT);
        sealed.extend(version.to_be_bytes());
        sealed.resize(HEADER_BYTES, 0);
        rng.fill_bytes(&mut sealed[HEADER_BYTES - SALT_BYTES..]);
        let cipher = self.cipher(&sealed);
        sealed.extend_from_slice(plaintext);
        cipher.seal(0, associated, &mut sealed, HEADER_BYTES);
        sealed
    }

    fn decrypt(&self, ciphertext: &[u8], associated: &[u8]) -> Result<Vec<u8>, Error> {
        let (header, sealed) = ciphertext
            .split_at_checked(HEADER_BYTES)
            .ok_or_else(unopened)?;
        (self.cipher(header).open(0, associated, sealed.into())).ok_or_else(unopened)
    }

    fn cipher(&self, header: &[u8]) -> Cipher {
        Cipher::new(&self.subkey("kedge named key: encrypt", header))
    }

    fn signer(&self, kind: Kind) -> Signer {
        if kind == Kind::Ed25519 {
            return Signer::Ed25519(self.ed25519());
        }
        let (scalar, point) = self.p256();
        let pair = EcdsaKeyPair::from_private_key_and_public_key(
            &ECDSA_P256_SHA256_FIXED_SIGNING,
            scalar.expose(),
            &point,
        );
        Signer::P256(pair.expect("they belong together"))
    }

    fn ed25519(&self) -> Ed25519KeyPair {
        let seed = self.subkey("kedge named key: ed25519", &[]);
        Ed25519KeyPair::from_seed_unchecked(seed.expose()).expect("any 32 bytes are a seed")
    }

    /// The scalar and the point. One candidate in 2^32 is not below the group's order.
    fn p256(&self) -> (SecretKey, Bytes) {
        let candidate = |count: u8| {
            let scalar = self.subkey("kedge named key: p256", &[count]);
            let private = PrivateKey::from_private_key(&ECDH_P256, scalar.expose()).ok()?;
            let point = Bytes::copy_from_slice(private.compute_public_key().ok()?.as_ref());
            Some((scalar, point))
        };
        (0..=u8::MAX)
            .find_map(candidate)
            .expect("not all are out of range")
    }

    /// The seed is uniformly random, so HKDF's first step is not needed.
    fn subkey(&self, label: &str, context: &[u8]) -> SecretKey {
        let hkdf = Hkdf::<Sha256>::from_prk(self.0.expose()).expect("32 bytes are enough");
        let mut key = [0; 32];
        (hkdf.expand_multi_info(&[label.as_bytes(), context], &mut key)).expect("32 bytes are few");
        SecretKey::from_bytes(key)
    }
}
