//! `kedge status`: the verdict first, then what to do, then the figures behind it.

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::Args;
use kedge_core::{ids::Hash, policy::ReleaseState};
use kedge_server::overview::{Health, Overview, Region, Release, clients::KINDS};

use super::{Operator, Registry};
use crate::{
    exit,
    report::{Report, count, one_line, table},
};

/// A report's age leaves out its way between the regions, and the answer's.
const IN_TRANSIT: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct Status {
    /// Wait up to this long, such as 5m, for the cluster to be safe, and fail if it is not
    #[arg(long, value_name = "TIME", value_parser = kedge_core::clock::parse_duration)]
    wait: Option<Duration>,
}

impl Status {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let (registry, start) = (Registry::connect(operator)?, Instant::now());
        let (status, overview) = loop {
            let seen = registry.any_status().map(|status| {
                let status = super::migration::with_every_replica(status, &registry, operator);
                let overview = Overview::for_admin(&status, super::time::finding(&status));
                (status, overview)
            });
            // A server that has just been stopped still looks well in its last report.
            let is_news = |age_ms: Option<u64>| {
                age_ms.is_some_and(|age| Duration::from_millis(age) + IN_TRANSIT < start.elapsed())
            };
            let safe = seen.as_ref().is_ok_and(|(status, overview)| {
                overview.health == Health::Safe
                    && status.nodes.iter().all(|it| is_news(it.age_ms))
                    && (status.authorities.iter()).all(|it| is_news(Some(it.age_ms)))
            });
            if safe || self.wait.is_none_or(|wait| start.elapsed() >= wait) {
                break seen?;
            }
            thread::sleep(Duration::from_millis(200));
        };
        operator.learn(&status)?;
        let least = if self.wait.is_some() {
            Health::Safe
        } else {
            Health::AtRisk
        };
        let mut report = Report::new(
            describe(&overview, &operator.settings.registry),
            serde_json::to_value(&overview)?,
        );
        if overview.health < least {
            report.exit = exit::UNAVAILABLE;
        }
        Ok(report)
    }
}

fn describe(overview: &Overview, replicas: &[String]) -> String {
    let mut sections = match overview.confirmed {
        true => vec![
            advice(overview),
            summary(overview),
            region_table(&overview.regions),
            replica_table(overview, replicas),
            release_table(&overview.releases),
        ],
        false => vec![advice(overview), replica_table(overview, replicas)],
    };
    sections.extend((!overview.witnesses.is_empty()).then(|| witness_table(overview)));
    sections.join("\n")
}

fn advice(overview: &Overview) -> String {
    let mut text = format!("{}\n", overview.verdict);
    for finding in &overview.findings {
        let (problem, remedy) = (one_line(&finding.problem), one_line(&finding.remedy));
        text += &format!("  - {problem}\n    -> {remedy}\n");
    }
    text
}

fn summary(overview: &Overview) -> String {
    let Overview { nodes, margin, .. } = overview;
    let serving = nodes.iter().filter(|node| node.serving).count();
    let spare = count(margin.spare.try_into().unwrap_or(0), "more member");
    let sequencer = overview
        .sequencer
        .map_or("none".into(), |id| format!("{id:.8}"));
    let secret = overview.secret_hash;
    let shares = KINDS.iter().enumerate().filter_map(|(kind, name)| {
        let asked = overview.clients.asked[kind];
        let on_time = asked.saturating_sub(overview.clients.late[kind]);
        (asked > 0).then(|| format!("{on_time} of {asked} {name}s"))
    });
    let clients = match Vec::from_iter(shares).join(", ") {
        shares if shares.is_empty() => "no requests in the last few seconds".into(),
        shares => format!("{shares} were on time in the last few seconds"),
    };
    format!(
        "Key nodes: {serving} of {} serve; {} of {} members store data; {spare} can fail\n\
         Log:       height {}, epoch {}, sequencer {sequencer}, secret's hash {}\n\
         Clients:   {clients}\n\
         Rollbacks: {}\n\
         Restarts:  {}\n\
         Format:    {}\n",
        nodes.len(),
        margin.members_storing,
        margin.members,
        overview.height,
        overview.epoch,
        secret.map_or("none".into(), |hash| format!("{hash:.16}")),
        overview.guarantee.explain(),
        overview.restarts,
        overview.format,
    )
}

fn replica_table(overview: &Overview, addresses: &[String]) -> String {
    let rows = overview.registry.iter().map(|replica| {
        let process = replica.processes.first();
        [
            replica.slot.to_string(),
            addresses
                .get(usize::from(replica.slot))
                .cloned()
                .unwrap_or_default(),
            process.map_or("-".into(), |it| it.region.clone()),
            process.map_or("silent".into(), |it| it.role.clone()),
            process.map_or("-".into(), |it| it.applied.to_string()),
        ]
    });
    table(
        ["REGISTRY SLOT", "ADDRESS", "REGION", "ROLE", "APPLIED"],
        rows,
    )
}

fn witness_table(overview: &Overview) -> String {
    let rows = overview.witnesses.iter().map(|it| {
        let state = if it.answers { "answers" } else { "silent" };
        [it.witness.to_string(), state.into()]
    });
    table(["WITNESS", "STATE"], rows)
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
