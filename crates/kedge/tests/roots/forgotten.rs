//! A rollback that takes a root from every server.

use std::fs;

use serde_json::Value;

use super::{admin, await_root};
use crate::common::{
    Cluster,
    snapshots::{copy, put_back, while_stopped},
    wait_until,
};

fn read(cluster: &Cluster, name: &str) {
    wait_until("a read", || cluster.curl("demo", 0).get(name).status == 404);
}

#[test]
fn the_audit_records_under_a_root_that_every_server_forgets_are_read_and_marked() {
    let mut cluster = Cluster::start();
    let (trail, kept) = (
        cluster.manifest.nodes[0].data.join("audit"),
        cluster.path("kept"),
    );
    read(&cluster, "early");
    while_stopped(&mut cluster, copy);
    read(&cluster, "between");
    admin(&cluster, "root replace").ok();
    await_root(&cluster, 1);
    wait_until("the node to have its new key", || {
        let mut files = kedge_audit::Folder::default();
        files.add(&trail).is_ok() && !files.deposits.is_empty()
    });
    read(&cluster, "late");
    while_stopped(&mut cluster, |folder, old| {
        if trail.starts_with(folder) {
            copy(&trail, &kept);
        }
        put_back(folder, old);
    });
    read(&cluster, "afterwards");
    assert_eq!(
        admin(&cluster, "root list --json").json()["roots"][1],
        Value::Null
    );

    let node = &cluster.manifest.nodes[0].id;
    let find = |name| {
        let ran = admin(
            &cluster,
            &format!("audit find --json --node {node} --name {name} kept"),
        );
        assert!(
            ran.code == Some(1) && !ran.text().contains("damaged"),
            "{}",
            ran.text()
        );
        let found: Value = serde_json::from_slice(&ran.stdout).unwrap();
        assert_eq!(found["found"][0]["name"], name);
        found["found"][0]["unanchored"] == true
    };
    assert!(find("late") && !find("early"));
    let verified = admin(&cluster, &format!("audit verify --node {node} kept")).text();
    assert!(
        verified.contains("its records are unanchored"),
        "{verified}"
    );

    // As if the trail had been on a volume of its own.
    for file in fs::read_dir(&kept).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), trail.join(file.file_name())).unwrap();
    }
    let exported = admin(&cluster, "audit export").text();
    let is_marked = |it: &str| it.contains(r#""late""#) && it.contains(r#""unanchored":true"#);
    assert!(exported.lines().any(is_marked), "{exported}");
    assert!(!exported.contains("damaged"), "{exported}");
}
