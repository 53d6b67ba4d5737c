//! What runs in a process.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kedge_core::{
    attest::{BootKeys, StandIn},
    status::Refusal,
};
use kedge_node::{Gate, Job, Node};
use kedge_registry::{Registry, Store};
use tokio::task::JoinHandle;

use super::{sealer::Sealer, service::Serving};
use crate::clients::Report;

pub(super) struct KeyNode {
    pub(super) node: Node,
    pub(super) gate: Arc<Gate>,
    pub(super) port: Port,
    pub(super) sealer: Sealer,
    pub(super) enclave: StandIn,
    pub(super) boot: BootKeys,
    pub(super) jobs: BTreeMap<u64, Job>,
    /// As last traced.
    pub(super) refusal: Option<Refusal>,
}

/// Where a key node's clients are served.
pub(crate) struct Port {
    pub serving: Serving<Report>,
    /// One for each attempt that awaits its answer.
    pub tasks: Vec<JoinHandle<()>>,
    /// In true time: when it was last given work, and when it is next polled without any.
    pub busy_at: Duration,
    pub polled_at: Duration,
    pub lookout: Lookout,
}

/// For a while after each client without a lease, a node pings the replicas every 40 ms, so that it can refuse
/// the next at once in a cut. That is a cost of serving, so it does not count as the cluster's own traffic.
/// Times are by the host's clock.
#[derive(Default)]
pub(crate) struct Lookout {
    until: Duration,
    /// The last ping that counted, for each replica.
    counted_at: BTreeMap<u8, Duration>,
    sent_at: BTreeMap<u8, Duration>,
}

impl Lookout {
    const LONGEST: Duration = Duration::from_secs(75);
    const USUAL_PING_PERIOD: Duration = Duration::from_secs(2);
    /// The documented 40 ms, less room for a late poll. Faster pings are a flood, and count.
    const LEAST_GAP: Duration = Duration::from_millis(30);

    pub fn on_unleased_request(&mut self, now: Duration) {
        self.until = now + Self::LONGEST;
    }

    /// Whether a ping is one that the node would not have sent without such a client.
    pub fn explains_ping(&mut self, slot: u8, now: Duration) -> bool {
        let counted_at = self.counted_at.entry(slot).or_default();
        let is_paced =
            (self.sent_at.insert(slot, now)).is_none_or(|at| now >= at + Self::LEAST_GAP);
        let is_extra = is_paced && now < self.until && now < *counted_at + Self::USUAL_PING_PERIOD;
        if !is_extra {
            *counted_at = now;
        }
        is_extra
    }
}

pub(super) struct Replica {
    pub(super) registry: Registry,
    pub(super) storing: Option<Store>,
}

pub(super) enum Program {
    Node(Box<KeyNode>),
    Replica(Box<Replica>),
    Dead,
}
