//! A cluster that any release made must open whole, with the same keys, in every later one.
//!
//! `releases/` has one archive of a `kedge dev` folder for each. Their keys protect nothing.

use std::{collections::BTreeMap, fs};

use crate::common::{
    Cluster, Run,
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
fn the_cluster_of_every_release_opens_whole() {
    let archives: Vec<_> = fs::read_dir(archives())
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    assert!(!archives.is_empty());
    for archive in archives {
        let cluster = open(&archive);
        // `kedge dev` raises the format only where it must migrate, since that ends the way back.
        let format = match archive.file_name().unwrap().to_str().unwrap() {
            "0.6.0.tar.gz" => 6,
            "0.7.0.tar.gz" => 7,
            _ => 8,
        };
        assert_eq!(cluster.status()["format"], format);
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
