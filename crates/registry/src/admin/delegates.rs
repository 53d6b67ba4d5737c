//! What the registry tells a delegate, which has no admin's key.

use kedge_core::{
    format::Format,
    ids::{NodeId, Nonce},
    roots::Roots,
    view::Incarnation,
};
use serde::{Deserialize, Serialize};

use super::{Action, Order};

/// From a quorum round.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Members {
    pub format: Format,
    pub era: u32,
    pub epoch: u64,
    pub height: u64,
    /// In cluster time.
    pub time_ms: u64,
    /// How many admin actions there have been.
    pub actions: u64,
    /// The master secret's newest.
    pub generation: u32,
    pub roots: Roots,
    pub nodes: Vec<Member>,
    #[serde(with = "kedge_core::format::since_4")]
    pub branches: kedge_core::branches::Branches,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeId,
    pub region: String,
    pub process: Incarnation,
    /// By its last report.
    pub serves: bool,
    pub sequences: bool,
}

impl Order {
    pub fn by_delegate(action: Action, members: &Members, nonce: Nonce) -> Self {
        Self {
            nonce,
            era: members.era,
            after: members.actions,
            action,
            basis: None,
        }
    }
}
