//! What an imported or a generated version has in place of a seed. `docs/use/keys.md` has the formats, which never change.

use aws_lc_rs::aead::{Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use hkdf::Hkdf;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use zeroize::Zeroizing;

use super::{
    ciphertext::{self, invalid},
    kind::{Algorithm, ContextUse, Kind, Scheme},
    method::Sha,
    oaep,
    parsed::Parsed,
    signer::Signer,
};
use crate::{error::Error, format::since_5, wire};

/// Room for an RSA key of 4,096 bits in PKCS#8.
const MAX_KEY_BYTES: usize = 4096;
/// So stored material is always longer than a seed.
const MIN_KEY_BYTES: usize = 16;
pub(super) const SEED_BYTES: usize = 32;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Material {
    pub scheme: Scheme,
    /// A symmetric key's bytes, or a private key in PKCS#8.
    pub key: Bytes,
    pub hmac_key: Bytes,
    /// A private key's, which would be slow to work out for each of 1,000 versions.
    #[serde(with = "since_5")]
    pub public_key: Option<Bytes>,
}

impl Material {
    /// For a symmetric key. Every key makes HMACs, so one that has another job gets a derived key for them.
    pub fn new(algorithm: Algorithm, key: &[u8]) -> Self {
        let hmac_key = match algorithm {
            Algorithm::Hmac => key,
            _ => &hkdf(key, b"kedge named key: hmac", 32),
        };
        let context = ContextUse::Bound;
        Self {
            scheme: Scheme { algorithm, context },
            key: Bytes::copy_from_slice(key),
            hmac_key: Bytes::copy_from_slice(hmac_key),
            public_key: None,
        }
    }

    /// From a private key in PKCS#8, SEC 1 or PKCS#1. It is encoded anew, so all give the same material.
    pub fn of_private_key(kind: Kind, der: &[u8]) -> Option<Self> {
        let der = Some(der).filter(|it| it.len() <= MAX_KEY_BYTES)?;
        let signer = Signer::from_der(kind, Sha::default(), der)?.in_usual_form(kind)?;
        Some(Self::of_signer(kind, &signer))
    }

    /// The same from an ECDSA key's big-endian number.
    pub fn of_scalar(kind: Kind, digits: &[u8]) -> Option<Self> {
        let zeros = vec![0; kind.curve_bytes()?.checked_sub(digits.len())?];
        let signer = Signer::from_scalar(kind, &Zeroizing::new([&zeros, digits].concat()))?;
        Some(Self::of_signer(kind, &signer))
    }

    /// `None` for a kind that has seeds. RSA can take seconds.
    pub fn generate(kind: Kind) -> Option<Self> {
        (kind.is_generated()).then(|| Self::of_signer(kind, &Signer::generate(kind)))
    }

    /// What an import needs to bring back a version that stored these bytes.
    pub fn of_stored(kind: Kind, stored: &[u8]) -> Option<Self> {
        match stored.len() {
            SEED_BYTES => Some(Self::new(Algorithm::Seed(kind), stored)),
            _ => wire::decode(stored).ok(),
        }
    }

    /// What this version stored before its backup, if that was a bare seed.
    pub fn seed(&self) -> Option<&[u8]> {
        let same = Self::new(Algorithm::Seed(self.scheme.algorithm.kind()), &self.key);
        (*self == same).then_some(&self.key[..])
    }

    fn of_signer(kind: Kind, signer: &Signer) -> Self {
        Self {
            public_key: Some(signer.public_key()),
            ..Self::new(Algorithm::Pair(kind), &signer.to_pkcs8())
        }
    }

    pub fn check(&self) -> Result<(), Error> {
        let fits = |key: &Bytes| (MIN_KEY_BYTES..=MAX_KEY_BYTES).contains(&key.len());
        if !fits(&self.key) || !fits(&self.hmac_key) {
            return Err(invalid("an imported key has 16 to 4,096 bytes"));
        }
        let Scheme { algorithm, context } = self.scheme;
        let signer = match algorithm {
            _ if algorithm.cipher().is_some() => self.cipher(&self.key).map(|_| None)?,
            _ if context == ContextUse::Derives && algorithm != Algorithm::Seed(Kind::Aes256) => {
                return Err(invalid(
                    "only a symmetric key that encrypts can be a derived one",
                ));
            }
            Algorithm::Seed(kind) if kind.is_generated() || self.key.len() != SEED_BYTES => {
                return Err(invalid("this is no seed for this kind of key"));
            }
            Algorithm::Pair(_) => Some(self.signer(Sha::default())?),
            _ => None,
        };
        let is_whole = match &signer {
            Some(it) => it.to_pkcs8() == self.key && Some(it.public_key()) == self.public_key,
            None => self.public_key.is_none(),
        };
        is_whole.then_some(()).ok_or_else(|| self.unfit())
    }

    pub(super) fn signer(&self, hash: Sha) -> Result<Signer, Error> {
        Signer::from_der(self.scheme.algorithm.kind(), hash, &self.key).ok_or_else(|| self.unfit())
    }

    /// As the key's former home does, so that each opens what the other encrypts.
    pub(super) fn encrypt(
        &self,
        version: u32,
        plaintext: &[u8],
        (associated, hash): (&[u8], Sha),
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<u8>, Error> {
        if let Some(public) = &self.public_key {
            let sealed = oaep::encrypt(public, hash, plaintext, self.bound(associated))?;
            return Ok(ciphertext::with_version(version, &sealed));
        }
        let (cipher, associated) = self.cipher_for(associated)?;
        let mut nonce = [0; NONCE_LEN];
        rng.fill_bytes(&mut nonce);
        let mut sealed = [&ciphertext::imported_header(version)[..], &nonce, plaintext].concat();
        let start = sealed.len() - plaintext.len();
        let nonce = Nonce::assume_unique_for_key(nonce);
        let tag = cipher.seal_in_place_separate_tag(nonce, associated, &mut sealed[start..]);
        sealed.extend_from_slice(tag.expect("the message is short").as_ref());
        Ok(sealed)
    }

    pub(super) fn decrypt(
        &self,
        sealed: &[u8],
        (associated, hash): (&[u8], Sha),
        parsed: &Parsed,
    ) -> Result<Vec<u8>, Error> {
        let sealed = ciphertext::to_vaults(sealed);
        if self.public_key.is_some() {
            return oaep::decrypt((&self.key, parsed), hash, sealed, self.bound(associated));
        }
        let (cipher, associated) = self.cipher_for(associated)?;
        let (nonce, rest) = sealed
            .split_first_chunk()
            .ok_or_else(ciphertext::unopened)?;
        let mut plaintext = rest.to_vec();
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let opened = cipher.open_in_place(nonce, associated, &mut plaintext);
        let len = opened.map_err(|_| ciphertext::unopened())?.len();
        plaintext.truncate(len);
        Ok(plaintext)
    }

    /// The part of the associated data that a ciphertext is bound to.
    fn bound<'a>(&self, associated: &'a [u8]) -> &'a [u8] {
        match self.scheme.context {
            ContextUse::Bound => associated,
            ContextUse::Ignored | ContextUse::Derives => ciphertext::split_context(associated).1,
        }
    }

    fn cipher_for<'a>(&self, associated: &'a [u8]) -> Result<(LessSafeKey, Aad<&'a [u8]>), Error> {
        let (context, _) = ciphertext::split_context(associated);
        let key = match self.scheme.context {
            ContextUse::Bound | ContextUse::Ignored => &self.key[..],
            ContextUse::Derives if context.is_empty() => return Err(ciphertext::lacks_context()),
            ContextUse::Derives => &hkdf(&self.key, context, self.key.len())[..],
        };
        Ok((self.cipher(key)?, Aad::from(self.bound(associated))))
    }

    fn cipher(&self, key: &[u8]) -> Result<LessSafeKey, Error> {
        let key = (self.scheme.algorithm.cipher()).and_then(|it| UnboundKey::new(it, key).ok());
        key.map(LessSafeKey::new).ok_or_else(|| self.unfit())
    }

    fn unfit(&self) -> Error {
        invalid(format!("this is no {} key", self.scheme.algorithm))
    }
}

/// So that nothing can log the key.
impl std::fmt::Debug for Material {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Material({}, ..)", self.scheme.algorithm)
    }
}

fn hkdf(key: &[u8], info: &[u8], len: usize) -> Zeroizing<Vec<u8>> {
    let mut derived = Zeroizing::new(vec![0; len]);
    (Hkdf::<Sha256>::new(None, key).expand(info, &mut derived)).expect("a key is short");
    derived
}
