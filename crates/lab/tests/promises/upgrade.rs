//! An upgrade as an orchestrator does it, which knows nothing but SIGTERM and `/readyz`.

use anyhow::Result;
use kedge_lab::cluster::Spec;

use crate::scene::*;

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
    let missed = report.classes.iter().map(|it| it.requests - it.answered);
    assert_eq!(missed.sum::<u64>(), 0, "{report}");
    Ok(())
}
