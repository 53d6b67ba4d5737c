//! What the registry knows of a key node's audit trail: its keys, and how far each chain reaches.

use serde::{Deserialize, Serialize};

use crate::{
    crypto::SecretKey,
    ids::{Hash, Nonce},
};

/// The end of the chain of one boot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditHead {
    pub chain: Nonce,
    pub batches: u64,
    /// All that were made, written or not.
    pub records: u64,
    /// Of the last batch.
    pub hash: Hash,
}

/// Opens one node's trail, and nothing else that its per-node key protects.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AuditKey {
    pub generation: u32,
    pub key: SecretKey,
}

impl AuditKey {
    /// One for each of a node's keys, oldest first.
    pub fn all(node_keys: &[SecretKey]) -> impl Iterator<Item = Self> {
        node_keys.iter().zip(0..).map(|(key, generation)| Self {
            generation,
            key: key.subkey("kedge audit key", &[]),
        })
    }
}
