//! Keys, encryption, signatures and public-key sealing. Each has one suite, and nothing is negotiated.

use std::{fmt, sync::Arc};

use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey},
    signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey},
};
use curve25519_dalek::edwards::CompressedEdwardsY;
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};
use zeroize::{Zeroize, Zeroizing};

use crate::{
    frozen,
    ids::{ClusterId, PublicKey, SealKey},
};

/// 32 secret bytes: wiped on drop, hidden from `Debug`, and exposed only by name.
#[derive(Clone, Serialize, Deserialize)]
pub struct SecretKey(Box<[u8; 32]>);

impl SecretKey {
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut key = Self::from_bytes([0; 32]);
        rng.fill_bytes(&mut key.0[..]);
        key
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Box::new(bytes))
    }

    pub fn expose(&self) -> &[u8; 32] {
        &self.0
    }

    /// A key for the one purpose that `label` and `context` name.
    pub fn subkey(&self, label: &str, context: &[u8]) -> Self {
        let input = Zeroizing::new(frozen::encode(&(label, context)));
        Self::from_bytes(blake3::keyed_hash(&self.0, &input).into())
    }
}

impl Drop for SecretKey {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SecretKey(..)")
    }
}

/// AES-256-GCM. Each message has a number, which is its nonce, so one key must never seal two
/// different messages under one number. `bound` is authenticated with a message, and not stored.
pub struct Cipher(LessSafeKey);

impl Cipher {
    pub const TAG_BYTES: usize = 16;

    pub fn new(key: &SecretKey) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, key.expose());
        Self(LessSafeKey::new(key.expect("32 bytes are an AES-256 key")))
    }

    /// Encrypts `bytes[start..]` in place, and appends its tag.
    pub fn seal(&self, number: u64, bound: &[u8], bytes: &mut Vec<u8>, start: usize) {
        let plain = &mut bytes[start..];
        let tag = self
            .0
            .seal_in_place_separate_tag(nonce(number), Aad::from(bound), plain);
        bytes.extend_from_slice(tag.expect("a message is within AES-GCM's limit").as_ref());
    }

    /// The same, onto the end of `sealed`, without a copy first.
    pub fn seal_onto(&self, number: u64, bound: &[u8], plain: &[u8], sealed: &mut Vec<u8>) {
        (self.0)
            .seal_out_of_place_append(nonce(number), Aad::from(bound), plain, &[], sealed)
            .expect("a message is within AES-GCM's limit");
    }

    /// `plain` is shorter than `sealed` by a tag. If this fails, it may hold anything.
    pub fn open_into(&self, number: u64, bound: &[u8], sealed: &[u8], plain: &mut [u8]) -> bool {
        (sealed.split_at_checked(plain.len())).is_some_and(|(body, tag)| {
            (self.0)
                .open_separate_gather(nonce(number), Aad::from(bound), body, tag, plain)
                .is_ok()
        })
    }

    pub fn open_in_place<'a>(
        &self,
        number: u64,
        bound: &[u8],
        sealed: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let plain = self
            .0
            .open_in_place(nonce(number), Aad::from(bound), sealed);
        Some(plain.ok()?)
    }

    pub fn open(&self, number: u64, bound: &[u8], mut sealed: Vec<u8>) -> Option<Vec<u8>> {
        let len = self.open_in_place(number, bound, &mut sealed)?.len();
        sealed.truncate(len);
        Some(sealed)
    }
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// Something that is signed. The label keeps a signature from standing for another type.
pub trait Statement: Serialize {
    const LABEL: &'static str;
    /// Whether admins sign it as one [set](crate::trust::AdminSet), so that it ends with that set.
    const ENDS_WITH_ITS_ADMINS: bool = false;
}

/// An Ed25519 signature over a statement, within one cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature([[u8; 32]; 2]);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the signature is not by the expected key, or is for another cluster")]
pub struct BadSignature;

impl Signature {
    pub fn verify<T: Statement>(
        &self,
        signer: &PublicKey,
        cluster: &ClusterId,
        statement: &T,
    ) -> Result<(), BadSignature> {
        UnparsedPublicKey::new(&ED25519, signer.0)
            .verify(&signed_bytes(cluster, statement), self.0.as_flattened())
            .map_err(|_| BadSignature)
    }
}

fn signed_bytes<T: Statement>(cluster: &ClusterId, statement: &T) -> Vec<u8> {
    frozen::encode(&(T::LABEL, cluster, statement))
}

#[derive(Clone)]
pub struct SigningKey(Arc<Ed25519KeyPair>);

impl SigningKey {
    pub fn from_seed(seed: &SecretKey) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(seed.expose());
        Self(Arc::new(pair.expect("any 32 bytes are an Ed25519 seed")))
    }

    pub fn public(&self) -> PublicKey {
        let key = self.0.public_key().as_ref();
        PublicKey(key.try_into().expect("an Ed25519 key has 32 bytes"))
    }

    pub fn signature<T: Statement>(&self, cluster: &ClusterId, statement: &T) -> Signature {
        let signature = self.0.sign(&signed_bytes(cluster, statement));
        let (halves, _) = signature.as_ref().as_chunks();
        Signature([halves[0], halves[1]])
    }

    pub fn sign<T: Statement>(&self, cluster: &ClusterId, statement: T) -> Signed<T> {
        let signature = self.signature(cluster, &statement);
        Signed {
            statement,
            signature,
        }
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SigningKey({:?})", self.public())
    }
}

/// A statement with one signature.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    statement: T,
    signature: Signature,
}

impl<T: Statement> Signed<T> {
    pub fn verify(&self, signer: &PublicKey, cluster: &ClusterId) -> Result<&T, BadSignature> {
        self.signature.verify(signer, cluster, &self.statement)?;
        Ok(&self.statement)
    }

    pub fn unverified(&self) -> &T {
        &self.statement
    }

    /// The same statement, as another key has signed it.
    pub fn with(self, signature: Signature) -> Self {
        Self { signature, ..self }
    }
}

type Kem = hpke::kem::X25519HkdfSha256;
type Kdf = hpke::kdf::HkdfSha256;
type Aead = hpke::aead::ChaCha20Poly1305;

/// A secret sealed with HPKE to one recipient, for one purpose.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    encapsulated: Vec<u8>,
    ciphertext: Vec<u8>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the sealed secret is damaged, or is for another key or purpose")]
pub struct BadSeal;

impl Sealed {
    pub fn new(
        secret: &SecretKey,
        recipient: &SealKey,
        binding: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<Self, BadSeal> {
        let recipient = Deserializable::from_bytes(&recipient.0).map_err(|_| BadSeal)?;
        let (encapsulated, ciphertext) = hpke::single_shot_seal_with_rng::<Aead, Kdf, Kem>(
            &OpModeS::Base,
            &recipient,
            binding,
            secret.expose(),
            &[],
            rng,
        )
        .map_err(|_| BadSeal)?;
        Ok(Self {
            encapsulated: encapsulated.to_bytes().to_vec(),
            ciphertext,
        })
    }
}

/// The private half of a [`SealKey`].
#[derive(Clone)]
pub struct UnsealKey(<Kem as hpke::Kem>::PrivateKey);

impl PublicKey {
    /// The same point as X25519 writes it, so that one public key serves to verify and to seal to.
    pub fn seal_key(&self) -> Result<SealKey, BadSeal> {
        let point = CompressedEdwardsY(self.0).decompress();
        let point = point.filter(|it| it.is_torsion_free() && !it.is_small_order());
        Ok(SealKey(point.ok_or(BadSeal)?.to_montgomery().0))
    }
}

impl UnsealKey {
    /// For [`PublicKey::seal_key`] of the [`SigningKey`] with this seed: its scalar, by RFC 8032.
    pub fn of_signer(seed: &SecretKey) -> Self {
        let hash = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(seed.expose())));
        Self(Deserializable::from_bytes(&hash[..32]).expect("any 32 bytes are an X25519 key"))
    }

    pub fn from_seed(seed: &SecretKey) -> Self {
        Self(Kem::derive_keypair(seed.expose()).0)
    }

    pub fn public(&self) -> SealKey {
        SealKey(Kem::sk_to_pk(&self.0).to_bytes().into())
    }

    pub fn open(&self, sealed: &Sealed, binding: &[u8]) -> Result<SecretKey, BadSeal> {
        let encapsulated = Deserializable::from_bytes(&sealed.encapsulated).map_err(|_| BadSeal)?;
        let plain = hpke::single_shot_open::<Aead, Kdf, Kem>(
            &OpModeR::Base,
            &self.0,
            &encapsulated,
            binding,
            &sealed.ciphertext,
            &[],
        )
        .map(Zeroizing::new)
        .map_err(|_| BadSeal)?;
        plain[..]
            .try_into()
            .map(SecretKey::from_bytes)
            .map_err(|_| BadSeal)
    }
}
