//! The client port's safety rules, in front of a scripted node that confirms only when told to.

mod batches;
mod branches;
mod denials;
mod held;
mod leases;
mod loans;
mod logins;
mod marks;
mod memory;
mod old_clients;
mod openings;
mod parked;
mod trails;
mod truth;
mod vault;
mod vault_memory;
mod vetoes;

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    num::NonZeroUsize,
    sync::{Arc, Barrier, mpsc},
    thread,
    time::Duration,
};

use kedge_core::{
    frames,
    hello::{Hello, Need},
    ids::{Hash, Nonce},
    lease::{Lease, LeaseTerms, Roster, nonce_leaf},
    log::{Block, Effect, Header, Key, Record, ValueRef},
    policy::{ClientCa, PolicyChange, Rates, UriScheme},
    session::ToRegistry,
    status::Refusal,
    wire,
};
use kedge_front::{Front, Setup};
use kedge_node::{Event, Output, Reply, Request};
use kedge_testkit::script::{self, Script, caller, child_of, root, secret};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, SanType};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::{
    AlertDescription, ClientConfig, ClientConnection, HandshakeKind, RootCertStore, StreamOwned,
    crypto::{
        CryptoProvider, SupportedKxGroup,
        aws_lc_rs::{
            default_provider,
            kx_group::{SECP256R1, SECP384R1, X25519, X25519MLKEM768},
            sign::any_ecdsa_type,
        },
    },
    pki_types::PrivateKeyDer,
    sign::{CertifiedKey, SigningKey, SingleCertAndKey},
};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(30);

#[test]
fn a_request_does_not_join_a_round_that_has_been_sent() {
    let mut port = Port::start();
    let mut first = port.ask("GET /v1/secrets/a");
    let first_round = port.next_request();
    let mut second = port.ask("GET /v1/secrets/a");
    let Request::Confirm { token, .. } = port.next_request() else {
        panic!("a read asks for a confirm")
    };
    let result = Err(Refusal::Removed);
    port.front.reply(Reply::Confirmed { token, result });
    port.grant(first_round);
    assert_eq!(first.next().unwrap(), "HTTP/1.1 404 Not Found");
    assert_eq!(second.next().unwrap(), "HTTP/1.1 503 Service Unavailable");
}

#[test]
fn a_read_that_waits_for_the_disk_holds_up_no_other_request() {
    let mut port = Port::start();
    port.store("a", "from the disk\n");
    let (began, reading) = mpsc::channel();
    let disk = Arc::new(Barrier::new(2));
    let (slow, script_thread) = (disk.clone(), thread::current().id());
    port.script.disk.make_cold(move || {
        if thread::current().id() != script_thread {
            began.send(()).unwrap();
            slow.wait();
        }
    });
    let mut cold = port.ask("GET /v1/secrets/a");
    port.grant_confirm();
    reading.recv_timeout(PATIENCE).unwrap();
    assert_eq!(
        port.ask("GET /v1/status").next().unwrap(),
        "HTTP/1.1 200 OK"
    );
    disk.wait();
    assert!(cold.any(|line| line == "from the disk"));
}

#[test]
fn an_app_past_its_rate_is_refused_also_on_a_new_connection() {
    let mut port = Port::start();
    let rates = Rates {
        reads: Some(1),
        ..Rates::default()
    };
    (port.script).change_policy(PolicyChange::Rates(caller().app, rates));
    port.script.confirm();
    // A page of a thousand counts as ten reads.
    let mut list = port.ask("GET /v1/secrets?limit=1000");
    port.grant_confirm();
    assert_eq!(list.next().unwrap(), "HTTP/1.1 200 OK");
    drop(list);
    let refused = port.ask("GET /v1/secrets/a").next().unwrap();
    assert_eq!(refused, "HTTP/1.1 429 Too Many Requests");
}

#[test]
fn a_plain_write_is_confirmed_before_it_is_taken() {
    let mut port = Port::start();
    let _writer = port.ask("PUT /v1/secrets/a");
    port.grant_confirm();
    assert!(matches!(port.next_request(), Request::Write { .. }));
}

#[test]
fn a_nonce_in_the_hello_goes_to_the_registry_before_the_handshake_ends() {
    let (port, nonce) = (Port::start(), Nonce([7; 16]));
    let offer = [frames::NONCE_ALPN_PREFIX, &nonce.0].concat();
    let mut stream = port.connect(vec![frames::ALPN.into(), offer]);
    stream.conn.write_tls(&mut stream.sock).unwrap();
    let leaf = Some(nonce_leaf(&nonce));
    assert!(matches!(port.next_request(), Request::Confirm { nonces, .. } if nonces == leaf));
}

#[test]
fn a_crowded_port_refuses_spares_before_the_handshake_and_closes_them_for_callers_in_need() {
    // Of 70 connections, the 57th makes it crowded.
    let (files, current) = (getrlimit(Resource::Nofile), Some(160));
    setrlimit(Resource::Nofile, Rlimit { current, ..files }).unwrap();
    let mut port = Port::start();
    setrlimit(Resource::Nofile, files).unwrap();
    let dial = |port: &Port, need| port.connect(Hello::new(None, need).protocols());
    let ask = |stream: &mut StreamOwned<_, _>, request| {
        let (frame, mut bytes) = (
            frames::RequestFrame {
                id: 1,
                request_id: "",
                epoch: 0,
                request,
            },
            Vec::new(),
        );
        frames::encode(&frame, &mut bytes);
        stream.write_all(&bytes)?;
        loop {
            let mut length = [0; 4];
            stream.read_exact(&mut length)?;
            let mut body = vec![0; u32::from_le_bytes(length) as usize];
            stream.read_exact(&mut body)?;
            if wire::decode::<frames::ReplyFrame>(&body).unwrap().id == 1 {
                return io::Result::Ok(());
            }
        }
    };
    let ping = |stream: &mut _| ask(stream, frames::Request::Ping);
    let status = |stream: &mut _| ask(stream, frames::Request::Status);
    let open = |port: &Port| {
        let mut stream = dial(port, Need::Only);
        ping(&mut stream).unwrap();
        stream
    };
    let (mut used, mut waiting) = (open(&port), open(&port));
    let (request, mut bytes) = (
        frames::Request::Watch {
            prefix: "",
            after: None,
        },
        Vec::new(),
    );
    frames::encode(
        &frames::RequestFrame {
            id: 2,
            request_id: "",
            epoch: 0,
            request,
        },
        &mut bytes,
    );
    waiting.write_all(&bytes).unwrap();
    let mut spares = Vec::from_iter((0..55).map(|_| open(&port)));

    let error = ping(&mut dial(&port, Need::Spare)).unwrap_err();
    let alert = rustls::Error::AlertReceived(AlertDescription::InternalError);
    assert_eq!(error.downcast::<rustls::Error>().unwrap(), alert);
    port.while_confirming(|| {
        for _ in 0..55 {
            thread::sleep(Duration::from_millis(100));
            status(&mut used).unwrap();
        }
    });
    // More than it has room for beside the spares.
    let mut newcomers = Vec::from_iter((0..30).map(|_| open(&port)));
    newcomers.extend([used, waiting]);
    assert!(newcomers.iter_mut().all(|stream| ping(stream).is_ok()));
    spares.retain_mut(|stream| ping(stream).is_ok());
    assert_eq!(spares.len(), 55 - 30);
}

#[test]
fn a_renewal_waits_for_the_node_to_come_back() {
    let mut port = Port::start();
    port.script.pass(10 * script::SECOND);
    assert_eq!(port.script.refusal(), Some(Refusal::NoRegistry));
    let request = frames::Request::Lease {
        seen: None,
        nonce: Nonce([7; 16]),
        roster: Some(Default::default()),
        signer: None,
    };
    let (mut stream, mut bytes) = (port.connect(Hello::without_hints().protocols()), Vec::new());
    frames::encode(
        &frames::RequestFrame {
            id: 1,
            request_id: "",
            epoch: 1,
            request,
        },
        &mut bytes,
    );
    stream.write_all(&bytes).unwrap();
    let request = port.next_request();
    assert!(matches!(
        request,
        Request::Confirm {
            nonces: Some(_),
            ..
        }
    ));
    port.script.handle(Event::Request(request));
    port.script.pass(script::SECOND);
    assert_eq!(port.script.replies().count(), 0);
}

#[test]
fn a_watch_gets_no_heartbeat_without_a_new_confirm() {
    let mut port = Port::start();
    let mut events = port.watch();
    assert_eq!(events.next().unwrap(), "error");
}

#[test]
fn a_watch_tells_no_change_to_a_client_that_was_revoked_before_it() {
    let mut port = Port::start();
    let mut events = port.watch().filter(|kind| kind != "heartbeat");
    port.apply_a_change();
    assert_eq!(port.while_confirming(|| events.next()).unwrap(), "delete");

    let revocation = PolicyChange::RevokeInstance(caller().app, caller().instance);
    port.script.change_policy(revocation);
    port.script.confirm();
    port.apply_a_change();
    assert_eq!(port.while_confirming(|| events.next()).unwrap(), "error");
}

#[test]
fn a_certificate_is_worthless_without_its_key() {
    let mut port = Port::start();
    assert_eq!(
        port.ask("GET /v1/status").next().unwrap(),
        "HTTP/1.1 200 OK"
    );
    port.credential.key = signer(&KeyPair::generate().unwrap());
    assert_eq!(port.ask("GET /v1/status").next(), None);
}

#[test]
fn a_certificate_from_an_unknown_ca_or_with_two_uris_is_turned_away() {
    let mut port = Port::start();
    port.script.unix_ms = u64::MAX / 2;
    port.script.confirm();
    // The second has the listed CA's name, and another key.
    let [unknown, namesake] = ["unknown", "known"].map(|name| issue(&new_ca(name), 1));
    for credential in [unknown, namesake, issue(&port.ca, 2)] {
        port.credential = credential;
        assert_eq!(port.ask("GET /v1/status").next(), None);
    }
}

#[test]
fn a_node_without_news_passes_no_judgement_on_a_certificate() {
    let mut port = Port::start();
    port.credential = issue(&new_ca("listed meanwhile"), 1);
    port.script.pass(2 * script::SECOND);
    let answer = Vec::from_iter(port.ask("GET /v1/status"));
    assert_eq!(answer[0], "HTTP/1.1 503 Service Unavailable");
    assert!(answer.iter().any(|it| it.starts_with("link: <https://")));
    assert!(answer.last().unwrap().contains("can't check certificates"));
    // Its protocol last ran long ago by the wall clock, as if it had been paused since.
    port.script.confirm();
    let answer = port.ask("GET /v1/status").next();
    assert_eq!(answer.unwrap(), "HTTP/1.1 503 Service Unavailable");
    port.script.unix_ms = u64::MAX / 2;
    port.script.confirm();
    assert_eq!(port.ask("GET /v1/status").next(), None);
}

#[test]
fn a_client_gets_the_key_exchange_that_it_offers_first_without_a_second_hello() {
    let mut port = Port::start();
    let all = [X25519MLKEM768, X25519, SECP256R1, SECP384R1];
    for first in 0..all.len() {
        port.groups = all[first..].to_vec();
        let mut stream = port.connect(Vec::new());
        stream.conn.complete_io(&mut stream.sock).unwrap();
        let group = stream.conn.negotiated_key_exchange_group().unwrap();
        assert_eq!(group.name(), all[first].name());
        assert_eq!(stream.conn.handshake_kind(), Some(HandshakeKind::Full));
    }
}

#[test]
fn a_stamped_derive_needs_no_confirm_only_within_a_leases_time_after_one_that_had_it() {
    let mut port = Port::start();
    // So that its own clock never says that its news is old.
    port.script.unix_ms = u64::MAX / 2;
    let mut stream = BufReader::new(port.connect(Vec::new()));
    // Each confirm meanwhile gets `refusal`, or else is granted.
    let mut status = |stamp: &str, refusal: Option<Refusal>| {
        let body = r#"{"path":"a"}"#;
        let head =
            format!("POST /v1/derive HTTP/1.1\r\nHost: kedge\r\nContent-Length: 12\r\n{stamp}");
        write!(stream.get_mut(), "{head}\r\n\r\n{body}").unwrap();
        thread::scope(|scope| {
            let answer = scope.spawn(|| {
                let mut answer = Vec::new();
                stream.read_until(b'}', &mut answer).unwrap();
                String::from_utf8_lossy(&answer[9..12]).into_owned()
            });
            while !answer.is_finished() {
                match (port.requests.recv_timeout(script::MOMENT), refusal.clone()) {
                    (
                        Ok(Request::Confirm { token, .. } | Request::Stand { token }),
                        Some(refusal),
                    ) => {
                        let result = Err(refusal);
                        port.front.reply(Reply::Confirmed { token, result });
                    }
                    (Ok(request), _) => port.grant(request),
                    _ => {}
                }
            }
            answer.join().unwrap()
        })
    };
    let cut_off = || Some(Refusal::NoRegistry);
    assert_eq!(status("Kedge-Time: 1000", cut_off()), "503");
    assert_eq!(status("Kedge-Time: 1000", cut_off()), "503");
    assert_eq!(status("Kedge-Time: 1000", None), "200");
    for (stamp, expected) in [
        ("Kedge-Time: 1001", "200"),
        ("Kedge-Time: 1007", "200"),
        ("Kedge-Time: 1008", "503"),
        ("Kedge-Time: 999", "503"),
        ("Accept: */*", "503"),
        ("Kedge-Time: 1800000000000", "400"),
    ] {
        assert_eq!(status(stamp, cut_off()), expected, "{stamp}");
    }
}

struct Port {
    script: Script,
    front: Front,
    requests: mpsc::Receiver<Request>,
    address: SocketAddr,
    ca: CertifiedIssuer<'static, KeyPair>,
    credential: CertifiedKey,
    groups: Vec<&'static dyn SupportedKxGroup>,
    /// Of the last block that the port was told of.
    header: Header,
    audit: TempDir,
}

impl Port {
    fn start() -> Self {
        Self::of(Script::serving())
    }

    fn of(script: Script) -> Self {
        Self::with_vault(script, None)
    }

    fn with_vault(mut script: Script, vault: Option<TcpListener>) -> Self {
        let ca = new_ca("known");
        let listed = ClientCa::new(ca.der().to_vec(), UriScheme::Native);
        script.change_policy(PolicyChange::AddClientCa(listed));
        script.confirm();
        // The kernel picks a port that is free for TCP, and the node needs it for UDP too.
        let listener = std::iter::repeat_with(|| TcpListener::bind("127.0.0.1:0").unwrap())
            .find(|it| std::net::UdpSocket::bind(it.local_addr().unwrap()).is_ok())
            .unwrap();
        let (address, audit) = (listener.local_addr().unwrap(), TempDir::new().unwrap());
        let ((to_node, requests), own) = (mpsc::channel(), issue(&ca, 1));
        let setup = Setup {
            gate: script.node.gate(),
            root: root(),
            listener,
            vault,
            tls_key: own.key,
            threads: NonZeroUsize::MIN,
            audit: kedge_service::Subfolder::at(audit.path()).unwrap(),
            to_node: Box::new(move |request| drop(to_node.send(request))),
        };
        let front = Front::start(setup, &mut Default::default()).unwrap();
        front.certificate(0, own.cert[0].to_vec());
        front.applied(&script::block(script.header.clone()));
        Self {
            header: script.header.clone(),
            credential: issue(&ca, 1),
            groups: default_provider().kx_groups,
            audit,
            script,
            front,
            requests,
            address,
            ca,
        }
    }

    /// Nothing is sent yet.
    fn connect(&self, protocols: Vec<Vec<u8>>) -> StreamOwned<ClientConnection, TcpStream> {
        let socket = TcpStream::connect(self.address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        StreamOwned::new(self.tls(protocols), socket)
    }

    fn tls(&self, protocols: Vec<Vec<u8>>) -> ClientConnection {
        let mut roots = RootCertStore::empty();
        roots.add(self.ca.der().clone()).unwrap();
        let provider = CryptoProvider {
            kx_groups: self.groups.clone(),
            ..default_provider()
        };
        let config = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(self.credential.clone())));
        let name = "localhost".try_into().unwrap();
        ClientConnection::new_with_alpn(config.into(), name, protocols).unwrap()
    }

    /// The lines of the answer, on a new connection.
    fn ask(&self, request: &str) -> impl Iterator<Item = String> + use<> {
        self.ask_with(request, "", "")
    }

    /// Each of `headers` ends with CRLF.
    fn ask_with(
        &self,
        request: &str,
        headers: &str,
        body: &str,
    ) -> impl Iterator<Item = String> + use<> {
        let mut stream = self.connect(Vec::new());
        let head = format!(
            "{request} HTTP/1.1\r\nHost: kedge\r\n{headers}Content-Length: {}\r\n\r\n{body}",
            body.len()
        );
        // A refused client may hear so here, or when it reads.
        let _ = stream.write_all(head.as_bytes());
        BufReader::new(stream).lines().map_while(Result::ok)
    }

    /// The error that the library's request gets under a good lease, if any.
    fn ask_framed(&mut self, request: frames::Request<'_>) -> Option<kedge_core::error::Error> {
        self.ask_offering(Hello::new(None, Need::Only).protocols(), request)
    }

    fn ask_offering(
        &mut self,
        protocols: Vec<Vec<u8>>,
        request: frames::Request<'_>,
    ) -> Option<kedge_core::error::Error> {
        let mut stream = self.connect(protocols);
        let (id, epoch, mut bytes) = (1, self.script.view.epoch, Vec::new());
        frames::encode(&frames::RequestFrame::new(id, epoch, request), &mut bytes);
        stream.write_all(&bytes).unwrap();
        self.while_confirming(|| next_answer(&mut stream).1)
    }

    /// The kinds of the events after the first heartbeat.
    fn watch(&mut self) -> impl Iterator<Item = String> + use<> {
        let lines = self.ask("GET /v1/watch");
        let mut events = lines.filter_map(|line| Some(line.strip_prefix("event: ")?.to_owned()));
        self.grant_confirm();
        assert_eq!(events.next().unwrap(), "heartbeat");
        events
    }

    fn next_request(&self) -> Request {
        self.requests.recv_timeout(PATIENCE).unwrap()
    }

    fn grant_confirm(&mut self) {
        self.grant(self.next_request());
    }

    fn while_confirming<T: Send>(&mut self, wait: impl FnOnce() -> T + Send) -> T {
        thread::scope(|scope| {
            let waiting = scope.spawn(wait);
            while !waiting.is_finished() {
                if let Ok(request) = self.requests.recv_timeout(script::MOMENT) {
                    self.grant(request);
                }
            }
            waiting.join().unwrap()
        })
    }

    fn grant(&mut self, request: Request) {
        assert!(matches!(
            request,
            Request::Confirm { .. } | Request::Stand { .. }
        ));
        let seen = self.script.outputs.len();
        self.script.handle(Event::Request(request));
        // A later round would begin only once this one is overdue, and the port would see a cut.
        let begun = |script: &Script| {
            script.outputs[seen..].iter().rev().find_map(|it| match it {
                Output::Registry {
                    message: ToRegistry::Confirm(confirm),
                    ..
                } => Some((confirm.id, confirm.nonces)),
                _ => None,
            })
        };
        if begun(&self.script).is_none() {
            self.script.await_round();
        }
        let (id, nonces) = begun(&self.script).unwrap();
        let mut confirmed = self.script.confirmed(id);
        confirmed.lease = nonces.map(|nonces| self.lease_for(nonces));
        self.script.answer(confirmed);
        for output in self.script.outputs.drain(..) {
            if let Output::Reply(reply) = output {
                self.front.reply(reply);
            }
        }
    }

    fn lease_for(&self, nonces: Hash) -> Lease {
        let terms = LeaseTerms {
            nonces,
            era: 0,
            epoch: self.script.view.epoch,
            height: self.script.stamp.head.height,
            roster: Roster::of(&self.script.view).hash(),
        };
        let registry = kedge_core::crypto::SigningKey::from_seed(&script::key(2));
        Lease {
            terms: registry.sign(&root().cluster(), terms),
            path: Default::default(),
            later: Vec::new(),
        }
    }

    fn store(&mut self, name: &str, value: &'static str) {
        self.store_all([name.to_owned()], value);
    }

    fn store_all(&mut self, names: impl IntoIterator<Item = String>, value: &'static str) {
        let key = |name: String| Key::secret(caller().app.id(), &name);
        self.store_under(names.into_iter().map(key), value);
    }

    fn store_under(&mut self, keys: impl IntoIterator<Item = Key>, value: &'static str) {
        let block = self.block_of(keys, value, None);
        self.script.spread(&block);
        self.script.anchor(&block);
        self.script.confirm();
    }

    fn block_of(
        &self,
        keys: impl IntoIterator<Item = Key>,
        value: &'static str,
        expires_ms: Option<u64>,
    ) -> Block {
        let (mut header, digest_key) = (
            child_of(&self.script.header).header().clone(),
            secret().digest_key(),
        );
        let put = |key: Key| {
            header.version += 1;
            let current = ValueRef {
                version: header.version,
                len: value.len() as u32,
                hash: digest_key.value_hash(value.as_bytes()),
            };
            let record = Record::plain(key, current, None, expires_ms);
            header.digest ^= digest_key.record(&record);
            let value = value.into();
            Effect::Put { record, value }
        };
        let effects = keys.into_iter().map(put).collect();
        Block::new(header, effects, Vec::new())
    }

    fn apply_a_change(&mut self) {
        let version = self.header.version + 1;
        let key = Key::secret(caller().app.id(), "a");
        self.header = Header {
            version,
            ..child_of(&self.header).header().clone()
        };
        let effects = vec![Effect::Delete { key, version }];
        let block = Block::new(self.header.clone(), effects, Vec::new());
        self.header = block.header().clone();
        self.front.applied(&block);
    }
}

/// The id of the next reply that is no hint, and its error if it is one.
fn next_answer(stream: &mut impl Read) -> (u64, Option<kedge_core::error::Error>) {
    take_answer(stream, |frame| match frame.reply {
        frames::Reply::Error(error) => (frame.id, Some(error)),
        _ => (frame.id, None),
    })
}

fn take_answer<T>(stream: &mut impl Read, take: impl FnOnce(frames::ReplyFrame) -> T) -> T {
    loop {
        let mut length = [0; 4];
        stream.read_exact(&mut length).unwrap();
        let mut body = vec![0; u32::from_le_bytes(length) as usize];
        stream.read_exact(&mut body).unwrap();
        let frame = wire::decode::<frames::ReplyFrame>(&body)
            .unwrap()
            .normalized();
        if frame.id != 0 {
            return take(frame);
        }
    }
}

fn new_ca(name: &str) -> CertifiedIssuer<'static, KeyPair> {
    let mut params = CertificateParams::default();
    (params.distinguished_name).push(rcgen::DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

/// Good for the node and for a client.
fn issue(ca: &CertifiedIssuer<KeyPair>, uris: usize) -> CertifiedKey {
    issue_as(ca, "kedge://pay/web/write", uris)
}

fn issue_as(ca: &CertifiedIssuer<KeyPair>, uri: &str, uris: usize) -> CertifiedKey {
    let key = KeyPair::generate().unwrap();
    let mut params = CertificateParams::new(["localhost".into()]).unwrap();
    let uri = uri.try_into().unwrap();
    params
        .subject_alt_names
        .extend(vec![SanType::URI(uri); uris]);
    CertifiedKey::new(
        vec![params.signed_by(&key, ca).unwrap().into()],
        signer(&key),
    )
}

fn signer(key: &KeyPair) -> Arc<dyn SigningKey> {
    any_ecdsa_type(&PrivateKeyDer::Pkcs8(key.serialize_der().into())).unwrap()
}
