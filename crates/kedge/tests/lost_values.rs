//! What admins can do once a value is on no running node's disk.

use std::fs;

use crate::common::{Cluster, Run, Server, wait_until};
use kedge_core::error::LOST_VALUE;

const LENGTH: usize = 60_000;

/// Every node has `db`, with `junk` after it, which gets the bad bit.
fn with_a_bad_bit() -> (Cluster, Vec<Server>) {
    with_a_bad_bit_in(LENGTH, |cluster| {
        let curl = cluster.curl("demo", 0);
        curl.put("db", "good").ok();
        curl.put("junk", &"j".repeat(LENGTH)).ok();
    })
}

/// `write` stores a value of this length. Then the last node stops, and on the others a bit of it turns.
fn with_a_bad_bit_in(length: usize, write: impl FnOnce(&Cluster)) -> (Cluster, Vec<Server>) {
    let mut cluster = Cluster::start();
    let nodes = cluster.manifest.nodes.clone();
    write(&cluster);
    for node in 0..3 {
        cluster.curl("demo", node).put("later", "value").ok();
    }
    wait_until("the value to be on every disk", || {
        (nodes.iter()).all(|it| fs::metadata(largest_log(it)).unwrap().len() > length as u64)
    });
    let (damaged, gone) = nodes.split_at(2);
    gone.iter().for_each(|it| cluster.kill(it));
    for node in damaged {
        cluster.kill(node);
        let mut log = fs::read(largest_log(node)).unwrap();
        log[length / 2] ^= 1;
        fs::write(largest_log(node), log).unwrap();
    }
    damaged.iter().for_each(|it| cluster.restart(it));
    (cluster, nodes)
}

fn await_status(cluster: &Cluster, words: &str) {
    wait_until(words, || cluster.admin(&["status"]).text().contains(words));
}

#[test]
fn a_member_that_may_have_a_lost_value_is_removed_only_on_request() {
    let (cluster, nodes) = with_a_bad_bit();
    await_status(&cluster, "1 stored value");
    let remove = ["node", "remove", &nodes[2].id, "--accept-loss"];
    cluster.admin(&remove[..3]).fails(1, "the last copy");
    cluster.admin(&remove).ok();
}

#[test]
fn a_read_by_prefix_names_a_lost_value_and_gives_those_around_it() {
    let (cluster, _) = with_a_bad_bit();
    await_status(&cluster, "1 stored value");
    let read = |after: &str| {
        let body = format!(r#"{{"prefixes": [""], "after": "{after}"}}"#);
        let answer = (cluster.curl("demo", 0)).request("POST", "/v1/read", &[], body.as_bytes());
        let text = String::from_utf8_lossy(&answer.body).into_owned();
        (answer.status, text)
    };
    wait_until("the loss to be known", || read("db").1.contains(LOST_VALUE));
    for (after, status, words) in [
        ("", 200, r#""next":"db""#),
        ("db", 503, "junk"),
        ("junk", 200, r#""name":"later""#),
    ] {
        let got = read(after);
        assert!(got.0 == status && got.1.contains(words), "{got:?}");
    }
}

/// It leaves by itself, so no command checks.
#[test]
fn a_revoked_member_that_may_have_a_lost_value_keeps_its_slot() {
    let (cluster, nodes) = with_a_bad_bit();
    await_status(&cluster, "1 stored value");
    cluster.admin(&["node", "minimum", "2"]).ok();
    cluster.admin(&["node", "revoke", &nodes[2].id]).ok();
    for node in 0..2 {
        let curl = cluster.curl("demo", node);
        wait_until("a write", || curl.put("after", "value").status == 200);
    }
    let status = cluster.admin(&["status"]).text();
    assert!(status.contains("may be on no other disk"), "{status}");
    (cluster.admin(&["node", "remove", &nodes[2].id, "--accept-loss"])).ok();
}

/// A known issue. An import replaces no value, and a key with a lost one can't be described.
#[test]
#[should_panic(expected = "the version stays lost")]
fn known_issue_a_keys_lost_version_is_restored_only_under_another_name() {
    let backup = |cluster: &Cluster| cluster.path("b").to_str().unwrap().to_owned();
    // It is stored twice, as the key and as its HMAC key.
    let (cluster, _) = with_a_bad_bit_in(2 * 4096, |cluster| {
        let import = ["keys", "import", "k", "--hmac=-", "--encoding=hex"];
        (cluster.kedge("demo").args(import))
            .feed("1f".repeat(4096).as_bytes())
            .ok();
        cluster.admin(&["backup", "--out", &backup(cluster)]).ok();
    });
    await_status(&cluster, "1 stored value");
    let restore =
        |name| cluster.admin(&["restore", &backup(&cluster), "--app=demo", "--key=k", name]);
    restore("--as=copy").ok();
    assert!(restore("--as=k").code == Some(0), "the version stays lost");
}

fn largest_log(node: &Server) -> std::path::PathBuf {
    let files = fs::read_dir(&node.data).unwrap().map(Result::unwrap);
    let logs = files.filter(|it| it.file_name().to_string_lossy().starts_with("log-"));
    let largest = logs.max_by_key(|it| it.metadata().unwrap().len());
    largest.unwrap().path()
}
