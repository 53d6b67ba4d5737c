//! Guards: who could be a replica when a key node's disk got a new key.
//!
//! The registry's first root gives the keys to every disk, and former admins and replicas have had it. So from
//! format 4 a node mixes a guard into each key, and has that key only in a process that holds all of its replicas to
//! that guard. A guard is no secret, and a host can withhold one, but the data that was stored under it then stays shut.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    crypto::SecretKey,
    ids::{Hash, NodeId},
    trust::AdminSet,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guard {
    /// The oldest of the per-node keys that it is mixed into.
    pub key_generation: u32,
    /// The hash of the admins, unless they are the trust root's.
    pub(crate) admins: Option<Hash>,
    pub(crate) replicas: Vec<NodeId>,
    pub(crate) former_replicas: BTreeSet<NodeId>,
}

/// What a replica has proven of itself.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReplicaPapers {
    pub platform: NodeId,
    /// The hashes of the admin sets, after the trust root's, through which it is certified.
    pub admins: Vec<Hash>,
}

impl AdminSet {
    pub fn hash(&self) -> Hash {
        Hash::of("kedge admin set", self)
    }
}

impl Guard {
    /// Each replica that these admins or their heirs name later passes too.
    pub fn admits(&self, ReplicaPapers { platform, admins }: &ReplicaPapers) -> bool {
        self.replicas.contains(platform)
            || (!self.former_replicas.contains(platform)
                && self.admins.is_none_or(|it| admins.contains(&it)))
    }

    pub fn mix_into(&self, key: &SecretKey) -> SecretKey {
        key.subkey("kedge guarded key", &Hash::of("kedge guard", self).0)
    }
}
