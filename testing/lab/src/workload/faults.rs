//! How a workload file names faults and their victims.

use std::fmt;

use serde::{Deserialize, Serialize};
use strum::VariantArray;

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    #[serde(rename = "do")]
    pub action: Action,
    pub target: Target,
    pub for_s: Option<f64>,
    /// A partition cuts only links between key nodes, so that all still reach the registry.
    #[serde(default)]
    pub nodes_only: bool,
    /// What the targets of a one-way partition lose. By default the seed decides.
    pub loses: Option<Direction>,
    /// What an abuse overuses, and how much.
    pub with: Option<Abuse>,
    pub amount: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Abuse {
    Derives,
    Batches,
    Reads,
    Writes,
    LargeWrites,
    Lists,
    Expiries,
    Watches,
    Connections,
    Handshakes,
    SlowReaders,
    SlowWriters,
    SilentConnections,
    Malformed,
    MissingNames,
    Revocations,
    BulkRevocation,
    Datagrams,
    Signatures,
    KeyChanges,
    Rollbacks,
    Repeats,
    AuditRecords,
    PolicyChanges,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Sent,
    Received,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize, VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Restart,
    Pause,
    Slow,
    Clone,
    PowerLoss,
    Add,
    Revoke,
    Remove,
    Upgrade,
    RaiseFormat,
    Abuse,
    Partition,
    PartitionOneWay,
    PartitionPartial,
    TamperNetwork,
    RedirectNetwork,
    RollbackDisk,
    WipeDisk,
    CorruptDisk,
    TruncateDisk,
    SwapDisk,
    SpliceDisk,
    RollbackLiveDisk,
    WipeLiveDisk,
    CorruptLiveDisk,
    TruncateLiveDisk,
    SwapLiveDisk,
    SpliceLiveDisk,
    FillDisk,
    SkewClock,
    JumpClock,
    SlowClock,
    FreezeClock,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub enum Target {
    Nodes(usize),
    Registry(usize),
    /// The replica with this number.
    Replica(usize),
    Region(String),
    /// A region's key nodes, without its replicas.
    NodesIn(String),
    /// The key nodes that clients have as seeds.
    Seeds,
    Sequencer,
    RegistryLeader,
    /// The region of the registry's leader.
    LeaderRegion,
    /// That region's key nodes.
    LeaderRegionNodes,
    /// Every key node.
    All,
    /// Every key node and every registry replica.
    Everything,
}

/// Faults drawn from the seed, one after another, for as long as the phases last.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct RandomFaults {
    pub mean_gap_s: f64,
    pub max_for_s: f64,
    /// The actions to draw from; all of them if empty.
    #[serde(default, rename = "do")]
    pub actions: Vec<Action>,
}

impl Action {
    pub fn is_partition(self) -> bool {
        matches!(
            self,
            Self::Partition | Self::PartitionOneWay | Self::PartitionPartial
        )
    }

    /// Whether it works through the library that is preloaded into a server.
    pub fn needs_shim(self) -> bool {
        use Action::*;
        matches!(
            self,
            PowerLoss | FillDisk | SkewClock | JumpClock | SlowClock | FreezeClock
        )
    }

    /// Every fault but an admin's planned changes and an app's abuse. Random faults use `add` only to replace a revoked node.
    pub fn drawn_at_random() -> Vec<Self> {
        let all = Self::VARIANTS.iter().copied();
        all.filter(|&action| {
            !matches!(
                action,
                Self::Add | Self::Remove | Self::Upgrade | Self::RaiseFormat | Self::Abuse
            )
        })
        .collect()
    }
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let count = |digits: &str| digits.parse().ok().filter(|&count| count > 0);
        let target = match text.split_once(':') {
            Some(("nodes", digits)) => count(digits).map(Self::Nodes),
            Some(("registry", digits)) => count(digits).map(Self::Registry),
            Some(("region", name)) => Some(Self::Region(name.into())),
            Some(("replica", digits)) => digits.parse().ok().map(Self::Replica),
            Some(("nodes-in", name)) => Some(Self::NodesIn(name.into())),
            _ => [
                Self::Seeds,
                Self::LeaderRegion,
                Self::LeaderRegionNodes,
                Self::Sequencer,
                Self::RegistryLeader,
                Self::All,
                Self::Everything,
            ]
            .into_iter()
            .find(|target| target.to_string() == text),
        };
        target.ok_or_else(|| {
            format!(
                "{text:?} is not a target; use nodes:N, registry:N, replica:NUMBER, region:NAME, \
                 nodes-in:NAME, seeds, sequencer, registry-leader, leader-region, leader-region-nodes, \
                 all or everything"
            )
        })
    }
}

impl From<Target> for String {
    fn from(target: Target) -> Self {
        target.to_string()
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Nodes(count) => write!(f, "nodes:{count}"),
            Self::Registry(count) => write!(f, "registry:{count}"),
            Self::Region(name) => write!(f, "region:{name}"),
            Self::Replica(number) => write!(f, "replica:{number}"),
            Self::NodesIn(name) => write!(f, "nodes-in:{name}"),
            Self::Seeds => f.write_str("seeds"),
            Self::LeaderRegion => f.write_str("leader-region"),
            Self::LeaderRegionNodes => f.write_str("leader-region-nodes"),
            Self::Sequencer => f.write_str("sequencer"),
            Self::RegistryLeader => f.write_str("registry-leader"),
            Self::All => f.write_str("all"),
            Self::Everything => f.write_str("everything"),
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.action, self.target)?;
        self.with.map_or(Ok(()), |abuse| {
            f.write_str(" with ").and_then(|()| abuse.serialize(f))
        })
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
