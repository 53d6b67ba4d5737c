//! Requests' ids, and where their time went.

use std::{
    collections::BTreeMap,
    io::{BufRead as _, BufReader, Write as _},
    process::Stdio,
    time::Duration,
};

use bytes::Bytes;
use http_body_util::Full;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use super::framing::over_http_2;
use crate::{
    common::{Cluster, Run, Running, wait_for, wait_until},
    http::{
        audit::audit,
        plain::{self, Answer, HTTP_1, HTTP_2, Plain},
    },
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
        for unusable in ["a\tb", &"x".repeat(129)] {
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
    assert_eq!(exported.matches(r#""event":"put""#).count(), 3);
}

#[test]
fn derives_that_wait_together_each_keep_their_own_id() {
    let cluster = Cluster::start();
    (cluster.admin(&["app", "role", "demo", "job", "--derive", "open/"])).ok();
    (cluster.admin(&["app", "issue", "demo", "--role", "job", "--out", "job.toml"])).ok();
    let config = plain::tls_config(&cluster, Some(&cluster.path("job.pem")), HTTP_2);
    let sender = over_http_2(plain::handshake(plain::address(&cluster, 0), config).unwrap());
    let id_of = |number: usize| (!number.is_multiple_of(3)).then(|| format!("id-{number}"));
    let ask = |number: usize| {
        let (path, status) = [("open/k", 200), ("shut", 403)][number % 2];
        let mut request = hyper::Request::post("https://kedge/v1/derive");
        if let Some(id) = id_of(number) {
            request = request.header("x-request-id", id);
        }
        let body = Full::new(Bytes::from(json!({"path": path}).to_string()));
        let response = sender.clone().send_request(request.body(body).unwrap());
        async move {
            let response = response.await.unwrap();
            let header = |name| Some(response.headers().get(name)?.to_str().unwrap());
            assert_eq!(
                (response.status().as_u16(), header("x-request-id")),
                (status, id_of(number).as_deref())
            );
            assert_eq!(
                header("server-timing").map(|it| it.contains("quorum")),
                id_of(number).map(|_| true)
            );
        }
    };
    plain::block_on(async { JoinSet::from_iter((0..60).map(ask)).join_all().await });
    let denial = |number| json!(["derive", "forbidden", id_of(number)]);
    let mut denials = Vec::from_iter((1..60).step_by(2).map(denial));
    denials.sort_by_key(Value::to_string);
    assert_eq!(records(&cluster, ["--name", "shut"], 30), json!(denials));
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
    let derived = agent.ask(
        "POST",
        "/v1/derive",
        &[("X-Request-Id", "key")],
        r#"{"path": "k"}"#,
    );
    assert!(derived.status == 200 && derived.headers["x-request-id"] == "key");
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
fn a_slow_request_is_logged_with_what_it_waited_for_even_without_an_id() {
    let cluster = Cluster::start();
    let (pem, url) = (
        &cluster.manifest.apps["demo"].pem,
        &cluster.manifest.nodes[0].url,
    );
    for header in ["X-Request-Id: upload", "Accept: */*"] {
        let mut curl = std::process::Command::new("curl");
        curl.args([
            "-sfv",
            "--http1.1",
            "--noproxy",
            "*",
            "-T",
            "-",
            "-H",
            header,
            "--expect100-timeout",
            "30",
        ]);
        curl.arg("--cacert")
            .arg(&cluster.manifest.ca)
            .arg("--cert")
            .arg(pem);
        curl.arg(format!("{url}/v1/secrets/a"))
            .stdin(Stdio::piped())
            .stderr(Stdio::piped());
        let mut curl = curl.spawn().unwrap();
        let mut lines = BufReader::new(curl.stderr.take().unwrap()).lines();
        assert!(lines.any(|it| it.unwrap().contains("100 Continue")));
        std::thread::sleep(Duration::from_millis(700));
        curl.stdin.take().unwrap().write_all(b"value").unwrap();
        assert!(curl.wait().unwrap().success());
    }
    let slow = |app| cluster.admin(&["app", "slow", app, "--json"]).json()["requests"].take();
    let brief = |it: &Value| {
        json!([
            it["kind"],
            it["result"],
            it["request_id"],
            it["phases"]["body"].as_f64() >= Some(700.0)
        ])
    };
    assert_eq!(
        Value::from_iter(
            slow("demo")
                .as_array()
                .unwrap()
                .iter()
                .filter(|it| it["kind"] != "lease")
                .map(brief)
        ),
        json!([["write", "ok", "upload", true], ["write", "ok", null, true]])
    );
    assert_eq!(slow("other"), json!([]));
    cluster
        .admin(&["app", "slow", "nope"])
        .fails(1, "no app nope");
}

#[test]
fn usage_has_each_apps_data_rates_and_refusals_and_names_a_silent_node() {
    let mut cluster = Cluster::start();
    (cluster.admin(&["app", "quota", "demo", "--max-secrets", "1"])).ok();
    (cluster.admin(&["app", "rates", "demo", "--reads", "2"])).ok();
    let mut clients = [0, 1].map(|node| Plain::new(&cluster, "demo", node));
    clients[0].put("a", "12345").ok();
    let mut overloaded = 0;
    for client in &mut clients {
        assert_ne!(client.put("b", "v").status, 200);
        overloaded += (0..30).filter(|_| client.get("a").status == 429).count();
    }
    let usage = |cluster: &Cluster| cluster.admin(&["app", "usage", "--json"]);
    let apps = wait_for("the next review", || {
        clients[0].derive("k").ok();
        let apps = usage(&cluster).json()["apps"].take();
        let refusals = json!({"overloaded": overloaded, "quota_exceeded": 2});
        (apps["demo"]["refusals"] == refusals && apps["demo"]["derives"]["used"] != 0)
            .then_some(apps)
    });
    assert!(overloaded > 0 && apps["demo"]["reads"]["limit"] == 2);
    assert_eq!(apps["demo"]["secrets"], json!({"used": 1, "limit": 1}));
    assert_eq!(
        [
            &apps["demo"]["bytes"]["used"],
            &apps["other"]["derives"]["used"]
        ],
        [5, 0]
    );

    let node = cluster.manifest.nodes[2].clone();
    cluster.kill(&node);
    let partial = usage(&cluster);
    partial.fails(5, &node.id);
    assert_eq!(
        partial.json()["apps"]["demo"]["refusals"],
        apps["demo"]["refusals"]
    );
}
