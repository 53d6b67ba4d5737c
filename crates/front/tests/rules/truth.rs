//! Answers that a client could take for more than they say.

use kedge_core::{
    ids::AppName,
    limits::MAX_NAME_BYTES,
    policy::Quota,
    query::{Period, Query},
};

use super::*;

const START_S: u32 = 1_800_000_000;

#[test]
fn a_body_that_comes_late_settles_nothing() {
    let mut port = Port::start();
    let mut stream = port.connect(Vec::new());
    let head = "PUT /v1/secrets/a HTTP/1.1\r\nHost: kedge\r\nContent-Length: 9\r\n\r\nhalf";
    stream.write_all(head.as_bytes()).unwrap();
    let answer = port.while_confirming(|| BufReader::new(stream).lines().next());
    assert_eq!(answer.unwrap().unwrap(), "HTTP/1.1 503 Service Unavailable");
}

#[test]
fn a_page_that_ends_among_names_too_long_for_their_share_can_be_followed() {
    let (mut port, owner) = (Port::start(), "owner".parse::<AppName>().unwrap());
    let share = PolicyChange::Share(owner.clone(), caller().app, [String::new()].into());
    for change in [PolicyChange::App(owner.clone(), Quota::default()), share] {
        port.script.change_policy(change);
    }
    port.script.confirm();
    // The limit falls within the wide character, and the other name of each pair just fits.
    let stem = |number: u32| format!("{number:05}{}", "n".repeat(MAX_NAME_BYTES - 13));
    let long = (0..17_000).map(|it| stem(it) + "é");
    let fitting = Vec::from_iter((16_380..16_390).map(|it| stem(it) + "z"));
    let names = long.chain(fitting.clone());
    port.store_under(names.map(|it| Key::secret(owner.id(), &it)), "x");

    let (mut after, mut listed) = (Some(String::new()), Vec::new());
    while let Some(from) = after {
        let from = String::from_iter(from.bytes().map(|it| format!("%{it:02x}")));
        let (mut stream, mut page) = (port.connect(Vec::new()), String::new());
        let head = "HTTP/1.1\r\nHost: kedge\r\nConnection: close\r\n\r\n";
        write!(stream, "GET /v1/secrets?prefix=@owner/&after={from} {head}").unwrap();
        let _ = port.while_confirming(|| stream.read_to_string(&mut page));
        assert!(page.starts_with("HTTP/1.1 200"), "{page}");
        let texts = |start| {
            page.split(start)
                .skip(1)
                .flat_map(|it| it.split('"').next())
        };
        listed.extend(texts(r#""name":"@owner/"#).map(String::from));
        after = texts(r#""next":""#).next().map(String::from);
    }
    assert_eq!(listed, fitting);
}

#[test]
fn a_node_vouches_for_no_timeline_from_a_time_that_was_set_back_over() {
    let mut port = Port::start();
    port.script.stamp.time_ms = 1000 * u64::from(START_S + 130);
    (port.script).change_policy(PolicyChange::TimeCorrections(vec![(
        START_S + 50,
        START_S + 100,
    )]));
    port.script.confirm();
    let mut refusal = |after_s| {
        let period = Period {
            prefix: String::new(),
            after_s,
            after: None,
            needs_all: true,
            with_pasts: false,
            clock_s: START_S + 130,
        };
        let request = frames::Request::Query(Query::Timeline(period));
        branches::refusal_of(&mut port, 0, request)
    };
    let why = refusal(START_S + 70);
    assert!(why.contains("was set since"), "{why}");
    assert_eq!(refusal(START_S + 110), "");
}

#[test]
fn a_write_whose_body_has_no_clear_end_is_refused() {
    let mut port = Port::start();
    for request in [
        "PUT /v1/secrets/a HTTP/1.0\r\n\r\nvalue",
        "DELETE /v1/secrets/a HTTP/1.1\r\nHost: kedge\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n",
    ] {
        let mut stream = port.connect(Vec::new());
        stream.write_all(request.as_bytes()).unwrap();
        // It fails at a write that reaches the node.
        let answer = port.while_confirming(|| BufReader::new(stream).lines().next());
        assert!(answer.unwrap().unwrap().contains(" 400 "), "{request}");
    }
}

#[test]
fn a_node_without_news_sends_on_a_client_that_its_old_view_bars() {
    let mut port = Port::start();
    (port.script).change_policy(PolicyChange::RevokeApp(caller().app));
    port.script.confirm();
    let status = |port: &Port| {
        let head = Vec::from_iter(port.ask("GET /v1/status").take_while(|it| !it.is_empty()));
        (
            head[0].clone(),
            head.iter().any(|it| it.starts_with("link: ")),
        )
    };
    assert_eq!(status(&port), ("HTTP/1.1 403 Forbidden".into(), false));
    port.script.pass(10 * script::SECOND);
    assert_eq!(
        status(&port),
        ("HTTP/1.1 503 Service Unavailable".into(), true)
    );
}

#[test]
fn a_watch_is_told_its_app_by_the_node_that_serves_it() {
    let (mut port, app) = (Port::start(), caller().app);
    let mut head = port.ask("GET /v1/watch").take_while(|it| !it.is_empty());
    port.grant_confirm();
    assert!(head.any(|it| it == format!("kedge-app: {app}")));

    let hello = Hello::new(None, Need::Only);
    let (mut stream, mut ping) = (port.connect(hello.protocols()), Vec::new());
    let (id, epoch, request) = (1, 0, frames::Request::Ping);
    frames::encode(&frames::RequestFrame::new(id, epoch, request), &mut ping);
    stream.write_all(&ping).unwrap();
    let (reply, mut expected) = (frames::Reply::Status(app.as_str()), Vec::new());
    frames::encode(&frames::ReplyFrame { id: 0, reply }, &mut expected);
    let mut first = vec![0; expected.len()];
    stream.read_exact(&mut first).unwrap();
    assert_eq!(first, expected);
}

#[test]
fn the_last_step_of_a_read_takes_one_confirm_whatever_is_written_meanwhile() {
    let mut port = Port::start();
    let version = port.header.version;
    let body = format!(r#"{{"prefixes":[""],"batched_after":{version}}}"#);
    let mut answer = port.ask_with("POST /v1/read", "", &body);
    let confirm = port.next_request();
    let block = port.block_of([Key::secret(caller().app.id(), "a")], "new", None);
    port.script.spread(&block);
    port.script.anchor(&block);
    port.script.confirm();
    port.grant(confirm);
    // The store is ahead of the history until now.
    assert!(
        port.requests
            .recv_timeout(Duration::from_millis(300))
            .is_err()
    );
    port.front.applied(&block);
    assert_eq!(answer.next().unwrap(), "HTTP/1.1 200 OK");
}
