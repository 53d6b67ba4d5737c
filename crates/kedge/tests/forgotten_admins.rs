//! New admins on a registry that has gone back to before their `admin set`.

use std::{fs, path::PathBuf};

use crate::common::{
    Cluster, Run, kedge,
    snapshots::{copy, put_back, while_stopped},
    wait_until,
};

/// The only admin hands over to a new key, whose profile is in her folder. A copy from before lies in `elsewhere`.
fn handed_over(mut cluster: Cluster) -> Cluster {
    while_stopped(&mut cluster, copy);
    cluster.await_safe();
    let out = next(&cluster);
    let made = cluster.admin(&["admin", "new", "--json", "--out", out.to_str().unwrap()]);
    let key = made.json()["key"].take();
    fs::create_dir(cluster.path("elsewhere")).unwrap();
    fs::copy(out, elsewhere(&cluster)).unwrap();
    let set = cluster.admin(&["admin", "set", key.as_str().unwrap(), "--threshold", "1"]);
    assert!(set.ok().contains("kedge admin list"));
    cluster
}

fn next(cluster: &Cluster) -> PathBuf {
    cluster.manifest.admin.with_file_name("next.toml")
}

fn elsewhere(cluster: &Cluster) -> PathBuf {
    cluster.path("elsewhere/next.toml")
}

#[track_caller]
fn revokes(cluster: &Cluster, profile: PathBuf, thief: &str) {
    wait_until("service", || cluster.curl("demo", 0).get("x").status == 404);
    let line = format!("app revoke demo --issued-elsewhere --instance {thief}");
    kedge(profile).args(line.split(' ')).run().ok();
}

#[test]
fn a_new_admin_who_has_run_no_command_revokes_after_a_rollback_of_every_server() {
    let mut cluster = handed_over(Cluster::start());
    while_stopped(&mut cluster, put_back);
    revokes(&cluster, next(&cluster), "first");
    // That has put her line into the profile, which then needs no folder.
    fs::copy(next(&cluster), elsewhere(&cluster)).unwrap();
    revokes(&cluster, elsewhere(&cluster), "second");
}

#[test]
fn a_new_admin_whose_profile_knows_nothing_revokes_if_the_replicas_folders_remember() {
    let mut cluster = handed_over(Cluster::start());
    while_stopped(&mut cluster, |folder, old| {
        put_back(&folder.join("data"), &old.join("data"));
        crate::mounts::remove_note(&folder.join("data"));
    });
    revokes(&cluster, elsewhere(&cluster), "thief");
}

#[test]
fn at_format_6_a_copy_of_her_profile_has_the_receipt_beside_her_line() {
    let mut cluster = handed_over(crate::outdated::at_format_6());
    kedge(next(&cluster)).args(["admin", "list"]).run().ok();
    fs::copy(next(&cluster), elsewhere(&cluster)).unwrap();
    while_stopped(&mut cluster, put_back);
    revokes(&cluster, elsewhere(&cluster), "thief");
}

#[test]
fn with_witnesses_a_new_admin_whose_profile_knows_nothing_recovers_from_a_rollback_of_every_disk() {
    let mut cluster = handed_over(Cluster::with(&["--nodes", "3", "--witnesses", "3"]));
    while_stopped(&mut cluster, put_back);
    cluster.manifest.admin = elsewhere(&cluster);
    wait_until("the advice", || {
        (cluster.admin(&["status"]).text()).contains("the registry has gone back")
    });
    let stopped = cluster.admin(&["recover", "--accept-loss"]);
    let (_, loss) = (stopped.stderr.split_once("--lose ")).expect(&stopped.stderr);
    let loss = loss.split('`').next().unwrap();
    (cluster.admin(&["recover", "--accept-loss", "--lose", loss])).ok();
    revokes(&cluster, elsewhere(&cluster), "thief");
}
