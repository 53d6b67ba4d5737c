//! `kedge audit unused`, on real processes.

use crate::common::{Cluster, Run, wait_for};
use serde_json::{Value, json};

#[test]
fn a_secret_is_unused_unless_someone_got_its_value_and_a_doubtful_trail_says_so() {
    let cluster = Cluster::start();
    let run = |app, line: &str| cluster.kedge(app).args(line.split(' ')).feed(b"v");
    let admin = |line: &str| cluster.admin(&Vec::from_iter(line.split(' ')));
    for name in ["got", "idle", "many", "shared"] {
        run("demo", &format!("put {name}")).ok();
    }
    admin("app share demo shared --with other").ok();
    for line in ["get got", "read many", "list", "history idle"] {
        run("demo", line).ok();
    }
    for line in ["put idle", "get idle", "get @demo/shared"] {
        run("other", line).ok();
    }
    run("other", "get @demo/idle").fails(7, "");
    let trail = wait_for("every read's record", || {
        Some(admin("audit export").ok()).filter(|it| {
            let has = |name: &&str| it.contains(&format!(r#""name":"{name}""#));
            let reads = |name| {
                it.lines()
                    .any(|it| it.contains(r#""get""#) && it.contains(name))
            };
            ["@demo/idle", "@demo/shared"].iter().all(has) && reads("got") && reads("many")
        })
    });
    run("demo", "put later").ok();
    let unused = |more: &str, since: &str| {
        let mut command = crate::common::kedge(&cluster.manifest.admin);
        command.args([
            "--json", "audit", "unused", "--app", "demo", "--since", since, "-",
        ]);
        let ran = command.feed(format!("\u{feff}{more}\r\n{trail}").as_bytes());
        let unused = ran.json()["unused"].take();
        let brief = |it: &Value| json!([it["name"], it["last_read"]]);
        json!([
            ran.code,
            Value::from_iter(unused.as_array().unwrap().iter().map(brief))
        ])
    };
    let then = "2020-01-01T00:00:00Z";
    let old = json!({"time": then, "event": "get", "app": "demo", "name": "idle", "result": "ok", "from_block": false});
    assert_eq!(unused("", "30d"), json!([1, [["idle", null]]]));
    assert_eq!(
        unused(&old.to_string(), "30d"),
        json!([0, [["idle", then]]])
    );
    assert_eq!(unused(&old.to_string(), then), json!([0, []]));
    assert_eq!(
        unused(&old.to_string().replace('T', " "), then),
        json!([0, []])
    );
    assert_eq!(
        unused(&old.to_string().replace('Z', "+02:00"), "30d"),
        json!([0, [["idle", "2019-12-31T22:00:00Z"]]])
    );
    assert_eq!(unused("", "2100-01-01T00:00:00Z")[0], 1);
    for doubt in [
        &old.to_string().replace('Z', " CET"),
        r#"{"event": "gap"}"#,
        concat!(
            r#"{"event": "silent", "node": "a", "time": "2099-01-01T00:00:00Z"}"#,
            "\n",
            r#"{"event": "list", "node": "a", "time": "2099-01-02T00:00:00Z"}"#,
        ),
        r#"{"event": "get", "na"#,
    ] {
        assert_eq!(unused(&format!("{old}\n{doubt}"), "30d")[0], 1);
    }
}

/// The node may have answered a read in its last second, and no record can say otherwise.
#[test]
fn a_killed_nodes_last_reads_raise_a_doubt() {
    let mut cluster = Cluster::start();
    cluster.curl("demo", 0).put("name", "value").ok();
    let node = cluster.manifest.nodes[0].clone();
    // A write may be exported as a copy, which does not show how far the trail reaches.
    cluster.curl("demo", 0).get("missing");
    wait_for("the read's record", || {
        Some(cluster.admin(&["audit", "export"]).ok())
            .filter(|it| it.contains(r#""name":"missing""#))
    });
    wait_for("the registry to have its head", || {
        let verified = cluster.admin(&["audit", "verify", ".", "--node", &node.id]);
        verified.text().contains("cut off").then_some(())
    });
    cluster.kill(&node);
    cluster.restart(&node);
    cluster.await_safe();
    let trail = wait_for("its next chain", || {
        Some(cluster.admin(&["audit", "export"]).text())
            .filter(|it| it.contains(r#""event":"unclosed""#))
    });
    let verify = [
        "audit",
        "verify",
        node.data.to_str().unwrap(),
        "--node",
        &node.id,
    ];
    for command in [&verify[..], &["audit", "export"]] {
        for (since, code) in [("1h", 3), ("0s", 0)] {
            // A running node's files can be a batch behind the registry's head.
            let ran = wait_for("a verdict", || {
                Some(cluster.admin(&[command, &["--since", since]].concat()))
                    .filter(|it| it.code != Some(1))
            });
            assert_eq!(ran.code, Some(code), "{}", ran.text());
        }
    }
    let first = json!({"time": "2020-01-01T00:00:00Z", "event": "list", "from_block": false});
    let unused = crate::common::kedge(&cluster.manifest.admin)
        .args("--json audit unused --app demo --since 30d -".split(' '))
        .feed(format!("{first}\n{trail}").as_bytes())
        .text();
    let unused: serde_json::Value = serde_json::from_str(&unused).unwrap();
    assert_eq!(unused["killed"], json!([node.id]));
    assert_eq!(unused["unused"][0]["name"], "name");
    assert_ne!(unused["to"], first["time"]);
    assert!(unused["whole"] == false, "it calls the trail whole");
}
