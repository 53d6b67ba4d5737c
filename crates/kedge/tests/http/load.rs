//! Greedy and broken clients, and a node that stops under load.

use std::{
    io::Read as _,
    net::TcpStream,
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
    thread,
};

use kedge_core::{
    derive::DeriveRequest,
    error::Code,
    frames::{self, Reply, Request},
};
use rustix::process::Signal;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};

use crate::{
    common::{Cluster, PATIENCE, signal, wait_for, wait_until},
    http::plain::{self, HTTP_1, Plain, block_on, metric},
};

#[test]
fn an_app_that_hoards_memory_is_refused_and_others_are_served() {
    let cluster = Cluster::start();
    let mut hoard = Vec::new();
    let refused = r#"kedge_requests_total{op="batch",result="overloaded"}"#;
    wait_until("the hoarder to be refused", || {
        for _ in 0..16 {
            let mut stream = plain::raw(&cluster, HTTP_1);
            let head = b"POST /v1/derive/batch HTTP/1.1\r\nHost: kedge\r\nContent-Length: 8000000\r\n\r\n{";
            block_on(stream.write_all(head)).unwrap();
            hoard.push(stream);
        }
        metric(&cluster, 0, refused) > 0.0
    });
    let mut modest = Plain::new(&cluster, "other", 0);
    modest.put("a", vec![1; 65_536]).ok();
    modest.derive("k").ok();
    wait_until("slow bodies to give their memory back", || {
        metric(&cluster, 0, "kedge_request_memory_bytes") == 0.0
    });
    Plain::new(&cluster, "demo", 0).derive("k").ok();
}

#[test]
fn silent_and_malformed_connections_are_closed() {
    let cluster = Cluster::start();
    let mut silent = TcpStream::connect(plain::address(&cluster, 0)).unwrap();
    let too_long = (frames::MAX_FRAME_BYTES as u32 + 1).to_le_bytes();
    let half_sent = [&1_000_000u32.to_le_bytes()[..], &[1; 100]].concat();
    for bytes in [&too_long[..], b"\x03\0\0\0abc", &half_sent] {
        let mut stream = plain::framed(&cluster);
        block_on(stream.write_all(bytes)).unwrap();
        assert!(!matches!(block_on(stream.read(&mut [0])), Ok(1)));
    }
    silent.set_read_timeout(Some(PATIENCE)).unwrap();
    assert_eq!(silent.read(&mut [0]).unwrap(), 0);
}

#[test]
fn pipelined_frames_of_every_size_each_get_their_answer() {
    let cluster = Cluster::start();
    let status = Plain::new(&cluster, "demo", 0)
        .ask("GET", "/v1/status", &[], "")
        .json();
    let (epoch, long) = (status["epoch"].as_u64().unwrap(), "x".repeat(1024));
    let derive = |length| DeriveRequest {
        path: &long,
        context: "",
        length,
        generation: 0,
    };
    // Each with the length of its keys, or its error.
    let cases = [
        (epoch, Request::Derive(derive(32)), Ok(32)),
        (0, Request::Derive(derive(32)), Ok(32)),
        (
            epoch,
            Request::Batch(vec![derive(1024); 1000]),
            Ok(1_024_000),
        ),
        (0, Request::Batch(vec![derive(16); 40]), Ok(640)),
        (
            epoch,
            Request::Batch(vec![derive(16); 1001]),
            Err(Code::Invalid),
        ),
        (
            epoch,
            Request::Derive(derive(usize::MAX)),
            Err(Code::Invalid),
        ),
        (
            epoch + 1000,
            Request::Derive(derive(32)),
            Err(Code::Unavailable),
        ),
    ];
    let asked = cases.iter().cycle().take(3 * cases.len());
    let requests = asked
        .clone()
        .map(|(epoch, request, _)| (*epoch, request.clone()));
    let answers = plain::pipeline(&cluster, requests, |reply| match reply {
        Reply::Keys(keys) => Ok(keys.len()),
        Reply::Refused(error, _) => Err(error.code),
        _ => panic!("a derive is answered with keys"),
    });
    assert_eq!(answers, Vec::from_iter(asked.map(|case| case.2)));
}

#[test]
fn a_node_that_stops_under_load_fails_no_request() {
    let cluster = Cluster::start();
    let (started, node) = (AtomicUsize::new(0), &cluster.manifest.nodes[2]);
    let last_values: Vec<_> = thread::scope(|scope| {
        let write = |name: usize| {
            let mut client = Plain::new(&cluster, "demo", 2);
            let started = &started;
            scope.spawn(move || {
                let told_to_move = |value: &u64| {
                    let answer = client.put(&name.to_string(), value.to_string());
                    answer.ok();
                    started.fetch_add(usize::from(*value == 0), SeqCst);
                    answer.headers.contains_key("connection")
                };
                (0..).find(told_to_move).unwrap()
            })
        };
        let writers: Vec<_> = (0..8).map(write).collect();
        wait_for("all to write", || (started.load(SeqCst) == 8).then_some(()));
        signal(node.pid, Signal::TERM);
        writers
            .into_iter()
            .map(|writer| writer.join().unwrap())
            .collect()
    });
    let mut reader = Plain::new(&cluster, "demo", 0);
    for (name, value) in last_values.iter().enumerate() {
        assert_eq!(
            reader.get(&name.to_string()).ok(),
            value.to_string().as_bytes()
        );
    }
}
