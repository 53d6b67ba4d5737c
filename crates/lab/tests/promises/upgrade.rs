//! An upgrade as an orchestrator does it, which knows nothing but SIGTERM and `/readyz`.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use kedge_lab::check::Report;
use kedge_lab::cluster::Spec;

use crate::scene::*;

/// On an idle machine the load sends within a few milliseconds.
const STARVED_MS: f64 = 100.0;

#[test]
fn a_rolling_upgrade_and_its_rollback_paced_by_readyz_miss_no_request() -> Result<()> {
    // With three replicas, one stop too early loses the quorum.
    let mut scene = Scene::start(Spec {
        replicas: 3,
        ..three_regions(3)
    })?;
    let cluster = &mut scene.cluster;
    let builds = [
        allow_another_build(cluster)?,
        cluster.operator.kedge.clone(),
    ];
    for build in builds {
        for server in cluster.servers() {
            cluster[server].stop()?;
            cluster[server].kedge = build.clone();
            cluster[server].start()?;
            cluster.wait_ready(&[server])?;
            if cluster.replicas().contains(&server) {
                assert_eq!(cluster[server].metric("kedge_registry_voting")?, 1.0);
            }
        }
        let measurement = admin(cluster, &["release", "measure", &build.to_string_lossy()])?;
        let running = cluster.operator.status()?["releases"][measurement.trim()].take();
        assert_eq!([&running["nodes"], &running["replicas"]], [3, 3]);
    }
    let report = scene.finish()?;
    assert_eq!(
        missed_while_the_machine_kept_up(&report)?,
        0,
        "{}",
        report.waits_csv
    );
    Ok(())
}

/// The load gives a request 2 s from when it was due. Where the load itself ran late, the machine lacked CPU, and a
/// miss says nothing about the upgrade. An outage does not make the load late.
fn missed_while_the_machine_kept_up(report: &Report) -> Result<u64> {
    let mut seconds = BTreeMap::<u64, (u64, f64)>::new();
    for line in report.waits_csv.lines().skip(1) {
        let [second, _, requests, answered, .., lag_ms] = line.split(',').collect::<Vec<_>>()[..]
        else {
            bail!("a row of waits is too short: {line}");
        };
        let (missed, worst_lag_ms) = seconds.entry(second.parse()?).or_default();
        *missed += requests.parse::<u64>()? - answered.parse::<u64>()?;
        *worst_lag_ms = worst_lag_ms.max(lag_ms.parse()?);
    }
    let kept_up = |second: u64| {
        let mut near = seconds.range(second.saturating_sub(1)..=second + 2);
        near.all(|(_, &(_, lag_ms))| lag_ms < STARVED_MS)
    };
    let judged = seconds.iter().filter(|(second, _)| kept_up(**second));
    let missed: Vec<_> = judged.map(|(_, (missed, _))| *missed).collect();
    println!("judged {} of {} seconds", missed.len(), seconds.len());
    Ok(missed.iter().sum())
}
