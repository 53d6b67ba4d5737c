//! `kedge status`: the verdict first, then what to do, then the figures behind it.

use std::collections::BTreeMap;

use anyhow::Result;
use kedge_core::{ids::Hash, policy::ReleaseState};
use kedge_registry::admin::Status;
use serde::Serialize;
use serde_json::json;

use super::{
    Operator, Registry,
    findings::{self, Finding, Health},
    node::{self, Node},
};
use crate::{
    exit,
    report::{Report, count, one_line, table},
};

#[derive(Default, Serialize)]
struct Region {
    nodes: usize,
    serving: usize,
    replicas: usize,
}

#[derive(Default, Serialize)]
struct Release {
    /// `None` if it was only endorsed offline.
    state: Option<ReleaseState>,
    nodes: usize,
    replicas: usize,
}

pub fn run(operator: &mut Operator) -> Result<Report> {
    let status = Registry::connect(operator)?.any_status()?;
    operator.learn(&status.view.policy.successions)?;
    let nodes = node::all(&status);
    let findings = findings::all(&status, &nodes);
    let health = findings.first().map_or(Health::Safe, |worst| worst.health);
    let (regions, releases) = tally(&status, &nodes);

    let mut sections = vec![advice(health, &findings), replica_table(&status)];
    if status.confirmed {
        sections.insert(1, summary(&status, &nodes));
        sections.extend([region_table(&regions), release_table(&releases)]);
    }
    let json = json!({
        "health": health,
        "findings": findings,
        "cluster": operator.trust().cluster(),
        "confirmed": status.confirmed,
        "era": status.view.era,
        "epoch": status.view.epoch,
        "term": status.stamp.term,
        "height": status.stamp.head.height,
        "secret_hash": status.view.secret.hash(),
        "sequencer": status.sequencer,
        "leader": status.leader,
        "margin": status.margin,
        "removal": status.removal,
        "regions": regions,
        "releases": releases,
        "registry": status.replicas,
        "nodes": nodes,
    });
    let mut report = Report::new(sections.join("\n"), json);
    if health == Health::Down {
        report.exit = exit::UNAVAILABLE;
    }
    Ok(report)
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
    (regions, releases)
}

fn advice(health: Health, findings: &[Finding]) -> String {
    let mut text = String::from(match health {
        Health::Down => "DOWN: the cluster refuses requests.\n",
        Health::AtRisk => "AT RISK: the cluster serves, but one more failure could stop it.\n",
        Health::Degraded => "DEGRADED: the cluster serves, and needs attention.\n",
        Health::Safe => "SAFE: every node serves, and the cluster can lose any one machine.\n",
    });
    for finding in findings {
        let (problem, remedy) = (one_line(&finding.problem), one_line(&finding.remedy));
        text += &format!("  - {problem}\n    -> {remedy}\n");
    }
    text
}

fn summary(status: &Status, nodes: &[Node]) -> String {
    let serving = nodes.iter().filter(|node| node.serving).count();
    let margin = &status.margin;
    let spare = count(margin.spare.try_into().unwrap_or(0), "more member");
    let sequencer = status
        .sequencer
        .map_or("none".into(), |id| format!("{id:.8}"));
    let secret = status.view.secret.hash();
    format!(
        "Key nodes: {serving} of {} serve; {} of {} members store data; {spare} can fail\n\
         Log:       height {}, epoch {}, sequencer {sequencer}, secret's hash {}\n",
        nodes.len(),
        margin.members_storing,
        margin.members,
        status.stamp.head.height,
        status.view.epoch,
        secret.map_or("none".into(), |hash| format!("{hash:.16}")),
    )
}

fn replica_table(status: &Status) -> String {
    let rows = status.replicas.iter().map(|replica| {
        let process = replica.processes.first();
        [
            replica.slot.to_string(),
            process.map_or("-".into(), |it| it.region.clone()),
            process.map_or("silent".into(), |it| it.role.clone()),
            process.map_or("-".into(), |it| it.applied.to_string()),
        ]
    });
    table(["REGISTRY SLOT", "REGION", "ROLE", "APPLIED"], rows)
}

fn region_table(regions: &BTreeMap<String, Region>) -> String {
    let rows = regions.iter().map(|(name, region)| {
        let serving = format!("{} of {}", region.serving, region.nodes);
        [name.clone(), serving, region.replicas.to_string()]
    });
    table(["REGION", "NODES SERVING", "REPLICAS"], rows)
}

fn release_table(releases: &BTreeMap<Hash, Release>) -> String {
    let rows = releases.iter().map(|(hash, release)| {
        let state = match release.state {
            None | Some(ReleaseState::Allowed) => "allowed",
            Some(ReleaseState::Deprecated) => "deprecated",
            Some(ReleaseState::Revoked) => "revoked",
        };
        let (nodes, replicas) = (release.nodes.to_string(), release.replicas.to_string());
        [hash.to_string(), state.into(), nodes, replicas]
    });
    table(["RELEASE", "STATE", "NODES", "REPLICAS"], rows)
}
