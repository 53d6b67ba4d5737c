//! `rollback` and `restore --app` change each secret in one write, or leave it alone.

use crate::common::{Cluster, Ran, Run};
use serde_json::Value;

fn admin(cluster: &Cluster, line: &str) -> Ran {
    cluster.admin(&Vec::from_iter(line.split(' ')))
}

fn demo(cluster: &Cluster, line: &str) -> Ran {
    cluster.kedge("demo").args(line.split(' ')).run()
}

fn put(cluster: &Cluster, rest: &str, value: &str) -> u64 {
    let mut command = cluster.kedge("demo");
    let ran = command
        .args(["--json", "put"])
        .args(rest.split(' '))
        .feed(value.as_bytes());
    ran.json()["version"].as_u64().unwrap()
}

fn end(cluster: &Cluster, name: &str) -> Value {
    demo(cluster, &format!("history {name} --json")).json()["expires"].take()
}

fn keeping_deletes(cluster: Cluster) -> Cluster {
    admin(&cluster, "app quota demo --keep-deleted 7d").ok();
    cluster
}

/// The command that rolls back to now.
fn rollback_to_now(cluster: &Cluster) -> String {
    let now = || {
        put(cluster, "clock", "tick");
        demo(cluster, "history clock --json").json()["versions"][0]["written"].as_u64()
    };
    let time = now().unwrap();
    crate::common::wait_until("a later second", || now() > Some(time));
    format!("rollback db/ --to {time} --yes")
}

#[test]
fn a_deleted_token_comes_back_with_its_end_after_its_name_has_expired() {
    let cluster = keeping_deletes(Cluster::start());
    put(&cluster, "db/token --ttl 9000", "good");
    let (then, rollback) = (end(&cluster, "db/token"), rollback_to_now(&cluster));
    demo(&cluster, "delete db/token").ok();
    put(&cluster, "db/token --ttl 1", "brief");
    crate::common::wait_until("its end", || demo(&cluster, "get db/token").code == Some(3));
    demo(&cluster, &rollback).ok();
    assert_eq!(demo(&cluster, "get db/token").ok(), "good");
    assert_eq!(end(&cluster, "db/token"), then);
}

#[test]
fn a_rollback_that_fails_changes_no_secret_and_opens_no_deleted_value() {
    let cluster = keeping_deletes(Cluster::start());
    let oldest = put(&cluster, "db/a", "oldest");
    put(&cluster, "db/a", "good");
    put(&cluster, "db/large", &"x".repeat(50_000));
    let rollback = rollback_to_now(&cluster);
    for name in ["db/a", "db/large", "db/new"] {
        put(&cluster, name, "bad");
    }
    demo(&cluster, "delete db/a").ok();
    admin(&cluster, "app quota demo --max-bytes 10000").ok();
    assert_eq!(demo(&cluster, &rollback).code, Some(1));
    demo(&cluster, &format!("get db/a --version {oldest}")).fails(3, "");
    assert_eq!(demo(&cluster, "get db/new").ok(), "bad");

    admin(&cluster, "app quota demo --max-bytes 1000000").ok();
    demo(&cluster, &rollback).ok();
    assert_eq!(demo(&cluster, "get db/a").ok(), "good");
    demo(&cluster, "get db/new").fails(3, "");
}

#[test]
fn a_deleted_secret_comes_back_with_its_older_versions() {
    let cluster = keeping_deletes(Cluster::start());
    put(&cluster, "db/a", "former");
    put(&cluster, "db/a", "good");
    let rollback = rollback_to_now(&cluster);
    demo(&cluster, "delete db/a").ok();
    demo(&cluster, &rollback).ok();
    assert_eq!(demo(&cluster, "get db/a --version previous").ok(), "former");
}

#[test]
fn a_restored_token_ends_when_it_did() {
    let cluster = Cluster::start();
    put(&cluster, "token --ttl 9000", "good");
    let then = end(&cluster, "token");
    admin(&cluster, "backup --out file").ok();
    demo(&cluster, "delete token").ok();
    admin(&cluster, "restore file --app demo").ok();
    assert_eq!(end(&cluster, "token"), then);
}
