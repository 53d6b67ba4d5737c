//! What the agent does about writes that outlast its patience, or its life.

use std::{
    io::{Read as _, Write as _},
    os::unix::net::UnixStream,
};

use crate::common::{Cluster, Curl, Running, signal, wait_until};
use rustix::process::Signal;

fn agent(cluster: &Cluster) -> (Running, Curl) {
    let (mut command, socket) = (cluster.kedge("demo"), cluster.path("socket"));
    command
        .args(["agent", "--cache-secrets", "3600", "--socket"])
        .arg(&socket);
    let running = Running::start(&mut command, &cluster.path("agent.log"));
    let curl = Curl::through(&socket);
    wait_until("the agent", || curl.get("name").status == 404);
    (running, curl)
}

fn signal_nodes(cluster: &Cluster, which: Signal) {
    cluster
        .manifest
        .nodes
        .iter()
        .for_each(|it| signal(it.pid, which));
}

#[test]
fn a_secret_is_not_cached_while_a_write_of_the_agents_may_yet_apply() {
    let cluster = Cluster::start();
    let (_running, agent) = agent(&cluster);
    signal_nodes(&cluster, Signal::STOP);
    let status = agent.put("name", "unknown").status;
    signal_nodes(&cluster, Signal::CONT);
    assert_eq!(status, 504);
    // The agent can't tell these from its own write, applying late.
    for value in ["first", "second"] {
        wait_until("the agent to give it", || {
            cluster.curl("demo", 0).put("name", value);
            agent.get("name").body == value.as_bytes()
        });
    }
}

#[test]
fn a_stopping_agent_answers_the_patches_that_wait_for_their_turn() {
    let cluster = Cluster::start();
    let (running, agent) = agent(&cluster);
    signal_nodes(&cluster, Signal::STOP);
    let patches = [(); 2].map(|()| {
        let mut stream = UnixStream::connect(cluster.path("socket")).unwrap();
        let head = "PATCH /v1/secret/data/name HTTP/1.1\r\nHost: agent\r\nContent-Length: 11";
        let kind = "Content-Type: application/merge-patch+json";
        write!(stream, "{head}\r\n{kind}\r\n\r\n{{\"data\":{{}}}}").unwrap();
        stream
    });
    // It has read those by the time that it answers this.
    assert_eq!(agent.request("GET", "/", &[], b"").status, 404);
    signal(running.pid(), Signal::TERM);
    let mut answers = String::new();
    patches
        .iter()
        .for_each(|mut it| _ = it.read_to_string(&mut answers));
    signal_nodes(&cluster, Signal::CONT);
    let counts = ["HTTP/1.1 503", "is stopping"].map(|it| answers.matches(it).count());
    assert_eq!(counts, [2, 1], "{answers}");
}
