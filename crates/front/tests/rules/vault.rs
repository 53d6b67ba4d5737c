//! Vault's port: what a node reads, and when.

use kedge_core::{
    bearer::{Bearer, TokenText},
    crypto,
    ended::Endings,
    login::{Petition, Ruling},
    mounts::Mounts,
    policy::{ClientId, Moment, Named, Standing, Subject, Tokens, UriMapping, VaultTerms},
    view::Change,
};

use super::*;

pub type Stream = BufReader<StreamOwned<ClientConnection, TcpStream>>;

const KEY: ClientId = ClientId([1; 8]);
const READ: &str = "GET /v1/secret/a";
const LOG_IN: &str = "POST /v1/auth/ci/login";
pub const OK: &str = "HTTP/1.1 200 OK";
const FORBIDDEN: &str = "HTTP/1.1 403 Forbidden";

fn issuer(key: ClientId, app: &str) -> ClientCa {
    let named = Named {
        name: "ci".parse().unwrap(),
        anchors: [(key, vec![1])].into(),
        as_of_ms: 0,
        keeper: None,
        tokens: Some(Tokens {
            issuer: "ci".into(),
            audience: "kedge".into(),
            claims: vec!["sub".into()],
            lifetime_seconds: 900,
        }),
        twins: Default::default(),
        presumed_twins: Default::default(),
        is_separate: false,
        bond: None,
    };
    let mapping = UriMapping {
        is_choice: false,
        pattern: "oidc://ci/*".into(),
        app: app.parse().ok(),
        may_write: true,
        role: None,
    };
    ClientCa::named(named, vec![mapping])
}

fn word(revoked: bool) -> PolicyChange {
    let at = Moment::default();
    PolicyChange::Standing(Subject::VaultPort, Standing { at, revoked })
}

pub fn opened() -> Port {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let mut port = Port::with_vault(Script::serving(), Some(listener));
    let terms = VaultTerms {
        lifetime_s: 900,
        mounts: Mounts::new(
            ["secret=kv1", "transit=transit"]
                .map(|it| it.parse().unwrap())
                .into(),
        )
        .unwrap(),
    };
    for change in [
        PolicyChange::App("ops".parse().unwrap(), Default::default()),
        PolicyChange::AddClientCa(issuer(KEY, "pay")),
        PolicyChange::Vault(terms),
        word(false),
    ] {
        port.script.change_policy(change);
    }
    port.store("a", "secret");
    port.address = address;
    port
}

pub fn bearer(port: &Port) -> Bearer {
    Bearer {
        aliases: Vec::new(),
        id: rand::random(),
        series: port.script.view.token_series().unwrap(),
        root: 0,
        ca: Hash::of_bytes(&issuer(KEY, "pay").der),
        anchor: KEY,
        uri: "oidc://ci/web".into(),
        app: caller().app,
        secret: None,
        issued_s: 0,
        ends_s: 900,
    }
}

/// The registry's key is number 2.
pub fn signed(bearer: &Bearer, key: u8) -> TokenText {
    let signer = crypto::SigningKey::from_seed(&script::key(key));
    TokenText::of(&signer.sign(&root().cluster(), bearer.clone()))
}

fn send(stream: &mut Stream, request: &str, token: &str) {
    let body = r#"{"jwt": "a.b.c"}"#;
    let length = body.len();
    let text = format!(
        "{request} HTTP/1.1\r\nHost: kedge\r\nX-Vault-Token: {token}\r\nContent-Length: {length}\r\n\r\n{body}"
    );
    _ = stream.get_mut().write_all(text.as_bytes());
}

/// Its first line, or nothing if the node hangs up.
pub fn answer(stream: &mut Stream) -> String {
    let lines = stream.by_ref().lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
    let length = head
        .iter()
        .find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    stream
        .read_exact(&mut vec![0; length.unwrap_or(0)])
        .unwrap();
    head.into_iter().next().unwrap_or_default()
}

fn read(port: &mut Port, stream: &mut Stream, token: &TokenText) -> String {
    port.while_confirming(|| {
        send(stream, READ, token.expose());
        answer(stream)
    })
}

fn read_anew(port: &mut Port, token: &TokenText) -> String {
    let mut stream = BufReader::new(port.connect(Vec::new()));
    read(port, &mut stream, token)
}

/// With one request answered.
pub fn connected(port: &mut Port, token: &TokenText) -> Stream {
    let mut stream = BufReader::new(port.connect(Vec::new()));
    assert_eq!(read(port, &mut stream, token), OK);
    stream
}

#[test]
fn a_node_that_the_registry_no_longer_confirms_reads_no_token_even_on_an_old_connection() {
    let mut port = opened();
    let token = signed(&bearer(&port), 2);
    let mut stream = connected(&mut port, &token);
    send(&mut stream, LOG_IN, "");
    let Request::Confirm { token, .. } = port.next_request() else {
        panic!("the login was read at once")
    };
    let result = Err(Refusal::Revoked);
    port.front.reply(Reply::Confirmed { token, result });
    assert_eq!(answer(&mut stream), "");
    assert!(port.requests.try_recv().is_err());
}

#[test]
fn a_body_whose_confirm_fails_gets_no_answer() {
    let mut port = opened();
    let token = signed(&bearer(&port), 2);
    let mut stream = connected(&mut port, &token);
    let head = format!("{LOG_IN} HTTP/1.1\r\nHost: kedge\r\nContent-Length: 2\r\n\r\n");
    stream.get_mut().write_all(head.as_bytes()).unwrap();
    port.grant_confirm();
    stream.get_mut().write_all(b"{}").unwrap();
    let Request::Confirm { token, .. } = port.next_request() else {
        panic!("the body was read at once")
    };
    let result = Err(Refusal::NoRegistry);
    port.front.reply(Reply::Confirmed { token, result });
    assert_eq!(answer(&mut stream), "");
}

#[test]
fn a_token_is_said_to_have_ended_only_once_most_nodes_disks_show_it() {
    for (is_kept, status) in [(false, "504"), (true, "204")] {
        let mut port = opened();
        let bearer = bearer(&port);
        let token = signed(&bearer, 2);
        let mut stream = connected(&mut port, &token);
        send(
            &mut stream,
            "POST /v1/auth/token/revoke-self",
            token.expose(),
        );
        let next_petition = |port: &mut Port| loop {
            match port.next_request() {
                Request::Petition(id, petition) => break (id, *petition),
                confirm => port.grant(confirm),
            }
        };
        let (id, _) = next_petition(&mut port);
        port.script.change(ending(&bearer));
        port.front.ruled(id, Ruling::LoggingOut);
        for ruling in [false].into_iter().chain(is_kept.then_some(true)) {
            let (id, Petition::IsEndKept(end, epoch)) = next_petition(&mut port) else {
                panic!("it does not ask whether the end is kept")
            };
            assert_eq!(
                (end, epoch),
                (bearer.ending(), port.script.view.epoch.into())
            );
            port.front.ruled(id, Ruling::EndKept(ruling));
        }
        let answer = answer(&mut stream);
        assert!(answer.contains(status), "{answer}");
    }
}

#[test]
fn a_read_waits_for_one_confirm() {
    let mut port = opened();
    let token = signed(&bearer(&port), 2);
    let mut stream = connected(&mut port, &token);
    send(&mut stream, READ, token.expose());
    port.grant_confirm();
    assert_eq!(answer(&mut stream), OK);
}

#[test]
fn a_closed_port_reads_nothing_and_its_tokens_do_not_come_back() {
    let mut port = opened();
    let token = signed(&bearer(&port), 2);
    let mut stream = connected(&mut port, &token);
    port.script.change_policy(word(true));
    assert_eq!(read(&mut port, &mut stream, &token), "");
    assert_eq!(read_anew(&mut port, &token), "");
    port.script.change_policy(word(false));
    port.script.confirm();
    assert_eq!(read_anew(&mut port, &token), FORBIDDEN);
    let token = signed(&bearer(&port), 2);
    assert_eq!(read_anew(&mut port, &token), OK);
}

#[test]
fn only_the_registrys_signature_makes_a_token() {
    let mut port = opened();
    let bearer = bearer(&port);
    assert_eq!(read_anew(&mut port, &signed(&bearer, 2)), OK);
    assert_eq!(read_anew(&mut port, &signed(&bearer, 1)), FORBIDDEN);
}

fn ending(bearer: &Bearer) -> Change {
    Change::EndTokens(Endings {
        series: bearer.series,
        tokens: vec![bearer.ending()],
        ..Endings::default()
    })
}

#[test]
fn each_end_of_a_token_counts_from_its_next_request_on_any_connection() {
    let ends: [fn(&mut Script, &Bearer); 5] = [
        |script, bearer| script.change(ending(bearer)),
        |script, bearer| script.stamp.time_ms = 1000 * bearer.ends_s + 1,
        |script, _| script.change_policy(PolicyChange::TimeCorrections(vec![(1, 9)])),
        |script, _| script.change_policy(PolicyChange::AddClientCa(issuer(KEY, "ops"))),
        |script, _| {
            script.change_policy(PolicyChange::AddClientCa(issuer(ClientId([2; 8]), "pay")))
        },
    ];
    for (number, end) in ends.iter().enumerate() {
        let mut port = opened();
        let bearer = bearer(&port);
        let token = signed(&bearer, 2);
        let mut stream = connected(&mut port, &token);
        end(&mut port.script, &bearer);
        assert_eq!(read(&mut port, &mut stream, &token), FORBIDDEN, "{number}");
        assert_eq!(read_anew(&mut port, &token), FORBIDDEN, "{number}");
    }
}

#[test]
fn a_request_that_was_held_up_gets_nothing_once_its_token_has_ended() {
    let mut port = opened();
    let bearer = bearer(&port);
    let token = signed(&bearer, 2);
    let mut stream = connected(&mut port, &token);
    let head = format!(
        "{READ} HTTP/1.1\r\nHost: kedge\r\nX-Vault-Token: {}\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n",
        token.expose()
    );
    stream.get_mut().write_all(head.as_bytes()).unwrap();
    assert_eq!(
        port.while_confirming(|| answer(&mut stream)),
        "HTTP/1.1 100 Continue"
    );
    port.script.change(ending(&bearer));
    stream.get_mut().write_all(b"{}").unwrap();
    assert_eq!(port.while_confirming(|| answer(&mut stream)), FORBIDDEN);
}

#[test]
fn its_logins_leave_most_places_to_the_librarys() {
    let mut port = opened();
    let log_in = |number: u8| {
        // Each from an address of its own.
        let socket =
            socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket
            .bind(&SocketAddr::from(([127, 0, 1, number], 0)).into())
            .unwrap();
        socket.connect(&port.address.into()).unwrap();
        let mut stream = BufReader::new(StreamOwned::new(
            port.connect(Vec::new()).conn,
            socket.into(),
        ));
        send(&mut stream, LOG_IN, "");
        stream
    };
    let _streams = Vec::from_iter((1..=40).map(log_in));
    let mut relayed = 0;
    while let Ok(request) = port.requests.recv_timeout(Duration::from_millis(300)) {
        match request {
            Request::Petition(..) => relayed += 1,
            confirm => port.grant(confirm),
        }
    }
    assert!((1..=32).contains(&relayed), "{relayed}");
}

#[test]
fn a_node_that_stops_takes_callers_until_its_balancer_can_know() {
    let mut port = opened();
    let token = signed(&bearer(&port), 2);
    let (front, runtime) = (
        port.front.clone(),
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .start_paused(true)
            .build()
            .unwrap(),
    );
    // One step of the drain, whose clock then stands.
    let mut drain = Box::pin(front.drain());
    let step = std::future::poll_fn(|cx| drain.as_mut().poll(cx).is_pending().into());
    assert!(runtime.block_on(step));
    assert_eq!(read_anew(&mut port, &token), OK);
}
