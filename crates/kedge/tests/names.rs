//! Where shares, batches, histories and the audit trail meet. The `model` test mixes them at random.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use crate::common::{Cluster, Curl, Run, Running, wait_until};
use kedge_client::{Client, Profile, Selection};
use serde_json::json;

fn sharing(prefix: &str) -> Cluster {
    let cluster = Cluster::start();
    let share = ["app", "share", "other", prefix, "--with", "demo"];
    cluster.admin(&share).ok();
    cluster
}

fn library(cluster: &Cluster, app: &str) -> Client {
    let profile = Profile::load(&cluster.manifest.apps[app].profile).unwrap();
    Client::from_profile(&profile).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_across_apps_is_of_one_moment() {
    let cluster = sharing("");
    let (demo, other) = (library(&cluster, "demo"), library(&cluster, "other"));
    // Reading these lies between the two apps' parts.
    let filler = (0..500).map(async |number| demo.put(&format!("c/{number}"), "x").await);
    futures_util::future::try_join_all(filler).await.unwrap();
    let is_over = AtomicBool::new(false);
    let write = async {
        for _ in 0..100 {
            demo.put("a", "").await.unwrap();
            other.put("b", "").await.unwrap();
        }
        is_over.store(true, SeqCst);
    };
    let read = async || {
        while !is_over.load(SeqCst) {
            let selection = Selection {
                prefixes: vec!["c/".into()],
                ..Selection::names(["a", "@other/b"])
            };
            let page = demo.read_page(selection).await.unwrap();
            assert!(page.secrets.iter().all(|it| it.version <= page.version));
        }
    };
    tokio::join!(write, read(), read(), read());
}

#[test]
fn a_name_under_a_mount_is_never_the_apps_own() {
    let cluster = Cluster::start();
    for name in ["@other/db/key", "@other0", "@third/key"] {
        cluster.curl("demo", 0).put(name, "demo's").ok();
    }
    let share = ["app", "share", "other", "db/", "--with", "demo"];
    cluster.admin(&share).ok();
    let listed = cluster.kedge("demo").arg("list").run().ok();
    assert_eq!(listed, "@other0\n@third/key\n");
}

#[test]
fn the_audit_search_finds_a_read_through_a_share_that_has_ended() {
    let cluster = sharing("db/");
    cluster.curl("other", 0).put("db/key", "x").ok();
    cluster.curl("demo", 0).get("@other/db/key").ok();
    let stop = ["app", "share", "other", "--with", "demo", "--stop"];
    cluster.admin(&stop).ok();
    let folder = cluster.manifest.nodes[0].data.to_str().unwrap();
    let readers = |app| {
        let find = ["audit", "find", "--json", "--name", "db/key", "--app"];
        let found = cluster.admin(&[&find[..], &[app, folder]].concat()).json();
        let reads = found["found"].as_array().unwrap().iter();
        let reads = reads.filter(|it| it["event"] == "get");
        Vec::from_iter(reads.map(|it| it["app"].clone()))
    };
    wait_until("the record", || readers("other") == ["demo"]);
    assert!(readers("third").is_empty());
}

#[test]
fn a_history_is_read_by_version_and_goes_only_with_a_delete_that_means_it() {
    let cluster = Cluster::start();
    let (mut command, socket) = (cluster.kedge("demo"), cluster.path("agent.sock"));
    command.args(["agent", "--socket"]).arg(&socket);
    let _agent = Running::start(&mut command, &cluster.path("agent.log"));
    let agent = Curl::through(&socket);
    wait_until("the agent", || agent.derive("a").status == 200);
    let vault = |method, path: &str, body: serde_json::Value| {
        let (path, body) = (format!("/v1/secret/{path}"), body.to_string());
        agent.request(method, &path, &[], body.as_bytes()).status
    };
    assert_eq!(vault("POST", "config", json!({"max_versions": 5})), 204);
    let [first, .., last] = ["one", "two", "three"].map(|it| agent.put("db", it).json());
    let get = |put: &serde_json::Value| {
        let version = put["version"].to_string();
        (cluster
            .kedge("demo")
            .args(["get", "db", "--version", &version]))
        .run()
    };
    assert_eq!(get(&first).ok(), "one");

    assert_eq!(vault("DELETE", "data/db", json!({})), 204);
    get(&last).fails(3, "undelete");
    assert_eq!(get(&first).ok(), "one");
    cluster.kedge("demo").args(["delete", "db"]).run().ok();
    assert_eq!(vault("GET", "metadata/db", json!({})), 404);
    get(&first).fails(3, "no secret has this name");
}
