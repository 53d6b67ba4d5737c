//! What a plain client and a load balancer learn of a cut, and of an election.

use std::{process::Command, time::Instant};

use rustix::process::Signal;

use crate::common::{Cluster, Run as _, page, signal, wait_until};

/// The answer with its head.
fn derive(cluster: &Cluster, version: &str) -> String {
    let mut curl = Command::new("curl");
    curl.args(["-si", "--noproxy", "*", version, "-d", r#"{"path": "a"}"#]);
    curl.arg("--cacert").arg(&cluster.manifest.ca);
    curl.arg("--cert").arg(&cluster.manifest.apps["demo"].pem);
    let url = format!("{}/v1/derive", cluster.manifest.nodes[0].url);
    curl.arg(url).run().ok()
}

#[test]
fn a_node_that_is_cut_off_says_so_before_any_time_out_and_names_the_other_regions() {
    let cluster = Cluster::start();
    let (nodes, replicas) = (&cluster.manifest.nodes, &cluster.manifest.registry);
    for version in ["--http1.1", "--http2"] {
        wait_until("it is ready", || page(&nodes[0], "/readyz") == "ready\n");
        (replicas[1..].iter()).for_each(|it| signal(it.pid, Signal::STOP));
        let began = Instant::now();
        let answer = derive(&cluster, version);
        assert!(began.elapsed().as_secs() < 3, "it waited out its confirm");
        assert!(answer.contains(" 503 "), "{answer}");
        let is_named = nodes
            .iter()
            .map(|it| answer.contains(&format!("<{}>", it.url)));
        assert_eq!(Vec::from_iter(is_named), [false, true, true], "{answer}");
        assert!(page(&nodes[0], "/readyz").contains("cannot reach a majority"));
        (replicas[1..].iter()).for_each(|it| signal(it.pid, Signal::CONT));
    }
}

#[test]
fn a_caller_who_asks_once_waits_out_an_election() {
    let cluster = Cluster::start();
    // One of them leads.
    for replica in &cluster.manifest.registry {
        cluster.await_safe();
        signal(replica.pid, Signal::STOP);
        let answer = derive(&cluster, "--http1.1");
        signal(replica.pid, Signal::CONT);
        assert!(answer.contains(" 200 "), "{answer}");
    }
}

#[test]
fn a_node_that_is_out_for_good_does_not_look_healthy() {
    let cluster = Cluster::start();
    let node = &cluster.manifest.nodes[0];
    assert_eq!(page(node, "/healthz"), "ok\n");
    cluster.await_safe();
    cluster.admin(&["node", "remove", &node.id]).ok();
    wait_until("it says so", || page(node, "/healthz").contains("removed"));
}
