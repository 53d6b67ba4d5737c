//! The master secret, and the keys derived from it.
//!
//! Users encrypt data under these keys, so the construction in `docs/reference/derivation.md` can never change.

use std::{collections::BTreeMap, sync::Arc};

use hkdf::Hkdf;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::{
    carry::CarryKey,
    crypto::SecretKey,
    error::{Code, Error},
    generations::NEWEST,
    ids::{AppName, Hash},
    limits,
    log::DigestKey,
    view::SecretState,
};

const SALT: &[u8] = b"kedge/v1/derive";

#[derive(Debug, Clone)]
pub struct MasterSecret(SecretKey);

impl MasterSecret {
    pub fn mint(rng: &mut impl CryptoRng) -> Self {
        Self(SecretKey::random(rng))
    }

    pub fn from_key(key: SecretKey) -> Self {
        Self(key)
    }

    pub fn key(&self) -> &SecretKey {
        &self.0
    }

    // Internal keys come from keyed BLAKE3, not HKDF, so no request can reach one.
    pub fn hash(&self) -> Hash {
        Hash(*self.0.subkey("kedge secret hash", &[]).expose())
    }

    pub fn digest_key(&self) -> DigestKey {
        DigestKey::new(&self.0.subkey("kedge digest key", &[]))
    }

    pub fn carry_key(&self) -> CarryKey {
        CarryKey(self.0.subkey("kedge carry key", &[]))
    }

    /// The only way to derive: succeeds if this is the secret that the registry has anchored.
    pub fn prove(&self, state: &SecretState) -> Option<Deriver> {
        match *state {
            SecretState::Anchored { generation, hash } if hash == self.hash() => Some(Deriver {
                hkdf: Hkdf::new(Some(SALT), self.0.expose()),
                generation,
                secret: self.clone(),
                later: Arc::default(),
            }),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeriveRequest<'a> {
    pub path: &'a str,
    pub context: &'a str,
    pub length: usize,
    /// 0 is the master secret's. [`NEWEST`] adds its number to the answer: see [`Self::split`].
    pub generation: u32,
}

impl DeriveRequest<'_> {
    /// How long its answer is.
    pub fn answer_len(&self) -> usize {
        self.length + if self.generation == NEWEST { 4 } else { 0 }
    }

    /// Takes its answer off the front of `answers`, and returns the key and the generation.
    pub fn split<'a>(&self, answers: &mut &'a [u8]) -> Option<(&'a [u8], u32)> {
        let (key, told) = answers
            .split_off(..self.answer_len())?
            .split_at(self.length);
        Some((
            key,
            told.first_chunk()
                .map_or(self.generation, |it| u32::from_be_bytes(*it)),
        ))
    }

    pub fn check(&self) -> Result<(), Error> {
        let invalid = |why: &str| Err(Error::new(Code::Invalid, why));
        if self.path.is_empty() || self.path.len() > limits::MAX_PATH_BYTES {
            return invalid("a path is 1 to 1,024 bytes");
        }
        if self.context.len() > limits::MAX_CONTEXT_BYTES {
            return invalid("a context is at most 1,024 bytes");
        }
        if !limits::KEY_LENGTHS.contains(&self.length) {
            return invalid("a key's length is 16 to 1,024 bytes");
        }
        Ok(())
    }
}

/// The generations after the first, by number.
#[derive(Default)]
pub struct LaterSecrets(BTreeMap<u32, Hkdf<Sha256>>);

impl<'a> FromIterator<(u32, &'a MasterSecret)> for LaterSecrets {
    fn from_iter<I: IntoIterator<Item = (u32, &'a MasterSecret)>>(secrets: I) -> Self {
        let extract =
            |(number, it): (_, &MasterSecret)| (number, Hkdf::new(Some(SALT), it.0.expose()));
        Self(secrets.into_iter().map(extract).collect())
    }
}

/// Proof of holding the anchored secret, and the means to derive from it.
#[derive(Clone)]
pub struct Deriver {
    hkdf: Hkdf<Sha256>,
    generation: u32,
    secret: MasterSecret,
    later: Arc<LaterSecrets>,
}

impl Deriver {
    pub fn secret(&self) -> &MasterSecret {
        &self.secret
    }

    pub fn with_later(&self, later: Arc<LaterSecrets>) -> Self {
        Self {
            later,
            ..self.clone()
        }
    }

    pub fn has(&self, generation: u32) -> bool {
        self.hkdf_of(generation).is_some()
    }

    fn hkdf_of(&self, generation: u32) -> Option<&Hkdf<Sha256>> {
        match generation == self.generation {
            true => Some(&self.hkdf),
            false => self.later.0.get(&generation),
        }
    }

    /// Appends the key to `out`.
    pub fn derive(
        &self,
        app: &AppName,
        request: &DeriveRequest<'_>,
        out: &mut Vec<u8>,
    ) -> Result<(), Error> {
        request.check()?;
        let Some(hkdf) = self.hkdf_of(request.generation) else {
            let why = format!("there is no generation {}", request.generation);
            return Err(Error::new(Code::Invalid, why));
        };
        let number = |n: usize| (n as u32).to_be_bytes();
        let (app, path, context) = (app.as_str(), request.path, request.context);
        let info: [&[u8]; 8] = [
            &number(app.len()),
            app.as_bytes(),
            &request.generation.to_be_bytes(),
            &number(path.len()),
            path.as_bytes(),
            &number(context.len()),
            context.as_bytes(),
            &number(request.length),
        ];
        let start = out.len();
        out.resize(start + request.length, 0);
        hkdf.expand_multi_info(&info, &mut out[start..])
            .expect("1,024 bytes are within HKDF's limit");
        Ok(())
    }
}
