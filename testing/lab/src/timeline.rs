//! What was done to the servers during a run, and what their hosts saw. The checker reads it beside the records.

use kedge_core::ids::NodeId;
use serde::{Deserialize, Serialize};

use crate::record::Micros;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timeline {
    /// When the first phase began, on the checking machine's clock.
    pub start: Option<Micros>,
    /// The names of the regions that records number.
    pub regions: Vec<String>,
    pub events: Vec<Event>,
    pub revocations: Vec<Revocation>,
    /// Times during which a majority of the key nodes or of the registry was down or rolled back.
    pub majority_down: Vec<Span>,
    /// Times during which no key node ran at all.
    pub all_nodes_down: Vec<Span>,
    pub faults: Vec<Struck>,
    /// From adding a node until it served.
    pub joins: Vec<Span>,
    /// From a fault's end until a node that it hit served again.
    pub recoveries: Vec<Span>,
    /// While a toll was charged: the sequencer's terms that ended, and the key nodes that stopped serving.
    pub terms_ended: Option<u32>,
    pub nodes_stopped: Option<u32>,
    /// The seconds in which a packet waited long in some key node's tunnel.
    pub queues: Vec<Span>,
    /// Servers that ended without being told to.
    pub crashes: Vec<String>,
    pub servers: Vec<ServerUsage>,
    /// Stretches of the run whose waits are also reported by themselves.
    pub windows: Vec<Window>,
}

/// One fault, from its start until its cause was gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Struck {
    pub what: String,
    #[serde(default)]
    pub victims: Vec<String>,
    pub from: Micros,
    pub to: Micros,
    /// When each node that it hit or added served afterwards, if it ever did.
    #[serde(default)]
    pub served: Vec<(String, Option<Micros>)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Window {
    pub what: String,
    pub from: Micros,
    pub to: Micros,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    pub at: Micros,
    pub what: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    pub node: NodeId,
    pub acknowledged: Micros,
    /// When another key node last sent it more than a handshake; 0 if never, or not watched.
    #[serde(default)]
    pub last_sent_to: Micros,
    /// When it last answered a plain client that kept asking it; 0 if never, or not watched.
    #[serde(default)]
    pub last_served: Micros,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Span {
    pub from: Micros,
    /// Absent if it never ended.
    pub to: Option<Micros>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerUsage {
    pub name: String,
    pub cpu_s: f64,
    pub peak_resident_bytes: u64,
    /// Bytes to and from other servers.
    pub peer_bytes: u64,
}

/// Each machine strikes whom it takes for the leader, so the fault may have hit two servers, or none.
const DISPUTED: &str = " (machines disagreed on the target)";

impl Timeline {
    pub fn region(&self, position: u8) -> String {
        let name = self.regions.get(usize::from(position)).cloned();
        name.unwrap_or_else(|| format!("region {position}"))
    }

    /// Adds what another machine did and saw. A fault lasts from the first machine's start to the last one's end.
    pub fn merge(&mut self, other: Self) {
        for (own, theirs) in self.faults.iter_mut().zip(other.faults) {
            if own.victims != theirs.victims && !own.what.ends_with(DISPUTED) {
                own.what += DISPUTED;
            }
            (own.from, own.to) = (own.from.min(theirs.from), own.to.max(theirs.to));
            own.served.extend(theirs.served);
        }
        let majority = self.majority_down.iter_mut().zip(other.majority_down);
        for (own, theirs) in
            majority.chain(self.all_nodes_down.iter_mut().zip(other.all_nodes_down))
        {
            (own.from, own.to) = (own.from.min(theirs.from), own.to.max(theirs.to));
        }
        for event in other.events {
            if self.events.iter().all(|own| own.what != event.what) {
                self.events.push(event);
            }
        }
        self.events.sort_by_key(|event| event.at);
        self.joins.extend(other.joins);
        self.recoveries.extend(other.recoveries);
        self.crashes.extend(other.crashes);
        self.servers.extend(other.servers);
    }

    /// Every time in it, to move them to another clock.
    pub fn times_mut(&mut self) -> impl Iterator<Item = &mut Micros> {
        let spans = [
            &mut self.majority_down,
            &mut self.all_nodes_down,
            &mut self.joins,
            &mut self.recoveries,
        ];
        let spans = spans.into_iter().flatten();
        let faults = self.faults.iter_mut().flat_map(|it| {
            let served = it.served.iter_mut().flat_map(|(_, at)| at);
            served.chain([&mut it.from, &mut it.to])
        });
        let revocations = self.revocations.iter_mut();
        spans
            .flat_map(|it| it.to.iter_mut().chain([&mut it.from]))
            .chain(faults)
            .chain(self.events.iter_mut().map(|it| &mut it.at))
            .chain(
                self.windows
                    .iter_mut()
                    .flat_map(|it| [&mut it.from, &mut it.to]),
            )
            .chain(revocations.flat_map(|it| [&mut it.acknowledged, &mut it.last_served]))
    }
}

impl Span {
    pub fn contains(&self, time: Micros) -> bool {
        self.from <= time && self.to.is_none_or(|to| time < to)
    }

    /// All other times.
    pub fn outside(&self) -> Vec<Self> {
        let before = Self {
            from: 0,
            to: Some(self.from),
        };
        let after = self.to.map(|from| Self { from, to: None });
        [before].into_iter().chain(after).collect()
    }

    pub fn seconds(&self) -> f64 {
        self.to.map_or(f64::INFINITY, |to| {
            crate::record::seconds(to.saturating_sub(self.from))
        })
    }
}
