//! Undoing a delete, on real processes.

mod common;

use common::{Cluster, Run, wait_until};

#[test]
fn a_rollback_undoes_deletes_that_the_app_keeps_also_after_every_node_has_restarted() {
    let mut cluster = Cluster::start();
    (cluster.admin(&["app", "quota", "demo", "--keep-deleted", "7d"])).ok();
    let profile = cluster.manifest.apps["demo"].profile.clone();
    let kedge = |line: &str, input: &str| {
        common::kedge(&profile)
            .args(line.split(' '))
            .feed(input.as_bytes())
    };
    let now = || {
        kedge("put clock", "tick").ok();
        kedge("history clock --json", "").json()["versions"][0]["written"]
            .as_u64()
            .unwrap()
    };
    for (folder, restarts) in [("recent", false), ("forgotten", true)] {
        let names = ["deleted", "overwritten", "remade"].map(|it| format!("{folder}/{it}"));
        for name in &names {
            kedge(&format!("put {name}"), "good").ok();
        }
        let time = now();
        wait_until("the next second", || now() > time);
        kedge(&format!("put {}", names[1]), "bad").ok();
        for name in &names {
            kedge(&format!("delete {name}"), "").ok();
        }
        assert!(!kedge("list", "").ok().contains(folder));
        kedge(&format!("put {} --create", names[2]), "bad").ok();
        if restarts {
            let nodes = cluster.manifest.nodes.clone();
            nodes.iter().for_each(|it| cluster.kill(it));
            nodes.iter().for_each(|it| cluster.restart(it));
            cluster.await_safe();
        }
        let rolled_back = kedge(&format!("rollback {folder}/ --to {time} --yes"), "");
        assert!(restarts || rolled_back.ok().contains("Restored: 3"));
        for name in &names {
            assert_eq!(kedge(&format!("get {name}"), "").ok(), "good");
        }
    }
}
