//! What an imported version has in place of a seed. `docs/keys.md` has the formats, which never change.

use aws_lc_rs::aead::{Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use hkdf::Hkdf;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use zeroize::Zeroizing;

use super::{
    ciphertext::{self, invalid},
    kind::{Algorithm, ContextUse, Scheme},
    signer::Signer,
};
use crate::error::Error;

/// Room for an RSA key of 4,096 bits in PKCS#8.
const MAX_KEY_BYTES: usize = 4096;
/// So stored material is always longer than a seed.
const MIN_KEY_BYTES: usize = 16;

/// It has no `Debug`, so that nothing can log it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Material {
    pub scheme: Scheme,
    /// A symmetric key's bytes, or a private key in PKCS#8.
    pub key: Bytes,
    pub hmac_key: Bytes,
}

impl Material {
    /// Every key makes HMACs, so one that has another job gets a derived key for them.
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
        }
    }

    pub fn check(&self) -> Result<(), Error> {
        let fits = |key: &Bytes| (MIN_KEY_BYTES..=MAX_KEY_BYTES).contains(&key.len());
        if !fits(&self.key) || !fits(&self.hmac_key) {
            return Err(invalid("an imported key has 16 to 4,096 bytes"));
        }
        let Scheme { algorithm, context } = self.scheme;
        match algorithm.cipher() {
            Some(_) => self.cipher(&self.key).map(drop),
            None if context != ContextUse::Bound => {
                Err(invalid("only a key that encrypts can be a derived one"))
            }
            None if algorithm.kind().signs() => self.signer().map(drop),
            None => Ok(()),
        }
    }

    pub(super) fn signer(&self) -> Result<Signer, Error> {
        Signer::from_pkcs8(self.scheme.algorithm.kind(), &self.key).ok_or_else(|| self.unfit())
    }

    /// As the key's former home does, so that each opens what the other encrypts.
    pub(super) fn encrypt(
        &self,
        version: u32,
        plaintext: &[u8],
        associated: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<u8>, Error> {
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

    pub(super) fn decrypt(&self, sealed: &[u8], associated: &[u8]) -> Result<Vec<u8>, Error> {
        let (cipher, associated) = self.cipher_for(associated)?;
        let (nonce, rest) =
            (ciphertext::to_vaults(sealed).split_first_chunk()).ok_or_else(ciphertext::unopened)?;
        let mut plaintext = rest.to_vec();
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let opened = cipher.open_in_place(nonce, associated, &mut plaintext);
        let len = opened.map_err(|_| ciphertext::unopened())?.len();
        plaintext.truncate(len);
        Ok(plaintext)
    }

    fn cipher_for<'a>(&self, associated: &'a [u8]) -> Result<(LessSafeKey, Aad<&'a [u8]>), Error> {
        let (context, rest) = ciphertext::split_context(associated);
        let (key, associated) = match self.scheme.context {
            ContextUse::Bound => (&self.key[..], associated),
            ContextUse::Ignored => (&self.key[..], rest),
            ContextUse::Derives if context.is_empty() => {
                return Err(invalid(
                    "this version is a derived key from Vault; use it through Vault's interface, with a `context`",
                ));
            }
            ContextUse::Derives => (&hkdf(&self.key, context, self.key.len())[..], rest),
        };
        Ok((self.cipher(key)?, Aad::from(associated)))
    }

    fn cipher(&self, key: &[u8]) -> Result<LessSafeKey, Error> {
        let key = (self.scheme.algorithm.cipher()).and_then(|it| UnboundKey::new(it, key).ok());
        key.map(LessSafeKey::new).ok_or_else(|| self.unfit())
    }

    fn unfit(&self) -> Error {
        invalid(format!("this is no {} key", self.scheme.algorithm))
    }
}

fn hkdf(key: &[u8], info: &[u8], len: usize) -> Zeroizing<Vec<u8>> {
    let mut derived = Zeroizing::new(vec![0; len]);
    (Hkdf::<Sha256>::new(None, key).expand(info, &mut derived)).expect("a key is short");
    derived
}
