//! What the registry tells a delegate, which has no admin's key.

use std::collections::BTreeSet;

use kedge_core::{
    format::Format,
    ids::{NodeId, Nonce},
    policy::Policy,
    roots::Roots,
    trust::Succession,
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
    #[serde(with = "kedge_core::format::since_4")]
    pub lineup: Option<Lineup>,
    /// Those that may come back to a slot that has no process, as after their release was revoked.
    #[serde(with = "kedge_core::format::since_4")]
    pub absent: Vec<NodeId>,
    #[serde(with = "kedge_core::format::since_5")]
    pub is_drill: bool,
    /// Those that were dropped for their silence, and may come back.
    #[serde(with = "kedge_core::format::since_6")]
    pub dropped: Vec<NodeId>,
    /// The caller's own, if one of them has limits.
    #[serde(with = "kedge_core::format::since_7")]
    pub duties: Vec<kedge_core::custody::Duty>,
}

/// What it takes to tell the present replicas from former ones.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineup {
    pub successions: Vec<Succession>,
    pub replicas: Vec<NodeId>,
    pub banned: BTreeSet<NodeId>,
    #[serde(with = "kedge_core::format::since_5")]
    pub founding: u64,
}

impl Lineup {
    pub fn of(policy: &Policy) -> Self {
        Self {
            successions: policy.successions.clone(),
            replicas: policy.replicas.clone(),
            banned: policy.banned_platforms.clone(),
            founding: policy.custody.founding,
        }
    }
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
