//! The first start of a cluster that was restored from a backup.

use crate::common::{Cluster, Run, Running, own_ip, wait_until};

#[test]
fn a_restored_cluster_does_without_a_replica_that_never_starts() {
    let (old, ip) = (Cluster::start(), own_ip());
    old.kedge("demo").args(["put", "db"]).feed(b"kept").ok();
    old.admin(&["backup", "--out", "b"]).ok();
    let shape = (0..3).map(|it| format!(" --registry a={ip}:76{it}0 --node a={ip}:75{it}0"));
    let shape = String::from_iter(shape);
    let restore = format!("restore b --out new --drill --authority {ip}:7400{shape}");
    old.admin(&Vec::from_iter(restore.split(' '))).ok();

    let serve = |folder: &str| {
        Running::serve(
            folder.split('-').next().unwrap(),
            &old.path("new").join(folder),
        )
    };
    let _servers = [
        "authority-0",
        "registry-0",
        "registry-1",
        "node-0",
        "node-1",
        "node-2",
    ]
    .map(serve);
    let run = |profile: &str, line: &str| {
        let mut command = crate::common::kedge(old.path(profile));
        command
            .current_dir(old.path(""))
            .args(line.split(' '))
            .run()
    };
    let admin = |line| run("new/admin.toml", line);
    wait_until("the advice", || admin("status").text().contains("--dead"));
    admin("recover --dead 2").ok();
    wait_until("a client", || {
        admin("app issue demo --instance new --out new.toml").code == Some(0)
    });
    wait_until("the secret", || run("new.toml", "get db").text() == "kept");
}
