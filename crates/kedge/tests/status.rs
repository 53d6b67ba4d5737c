//! `kedge status` follows what clients see.

use std::process::Command;

use crate::common::{Cluster, Ran, Run, signal, wait_until};
use rustix::process::Signal;

fn admin(cluster: &Cluster, line: &str) -> Ran {
    cluster.admin(&line.split(' ').collect::<Vec<_>>())
}

#[test]
fn status_shows_what_clients_see_and_names_an_app_that_is_held_to_its_rate() {
    let cluster = Cluster::start();
    admin(&cluster, "app rates demo --reads 1").ok();
    let demo = cluster.curl("demo", 0);
    wait_until("status to name the app", || {
        (0..3).for_each(|_| drop(demo.get("name")));
        let status = admin(&cluster, "status").text();
        status.contains("app demo is held to its share") && status.contains("reads were on time")
    });
    admin(&cluster, "app rates demo --reset").ok();
    wait_until("the default rate", || {
        (0..5).all(|_| demo.get("name").status == 404)
    });
}

#[test]
fn reads_that_their_callers_gave_up_on_are_late_and_the_verdict_says_so() {
    let cluster = Cluster::start();
    let (manifest, node) = (&cluster.manifest, &cluster.manifest.nodes[0]);
    let tell_replicas = |how| (manifest.registry.iter()).for_each(|it| signal(it.pid, how));
    wait_until("a finding", || {
        tell_replicas(Signal::STOP);
        let mut curl = Command::new("curl");
        curl.args(["-s", "--noproxy", "*", "--http2", "-m", "0.6", "--cacert"])
            .arg(&manifest.ca)
            .arg("--cert")
            .arg(&manifest.apps["demo"].pem)
            .arg(format!("{}/v1/secrets/[1-2]", node.url))
            .run();
        tell_replicas(Signal::CONT);
        let status = admin(&cluster, "status").text();
        !status.starts_with("SAFE") && status.contains("% of reads are on time")
    });
    cluster.await_safe();
}

#[test]
fn a_node_that_is_stalled_again_and_again_is_a_finding() {
    let cluster = Cluster::start();
    let node = &cluster.manifest.nodes[2];
    wait_until("a finding", || {
        signal(node.pid, Signal::STOP);
        std::thread::sleep(std::time::Duration::from_millis(600));
        signal(node.pid, Signal::CONT);
        let status = admin(&cluster, "status").text();
        let names_it = |line: &str| line.contains(&node.id[..8]) && line.contains("is stalled for");
        !status.starts_with("SAFE") && status.lines().any(names_it)
    });
}
