//! One server is killed under load: no answer is wrong, and service returns with no help.

use std::time::Instant;

use anyhow::{Result, ensure};
use kedge_core::timing::DERIVE_ON_TIME;
use kedge_lab::cluster::{App, Cluster, Id, Spec};
use kedge_lab::wait;

#[test]
fn the_sequencer_is_killed_under_load() {
    survives_the_loss_of(|cluster| cluster.sequencer()).unwrap();
}

#[test]
fn the_registrys_leader_is_killed_under_load() {
    survives_the_loss_of(|cluster| cluster.registry_leader()).unwrap();
}

#[test]
fn a_registry_follower_is_killed_under_load() {
    survives_the_loss_of(|cluster| {
        let leader = cluster.registry_leader()?;
        Ok(cluster
            .replicas()
            .into_iter()
            .find(|&replica| replica != leader)
            .unwrap())
    })
    .unwrap();
}

/// It waits 110 ms for its lease, and then the beacon's nearest quorum is 140 ms away.
#[test]
#[should_panic(expected = "its first key is late")]
fn known_issue_a_far_new_client_is_late_just_after_the_registrys_leader_hangs() {
    let first_key = || {
        let round_trips = [[0., 65., 80.], [65., 0., 140.], [80., 140., 0.]];
        let mut cluster = Cluster::start(Spec {
            round_trip_ms: round_trips.map(Vec::from).into(),
            ..Spec::in_three_regions(3, 0.0)
        })?;
        let app = App {
            instance: cluster.instance("billing", 1, 2)?,
            ..cluster.app("billing")?
        };
        let leader = wait::for_ok("the middle region leads", || {
            cluster.library(&app)?.derive("db", "tenant")?;
            let leader = cluster.registry_leader()?;
            ensure!(cluster[leader].region == 0);
            Ok(leader)
        })?;
        cluster[leader].pause();
        let began = Instant::now();
        cluster.library(&app)?.derive("db", "tenant")?;
        anyhow::Ok(began.elapsed())
    };
    let wait = first_key().unwrap();
    assert!(wait <= 8 * DERIVE_ON_TIME, "it has got worse: {wait:?}");
    assert!(wait <= DERIVE_ON_TIME, "its first key is late: {wait:?}");
}

fn survives_the_loss_of(choose: impl Fn(&Cluster) -> Result<Id>) -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(3))?;
    let app = cluster.app("billing")?;
    let client = cluster.library(&app)?;
    let load = cluster.light_load()?;
    let before = wait::for_ok("a write succeeds", || Ok(client.put("before", "kept")?))?;

    let victim = choose(&cluster)?;
    cluster[victim].kill();
    let after = wait::for_ok("writes resume", || Ok(client.put("after", "kept too")?))?;
    assert!(after.version > before.version);
    assert_ne!(cluster.sequencer()?, victim);

    cluster[victim].start()?;
    cluster.wait_ready(&[victim])?;
    let key = cluster.reference()?.derive("billing", "db", "tenant");
    for node in cluster.nodes() {
        let plain = cluster.plain(&app, node)?;
        let read = |name| wait::for_ok("a read succeeds", || Ok(plain.get(name)?.value));
        assert_eq!([read("before")?, read("after")?], ["kept", "kept too"]);
        assert_eq!(
            wait::for_ok("a derive succeeds", || Ok(plain.derive("db", "tenant")?))?,
            key
        );
    }
    let report = cluster.finish(load)?;
    report.assert_promises_kept();
    assert!(
        report.classes.iter().any(|class| class.answered > 0),
        "{report}"
    );
    Ok(())
}
