//! What one version's seed does. `docs/keys.md` has the formats, which never change.

use aws_lc_rs::{
    agreement::{ECDH_P256, PrivateKey},
    hmac,
    rand::SystemRandom,
    signature::{
        ECDSA_P256_SHA256_FIXED, ECDSA_P256_SHA256_FIXED_SIGNING, ED25519, EcdsaKeyPair,
        Ed25519KeyPair, KeyPair, UnparsedPublicKey,
    },
};
use bytes::Bytes;
use hkdf::Hkdf;
use rand::CryptoRng;
use sha2::Sha256;

use super::{
    KeyOp, KeyUse, Kind, Used,
    ciphertext::{HEADER_BYTES, LAYOUT, OVERHEAD, SALT_BYTES, invalid},
};
use crate::{
    crypto::{Cipher, SecretKey},
    error::{Code, Error},
};

#[derive(Clone)]
pub struct Seed {
    pub version: u32,
    secret: SecretKey,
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
        let mut plaintext = Bytes::new();
        let data = match op {
            KeyOp::Encrypt => seed.encrypt(data, extra, rng),
            KeyOp::Decrypt => open()?,
            KeyOp::Rewrap => seed.encrypt(&zeroize::Zeroizing::new(open()?), extra, rng),
            KeyOp::DataKey => {
                plaintext = Bytes::copy_from_slice(SecretKey::random(rng).expose());
                seed.encrypt(&plaintext, extra, rng)
            }
            KeyOp::Hmac => hmac::sign(&seed.hmac_key(), data).as_ref().into(),
            KeyOp::CheckHmac => checked(hmac::verify(&seed.hmac_key(), data, extra).is_ok())?,
            KeyOp::Sign => seed.sign(self.kind, data),
            KeyOp::Verify => checked(seed.verifies(self.kind, data, extra))?,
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
        let secret = SecretKey::from_bytes(stored.try_into().ok()?);
        Some(Self { version, secret })
    }

    pub fn public_key(&self, kind: Kind) -> Option<Bytes> {
        match kind {
            Kind::Aes256 | Kind::Hmac => None,
            Kind::Ed25519 => Some(Bytes::copy_from_slice(self.ed25519().public_key().as_ref())),
            Kind::P256 => Some(self.p256().1),
        }
    }

    /// Each message has a key of its own, so no number of them wears the seed out.
    fn encrypt(&self, plaintext: &[u8], associated: &[u8], rng: &mut impl CryptoRng) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(OVERHEAD + plaintext.len());
        sealed.push(LAYOUT);
        sealed.extend(self.version.to_be_bytes());
        sealed.resize(HEADER_BYTES, 0);
        rng.fill_bytes(&mut sealed[HEADER_BYTES - SALT_BYTES..]);
        let cipher = self.cipher(&sealed);
        sealed.extend_from_slice(plaintext);
        cipher.seal(0, associated, &mut sealed, HEADER_BYTES);
        sealed
    }

    fn decrypt(&self, ciphertext: &[u8], associated: &[u8]) -> Result<Vec<u8>, Error> {
        let why = "this ciphertext is another key's, has other associated data, or is damaged";
        let (header, sealed) = ciphertext
            .split_at_checked(HEADER_BYTES)
            .ok_or_else(|| invalid(why))?;
        (self.cipher(header).open(0, associated, sealed.into())).ok_or_else(|| invalid(why))
    }

    fn cipher(&self, header: &[u8]) -> Cipher {
        Cipher::new(&self.subkey("kedge named key: encrypt", header))
    }

    fn hmac_key(&self) -> hmac::Key {
        hmac::Key::new(
            hmac::HMAC_SHA256,
            self.subkey("kedge named key: hmac", &[]).expose(),
        )
    }

    fn sign(&self, kind: Kind, message: &[u8]) -> Vec<u8> {
        if kind == Kind::Ed25519 {
            return self.ed25519().sign(message).as_ref().into();
        }
        let (scalar, point) = self.p256();
        let pair = EcdsaKeyPair::from_private_key_and_public_key(
            &ECDSA_P256_SHA256_FIXED_SIGNING,
            scalar.expose(),
            &point,
        );
        let signature = pair
            .expect("they belong together")
            .sign(&SystemRandom::new(), message);
        signature.expect("a valid key signs").as_ref().into()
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
        let hkdf = Hkdf::<Sha256>::from_prk(self.secret.expose()).expect("32 bytes are enough");
        let mut key = [0; 32];
        (hkdf.expand_multi_info(&[label.as_bytes(), context], &mut key)).expect("32 bytes are few");
        SecretKey::from_bytes(key)
    }
}
