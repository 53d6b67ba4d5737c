//! The registry's disks go back in time, fill up, or never return.

use anyhow::{Result, ensure};
use kedge_client::Code;
use kedge_core::status::Refusal;
use kedge_lab::cluster::{App, Id, Spec};
use kedge_lab::wait;

use crate::disks::{cut_all_power, with_power_loss};
use crate::scene::*;

const REVOKED: Id = Id::Node(5);

#[test]
fn revocations_stand_when_a_minority_of_registry_disks_go_back() -> Result<()> {
    let mut scene = Scene::start(three_regions(6))?;
    let thief = revoke_a_node_and_a_client(&mut scene)?;
    let (replicas, leader) = (scene.cluster.replicas(), scene.cluster.registry_leader()?);
    let minority = [leader, without(&replicas, &[leader])[0]];
    // First beside a running majority, then at a cold start, where only the disks are left.
    for stopped in [&minority[..], &replicas] {
        scene.cluster.kill_servers(&[stopped, &[REVOKED]].concat());
        for replica in minority {
            scene.cluster[replica].restore_disk(OLD_DISK)?;
        }
        // The old disks and the revoked node have the first word.
        scene
            .cluster
            .start_servers(&[&minority[..], &[REVOKED]].concat())?;
        if stopped == replicas {
            for replica in minority {
                wait_for_refusal(&scene.cluster, replica, "no quorum")?;
            }
            scene.expect_refusal(&[REVOKED], &text(Refusal::Registering))?;
        }
        scene.cluster.start_servers(&replicas)?;
        scene.cluster.wait_ready(&replicas)?;
        revocations_stand(&scene, &thief)?;
    }
    assert_eq!(scene.cluster.operator.status()?["era"], 0);
    scene.finish().map(drop)
}

#[test]
fn every_registry_disk_goes_back_under_load_and_recover_keeps_every_write() -> Result<()> {
    let mut scene = Scene::start(three_regions(6))?;
    let thief = revoke_a_node_and_a_client(&mut scene)?;
    let (nodes, replicas) = (scene.cluster.nodes(), scene.cluster.replicas());
    let last = put(&scene.library, "last", "acknowledged")?;
    scene
        .cluster
        .kill_servers(&[&replicas[..], &[REVOKED]].concat());
    for &replica in &replicas {
        scene.cluster[replica].restore_disk(OLD_DISK)?;
    }
    scene.cluster.start_servers(&replicas)?;
    scene.expect_refusal(&nodes, &text(Refusal::RegistryRolledBack))?;
    assert_gets_nothing(&scene.library);
    assert_gets_nothing(&scene.cluster.library(&thief)?);

    admin(&scene.cluster, &["recover"])?;
    for client in scene.clients()? {
        expect(&client, "last", Some("acknowledged"))?;
    }
    assert!(put(&scene.library, "last", "later")? > last);
    scene.cluster[REVOKED].start()?;
    revocations_stand(&scene, &thief)?;
    scene.finish().map(drop)
}

#[test]
fn a_slot_that_dies_in_a_power_loss_is_answered_for_only_when_told() -> Result<()> {
    let mut scene = Scene::start(with_power_loss(6))?;
    let dead @ Id::Replica(slot) = scene.cluster.registry_leader()? else {
        unreachable!()
    };
    put(&scene.library, "last", "acknowledged")?;
    cut_all_power(&mut scene.cluster)?;
    scene
        .cluster
        .start_servers(&scene.cluster.others(&[dead]))?;
    wait::for_ok("status names the dead slot", || {
        let status = scene.cluster.operator.status()?.to_string();
        ensure!(status.contains("--dead"), status);
        Ok(())
    })?;
    scene.expect_refusal(&scene.cluster.nodes(), &text(Refusal::Registering))?;
    assert_gets_nothing(&scene.library);

    admin(&scene.cluster, &["recover", "--dead", &slot.to_string()])?;
    for client in scene.clients()? {
        expect(&client, "last", Some("acknowledged"))?;
    }
    scene.finish().map(drop)
}

#[test]
fn a_registry_leader_with_a_full_disk_stops_and_the_others_go_on() -> Result<()> {
    let mut scene = Scene::start(Spec::new(3))?;
    let leader = scene.cluster.registry_leader()?;
    scene.cluster[leader].shim().set_disk_full(true)?;
    wait::until("it stops", || !scene.cluster[leader].is_running())?;
    assert!(scene.cluster[leader].log().contains("No space left"));
    scene.expect_service()?;

    scene.cluster[leader].shim().set_disk_full(false)?;
    scene.cluster[leader].start()?;
    scene.cluster.wait_ready(&[leader])?;
    scene.finish().map(drop)
}

/// Both come after [`OLD_DISK`].
fn revoke_a_node_and_a_client(scene: &mut Scene) -> Result<App> {
    let thief = App {
        name: APP.into(),
        instance: scene.cluster.instance(APP, 7, 0)?,
    };
    expect(&scene.cluster.library(&thief)?, "rotated", Some("new"))?;
    admin(&scene.cluster, &["app", "revoke", APP, "--instance", "i7"])?;
    scene.cluster.revoke(REVOKED)?;
    scene.cluster.wait_serving(&scene.cluster.nodes())?;
    Ok(thief)
}

fn revocations_stand(scene: &Scene, thief: &App) -> Result<()> {
    scene.expect_refusal(&[REVOKED], &text(Refusal::Revoked))?;
    let plain = |node| scene.cluster.plain(thief, node);
    let plain = scene.cluster.nodes().into_iter().map(plain);
    for client in plain.chain([scene.cluster.library(thief)]) {
        let client = client?;
        wait::for_ok("the revoked client is told so", || {
            let refusal = client.derive("db", "").expect_err("it got a key");
            ensure!(refusal.code == Code::Forbidden, refusal);
            Ok(())
        })?;
    }
    assert_eq!(scene.cluster.operator.status()?["margin"]["slots"], 5);
    Ok(())
}
