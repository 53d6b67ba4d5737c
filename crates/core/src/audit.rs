//! What others know of a key node's audit trail: the registry its keys and heads, a block its writes.

use serde::{Deserialize, Serialize};

use crate::{
    crypto::SecretKey,
    ids::{Hash, NodeId, Nonce},
    named::KeyChange,
    policy::Right,
    wire,
    write::{Action, Write},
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

impl AuditHead {
    /// One head stands for all of a node's that the registry has no room for. It has this chain,
    /// the sum of their records, and their count as its batches.
    pub fn chain_of_sum(node: NodeId) -> Nonce {
        Nonce(node.0)
    }

    /// Whether its chain has come at least as far as `other`.
    pub fn covers(&self, other: &Self) -> bool {
        self.chain == other.chain && self.batches >= other.batches
    }
}

/// Opens one node's trail, and nothing else that its per-node key protects.
///
/// From format 6 each root has one for each generation. A node seals under the newest root's, and a reader tries them all.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AuditKey {
    pub generation: u32,
    pub key: SecretKey,
}

impl PartialEq for AuditKey {
    fn eq(&self, other: &Self) -> bool {
        self.generation == other.generation && self.key.expose() == other.key.expose()
    }
}

impl AuditKey {
    /// One for each of a node's keys, oldest first.
    pub fn all(node_keys: &[SecretKey]) -> impl Iterator<Item = Self> {
        (node_keys.iter().zip(0..)).map(|(key, generation)| Self::of(key, generation))
    }

    pub fn of(node_key: &SecretKey, generation: u32) -> Self {
        let key = node_key.subkey("kedge audit key", &[]);
        Self { generation, key }
    }

    /// Tells it from other keys, and gives nothing away.
    pub fn fingerprint(&self) -> Hash {
        Hash(*self.key.subkey("fingerprint", &[]).expose())
    }

    /// One node's part of a [later root's](crate::trust::RegistryRoot::audit_keys).
    pub fn of_node(&self, node: &NodeId) -> Self {
        Self {
            generation: self.generation,
            key: self.key.subkey("node", &node.0),
        }
    }
}

/// Who made a write. It travels in the write's own block, so that the write cannot be
/// acknowledged, or survive, without it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteRecord<'a> {
    pub time_ms: u64,
    pub app: &'a str,
    pub instance: &'a str,
    pub verb: Verb,
    pub name: &'a str,
    pub version: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Verb {
    Put,
    Delete,
    Key(KeyChange),
}

impl<'a> WriteRecord<'a> {
    /// Those of [`crate::log::Block::audit`], in the order of the writes.
    pub fn all(mut section: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let record;
            (record, section) = wire::decode_prefix(section).ok()?;
            Some(record)
        })
    }

    pub fn append_to(&self, section: &mut Vec<u8>) {
        *section = wire::encode_onto(self, std::mem::take(section));
    }
}

impl Verb {
    pub fn of(action: &Action) -> Self {
        match action {
            Action::Key(change) => Self::Key(*change),
            Action::LabelKey { creates, .. } => {
                Self::Key(creates.map_or(KeyChange::Label, KeyChange::Create))
            }
            Action::ImportKey(_) => Self::Key(KeyChange::Import),
            _ if action.removes() => Self::Delete,
            _ => Self::Put,
        }
    }

    /// What a write does to each name that it has.
    pub fn each(write: &Write) -> impl Iterator<Item = (Self, &str)> {
        let (own, parts) = match &write.action {
            Action::Batch(parts) => (None, &parts[..]),
            action => (Some((Self::of(action), &*write.name)), &[][..]),
        };
        own.into_iter()
            .chain(parts.iter().map(|it| match it.removes() {
                true => (Self::Delete, &*it.name),
                false => (Self::Put, &*it.name),
            }))
    }

    pub fn right(self) -> Right {
        match self {
            Self::Key(KeyChange::Rotate) => Right::Rotate,
            Self::Key(_) => Right::Manage,
            Self::Put | Self::Delete => Right::Write,
        }
    }
}
