//! What a replica tells an admin of the cluster.

use std::{collections::BTreeSet, sync::Arc};

use kedge_core::{
    clock::Span,
    format::{Format, since_4},
    ids::{Hash, IncarnationId, NodeId, Nonce, PublicKey},
    session::Stamp,
    status::{Refusal, Report},
    view::View,
};
use serde::{Deserialize, Serialize};

use super::{
    grounds::{self, Obstacle},
    sentences,
    worded::Worded,
};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Status {
    /// False if the replica reached no quorum, so that all of this may be stale.
    pub confirmed: bool,
    /// The slot of the replica that answers.
    pub replica: u8,
    /// For a [`Recover`] sent to that replica.
    pub challenge: Nonce,
    /// How many admin actions there have been.
    pub actions: u64,
    pub view: Arc<View>,
    pub stamp: Stamp,
    pub sequencer: Option<NodeId>,
    /// Since this replica last saw the head move.
    pub anchor_age_ms: Option<u64>,
    pub leader: Option<u8>,
    /// One for each registry slot.
    pub replicas: Vec<ReplicaStatus>,
    /// Why the registry can't form a group, with the next step. If it has one, see [`Self::roll_call`] and [`Self::second_region`].
    pub blocked: Option<String>,
    /// One for each slot of the view.
    pub nodes: Vec<NodeStatus>,
    /// Nodes that asked lately and have no slot: waiting, or turned away.
    pub outsiders: Vec<Outsider>,
    pub margin: Margin,
    pub removal: Option<Removal>,
    /// What a recovery under way waits for.
    pub recovery: Option<Worded<Obstacle>>,
    /// Those that this replica is configured with, and has tried.
    pub authorities: Vec<AuthorityStatus>,
    /// While the servers' clocks disagree.
    #[serde(with = "since_4")]
    pub time_in_doubt: Option<Span>,
    /// From the replica's folder, for an admin whom neither the log nor the admin's own profile knows as one.
    #[serde(with = "since_4")]
    pub forgotten_successions: Vec<kedge_core::trust::Succession>,
    /// The key nodes that remember more than the registry. Nothing is served until a recovery.
    #[serde(with = "kedge_core::format::since_4")]
    pub objectors: Vec<NodeId>,
    /// The registry slots whose clocks the others have outvoted.
    #[serde(with = "since_4")]
    pub wrong_clocks: Vec<u8>,
    /// Pairs of registry slots that run, and do not hear each other.
    #[serde(with = "since_4")]
    pub cut_replicas: Vec<(u8, u8)>,
    /// The registry slots that answer, but whose logs stand still.
    #[serde(with = "since_4")]
    pub stalled_replicas: Vec<u8>,
    /// The registry slots that can't note their logs' ranks, and so count as empty after a restart.
    #[serde(with = "kedge_core::format::since_5")]
    pub replicas_without_note: Vec<u8>,
    /// The nonce of the order whose recovery is under way.
    #[serde(with = "kedge_core::format::since_5")]
    pub under_way: Option<Nonce>,
    /// Members that lost their slots for their silence, and have not come back.
    #[serde(with = "kedge_core::format::since_5")]
    pub dropped: Vec<NodeId>,
    /// The issuers of those.
    #[serde(with = "kedge_core::format::since_5")]
    pub issuers_of_dropped: BTreeSet<PublicKey>,
    /// For the admins of its view, who keep it in case the registry forgets them.
    #[serde(with = "kedge_core::format::since_6")]
    pub receipts: super::Receipts,
    #[serde(with = "kedge_core::format::since_7")]
    pub witnesses: WitnessReport,
    /// See [`Self::awaited`], which also works below format 8.
    #[serde(with = "kedge_core::format::since_8")]
    pub(crate) called: Option<Vec<NodeId>>,
    /// Whether a cold start would wait for members that are silent now, although the rest ran on.
    #[serde(with = "kedge_core::format::since_8")]
    pub restart_would_wait: bool,
    /// How many members, whichever they are, may be off or have restarted at a cold start, before any is awaited.
    #[serde(with = "kedge_core::format::since_8")]
    pub restart_spares: Option<usize>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessReport {
    /// Also the former ones, during a change.
    pub each: Vec<WitnessStatus>,
    /// Nothing is served until they have confirmed the registry's restart.
    pub are_awaited: bool,
    /// Too few confirm writes.
    pub are_stalled: bool,
    /// The view shows an order that they have yet to confirm.
    pub lack_an_order: bool,
    /// What the registry lacks, if it has gone back.
    pub missing: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessStatus {
    pub witness: kedge_core::witnesses::Witness,
    /// Whether it has lately answered this replica.
    pub answers: bool,
}

impl Status {
    /// For a registry that has started cold, and waits for these members.
    pub(crate) fn awaiting(mut self, members: Vec<NodeId>) -> Self {
        if !members.is_empty() {
            self.blocked = Some(grounds::roll_call(&members));
            self.called = Some(members).filter(|_| self.view.format >= Format::V8);
        }
        self
    }

    /// For a new group whose silent replicas may run on, with the members of all regions but one.
    pub(crate) fn lacking_a_region(mut self, lacks_one: bool) -> Self {
        self.blocked = lacks_one.then(|| grounds::SECOND_REGION.into());
        self
    }

    /// The next step, while it lacks one.
    pub fn second_region(&self) -> Option<&str> {
        (self.blocked.as_deref()).filter(|_| self.confirmed && self.called().is_none())
    }

    /// The next step, while it waits for members.
    pub fn roll_call(&self) -> Option<&str> {
        self.called().and(self.blocked.as_deref())
    }

    /// Those members, in the order of their slots.
    pub fn awaited(&self) -> Vec<NodeId> {
        let called = self.called().unwrap_or_default();
        let nodes = self.view.slots.values().map(|it| it.node);
        Vec::from_iter(nodes.filter(|it| called.contains(it)))
    }

    fn called(&self) -> Option<Vec<NodeId>> {
        (self.called.clone()).or_else(|| sentences::awaited(self.blocked.as_ref()?, &self.view))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthorityStatus {
    pub address: String,
    /// Whether it attested the replica at the last try.
    pub attests: bool,
    /// Since that try ended.
    pub age_ms: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub slot: u8,
    pub platform: NodeId,
    /// None if it is silent, and several if it is cloned.
    pub processes: Vec<ReplicaProcess>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaProcess {
    pub incarnation: IncarnationId,
    pub region: String,
    pub release: Hash,
    /// `leader`, `voter`, `learner` or `outside`.
    pub role: String,
    pub applied: u64,
    pub round_trip_ms: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The rest is in its slot of the view.
    pub node: NodeId,
    /// Whether its current process was heard from in the last few seconds.
    pub live: bool,
    pub age_ms: Option<u64>,
    pub report: Option<Report>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outsider {
    /// Only a claim if its attestation is what failed.
    pub node: NodeId,
    pub region: String,
    pub address: String,
    pub refusal: Refusal,
    pub age_ms: u64,
}

/// How close the key nodes are to losing their majority.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Margin {
    pub slots: u32,
    pub members: u32,
    /// Members that are live and hold a verified state.
    pub members_storing: u32,
    /// How many more of those can fail. Negative if that many must come back.
    pub spare: i32,
    /// Regions whose loss would stop writes.
    pub critical_regions: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    pub leaving: Vec<NodeId>,
    /// How many of the remaining members must hold the head.
    pub needed: u32,
    /// Remaining members that are silent or hold no verified state.
    pub missing: Vec<NodeId>,
    /// The highest height that a remaining member reports. If it stays below the head's, the
    /// blocks in between are only on the nodes that leave.
    pub best_height: Option<u64>,
}
