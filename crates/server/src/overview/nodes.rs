//! Each key node's slot and newest report, joined into one row.

use kedge_core::{
    ids::{Hash, NodeId, PublicKey},
    status::{LATE_TRAIL, Refusal, Report},
    view::SlotState,
};
use kedge_registry::admin::{NodeStatus, Outsider, Status};
use serde::Serialize;

pub const REJECTED: &str = "rejected";
/// A node that waits for a slot asks several times a second.
const WAITING_MS: u64 = 5_000;

/// One key node, as the registry knows it.
#[derive(Serialize)]
pub struct Node {
    pub id: NodeId,
    pub region: String,
    pub address: String,
    /// `member`, `joining`, `leaving`, or without a slot, `waiting`, `stranger` or `rejected`.
    pub state: &'static str,
    pub live: bool,
    pub serving: bool,
    pub sequencer: bool,
    pub height: Option<u64>,
    pub copied_percent: Option<u16>,
    pub release: Option<Hash>,
    pub issuer: Option<PublicKey>,
    /// Why it does not serve, and what to do.
    pub reason: Option<String>,
    pub remedy: Option<&'static str>,
}

/// In the order of their regions and addresses.
pub fn all(status: &Status) -> Vec<Node> {
    let seated = status.view.slots.values().map(|slot| {
        let heard = status
            .nodes
            .iter()
            .find(|it| it.node == slot.node && it.live);
        let report = heard.and_then(|it| it.report.as_ref());
        let process = slot.incarnation.as_ref();
        let problem = match (process, report) {
            (None, _) if status.view.is_banned(slot) => Some((
                "it is revoked, and its slot still counts".into(),
                "add a node to take its place, or run `kedge node remove` or `kedge node restore`",
            )),
            (None, _) => Some((
                "it or its release was revoked".into(),
                "restart it with an allowed release",
            )),
            (_, None) => Some((
                "it is silent".into(),
                "restart it, and check its log, its network and that an authority runs; if it is gone for good, run `kedge node remove`",
            )),
            (_, Some(report)) => super::stuck::explain(report, status).or_else(|| refusal_in(report)),
        };
        let (reason, remedy) = problem.unzip();
        Node {
            id: slot.node,
            region: slot.region.clone(),
            address: process.map_or(String::new(), |it| it.client_address.clone()),
            state: match slot.state {
                _ if slot.leaving => "leaving",
                SlotState::Member => "member",
                _ => "joining",
            },
            live: heard.is_some(),
            serving: reason.is_none(),
            sequencer: status.sequencer == Some(slot.node),
            height: report.and_then(|it| it.height),
            copied_percent: report.and_then(|it| it.copied).map(|it| it / 10),
            release: process.map(|it| it.release),
            issuer: slot.issuer,
            reason,
            remedy,
        }
    });
    // The registry remembers an outsider for a while, even once it has stopped or has a slot.
    let is_outside = |it: &&Outsider| {
        let keeps_asking = it.refusal == Refusal::Waiting || it.refusal.is_stranger();
        !keeps_asking || (it.age_ms < WAITING_MS && status.view.seat_of_node(&it.node).is_none())
    };
    let outside = status.outsiders.iter().filter(is_outside).map(|outsider| {
        let (reason, remedy) = explain(&outsider.refusal);
        Node {
            id: outsider.node,
            region: outsider.region.clone(),
            address: outsider.address.clone(),
            state: match outsider.refusal {
                Refusal::Waiting => "waiting",
                _ if outsider.refusal.is_stranger() => "stranger",
                _ => REJECTED,
            },
            live: true,
            serving: false,
            sequencer: false,
            height: None,
            copied_percent: None,
            release: None,
            issuer: None,
            reason: Some(reason),
            remedy: Some(remedy),
        }
    });
    let mut nodes: Vec<_> = seated.chain(outside).collect();
    nodes.sort_by(|a, b| (&a.region, &a.address).cmp(&(&b.region, &b.address)));
    nodes
}

fn refusal_in(report: &Report) -> Option<(String, &'static str)> {
    let late = || {
        report
            .is_trail_late
            .then(|| (LATE_TRAIL.0.into(), LATE_TRAIL.1))
    };
    report.refusal.as_ref().map(explain).or_else(late)
}

fn explain(refusal: &Refusal) -> (String, &'static str) {
    (refusal.to_string(), refusal.remedy())
}

/// A node that offers a height is whole. If it is still copying, it has written off what it lacks.
pub fn has_lost_values(node: &NodeStatus) -> bool {
    node.live && (node.report.as_ref()).is_some_and(|it| it.height.is_some() && it.copied.is_some())
}
