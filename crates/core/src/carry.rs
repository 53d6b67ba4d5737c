//! Blocks that the registry carries until a majority of key nodes has stored them.
//!
//! A head must never be anchored before its block is safe, or "never stored" would look like "rolled
//! back". Sending the block along with its hash makes it safe in the same commit, so anchoring and
//! storing can run at once. The registry can't read what it carries.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    crypto::{Cipher, SecretKey},
    ids::Hash,
    log::{Block, Head},
};

/// The most that the registry holds. Beyond it, blocks are anchored only once they are stored.
pub const MAX_CARRIED_BYTES: usize = 4 << 20;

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
        let mut sealed = block.bytes().to_vec();
        self.for_block(&block.head()).seal(0, &[], &mut sealed, 0);
        CarriedBlock {
            head: block.head(),
            parent: block.header().parent,
            sealed: sealed.into(),
        }
    }

    pub fn open(&self, carried: &CarriedBlock) -> Option<Block> {
        let cipher = self.for_block(&carried.head);
        Block::decode(cipher.open(0, &[], carried.sealed.to_vec())?.into()).ok()
    }

    /// The hash fixes the bytes, so each key seals one message and needs no fresh nonce.
    fn for_block(&self, head: &Head) -> Cipher {
        Cipher::new(&self.0.subkey("block", &head.hash.0))
    }
}
