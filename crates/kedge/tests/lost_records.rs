//! What apps and admins can do once a record is on no node's disk.

use std::{fs, process::Command};

use crate::common::{Cluster, KEDGE, Run, Running, Server, kedge, wait_until};
use kedge_core::error::LOST_RECORD;

/// Only the frames that have its record are so long.
const NAME_BYTES: usize = 500;

/// Turns a bit in each frame that has the long name.
fn damage(node: &Server) {
    let files = fs::read_dir(&node.data)
        .unwrap()
        .map(|it| it.unwrap().path());
    let files = files.filter(|it| it.to_str().unwrap().contains("/log-v1-"));
    for path in files {
        let bytes = fs::read(&path).unwrap();
        let field = |at: usize| u32::from_le_bytes(bytes[at..][..4].try_into().unwrap()) as usize;
        let (mut at, mut damaged) = (0, bytes.clone());
        while at + 20 < bytes.len() {
            damaged[at + 20] ^= u8::from(field(at + 8) > NAME_BYTES);
            at += 16 + field(at + 8) + field(at + 12);
        }
        fs::write(path, damaged).unwrap();
    }
}

#[test]
fn a_lost_record_stops_only_its_app_and_backups_bring_both_to_a_new_cluster() {
    let mut cluster = Cluster::start();
    let nodes = cluster.manifest.nodes.clone();
    let [earlier, later] = ["earlier", "later"].map(|it| cluster.path(it).display().to_string());
    cluster.curl("demo", 0).put("db", "old").ok();
    cluster.admin(&["backup", "--out", &earlier]).ok();
    (cluster.curl("demo", 0).put(&"n".repeat(NAME_BYTES), "v")).ok();
    for node in [0, 1, 2, 0, 1, 2] {
        cluster.curl("other", node).put(&node.to_string(), "v").ok();
    }
    nodes.iter().for_each(|it| cluster.kill(it));
    nodes.iter().for_each(damage);
    nodes.iter().for_each(|it| cluster.restart(it));

    for node in 0..3 {
        let [demo, other] = ["demo", "other"].map(|it| cluster.curl(it, node));
        wait_until("a write", || other.put("db", "new").status == 200);
        wait_until("a read", || other.get("db").status == 200);
        for answer in [demo.get("db"), demo.get("none"), demo.put("db", "new")] {
            assert_eq!(answer.status, 503);
            assert!(String::from_utf8_lossy(&answer.body).contains(LOST_RECORD));
        }
        assert_eq!(demo.derive("path").status, 200);
    }
    wait_until("the app to be named", || {
        (cluster.admin(&["status"]).text()).contains("lacks records of app demo")
    });

    let said = cluster.admin(&["backup", "--out", &later]).ok();
    assert!(said.contains("lost records of app demo"), "{said}");
    (cluster.admin(&["restore", &later, "--app", "demo"])).fails(1, "leaves out app demo");
    let new = cluster.path("new");
    (cluster.admin(&["restore", &later, "--dev", new.to_str().unwrap()])).ok();
    let mut dev = Command::new(KEDGE);
    let _dev = Running::start(
        dev.args(["dev", "--dir"]).arg(&new),
        &cluster.path("new.log"),
    );
    wait_until("the new cluster", || new.join("cluster.json").exists());
    let run = |profile: &str, words: &[&str]| kedge(new.join(profile)).args(words).run();
    assert_eq!(run("apps/other.toml", &["get", "db"]).ok(), "new");
    let (admin, share) = ("cluster/admin.toml", format!("{earlier}.share"));
    assert!(run(admin, &["app", "list"]).ok().contains("revoked"));
    (cluster.admin(&["backup", "share", &earlier, "--out", &share])).ok();
    run(admin, &["app", "restore", "demo"]).ok();
    let said = run(
        admin,
        &["restore", &earlier, "--share", &share, "--app", "demo"],
    )
    .ok();
    assert!(said.contains("1 created"), "{said}");
}
