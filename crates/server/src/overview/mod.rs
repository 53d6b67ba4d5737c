//! The cluster as an operator sees it: in `kedge status`, and on each replica's metrics port.
//!
//! That port asks for no credential, so it shows no app's name, and nothing of their secrets.

mod backups;
pub mod clients;
mod disks;
mod finding;
pub mod findings;
mod generations;
mod keys;
mod links;
pub mod nodes;
pub(crate) mod page;
mod raise;
mod roll;
mod stuck;
mod witnesses;

use std::collections::BTreeMap;

use kedge_core::{
    format::Format,
    ids::{Hash, NodeId},
    policy::ReleaseState,
};
use kedge_registry::admin::{
    AuthorityStatus, Margin, Removal, ReplicaStatus, Status, WitnessStatus,
};
use serde::Serialize;

use self::{clients::Clients, nodes::Node};

pub use finding::{Finding, Health, count};
pub use witnesses::Guarantee;

#[derive(Serialize)]
pub struct Overview {
    pub health: Health,
    pub verdict: &'static str,
    pub findings: Vec<Finding>,
    /// False if the registry has no quorum, so that the rest may be stale.
    pub confirmed: bool,
    pub format: Format,
    pub era: u32,
    pub epoch: u64,
    pub term: u64,
    pub height: u64,
    pub secret_hash: Option<Hash>,
    pub sequencer: Option<NodeId>,
    /// The slot of the replica that leads.
    pub leader: Option<u8>,
    pub margin: Margin,
    /// `None` if silent members keep their slots.
    pub drop_silent_above: Option<usize>,
    /// The members that a restarted cluster waits for.
    pub awaited: Vec<NodeId>,
    /// Whether the admins have signed that it waits for none.
    pub excuses_absent: bool,
    pub guarantee: Guarantee,
    /// What it would wait for after a restart of the registry.
    pub restarts: String,
    pub witnesses: Vec<WitnessStatus>,
    /// How many named keys are to be destroyed.
    pub doomed_keys: u64,
    /// How many apps, up to 16, have a named key whose rotation is overdue.
    pub overdue_apps: usize,
    pub clients: Clients,
    pub removal: Option<Removal>,
    pub regions: BTreeMap<String, Region>,
    pub releases: BTreeMap<Hash, Release>,
    pub registry: Vec<ReplicaStatus>,
    pub authorities: Vec<AuthorityStatus>,
    pub nodes: Vec<Node>,
}

#[derive(Default, Serialize)]
pub struct Region {
    pub nodes: usize,
    pub serving: usize,
    pub replicas: usize,
    pub lost: bool,
}

#[derive(Default, Serialize)]
pub struct Release {
    /// `None` if it was only endorsed offline.
    pub state: Option<ReleaseState>,
    pub nodes: usize,
    pub replicas: usize,
}

impl Overview {
    pub fn of(status: &Status) -> Self {
        Self::with(status, Clients::of(status), Vec::new())
    }

    /// Also names apps. `seen` is what the admin's command has found by itself.
    pub fn for_admin(status: &Status, seen: Option<Finding>) -> Self {
        let clients = Clients::of(status);
        let more = clients
            .findings_on_apps()
            .chain(seen)
            .chain(keys::of_doomed(status))
            .chain(keys::of_overdue(status));
        let more = more.chain(findings::of_destructions(status)).collect();
        Self::with(status, clients, more)
    }

    fn with(status: &Status, clients: Clients, more: Vec<Finding>) -> Self {
        let nodes = nodes::all(status);
        let mut findings = findings::all(status, &nodes);
        findings.extend(clients.findings().chain(more));
        findings.sort_by_key(|finding| finding.health);
        let health = findings.first().map_or(Health::Safe, |worst| worst.health);
        let (regions, releases) = tally(status, &nodes);
        Self {
            health,
            verdict: match health {
                Health::Down => "DOWN: the cluster refuses requests.",
                Health::AtRisk => {
                    "AT RISK: the cluster serves, but one more failure could stop it."
                }
                Health::Degraded => "DEGRADED: the cluster serves, and needs attention.",
                Health::Safe => {
                    "SAFE: every member serves, and the cluster can lose any one machine."
                }
            },
            findings,
            confirmed: status.confirmed,
            format: status.view.format,
            era: status.view.era,
            epoch: status.view.epoch,
            term: status.stamp.term,
            height: status.stamp.head.height,
            secret_hash: status.view.secret.hash(),
            sequencer: status.sequencer,
            leader: status.leader,
            margin: status.margin.clone(),
            drop_silent_above: status.view.drop_floor(),
            awaited: status.awaited(),
            excuses_absent: status.view.policy.excuses_absent,
            guarantee: Guarantee::of(status),
            restarts: roll::explain_restarts(status),
            witnesses: status.witnesses.each.clone(),
            doomed_keys: keys::count_doomed(status),
            overdue_apps: keys::count_overdue_apps(status),
            clients,
            removal: status.removal.clone(),
            regions,
            releases,
            registry: status.replicas.clone(),
            authorities: status.authorities.clone(),
            nodes,
        }
    }
}

fn tally(status: &Status, nodes: &[Node]) -> (BTreeMap<String, Region>, BTreeMap<Hash, Release>) {
    let mut regions = BTreeMap::<_, Region>::new();
    let mut releases = BTreeMap::<_, Release>::new();
    for (&hash, &state) in &status.view.policy.releases {
        releases.entry(hash).or_default().state = Some(state);
    }
    for node in nodes {
        let region = regions.entry(node.region.clone()).or_default();
        region.nodes += 1;
        region.serving += usize::from(node.serving);
        if let Some(hash) = node.release {
            releases.entry(hash).or_default().nodes += 1;
        }
    }
    for process in status.replicas.iter().flat_map(|it| &it.processes) {
        regions.entry(process.region.clone()).or_default().replicas += 1;
        releases.entry(process.release).or_default().replicas += 1;
    }
    for name in findings::lost_regions(status, nodes) {
        regions.entry(name.clone()).or_default().lost = true;
    }
    (regions, releases)
}
