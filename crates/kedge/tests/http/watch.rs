//! Watches as server-sent events.

use kedge_core::{
    frames::{self, Reply, ReplyFrame, Request, RequestFrame},
    ids::Nonce,
    write::{Action, Condition, Write, WriteId},
};
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};

use crate::{
    common::{Cluster, wait_for},
    plain::{self, FRAMES, HTTP_2, Plain, block_on},
};

#[test]
fn a_watch_that_moves_between_nodes_misses_and_repeats_nothing() {
    let cluster = Cluster::start();
    let mut writer = Plain::new(&cluster, "demo", 0);
    writer.put("db/old", "before").ok();
    let start = writer.list("prefix=db/")["version"].as_u64().unwrap();
    let write = move || {
        let mut expected = Vec::new();
        for round in 0..20 {
            let name = format!("db/{}", round % 7);
            expected.push((name.clone(), writer.put(&name, "value").version(), false));
            writer
                .put_with(
                    "elsewhere",
                    &[("Idempotency-Key", &format!("db/{round}"))],
                    "value",
                )
                .ok();
            expected.push((name.clone(), writer.delete(&name, &[]).version(), true));
        }
        expected
    };
    let writing = std::thread::spawn(write);
    let (mut seen, mut after) = (Vec::new(), start);
    for hop in 0..8 {
        let mut client = Plain::speaking(&cluster, "demo", hop % 3, HTTP_2);
        let events = client.watch(
            &format!("prefix=db/&after={start}"),
            &[("Last-Event-ID", &after.to_string())],
        );
        seen.extend(events.unwrap().changes(5));
        after = seen.last().unwrap().1;
    }
    assert_eq!(seen, writing.join().unwrap());
}

#[test]
fn a_cancelled_framed_watch_falls_silent_and_frees_its_id() {
    let cluster = Cluster::start();
    let mut writer = Plain::new(&cluster, "demo", 1);
    let (mut stream, mut input) = (plain::raw(&cluster, FRAMES), Vec::new());
    // Sends frames, and returns each watch's changes until `last` has been told through `version`.
    let mut ask = |requests: Vec<(u64, Request)>, last: u64, version: u64| {
        let (mut bytes, mut told) = (Vec::new(), Vec::new());
        for (id, request) in requests {
            let epoch = 0;
            frames::encode(&RequestFrame { id, epoch, request }, &mut bytes);
        }
        block_on(async {
            stream.write_all(&bytes).await.unwrap();
            stream.flush().await.unwrap();
            loop {
                while let Some((ReplyFrame { id, reply }, length)) = frames::decode(&input).unwrap()
                {
                    let mut done = id == last;
                    if let Reply::Changes { changes, through } = reply {
                        told.extend(changes.iter().map(|change| (id, change.version)));
                        done &= through >= version;
                    } else {
                        assert!(matches!(reply, Reply::Pong));
                    }
                    input.drain(..length);
                    if done {
                        return told;
                    }
                }
                assert_ne!(stream.read_buf(&mut input).await.unwrap(), 0);
            }
        })
    };
    let watch = |after| Request::Watch {
        prefix: "db/",
        after: Some(after),
    };

    let first = writer.put("db/a", "value").version();
    writer.put("elsewhere", "value").ok();
    assert_eq!(ask(vec![(1, watch(0))], 1, first), [(1, first)]);
    let second = writer.delete("db/a", &[]).version();
    assert_eq!(ask(vec![], 1, second), [(1, second)]);

    assert_eq!(
        ask(vec![(1, Request::Cancel), (2, Request::Ping)], 2, 0),
        []
    );
    let third = writer.put("db/b", "value").version();
    assert_eq!(ask(vec![(3, watch(second))], 3, third), [(3, third)]);
    assert_eq!(
        ask(vec![(1, watch(first))], 1, third),
        [(1, second), (1, third)]
    );
}

#[test]
fn heartbeats_pass_other_changes_and_stop_without_the_registry() {
    let mut cluster = Cluster::start();
    let (mut writer, mut watcher) = (
        Plain::new(&cluster, "demo", 0),
        Plain::new(&cluster, "demo", 1),
    );
    let mut events = watcher.watch("prefix=db/", &[]).unwrap();
    let version = writer.put("db/brief?ttl=1", "value").version();
    let [put, expiry] = &events.changes(2)[..] else {
        unreachable!()
    };
    assert_eq!(
        (put.1, put.2, &expiry.0[..], expiry.2),
        (version, false, "db/brief", true)
    );
    let version = writer.put("elsewhere", "value").version();
    assert!(events.any(|(kind, data)| kind == "heartbeat" && data["version"] == version));

    for replica in cluster.manifest.registry.clone() {
        cluster.kill(&replica);
    }
    let (kind, error) = events.last().unwrap();
    assert_eq!(
        (&kind[..], error["code"].as_str()),
        ("error", Some("unavailable"))
    );
    writer.derive("k").fails(503, "unavailable");
    writer.get("elsewhere").fails(503, "unavailable");
    writer.put("elsewhere", "lost").fails(503, "unavailable");
}

#[test]
fn a_node_that_has_forgotten_an_apps_changes_says_so() {
    let cluster = Cluster::start();
    let (mut busy, mut quiet) = (
        Plain::new(&cluster, "demo", 0),
        Plain::new(&cluster, "other", 0),
    );
    let version = quiet.put("rare", "value").version();
    let write = Write {
        name: "n".repeat(512),
        action: Action::Put {
            value: "value".into(),
            ttl_seconds: None,
        },
        condition: Condition::Always,
        idempotency_key: None,
    };
    let refusal = wait_for("the oldest changes to be forgotten", || {
        let birth = busy.ask("GET", "/v1/status", &[], "").json()["height"]
            .as_u64()
            .unwrap();
        let writes = (0..2000).map(|_| {
            let (id, write) = (
                WriteId {
                    birth,
                    nonce: Nonce(rand::random()),
                },
                write.clone(),
            );
            (0, Request::Write { id, write })
        });
        plain::pipeline(&cluster, writes, |_| ());
        Plain::new(&cluster, "demo", 0).watch("after=0", &[]).err()
    });
    refusal.fails(410, "too_old");
    assert_eq!(
        quiet.watch("after=0", &[]).unwrap().changes(1),
        [("rare".into(), version, false)]
    );
    let now = busy.list("")["version"].clone();
    assert_eq!(
        busy.watch(&format!("after={now}"), &[])
            .unwrap()
            .next()
            .unwrap()
            .1["version"],
        now
    );
}
