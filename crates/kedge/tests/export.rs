//! An auditor follows the whole cluster's trail, with a key that can do nothing else.

use std::{collections::BTreeSet, fs};

use crate::common::{Cluster, Ran, Run, kedge, wait_until};
use rustix::process::Signal;
use serde_json::Value;

fn auditor(cluster: &Cluster, line: &str) -> Ran {
    let mut command = kedge(cluster.path("auditor.toml"));
    command
        .current_dir(cluster.path(""))
        .args(line.split(' '))
        .run()
}

fn export(cluster: &Cluster, options: &str) -> (Option<i32>, Vec<Value>) {
    let ran = auditor(cluster, format!("audit export {options}").trim());
    let lines = str::from_utf8(&ran.stdout).unwrap().lines();
    (
        ran.code,
        lines
            .map(|line| serde_json::from_str(line).unwrap())
            .collect(),
    )
}

fn of<'a>(lines: &'a [Value], event: &str) -> Vec<&'a Value> {
    lines.iter().filter(|it| it["event"] == event).collect()
}

#[test]
fn each_record_is_exported_once_and_each_gap_is_named() {
    let mut cluster = Cluster::start();
    let key = cluster
        .admin(&["delegate", "new", "--out", "auditor.toml", "--json"])
        .json();
    let key = key["key"].as_str().unwrap();
    auditor(&cluster, "audit export").fails(1, "nor a delegate");
    cluster.admin(&["delegate", "add", key, "--audit"]).ok();
    auditor(&cluster, "backup --out file").fails(5, "may not take backups");
    for line in [
        "status",
        "app create more",
        "app revoke demo",
        "app issue demo",
    ] {
        auditor(&cluster, line).fails(1, "nor a delegate");
    }

    let mut all = Vec::new();
    for round in 1..=3 {
        for node in 0..3 {
            let (curl, name) = (cluster.curl("demo", node), format!("name-{round}-{node}"));
            curl.put(&name, "hunter2").ok();
            curl.get(&name).ok();
        }
        wait_until("the round's records", || {
            let (code, lines) = export(&cluster, "--cursor place");
            assert_eq!(code, Some(0), "{lines:?}");
            all.extend(lines);
            of(&all, "get").len() >= 3 * round
        });
    }
    let (_, whole) = export(&cluster, "--since 1h");
    for lines in [&all, &whole] {
        for event in ["put", "get"] {
            let names = BTreeSet::from_iter(
                of(lines, event)
                    .into_iter()
                    .map(|it| it["name"].to_string()),
            );
            assert_eq!((names.len(), of(lines, event).len()), (9, 9), "{event}");
        }
        assert!(of(lines, "put").iter().all(|it| it["instance"] == "dev"));
        let grants = of(lines, "admin")
            .into_iter()
            .filter(|it| it["detail"].to_string().contains(key));
        assert_eq!(grants.count(), 1);
    }
    assert_eq!(
        export(&cluster, "--since 2999-01-01T00:00:00Z"),
        (Some(0), vec![])
    );

    // A host takes away a record that has not been exported yet.
    let node = cluster.manifest.nodes[0].clone();
    cluster.curl("demo", 0).get("name-1-0").ok();
    wait_until("it to be sealed", || {
        of(&export(&cluster, "").1, "get").len() == 10
    });
    wait_until("the registry to know of it", || {
        let data = node.data.to_str().unwrap();
        let verdict = cluster
            .admin(&["audit", "verify", "--json", "--node", &node.id, data])
            .json();
        verdict["anchored"] == verdict["records"]
    });
    cluster.stop(&node, Signal::KILL);
    assert_eq!(export(&cluster, "--cursor place").0, Some(5));
    fs::remove_dir_all(node.data.join("audit")).unwrap();
    cluster.restart(&node);
    cluster.await_safe();
    let (code, lines) = export(&cluster, "--cursor place");
    assert_eq!(
        (code, &of(&lines, "gap")[0]["node"]),
        (Some(1), &node.id.into())
    );
    assert_eq!(export(&cluster, "--cursor place").0, Some(0));
}

#[test]
fn a_member_whose_release_is_revoked_has_given_no_trail_and_lost_none() {
    let cluster = Cluster::start();
    cluster.curl("demo", 0).put("name", "value").ok();
    let export = || cluster.admin(&["audit", "export"]);
    wait_until("its record", || export().text().contains(r#""put""#));
    cluster
        .admin(&["release", "revoke", crate::common::KEDGE])
        .ok();
    let exported = export();
    assert!(!exported.text().contains(r#""gap""#));
    assert!(
        exported.stderr.contains("no process has its slot"),
        "{}",
        exported.stderr
    );
    assert_eq!(exported.code, Some(5));
}

#[test]
fn a_torn_end_of_an_audit_file_is_reported_once() {
    let mut cluster = Cluster::start();
    let export = |cluster: &Cluster, cursor| {
        let cursor = cluster.path(cursor);
        cluster.admin(&["audit", "export", "--cursor", cursor.to_str().unwrap()])
    };
    let mut torn = BTreeSet::new();
    for name in ["first-boot", "second-boot"] {
        let node = cluster.manifest.nodes[0].clone();
        cluster.curl("demo", 0).get(name);
        wait_until("a record", || {
            export(&cluster, "place").text().contains(name)
        });
        cluster.stop(&node, Signal::KILL);
        let files = fs::read_dir(node.data.join("audit")).unwrap();
        let mut files = Vec::from_iter(files.map(|it| it.unwrap().path()));
        files.retain(|it| torn.insert(it.clone()));
        for path in &files {
            fs::write(path, [fs::read(path).unwrap(), vec![0; 300]].concat()).unwrap();
        }
        cluster.restart(&node);
        cluster.await_safe();
        let told = |ran: Ran| (ran.code, ran.text().matches("altered or damaged").count());
        assert_eq!(told(export(&cluster, "place")), (Some(1), files.len()));
        assert_eq!(told(export(&cluster, "place")), (Some(0), 0));
        // This cursor meets the damage behind batches that are new to it.
        assert_eq!(told(export(&cluster, name)), (Some(1), torn.len()));
        assert_eq!(told(export(&cluster, name)), (Some(0), 0));
    }
}

#[test]
fn a_removed_chain_shows_although_the_registry_has_no_head_for_it() {
    let mut cluster = Cluster::start();
    let node = cluster.manifest.nodes[0].clone();
    let verify = |cluster: &Cluster| {
        let data = node.data.to_str().unwrap();
        cluster.admin(&["audit", "verify", "--json", "--node", &node.id, data])
    };
    let anchor_more_than = |cluster: &Cluster, before: u64| {
        cluster.curl("demo", 0).get("name");
        crate::common::wait_for("an anchored record", || {
            let verdict: Value = serde_json::from_slice(&verify(cluster).stdout).ok()?;
            let anchored = verdict["anchored"].as_u64();
            anchored.filter(|&it| it > before && verdict["records"] == it)
        })
    };
    let first_boot = anchor_more_than(&cluster, 0);
    let files = fs::read_dir(node.data.join("audit")).unwrap();
    let files = Vec::from_iter(files.map(|it| it.unwrap().path()));
    cluster.kill(&node);
    cluster.restart(&node);
    wait_until("it serves", || {
        crate::common::page(&node, "/readyz") == "ready\n"
    });
    anchor_more_than(&cluster, first_boot);

    let replicas = cluster.manifest.registry.clone();
    replicas.iter().for_each(|it| cluster.kill(it));
    for replica in &replicas {
        fs::remove_dir_all(&replica.data).unwrap();
        cluster.restart(replica);
    }
    wait_until("the advice", || {
        cluster.admin(&["status"]).text().contains("--accept-empty")
    });
    cluster.admin(&["recover", "--accept-empty"]).ok();
    assert_eq!(verify(&cluster).code, Some(3), "it was only killed");
    files.iter().for_each(|it| fs::remove_file(it).unwrap());
    let verdict = verify(&cluster);
    assert_eq!(verdict.code, Some(1));
    assert!(verdict.text().contains("missing"));
}

#[test]
fn a_dropped_node_is_silent_until_it_returns_or_is_removed_and_unused_knows_of_it() {
    let mut cluster = Cluster::with(&["--nodes", "4"]);
    let admin = |cluster: &Cluster, line: &str| cluster.admin(&Vec::from_iter(line.split(' ')));
    let long_ago = r#"{"time": "2020-01-01T00:00:00Z", "event": "list", "from_block": false}"#;
    let mut trail = format!("{long_ago}\n").into_bytes();
    let mut codes = |cluster: &Cluster| {
        let exported = admin(cluster, "audit export --cursor place");
        trail.extend(&exported.stdout);
        fs::write(cluster.path("trail"), &trail).unwrap();
        let unused = admin(cluster, "audit unused --app demo --since 1h trail");
        [exported.code, unused.code].map(Option::unwrap)
    };
    admin(&cluster, "node minimum 3 --drop-silent").ok();
    let node = cluster.manifest.nodes[3].clone();
    let read_and_drop = |cluster: &mut Cluster| {
        let anchored = |cluster: &Cluster| {
            let verify = [
                "audit",
                "verify",
                "--json",
                "--node",
                &node.id,
                node.data.to_str().unwrap(),
            ];
            cluster.admin(&verify).json()["anchored"].as_u64()
        };
        let before = anchored(cluster);
        cluster.curl("demo", 3).put("db", "1").ok();
        wait_until("the registry to know of it", || anchored(cluster) > before);
        cluster.stop(&cluster.manifest.nodes[3].clone(), Signal::TERM);
        wait_until("the drop", || {
            !cluster.status()["nodes"].to_string().contains(&node.id)
        });
    };
    read_and_drop(&mut cluster);
    assert_eq!(codes(&cluster), [5, 1]);
    let lines = fs::read_to_string(cluster.path("trail")).unwrap();
    let names_it = |line: &str| line.contains(r#""event":"silent""#) && line.contains(&node.id);
    assert!(lines.lines().any(names_it), "{lines}");
    cluster.restart(&node);
    wait_until("its return", || {
        cluster.curl("demo", 3).get("db").status == 200
    });
    assert_eq!(codes(&cluster), [0, 0]);

    wait_until("its membership", || {
        let nodes = cluster.status()["nodes"].take();
        nodes
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["state"] == "member")
    });
    read_and_drop(&mut cluster);
    admin(&cluster, &format!("node remove {}", node.id)).ok();
    assert_eq!(codes(&cluster), [1, 1]);
}

#[test]
fn a_silent_node_has_not_caught_up_by_being_dropped() {
    export_after_a_drop(true);
}

#[test]
fn a_dropped_node_whose_records_were_all_exported_is_not_yet_taken_for_killed() {
    export_after_a_drop(false);
}

fn export_after_a_drop(was_silent: bool) {
    let mut cluster = Cluster::with(&["--nodes", "4"]);
    let (node, export) = (
        cluster.manifest.nodes[3].clone(),
        ["audit", "export", "--cursor", "place"],
    );
    cluster.curl("demo", 3).get("last");
    wait_until("its record", || {
        cluster.admin(&export).ok().contains(r#""last""#)
    });
    let verify = [
        "audit",
        "verify",
        "--json",
        "--node",
        &node.id,
        node.data.to_str().unwrap(),
    ];
    wait_until("the registry to know of it", || {
        cluster.admin(&verify).json()["anchored"] != 0
    });
    cluster.kill(&node);
    if was_silent {
        cluster.admin(&export).fails(5, "gave no trail");
    }
    cluster
        .admin(&["node", "minimum", "3", "--drop-silent"])
        .ok();
    wait_until("the drop", || {
        !cluster.status()["nodes"].to_string().contains(&node.id)
    });
    cluster.admin(&export).fails(5, "dropped for its silence");
}

#[test]
fn a_silence_ends_when_a_node_that_made_no_record_is_removed() {
    let mut cluster = Cluster::with(&["--nodes", "4"]);
    let (node, export) = (
        cluster.manifest.nodes[3].clone(),
        ["audit", "export", "--cursor", "place"],
    );
    cluster.kill(&node);
    cluster.admin(&export).fails(5, "gave no trail");
    cluster.admin(&["node", "minimum", "3"]).ok();
    cluster.admin(&["node", "remove", &node.id]).ok();
    assert!(cluster.admin(&export).text().contains("caught_up"));
}

#[test]
fn find_shows_a_repeated_write_once() {
    let cluster = Cluster::start();
    for node in 0..3 {
        let curl = cluster.curl("demo", node);
        (curl.request("PUT", "/v1/secrets/db", &["Idempotency-Key: once"], b"1")).ok();
        curl.get("db").ok();
    }
    let mut find = vec!["audit", "find", "--json", "--name", "db"];
    find.extend((cluster.manifest.nodes.iter()).map(|it| it.data.to_str().unwrap()));
    let found = crate::common::wait_for("each node's records", || {
        let found = cluster.admin(&find).json()["found"].as_array().cloned();
        found.filter(|it| of(it, "get").len() == 3)
    });
    assert_eq!(of(&found, "put").len(), 1);
}
