//! Clusters that began at format 4 or 5, where the real 0.6.0 runs them or meets them.

use std::{fs, path::Path};

use rustix::process::Signal;

use super::{
    HELD, await_held, kill_all, put_data_back, raise,
    recording::{self, Known, allow_offline},
    start_all,
};
use crate::common::{
    Cluster, KEDGE, Load, Server,
    old::{Old, await_log, servers, start_as},
    page,
    settings::await_ready,
    wait_until,
};

fn with_both_allowed(name: &str) -> (Cluster, Known, Old) {
    let ((cluster, known), last) = (recording::stopped(name), Old::of_format(6));
    allow_offline(&cluster, &last.executable);
    (cluster, known, last)
}

fn serve_as(cluster: &mut Cluster, last: &Old) {
    start_all(cluster, &last.executable);
    last.admin(cluster, &["status", "--wait", "2m"]).ok();
}

/// `meanwhile` is given the server while it is stopped.
fn restart_as(cluster: &mut Cluster, index: usize, executable: &Path, meanwhile: fn(&Server)) {
    let server = servers(cluster).swap_remove(index);
    cluster.stop(&server, Signal::TERM);
    meanwhile(&server);
    start_as(cluster, &server, executable);
    await_ready(&server);
    cluster.await_safe();
}

for_each_release! {
    mod a_held_cluster_can_go_back {
        fn of_0_4_0("0.4.0");
        fn of_0_5_0("0.5.0");
    }
}
fn a_held_cluster_can_go_back(name: &str) {
    let (mut cluster, known, last) = with_both_allowed(name);
    start_all(&mut cluster, KEDGE);
    await_held(&cluster);
    wait_until("a group to form", || {
        let mut replicas = cluster.manifest.registry.iter();
        replicas.any(|it| fs::read_to_string(&it.log).unwrap().contains("leading"))
    });
    kill_all(&mut cluster);
    serve_as(&mut cluster, &last);
    assert_eq!(cluster.status()["format"], known.format);
    known.check(&cluster);

    // A node that is upgraded too early takes no part.
    let node = cluster.manifest.nodes[0].clone();
    cluster.stop(&node, Signal::TERM);
    start_as(&mut cluster, &node, KEDGE);
    wait_until("the reason", || page(&node, "/readyz").contains("migrate"));
    cluster.curl("demo", 1).put("more", "x").ok();
    assert_ne!(cluster.curl("demo", 0).get("more").status, 200);
}

for_each_release! {
    mod a_cluster_that_0_6_0_has_raised_rolls {
        fn of_0_4_0("0.4.0");
        fn of_0_5_0("0.5.0");
    }
}
fn a_cluster_that_0_6_0_has_raised_rolls(name: &str) {
    let (mut cluster, known, last) = with_both_allowed(name);
    serve_as(&mut cluster, &last);
    last.admin(&cluster, &["format", "raise"]).ok();
    let load = Load::start(&cluster.manifest.apps["demo"].profile);
    load.await_progress();
    let empty: fn(&Server) = |it| fs::remove_dir_all(&it.data).unwrap();
    let disks = [
        |_: &_| (),
        put_data_back,
        |_: &_| (),
        empty,
        |_: &_| (),
        |_: &_| (),
    ];
    for (index, disk) in disks.into_iter().enumerate() {
        restart_as(&mut cluster, index, KEDGE.as_ref(), disk);
        load.await_progress();
    }
    // The replica that came back with a disk from before the raise.
    restart_as(&mut cluster, 1, &last.executable, |_| ());
    load.await_progress();
    assert_eq!(load.finish(), [""; 0]);

    // In a cold start too, it needs no order.
    kill_all(&mut cluster);
    put_data_back(&cluster.manifest.registry[2]);
    start_all(&mut cluster, KEDGE);
    cluster.await_safe();
    assert_eq!(cluster.status()["format"], 6);
    known.check(&cluster);
    raise(&cluster);
}

#[test]
fn a_replica_of_0_6_0_opens_no_migrated_log_and_joins_no_migrated_cluster() {
    let (mut cluster, known, last) = with_both_allowed("0.5.0");
    start_all(&mut cluster, KEDGE);
    // So that the cluster stays at format 6.
    cluster.restart_authority_as(&last.executable);
    await_held(&cluster);
    (cluster.admin(&["format", "raise"])).fails(1, "can't read format 8");
    assert_eq!(cluster.status()["format"], 6);

    let replica = cluster.manifest.registry[2].clone();
    cluster.kill(&replica);
    let log = || fs::read(replica.data.join("registry.log")).unwrap();
    let before = log();
    start_as(&mut cluster, &replica, &last.executable);
    await_log(&replica, "format 7");
    assert!(log() == before);

    put_data_back(&replica);
    start_as(&mut cluster, &replica, &last.executable);
    await_log(&cluster.manifest.registry[0], "it can't read format 7");
    known.check(&cluster);
}

for_each_release! {
    mod it_is_refused_while_a_replica_is_old_or_silent_unless_that_is_dead {
        fn of_0_3_0("0.3.0");
        fn of_0_5_0("0.5.0");
    }
}
fn it_is_refused_while_a_replica_is_old_or_silent_unless_that_is_dead(name: &str) {
    let (mut cluster, known, last) = with_both_allowed(name);
    let all = servers(&cluster);
    let (old, others) = all.split_last().unwrap();
    (others.iter()).for_each(|it| start_as(&mut cluster, it, KEDGE));
    start_as(&mut cluster, old, &last.executable);
    // While they join a group that 0.6.0 leads, they can't yet tell that they are held.
    wait_until("the registry to settle", || {
        let has_formed = |it: &Server| page(it, "/metrics").contains("kedge_registry_ready 1");
        let is_held = |it: &Server| page(it, "/readyz").contains(HELD);
        let replicas = &cluster.manifest.registry;
        (known.format < 4 || has_formed(&replicas[2])) && replicas[..2].iter().all(is_held)
    });
    (cluster.admin(&["format", "raise"])).fails(1, "registry slot 2 runs another release");
    cluster.kill(&cluster.manifest.registry[2].clone());
    (cluster.admin(&["format", "raise"])).fails(1, "registry slot 2 is silent");
    assert!(cluster.admin(&["status"]).text().contains(HELD));

    let begun = cluster.admin(&["format", "raise", "--dead", "2"]);
    if begun.stderr.contains("`kedge recover`") {
        cluster.admin(&["recover", "--dead", "2"]).ok();
    }
    cluster.manifest.nodes.iter().for_each(await_ready);
    known.check(&cluster);
}
