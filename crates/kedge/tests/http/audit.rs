//! The audit trail, through `kedge audit`.

use std::{fs, path::PathBuf};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    common::{Cluster, Ran, Server, wait_for, wait_until},
    http::{
        access::issue,
        plain::{HTTP_1, Plain, metric},
    },
};

pub fn audit(cluster: &Cluster, arguments: &[&str]) -> Ran {
    let folders = cluster
        .manifest
        .nodes
        .iter()
        .map(|node| node.data.to_str().unwrap());
    let all: Vec<_> = ["--json", "audit"]
        .into_iter()
        .chain(arguments.iter().copied())
        .chain(folders)
        .collect();
    cluster.admin(&all)
}

fn problems(cluster: &Cluster) -> Value {
    let ran = audit(cluster, &["verify"]);
    let report = ran.json();
    let problems = report["chains"]
        .as_array()
        .unwrap()
        .iter()
        .flat_map(|chain| chain["problems"].as_array().unwrap());
    let problems: Vec<_> = problems.collect();
    let code = match (problems.is_empty(), report["killed"] == json!([])) {
        (false, _) => 1,
        (true, false) => 3,
        (true, true) => 0,
    };
    assert_eq!(ran.code, Some(code));
    json!(problems)
}

fn await_anchored(cluster: &Cluster, records: u64) {
    wait_until("the registry to have the head", || {
        audit(cluster, &["verify"]).json()["anchored"] == records
    });
}

fn only_file(cluster: &Cluster) -> PathBuf {
    fs::read_dir(cluster.manifest.nodes[0].data.join("audit"))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path()
}

#[test]
fn it_says_who_did_what_and_hides_that_from_the_host() {
    let cluster = Cluster::start();
    let pem = issue(&cluster, "auditee", &[]);
    let version = Plain::new(&cluster, "demo", 0)
        .put("db/password", "hunter2")
        .version();
    let mut reader = Plain::connect(&cluster, Some(&pem), 0, HTTP_1).unwrap();
    reader.get("db/password").ok();
    reader.get("absent").fails(404, "not_found");
    reader.delete("db/password", &[]).fails(403, "forbidden");
    (0..3).for_each(|_| drop(reader.derive("k").json()));
    drop(reader);

    let find = |filter: &[&str]| -> Vec<Value> {
        let report = audit(&cluster, &[&["find"], filter].concat()).json();
        let brief = |it: &Value| json!([it["event"], it["result"], it["detail"]]);
        report["found"]
            .as_array()
            .unwrap()
            .iter()
            .map(brief)
            .collect()
    };
    let derived = |it: &Value| it[2].as_u64().filter(|_| it[0] == "derive");
    wait_for("the derives' sum", || {
        (find(&["--instance", "auditee"])
            .iter()
            .filter_map(derived)
            .sum::<u64>()
            == 3)
            .then_some(())
    });
    let mut found = find(&["--name", "db/password", "--app", "demo"]);
    found.sort_by_key(Value::to_string);
    assert_eq!(
        found,
        [
            json!(["delete", "forbidden", null]),
            json!(["get", "ok", version]),
            json!(["put", "ok", version])
        ]
    );
    assert_eq!(
        find(&["--name", "absent"]),
        [json!(["get", "not_found", null])]
    );

    let file = String::from_utf8_lossy(&fs::read(only_file(&cluster)).unwrap()).into_owned();
    assert!(
        ["password", "hunter2", "auditee"]
            .iter()
            .all(|word| !file.contains(word))
    );
}

#[test]
fn a_stop_closes_the_chain_and_a_kill_leaves_it_open() {
    let mut cluster = Cluster::start();
    for node in [0, 1] {
        Plain::new(&cluster, "demo", node).put("a", "1").ok();
    }
    // One from the node that took each write, and one from every node.
    await_anchored(&cluster, 2 + 2 * cluster.manifest.nodes.len() as u64);
    let (stopped, killed) = (
        cluster.manifest.nodes[0].clone(),
        cluster.manifest.nodes[1].clone(),
    );
    cluster.stop(&stopped, Signal::TERM);
    cluster.kill(&killed);

    let report = audit(&cluster, &["verify"]).json();
    let is_closed = |node: &Server| {
        let mut chains = report["chains"].as_array().unwrap().iter();
        chains
            .find(|chain| chain["node"] == json!(node.id))
            .unwrap()["closed"]
            .clone()
    };
    assert_eq!([is_closed(&stopped), is_closed(&killed)], [true, false]);
}

#[test]
fn a_cut_tail_and_a_deleted_boot_show_and_a_failing_disk_loses_nothing() {
    let mut cluster = Cluster::start();
    let mut client = Plain::new(&cluster, "demo", 0);
    client.get("a").fails(404, "not_found");
    await_anchored(&cluster, 1);
    let file = only_file(&cluster);
    let early = fs::read(&file).unwrap();
    client.get("a").fails(404, "not_found");
    await_anchored(&cluster, 2);
    assert_eq!(problems(&cluster), json!([]));

    // The heads outlive the node's process, and the registry's too.
    drop(client);
    cluster.run_again(crate::common::KEDGE);
    // Each node's new chain begins with a record that names the old one.
    await_anchored(&cluster, 5);
    wait_until("that record's file", || problems(&cluster) == json!([]));
    fs::write(&file, early).unwrap();
    assert_eq!(
        problems(&cluster),
        json!([{"cut": {"first": 2, "last": 2}}])
    );
    let folder = file.parent().unwrap();
    fs::remove_dir_all(folder).unwrap();
    assert_eq!(
        problems(&cluster),
        json!([{"cut": {"first": 1, "last": 2}}, {"cut": {"first": 1, "last": 1}}])
    );

    fs::write(folder, "not a folder").unwrap();
    let mut client = Plain::new(&cluster, "demo", 0);
    client.get("a").fails(404, "not_found");
    await_anchored(&cluster, 6);
    assert_eq!(
        problems(&cluster)[1],
        json!({"cut": {"first": 1, "last": 2}})
    );
    assert!(metric(&cluster, 0, "kedge_audit_unwritten_bytes") > 0.0);
    fs::remove_file(folder).unwrap();
    wait_until("the record to be written", || {
        // The link went with the folder.
        problems(&cluster)
            == json!([{"cut": {"first": 1, "last": 2}}, {"missing": {"first": 1, "last": 1}}])
    });
    assert_eq!(metric(&cluster, 0, "kedge_audit_records_lost_total"), 0.0);
}

#[test]
fn a_write_has_one_record_after_every_node_is_killed_and_the_one_that_took_it_is_lost() {
    let mut cluster = Cluster::start();
    let pem = issue(&cluster, "writer", &["--write"]);
    let mut writer = Plain::connect(&cluster, Some(&pem), 0, HTTP_1).unwrap();
    let mut expected: Vec<_> = (0..20)
        .map(|number| format!("name-{number}"))
        .map(|name| json!(["put", name, writer.put(&name, "value").version()]))
        .collect();
    let nodes = cluster.manifest.nodes.clone();
    nodes.iter().for_each(|node| cluster.kill(node));
    fs::remove_dir_all(&nodes[0].data).unwrap();
    fs::create_dir(&nodes[0].data).unwrap();
    nodes.iter().for_each(|node| cluster.restart(node));

    expected.sort_by_key(Value::to_string);
    wait_until("a record of each write", || {
        let report = audit(&cluster, &["find", "--instance", "writer"]).json();
        let found = report["found"].as_array().unwrap().iter();
        let brief = |it: &Value| json!([it["event"], it["name"], it["detail"]]);
        let mut found: Vec<_> = found.map(brief).collect();
        found.sort_by_key(Value::to_string);
        found == expected && report["matches"] == 20 && report["writes"]["unrecorded"] == 0
    });
}
