//! No client gains or loses access against the admins' wish.

use std::{fs, process::Command};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::common::{Cluster, KEDGE, Ran, Run, Running, kedge, own_ip, wait_for, wait_until};

const ADMIN: &str = "dev/cluster/admin.toml";

/// With one node, what one client's answer shows of the policy holds for the next client too.
fn one_node() -> Cluster {
    Cluster::with(&["--nodes", "1"])
}

fn run(cluster: &Cluster, profile: &str, line: &str) -> Ran {
    let mut command = kedge(cluster.path(profile));
    let command = command.current_dir(cluster.path("")).args(line.split(' '));
    command.run()
}

/// Repeats the command until it exits with one of these codes.
#[track_caller]
fn run_until(cluster: &Cluster, profile: &str, line: &str, codes: &[i32]) -> Ran {
    wait_for(line, || {
        Some(run(cluster, profile, line)).filter(|it| it.code.is_some_and(|it| codes.contains(&it)))
    })
}

#[track_caller]
fn is_served(cluster: &Cluster, profile: &str) -> bool {
    run_until(cluster, profile, "derive k", &[0, 7]).code == Some(0)
}

fn mentions(ran: &Ran, word: &str) -> bool {
    ran.text().contains(word) || ran.stderr.contains(word)
}

/// Three of four must sign. Admin `a` proposes `first`, and `b` signs its copy `second` and withdraws it.
fn with_a_withdrawn_proposal() -> Cluster {
    let cluster = one_node();
    let keys = ["a", "b", "c", "d"].map(|name| {
        let made = run(&cluster, ADMIN, &format!("admin new --json --out {name}"));
        made.json()["key"].as_str().unwrap().to_owned()
    });
    let set = format!("admin set {} --threshold 3", keys.join(" "));
    run(&cluster, ADMIN, &set).ok();
    let proposed = run(&cluster, "a", "app share demo db --with other --json").json();
    let file = cluster.path(proposed["proposal"].as_str().unwrap());
    for copy in ["first", "second"] {
        fs::copy(&file, cluster.path(copy)).unwrap();
    }
    run(&cluster, "b", "proposal sign second").fails(8, "");
    run(&cluster, "b", "proposal withdraw second").ok();
    cluster
}

#[test]
fn an_earlier_copy_of_a_withdrawn_proposal_is_refused() {
    let cluster = with_a_withdrawn_proposal();
    let proposed = run(&cluster, "a", "platform delegate --cap 3 --out made --json").json();
    fs::copy(
        proposed["proposal"].as_str().unwrap(),
        cluster.path("papers"),
    )
    .unwrap();
    run(&cluster, "a", "proposal withdraw papers").ok();
    for copy in ["first", "second", "papers"] {
        let shown = run_until(&cluster, "c", &format!("proposal show {copy}"), &[0]);
        assert!(mentions(&shown, "withdrawn"), "it names no withdrawal");
        let shown = run(&cluster, "c", &format!("proposal show {copy} --json")).json();
        assert!(shown["ended"].to_string().contains("withdrawn"), "{shown}");
        run(&cluster, "c", &format!("proposal sign {copy}")).fails(1, "withdrawn");
    }
}

#[test]
fn an_ended_certificate_does_not_come_back_with_renewals() {
    let cluster = one_node();
    let turn_on_and_renew = |name: &str| {
        run(&cluster, ADMIN, "ca renewals on").ok();
        let profile = format!("{name}.toml");
        let issue = format!("app issue demo --renewable --instance {name} --out {profile}");
        run(&cluster, ADMIN, &issue).ok();
        run_until(&cluster, &profile, "renew", &[0]);
        wait_until("the node to hear", || is_served(&cluster, &profile));
    };
    turn_on_and_renew("ended");
    run(&cluster, ADMIN, "ca renewals off").ok();
    wait_until("its end", || !is_served(&cluster, "ended.toml"));
    turn_on_and_renew("good");
    assert!(
        !is_served(&cluster, "ended.toml"),
        "the ended certificate works again"
    );
    run(&cluster, "ended.toml", "renew").fails(7, "");
}

/// The plain clients' `ca.pem` ends at root 1, so they trust no node once that is retired.
#[test]
fn a_repoint_does_not_let_the_plain_clients_root_be_retired() {
    let cluster = one_node();
    let admin = |line| run(&cluster, ADMIN, line);
    for number in [1, 2] {
        admin("root ca").ok();
        admin("root replace").ok();
        wait_until("the new root", || {
            let listed = run_until(&cluster, ADMIN, "root list --json", &[0]);
            listed.json()["roots"][number]["state"] == "newest"
        });
    }
    admin("root retire").fails(1, "last moved to root 1");
    admin("repoint dev/apps/other.toml").ok();
    let retired = wait_for("a verdict", || {
        Some(admin("root retire"))
            .filter(|it| it.code == Some(0) || mentions(it, "nothing was retired"))
    });
    assert!(
        retired.code != Some(0),
        "it retires the plain clients' root"
    );
    admin("root ca").ok();
    run_until(&cluster, ADMIN, "root retire", &[0]);
}

/// Only the key node is lost, so the old registry could still tell of the revocation.
#[test]
fn a_restore_revives_no_client_that_was_revoked_after_the_backup() {
    let (mut cluster, ip) = (one_node(), own_ip());
    for line in [
        "app issue demo --instance stolen --out stolen.toml",
        "app role demo intern --read db/",
        "app issue demo --instance intern --role intern --out intern.toml",
        "backup --out b",
        "app revoke demo --instance stolen",
        "app role demo intern --read db/public/",
        "app revoke other",
    ] {
        run(&cluster, ADMIN, line).ok();
    }
    wait_until("its end", || !is_served(&cluster, "stolen.toml"));
    cluster.kill(&cluster.manifest.nodes[0].clone());

    let shape = format!("--authority {ip}:7400 --registry a={ip}:7410 --node a={ip}:7443");
    let restore = format!("restore b --out new --old-is-dead --min-nodes 1 {shape}");
    let restored = run_until(&cluster, ADMIN, &restore, &[0]);
    let _servers = ["authority", "registry", "node"]
        .map(|role| Running::serve(role, &cluster.path(&format!("new/{role}-0"))));
    let repoint = "repoint dev/apps/demo.toml stolen.toml intern.toml";
    run_until(&cluster, "new/admin.toml", repoint, &[0]);
    wait_until("the new cluster", || {
        is_served(&cluster, "dev/apps/demo.toml")
    });
    assert!(!is_served(&cluster, "stolen.toml"));
    assert!(
        mentions(&restored, "1 of the clients of app demo") && mentions(&restored, "  app other")
    );
    assert!(!mentions(&restored, "did not tell") && mentions(&restored, "role intern"));
    run_until(&cluster, "intern.toml", "get db/public/a", &[3]);
    assert!(mentions(
        &run(&cluster, "intern.toml", "get db/a"),
        "may not read"
    ));
}

/// Restores these backups into the folder `out`.
fn restore(cluster: &Cluster, profile: &str, files: &str, out: &str) -> Value {
    let ip = own_ip();
    let shape = format!("--authority {ip}:7400 --registry a={ip}:7410 --node a={ip}:7443");
    let line = format!("restore {files} --out {out} --old-is-dead --min-nodes 1 {shape} --json");
    run_until(cluster, profile, &line, &[0]).json()
}

fn order(cluster: &Cluster, lines: &[&str]) {
    for line in lines {
        run_until(cluster, ADMIN, line, &[0]);
    }
}

#[test]
fn a_second_restore_takes_from_the_first_only_what_its_admins_have_ended() {
    let mut cluster = one_node();
    order(
        &cluster,
        &[
            "app role demo early --read db/",
            "backup --out monday",
            "app role demo late --read db/",
            "backup --out tuesday",
            "backup share monday --out monday.share",
            "backup share tuesday --out tuesday.share",
        ],
    );
    cluster.kill(&cluster.manifest.nodes[0].clone());
    let report = restore(&cluster, ADMIN, "monday", "first");
    assert_eq!(report["knows_all_revocations"], true);
    // The old registry knows nothing of the first restore's orders.
    let report = restore(&cluster, ADMIN, "monday --share monday.share", "unaware");
    assert_eq!(report["knows_all_revocations"], false);

    let [_authority, _registry, node] = ["authority", "registry", "node"]
        .map(|role| Running::serve(role, &cluster.path(&format!("first/{role}-0"))));
    for line in ["app role demo early --read db/public/", "app revoke other"] {
        run_until(&cluster, "first/admin.toml", line, &[0]);
    }
    drop(node);
    let again = |day: &str| {
        let files = format!("{day} --share {day}.share");
        let report = restore(&cluster, "first/admin.toml", &files, &format!("of-{day}"));
        assert_eq!(report["knows_all_revocations"], false);
        report["revoked_since"].clone()
    };
    let role = "in app demo, what role early has lost";
    assert_eq!(again("monday"), json!([role, "app other"]));
    assert_eq!(again("tuesday"), json!(["app other"]));
}

#[test]
fn a_registry_from_old_disks_ends_no_right_of_a_backups_and_vouches_for_nothing() {
    let mut cluster = one_node();
    let copy = |cluster: &mut Cluster, from, to| {
        cluster.dev.stop(Signal::TERM);
        _ = fs::remove_dir_all(cluster.path(to));
        let mut cp = Command::new("cp");
        cp.arg("-a")
            .args([from, to].map(|it| cluster.path(it)))
            .run()
            .ok();
        cluster.run_again(KEDGE);
    };
    order(&cluster, &["backup --out before"]);
    copy(&mut cluster, "dev", "snapshot");
    order(
        &cluster,
        &[
            "app role demo late --read db/",
            "backup --out after",
            "app revoke other",
        ],
    );
    copy(&mut cluster, "snapshot", "dev");
    cluster.kill(&cluster.manifest.nodes[0].clone());
    for backup in ["after", "before"] {
        let report = restore(&cluster, ADMIN, backup, &format!("of-{backup}"));
        assert_eq!(report["revoked_since"], json!([]));
        assert_eq!(report["knows_all_revocations"], false);
        // Or the next restore would doubt for that reason.
        for folder in ["", "dev/cluster"] {
            let files = fs::read_dir(cluster.path(folder))
                .unwrap()
                .map(|it| it.unwrap().path());
            for note in files.filter(|it| it.to_str().unwrap().contains("/restored-")) {
                fs::remove_file(note).unwrap();
            }
        }
    }
}
