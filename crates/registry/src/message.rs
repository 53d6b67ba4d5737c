//! What one replica says to another.

use kedge_core::{
    attest::Attestation,
    crypto::Signed,
    format::since_2,
    ids::{Hash, IncarnationId, NodeId, Nonce},
    session::{Anchor, Fenced, Links},
    status::Report,
    trust::ReplicaPass,
    witnesses::WitnessId,
};
use serde::{Deserialize, Serialize};

use crate::{
    admin::{Loss, Obstacle, Outsider, ReplicaStatus, Worded},
    candidate::Candidate,
    state::{Carry, SignedOrder},
};

/// What one replica says to another. It can hold a whole snapshot.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PeerMessage(pub(crate) Body);

impl PeerMessage {
    /// Whether encoding it takes as long as the state is large.
    pub fn is_slow(&self) -> bool {
        matches!(&self.0, Body::Consensus(it) if it.is_slow())
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Nothing else is accepted from a process before this.
    Hello(Box<Hello>),
    Consensus(kedge_consensus::Message),
    Gossip(Gossip),
    Errand(Errand),
    /// For the file of a volume of the admin log.
    WantVolume(Hash),
    Volume(Hash, Vec<u8>),
    /// For whichever replica leads.
    Roots(Box<kedge_core::roots::RootChange>),
    /// From a replica that hears too few witnesses itself. Pass it on, and for a while that witness's records too.
    ForWitness(WitnessId, kedge_witness::Request),
    FromWitness(WitnessId, Box<kedge_witness::Record>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub attestation: Attestation,
    pub pass: Signed<ReplicaPass>,
    pub pins: Pins,
}

/// The platform of each registry slot. They travel outside the log too, so that a replica with an
/// old or empty disk can catch up from a machine that it has never heard of.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Pins {
    pub epoch: u64,
    pub platforms: Vec<NodeId>,
}

/// What a replica has heard lately. All get it, so a new leader knows at once who is alive.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Gossip {
    pub clock_ms: u64,
    pub reports: Vec<(IncarnationId, Report)>,
    pub candidates: Vec<Candidate>,
    pub outsiders: Vec<Outsider>,
    /// From the leader: what a recovery waits for.
    pub recovery: Option<Worded<Obstacle>>,
    /// From the leader: an attempt at recovery, and the loss for which it needs the admins' word.
    #[serde(with = "since_2")]
    pub loss: Option<(Nonce, Loss)>,
    /// The slots that run twice. Two processes of one slot have no link to each other.
    pub cloned: Vec<ReplicaStatus>,
    #[serde(with = "since_2")]
    pub links: Vec<(IncarnationId, Links)>,
    #[serde(with = "kedge_core::format::since_4")]
    pub has_hung_disk: bool,
    /// Unlike the vote in `clock_ms`, it may be behind cluster time.
    #[serde(with = "kedge_core::format::since_4")]
    pub wall_ms: Option<u64>,
    #[serde(with = "kedge_core::format::since_4")]
    pub timers: Option<Timers>,
    /// It can't note its log's rank outside its data folder.
    #[serde(with = "kedge_core::format::since_5")]
    pub lacks_note: bool,
    /// See [`kedge_core::lag`].
    #[serde(with = "kedge_core::format::since_5")]
    pub lag: Option<std::time::Duration>,
}

/// From these the receiver learns how late a message may be.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Timers {
    pub own_ms: u64,
    /// The receiver's, as the sender last heard it.
    pub echo_ms: u64,
}

/// What only the leader can act on. Whoever asked repeats it, so it may be dropped.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Errand {
    Anchor(IncarnationId, Anchor),
    Claim(IncarnationId, Hash),
    Holding(IncarnationId, Hash),
    Resign(IncarnationId, u64),
    Leave(IncarnationId),
    Order(Box<SignedOrder>),
    Fenced(NodeId, IncarnationId, Box<Fenced>),
    /// With the time from which its lifetimes count.
    Carry(Carry, Option<u64>),
    /// An admin wants the revocations through this epoch to hold now.
    Insist(u64),
    Shelved(u8, Hash),
    Publish(Box<kedge_core::login::Publication>),
    Object(NodeId, kedge_core::branches::Mark),
    EndToken(kedge_core::ended::Ending),
}
