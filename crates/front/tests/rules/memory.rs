//! Long answers count in their app's memory from when they are made. Each test has a process of its own.

use super::*;

/// Three times a thread's memory for requests and answers.
const ALLOWED_MIB: usize = 192;

pub fn peak_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|it| it.starts_with("VmHWM")).unwrap();
    let kib: usize = line.split_whitespace().nth(1).unwrap().parse().unwrap();
    kib >> 10
}

#[test]
fn long_listings_at_once_are_answered_or_refused_within_the_memory() {
    const ASKED: u64 = 1500;
    let mut port = Port::start();
    port.store_all((0..20_000).map(|it| format!("tenant-{it:05}")), "v");
    let (mut stream, mut bytes) = (port.connect(Hello::without_hints().protocols()), Vec::new());
    for id in 1..=ASKED {
        let (prefix, after, limit, epoch) = ("", None, 20_000, 0);
        let request = frames::Request::List {
            prefix,
            after,
            limit,
        };
        frames::encode(&frames::RequestFrame::new(id, epoch, request), &mut bytes);
    }
    let before = peak_mib();
    stream.write_all(&bytes).unwrap();
    let is_whole = |_| {
        let mut length = [0; 4];
        stream.read_exact(&mut length).unwrap();
        let mut body = vec![0; u32::from_le_bytes(length) as usize];
        stream.read_exact(&mut body).unwrap();
        let reply = wire::decode::<frames::ReplyFrame>(&body).unwrap().reply;
        matches!(reply, frames::Reply::Page(page) if page.secrets.len() == 20_000)
    };
    let answers = port.while_confirming(|| Vec::from_iter((0..ASKED).map(is_whole)));
    let grown = peak_mib() - before;
    assert!(grown < ALLOWED_MIB, "{grown} MiB");
    assert!(answers.contains(&true));
}

#[test]
fn reads_of_many_that_wait_to_be_written_as_json_stay_within_the_memory() {
    let mut port = Port::start();
    let value = "v".repeat(64 << 10).leak();
    port.store_all((0..16).map(|it| format!("tls/{it}")), value);
    let connect = |_| {
        let mut stream = port.connect(Vec::new());
        stream.conn.complete_io(&mut stream.sock).unwrap();
        stream
    };
    let mut streams = Vec::from_iter((0..450).map(connect));
    let (before, body) = (peak_mib(), r#"{"prefixes":["tls/"]}"#);
    let head = "POST /v1/read HTTP/1.1\r\nHost: kedge\r\nContent-Length: 21";
    for stream in &mut streams {
        let request = format!("{head}\r\n\r\n{body}");
        stream.write_all(request.as_bytes()).unwrap();
    }
    let status = |mut stream: StreamOwned<_, _>| {
        let mut line = [0; 12];
        stream.read_exact(&mut line).map(|()| line).ok()
    };
    let answers = port.while_confirming(|| Vec::from_iter(streams.into_iter().map(status)));
    let grown = peak_mib() - before;
    assert!(grown < ALLOWED_MIB, "{grown} MiB");
    assert!(answers.contains(&Some(*b"HTTP/1.1 200")));
}

#[test]
fn a_write_that_has_applied_is_answered_although_the_memory_has_run_out() {
    use kedge_core::write::{Outcome, Versions};

    let mut port = Port::start();
    let entries = (0..100).map(|it| format!(r#"{{"name":"{it:0500}","value":""}}"#));
    let body = format!(r#"{{"writes":[{}]}}"#, Vec::from_iter(entries).join(","));
    let mut answer = port.ask_with("POST /v1/write", "", &body);
    port.grant_confirm();
    let Request::Write { token, .. } = port.next_request() else {
        panic!("it is sent on")
    };
    // A request takes the memory for its body before that comes.
    let take = |bytes: usize| {
        let mut stream = port.connect(Vec::new());
        let head = "POST /v1/derive/batch HTTP/1.1\r\nHost: kedge\r\nExpect: 100-continue";
        let head = format!("{head}\r\nContent-Length: {bytes}\r\n\r\n");
        stream.sock.set_nodelay(true).unwrap();
        stream.write_all(head.as_bytes()).unwrap();
        let mut line = [0; 12];
        stream.read_exact(&mut line).unwrap();
        (line == *b"HTTP/1.1 100").then_some(stream)
    };
    let fill = |bytes| std::iter::from_fn(move || take(bytes));
    let takers = Vec::from_iter([1 << 20, 1 << 17, 1 << 14, 1].into_iter().flat_map(fill));
    assert!(takers.len() > 32);
    let result = Ok(Outcome::BatchDone(Versions::following(1 << 50, 0..100)));
    port.front.reply(Reply::Written { token, result });
    assert_eq!(answer.next().unwrap(), "HTTP/1.1 200 OK");
}

#[test]
fn an_answer_behind_a_shut_http2_window_is_given_up() {
    const RESET: u8 = 3;
    let mut port = Port::start();
    port.store("a", "never read");
    let mut stream = port.connect(vec![b"h2".into()]);
    let frame = |kind, flags, id, body: &[u8]| {
        [&[0, 0, body.len() as u8, kind, flags, 0, 0, 0, id], body].concat()
    };
    let no_window = frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]);
    let get = frame(1, 5, 1, b"\x82\x87\x01\x01k\x04\x0d/v1/secrets/a");
    let opening = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &no_window[..], &get].concat();
    stream.write_all(&opening).unwrap();
    let mut next_kind = || {
        let mut head = [0; 9];
        stream.read_exact(&mut head).unwrap();
        let length = u16::from_be_bytes([head[1], head[2]]);
        stream.read_exact(&mut vec![0; length.into()]).unwrap();
        head[3]
    };
    port.while_confirming(|| while next_kind() != 1 {});
    while next_kind() != RESET {}
}

#[test]
fn a_reads_body_without_a_length_pays_for_what_has_come() {
    let port = Port::start();
    let begin = |_| {
        let mut stream = port.connect(Vec::new());
        let head = "POST /v1/derive/batch HTTP/1.1\r\nHost: kedge\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n";
        stream.sock.set_nodelay(true).unwrap();
        stream.write_all(head.as_bytes()).unwrap();
        let mut line = [0; 12];
        stream.read_exact(&mut line).unwrap();
        assert_eq!(line, *b"HTTP/1.1 100");
        stream
    };
    drop(Vec::from_iter((0..64).map(begin)));
}
