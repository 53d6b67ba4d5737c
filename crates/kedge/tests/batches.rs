//! Writes of several secrets, on real processes.

use std::collections::BTreeSet;

use crate::common::{Cluster, Run};
use kedge_client::{Client, Code, Part, Profile, Selection};
use kedge_core::query::Query;
use serde_json::{Value, json};

fn client(cluster: &Cluster) -> Client {
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    Client::from_profile(&profile).unwrap()
}

#[test]
fn over_http_all_parts_apply_once_or_none_does() {
    let cluster = Cluster::start();
    (cluster.admin(&["app", "quota", "demo", "--max-secrets", "2"])).ok();
    let curl = cluster.curl("demo", 0);
    let write = |headers: &[&str], writes: Value| {
        let body = json!({"writes": writes}).to_string();
        curl.request("POST", "/v1/write", headers, body.as_bytes())
    };
    let put = |name: &str| json!({"name": name, "value": "bmV3"});
    let listed = || curl.request("GET", "/v1/secrets", &[], b"").json()["secrets"].clone();

    let pair = json!([put("a"), put("b")]);
    let first = write(&["Idempotency-Key: k"], pair.clone()).json();
    assert_eq!(write(&["Idempotency-Key: k"], pair.clone()).json(), first);
    assert_eq!(first["version"], first["writes"][1]["version"]);
    assert_eq!(write(&["If-None-Match: *"], pair).status, 400);
    let large = |name: usize| json!({"name": name.to_string(), "value": "AAAA".repeat(21_000)});
    for (status, rest) in [
        (
            412,
            vec![json!({"name": "b", "value": "", "if_absent": true})],
        ),
        (
            412,
            vec![json!({"name": "c", "delete": true, "if_version": 1})],
        ),
        (curl.put("c", "over the quota").status, vec![put("c")]),
        (400, vec![put("a")]),
        (400, vec![json!({"name": "b"})]),
        (400, vec![json!({"name": "b", "value": "", "delete": true})]),
        (400, vec![json!({"name": "b", "delete": true, "ttl": 5})]),
        (413, (0..100).map(|it| put(&it.to_string())).collect()),
        (413, (0..17).map(large).collect()),
    ] {
        let answer = write(&[], [vec![put("a")], rest].concat().into());
        assert_eq!(
            answer.status,
            status,
            "{}",
            String::from_utf8_lossy(&answer.body)
        );
        assert_eq!(listed(), first["writes"]);
    }

    // A later delete makes room for an earlier put.
    let delete = |name| json!({"name": name, "delete": true});
    let moved = write(&[], json!([put("c"), delete("none"), delete("a")])).json();
    let last = moved["version"].as_u64().unwrap();
    let versions = [0, 1, 2].map(|it| moved["writes"][it]["version"].as_u64());
    assert_eq!(versions, [Some(last - 1), None, Some(last)]);
    assert_eq!(listed(), json!([first["writes"][1], moved["writes"][0]]));
}

#[tokio::test]
async fn a_read_that_batches_have_overtaken_is_told_to_start_again() {
    let cluster = Cluster::start();
    let (client, curl) = (client(&cluster), cluster.curl("demo", 0));
    let mut versions = vec![client.put("before", "x").await.unwrap().version];
    for batch in 0..2 {
        let parts = (0..16).map(|it| Part::put(&format!("{batch}/{it}"), vec![0; 65_536]));
        versions.push(client.write_all(parts.collect()).await.unwrap().version);
    }
    let status_after = |version| {
        let body = json!({"prefixes": [""], "batched_after": version}).to_string();
        curl.request("POST", "/v1/read", &[], body.as_bytes())
            .status
    };
    assert_eq!(
        Vec::from_iter(versions.into_iter().map(status_after)),
        [410, 200, 200]
    );
}

#[test]
fn the_command_writes_files_or_json_and_names_the_condition_that_failed() {
    let cluster = Cluster::start();
    let file = cluster.path("value");
    std::fs::write(&file, "one\r\n").unwrap();
    let kedge = |line: &str, input: &str| {
        let words = line
            .split(' ')
            .map(|it| it.replace("FILE", file.to_str().unwrap()));
        cluster.kedge("demo").args(words).feed(input.as_bytes())
    };
    kedge("write --put cert FILE --put key - --if-absent key", "two").ok();
    kedge("write --delete cert --put key FILE --if-absent key", "")
        .fails(4, "\"key\": the secret is at version");
    kedge("write --delete cert --if-absent key", "").fails(1, "one condition");
    kedge("write --delete cert --put key -", "").fails(1, "empty");
    assert_eq!(kedge("get cert --json", "").json()["value"], "b25lDQo=");
    let json = "\u{feff}{\"writes\": [{\"name\": \"cert\", \"delete\": true}]}\r\n";
    kedge("write -", json).ok();
    assert_eq!(kedge("list", "").ok().trim(), "key");
}

#[tokio::test]
async fn a_watchs_reply_has_all_of_a_batch() {
    let cluster = Cluster::start();
    let client = client(&cluster);
    let start = client.put("before", "x").await.unwrap().version;
    let parts = Vec::from_iter((0..100).map(|it| Part::put(&format!("{it:0500}"), "x")));
    let mut watch = client.watch("", Some(start)).await.unwrap();
    let last = client.write_all(parts).await.unwrap().version;
    let mut sizes = Vec::new();
    while watch.version() < last {
        sizes.push(watch.next().await.unwrap().changes.len());
    }
    sizes.retain(|it| *it > 0);
    assert_eq!(sizes, [100]);
}

#[tokio::test]
async fn a_read_of_several_pages_shows_no_batch_in_part() {
    let cluster = Cluster::start();
    let client = client(&cluster);
    for filler in 0..40 {
        let name = format!("m{filler}");
        client.put(&name, vec![0; 60_000]).await.unwrap();
    }
    // Each round also moves one name from the first page to the last, or back.
    let write = async |round: usize| {
        let [old, new] = [round, round + 1].map(|it| format!("{}{it}", ["b", "y"][it % 2]));
        let puts = ["a", "z", &new].map(|it| Part::put(it, round.to_string()));
        let parts = [&puts[..], &[Part::delete(&old)]].concat();
        match client.write_all(parts).await {
            Err(error) => assert_eq!(error.code, Code::Overloaded),
            Ok(written) => assert!(written.parts.of(0).is_some()),
        }
    };
    write(0).await;
    let writes = async {
        for round in 1.. {
            write(round).await;
        }
    };
    let reads = async {
        let mut rounds = BTreeSet::new();
        while rounds.len() < 20 {
            let read = client.read(Selection::prefix("")).await.unwrap();
            assert_eq!((read.secrets.len(), read.missing.len()), (43, 0));
            let batched = read
                .secrets
                .into_iter()
                .filter(|it| !it.name.starts_with('m'));
            let values = BTreeSet::from_iter(batched.map(|it| it.value));
            assert_eq!(values.len(), 1, "{values:?}");
            rounds.extend(values);
        }
    };
    tokio::select! {
        () = writes => unreachable!(),
        () = reads => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_ends_although_over_a_page_of_it_is_rewritten_after_each_answer() {
    let cluster = Cluster::start();
    let (writer, reader) = (client(&cluster), client(&cluster));
    let turns = std::sync::atomic::AtomicU8::new(0);
    let rewrite = move || {
        let turn = turns.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        for half in 0..2 {
            let put = |it| Part::put(&format!("{it}-{half}"), vec![turn; 60_000]);
            let write = || {
                tokio::runtime::Handle::current()
                    .block_on(writer.write_all((0..10).map(put).collect()))
            };
            crate::common::wait_until("the write", || tokio::task::block_in_place(write).is_ok());
        }
    };
    rewrite();
    reader.observe(move |it| {
        if let kedge_client::Sighting::Reached("0-0" | "9-1", _) = it {
            rewrite();
        }
    });
    let read = reader.read(Selection::prefix("")).await.unwrap().secrets;
    assert_eq!(read.len(), 20);
    assert!(read.iter().all(|it| it.value == read[0].value));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reads_last_steps_tell_of_what_has_been_erased() {
    let cluster = Cluster::start();
    let (client, all) = (client(&cluster), || Selection::prefix(""));
    let first = client.put("other", "").await.unwrap().version;
    let last = client.put("gone", "").await.unwrap().version;
    client.delete("gone").await.unwrap();
    let parts = vec![Part::delete("gone"), Part::put("new", "")];
    client.write_all(parts).await.unwrap();
    let batched = client.page_of(Query::Batched(all(), last)).await.unwrap();
    assert_eq!(batched.missing, ["gone"]);
    let changed = client.page_of(Query::Changed(all(), (first, last))).await;
    assert!(changed.unwrap().version > last);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_reader_sees_half_of_a_pair_that_a_rollback_or_a_restore_puts_back() {
    const PAIRS: usize = 300;
    let cluster = Cluster::start();
    let client = client(&cluster);
    let write_all = async |value: &'static str| {
        // With it, a cut after every 100 names would part a pair.
        client.put("tls/!odd", value).await.unwrap();
        let pair = |it| ["crt", "key"].map(|end| Part::put(&format!("tls/{it}.{end}"), value));
        for parts in Vec::from_iter((0..PAIRS).flat_map(pair)).chunks(100) {
            client.write_all(parts.into()).await.unwrap();
        }
    };
    let now = || {
        cluster.curl("demo", 0).put("clock", "tick").ok();
        let history = cluster
            .kedge("demo")
            .args(["history", "clock", "--json"])
            .run();
        history.json()["versions"][0]["written"].as_u64().unwrap()
    };
    write_all("good").await;
    let (time, backup) = (now(), cluster.path("backup"));
    let backup = backup.to_str().unwrap();
    cluster.admin(&["backup", "--out", backup]).ok();
    crate::common::wait_until("a later second", || now() > time + 1);

    let (mut rollback, mut restore) = (
        cluster.kedge("demo"),
        crate::common::kedge(&cluster.manifest.admin),
    );
    rollback.args(["rollback", "tls/", "--yes", "--to", &time.to_string()]);
    restore.args(["restore", backup, "--app", "demo", "--prefix", "tls/"]);
    for mut command in [rollback, restore] {
        write_all("bad").await;
        let running = std::thread::spawn(move || command.run().ok());
        loop {
            let has_ended = running.is_finished();
            let read = kedge_client::patiently(|| client.read(Selection::prefix("tls/")));
            let secrets = read.await.unwrap().secrets;
            assert_eq!(secrets.len(), 1 + 2 * PAIRS);
            for [certificate, key] in secrets[1..].as_chunks().0 {
                assert_eq!(certificate.value, key.value, "{}", key.name);
                assert_eq!(certificate.version + 1, key.version, "{}", key.name);
            }
            if has_ended {
                running.join().unwrap();
                assert!(secrets.iter().all(|it| it.value == "good"));
                break;
            }
        }
    }

    // With room for only one of a pair, neither comes back.
    let pair = ["tls/7.crt", "tls/7.key"];
    client
        .write_all(pair.map(Part::delete).into())
        .await
        .unwrap();
    let room = (2 * PAIRS + 1).to_string();
    cluster
        .admin(&["app", "quota", "demo", "--max-secrets", &room])
        .ok();
    cluster
        .admin(&["restore", backup, "--app", "demo"])
        .fails(1, "quota");
    assert!(client.list("tls/7.").await.unwrap().secrets.is_empty());
}
