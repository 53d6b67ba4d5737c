//! At format 7: how a member that has stored writes above the head of a registry that has started cold gives them to
//! another, which it may not reach. A replica passes each message on, and can't read the blocks.

use bytes::Bytes;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{
    crypto::{Cipher, Sealed, SecretKey, UnsealKey},
    ids::{Hash, SealKey},
    log::Block,
    wire,
};

const BINDING: &[u8] = b"kedge handover";

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Handover {
    /// From the replica, in the holder's name. Repeated while the receiver lacks any of those writes.
    Offer,
    /// Asks for the blocks after this one, or for the first if it is none of them.
    Want {
        after: Hash,
    },
    Blocks {
        after: Hash,
        parcel: Parcel,
    },
}

/// Sealed to one process, and not under the master secret: a rotation takes that to be stolen, and these blocks may
/// hold the next one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Parcel {
    key: Sealed,
    blocks: Bytes,
}

impl Parcel {
    pub fn seal(blocks: &[Block], to: &SealKey, rng: &mut impl CryptoRng) -> Option<Self> {
        let key = SecretKey::random(rng);
        let mut bytes = wire::encode(&blocks);
        Cipher::new(&key).seal(0, &[], &mut bytes, 0);
        Some(Self {
            key: Sealed::new(&key, to, BINDING, rng).ok()?,
            blocks: bytes.into(),
        })
    }

    pub fn open(&self, key: &UnsealKey) -> Option<Vec<Block>> {
        let key = key.open(&self.key, BINDING).ok()?;
        wire::decode(&Cipher::new(&key).open(0, &[], self.blocks.to_vec())?).ok()
    }
}
