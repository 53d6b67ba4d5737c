//! What an order's command says if the registry's history changes while it waits.

use std::fs;

use crate::common::{
    Cluster, Running, kedge,
    snapshots::{copy, put_back, while_stopped},
    wait_for, wait_until,
};

/// Both are given on old disks, and wait for the witnesses. A recovery carries only revocations over.
#[test]
fn an_order_is_done_after_a_recovery_only_if_that_has_kept_it() {
    let mut cluster = Cluster::with(&["--nodes", "3", "--witnesses", "3"]);
    while_stopped(&mut cluster, copy);
    wait_until("a write", || {
        cluster.curl("demo", 0).put("name", "lost").status == 200
    });
    while_stopped(&mut cluster, put_back);
    wait_until("the advice", || {
        (cluster.admin(&["status"]).text()).contains("the registry has gone back")
    });
    let release = "ab".repeat(32);
    let orders = [["app", "revoke", "other"], ["release", "allow", &release]];
    let commands = orders.map(|order| {
        let log = cluster.path(&format!("{}.log", order[0]));
        let running = Running::start(kedge(&cluster.manifest.admin).args(order), &log);
        wait_until("the order's entry", || {
            (cluster.admin(&["admin", "log"]).text()).contains(order[2])
        });
        (running, log)
    });
    let stopped = cluster.admin(&["recover", "--accept-loss"]);
    let loss = stopped.stderr.split_once("--lose ").unwrap().1;
    let loss = loss.split('`').next().unwrap();
    (cluster.admin(&["recover", "--accept-loss", "--lose", loss])).ok();

    let [kept, dropped] = commands.map(|(mut running, log)| {
        let exit = wait_for("the command to end", || running.exit());
        (exit.code().unwrap(), fs::read_to_string(log).unwrap())
    });
    // On a slow machine, the recovery outlasts their patience.
    let gave_up = |it: &(_, String)| it.0 == 6 && it.1.contains("may still take effect");
    let is_done = kept.0 == 0 && kept.1.starts_with("Done");
    assert!(is_done || gave_up(&kept), "{kept:?}");
    let is_lost = dropped.0 == 6 && dropped.1.contains("may be lost");
    assert!(is_lost || gave_up(&dropped), "{dropped:?}");
    wait_until("the client's refusal", || {
        cluster.curl("other", 0).derive("db/main").status == 403
    });
}
