//! What those who go by `/readyz` rely on: a rolling restart of the replicas, and a balancer at a planned stop.

use std::{thread, time::Duration};

use crate::common::{Cluster, Server, page, settings::await_ready, signal, wait_until};
use rustix::process::Signal;

#[test]
fn a_replica_that_was_demoted_while_paused_is_ready_only_with_its_vote() {
    let mut cluster = Cluster::start();
    let [stays, restarts, paused]: [Server; 3] =
        cluster.manifest.registry.clone().try_into().unwrap();
    cluster.manifest.registry.iter().for_each(await_ready);
    signal(paused.pid, Signal::STOP);
    // To stop beside a silent replica, it must make the third the only voter.
    cluster.stop(&restarts, Signal::TERM);
    cluster.restart(&restarts);
    [&stays, &restarts].into_iter().for_each(await_ready);
    // So that it wakes with nothing but its memory, and finds a probe waiting.
    let others = [stays.pid, cluster.manifest.registry[1].pid];
    others.iter().for_each(|it| signal(*it, Signal::STOP));
    let early = thread::scope(|scope| {
        let probe = scope.spawn(|| page(&paused, "/readyz"));
        thread::sleep(Duration::from_millis(300));
        signal(paused.pid, Signal::CONT);
        probe.join().unwrap()
    });
    others.iter().for_each(|it| signal(*it, Signal::CONT));
    assert!(early.starts_with("not ready"), "{early}");

    cluster.manifest.registry.iter().for_each(await_ready);
    cluster.kill(&stays);
    wait_until("a write", || {
        cluster.curl("demo", 0).put("a", "1").status == 200
    });
}
