//! Undoing a delete or a destruction, on real processes.

use crate::common::{Cluster, Run, archive, wait_until};

#[test]
fn a_rollback_undoes_deletes_that_the_app_keeps_also_after_every_node_has_restarted() {
    let mut cluster = Cluster::start();
    (cluster.admin(&["app", "quota", "demo", "--keep-deleted", "7d"])).ok();
    let profile = cluster.manifest.apps["demo"].profile.clone();
    let kedge = |line: &str, input: &str| {
        crate::common::kedge(&profile)
            .args(line.split(' '))
            .feed(input.as_bytes())
    };
    let now = || {
        kedge("put clock", "tick").ok();
        kedge("history clock --json", "").json()["versions"][0]["written"]
            .as_u64()
            .unwrap()
    };
    for (folder, restarts) in [("recent", false), ("forgotten", true)] {
        let names =
            ["deleted", "overwritten", "remade", "expired"].map(|it| format!("{folder}/{it}"));
        for name in &names {
            kedge(&format!("put {name}"), "good").ok();
        }
        let time = now();
        wait_until("the next second", || now() > time);
        kedge(&format!("put {}", names[1]), "bad").ok();
        for name in &names {
            kedge(&format!("delete {name}"), "").ok();
        }
        assert!(!kedge("list", "").ok().contains(folder));
        kedge(&format!("put {} --create", names[2]), "bad").ok();
        kedge(&format!("put {} --ttl 1", names[3]), "bad").ok();
        wait_until("its end", || !kedge("list", "").ok().contains(&names[3]));
        if restarts {
            let nodes = cluster.manifest.nodes.clone();
            nodes.iter().for_each(|it| cluster.kill(it));
            nodes.iter().for_each(|it| cluster.restart(it));
            cluster.await_safe();
        }
        let rolled_back = kedge(&format!("rollback {folder}/ --to {time} --yes"), "");
        assert!(restarts || rolled_back.ok().contains("Restored: 4"));
        for name in &names {
            assert_eq!(kedge(&format!("get {name}"), "").ok(), "good");
        }
    }
}

#[test]
fn one_destroyed_key_comes_back_from_a_backup_and_replaces_no_other() {
    let cluster = Cluster::start();
    (cluster.admin(&["app", "quota", "demo", "--min-destroy-wait", "0s"])).ok();
    let keys = |line: &str, input: &str| {
        (cluster.kedge("demo").arg("keys").args(line.split(' '))).feed(input.as_bytes())
    };
    keys("create cards", "").ok();
    let retired = keys("encrypt cards", "1111").ok();
    for change in ["rotate cards"; 9]
        .into_iter()
        .chain(["retire cards --below 2"])
    {
        keys(change, "").ok();
    }
    let sealed = keys("encrypt cards", "4242").ok();
    let signers = ["ed25519", "p256", "p384"].map(|kind| {
        keys(&format!("create {kind} --kind {kind}"), "").ok();
        (kind, keys(&format!("sign {kind}"), "text").ok())
    });
    let backup = cluster.path("backup");
    let backup = backup.to_str().unwrap();
    cluster.admin(&["backup", "--out", backup]).ok();
    for name in keys("list", "").ok().lines() {
        keys(&format!("destroy {name} --wait 0s"), "").ok();
        wait_until("the wait's end", || {
            keys(&format!("destroy {name} --confirm"), "")
                .text()
                .contains("Destroyed")
        });
    }

    let restore = |more: &[&str]| {
        cluster.admin(&[&["restore", backup, "--app", "demo", "--key"], more].concat())
    };
    restore(&["card"]).fails(3, "has no key");
    let dry_run = || restore(&["cards", "--dry-run"]);
    assert!(!dry_run().ok().contains("--as"));
    keys("create cards", "").ok();
    dry_run().fails(4, "replaces nothing");
    restore(&["cards"]).fails(4, "replaces nothing");
    for _ in 0..2 {
        restore(&["cards", "--as", "old"]).ok();
    }
    assert_eq!(keys("list", "").ok(), "cards\nold\n");
    assert_eq!(keys("decrypt old", &sealed).ok(), "4242");
    keys("decrypt old", &retired).fails(1, "retired");
    for (kind, signature) in signers {
        restore(&[kind]).ok();
        keys(&format!("verify {kind} {}", signature.trim()), "text").ok();
    }
}

#[test]
fn a_migrated_app_has_the_least_wait() {
    let cluster = archive::open(&archive::archives().join("0.4.0.tar.gz"));
    let listed = cluster.admin(&["app", "list"]).ok();
    assert!(listed.contains(" 1d "), "{listed}");
}
