//! What the runbook relies on: the advice of `kedge status`, the map and the alerts.

use std::fs;

use crate::common::{Cluster, Run, page, wait_until};
use serde_json::Value;

/// Waits until the worst finding's remedy has `words`.
#[track_caller]
fn await_advice(cluster: &Cluster, words: &str) {
    wait_until(words, || {
        let status = cluster.admin(&["status", "--json"]).stdout;
        let status: Value = serde_json::from_slice(&status).unwrap_or_default();
        status["findings"][0]["remedy"].to_string().contains(words)
    });
}

#[test]
fn recover_rebuilds_a_registry_that_lost_every_disk_only_when_told_to() {
    let mut cluster = Cluster::start();
    let node = cluster.curl("demo", 0);
    node.put("kept", "value").ok();
    let key = node.derive("db/main").ok();
    let replicas = cluster.manifest.registry.clone();
    for replica in &replicas {
        cluster.kill(replica);
        fs::remove_dir_all(&replica.data).unwrap();
    }
    replicas.iter().for_each(|replica| cluster.restart(replica));
    await_advice(&cluster, "--accept-empty");
    cluster.admin(&["recover"]).fails(6, "--accept-empty");
    assert_eq!(node.get("kept").status, 503);

    cluster.admin(&["recover", "--accept-empty"]).ok();
    wait_until("service", || node.get("kept").body == b"value");
    assert_eq!(node.derive("db/main").ok(), key);
    wait_until("a write", || node.put("later", "value").status == 200);
}

#[test]
fn the_metrics_port_has_the_map_and_all_that_the_alerts_need_but_no_app() {
    let cluster = Cluster::start();
    cluster.admin(&["app", "create", "telling-app"]).ok();
    let (replica, node) = (&cluster.manifest.registry[0], &cluster.manifest.nodes[0]);
    wait_until("a safe cluster", || {
        crate::common::metric(replica, "kedge_cluster_health") == Some(3.0)
    });
    assert!(page(replica, "/").contains("map.js"));
    assert!(page(replica, "/map.js").contains("status.json"));
    let overview = page(replica, "/status.json");
    assert!(overview.contains(&node.id) && !overview.contains("telling-app"));

    let (address, mut agent) = (crate::common::own_address(), cluster.kedge("demo"));
    agent.args(["agent", &format!("--metrics={address}"), "--socket"]);
    let _agent = crate::common::Running::start(
        agent.arg(cluster.path("socket")),
        &cluster.path("agent.log"),
    );
    let (mut curl, url) = (
        std::process::Command::new("curl"),
        format!("http://{address}/metrics"),
    );
    curl.args(["-fs", "--noproxy", "*", &url]);
    wait_until("the agent's metrics", || curl.run().code == Some(0));
    let metrics = page(replica, "/metrics") + &page(node, "/metrics") + &curl.run().text();
    let alerts = include_str!("../../../deploy/alerts.yml");
    let words = alerts.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    for name in words.filter(|word| word.starts_with("kedge_")) {
        let has = |line: &str| line.split([' ', '{']).next() == Some(name);
        assert!(metrics.lines().any(has), "nothing reports {name}");
    }
}

#[test]
fn the_advice_is_what_would_help_now() {
    let mut cluster = Cluster::with(&["--nodes", "5"]);
    let (nodes, replicas) = (
        cluster.manifest.nodes.clone(),
        cluster.manifest.registry.clone(),
    );
    // The node in region c goes, which leaves a and b both critical, though all are well placed.
    cluster.kill(&nodes[2]);
    await_advice(&cluster, "bring back the silent members");
    assert!(!cluster.status().to_string().contains("three regions"));

    cluster.kill(&replicas[0]);
    await_advice(&cluster, "registry replace 0 --region REGION --out FOLDER");
    cluster.kill(&replicas[1]);
    await_advice(&cluster, "--dead");
    await_advice(&cluster, "needs a majority");
    let all_but_one = ["recover", "--dead", "0", "--dead", "1"];
    cluster.admin(&all_but_one).fails(1, "restore a backup");
    assert!(!cluster.status().to_string().contains("registry replace"));
}
