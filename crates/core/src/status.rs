//! Why a node refuses, and what to do about it.

use serde::{Deserialize, Serialize};

use crate::{
    audit::AuditHead,
    error::{Code, Error},
    format::{since_2, since_3},
    ids::AppName,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error("it is not yet attested and registered")]
    Registering,
    #[error("the registry turned it away: {0}")]
    Rejected(String),
    #[error("it waits for its turn to join")]
    Waiting,
    #[error("the cluster has not yet anchored its secret")]
    AwaitingGenesis,
    #[error("it does not yet hold the secret")]
    AwaitingSecret,
    #[error("it is checking its disk")]
    Opening,
    #[error("it is copying the data from its peers")]
    Copying,
    #[error("it has not caught up with the anchored head")]
    CatchingUp,
    #[error("no node that it can reach has the anchored data")]
    DataMissing,
    #[error("it cannot reach a majority of the registry")]
    NoRegistry,
    #[error("no majority of key nodes is storing blocks")]
    NoMajority,
    #[error("the registry is behind what this node has already seen")]
    RegistryRolledBack,
    #[error("a recovery is under way")]
    Fenced,
    #[error("its disk fails: {0}")]
    Disk(String),
    #[error("it has been revoked")]
    Revoked,
    #[error("a newer boot of its platform has taken its slot")]
    Replaced,
    #[error("it has been removed from the cluster")]
    Removed,
    #[error("it is shutting down")]
    Stopping,
    #[error("the registry is behind what another node has already seen")]
    Disputed,
    #[error("its disk has a history that `recover --accept-loss` has given up")]
    Stranger,
}

impl Refusal {
    pub fn hung_disk() -> Self {
        Self::Disk("a sync does not end".into())
    }

    /// Whether the process can never have a slot again.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Revoked | Self::Replaced | Self::Removed)
    }

    pub fn is_stranger(&self) -> bool {
        match self {
            // Release 0.6.0 says it so in a recovery that begins from disks of format 4.
            Self::Rejected(why) => *why == Self::Stranger.to_string(),
            other => *other == Self::Stranger,
        }
    }

    pub fn with_remedy(&self) -> String {
        format!("{self}; {}", self.remedy())
    }

    pub fn remedy(&self) -> &'static str {
        match self {
            Self::Registering => "check that it can reach the authority and the registry",
            Self::Rejected(_) if self.is_stranger() => Self::Stranger.remedy(),
            Self::Stranger => {
                "stop it, move its `data/` away, and start it again; to go back to that history instead, see docs/operate/recovery.md"
            }
            Self::Rejected(_) => {
                "mend that cause, and restart it if that takes another credential or release"
            }
            Self::Waiting
            | Self::Opening
            | Self::Copying
            | Self::CatchingUp
            | Self::Fenced
            | Self::Stopping => "wait; this passes by itself",
            Self::AwaitingGenesis => "start at least min_nodes key nodes",
            Self::AwaitingSecret => "check that it can reach a member that holds the secret",
            Self::DataMissing => {
                "check its links to the other key nodes, and their load; `kedge status` says if the data is lost"
            }
            Self::NoRegistry => "bring back the registry's replicas, or mend the network",
            Self::NoMajority => {
                "bring back key nodes, or run `kedge node remove` on those that are gone for good"
            }
            Self::RegistryRolledBack | Self::Disputed => "run `kedge recover`",
            Self::Disk(_) => "free space on the disk, or replace it",
            Self::Revoked => "stop it, or if that was a mistake, restore it and restart it",
            Self::Replaced => "stop it, and check who booted this platform twice",
            Self::Removed => "stop it, or restart it to join again",
        }
    }
}

/// The reason and the remedy. It is no [`Refusal`], since derives and writes may go on.
pub const LATE_TRAIL: (&str, &str) = (
    "its reads wait until the registry has recorded its audit trail",
    "if this lasts, check the replicas' disks, and this node's clock",
);

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        Self::new(
            Code::Unavailable,
            format!("this node is not serving, because {refusal}; try another node"),
        )
    }
}

/// In bytes, and without what a node keeps back for upkeep.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    /// How much data the disk can hold.
    pub capacity: u64,
    pub used: u64,
    /// What can be written now. It is less than the difference while garbage waits to be collected.
    pub room: u64,
}

impl DiskSpace {
    /// An app may grow until it takes this many times the room that is left. So the largest is
    /// refused first, and always leaves some for the others.
    pub const SHARE: u64 = 4;

    /// Whether an app that had all of the data would be refused, or soon.
    pub fn is_short(&self) -> bool {
        self.room.saturating_mul(Self::SHARE - 1) <= self.used
    }

    /// Whether it could be short within seconds.
    pub fn may_refuse(&self) -> bool {
        let room = self.room.saturating_sub(1 << 30);
        Self { room, ..*self }.is_short()
    }
}

/// The amount that two thirds of these nodes have, and also a majority of all members if it is among them.
pub fn of_most(mut amounts: Vec<u64>, members: usize) -> Option<u64> {
    amounts.sort_unstable();
    let spare = amounts.len().saturating_sub(members / 2 + 1);
    amounts.get(spare.min(amounts.len() / 3)).copied()
}

/// What a node tells the registry about itself, a few times a second.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// `None` while it serves.
    pub refusal: Option<Refusal>,
    /// The height of its verified state, if it has one and could be the sequencer.
    pub height: Option<u64>,
    /// The share of a state copy that is done, in thousandths.
    pub copied: Option<u16>,
    /// Its wall clock, one vote for the cluster's time.
    pub clock_ms: u64,
    /// The term, if its sequencer leaves this node's forwarded writes unanswered.
    pub stalled_term: Option<u64>,
    /// The end of this boot's audit chain.
    pub audit: Option<AuditHead>,
    #[serde(with = "since_2")]
    pub disk: Option<DiskSpace>,
    /// `None` while no client asks.
    #[serde(with = "since_2")]
    pub served: Option<Box<Served>>,
    #[serde(with = "since_2")]
    pub waits: Waits,
    /// The number and the hash of the generation that is being made, once it has that.
    #[serde(with = "crate::format::since_3")]
    pub seed: Option<(u32, crate::ids::Hash)>,
    #[serde(with = "crate::format::since_4")]
    pub lost: Option<Box<Lost>>,
    /// The epoch of the view that is on its disk.
    #[serde(with = "crate::format::since_4")]
    pub saved_epoch: u64,
    /// Whether it has no seed for the newest generation.
    #[serde(with = "crate::format::since_4")]
    pub lacks_newest: bool,
    /// How many folders its `set-aside/` has, once it is whole.
    #[serde(with = "crate::format::since_4")]
    pub asides: u8,
    #[serde(with = "crate::format::since_4")]
    pub unheard: Unheard,
    /// Whether it is a joiner that is copying or catching up, and does not acknowledge new blocks in time meanwhile.
    #[serde(with = "crate::format::since_5")]
    pub is_idle: bool,
    /// See [`crate::lag`].
    #[serde(with = "crate::format::since_5")]
    pub lag: Option<std::time::Duration>,
    #[serde(with = "crate::format::since_5")]
    pub doomed_keys: Option<Box<DoomedKeys>>,
    /// A few of the apps that have a named key whose rotation is overdue.
    #[serde(with = "crate::format::since_6")]
    pub overdue: Vec<crate::ids::AppId>,
    /// The floor of the last block that its disk marks as anchored. It objects to a registry that lacks this epoch.
    #[serde(with = "crate::format::since_7")]
    pub marked_epoch: u64,
    /// Whether it refuses reads, since the registry has not anchored its audit trail in time.
    #[serde(with = "crate::format::since_8")]
    pub is_trail_late: bool,
}

/// Who has left a node's pings unanswered for some seconds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unheard {
    /// Registry slots.
    pub replicas: Vec<u8>,
    /// Among the few key nodes that it pings.
    pub peers: crate::seats::Seats,
}

/// The values that a node serves without, since a majority of members lack them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lost {
    pub values: u64,
    /// A few of them, each by its app and the version that wrote it. Names stay on the nodes.
    pub first: Vec<(crate::ids::AppId, u64)>,
    /// The app that it does not serve, since they lack some of its records.
    #[serde(with = "crate::format::since_6")]
    pub app: Option<crate::ids::AppId>,
}

/// The named keys whose destruction is announced.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoomedKeys {
    pub keys: u64,
    /// A few of their apps, each with how many it has. Names stay on the nodes.
    pub first: Vec<(crate::ids::AppId, u64)>,
}

/// What a node's clients have seen in the last few seconds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    /// Derives, reads and writes.
    pub asked: [u64; 3],
    /// Those that failed through no fault of their caller's, or took over 250 ms, 2 s and 2 s.
    pub late: [u64; 3],
    /// Those turned away as too many, by a rate, a share or a full queue.
    pub refused: [u64; 3],
    /// Connections that were dropped unserved.
    pub handshakes_shed: u64,
    /// With its share of the client threads' time, in percent.
    pub busiest: Option<(AppName, u8)>,
    /// With how many of its requests were turned away.
    pub most_refused: Option<(AppName, u64)>,
    /// The share of the time in which the process did not run, so that requests waited unseen.
    #[serde(with = "since_3")]
    pub stalled_percent: u8,
    /// The share of its sessions whose requests it ignores, and so counts nowhere else.
    #[serde(with = "crate::format::since_4")]
    pub ignored_percent: u8,
    #[serde(with = "crate::format::since_7")]
    pub logins: RefusedLogins,
}

/// The logins and renewals that a node has relayed in the last minute, and the registry has refused.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefusedLogins {
    pub count: u64,
    /// Those with a token that [no listed key](crate::login::NO_LISTED_KEY) has signed.
    pub unsigned: u64,
    /// The latest reason of those, or else of any.
    pub why: String,
}

impl RefusedLogins {
    pub fn add(&mut self, later: &Self) {
        if later.unsigned > 0 || (later.count > 0 && self.unsigned == 0) {
            self.why.clone_from(&later.why);
        }
        self.count = self.count.saturating_add(later.count);
        self.unsigned = self.unsigned.saturating_add(later.unsigned);
    }
}

/// What the parts of a request usually take at a node, in milliseconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    pub sync_ms: u64,
    pub confirm_ms: u64,
}

impl Waits {
    /// Whether its disk hangs, or is as good as that. No write waits so long.
    pub fn is_disk_hung(&self) -> bool {
        u128::from(self.sync_ms) >= crate::limits::DEADLINE.as_millis()
    }
}
