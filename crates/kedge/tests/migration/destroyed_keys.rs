//! A key that release 0.5.0 destroyed, of which it kept nothing.

use std::{fs, process::Command};

use super::{raise, recording, start_all};
use crate::common::{Cluster, KEDGE, Ran, Run, old::Old, wait_until};

const HMAC: &str = "more/hmac";

fn keys(mut command: Command, line: &str, input: &str) -> Ran {
    (command.arg("keys").args(line.split(' '))).feed(input.as_bytes())
}

pub fn record(old: &Old, cluster: &Cluster) {
    let keys = |line| {
        keys(
            old.command(&cluster.manifest.apps["demo"].profile),
            line,
            "m",
        )
    };
    keys("create k").ok();
    fs::write(cluster.path(HMAC), keys("hmac k").ok().trim()).unwrap();
    (old.admin(
        cluster,
        &["app", "quota", "demo", "--min-destroy-wait", "0s"],
    ))
    .ok();
    keys("destroy k --wait 0s").ok();
    wait_until("the wait's end", || {
        keys("destroy k --confirm").code == Some(0)
    });
}

/// A limit: see docs/trust-model.md. The cluster is as it would be if that key had never been made.
#[test]
#[should_panic(expected = "a genuine HMAC is called false")]
fn known_issue_an_import_takes_a_forgotten_keys_numbers() {
    let (mut cluster, _) = recording::stopped("0.5.0-destroyed-key");
    start_all(&mut cluster, KEDGE);
    raise(&cluster);
    let keys = |line: &str, input: &str| keys(cluster.kedge("demo"), line, input);
    let hmac = fs::read_to_string(cluster.path(HMAC)).unwrap();
    let check = || keys(&format!("check-hmac k {hmac}"), "m");
    assert_eq!(check().code, Some(3));
    keys("import k --aes - --encoding hex", &"1f".repeat(32)).ok();
    assert_ne!(check().code, Some(4), "a genuine HMAC is called false");
}
