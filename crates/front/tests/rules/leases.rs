//! What a client gets on its own word that it holds a lease.

use kedge_core::{
    derive::DeriveRequest,
    named::{KeyOp, KeyUse, KeyUses},
    policy::PolicyChange,
    query::Query,
};

use super::*;

/// Sends one frame under a lease. Each confirm meanwhile gets `refusal`, or else is granted.
fn is_answered(port: &mut Port, request: frames::Request<'_>, refusal: Option<Refusal>) -> bool {
    let (mut stream, mut bytes) = (port.connect(Hello::without_hints().protocols()), Vec::new());
    let (id, epoch) = (1, 1);
    frames::encode(&frames::RequestFrame::new(id, epoch, request), &mut bytes);
    stream.write_all(&bytes).unwrap();
    thread::scope(|scope| {
        let answer = scope.spawn(|| {
            loop {
                let mut length = [0; 4];
                stream.read_exact(&mut length).unwrap();
                let mut body = vec![0; u32::from_le_bytes(length) as usize];
                stream.read_exact(&mut body).unwrap();
                let frame: frames::ReplyFrame = wire::decode(&body).unwrap();
                if frame.id == id {
                    return !matches!(frame.reply, frames::Reply::Refused(..));
                }
            }
        });
        while !answer.is_finished() {
            match (port.requests.recv_timeout(script::MOMENT), refusal.clone()) {
                (Ok(Request::Confirm { token, .. } | Request::Stand { token }), Some(refusal)) => {
                    let result = Err(refusal);
                    port.front.reply(Reply::Confirmed { token, result });
                }
                (Ok(request), _) => port.grant(request),
                _ => {}
            }
        }
        answer.join().unwrap()
    })
}

#[test]
fn a_client_gets_only_a_few_thousand_keys_between_confirms_however_often_it_connects() {
    let mut port = Port::start();
    port.script.unix_ms = u64::MAX / 2;
    port.script.pass(script::MOMENT);
    port.script.confirm();
    let batch = || {
        frames::Request::Batch(vec![
            DeriveRequest {
                path: "a",
                context: "",
                length: 32,
                generation: 0
            };
            1000
        ])
    };
    let cut_off = || Some(Refusal::NoRegistry);
    let answered = [(); 6].map(|()| is_answered(&mut port, batch(), cut_off()));
    assert_eq!(answered, [true, true, true, true, false, false]);
    assert!(is_answered(&mut port, batch(), None));
}

#[test]
fn no_lease_spares_a_decryption_or_a_signature_its_confirm() {
    let mut port = Port::start();
    port.script.unix_ms = u64::MAX / 2;
    port.store_under(
        [Key::named(caller().app.id(), "k")],
        "a seed of just thirty-two bytes.",
    );
    let mut is_leased = |op| {
        let uses = vec![
            KeyUse::new(KeyOp::Encrypt, "k", "", ""),
            KeyUse::new(op, "k", "a", ""),
        ];
        let request = frames::Request::Query(Query::Use(KeyUses { uses, seen: (0, 0) }));
        is_answered(&mut port, request, Some(Refusal::NoRegistry))
    };
    let ops = [KeyOp::Encrypt, KeyOp::Hmac, KeyOp::Sign];
    assert_eq!(ops.map(&mut is_leased), [true, false, false]);
}

/// A known issue: see the trust model's limits. Only a count can bound a node whose host owns its clock.
#[test]
#[should_panic(expected = "a revoked client would get it too")]
fn known_issue_a_node_that_hears_no_news_derives_for_a_client_that_claims_a_lease() {
    let mut port = Port::start();
    port.script.unix_ms = u64::MAX / 2;
    port.script.pass(script::MOMENT);
    port.script.confirm();
    let request = frames::Request::Derive(DeriveRequest {
        path: "a",
        context: "",
        length: 32,
        generation: 0,
    });
    let has_key = is_answered(&mut port, request, Some(Refusal::NoRegistry));
    assert!(!has_key, "a revoked client would get it too");
}

#[test]
fn a_node_that_hears_no_news_gives_no_key_of_an_app_without_leases() {
    let mut port = Port::start();
    port.script.unix_ms = u64::MAX / 2;
    port.store_under(
        [Key::named(caller().app.id(), "k")],
        "a seed of just thirty-two bytes.",
    );
    let derive = DeriveRequest {
        path: "a",
        context: "",
        length: 32,
        generation: 0,
    };
    let requests = || {
        let uses = vec![KeyUse::new(KeyOp::Encrypt, "k", "", "")];
        [
            frames::Request::Derive(derive),
            frames::Request::Batch(vec![derive; 3]),
            frames::Request::Query(Query::Use(KeyUses { uses, seen: (0, 0) })),
        ]
    };
    for confirms in [false, true, false] {
        (port.script).change_policy(PolicyChange::ConfirmDerives(caller().app, confirms));
        port.script.confirm();
        let cut_off = requests().map(|it| is_answered(&mut port, it, Some(Refusal::NoRegistry)));
        assert_eq!(cut_off, [!confirms; 3]);
        assert_eq!(
            requests().map(|it| is_answered(&mut port, it, None)),
            [true; 3]
        );
    }
}

#[test]
fn no_stamp_spares_an_app_without_leases_its_confirm() {
    let mut plain = Plain::start();
    for change in [
        PolicyChange::LeasedDecrypts(caller().app, ["k".into()].into()),
        PolicyChange::ConfirmDerives(caller().app, true),
    ] {
        plain.port.script.change_policy(change);
        plain.port.script.confirm();
    }
    for op in ["encrypt", "encrypt", "decrypt"] {
        assert_eq!(plain.confirms_of(op, "Kedge-Time: 1000"), 1, "{op}");
    }
}

/// The frames that come for a read of a missing secret under this lease, without the notices of a queue.
fn replies_to_a_miss(port: &mut Port, epoch: u64) -> Vec<Result<u64, String>> {
    let hello = Hello::new(None, Need::Only);
    let (mut stream, mut bytes) = (port.connect(hello.protocols()), Vec::new());
    let (id, name, which) = (1, "missing", frames::Which::Current);
    let request = frames::Request::Get { name, which };
    frames::encode(&frames::RequestFrame::new(id, epoch, request), &mut bytes);
    stream.write_all(&bytes).unwrap();
    port.while_confirming(|| {
        let mut replies = Vec::new();
        while replies.last().is_none_or(Result::is_ok) {
            let mut length = [0; 4];
            stream.read_exact(&mut length).unwrap();
            let mut body = vec![0; u32::from_le_bytes(length) as usize];
            stream.read_exact(&mut body).unwrap();
            match wire::decode::<frames::ReplyFrame>(&body)
                .unwrap()
                .normalized()
                .reply
            {
                frames::Reply::Reached(version) => replies.push(Ok(version)),
                frames::Reply::Error(error) => replies.push(Err(error.message)),
                _ => {}
            }
        }
        replies
    })
}

#[test]
fn not_found_comes_with_its_version_and_only_under_a_lease_of_this_branch() {
    let mut port = Port::start();
    port.store("a", "value");
    let (epoch, version) = (port.script.view.epoch, port.script.header.version);
    let replies = replies_to_a_miss(&mut port, epoch);
    assert!(version > 0 && replies[0] == Ok(version), "{replies:?}");

    port.script.start_cold(1 << 24);
    port.script.confirm();
    port.script.commit_in_term();
    port.script.confirm();
    let stale = Err(frames::LEASE_IS_STALE.to_owned());
    assert_eq!(replies_to_a_miss(&mut port, epoch), [stale]);
}

/// A plain client on one connection, at a node that has the key `k`.
struct Plain {
    port: Port,
    stream: BufReader<StreamOwned<ClientConnection, TcpStream>>,
    /// The last ciphertext that it got.
    sealed: serde_json::Value,
}

impl Plain {
    fn start() -> Self {
        Self::at(Port::start())
    }

    fn with_rates(rates: Rates) -> Self {
        let mut port = Port::start();
        (port.script).change_policy(PolicyChange::Rates(caller().app, rates));
        port.script.confirm();
        Self::at(port)
    }

    fn at(mut port: Port) -> Self {
        port.script.unix_ms = u64::MAX / 2;
        port.store_under(
            [Key::named(caller().app.id(), "k")],
            "a seed of just thirty-two bytes.",
        );
        let stream = BufReader::new(port.connect(Vec::new()));
        let sealed = "YQ==".into();
        Self {
            port,
            stream,
            sealed,
        }
    }

    /// The body goes in a write of its own, as many clients send it.
    fn send(&mut self, line: &str, header: &str, body: &str) {
        let length = body.len();
        let head = format!(
            "{line} HTTP/1.1\r\nHost: kedge\r\nContent-Length: {length}\r\n{header}\r\n\r\n"
        );
        for part in [&head, body] {
            self.stream.get_mut().write_all(part.as_bytes()).unwrap();
            thread::sleep(script::MOMENT);
        }
    }

    fn confirms_of(&mut self, op: &str, header: &str) -> usize {
        let body = format!(r#"{{"op":"{op}","key":"k","data":{}}}"#, self.sealed);
        self.send("POST /v1/use", header, &body);
        let (Self { port, stream, .. }, mut answer, mut confirms) = (&mut *self, Vec::new(), 0);
        thread::scope(|scope| {
            let reader = scope.spawn(|| stream.read_until(b'}', &mut answer).unwrap());
            while !reader.is_finished() {
                if let Ok(request) = port.requests.recv_timeout(script::MOMENT) {
                    port.grant(request);
                    confirms += 1;
                }
            }
        });
        let answer = String::from_utf8_lossy(&answer);
        assert!(answer.contains("HTTP/1.1 200"), "{answer}");
        if op == "encrypt" {
            let body = &answer[answer.find('{').unwrap()..];
            self.sealed = serde_json::from_str::<serde_json::Value>(body).unwrap()["data"].take();
        }
        confirms
    }
}

#[test]
fn a_plain_use_of_a_key_takes_one_confirm_and_a_stamped_encryption_none() {
    let mut plain = Plain::start();
    for (op, header, expected) in [
        ("hmac", "Accept: */*", 1),
        ("encrypt", "Accept: */*", 1),
        ("hmac", "Expect: 100-continue", 2),
        ("encrypt", "Kedge-Time: 1000", 1),
        ("encrypt", "Kedge-Time: 1001", 0),
        ("hmac", "Kedge-Time: 1001", 1),
        ("encrypt", "Accept: */*", 1),
        ("encrypt", "Kedge-Time: 1008", 1),
    ] {
        assert_eq!(
            plain.confirms_of(op, header),
            expected,
            "{op} with {header}"
        );
    }
}

#[test]
fn a_plain_decryption_is_leased_only_by_the_admins_order_and_with_a_stamp() {
    let mut plain = Plain::start();
    plain.confirms_of("encrypt", "Kedge-Time: 1000");
    assert_eq!(plain.confirms_of("decrypt", "Kedge-Time: 1001"), 1);
    let order = PolicyChange::LeasedDecrypts(caller().app, ["k".into()].into());
    plain.port.script.change_policy(order);
    plain.port.script.confirm();
    assert_eq!(plain.confirms_of("decrypt", "Accept: */*"), 1);

    // No confirm is granted from here on.
    let body = format!(r#"{{"op":"decrypt","key":"k","data":{}}}"#, plain.sealed);
    plain.send("POST /v1/use", "Kedge-Time: 1001", &body);
    let mut status = String::new();
    while !status.contains("HTTP") {
        assert!(plain.stream.read_line(&mut status).unwrap() > 0);
    }
    assert!(status.contains("200"), "{status}");
}

#[test]
fn a_stamped_write_needs_no_confirm_only_within_a_leases_time() {
    for (header, is_leased) in [
        ("Kedge-Time: 1001", true),
        ("Kedge-Time: 1008", false),
        ("Accept: */*", false),
    ] {
        let mut plain = Plain::start();
        plain.confirms_of("encrypt", "Kedge-Time: 1000");
        plain.send("PUT /v1/secrets/a", header, "value");
        let next = plain.port.next_request();
        assert_eq!(matches!(next, Request::Write { .. }), is_leased, "{header}");
    }
}

#[test]
fn a_stamped_write_spends_none_of_the_derives_rate() {
    let mut plain = Plain::with_rates(Rates {
        derives: Some(1),
        ..Rates::default()
    });
    plain.confirms_of("encrypt", "Kedge-Time: 1000");
    // This uses the rate up for long, and the write must not lose its lease by that.
    let batch = serde_json::json!({"requests": vec![serde_json::json!({"path": "a"}); 100]});
    let mut keys = (plain.port).ask_with("POST /v1/derive/batch", "", &batch.to_string());
    assert_eq!(
        plain.port.while_confirming(|| keys.next()).unwrap(),
        "HTTP/1.1 200 OK"
    );
    plain.send("PUT /v1/secrets/a", "Kedge-Time: 1001", "value");
    assert!(matches!(plain.port.next_request(), Request::Write { .. }));
}

#[test]
fn a_revoked_clients_open_connection_spends_nothing_of_its_apps_rate() {
    let mut plain = Plain::with_rates(Rates {
        reads: Some(50),
        ..Rates::default()
    });
    plain.confirms_of("encrypt", "Accept: */*");
    let script = &mut plain.port.script;
    script.change_policy(PolicyChange::RevokeInstance(
        caller().app,
        caller().instance,
    ));
    script.commit();
    script.confirm();
    let names = serde_json::json!({"names": Vec::from_iter((0..1000).map(|it| it.to_string()))});
    plain.send("POST /v1/read", "Accept: */*", &names.to_string());
    let Plain { port, stream, .. } = &mut plain;
    let denied = port.while_confirming(|| stream.lines().next().unwrap().unwrap());
    assert_eq!(denied, "HTTP/1.1 403 Forbidden");

    port.credential = issue_as(&port.ca, "kedge://pay/good/read", 1);
    let mut read = port.ask("GET /v1/secrets/a");
    assert_eq!(
        port.while_confirming(|| read.next()).unwrap(),
        "HTTP/1.1 404 Not Found"
    );
}

#[test]
fn a_revoked_clients_batch_spends_nothing_of_its_apps_rate() {
    let mut plain = Plain::with_rates(Rates {
        derives: Some(20),
        ..Rates::default()
    });
    plain.confirms_of("encrypt", "Accept: */*");
    let script = &mut plain.port.script;
    script.change_policy(PolicyChange::RevokeInstance(
        caller().app,
        caller().instance,
    ));
    script.commit();
    script.confirm();
    let key = serde_json::json!({"path": "a"});
    let batch = serde_json::json!({"requests": vec![&key; 1000]});
    plain.send("POST /v1/derive/batch", "Accept: */*", &batch.to_string());
    let Plain { port, stream, .. } = &mut plain;
    let denied = port.while_confirming(|| stream.lines().next().unwrap().unwrap());
    assert_eq!(denied, "HTTP/1.1 403 Forbidden");

    port.credential = issue_as(&port.ca, "kedge://pay/good/read", 1);
    let mut derive = port.ask_with("POST /v1/derive", "", &key.to_string());
    assert_eq!(
        port.while_confirming(|| derive.next()).unwrap(),
        "HTTP/1.1 200 OK"
    );
}

fn ask(port: &Port, hello: Hello, request: frames::Request<'_>) -> impl Read + Send + use<> {
    let (mut stream, mut bytes) = (port.connect(hello.protocols()), Vec::new());
    frames::encode(&frames::RequestFrame::new(1, 1, request), &mut bytes);
    stream.write_all(&bytes).unwrap();
    stream
}

const DERIVE: frames::Request<'static> = frames::Request::Derive(DeriveRequest {
    path: "a",
    context: "",
    length: 32,
    generation: 0,
});

pub fn with_leases(are_on: bool) -> Port {
    let mut port = Port::start();
    port.script.unix_ms = u64::MAX / 2;
    port.script.pass(script::MOMENT);
    (port.script).change_policy(PolicyChange::ConfirmDerives(caller().app, !are_on));
    port.script.confirm();
    port
}

/// The one that comes ahead of the answer.
fn told_check(mut stream: impl Read) -> Option<u16> {
    let mut check = None;
    loop {
        let mut length = [0; 4];
        stream.read_exact(&mut length).unwrap();
        let mut body = vec![0; u32::from_le_bytes(length) as usize];
        stream.read_exact(&mut body).unwrap();
        match wire::decode(&body).unwrap() {
            frames::ReplyFrame { id: 1, .. } => return check,
            frames::ReplyFrame {
                reply: frames::Reply::Check { ms },
                ..
            } => check = Some(ms),
            _ => {}
        }
    }
}

#[test]
fn only_a_new_library_whose_app_has_no_leases_is_told_how_long_a_check_takes() {
    let (mut port, hello) = (with_leases(false), Hello::new(None, Need::Only));
    let stream = ask(&port, hello, DERIVE);
    let check = port.next_request();
    thread::sleep(Duration::from_millis(60));
    port.grant(check);
    assert!(told_check(stream) >= Some(60));

    let pong = |port: &Port, hello| told_check(ask(port, hello, frames::Request::Ping));
    let format = kedge_core::format::Format::V7;
    assert!(pong(&port, hello).is_some());
    assert_eq!(pong(&port, Hello { format, ..hello }), None);
    assert_eq!(pong(&with_leases(true), hello), None);
}

pub fn cut_off(port: &mut Port) {
    for _ in 0..50 {
        if !port.script.node.gate().is_cut_off() {
            port.script.pass(2 * script::MOMENT);
        }
    }
    assert!(port.script.node.gate().is_cut_off());
}

#[test]
fn a_node_that_is_cut_off_refuses_a_derive_without_a_lease_at_once_and_calls_back() {
    let mut port = with_leases(false);
    cut_off(&mut port);
    let mut stream = ask(&port, Hello::new(None, Need::Only), DERIVE);
    let (_, error) = next_answer(&mut stream);
    assert_eq!(error.unwrap().code, kedge_core::error::Code::Unavailable);
    assert!(port.requests.try_recv().is_err());
    port.script.confirm();
    let call = frames::datagram::pacer::wait_frame(Duration::ZERO);
    let mut next = vec![0; call.len()];
    stream.read_exact(&mut next).unwrap();
    assert_eq!(next, call);
}
