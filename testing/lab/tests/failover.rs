//! One server is killed under load: no answer is wrong, and service returns with no help.

use anyhow::Result;
use kedge_lab::cluster::{Cluster, Id, Spec};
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
