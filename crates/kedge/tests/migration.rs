//! Clusters that the real releases 0.1.0 to 0.3.0 made and ran, migrated by the steps in docs/install.md.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Duration,
};

use crate::common::{
    Cluster, Curl, KEDGE, Run, Running, Server, kedge,
    old::{Facts, Old, await_log, hand_out, servers, start_as},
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
use serde_json::{Value, json};

const HELD: &str = "until the admins run `kedge format raise`";

/// Each registry log then ends in entries that it does not know to be committed.
fn kill_all(cluster: &mut Cluster) {
    servers(cluster).iter().for_each(|it| cluster.kill(it));
}

fn start_all(cluster: &mut Cluster, executable: impl AsRef<Path>) {
    cluster.restart_authority_as(executable.as_ref());
    (servers(cluster).iter()).for_each(|it| start_as(cluster, it, &executable));
}

fn allow_offline(cluster: &Cluster) {
    let allowed = cluster.admin(&["release", "allow", KEDGE, "--offline", "--json"]);
    hand_out(cluster, &allowed);
}

fn restart_held(cluster: &mut Cluster) {
    kill_all(cluster);
    allow_offline(cluster);
    start_all(cluster, KEDGE);
}

fn raise(cluster: &Cluster) {
    cluster.admin(&["format", "raise"]).ok();
    cluster.await_safe();
    assert_eq!(cluster.status()["format"], Format::NEWEST.0);
}

fn data_files(cluster: &Cluster) -> BTreeMap<PathBuf, Vec<u8>> {
    let folders = servers(cluster).into_iter().map(|it| it.data);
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

fn waits_for_the_order_and_then_opens_whole(old: &Old, mut cluster: Cluster) {
    let (facts, format) = (Facts::write(&cluster), cluster.status()["format"].clone());
    hand_out(
        &cluster,
        &cluster.admin(&["release", "allow", KEDGE, "--json"]),
    );
    cluster.admin(&["format", "raise"]).fails(1, "migrate");
    kill_all(&mut cluster);
    let before = data_files(&cluster);

    start_all(&mut cluster, KEDGE);
    for server in servers(&cluster) {
        await_log(&server, HELD);
        wait_until("the reason", || page(&server, "/readyz").contains(HELD));
    }
    let status = cluster.admin(&["status"]);
    assert!(status.code != Some(0) && status.text().contains(HELD));
    assert_eq!(status.text().matches(" held ").count(), 3);
    assert!(!page(&cluster.manifest.nodes[0], "/readyz").contains("make room"));
    assert_eq!(cluster.status()["format"], format);
    assert!(
        cluster
            .admin(&["app", "create", "new"])
            .stderr
            .contains(HELD)
    );
    assert_ne!(cluster.curl("demo", 0).derive("db/main").status, 200);
    kill_all(&mut cluster);
    let after = data_files(&cluster);
    assert_eq!(Vec::from_iter(before.keys()), Vec::from_iter(after.keys()));
    assert!(before == after);

    start_all(&mut cluster, &old.executable);
    old.admin(&cluster, &["status", "--wait", "2m"]).ok();
    facts.check(&cluster);
    old.admin(&cluster, &["app", "create", "last"]).ok();
    cluster.curl("demo", 0).put("last", "write").ok();
    kill_all(&mut cluster);

    start_all(&mut cluster, KEDGE);
    raise(&cluster);
    facts.check(&cluster);
    assert_eq!(
        cluster.kedge("demo").args(["get", "last"]).run().ok(),
        "write"
    );
    let log = cluster.admin(&["admin", "log"]).ok();
    assert!(log.contains("create app last") && log.contains("raise the format to 6"));
    let profile = fs::read_to_string(&cluster.manifest.admin).unwrap();
    assert!(!profile.contains("ADMIN KEY"), "it has the registry's root");
    cluster.admin(&["backup", "--out", "backup"]).ok();
    let verified = cluster.admin(&["backup", "verify", "backup", "--json"]);
    assert_eq!(verified.json()["secrets"], 3);

    cluster.run_again(KEDGE);
    facts.check(&cluster);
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

fn migrates_from(format: u8) {
    let old = Old::of_format(format);
    waits_for_the_order_and_then_opens_whole(&old, Cluster::of_release(&old.executable));
}

#[test]
fn a_cluster_of_0_1_0_waits_for_the_order_and_then_opens_whole() {
    migrates_from(1);
}

#[test]
fn a_cluster_of_0_2_0_waits_for_the_order_and_then_opens_whole() {
    migrates_from(2);
}

#[test]
fn a_cluster_of_0_3_0_waits_for_the_order_and_then_opens_whole() {
    migrates_from(3);
}

#[test]
fn so_does_a_cluster_that_ran_0_4_0_and_was_never_raised() {
    let (mut cluster, last) = (
        Cluster::of_release(&Old::of_format(2).executable),
        Old::of_format(4),
    );
    cluster.run_again(&last.executable);
    waits_for_the_order_and_then_opens_whole(&last, cluster);
}

#[test]
fn no_acknowledged_write_is_lost_to_crashes_before_and_during_the_migration() {
    let mut cluster = Cluster::of_release(&Old::of_format(rand::random_range(1..=3)).executable);
    let (facts, curl) = (Facts::write(&cluster), cluster.curl("demo", 2));
    let written = thread::scope(|scope| {
        let put = |it: &u32| curl.put(&format!("n/{it}"), &it.to_string()).status == 200;
        let writer = scope.spawn(move || Vec::from_iter((0..).take_while(put)));
        wait_until("writes", || curl.get("n/9").status == 200);
        restart_held(&mut cluster);
        writer.join().unwrap()
    });
    // From before the first replica has the order, to after the raise.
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
    raise(&cluster);
    facts.check(&cluster);
    for number in written {
        assert_eq!(curl.get(&format!("n/{number}")).ok(), number.to_string());
    }
}

#[test]
fn it_takes_the_admins_threshold_and_no_file_that_a_host_can_write() {
    let old = Old::of_format(3);
    let mut cluster = Cluster::of_release(&old.executable);
    let facts = Facts::write(&cluster);
    let second = cluster.manifest.admin.with_file_name("second.toml");
    let made = old.admin(
        &cluster,
        &["admin", "new", "--json", "--out", second.to_str().unwrap()],
    );
    let listed = old.admin(&cluster, &["admin", "list", "--json"]).json();
    let keys = [listed["keys"][0].clone(), made.json()["key"].clone()];
    let [first_key, second_key] = keys.each_ref().map(|it| it.as_str().unwrap());
    (old.admin(
        &cluster,
        &["admin", "set", first_key, second_key, "--threshold", "2"],
    ))
    .ok();
    let sign = |proposed: Value| {
        let file = proposed["proposal"].as_str().unwrap();
        kedge(&second)
            .args(["proposal", "sign", file, "--json"])
            .run()
    };

    kill_all(&mut cluster);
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
        MigrationOrder(Endorsed::unsigned(order, Vec::new()))
            .write(&path)
            .unwrap();
    }
    start_all(&mut cluster, KEDGE);
    let proposed = cluster.admin(&["format", "raise", "--json"]).json();
    assert!(cluster.admin(&["status"]).text().contains(HELD));
    sign(proposed).ok();
    cluster.await_safe();
    assert_eq!(cluster.status()["format"], Format::NEWEST.0);
    facts.check(&cluster);
}

#[test]
fn it_is_refused_while_a_replica_is_old_or_silent_unless_that_is_dead() {
    let mut cluster = Cluster::of_release(&Old::of_format(3).executable);
    let facts = Facts::write(&cluster);
    allow_offline(&cluster);
    cluster.restart_authority_as(KEDGE.as_ref());
    let all = servers(&cluster);
    let (last, others) = all.split_last().unwrap();
    others.iter().for_each(|it| cluster.kill(it));
    others
        .iter()
        .for_each(|it| start_as(&mut cluster, it, KEDGE));
    (cluster.admin(&["format", "raise"])).fails(1, "registry slot 2 runs another release");
    cluster.kill(last);
    (cluster.admin(&["format", "raise"])).fails(1, "registry slot 2 is silent");
    assert!(cluster.admin(&["status"]).text().contains(HELD));

    let begun = cluster.admin(&["format", "raise", "--dead", "2"]);
    assert!(begun.stderr.contains("`kedge recover`"), "{begun:?}");
    cluster.admin(&["recover", "--dead", "2"]).ok();
    (cluster.manifest.nodes.iter()).for_each(crate::common::settings::await_ready);
    facts.check(&cluster);
}

#[test]
fn disks_from_before_the_migration_catch_up_after_it() {
    let mut cluster = Cluster::of_release(&Old::of_format(1).executable);
    let facts = Facts::write(&cluster);
    restart_held(&mut cluster);
    servers(&cluster)[..2].iter().for_each(copy_data);
    raise(&cluster);
    cluster.curl("demo", 1).put("later", "write").ok();
    for server in &servers(&cluster)[..2] {
        cluster.kill(server);
        put_data_back(server);
        start_as(&mut cluster, server, KEDGE);
    }
    cluster.await_safe();
    facts.check(&cluster);
    assert_eq!(cluster.curl("demo", 0).get("later").ok(), "write");
}

#[test]
fn a_registry_that_went_back_before_the_migration_is_noticed_and_recovered() {
    let old = Old::of_format(3);
    let mut cluster = Cluster::of_release(&old.executable);
    cluster.manifest.registry.iter().for_each(copy_data);
    let facts = Facts::write(&cluster);
    old.admin(&cluster, &["status", "--wait", "2m"]).ok();
    kill_all(&mut cluster);
    cluster.manifest.registry.iter().for_each(put_data_back);
    allow_offline(&cluster);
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
        statuses.contains(&503)
    });
    cluster.admin(&["recover"]).ok();
    raise(&cluster);
    facts.check(&cluster);
}

#[test]
fn vaults_clients_keep_their_numbers_and_deleted_values() {
    let old = Old::of_format(1);
    let mut cluster = Cluster::of_release(&old.executable);
    let (socket, direct) = (cluster.path("agent"), cluster.curl("demo", 0));
    let (profile, log) = (
        cluster.manifest.apps["demo"].profile.clone(),
        cluster.path("agent.log"),
    );
    let vault = |method, path: &str, body: Value| {
        let (path, body) = (format!("/v1/secret/{path}"), body.to_string());
        Curl::through(&socket).request(method, &path, &[], body.as_bytes())
    };
    let start_agent = |mut command: Command| {
        let agent = Running::start(command.args(["agent", "--socket"]).arg(&socket), &log);
        wait_until("the agent", || {
            Curl::through(&socket).derive("key").status == 200
        });
        agent
    };
    let read = |path: &str| vault("GET", path, json!({})).json()["data"]["data"].take();
    let write = |name: &str, value: &str, cas: u64| {
        let body = json!({"data": {"field": value}, "options": {"cas": cas}});
        let written = vault("POST", &format!("data/{name}"), body).json();
        written["data"]["version"].as_u64().unwrap()
    };
    let copies = || {
        direct
            .request("GET", "/v1/secrets?prefix=.vault-deleted/", &[], b"")
            .json()
    };

    let agent = start_agent(old.command(&profile));
    let first = write("db", "first", 0);
    let second = write("db", "second", first);
    let deleted = [
        ("gone", "a"),
        ("gone", "b"),
        ("anew", "c"),
        ("gone/below", "d"),
    ];
    let deleted = deleted.map(|(name, value)| {
        let number = write(name, value, 0);
        let path = format!("data/{name}");
        assert_eq!(vault("DELETE", &path, json!({})).status, 204);
        (name, value, number)
    });
    direct.put("anew", "live").ok();
    assert_eq!(copies()["secrets"].as_array().unwrap().len(), deleted.len());
    drop(agent);
    restart_held(&mut cluster);
    raise(&cluster);

    let reader = cluster.path("reader.toml");
    let issue = ["app", "issue", "demo", "--out", reader.to_str().unwrap()];
    cluster.admin(&issue).ok();
    let copy = copies()["secrets"][0]["name"].take();
    let got = kedge(&reader).args(["get", copy.as_str().unwrap()]).run();
    got.fails(7, "deleted value");

    let _agent = start_agent(kedge(&profile));
    wait_until("the copies to move", || copies()["secrets"] == json!([]));
    let gone = vault("GET", "data/gone", json!({}));
    assert_eq!(gone.status, 404);
    assert_eq!(gone.json()["data"]["data"], Value::Null);
    assert_eq!(gone.json()["data"]["metadata"]["version"], deleted[1].2);
    for (name, value, number) in deleted {
        let (path, body) = (format!("undelete/{name}"), json!({"versions": [number]}));
        assert_eq!(vault("POST", &path, body).status, 204);
        let found = read(&format!("data/{name}?version={number}"));
        assert_eq!(found, json!({"field": value}));
    }
    assert_eq!(read("data/gone"), json!({"field": "b"}));
    assert_eq!(direct.get("gone").json(), json!({"field": "b"}));
    assert_eq!(direct.get("anew").ok(), "live");
    assert_eq!(write("db", "third", second), second + 1);
    assert_eq!(
        read(&format!("data/db?version={first}")),
        json!({"field": "first"})
    );
}

#[test]
fn a_chain_of_backups_that_0_3_0_took_past_a_change_of_holders_ends() {
    let old = Old::of_format(3);
    let mut cluster = Cluster::of_release(&old.executable);
    old.admin(&cluster, &["status", "--wait", "2m"]).ok();
    let [key, full, second, third, fourth, fifth] =
        ["key", "full", "second", "third", "fourth", "fifth"]
            .map(|name| cluster.path(name).display().to_string());
    old.admin(&cluster, &["backup", "--out", &full]).ok();
    let holder = old.admin(&cluster, &["key", "new", &key, "--json"]).json();
    let holder = holder["key"].as_str().unwrap();
    (old.admin(&cluster, &["backup", "escrow", holder, "--threshold", "1"])).ok();
    (old.admin(&cluster, &["backup", "--out", &second, "--after", &full])).ok();
    restart_held(&mut cluster);
    raise(&cluster);
    let follows = |out: &str, after: &str| {
        let taken = cluster.admin(&["backup", "--json", "--out", out, "--after", after]);
        !taken.json()["after"].is_null()
    };
    assert!(!follows(&third, &second));
    assert!(follows(&fourth, &third) && follows(&fifth, &fourth));
}
