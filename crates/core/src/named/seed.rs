//! What one version's seed does. `docs/use/keys.md` has the formats, which never change.

use std::sync::Arc;

use aws_lc_rs::{
    agreement::{ECDH_P256, PrivateKey},
    hmac,
    signature::{EcdsaKeyPair, Ed25519KeyPair},
};
use bytes::Bytes;
use hkdf::Hkdf;
use rand::CryptoRng;
use sha2::Sha256;

use super::{
    KeyOp, KeyUse, Kind, Used,
    ciphertext::{
        HEADER_BYTES, LAYOUT, OVERHEAD, SALT_BYTES, copys_mark, invalid, lacks_context,
        split_context, unopened,
    },
    kind::{Algorithm, ContextUse, Scheme},
    material::{Material, SEED_BYTES},
    method::Sha,
    parsed::{Parsed, ParsedKeys},
    signer::{Signed, Signer, ecdsa},
};
use crate::{
    crypto::{Cipher, SecretKey},
    error::{Code, Error},
    log::ValueRef,
    wire,
};

/// What one version stores.
#[derive(Clone)]
pub struct Seed {
    pub version: u32,
    secret: Secret,
    /// A restore stores no bare seed.
    may_be_a_copy: bool,
    parsed: Option<Arc<Parsed>>,
}

#[derive(Clone)]
enum Secret {
    Random(RandomSeed),
    Whole(Material),
}

#[derive(Clone)]
struct RandomSeed(SecretKey, ContextUse);

/// Whether this value of a key's record has come from elsewhere. Only an import keeps its whole hash.
pub fn was_imported(value: ValueRef) -> bool {
    value.secret_len() > SEED_BYTES && value.shortened() != value
}

/// The seeds for one use, as [`KeyUse::versions`] orders them. It gives out none.
#[derive(Clone)]
pub struct Unlocked {
    pub kind: Kind,
    pub seeds: [Option<Seed>; 2],
}

impl Unlocked {
    /// Whether it takes from a fifth of a millisecond to several.
    pub fn is_slow(&self, op: KeyOp) -> bool {
        match op.of_message() {
            KeyOp::Sign | KeyOp::Decrypt | KeyOp::Rewrap => self.kind.is_generated(),
            KeyOp::Verify => self.kind == Kind::P384,
            _ => false,
        }
    }

    /// Its RSA keys are then parsed once for all the uses that share `keys`.
    pub fn share(&mut self, keys: &mut ParsedKeys) {
        for seed in self.seeds.iter_mut().flatten() {
            if let (Secret::Whole(material), true) = (&seed.secret, self.kind.is_rsa()) {
                seed.parsed = Some(keys.of(&material.key));
            }
        }
    }

    fn check_fit(&self, asked: &KeyUse) -> Result<(), Error> {
        let (kind, is_rsa) = (self.kind, self.kind.is_rsa());
        let (fits, takes_hash, takes_padding) = match asked.op {
            KeyOp::Hmac | KeyOp::CheckHmac => (true, true, false),
            KeyOp::Sign | KeyOp::Verify => (kind.signs(), kind.usual_hash().is_some(), is_rsa),
            KeyOp::SignDigest | KeyOp::VerifyDigest => (kind.usual_hash().is_some(), true, is_rsa),
            _ => (kind.encrypts(), is_rsa, false),
        };
        let how = match asked.method {
            _ if !fits => "",
            method if method.hash.is_some() && !takes_hash => " with a choice of hash",
            method if method.padding.is_some() && !takes_padding => " with a choice of padding",
            _ => return Ok(()),
        };
        let op = <&str>::from(asked.op);
        Err(invalid(format!("a key of kind {kind} can't {op}{how}")))
    }

    pub fn run(&self, asked: &KeyUse, rng: &mut impl CryptoRng) -> Result<Used, Error> {
        self.check_fit(asked)?;
        let KeyUse {
            op,
            data,
            extra,
            method,
            ..
        } = asked;
        let hash = method.hash.unwrap_or_default();
        let how = (&extra[..], hash);
        let [opening, making] = &self.seeds;
        let seed = making
            .as_ref()
            .or(opening.as_ref())
            .expect("each use has a seed");
        let open = || opening.as_ref().unwrap_or(seed).decrypt(data, how);
        let checked = |is_right: bool| {
            let why = "it does not match this message and this version of the key";
            (is_right.then(Vec::new)).ok_or_else(|| Error::new(Code::VersionMismatch, why))
        };
        let signed = || Signed::new(self.kind, *method, data, op.of_message() != *op);
        let mut plaintext = Bytes::new();
        let data = match op {
            KeyOp::Encrypt => seed.encrypt(&asked.key, data, how, rng)?,
            KeyOp::Decrypt => open()?,
            KeyOp::Rewrap => {
                seed.encrypt(&asked.key, &zeroize::Zeroizing::new(open()?), how, rng)?
            }
            KeyOp::DataKey => {
                plaintext = Bytes::copy_from_slice(SecretKey::random(rng).expose());
                seed.encrypt(&asked.key, &plaintext, how, rng)?
            }
            KeyOp::Hmac => hmac::sign(&seed.hmac_key(hash), data).as_ref().into(),
            KeyOp::CheckHmac => checked(hmac::verify(&seed.hmac_key(hash), data, extra).is_ok())?,
            KeyOp::Sign | KeyOp::SignDigest => seed.sign(self.kind, &signed()?)?,
            KeyOp::Verify | KeyOp::VerifyDigest => {
                let signed = signed()?;
                if let Some(len) = self.kind.curve_bytes().map(|it| 2 * it)
                    && extra.len() != len
                {
                    let why = format!(
                        "this key's signatures are r and s in {len} bytes, as in JWS; convert one that is in DER"
                    );
                    return Err(Error::new(Code::VersionMismatch, why));
                }
                let public = seed.public_key(self.kind).unwrap_or_default();
                checked(signed.matches(self.kind, &public, extra))?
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
            Ok(seed) => Secret::Random(RandomSeed(SecretKey::from_bytes(seed), ContextUse::Bound)),
            Err(_) => match wire::decode::<Material>(stored).ok()? {
                it if matches!(it.scheme.algorithm, Algorithm::Seed(_)) => {
                    let seed = SecretKey::from_bytes(it.key[..].try_into().ok()?);
                    Secret::Random(RandomSeed(seed, it.scheme.context))
                }
                material => Secret::Whole(material),
            },
        };
        Some(Self {
            version,
            secret,
            may_be_a_copy: stored.len() != SEED_BYTES,
            parsed: None,
        })
    }

    /// Of a version that is no plain seed.
    pub fn scheme(&self, kind: Kind) -> Option<Scheme> {
        match &self.secret {
            Secret::Random(RandomSeed(_, ContextUse::Bound)) => None,
            &Secret::Random(RandomSeed(_, context)) => Some(Scheme {
                algorithm: Algorithm::Seed(kind),
                context,
            }),
            Secret::Whole(material) => Some(material.scheme),
        }
    }

    pub fn public_key(&self, kind: Kind) -> Option<Bytes> {
        match (&self.secret, kind) {
            (Secret::Whole(material), _) => material.public_key.clone(),
            // Making the pair would multiply on the curve again.
            (Secret::Random(seed), Kind::P256) => Some(seed.p256().1),
            (Secret::Random(seed), Kind::Ed25519) => {
                Some(Signer::Ed25519(seed.ed25519()).public_key())
            }
            (Secret::Random(_), _) => None,
        }
    }

    fn encrypt(
        &self,
        name: &str,
        plaintext: &[u8],
        how: (&[u8], Sha),
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<u8>, Error> {
        match &self.secret {
            Secret::Random(it) => {
                let copy = self.may_be_a_copy.then_some(name);
                Ok(it.encrypt(self.version, copy, plaintext, it.bound(how.0)?, rng))
            }
            Secret::Whole(it) => it.encrypt(self.version, plaintext, how, rng),
        }
    }

    fn decrypt(&self, ciphertext: &[u8], how: (&[u8], Sha)) -> Result<Vec<u8>, Error> {
        match &self.secret {
            Secret::Random(it) => it.decrypt(ciphertext, it.bound(how.0)?),
            Secret::Whole(it) => it.decrypt(
                ciphertext,
                how,
                self.parsed.as_deref().unwrap_or(&Parsed::default()),
            ),
        }
    }

    fn hmac_key(&self, hash: Sha) -> hmac::Key {
        let key = |bytes: &[u8]| hmac::Key::new(hash.hmac(), bytes);
        match &self.secret {
            Secret::Random(it) => key(it.subkey("kedge named key: hmac", &[]).expose()),
            Secret::Whole(it) => key(&it.hmac_key),
        }
    }

    fn sign(&self, kind: Kind, signed: &Signed<'_>) -> Result<Vec<u8>, Error> {
        let signer = || match &self.secret {
            Secret::Random(it) => Ok(it.signer(kind, signed.hash())),
            Secret::Whole(it) => it.signer(signed.hash()),
        };
        match &self.parsed {
            Some(it) => {
                (it.signer.get_or_init(signer).as_ref().map_err(Error::clone))?.sign(signed)
            }
            None => signer()?.sign(signed),
        }
    }
}

impl RandomSeed {
    /// The part of the associated data that a ciphertext is bound to.
    fn bound<'a>(&self, associated: &'a [u8]) -> Result<&'a [u8], Error> {
        match (self.1, split_context(associated)) {
            (ContextUse::Ignored, (_, rest)) => Ok(rest),
            (ContextUse::Derives, ([], _)) => Err(lacks_context()),
            (ContextUse::Bound | ContextUse::Derives, _) => Ok(associated),
        }
    }

    /// Each message has a key of its own, so no number of them wears the seed out.
    fn encrypt(
        &self,
        version: u32,
        copy: Option<&str>,
        plaintext: &[u8],
        associated: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(OVERHEAD + plaintext.len());
        sealed.push(LAYOUT);
        sealed.extend(version.to_be_bytes());
        sealed.resize(HEADER_BYTES, 0);
        rng.fill_bytes(&mut sealed[HEADER_BYTES - SALT_BYTES..]);
        if let Some((name, (start, mark))) = copy.zip(sealed.split_last_chunk_mut()) {
            *mark = copys_mark(start, name);
        }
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

    fn signer(&self, kind: Kind, hash: Sha) -> Signer {
        if kind == Kind::Ed25519 {
            return Signer::Ed25519(self.ed25519());
        }
        let (scalar, point) = self.p256();
        let pair = EcdsaKeyPair::from_private_key_and_public_key(
            ecdsa(Kind::P256, hash),
            scalar.expose(),
            &point,
        );
        Signer::Ecdsa(pair.expect("they belong together"))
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
