//! A replica's replacement that is interrupted.

use std::fs;

use crate::common::{Cluster, Running, wait_until};

#[test]
fn a_second_run_finishes_the_folder_without_a_quorum() {
    let mut cluster = Cluster::start();
    cluster.curl("demo", 0).put("kept", "value").ok();
    let (replicas, folder) = (cluster.manifest.registry.clone(), cluster.path("new"));
    let out = folder.to_str().unwrap();
    let replace = |region| {
        [
            "registry", "replace", "0", "--region", region, "--out", out, "--json",
        ]
    };
    cluster.kill(&replicas[0]);
    let first = cluster.admin(&replace("a")).json();
    // As if the command had died with this replica, just after the order.
    fs::remove_file(folder.join("registry-root.sealed")).unwrap();
    cluster.kill(&replicas[1]);
    cluster.restart(&replicas[1]);

    cluster.admin(&replace("b")).fails(1, "check --region");
    assert_eq!(cluster.admin(&replace("a")).json()["id"], first["id"]);
    let _new = Running::serve("registry", &folder);
    cluster.await_safe();
    wait_until("service", || {
        cluster.curl("demo", 1).get("kept").body == b"value"
    });
    cluster.admin(&replace("a")).fails(1, "is in use");
}
