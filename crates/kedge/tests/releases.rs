//! A cluster that any release made must open whole, with the same keys, in every later one.
//!
//! `releases/` has one archive of a `kedge dev` folder for each. Their keys protect nothing.

mod common;

use std::{collections::BTreeMap, fs};

use common::{
    Cluster, Curl, Run, Running,
    archive::{archives, open, tar},
    kedge, wait_until,
};
use rustix::process::Signal;
use serde_json::{Value, json};

/// Never change these: the archives hold them.
const SECRETS: [(&str, &[u8]); 4] = [
    ("db/password", b"second\n"),
    ("binary", b"\0\xff\r\n\x80"),
    ("caf%C3%A9/%E9%8D%B5%20+", b"named oddly"),
    ("lasts", b"for decades"),
];

/// What must never change: derived keys, and the names and versions of secrets.
fn facts(cluster: &Cluster, node: usize) -> Value {
    let of_app = |app: &'static str| {
        let curl = cluster.curl(app, node);
        let list = curl.request("GET", "/v1/secrets", &[], b"").json();
        (
            app,
            json!({"key": curl.derive("db/main").json()["key"], "secrets": list["secrets"]}),
        )
    };
    json!(BTreeMap::from(["demo", "other"].map(of_app)))
}

#[test]
fn below_format_3_a_refused_key_leaves_a_record_that_its_release_reads() {
    let cluster = open(&archives().join("0.2.0.tar.gz"));
    let using = br#"{"op": "encrypt", "key": "tenant", "data": ""}"#;
    assert_eq!(
        cluster
            .curl("demo", 0)
            .request("POST", "/v1/use", &[], using)
            .status,
        404
    );
    let node = &cluster.manifest.nodes[0];
    let find = [
        "audit",
        "find",
        "--app",
        "demo",
        "--node",
        &node.id,
        node.data.to_str().unwrap(),
    ];
    // That is a denial's reason, and a use's own record has none.
    wait_until("the record", || {
        cluster
            .admin(&find)
            .text()
            .contains("named keys need format 3")
    });
}

#[test]
fn the_cluster_of_every_release_opens_whole() {
    let archives: Vec<_> = fs::read_dir(archives())
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    assert!(!archives.is_empty());
    for archive in archives {
        let cluster = open(&archive);
        let known: Value =
            serde_json::from_slice(&fs::read(cluster.path("known.json")).unwrap()).unwrap();
        for node in 0..3 {
            assert_eq!(facts(&cluster, node), known);
            let curl = cluster.curl("demo", node);
            for (name, value) in SECRETS {
                assert_eq!(curl.get(name).body, value, "{name}");
            }
            assert_eq!(curl.get("db/password?version=previous").ok(), "first");
            assert_eq!(curl.get("deleted").status, 404);
        }
        let read_only = cluster.curl_with(&cluster.path("dev/apps/reader.pem"), 0);
        assert_eq!(
            (
                read_only.get("binary").status,
                read_only.put("binary", "x").status
            ),
            (200, 403)
        );
        kedge(cluster.path("dev/apps/revoked.toml"))
            .args(["get", "binary"])
            .run()
            .fails(7, "revoked");
        assert_eq!(
            cluster
                .kedge("other")
                .args(["get", "db/password"])
                .run()
                .ok(),
            "another app's"
        );

        let trails: Vec<_> = cluster
            .manifest
            .nodes
            .iter()
            .map(|node| node.data.to_str().unwrap())
            .collect();
        let found = cluster.admin(&[&["audit", "find", "--name", "deleted"], &trails[..]].concat());
        assert!(found.text().contains("delete "), "{}", found.text());

        let versions = known["demo"]["secrets"]
            .as_array()
            .unwrap()
            .iter()
            .map(|secret| secret["version"].as_u64());
        assert!(
            cluster.curl("demo", 0).put("new", "x").json()["version"].as_u64()
                > versions.max().unwrap()
        );
    }
}

#[test]
fn vaults_clients_keep_their_numbers_and_deleted_values_through_the_raise() {
    let cluster = open(&archives().join("0.1.0.tar.gz"));
    let (socket, direct) = (cluster.path("agent"), cluster.curl("demo", 0));
    let mut agent = cluster.kedge("demo");
    agent.args(["agent", "--socket"]).arg(&socket);
    let _agent = Running::start(&mut agent, &cluster.path("agent.log"));
    wait_until("the agent listens", || socket.exists());
    let vault = |method, path: &str, body: Value| {
        let (path, body) = (format!("/v1/secret/{path}"), body.to_string());
        Curl::through(&socket).request(method, &path, &[], body.as_bytes())
    };
    let read = |path: &str| vault("GET", path, json!({})).json()["data"].take();
    let write = |value: &str, cas: u64| {
        let body = json!({"data": {"value": value}, "options": {"cas": cas}});
        vault("POST", "data/db/password", body).json()["data"]["version"].as_u64()
    };

    let second = read("data/db/password")["metadata"]["version"].as_u64();
    let third = write("third", second.unwrap()).unwrap();
    let refused = vault("DELETE", "data/db/password", json!({}));
    assert!(String::from_utf8_lossy(&refused.body).contains("format raise"));
    // What the agent of 0.1.0 does for a delete.
    let gone = direct.put("gone", "kept").json()["version"].take();
    let copy = format!(".vault-deleted/gone/{gone}");
    direct.put(&format!("{copy}?ttl=2592000"), "kept").ok();
    direct.request("DELETE", "/v1/secrets/gone", &[], b"").ok();

    cluster.admin(&["format", "raise"]).ok();
    let undelete = || vault("POST", "undelete/gone", json!({"versions": [gone]}));
    wait_until("the node knows of the raise", || undelete().status == 204);
    assert_eq!(direct.get("gone").ok(), "kept");
    assert_eq!(direct.get(&copy).status, 404);
    assert_eq!(write("fourth", third), Some(third + 1));
    let oldest = read(&format!("data/db/password?version={}", second.unwrap()));
    assert_eq!(oldest["data"], json!({"value": "second\n"}));
    assert_eq!(direct.get("db/password?version=previous").ok(), "third");
}

#[test]
#[ignore = "run once for each release, and commit the archive"]
fn record_this_release() {
    let archive = archives().join(concat!(env!("CARGO_PKG_VERSION"), ".tar.gz"));
    assert!(!archive.exists(), "a release's archive is never replaced");
    let mut cluster = Cluster::start();
    let curl = cluster.curl("demo", 0);
    curl.put("db/password", "first").ok();
    curl.put("deleted", "gone").ok();
    curl.request(
        "DELETE",
        "/v1/secrets/deleted",
        &["Idempotency-Key: once"],
        b"",
    )
    .ok();
    for (name, value) in SECRETS {
        let lifetime = if name == "lasts" {
            "?ttl=4000000000"
        } else {
            ""
        };
        curl.request("PUT", &format!("/v1/secrets/{name}{lifetime}"), &[], value)
            .ok();
    }
    cluster
        .curl("other", 1)
        .put("db/password", "another app's")
        .ok();
    for instance in ["reader", "revoked"] {
        let out = format!("dev/apps/{instance}.toml");
        cluster
            .admin(&[
                "app",
                "issue",
                "demo",
                "--instance",
                instance,
                "--lifetime",
                "10y",
                "--out",
                &out,
            ])
            .ok();
    }
    cluster
        .admin(&["app", "revoke", "demo", "--instance", "revoked"])
        .ok();
    wait_until("every node to agree", || {
        (1..3).all(|node| facts(&cluster, node) == facts(&cluster, 0))
    });
    fs::write(cluster.path("known.json"), facts(&cluster, 0).to_string()).unwrap();
    cluster.dev.stop(Signal::TERM);
    fs::create_dir_all(archives()).unwrap();
    tar(
        &cluster,
        &["-czf"],
        &archive,
        &["known.json", "dev/dev.toml", "dev/cluster", "dev/apps"],
    );
}
