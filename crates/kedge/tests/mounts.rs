//! Volumes that come while their servers run. Moving a folder into `data`'s place is the same to them as a mount.

mod common;

use std::{env, fs, os::unix::fs::symlink, path::Path, process::Command, thread, time::Duration};

use common::{Cluster, Run, Server, signal, wait_for, wait_until};
use rustix::process::Signal;

fn servers(cluster: &Cluster) -> Vec<Server> {
    [&cluster.manifest.nodes[..], &cluster.manifest.registry].concat()
}

fn while_paused(servers: &[Server], change: impl Fn(&Server)) {
    servers.iter().for_each(|it| signal(it.pid, Signal::STOP));
    servers.iter().for_each(change);
    servers.iter().for_each(|it| signal(it.pid, Signal::CONT));
}

fn copy_as(cluster: &Cluster, name: &str) {
    while_paused(&servers(cluster), |it| {
        let paths = [&it.data, &it.data.with_file_name(name)];
        Command::new("cp").arg("-a").args(paths).run().ok();
    });
}

fn replace(server: &Server, [away, back]: [&str; 2]) {
    fs::rename(&server.data, server.data.with_file_name(away)).unwrap();
    fs::create_dir_all(server.data.with_file_name(back)).unwrap();
    fs::rename(server.data.with_file_name(back), &server.data).unwrap();
}

fn mount(servers: &[Server]) {
    while_paused(servers, |it| replace(it, ["hidden", "volume"]));
}

fn lose_power(cluster: &mut Cluster, meanwhile: impl Fn(&Server)) {
    let all = servers(cluster);
    all.iter().for_each(|it| cluster.kill(it));
    all.iter().for_each(meanwhile);
    all.iter().for_each(|it| cluster.restart(it));
}

/// Through each node, so that every disk has it.
fn put(cluster: &Cluster, value: &str) {
    for node in 0..3 {
        let put = || cluster.curl("demo", node).put("name", value);
        wait_until("a write", || put().status == 200);
    }
}

fn first_answer(cluster: &Cluster) -> String {
    let get = || Some(cluster.curl("demo", 0).get("name"));
    let answer = wait_for("an answer", || {
        get().filter(|it| ![0, 503].contains(&it.status))
    });
    answer.ok().to_string()
}

fn await_record(cluster: &Cluster, name: &str) {
    wait_until("an audit record", || {
        cluster.curl("demo", 0).get(name);
        let data = cluster.manifest.nodes[0].data.to_str().unwrap();
        let found = cluster.admin(&["--json", "audit", "find", "--app", "demo", data]);
        found.text().contains(name)
    });
}

fn await_checkpoints(cluster: &Cluster) {
    let is_saved = |node: &Server| {
        let mut names = fs::read_dir(&node.data).unwrap().flatten();
        names.any(|it| it.file_name().to_string_lossy().starts_with("index-"))
            && node.data.join("secret").exists()
    };
    wait_until("checkpoints", || {
        cluster.manifest.nodes.iter().all(is_saved)
    });
}

fn has_logged(server: &Server, words: &str) -> bool {
    fs::read_to_string(&server.log).unwrap().contains(words)
}

#[test]
fn servers_that_began_on_an_old_copy_stop_for_their_volumes_and_harm_none() {
    let mut cluster = Cluster::start();
    put(&cluster, "old");
    copy_as(&cluster, "beneath");
    put(&cluster, "true");
    lose_power(&mut cluster, |it| replace(it, ["volume", "beneath"]));
    // No server can tell.
    assert_eq!(first_answer(&cluster), "old");
    mount_a_rival(&cluster);
    assert!([0, 503].contains(&cluster.curl("demo", 0).get("name").status));
    lose_power(&mut cluster, |_| {});
    assert_eq!(first_answer(&cluster), "true");
}

/// The key nodes start again, and the replicas leave the choice to the operator.
fn mount_a_rival(cluster: &Cluster) {
    let (nodes, replicas) = (&cluster.manifest.nodes, &cluster.manifest.registry);
    for (some, words) in [(nodes, "starts again"), (replicas, "of another history")] {
        mount(some);
        wait_until(words, || some.iter().all(|it| has_logged(it, words)));
    }
    assert!(!replicas.iter().any(|it| has_logged(it, "starts again")));
}

fn with_a_fork_beneath() -> Cluster {
    let mut cluster = Cluster::start();
    put(&cluster, "old");
    copy_as(&cluster, "beneath");
    lose_power(&mut cluster, |it| replace(it, ["volume", "beneath"]));
    assert_eq!(first_answer(&cluster), "old");
    // A branch is saved with the view a moment after it serves.
    cluster.admin(&["app", "create", "beneath"]).ok();
    lose_power(&mut cluster, |it| replace(it, ["beneath", "volume"]));
    put(&cluster, "true");
    cluster
}

#[test]
fn a_replica_that_has_served_nothing_starts_again_from_any_history() {
    let mut cluster = with_a_fork_beneath();
    let all = servers(&cluster);
    let late = cluster.manifest.registry[0].clone();
    all.iter().for_each(|it| cluster.kill(it));
    replace(&late, ["volume", "beneath"]);
    let log = || fs::read(late.data.join("registry.log")).unwrap();
    let before = log();
    cluster.restart(&late);
    wait_until("its first write", || log() != before);
    mount(&cluster.manifest.registry[..1]);
    wait_until("a new start", || has_logged(&late, "starts again"));
    (all.iter().filter(|it| it.data != late.data)).for_each(|it| cluster.restart(it));
    assert_eq!(first_answer(&cluster), "true");
}

/// A known issue: see the README.
#[test]
#[should_panic(expected = "they stay on the folders beneath")]
fn known_issue_nodes_that_refuse_the_registry_do_not_see_their_late_volumes() {
    let mut cluster = with_a_fork_beneath();
    let nodes = cluster.manifest.nodes.clone();
    nodes.iter().for_each(|it| cluster.kill(it));
    (nodes.iter()).for_each(|it| replace(it, ["volume", "beneath"]));
    nodes.iter().for_each(|it| cluster.restart(it));
    wait_until("objections", || {
        nodes.iter().any(|it| has_logged(it, "rolled back"))
    });
    mount(&cluster.manifest.nodes);
    thread::sleep(Duration::from_secs(10));
    let have_seen = nodes.iter().all(|it| has_logged(it, "starts again"));
    assert!(have_seen, "they stay on the folders beneath");
}

/// A known issue: see the README. Nothing tells a server in which of the two its next start will be.
#[test]
#[should_panic(expected = "it is under the mount point")]
fn known_issue_servers_that_began_under_a_mount_point_go_back_there_when_the_volume_leaves() {
    let mut cluster = Cluster::start();
    let all = servers(&cluster);
    mount(&all);
    put(&cluster, "old");
    await_checkpoints(&cluster);
    while_paused(&all, |it| replace(it, ["volume", "hidden"]));
    // The first write still reaches the volume, through the files that are open.
    put(&cluster, "old");
    put(&cluster, "true");
    lose_power(&mut cluster, |it| replace(it, ["hidden", "volume"]));
    let mut answer = None;
    wait_until("an answer or a refusal", || {
        answer = Some(cluster.curl("demo", 0).get("name")).filter(|it| it.status == 200);
        answer.is_some() || cluster.admin(&["status"]).text().contains("kedge recover")
    });
    let is_kept = answer.is_some_and(|it| it.ok() == "true");
    assert!(is_kept, "it is under the mount point");
}

#[test]
fn a_cluster_that_began_on_empty_folders_serves_once_its_volumes_come() {
    let mut cluster = Cluster::start();
    put(&cluster, "true");
    lose_power(&mut cluster, |it| replace(it, ["volume", "beneath"]));
    wait_until("a blank registry", || {
        cluster.admin(&["status"]).text().contains("--accept-empty")
    });
    mount(&servers(&cluster));
    assert_eq!(first_answer(&cluster), "true");
}

#[test]
fn what_was_written_beneath_moves_to_volumes_that_have_nothing_later() {
    let mut cluster = Cluster::start();
    put(&cluster, "old");
    copy_as(&cluster, "volume");
    lose_power(&mut cluster, |_| {});
    put(&cluster, "true");
    await_record(&cluster, "read-beneath");
    mount(&servers(&cluster));
    cluster.await_safe();
    await_checkpoints(&cluster);
    put(&cluster, "later");
    await_record(&cluster, "read-on-the-volume");
    lose_power(&mut cluster, |_| {});
    assert_eq!(first_answer(&cluster), "later");
    let all = servers(&cluster);
    assert!(!all.iter().any(|it| has_logged(it, "starts again")));
}

/// Runs the test again where it may mount. Returns whether this is that run.
fn may_mount(test: &str) -> bool {
    const INSIDE: &str = "KEDGE_TEST_MAY_MOUNT";
    let unshared = |program: &Path| {
        let mut command = Command::new("unshare");
        command.arg("-rm").arg(program).env(INSIDE, "1");
        command
    };
    if env::var_os(INSIDE).is_some() {
        return true;
    } else if unshared("true".as_ref())
        .status()
        .is_ok_and(|it| it.success())
    {
        let mut again = unshared(&env::current_exe().unwrap());
        assert!(again.args(["--exact", test]).status().unwrap().success());
    } else {
        eprintln!("not tested, since this machine allows no mount namespace");
    }
    false
}

#[test]
fn nothing_is_written_under_the_mount_point_of_a_volume_that_is_detached() {
    if !may_mount("nothing_is_written_under_the_mount_point_of_a_volume_that_is_detached") {
        return;
    }
    let mut cluster = Cluster::start();
    put(&cluster, "old");
    lose_power(&mut cluster, |server| {
        replace(server, ["volume", "beneath"]);
        // As in a container, whose folder is a mount already.
        bind_as(server, "data");
        bind(server);
    });
    assert_eq!(first_answer(&cluster), "old");
    let all = servers(&cluster);
    all.iter().for_each(detach);
    put(&cluster, "true");
    cluster.await_safe();
    lose_power(&mut cluster, |server| {
        assert_eq!(fs::read_dir(&server.data).unwrap().count(), 0);
        bind(server);
    });
    assert_eq!(first_answer(&cluster), "true");
    all.iter().chain(&all).for_each(detach);
}

#[test]
fn servers_move_back_to_the_folders_that_they_began_in() {
    if !may_mount("servers_move_back_to_the_folders_that_they_began_in") {
        return;
    }
    let mut cluster = Cluster::start();
    let all = servers(&cluster);
    for server in &all {
        fs::create_dir(server.data.with_file_name("volume")).unwrap();
        bind(server);
    }
    put(&cluster, "old");
    all.iter().for_each(detach);
    put(&cluster, "true");
    cluster.await_safe();
    lose_power(&mut cluster, |_| {});
    assert_eq!(first_answer(&cluster), "true");
}

#[test]
fn servers_move_to_copies_that_take_the_place_of_their_mount_points() {
    if !may_mount("servers_move_to_copies_that_take_the_place_of_their_mount_points") {
        return;
    }
    let mut cluster = Cluster::start();
    put(&cluster, "old");
    copy_as(&cluster, "copy");
    lose_power(&mut cluster, |server| {
        replace(server, ["volume", "beneath"]);
        bind(server);
    });
    assert_eq!(first_answer(&cluster), "old");
    for server in servers(&cluster) {
        detach(&server);
        fs::rename(server.data.with_file_name("copy"), &server.data).unwrap();
    }
    put(&cluster, "true");
    cluster.await_safe();
    lose_power(&mut cluster, |_| {});
    assert_eq!(first_answer(&cluster), "true");
}

#[test]
fn servers_follow_a_link_that_is_turned_away_from_a_detached_volume() {
    if !may_mount("servers_follow_a_link_that_is_turned_away_from_a_detached_volume") {
        return;
    }
    let mut cluster = Cluster::start();
    put(&cluster, "old");
    copy_as(&cluster, "copy");
    lose_power(&mut cluster, |server| {
        let [volume, point] = ["volume", "point"].map(|it| server.data.with_file_name(it));
        fs::rename(&server.data, volume).unwrap();
        fs::create_dir(point).unwrap();
        symlink("point", &server.data).unwrap();
        bind(server);
    });
    assert_eq!(first_answer(&cluster), "old");
    while_paused(&servers(&cluster), |server| {
        detach(server);
        fs::remove_file(&server.data).unwrap();
        symlink("copy", &server.data).unwrap();
    });
    put(&cluster, "true");
    cluster.await_safe();
    lose_power(&mut cluster, |_| {});
    assert_eq!(first_answer(&cluster), "true");
}

/// A known issue: see the README. It runs in a process of its own, so it asserts the failure.
#[test]
fn known_issue_a_file_put_in_a_bare_mount_point_draws_servers_beneath() {
    if !may_mount("known_issue_a_file_put_in_a_bare_mount_point_draws_servers_beneath") {
        return;
    }
    let mut cluster = Cluster::start();
    lose_power(&mut cluster, |server| {
        replace(server, ["volume", "beneath"]);
        bind(server);
    });
    put(&cluster, "old");
    let all = servers(&cluster);
    for server in &all {
        detach(server);
        fs::write(server.data.join("not-mounted"), "").unwrap();
    }
    wait_until("the bug to show: a log beneath", || {
        cluster.curl("demo", 0).put("name", "true");
        all.iter().any(|it| it.data.join("registry.log").exists())
    });
}

fn bind(server: &Server) {
    bind_as(server, "volume");
}

fn bind_as(server: &Server, name: &str) {
    let paths = [&server.data.with_file_name(name), &server.data];
    Command::new("mount").arg("--bind").args(paths).run().ok();
}

fn detach(server: &Server) {
    let mut command = Command::new("umount");
    command.arg("-l").arg(&server.data).run().ok();
}
