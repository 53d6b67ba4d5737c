//! What each request does, and what each bad one gets.

use std::time::{Duration, Instant};

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::json;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};

use crate::{
    common::{Cluster, wait_until},
    http::plain::{self, HTTP_1, HTTP_2, Headers, Plain, block_on},
};

#[test]
fn each_bad_request_gets_its_error_and_changes_nothing() {
    let cluster = Cluster::start();
    let mut witness = Plain::new(&cluster, "demo", 1);
    witness
        .put_with("kept", &[("Idempotency-Key", "used")], "value")
        .ok();
    let before = witness.list("");

    let long = "x".repeat(1025);
    let derives = [
        "".into(),
        "not json".into(),
        "{}".into(),
        json!({"path": ""}).to_string(),
        json!({"path": long}).to_string(),
        json!({"path": "a", "context": long}).to_string(),
        json!({"path": "a", "length": 15}).to_string(),
        json!({"path": "a", "length": 1025}).to_string(),
        json!({"path": "a", "generation": 1}).to_string(),
        json!({"path": "a", "app": "other"}).to_string(),
    ];
    let names = [
        "",
        "a//b",
        "a/",
        "/a",
        ".",
        "a/../kept",
        "a/%2e%2E/kept",
        "a%00",
        "a%0Ab",
        "%7f",
        "%ff",
        "%zz",
        &long[..513],
    ];
    let queries = [
        ("PUT", "/v1/secrets/kept?ttl=0"),
        ("PUT", "/v1/secrets/kept?ttl=soon"),
        ("PUT", "/v1/secrets/kept?tll=5"),
        ("DELETE", "/v1/secrets/kept?version=1"),
        ("GET", "/v1/secrets/kept?version=-1"),
        ("GET", "/v1/secrets?limit=0"),
        ("GET", "/v1/secrets?limit=20001"),
        ("GET", "/v1/watch?after=now"),
        ("GET", "/v1/watch?after=9007199254740991"),
    ];
    let headers: [(Headers, u16, &str); 7] = [
        (&[("If-Match", "1")], 400, "invalid"),
        (&[("If-Match", "*"), ("If-None-Match", "*")], 400, "invalid"),
        (&[("Idempotency-Key", "")], 400, "invalid"),
        (&[("Idempotency-Key", &long[..256])], 400, "invalid"),
        (
            &[("Idempotency-Key", "used")],
            409,
            "idempotency_key_reused",
        ),
        (&[("If-Match", "\"999\"")], 412, "version_mismatch"),
        (&[("If-None-Match", "*")], 412, "version_mismatch"),
    ];
    for protocol in [HTTP_1, HTTP_2] {
        // An error that leaves a body unread may end an HTTP/1.1 connection.
        let client = || Plain::speaking(&cluster, "demo", 0, protocol);
        for body in &derives {
            client()
                .ask("POST", "/v1/derive", &[], body)
                .fails(400, "invalid");
            let batch = format!(r#"{{"requests": [{{"path": "a"}}, {body}]}}"#);
            client()
                .ask("POST", "/v1/derive/batch", &[], batch)
                .fails(400, "invalid");
        }
        let batch = json!({"requests": vec![json!({"path": "a"}); 1001]});
        client()
            .ask("POST", "/v1/derive/batch", &[], batch.to_string())
            .fails(400, "invalid");
        for name in names {
            client().put(name, "new").fails(400, "invalid");
            client().get(name).fails(400, "invalid");
            client().delete(name, &[]).fails(400, "invalid");
        }
        for (method, target) in queries {
            client().ask(method, target, &[], "").fails(400, "invalid");
        }
        for (headers, status, code) in headers {
            client()
                .put_with("kept", headers, "new")
                .fails(status, code);
            client().delete("kept", headers).fails(status, code);
        }
        client()
            .put("kept", vec![0; 65_537])
            .fails(413, "too_large");
        client()
            .ask("POST", "/v1/derive", &[], vec![b' '; 20_000])
            .fails(413, "too_large");
        client().get("absent").fails(404, "not_found");
        client().delete("absent", &[]).fails(404, "not_found");
        client()
            .ask("GET", "/v2/secrets", &[], "")
            .fails(404, "not_found");
        client()
            .ask("POST", "/v1/secrets/kept", &[], "new")
            .fails(405, "invalid");
    }
    assert_eq!(witness.list("")["secrets"], before["secrets"]);
    assert_eq!(witness.get("kept").ok(), b"value");
}

#[test]
fn a_body_that_is_late_cut_or_endless_stores_nothing() {
    let cluster = Cluster::start();
    let exchange = |headers: &str, body: &[u8], hang_up: bool| {
        let mut stream = plain::raw(&cluster, HTTP_1);
        let head = format!(
            "PUT /v1/secrets/a HTTP/1.1\r\nHost: kedge\r\nConnection: close\r\n{headers}\r\n\r\n"
        );
        block_on(async {
            stream
                .write_all(&[head.as_bytes(), body].concat())
                .await
                .unwrap();
            stream.flush().await.unwrap();
            if hang_up {
                stream.shutdown().await.unwrap();
            }
            let mut answer = Vec::new();
            let _ = stream.read_to_end(&mut answer).await;
            String::from_utf8(answer).unwrap()
        })
    };
    let chunks = format!("1000\r\n{}\r\n", "x".repeat(4096)).repeat(200);
    let cases = [
        ("Content-Length: 10", "half", "HTTP/1.1 503"),
        ("Content-Length: 99999999999", "", "HTTP/1.1 413"),
        (
            "Content-Length: 70000\r\nExpect: 100-continue",
            "",
            "HTTP/1.1 413",
        ),
        ("Transfer-Encoding: chunked", &chunks[..], "HTTP/1.1 413"),
        ("Transfer-Encoding: chunked", "zz\r\n", "HTTP/1.1 400"),
        (
            &format!("Padding: {}", "x".repeat(20_000)),
            "",
            "HTTP/1.1 431",
        ),
    ];
    for (headers, body, expected) in cases {
        let answer = exchange(headers, body.as_bytes(), false);
        assert!(answer.starts_with(expected), "{headers:.40}: {answer}");
    }
    assert!(!exchange("Content-Length: 10", b"half", true).contains(" 200 "));
    let mut client = Plain::new(&cluster, "demo", 1);
    client.get("a").fails(404, "not_found");

    exchange(
        "Transfer-Encoding: chunked",
        b"2\r\nin\r\n5\r\n two \r\n0\r\n\r\n",
        false,
    );
    assert_eq!(client.get("a").ok(), b"in two ");
}

#[test]
fn curl_gets_the_error_for_a_body_that_is_not_read() {
    let cluster = Cluster::start();
    let (curl, value) = (cluster.curl("demo", 0), "x".repeat(300_000));
    for _ in 0..20 {
        assert_eq!(curl.put("a", &value).status, 413);
        assert_eq!(curl.put("a//b", &value[..65_536]).status, 400);
    }
}

#[test]
fn odd_names_and_values_come_back_as_they_were_sent() {
    let cluster = Cluster::start();
    let (mut writer, mut reader) = (
        Plain::new(&cluster, "demo", 0),
        Plain::speaking(&cluster, "demo", 2, HTTP_2),
    );
    let longest = "é".repeat(256);
    let mut names = [
        " a ",
        "a b",
        "a+b",
        "a%20b",
        "100%",
        "a?b#c&d=e",
        "caf\u{e9}",
        "cafe\u{301}",
        "鍵/🔑",
        "...",
        "a/.b",
        "a\\b",
        "\"<q>\"",
        "A",
        "a",
        &longest,
    ];
    let values: [&[u8]; 4] = [b"", b"line\r\n", b"\0\xff\xfe", &[7; 65_536]];
    let encode = |name: &str| utf8_percent_encode(name, NON_ALPHANUMERIC).to_string();
    for (name, value) in names.iter().zip(values.iter().cycle()) {
        writer
            .put_with(
                &encode(name),
                &[("Content-Type", "application/json"), ("If-None-Match", "*")],
                value,
            )
            .ok();
    }
    for (name, value) in names.iter().zip(values.iter().cycle()) {
        assert_eq!(
            reader
                .get(&encode(name).replace("%2F", "/").replace("%2B", "+"))
                .ok(),
            *value,
            "{name}"
        );
    }
    let head = reader.ask("HEAD", "/v1/secrets/a%20b", &[], "");
    assert_eq!(
        (head.ok(), &head.headers["content-length"]),
        (&b""[..], &6.into())
    );

    let (mut listed, mut after) = (Vec::new(), Some(String::new()));
    while let Some(name) = after {
        let page = reader.list(&format!("limit=1&after={}", encode(&name)));
        listed.push(page["secrets"][0]["name"].as_str().unwrap().to_owned());
        after = page["next"].as_str().map(String::from);
    }
    names.sort_unstable();
    assert_eq!(listed, names);
    assert_eq!(
        reader.list("prefix=a%2B")["secrets"]
            .as_array()
            .unwrap()
            .len(),
        1
    );
}

#[test]
fn a_batch_gives_each_key_as_it_would_come_alone() {
    let cluster = Cluster::start();
    let mut requests = vec![
        json!({"path": "a:b"}),
        json!({"path": "a", "context": "b"}),
        json!({"path": "ab"}),
        json!({"path": "ab", "length": 33}),
        json!({"path": "鍵", "length": 1024}),
    ];
    let mut alone = Plain::new(&cluster, "demo", 0);
    let keys: Vec<_> = requests
        .iter()
        .map(|it| alone.ask("POST", "/v1/derive", &[], it.to_string()).json())
        .collect();
    let starts: std::collections::BTreeSet<_> = keys
        .iter()
        .map(|key| &key["key"].as_str().unwrap()[..16])
        .collect();
    assert_eq!(starts.len(), keys.len());

    requests.resize(1000, requests[4].clone());
    let body = json!({"requests": requests}).to_string();
    let batch = Plain::speaking(&cluster, "demo", 1, HTTP_2)
        .ask("POST", "/v1/derive/batch", &[], body)
        .json();
    assert_eq!(batch["keys"].as_array().unwrap()[..5], keys);
    assert_eq!(batch["keys"][999], keys[4]);
}

#[test]
fn conditions_retries_and_the_previous_value_hold_across_nodes() {
    let cluster = Cluster::start();
    let [mut a, mut b, mut c] = [0, 1, 2].map(|node| Plain::new(&cluster, "demo", node));
    a.put_with("s", &[("If-Match", "*")], "none")
        .fails(412, "version_mismatch");
    let first = a.put_with("s", &[("If-None-Match", "*")], "one");
    b.get("s?version=previous").fails(404, "not_found");

    let swap = [("If-Match", &first.tag()[..]), ("Idempotency-Key", "swap")];
    let second = b.put_with("s", &swap, "two");
    assert_eq!(c.put_with("s", &swap, "two").version(), second.version());
    c.put_with("s", &swap[..1], "two")
        .fails(412, "version_mismatch");
    assert_eq!(a.get("s").tag(), second.tag());
    assert_eq!(a.get("s?version=previous").ok(), b"one");
    assert_eq!(
        c.get(&format!("s?version={}", first.version())).ok(),
        b"one"
    );
    assert_eq!(
        c.ask(
            "GET",
            "/v1/secrets/s",
            &[("If-None-Match", &second.tag())],
            ""
        )
        .status,
        304
    );

    let third = c.put("s", "three");
    assert_eq!(a.put_with("s", &swap, "two").version(), second.version());
    assert_eq!(b.get("s").ok(), b"three");
    let at = |version: u64| format!("s?version={version}");
    assert_eq!(b.get(&at(first.version())).ok(), b"one");
    b.get(&at(third.version() + 1)).fails(404, "not_found");
    Plain::new(&cluster, "other", 0)
        .put_with("s", &swap[1..], "its own")
        .ok();

    let remove = [
        ("If-Match", &third.tag()[..]),
        ("Idempotency-Key", "remove"),
    ];
    let deleted = a.delete("s", &remove).version();
    b.get("s").fails(404, "not_found");
    b.get("s?version=previous").fails(404, "not_found");
    let again = b.put("s", "four").version();
    assert_eq!(c.delete("s", &remove).version(), deleted);
    assert_eq!(c.get("s").ok(), b"four");
    assert!(
        [
            first.version(),
            second.version(),
            third.version(),
            deleted,
            again
        ]
        .is_sorted_by(|a, b| a < b)
    );
}

#[test]
fn of_rival_swaps_exactly_one_wins() {
    let cluster = Cluster::start();
    let tag = Plain::new(&cluster, "demo", 0).put("s", "start").tag();
    let clients = (0..12).map(|rival| Plain::new(&cluster, "demo", rival % 3));
    let mut statuses: Vec<_> = std::thread::scope(|scope| {
        let headers = [("If-Match", &tag[..])];
        let rivals: Vec<_> = clients
            .map(|mut client| scope.spawn(move || client.put_with("s", &headers, "mine").status))
            .collect();
        rivals
            .into_iter()
            .map(|rival| rival.join().unwrap())
            .collect()
    });
    statuses.sort_unstable();
    assert_eq!(statuses, [[200].as_slice(), &[412; 11]].concat());
}

#[test]
fn a_lifetime_ends_no_sooner_than_asked_unless_a_write_removes_it() {
    let cluster = Cluster::start();
    let (mut writer, mut reader) = (
        Plain::new(&cluster, "demo", 0),
        Plain::new(&cluster, "demo", 1),
    );
    writer.put("renewed?ttl=2", "brief").ok();
    writer.put("renewed", "lasting").ok();
    let start = Instant::now();
    writer.put("brief?ttl=4", "brief").ok();
    wait_until("the lifetime to end", || reader.get("brief").status == 404);
    assert!(
        start.elapsed() >= Duration::from_secs(4),
        "{:?}",
        start.elapsed()
    );
    assert_eq!(reader.get("renewed").ok(), b"lasting");
    assert_eq!(reader.list("")["secrets"].as_array().unwrap().len(), 1);
}

#[test]
fn a_quota_refuses_the_write_that_would_pass_it() {
    let cluster = Cluster::start();
    cluster
        .admin(&["app", "quota", "demo", "--max-secrets", "1"])
        .ok();
    let mut client = Plain::new(&cluster, "demo", 0);
    client.put("a", "1").ok();
    client.put("b", "2").fails(429, "quota_exceeded");
    client.put("a", "3").ok();
    client.delete("a", &[]).ok();
    client.put("b", "4").ok();
}
