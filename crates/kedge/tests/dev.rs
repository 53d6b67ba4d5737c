//! `kedge dev`: what it prints, how it stops, and what it brings back.

use std::{fs, path::Path, process::Command};

use crate::common::{Cluster, KEDGE, Run, another_build, wait_for, wait_until};
use rustix::process::Signal;

const NAME: &str = "a-telling-name";
const VALUE: &str = "a telling value, long enough to be no accident";

fn is_running(pid: u32) -> bool {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat"));
    stat.is_ok_and(|stat| !stat.contains(") Z "))
}

fn pids(cluster: &Cluster) -> Vec<u32> {
    let servers = cluster
        .manifest
        .nodes
        .iter()
        .chain(&cluster.manifest.registry);
    servers.map(|server| server.pid).collect()
}

fn assert_every_node_has(cluster: &Cluster, key: &str) {
    for node in 0..cluster.manifest.nodes.len() {
        assert_eq!(cluster.curl("demo", node).get(NAME).ok(), VALUE);
        assert_eq!(cluster.curl("demo", node).derive("db/main").ok(), key);
    }
}

#[test]
fn the_printed_commands_work_when_pasted_and_ctrl_c_stops_everything() {
    let mut cluster = Cluster::with(&[]);
    assert_eq!(
        (
            cluster.manifest.nodes.len(),
            cluster.manifest.registry.len()
        ),
        (5, 3)
    );
    let printed = wait_for("the welcome", || {
        let log = fs::read_to_string(cluster.path("dev.log")).unwrap();
        log.contains("Ctrl-C").then_some(log)
    });
    let commands: Vec<_> = printed
        .lines()
        .filter(|line| line.starts_with("  "))
        .collect();
    let output = Command::new("sh")
        .env("NO_PROXY", "*")
        .args(["-ec", &commands.join("\n")])
        .run()
        .ok();
    let key = output.lines().next().unwrap();
    assert_eq!(output.matches(key).count(), 2, "{output}");
    assert_eq!(output.matches("hunter2").count(), 2, "{output}");
    assert!(output.contains("5 of 5 serve"), "{output}");

    let mut second = Command::new(KEDGE);
    second.args(["dev", "--dir"]).arg(cluster.path("dev"));
    second.run().fails(1, "another `kedge dev` is running");
    assert!(cluster.path("dev/cluster.json").exists());

    assert!(cluster.dev.stop(Signal::INT).success());
    assert!(!pids(&cluster).into_iter().any(is_running));
    second
        .args(["--nodes", "4"])
        .run()
        .fails(1, "was made with --nodes 5");
}

#[test]
fn keys_and_secrets_survive_kill_9_and_an_upgrade_and_are_nowhere_readable() {
    let mut cluster = Cluster::start();
    let key = cluster.curl("demo", 0).derive("db/main").ok();
    cluster.curl("demo", 1).put(NAME, VALUE).ok();
    let before = cluster.manifest.clone();
    for pid in pids(&cluster) {
        crate::common::signal(pid, Signal::KILL);
    }
    cluster.run_again(KEDGE);
    assert_every_node_has(&cluster, &key);

    let orphans = pids(&cluster);
    cluster.run_again(another_build(&cluster.path("newer")));
    assert_every_node_has(&cluster, &key);
    wait_until("the old servers to go", || {
        !orphans.iter().copied().any(is_running)
    });
    for (old, new) in before.nodes.iter().zip(&cluster.manifest.nodes) {
        assert_eq!((&old.id, &old.url), (&new.id, &new.url));
    }

    cluster.dev.stop(Signal::TERM);
    let key: serde_json::Value = serde_json::from_str(&key).unwrap();
    let key = key["key"].as_str().unwrap();
    let raw_key = Command::new("base64").arg("-d").feed(key.as_bytes()).stdout;
    let telling = [
        NAME.as_bytes(),
        VALUE.as_bytes(),
        b"db/main",
        key.as_bytes(),
        &raw_key,
    ];
    for server in before.nodes.iter().chain(&before.registry) {
        assert!(scan(&server.data, &telling) > 0);
        assert!(scan(&server.log, &telling) > 0);
    }
}

/// Returns how many bytes it has checked.
fn scan(path: &Path, telling: &[&[u8]]) -> usize {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.map(|it| scan(&it.unwrap().path(), telling)).sum();
    }
    let bytes = [
        fs::read(path).unwrap(),
        path.as_os_str().as_encoded_bytes().into(),
    ];
    for text in telling {
        let shows = |bytes: &Vec<u8>| bytes.windows(text.len()).any(|it| it == *text);
        assert!(
            !bytes.iter().any(shows),
            "{path:?} shows {}",
            text.escape_ascii()
        );
    }
    bytes[0].len()
}

#[test]
fn a_first_run_that_is_killed_at_any_step_is_resumed() {
    for step in [
        "dev.toml",
        "cluster",
        "cluster/node-1",
        "apps",
        "logs/node-2.log",
    ] {
        let mut cluster = Cluster::launch(&["--nodes", "3"]);
        while !cluster.path("dev").join(step).exists() {
            assert!(cluster.dev.exit().is_none());
            std::thread::yield_now();
        }
        cluster.run_again(KEDGE);
        cluster.curl("demo", 0).put(NAME, VALUE).ok();
        assert_eq!(cluster.curl("demo", 2).get(NAME).ok(), VALUE, "{step}");
    }
}

#[test]
fn the_smallest_cluster_serves_and_comes_back() {
    let mut cluster = Cluster::with(&["--nodes", "1", "--registries", "1", "--regions", "here"]);
    let key = cluster.curl("demo", 0).derive("db/main").ok();
    cluster.curl("demo", 0).put(NAME, VALUE).ok();
    assert_eq!(cluster.status()["health"], "at_risk");
    cluster.run_again(KEDGE);
    assert_every_node_has(&cluster, &key);
}
