//! Watches, as server-sent events and as frames.

use std::collections::{BTreeMap, VecDeque};

use kedge_core::{
    error::Code,
    frames::{self, Reply, ReplyFrame, Request, RequestFrame},
    ids::Nonce,
    write::{Action, Condition, Write, WriteId},
};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::TcpStream,
};
use tokio_rustls::client::TlsStream;

use crate::{
    common::{Cluster, wait_for, wait_until},
    http::plain::{self, HTTP_2, Plain, block_on},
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
                    may_be_repeated: false,
                    series: None,
                    call: None,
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

#[test]
fn framed_watches_share_a_connection_and_a_cancel_ends_only_its_own() {
    let cluster = Cluster::start();
    let mut writer = Plain::new(&cluster, "demo", 1);
    let old = writer.put("db/old", "value").version();
    let watch = |after| Request::Watch {
        prefix: "db/",
        after,
    };
    let mut framed = Framed::new(&cluster);

    framed.send(1, watch(Some(old - 1)));
    assert_eq!(
        framed.changes_through(1, old),
        [("db/old".into(), old, false)]
    );
    framed.send(2, watch(None));
    assert_eq!(framed.changes_through(2, old), []);
    framed.send(2, watch(None));
    assert_eq!(framed.error(2), Code::Invalid);
    framed.send(3, watch(Some(old + 1000)));
    assert_eq!(framed.error(3), Code::Invalid);

    // The node reads in order, so all that it sent before the cancels has come by this error.
    framed.send(1, Request::Cancel);
    framed.send(99, Request::Cancel);
    framed.send(3, watch(Some(old + 1000)));
    assert_eq!(framed.error(3), Code::Invalid);
    framed.unread.remove(&1);

    let new = writer.put("db/new", "value").version();
    writer.put("elsewhere", "value").ok();
    Plain::new(&cluster, "other", 1)
        .put("db/theirs", "value")
        .ok();
    let gone = writer.delete("db/old", &[]).version();
    let expected = [("db/new".into(), new, false), ("db/old".into(), gone, true)];
    assert_eq!(framed.changes_through(2, gone), expected);
    assert_eq!(framed.next(2), Ok((vec![], gone)), "a heartbeat");
    assert!(!framed.unread.contains_key(&1) && !framed.unread.contains_key(&99));

    framed.send(1, watch(Some(old)));
    assert_eq!(framed.changes_through(1, gone), expected);
}

type Changes = Vec<(String, u64, bool)>;
/// With the version that they reach.
type Heard = Result<(Changes, u64), Code>;

/// A framed connection that carries only watches.
struct Framed {
    stream: TlsStream<TcpStream>,
    input: Vec<u8>,
    unread: BTreeMap<u64, VecDeque<Heard>>,
}

impl Framed {
    fn new(cluster: &Cluster) -> Self {
        Self {
            stream: plain::framed(cluster),
            input: Vec::new(),
            unread: BTreeMap::new(),
        }
    }

    fn send(&mut self, id: u64, request: Request) {
        let mut bytes = Vec::new();
        frames::encode(
            &RequestFrame {
                id,
                request_id: "",
                epoch: 0,
                request,
            },
            &mut bytes,
        );
        block_on(self.stream.write_all(&bytes)).unwrap();
        block_on(self.stream.flush()).unwrap();
    }

    fn next(&mut self, id: u64) -> Heard {
        loop {
            if let Some(heard) = self.unread.get_mut(&id).and_then(VecDeque::pop_front) {
                return heard;
            }
            let Some((ReplyFrame { id, reply }, length)) = frames::decode(&self.input).unwrap()
            else {
                assert_ne!(block_on(self.stream.read_buf(&mut self.input)).unwrap(), 0);
                continue;
            };
            let heard = match reply {
                Reply::Changes { changes, through } => {
                    let changes = changes
                        .into_iter()
                        .map(|it| (it.name, it.version, it.deleted));
                    Ok((changes.collect(), through))
                }
                Reply::Refused(error, _) => Err(error.code),
                _ => panic!("a watch gets only changes and errors"),
            };
            self.unread.entry(id).or_default().push_back(heard);
            self.input.drain(..length);
        }
    }

    fn changes_through(&mut self, id: u64, version: u64) -> Changes {
        let mut all = Vec::new();
        wait_until("the changes", || {
            let (changes, through) = self.next(id).unwrap();
            all.extend(changes);
            through >= version
        });
        all
    }

    fn error(&mut self, id: u64) -> Code {
        wait_for("an error", || self.next(id).err())
    }
}
