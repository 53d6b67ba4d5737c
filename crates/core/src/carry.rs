//! Blocks that the registry carries until a majority of key nodes has stored them.
//!
//! A head must never be anchored before its block is safe, or "never stored" would look like "rolled
//! back". Sending the block along with its hash makes it safe in the same commit, so anchoring and
//! storing can run at once. The registry can't read what it carries.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    crypto::SecretKey,
    ids::Hash,
    log::{Block, Head},
};

/// The most that the registry holds. Beyond it, blocks are anchored only once they are stored.
pub const MAX_CARRIED_BYTES: usize = 512 << 10;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedBlock {
    pub head: Head,
    pub parent: Hash,
    pub sealed: Bytes,
}

/// Derived from the master secret.
#[derive(Debug, Clone)]
pub struct CarryKey(pub(crate) SecretKey);

impl CarryKey {
    pub fn seal(&self, block: &Block) -> CarriedBlock {
        let (key, nonce) = self.for_block(&block.head());
        let mut sealed = block.bytes().to_vec();
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut sealed)
            .expect("a block is within AES-GCM's limit");
        CarriedBlock {
            head: block.head(),
            parent: block.header().parent,
            sealed: sealed.into(),
        }
    }

    pub fn open(&self, carried: &CarriedBlock) -> Option<Block> {
        let (key, nonce) = self.for_block(&carried.head);
        let mut bytes = carried.sealed.to_vec();
        let len = key
            .open_in_place(nonce, Aad::empty(), &mut bytes)
            .ok()?
            .len();
        Block::decode(Bytes::from(bytes).slice(..len)).ok()
    }

    /// The hash fixes the bytes, so each key seals one message and needs no fresh nonce.
    fn for_block(&self, head: &Head) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, self.0.subkey("block", &head.hash.0).expose());
        (
            LessSafeKey::new(key.expect("32 bytes are an AES-256 key")),
            Nonce::assume_unique_for_key([0; 12]),
        )
    }
}
