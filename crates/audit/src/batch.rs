//! The trail's format. A file is a run of batches, and a batch is a little-endian `u32` length, a
//! [`Header`] in the wire encoding, and its records under AES-256-GCM, which also covers the header.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce as AeadNonce, UnboundKey};
use kedge_core::{
    audit::{AuditHead, AuditKey},
    ids::{Hash, NodeId, Nonce},
    wire,
};
use serde::{Deserialize, Serialize};

pub const PREFIX_BYTES: usize = size_of::<u32>();

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub node: NodeId,
    pub generation: u32,
    pub chain: Nonce,
    /// Counts from 0.
    pub number: u64,
    /// The hash of the batch before, length included.
    pub previous: Hash,
    /// How many records the chain had made before this batch.
    pub first_record: u64,
    pub records: u64,
    /// Records after these that were made but not kept.
    pub dropped: u64,
    /// The node has sealed all its records, and means to add none to this chain.
    pub closes: bool,
}

/// Makes one chain's batches.
pub struct Sealer {
    node: NodeId,
    generation: u32,
    cipher: LessSafeKey,
    head: AuditHead,
}

impl Sealer {
    /// `chain` must be random: it is what keeps a nonce from repeating after a rollback.
    pub fn new(node: NodeId, key: &AuditKey, chain: Nonce) -> Self {
        let head = AuditHead {
            chain,
            batches: 0,
            records: 0,
            hash: Hash::default(),
        };
        Self {
            node,
            generation: key.generation,
            cipher: cipher(key, &chain),
            head,
        }
    }

    pub fn head(&self) -> AuditHead {
        self.head
    }

    /// `plain` is the records, end to end.
    pub fn seal(&mut self, plain: &[u8], records: u64, dropped: u64) -> (Header, Vec<u8>) {
        self.next(plain, records, dropped, false)
    }

    /// An empty batch, without which a reader can't tell a stop from a kill.
    pub fn close(&mut self) -> (Header, Vec<u8>) {
        self.next(&[], 0, 0, true)
    }

    fn next(
        &mut self,
        plain: &[u8],
        records: u64,
        dropped: u64,
        closes: bool,
    ) -> (Header, Vec<u8>) {
        let header = Header {
            node: self.node,
            generation: self.generation,
            chain: self.head.chain,
            number: self.head.batches,
            previous: self.head.hash,
            first_record: self.head.records,
            records,
            dropped,
            closes,
        };
        let mut bytes = wire::encode_onto(&header, vec![0; PREFIX_BYTES]);
        let start = bytes.len();
        bytes.reserve_exact(plain.len() + AES_256_GCM.tag_len());
        bytes.extend_from_slice(plain);
        let (open, secret) = bytes.split_at_mut(start);
        let tag = self.cipher.seal_in_place_separate_tag(
            nonce(&header),
            Aad::from(&open[PREFIX_BYTES..]),
            secret,
        );
        bytes.extend_from_slice(tag.expect("a batch is far below GCM's limit").as_ref());
        let length = (bytes.len() - PREFIX_BYTES) as u32;
        bytes[..PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
        self.head = header.head(&bytes);
        (header, bytes)
    }
}

impl Header {
    /// Not yet authenticated.
    pub fn of(batch: &[u8]) -> Option<Self> {
        Some(wire::decode_prefix(batch.get(PREFIX_BYTES..)?).ok()?.0)
    }

    /// The chain's head after this batch.
    pub fn head(&self, batch: &[u8]) -> AuditHead {
        AuditHead {
            chain: self.chain,
            batches: self.number + 1,
            records: self.first_record + self.records + self.dropped,
            hash: Hash::of_bytes(batch),
        }
    }

    /// The batch's records, if it is as its node made it.
    pub fn open(&self, batch: &[u8], key: &AuditKey) -> Option<Vec<u8>> {
        let header = wire::encode(self);
        let mut secret = batch
            .get(PREFIX_BYTES..)?
            .strip_prefix(&header[..])?
            .to_vec();
        let cipher = cipher(key, &self.chain);
        let length = cipher
            .open_in_place(nonce(self), Aad::from(&header), &mut secret)
            .ok()?
            .len();
        secret.truncate(length);
        Some(secret)
    }
}

fn cipher(key: &AuditKey, chain: &Nonce) -> LessSafeKey {
    let key = key.key.subkey("chain", &chain.0);
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.expose()).expect("the key has 32 bytes"))
}

fn nonce(header: &Header) -> AeadNonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&header.number.to_be_bytes());
    AeadNonce::assume_unique_for_key(nonce)
}
