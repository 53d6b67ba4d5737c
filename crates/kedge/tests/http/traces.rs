//! Requests' ids, and where their time went.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::{
    audit::audit,
    common::{Cluster, Run, Running, archive, old::Old, wait_for, wait_until},
    plain::{Answer, HTTP_1, HTTP_2, Plain},
};

const TRACE_ID: &str = "4bf92f3577b34da6a3ce929d0e0e4736";

fn timing(answer: &Answer) -> BTreeMap<String, f64> {
    let each = answer.headers["server-timing"]
        .to_str()
        .unwrap()
        .split(", ");
    let each = each.map(|it| it.split_once(";dur=").unwrap());
    each.map(|(name, ms)| (name.into(), ms.parse().unwrap()))
        .collect()
}

/// The event, result and id of each, once there are so many.
fn records(cluster: &Cluster, filter: [&str; 2], count: usize) -> Value {
    wait_for("the records", || {
        let report = audit(cluster, &["find", filter[0], filter[1]]).json();
        let brief = |it: &Value| json!([it["event"], it["result"], it["request_id"]]);
        let found = report["found"]
            .as_array()?
            .iter()
            .filter(|it| it["from_block"] == false);
        let mut found = Vec::from_iter(found.map(brief));
        found.sort_by_key(Value::to_string);
        (found.len() >= count).then(|| found.into())
    })
}

#[test]
fn an_id_comes_back_in_the_answer_and_is_in_its_own_records_alone() {
    let cluster = Cluster::start();
    let (odd, parent) = (
        r#"a "b" \n %0a <c>"#,
        format!("00-{TRACE_ID}-00f067aa0ba902b7-01"),
    );
    for (node, protocol) in [HTTP_1, HTTP_2, HTTP_1].into_iter().enumerate() {
        let (mut client, name) = (
            Plain::speaking(&cluster, "demo", node, protocol),
            node.to_string(),
        );
        let path = format!("/v1/secrets/{name}");
        let missing = client.ask("GET", &path, &[("traceparent", &parent)], "");
        assert_eq!(missing.headers["x-request-id"], parent);
        let put = client.put_with(
            &name,
            &[("X-Request-ID", odd), ("traceparent", &parent)],
            "v",
        );
        assert_eq!(put.headers["x-request-id"], odd);
        let spent = timing(&put);
        assert!(
            spent["quorum"] + spent["commit"] <= spent["total"],
            "{spent:?}"
        );
        let derived = client.ask(
            "POST",
            "/v1/derive",
            &[("X-Request-Id", "d")],
            r#"{"path": "k"}"#,
        );
        assert!(timing(&derived).contains_key("quorum"));
        assert_eq!(derived.json(), client.derive("k").json());
        for unusable in ["é", &"x".repeat(129)] {
            let answer = client.ask("GET", &path, &[("X-Request-Id", unusable)], "");
            assert!(answer.status == 200 && !answer.headers.contains_key("x-request-id"));
        }
        assert_eq!(
            records(&cluster, ["--name", &name], 4),
            json!([
                ["get", "not_found", parent],
                ["get", "ok", null],
                ["get", "ok", null],
                ["put", "ok", odd]
            ])
        );
    }
    let missing = json!(["get", "not_found", parent]);
    assert_eq!(
        records(&cluster, ["--request-id", TRACE_ID], 3),
        json!([missing, missing, missing])
    );
    let exported = cluster.admin(&["audit", "export"]).ok();
    assert_eq!(exported.matches(&json!(odd).to_string()).count(), 3);
}

#[test]
fn the_command_and_the_agent_pass_an_id_on() {
    let cluster = Cluster::start();
    (cluster
        .kedge("demo")
        .args(["put", "a", "--request-id", "job"]))
    .feed(b"{}")
    .ok();
    let (mut command, socket) = (cluster.kedge("demo"), cluster.path("agent.sock"));
    command.args(["agent", "--socket"]).arg(&socket);
    let _agent = Running::start(&mut command, &cluster.path("agent.log"));
    wait_until("the agent", || {
        std::os::unix::net::UnixStream::connect(&socket).is_ok()
    });
    let mut agent = Plain::through(&socket);
    let answer = agent.ask("GET", "/v1/secrets/a", &[("X-Request-Id", "page")], "");
    assert!(answer.headers["x-request-id"] == "page" && timing(&answer)["total"] > 0.0);
    let vault = crate::common::Curl::through(&socket);
    vault
        .request("GET", "/v1/secret/data/a", &["X-Request-Id: vault"], b"")
        .ok();
    for (event, id) in [("put", "job"), ("get", "page"), ("get", "vault")] {
        assert_eq!(
            records(&cluster, ["--request-id", id], 1)[0],
            json!([event, "ok", id])
        );
    }
}

#[test]
fn until_the_format_is_raised_a_request_with_an_id_leaves_a_trail_that_the_old_release_verifies() {
    let cluster = archive::open(&archive::archives().join("0.4.0.tar.gz"));
    let answer =
        Plain::new(&cluster, "demo", 0).put_with("traced", &[("X-Request-Id", "early")], "v");
    assert_eq!(answer.headers["x-request-id"], "early");
    assert_eq!(
        records(&cluster, ["--name", "traced"], 1),
        json!([["put", "ok", null]])
    );
    let folder = cluster.manifest.nodes[0].data.to_str().unwrap();
    let find = ["--json", "audit", "find", "--name", "traced", folder];
    let found = Old::of_format(4).admin(&cluster, &find);
    assert!(
        found.json()["matches"] == 1 && !found.text().contains("damaged"),
        "{}",
        found.text()
    );
}

#[test]
fn the_library_sends_no_id_to_nodes_of_the_old_release() {
    let cluster = Cluster::of_release(&Old::of_format(4).executable);
    let mut command = crate::common::kedge(&cluster.manifest.apps["demo"].profile);
    command
        .args(["put", "a", "--request-id", "job"])
        .feed(b"v")
        .ok();
}
