//! Which machines have held the master secret.

use std::collections::BTreeSet;

use kedge_core::ids::{NodeId, PublicKey};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenures {
    /// Those that are over come first, in the order of their ends.
    pub list: Vec<Tenure>,
    /// How many that ended earlier are left out.
    pub forgotten: u64,
}

/// The nodes that left in a history which the registry had lost, and of which a recovery has learnt.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leavers {
    pub nodes: BTreeSet<NodeId>,
    /// A view names only the last few.
    pub may_lack_some: bool,
}

/// A time in which a key node had a slot, and so a right to the secret. Its restarts don't end that.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    pub node: NodeId,
    pub region: String,
    pub issuer: Option<PublicKey>,
    /// The admins who certified it, or its issuer. None if it had its slot before this was noted.
    pub admins: Vec<PublicKey>,
    /// In cluster time.
    pub from_ms: u64,
    pub until_ms: Option<u64>,
    pub end: Option<TenureEnd>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TenureEnd {
    /// By its own wish, by an order, or as a joiner that was sent back.
    Left,
    Dropped,
    /// It, its issuer or its release.
    Revoked,
}
