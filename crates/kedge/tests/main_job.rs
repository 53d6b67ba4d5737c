//! A service gets its keys and secrets from any node, or a refusal, while servers die and are revoked.

use std::fs;

use crate::common::{Cluster, KEDGE, Load, Run, Server, another_build, wait_for, wait_until};
use rustix::process::Signal;

fn sequencer(cluster: &Cluster) -> Server {
    wait_for("a sequencer", || {
        let status = cluster.status();
        cluster
            .manifest
            .nodes
            .iter()
            .find(|it| status["sequencer"] == it.id)
            .cloned()
    })
}

#[test]
fn every_node_gives_an_app_its_own_keys_and_secrets_and_no_others() {
    let cluster = Cluster::start();
    let key = cluster.kedge("demo").args(["derive", "db/main"]).run().ok();
    for node in 0..3 {
        let (demo, other) = (cluster.curl("demo", node), cluster.curl("other", node));
        assert_eq!(demo.derive("db/main").json()["key"], key.trim());
        assert_ne!(other.derive("db/main").ok(), demo.derive("db/main").ok());
        let value = format!("through node {node}");
        demo.put("shared", &value).ok();
        for reader in 0..3 {
            assert_eq!(cluster.curl("demo", reader).get("shared").ok(), value);
        }
        assert_eq!(other.get("shared").status, 404);
        assert!(
            !other
                .request("GET", "/v1/secrets", &[], b"")
                .ok()
                .contains("shared")
        );
    }

    cluster
        .admin(&["app", "issue", "demo", "--out", "reader.toml"])
        .ok();
    let reader = cluster.curl_with(&cluster.path("reader.pem"), 0);
    assert_eq!(reader.put("shared", "changed").status, 403);
    assert_eq!(
        reader
            .request("DELETE", "/v1/secrets/shared", &[], b"")
            .status,
        403
    );
    assert_eq!(reader.get("shared").ok(), "through node 2");
    assert_eq!(reader.derive("db/main").json()["key"], key.trim());
}

#[test]
fn service_returns_by_itself_after_the_sequencer_or_the_leader_is_killed_under_load() {
    let mut cluster = Cluster::start();
    let load = Load::start(&cluster.manifest.apps["demo"].profile);
    load.await_progress();

    let sequencer = sequencer(&cluster);
    cluster.kill(&sequencer);
    load.await_progress();
    cluster.restart(&sequencer);
    cluster.await_safe();

    let leader = cluster.status()["leader"].as_u64().unwrap();
    let leader = cluster.manifest.registry[leader as usize].clone();
    cluster.kill(&leader);
    load.await_progress();
    cluster.restart(&leader);
    cluster.await_safe();
    load.await_progress();
    load.finish();
}

#[test]
fn nodes_refuse_without_a_majority_and_status_says_what_to_do() {
    let mut cluster = Cluster::start();
    cluster.await_safe();
    cluster.curl("demo", 0).put("kept", "value").ok();
    let nodes = cluster.manifest.nodes.clone();

    cluster.kill(&nodes[2]);
    wait_until("a risk", || cluster.status()["health"] == "at_risk");
    let advice = cluster.admin(&["status"]).ok();
    assert!(
        advice.contains(&format!(
            "node {} at {}: it is silent",
            &nodes[2].id[..8],
            nodes[2].url.trim_start_matches("https://")
        )),
        "{advice}"
    );

    cluster.kill(&nodes[1]);
    let survivor = cluster.curl("demo", 0);
    assert!([503, 504].contains(&survivor.put("doubtful", "value").status));
    wait_until("a refusal", || survivor.derive("db/main").status == 503);
    assert_eq!(survivor.get("kept").status, 503);
    let status = cluster.admin(&["status"]);
    status.fails(5, "");
    assert!(
        status.text().contains("a majority needs 1 more key node"),
        "{}",
        status.text()
    );

    // A fresh boot has nothing but its disk, and must not answer from that.
    cluster.kill(&nodes[0]);
    cluster.restart(&nodes[0]);
    wait_until("it to answer", || survivor.get("kept").status != 0);
    assert_eq!(survivor.get("kept").status, 503);
    assert_eq!(survivor.derive("db/main").status, 503);

    cluster.restart(&nodes[1]);
    wait_until("service", || survivor.get("kept").body == b"value");
}

#[test]
fn nodes_refuse_without_the_registry() {
    let mut cluster = Cluster::start();
    let replicas = cluster.manifest.registry.clone();
    let node = cluster.curl("demo", 0);
    node.put("kept", "value").ok();
    cluster.kill(&replicas[0]);
    cluster.kill(&replicas[1]);
    assert_eq!(node.get("kept").status, 503);
    assert_eq!(node.derive("db/main").status, 503);
    let status = cluster.admin(&["status"]);
    assert!(
        status.text().contains("the registry has no quorum"),
        "{status:?}"
    );

    cluster.restart(&replicas[0]);
    cluster.restart(&replicas[1]);
    wait_until("service", || node.get("kept").body == b"value");
}

#[test]
fn a_revoked_node_serves_nothing_and_gets_nothing() {
    let mut cluster = Cluster::start();
    cluster.curl("demo", 0).put("before", "value").ok();
    let revoked = cluster.manifest.nodes[2].clone();
    cluster
        .admin(&["node", "revoke", "0123456789"])
        .fails(3, "no node has the id");
    cluster.admin(&["node", "revoke", &revoked.id[..8]]).ok();
    let shunned = cluster.curl("demo", 2);
    assert_ne!(shunned.get("before").status, 200);
    assert_ne!(shunned.derive("db/main").status, 200);

    let large = "x".repeat(64 * 1024);
    let received =
        || crate::common::metric(&revoked, "kedge_link_received_bytes_total").unwrap_or(0.0);
    let before = received();
    for index in 0..16 {
        let put = || {
            cluster
                .curl("demo", 0)
                .put(&format!("after/{index}"), &large)
        };
        wait_until("a write", || put().status == 200);
    }
    assert!(received() - before < large.len() as f64);

    cluster.run_again(KEDGE);
    assert!(
        cluster
            .manifest
            .nodes
            .iter()
            .all(|node| node.id != revoked.id)
    );
    assert_eq!(cluster.curl("demo", 1).get("after/15").ok(), large);
}

#[test]
fn a_rolling_upgrade_and_its_rollback_miss_no_request() {
    let mut cluster = Cluster::start();
    let newer = another_build(&cluster.path("newer"));
    let newer = newer.to_str().unwrap();
    let allowed = cluster.admin(&["release", "allow", newer, "--json"]).json();
    let endorsement = std::path::Path::new(allowed["file"].as_str().unwrap());
    let servers =
        |cluster: &Cluster| [&cluster.manifest.registry[..], &cluster.manifest.nodes].concat();
    for server in servers(&cluster) {
        let releases = server.data.with_file_name("releases");
        fs::copy(endorsement, releases.join(endorsement.file_name().unwrap())).unwrap();
    }

    let load = Load::start(&cluster.manifest.apps["demo"].profile);
    for executable in [newer, KEDGE] {
        for mut server in servers(&cluster) {
            load.await_progress();
            cluster.stop(&server, Signal::TERM);
            server.command[0] = executable.into();
            cluster.restart(&server);
            cluster.await_safe();
        }
        let measurement = cluster.admin(&["release", "measure", executable]).ok();
        let running = &cluster.status()["releases"][measurement.trim()];
        assert_eq!(
            (&running["nodes"], &running["replicas"]),
            (&3.into(), &3.into())
        );
    }
    assert_eq!(load.finish(), Vec::<String>::new());
}
