//! Clusters that the real releases 0.1.0 to 0.5.0 made and ran, migrated by the steps in docs/operate/install.md.

/// A module of this function's name, with a test that calls it for each [recording].
macro_rules! for_each_release {
    (mod $check:ident { $(fn $test:ident($name:literal);)+ }) => {
        mod $check {
            $(#[test]
            fn $test() {
                super::$check($name);
            })+
        }
    };
}

mod beside_0_6_0;
mod destroyed_keys;
mod recording;
mod vault;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Duration,
};

use crate::common::{
    Cluster, KEDGE, Run, Running, Server, kedge,
    old::{await_log, hand_out, servers, start_as},
    page, wait_until,
};
use kedge_core::{
    format::Format,
    ids::Nonce,
    trust::{Endorsed, TrustRoot},
};
use kedge_registry::admin::{Action, Order};
use kedge_server::{
    config::{ConfigFile, ReplicaConfig},
    files::Stored,
    replica::MigrationOrder,
};
use serde_json::Value;

const HELD: &str = "until the admins run `kedge format raise`";

/// Each registry log then ends in entries that it does not know to be committed.
fn kill_all(cluster: &mut Cluster) {
    servers(cluster).iter().for_each(|it| cluster.kill(it));
}

fn start_all(cluster: &mut Cluster, executable: impl AsRef<Path>) {
    cluster.restart_authority_as(executable.as_ref());
    (servers(cluster).iter()).for_each(|it| start_as(cluster, it, &executable));
}

fn await_held(cluster: &Cluster) {
    for server in servers(cluster) {
        await_log(&server, HELD);
        wait_until("the reason", || page(&server, "/readyz").contains(HELD));
    }
}

fn raise(cluster: &Cluster) {
    cluster.admin(&["format", "raise"]).ok();
    cluster.await_safe();
    assert_eq!(cluster.status()["format"], Format::NEWEST.0);
}

fn data_files(servers: &[Server]) -> BTreeMap<PathBuf, Vec<u8>> {
    let folders = servers.iter().map(|it| &it.data);
    let found = Command::new("find")
        .args(folders)
        .args(["-type", "f"])
        .run();
    let files = Vec::from_iter(found.ok().lines().map(PathBuf::from));
    // Release 0.1.0 did not mark a folder with its cluster's id, and ignores the mark.
    let is_data = |it: &PathBuf| {
        !it.file_name()
            .unwrap()
            .to_str()
            .unwrap()
            .starts_with("cluster-")
    };
    let files = files.into_iter().filter(is_data);
    files
        .map(|it| (it.clone(), fs::read(it).unwrap()))
        .collect()
}

fn copy_data(server: &Server) {
    let copy = server.data.with_extension("old");
    Command::new("cp")
        .arg("-a")
        .args([&server.data, &copy])
        .run()
        .ok();
}

fn put_data_back(server: &Server) {
    fs::remove_dir_all(&server.data).unwrap();
    fs::rename(server.data.with_extension("old"), &server.data).unwrap();
}

for_each_release! {
    mod it_waits_for_the_order_and_then_opens_whole {
        fn of_0_1_0("0.1.0");
        fn of_0_2_0("0.2.0");
        fn of_0_3_0("0.3.0");
        fn of_0_4_0("0.4.0");
        fn of_0_5_0("0.5.0");
        fn of_0_2_0_run_by_0_4_0("0.2.0-run-by-0.4.0");
    }
}
fn it_waits_for_the_order_and_then_opens_whole(name: &str) {
    let (mut cluster, known) = recording::stopped(name);
    // From format 4, replicas form a group meanwhile. `beside_0_6_0` goes back after that.
    let untouched = match known.format {
        ..4 => servers(&cluster),
        _ => cluster.manifest.nodes.clone(),
    };
    let before = data_files(&untouched);

    start_all(&mut cluster, KEDGE);
    await_held(&cluster);
    wait_until("three held replicas", || {
        let status = cluster.admin(&["status"]);
        assert_ne!(status.code, Some(0));
        status.text().contains(HELD) && status.text().matches(" held ").count() == 3
    });
    assert!(!page(&cluster.manifest.nodes[0], "/readyz").contains("make room"));
    assert_eq!(cluster.status()["format"], known.format);
    let refused = cluster.admin(&["app", "create", "new"]);
    assert!(refused.stderr.contains(HELD), "{refused:?}");
    assert_ne!(cluster.curl("demo", 0).derive("db/main").status, 200);
    kill_all(&mut cluster);
    let after = data_files(&untouched);
    assert_eq!(Vec::from_iter(before.keys()), Vec::from_iter(after.keys()));
    assert!(before == after);

    start_all(&mut cluster, KEDGE);
    raise(&cluster);
    known.check(&cluster);
    let log = cluster.admin(&["admin", "log"]).ok();
    assert!(log.contains("create app last") && log.contains("raise the format to 8"));
    let profile = fs::read_to_string(&cluster.manifest.admin).unwrap();
    assert!(!profile.contains("ADMIN KEY"), "it has the registry's root");
    cluster.admin(&["backup", "--out", "backup"]).ok();
    let verified = cluster.admin(&["backup", "verify", "backup", "--json"]);
    let listed = cluster
        .curl("demo", 0)
        .request("GET", "/v1/secrets", &[], b"");
    let of_demo = listed.json()["secrets"].as_array().unwrap().len();
    assert_eq!(verified.json()["secrets"], of_demo + 1);

    cluster.run_again(KEDGE);
    known.check(&cluster);
    let trails =
        Vec::from_iter((cluster.manifest.nodes.iter()).map(|it| it.data.to_str().unwrap()));
    // It exits with 3 if one of those boots was killed.
    let verdict = cluster
        .admin(&[&["audit", "verify"], &trails[..]].concat())
        .text();
    assert!(
        verdict.contains("No sealed record is altered or missing."),
        "{verdict}"
    );
}

for_each_release! {
    mod no_acknowledged_write_is_lost_to_crashes {
        fn of_0_1_0("0.1.0");
        fn of_0_2_0("0.2.0");
        fn of_0_3_0("0.3.0");
        fn of_0_4_0("0.4.0");
        fn of_0_5_0("0.5.0");
    }
}
fn no_acknowledged_write_is_lost_to_crashes(name: &str) {
    let (mut cluster, known) = recording::stopped(name);
    start_all(&mut cluster, KEDGE);
    // From before the first replica has the order, to after the migration.
    for most_ms in [20, 40, 80, 160, 320, 640, 1280, 2560, 5120] {
        wait_until("every replica", || {
            let mut replicas = cluster.manifest.registry.iter();
            replicas.all(|it| page(it, "/metrics").contains("kedge"))
        });
        let mut command = kedge(&cluster.manifest.admin);
        let raising = Running::start(
            command.args(["format", "raise"]),
            &cluster.path("raise.log"),
        );
        let pause = Duration::from_millis(rand::random_range(most_ms / 2..most_ms));
        eprintln!("crashing after {pause:?}");
        thread::sleep(pause);
        drop(raising);
        kill_all(&mut cluster);
        start_all(&mut cluster, KEDGE);
    }
    // And in the raise from format 6, which follows the command's wait for old clients.
    for most_ms in [30, 100, 300] {
        let log = cluster.path(&format!("raise-{most_ms}.log"));
        let mut command = kedge(&cluster.manifest.admin);
        let raising = Running::start(command.args(["format", "raise"]), &log);
        wait_until("the wait for old clients", || {
            std::fs::read_to_string(&log).unwrap().contains("listening")
        });
        let pause = Duration::from_millis(rand::random_range(most_ms / 3..most_ms));
        eprintln!("crashing {pause:?} after the wait");
        thread::sleep(kedge_core::timing::CLIENT_HEARD_WITHIN + pause);
        drop(raising);
        kill_all(&mut cluster);
        start_all(&mut cluster, KEDGE);
        cluster.await_safe();
        if cluster.status()["format"] == Format::NEWEST.0 {
            break;
        }
    }
    raise(&cluster);
    known.check(&cluster);
}

for_each_release! {
    mod it_takes_the_admins_threshold_and_no_file_that_a_host_can_write {
        fn of_0_3_0_two_admins("0.3.0-two-admins");
        fn of_0_5_0_two_admins("0.5.0-two-admins");
    }
}
fn it_takes_the_admins_threshold_and_no_file_that_a_host_can_write(name: &str) {
    let (mut cluster, known) = recording::unpack(name);
    let second = cluster.manifest.admin.with_file_name("second.toml");
    let sign = |proposed: Value| {
        let file = proposed["proposal"].as_str().unwrap();
        kedge(&second)
            .args(["proposal", "sign", file, "--json"])
            .run()
    };

    let allow = cluster.admin(&["release", "allow", KEDGE, "--offline", "--json"]);
    hand_out(&cluster, &sign(allow.json()));
    for replica in &cluster.manifest.registry {
        let config = ReplicaConfig::load(&crate::common::settings::config_of(replica)).unwrap();
        let trust = TrustRoot::read(&config.trust_root).unwrap();
        let order = Order {
            nonce: Nonce::default(),
            era: 0,
            after: 0,
            action: Action::RaiseFormat(Format::NEWEST),
            basis: None,
        };
        let path = MigrationOrder::path(replica.data.parent().unwrap(), &trust);
        (MigrationOrder {
            order: Endorsed::unsigned(order, Vec::new()),
            replicas: vec![],
        })
        .write(&path)
        .unwrap();
    }
    start_all(&mut cluster, KEDGE);
    let proposed = cluster.admin(&["format", "raise", "--json"]).json();
    assert!(cluster.admin(&["status"]).text().contains(HELD));
    sign(proposed).ok();
    cluster.await_safe();
    assert_eq!(cluster.status()["format"], Format::NEWEST.0);
    known.check(&cluster);
}

for_each_release! {
    mod with_a_node_down_it_waits_at_format_6 {
        fn of_0_1_0("0.1.0");
        fn of_0_2_0("0.2.0");
        fn of_0_3_0("0.3.0");
        fn of_0_4_0("0.4.0");
        fn of_0_5_0("0.5.0");
    }
}
fn with_a_node_down_it_waits_at_format_6(name: &str) {
    let (mut cluster, known) = recording::stopped(name);
    let all = servers(&cluster);
    let (down, others) = all.split_first().unwrap();
    (others.iter()).for_each(|it| start_as(&mut cluster, it, KEDGE));
    let begun = cluster.admin(&["format", "raise"]);
    assert!(begun.stderr.contains("does not serve yet"), "{begun:?}");
    assert_eq!(cluster.status()["format"], 6);
    assert_ne!(cluster.curl("demo", 1).get("kept").status, 200);

    start_as(&mut cluster, down, KEDGE);
    cluster.await_safe();
    known.check(&cluster);
    raise(&cluster);
}

for_each_release! {
    mod disks_from_before_the_migration_catch_up_after_it {
        fn of_0_1_0("0.1.0");
        fn of_0_2_0("0.2.0");
        fn of_0_3_0("0.3.0");
        fn of_0_4_0("0.4.0");
        fn of_0_5_0("0.5.0");
    }
}
fn disks_from_before_the_migration_catch_up_after_it(name: &str) {
    let (mut cluster, known) = recording::stopped(name);
    start_all(&mut cluster, KEDGE);
    raise(&cluster);
    cluster.curl("demo", 1).put("later", "write").ok();
    for server in &servers(&cluster)[..2] {
        cluster.kill(server);
        put_data_back(server);
        start_as(&mut cluster, server, KEDGE);
    }
    cluster.await_safe();
    known.check(&cluster);
    assert_eq!(cluster.curl("demo", 0).get("later").ok(), "write");
}

for_each_release! {
    mod a_registry_that_went_back_before_the_migration_is_noticed_and_recovered {
        fn of_0_3_0("0.3.0");
        fn of_0_4_0("0.4.0");
        fn of_0_5_0("0.5.0");
    }
}
fn a_registry_that_went_back_before_the_migration_is_noticed_and_recovered(name: &str) {
    let (mut cluster, known) = recording::stopped(name);
    cluster.manifest.registry.iter().for_each(put_data_back);
    start_all(&mut cluster, KEDGE);
    let begun = cluster.admin(&["format", "raise"]);
    assert!(begun.stderr.contains("`kedge recover`"), "{begun:?}");
    // A node that registered after the first objection may have no certificate, and so no status to give.
    wait_until("a node to say that it does not serve", || {
        let statuses = [0, 1, 2].map(|node| cluster.curl("demo", node).get("kept").status);
        assert!(
            statuses.iter().all(|it| [0, 503].contains(it)),
            "{statuses:?}"
        );
        // Replicas of 0.5.0 have noted their logs' ranks, so they form no group and admit no node.
        known.format == 5 || statuses.contains(&503)
    });
    cluster.admin(&["recover"]).ok();
    raise(&cluster);
    known.check(&cluster);
}

for_each_release! {
    mod key_nodes_disks_alone_recover_at_format_6 {
        fn of_0_1_0("0.1.0");
        fn of_0_2_0("0.2.0");
        fn of_0_3_0("0.3.0");
        fn of_0_4_0("0.4.0");
        fn of_0_5_0("0.5.0");
    }
}
fn key_nodes_disks_alone_recover_at_format_6(name: &str) {
    let (mut cluster, known) = recording::stopped(name);
    (cluster.manifest.registry.iter()).for_each(|it| fs::remove_dir_all(&it.data).unwrap());
    start_all(&mut cluster, KEDGE);
    wait_until("every replica", || {
        cluster.admin(&["status"]).text().contains("--accept-empty")
    });
    cluster.admin(&["recover", "--accept-empty"]).ok();
    cluster.await_safe();
    assert_eq!(cluster.status()["format"], 6);
    known.check(&cluster);
    raise(&cluster);
    cluster.run_again(KEDGE);
    known.check(&cluster);
}

#[test]
fn a_chain_of_backups_that_0_3_0_took_past_a_change_of_holders_ends() {
    let (mut cluster, _) = recording::stopped("0.3.0-backups");
    start_all(&mut cluster, KEDGE);
    raise(&cluster);
    let follows = |out: &str, after: &str| {
        let taken = cluster.admin(&["backup", "--json", "--out", out, "--after", after]);
        !taken.json()["after"].is_null()
    };
    assert!(!follows("third", "more/second"));
    assert!(follows("fourth", "third") && follows("fifth", "fourth"));
}
