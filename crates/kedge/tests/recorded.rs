//! A cluster that has used every stored feature of its release gives the same answers in every later one.
//!
//! `recorded/` has an archive for each: a `kedge dev` folder after a power cut, a chain of backups,
//! from 0.5.0 a drill, from 0.7.0 witnesses, and the release's own answers to some questions. Their keys protect nothing.

mod features;
mod format_7;
mod questions;
mod record;
mod recorder;

use std::{fs, path::Path, process::Command};

use crate::common::{Cluster, KEDGE, Run, Running, archive, kedge, wait_until};
use questions::{Asker, DEMO, Known, Witnesses, archive_of, run_the_drill};
use rustix::process::Signal;
use serde_json::json;

fn opens_whole(release: &str) {
    let mut cluster = archive::unpack(&archive_of(release));
    let _witnesses = Witnesses::run(&mut cluster);
    cluster.run_again(KEDGE);
    let known = Known::read(&cluster);
    let asker = Asker::new(KEDGE.as_ref(), &cluster);
    asker.must_answer(&known.data);
    asker.must_answer(&known.access);
    asker.must_still_list(&known.records);
    for node in 0..cluster.manifest.nodes.len() {
        assert_eq!(cluster.curl("demo", node).get("last").ok(), "write");
    }

    let written = cluster.curl("demo", 0).put("new", "x").json();
    assert!(written["version"].as_u64().unwrap() > known.last_version);
    let order = |profile| asker.run(profile, "app create later", b"");
    assert_eq!(order("dismissed.toml").code, Some(1));
    order("second.toml").ok();
    let rotated = |profile, line| asker.run(profile, line, b"").ok();
    rotated("second.toml", "secret rotate");
    rotated("dev/apps/demo.toml", "keys rotate cards");
    wait_until("a new generation", || {
        let newest = json!({"path": "db", "generation": "newest"}).to_string();
        let key = (cluster.curl("demo", 0)).request("POST", "/v1/derive", &[], newest.as_bytes());
        key.json()["generation"].as_u64() > Some(known.last_generation)
    });
}

fn backups_restore(release: &str) {
    let mut cluster = Cluster::start();
    cluster.dev.stop(Signal::TERM);
    fs::remove_dir_all(cluster.path("dev")).unwrap();
    let (unpack, files) = (["--no-same-owner", "-xzf"], ["known.json", "backups"]);
    archive::tar(&cluster, &unpack, &archive_of(release), &files);
    // One share is the old release's, and one is made now.
    for line in [
        "backup share full more --key b.key --out b.share",
        "backup verify full more --share a.share --share b.share",
        "restore full more --share a.share --share b.share --dev ../dev",
    ] {
        let mut kedge = Command::new(KEDGE);
        kedge.current_dir(cluster.path("backups"));
        kedge.args(line.split(' ')).run().ok();
    }
    cluster.run_again(KEDGE);
    Asker::new(KEDGE.as_ref(), &cluster).must_answer(&Known::read(&cluster).data);
}

#[test]
fn the_cluster_of_0_3_0_opens_whole() {
    opens_whole("0.3.0");
}

#[test]
fn the_cluster_of_0_4_0_opens_whole() {
    opens_whole("0.4.0");
}

#[test]
fn the_cluster_of_0_5_0_opens_whole() {
    opens_whole("0.5.0");
}

#[test]
fn the_cluster_of_0_6_0_opens_whole() {
    opens_whole("0.6.0");
}

#[test]
fn the_cluster_of_0_7_0_opens_whole() {
    opens_whole("0.7.0");
}

#[test]
fn the_cluster_of_0_7_0_starts_by_its_witnesses_without_the_slot_that_was_off_duty() {
    let mut cluster = archive::unpack(&archive_of("0.7.0"));
    let _witnesses = Witnesses::run(&mut cluster);
    let folders = ["registry-0", "registry-1", "node-0", "node-1", "node-2"];
    allow_this_build(&cluster, "dev/cluster", &folders);
    let _servers = Vec::from_iter(folders.iter().chain(&["authority-0"]).map(|folder| {
        let role = folder.split('-').next().unwrap();
        Running::serve(role, &cluster.path("dev/cluster").join(folder))
    }));
    let demo = || kedge(cluster.path(DEMO));
    let mut said = String::new();
    wait_until("the last write", || {
        let is_served = demo().args(["get", "last"]).run().text() == "write";
        let status = cluster.admin(&["status"]).text();
        if !is_served && status != said {
            eprintln!("{status}");
            said = status;
        }
        is_served
    });
    demo().args(["put", "new"]).feed(b"x").ok();
    let status = cluster.admin(&["status", "--json"]).json();
    assert_eq!(status["guarantee"], "witnesses");
}

#[test]
fn the_backups_of_0_3_0_restore() {
    backups_restore("0.3.0");
}

#[test]
fn the_backups_of_0_4_0_restore() {
    backups_restore("0.4.0");
}

#[test]
fn the_backups_of_0_5_0_restore() {
    backups_restore("0.5.0");
}

#[test]
fn the_backups_of_0_6_0_restore() {
    backups_restore("0.6.0");
}

#[test]
fn the_backups_of_0_7_0_restore() {
    backups_restore("0.7.0");
}

#[test]
fn the_drill_of_0_5_0_opens_and_is_still_a_drill() {
    is_still_a_drill("0.5.0");
}

#[test]
fn the_drill_of_0_6_0_opens_and_is_still_a_drill() {
    is_still_a_drill("0.6.0");
}

#[test]
fn the_drill_of_0_7_0_opens_and_is_still_a_drill() {
    is_still_a_drill("0.7.0");
}

/// An archive allows only the executable that recorded it.
fn allow_this_build(cluster: &Cluster, folder: &str, servers: &[&str]) {
    let folder = cluster.path(folder);
    let allow = ["release", "allow", KEDGE, "--offline", "--json"];
    let allowed = kedge(folder.join("admin.toml")).args(allow).run().json();
    let file = Path::new(allowed["file"].as_str().unwrap());
    for server in servers {
        let releases = folder.join(server).join("releases");
        fs::copy(file, releases.join(file.file_name().unwrap())).unwrap();
    }
}

fn is_still_a_drill(release: &str) {
    let cluster = Cluster::start();
    let (unpack, files) = (["--no-same-owner", "-xzf"], ["known.json", "drill"]);
    archive::tar(&cluster, &unpack, &archive_of(release), &files);
    // Another run may have its address.
    let old = Known::read(&cluster).drill_ip.unwrap();
    let moved = format!("s/{old}/{}/g", crate::common::own_ip());
    let edit = ["-name", "*.toml", "-exec", "sed", "-i", &moved, "{}", "+"];
    Command::new("find")
        .arg(cluster.path("drill"))
        .args(edit)
        .run()
        .ok();
    allow_this_build(&cluster, "drill", &["registry-0", "node-0"]);
    let _servers = run_the_drill(&cluster);
    let status = kedge(cluster.path("drill/admin.toml")).arg("status").run();
    assert!(status.text().contains("restored as a drill"));
}
