//! Sessions that open in datagrams.

use std::net::UdpSocket;

use kedge_audit::{Event as Audited, Folder};
use kedge_core::{
    crypto::UnsealKey,
    derive::DeriveRequest,
    frames::datagram::{
        DATAGRAM_BYTES, Message, Session, Side,
        opening::{Knock, Told},
        reset,
    },
    login::{self, Envelope, Minute, PetitionKey, Plea, Proof, Ruling, Stay, Verdict},
};

use super::*;

/// Long enough for an answer that is not to come.
const QUIET: Duration = Duration::from_millis(300);

/// A client that has had its welcome.
struct Opener {
    socket: UdpSocket,
    knock: Knock,
    tls: ClientConnection,
    hello: Vec<u8>,
}

fn socket(port: &Port, last_byte: u8) -> UdpSocket {
    let socket = UdpSocket::bind(SocketAddr::from(([127, 0, 0, last_byte], 0))).unwrap();
    socket.connect(port.address).unwrap();
    socket
}

fn send(socket: &UdpSocket, datagrams: &[u8]) {
    (datagrams.chunks(DATAGRAM_BYTES)).for_each(|it| _ = socket.send(it).unwrap());
}

fn receive(socket: &UdpSocket, patience: Duration) -> Option<Vec<u8>> {
    let mut buffer = [0; DATAGRAM_BYTES];
    socket.set_read_timeout(Some(patience)).unwrap();
    (socket.recv(&mut buffer).ok()).map(|length| buffer[..length].into())
}

fn flight(tls: &mut ClientConnection) -> Vec<u8> {
    let mut flight = Vec::new();
    while tls.wants_write() {
        tls.write_tls(&mut flight).unwrap();
    }
    flight
}

fn knock(id: u64, hello: Vec<u8>) -> Knock {
    let mut knock = Knock::new(id);
    assert!(knock.load(hello));
    knock
}

/// Returns the welcome and how many bytes came, or what else the client is told.
fn greet(knock: &mut Knock, socket: &UdpSocket) -> (Told, usize) {
    send(socket, &knock.datagrams());
    let mut bytes = 0;
    loop {
        let datagram = receive(socket, PATIENCE).unwrap();
        bytes += datagram.len();
        if let Some(told) = knock.hear(&datagram) {
            return (told, bytes);
        }
    }
}

fn frame(port: &Port, id: u64, request: frames::Request<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    frames::encode(
        &frames::RequestFrame::new(id, port.script.view.epoch, request),
        &mut bytes,
    );
    bytes
}

fn derive(port: &Port, id: u64) -> Vec<u8> {
    let request = DeriveRequest {
        path: "a",
        context: "",
        length: 32,
        generation: 0,
    };
    frame(port, id, frames::Request::Derive(request))
}

fn serving() -> Port {
    let mut port = Port::start();
    port.script.unix_ms = u64::MAX / 2;
    port.script.pass(script::MOMENT);
    port.script.confirm();
    port
}

impl Opener {
    fn new(port: &Port, protocols: Vec<Vec<u8>>) -> Self {
        let (socket, mut tls) = (socket(port, 1), port.tls(protocols));
        let mut knock = knock(rand::random(), flight(&mut tls));
        let hello = knock.datagrams();
        let (Told::Welcome(welcome), bytes) = greet(&mut knock, &socket) else {
            panic!("the node has room");
        };
        assert!(bytes <= hello.len());
        tls.read_tls(&mut &welcome[..]).unwrap();
        tls.process_new_packets().unwrap();
        Self {
            socket,
            knock,
            tls,
            hello,
        }
    }

    fn plain(port: &Port) -> Self {
        Self::new(port, Hello::new(None, Need::Only).protocols())
    }

    /// Not yet sent.
    fn finish(mut self, frames: &[u8]) -> (UdpSocket, Knock, Session) {
        self.tls.writer().write_all(frames).unwrap();
        assert!(self.knock.load(flight(&mut self.tls)));
        let export = |keys, label| self.tls.export_keying_material(keys, label, None);
        (
            self.socket,
            self.knock,
            Session::export(export, Side::Client).unwrap(),
        )
    }

    /// `None` if it is declined.
    fn first_answer(self, frames: &[u8]) -> Option<Option<kedge_core::error::Error>> {
        let (socket, mut knock, mut session) = self.finish(frames);
        send(&socket, &knock.datagrams());
        let mut datagram = receive(&socket, PATIENCE).unwrap();
        let is_in = knock.hear(&datagram) != Some(Told::Declined);
        is_in.then(|| next_answer(&mut &frames_in(&mut session, &mut datagram)[..]).1)
    }
}

fn frames_in(session: &mut Session, datagram: &mut [u8]) -> Vec<u8> {
    let Ok(Message::Frames(frames)) = session.open(datagram) else {
        panic!("it holds no frames");
    };
    frames.into()
}

fn answer_in(socket: &UdpSocket, session: &mut Session) -> (u64, Option<kedge_core::error::Error>) {
    let mut datagram = receive(socket, PATIENCE).unwrap();
    next_answer(&mut &frames_in(session, &mut datagram)[..])
}

#[test]
fn a_session_opens_in_six_datagrams_with_its_first_key_and_goes_on() {
    let port = serving();
    let opener = Opener::plain(&port);
    assert_eq!(opener.hello.len(), 2 * DATAGRAM_BYTES);
    let (socket, knock, mut session) = opener.finish(&derive(&port, 1));
    assert!(knock.datagrams().len() <= DATAGRAM_BYTES);
    send(&socket, &knock.datagrams());
    assert_eq!(answer_in(&socket, &mut session), (1, None));
    let mut next = Vec::new();
    session.seal(&Message::Frames(derive(&port, 2).into()), &mut next);
    send(&socket, &next);
    assert_eq!(answer_in(&socket, &mut session), (2, None));
}

/// The node reads it before it has checked the finish, while it does, or as the session begins.
#[test]
fn a_request_right_behind_its_finish_is_answered_without_a_reset() {
    let port = serving();
    for gap_us in (0..40).map(|step| 25 * (step / 2)) {
        let (socket, knock, mut session) = Opener::plain(&port).finish(&[]);
        let mut request = Vec::new();
        session.seal(&Message::First(derive(&port, 1).into()), &mut request);
        send(&socket, &knock.datagrams());
        thread::sleep(Duration::from_micros(gap_us));
        send(&socket, &request);
        // The greeting may come by itself.
        let mut replies = Vec::new();
        while !has_keys(&replies) {
            let mut datagram = receive(&socket, PATIENCE).unwrap();
            assert_ne!(datagram, reset(session.id), "{gap_us} µs behind");
            replies = frames_in(&mut session, &mut datagram);
        }
    }
}

fn has_keys(mut replies: &[u8]) -> bool {
    while let Some((frame, length)) = frames::decode::<frames::ReplyFrame>(replies).unwrap() {
        if matches!((frame.id, frame.reply), (1, frames::Reply::Keys(_))) {
            return true;
        }
        replies = &replies[length..];
    }
    false
}

#[test]
fn a_session_whose_derive_was_refused_in_a_short_cut_is_called_back_when_that_ends() {
    let mut port = leases::with_leases(false);
    let (socket, knock, mut session) = Opener::plain(&port).finish(&[]);
    send(&socket, &knock.datagrams());
    receive(&socket, PATIENCE).unwrap();
    leases::cut_off(&mut port);
    let mut request = Vec::new();
    session.seal(&Message::Frames(derive(&port, 1).into()), &mut request);
    send(&socket, &request);
    assert!(answer_in(&socket, &mut session).1.is_some());
    port.script.confirm();
    let call = frames_in(&mut session, &mut receive(&socket, PATIENCE).unwrap());
    assert_eq!(call, frames::datagram::pacer::wait_frame(Duration::ZERO));
}

#[test]
fn a_recorded_opening_is_not_answered_again() {
    let port = serving();
    let opener = Opener::plain(&port);
    let hello = opener.hello.clone();
    let (socket, mut knock, mut session) = opener.finish(&derive(&port, 1));
    send(&socket, &knock.datagrams());
    assert_eq!(answer_in(&socket, &mut session), (1, None));
    send(&socket, &knock.datagrams());
    assert_eq!(receive(&socket, QUIET), None);
    send(&socket, &hello);
    (0..2).for_each(|_| _ = receive(&socket, PATIENCE).unwrap());
    send(&socket, &knock.datagrams());
    let reply = receive(&socket, PATIENCE).unwrap();
    assert_eq!(knock.hear(&reply), Some(Told::Declined));
}

#[test]
fn a_finish_from_another_address_is_not_answered() {
    let port = serving();
    let (own, knock, mut session) = Opener::plain(&port).finish(&derive(&port, 1));
    let other = socket(&port, 2);
    send(&other, &knock.datagrams());
    assert_eq!(receive(&other, QUIET), None);
    send(&own, &knock.datagrams());
    assert_eq!(answer_in(&own, &mut session), (1, None));
}

#[test]
fn no_session_opens_without_a_listed_certificate_and_its_key() {
    let mut port = serving();
    let first_answer = |port: &Port| Opener::plain(port).first_answer(&derive(port, 1));
    assert_eq!(first_answer(&port), Some(None));
    port.credential.key = signer(&KeyPair::generate().unwrap());
    assert_eq!(first_answer(&port), None);
    port.credential = issue(&new_ca("known"), 1);
    assert_eq!(first_answer(&port), None);
    // Without news the verifier passes every certificate, and names no caller.
    port.script.unix_ms = 0;
    port.script.pass(2 * script::SECOND);
    assert_eq!(first_answer(&port), None);
}

#[test]
fn a_certificate_that_is_refused_in_an_opening_has_a_record() {
    let mut port = serving();
    port.credential = issue(&new_ca("known"), 1);
    assert_eq!(Opener::plain(&port).first_answer(&derive(&port, 1)), None);
    let (deadline, mut refused) = (std::time::Instant::now() + PATIENCE, Vec::new());
    while refused.is_empty() {
        assert!(std::time::Instant::now() < deadline, "it has no record");
        thread::sleep(script::MOMENT);
        let (mut folder, gate) = (Folder::default(), port.script.node.gate());
        folder.add(port.audit.path()).unwrap();
        let read = folder.read(gate.node, &gate.audit_keys(), &[], |entry| {
            if let Audited::CertificateRefused { from, .. } = entry.record.event {
                refused.push(from);
            }
        });
        read.unwrap();
    }
    assert_eq!(refused, [std::net::Ipv4Addr::LOCALHOST]);
}

#[test]
fn an_opening_pins_its_client_to_the_secret_that_it_names() {
    let port = serving();
    let mut protocols = Hello::new(None, Need::Only).protocols();
    protocols.push(kedge_core::hello::pin_offer(Hash([7; 32])));
    let answer = Opener::new(&port, protocols).first_answer(&derive(&port, 1));
    assert!(answer.unwrap().is_some());
}

#[test]
fn an_openings_first_lease_is_fetched_from_its_hello_on() {
    let (mut port, nonce) = (serving(), Nonce([7; 16]));
    let opener = Opener::new(&port, Hello::new(Some(nonce), Need::Only).protocols());
    let request = port.next_request();
    let leaf = Some(nonce_leaf(&nonce));
    assert!(matches!(request, Request::Confirm { nonces, .. } if nonces == leaf));
    let lease = frames::Request::Lease {
        nonce,
        roster: None,
        signer: None,
        seen: None,
    };
    let (socket, knock, mut session) = opener.finish(&frame(&port, 1, lease));
    send(&socket, &knock.datagrams());
    let hints = frames_in(&mut session, &mut receive(&socket, PATIENCE).unwrap());
    let (first, _) = frames::decode::<frames::ReplyFrame>(&hints)
        .unwrap()
        .unwrap();
    assert!(matches!(first.reply, frames::Reply::Directions(_)));
    port.grant(request);
    assert_eq!(answer_in(&socket, &mut session), (1, None));
}

#[test]
fn hellos_that_never_finish_cost_a_client_one_more_trip() {
    let port = serving();
    let (junk, own) = (socket(&port, 2), socket(&port, 1));
    let asks_for_a_token = |id| greet(&mut knock(id, vec![0]), &junk).0 == Told::Repeat;
    assert!((0..10_000).any(asks_for_a_token));
    let mut tls = port.tls(Hello::new(None, Need::Only).protocols());
    let mut knock = knock(1, flight(&mut tls));
    assert!(matches!(
        greet(&mut knock, &own).0,
        Told::Repeat | Told::Welcome(_)
    ));
    assert!(matches!(greet(&mut knock, &own).0, Told::Welcome(_)));
}

#[test]
fn a_hello_that_would_need_a_second_is_declined() {
    let mut port = serving();
    port.groups = vec![X25519MLKEM768];
    let mut hello = flight(&mut port.tls(Hello::new(None, Need::Only).protocols()));
    // Its only key share, with that group's number and length, becomes an unknown group's.
    let share = hello.windows(4).position(|it| it == [0x11, 0xec, 4, 192]);
    hello[share.unwrap()] = 0x7a;
    let told = greet(&mut knock(1, hello), &socket(&port, 1)).0;
    assert_eq!(told, Told::Declined);
}

#[test]
fn a_client_that_has_missed_its_apps_name_is_told_again() {
    let port = serving();
    let (socket, knock, mut session) = Opener::plain(&port).finish(&[]);
    send(&socket, &knock.datagrams());
    let greeting = frames_in(&mut session, &mut receive(&socket, PATIENCE).unwrap());
    for (id, is_first) in [(1, true), (2, false)] {
        let (mut datagram, frames) = (Vec::new(), derive(&port, id).into());
        let kind = [Message::Frames, Message::First][usize::from(is_first)];
        session.seal(&kind(frames), &mut datagram);
        send(&socket, &datagram);
        let answer = frames_in(&mut session, &mut receive(&socket, PATIENCE).unwrap());
        assert_eq!(answer.starts_with(&greeting), is_first);
    }
}

/// A login whose proof is by `holder`, and whose derive follows the finish. The registry names this certificate, if any.
/// Returns the proof, and whether that derive is answered.
fn log_in(
    port: &mut Port,
    holder: impl FnOnce(&[u8]) -> Vec<u8>,
    certificate: Option<&CertifiedKey>,
) -> (Vec<u8>, bool) {
    let hello = Hello::new(None, Need::Only).protocols();
    let opener = Opener::new(port, [hello.clone(), vec![login::ALPN.into()]].concat());
    let plea = Plea::Signed {
        wish: login::Wish::Renew,
        chain: Vec::new(),
        scheme: 0,
        signature: Vec::new(),
    };
    let key = PetitionKey(UnsealKey::from_seed(&script::key(3)).public());
    // Any node that has carried it could send it again.
    let rng = &mut <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1);
    let envelope = Envelope::new(rng);
    let petition = envelope.seal_plea(&plea, &key, rng).unwrap();
    let export =
        |bytes, label, context| (opener.tls).export_keying_material(bytes, label, Some(context));
    let signature = holder(&Proof::to_sign(&kedge_core::wire::encode(&petition), export).unwrap());
    let proof = Proof {
        certificate: port.credential.cert[0].to_vec(),
        scheme: signer_of(&port.credential).scheme().into(),
        signature: signature.clone(),
    };
    let data = [
        login::framed(&petition),
        login::framed(&Stay(hello)),
        login::framed(&proof),
    ];
    let (socket, knock, mut session) = opener.finish(&data.concat());
    send(&socket, &knock.datagrams());
    let Request::Petition(id, _) = port.next_request() else {
        panic!("a login asks for a ruling");
    };
    let mut early = Vec::new();
    session.seal(&Message::First(derive(port, 1).into()), &mut early);
    send(&socket, &early);
    assert_eq!(receive(&socket, QUIET), None);
    let minute = Minute::Certified {
        app: "a".parse().unwrap(),
        instance: String::new(),
        is_renewal: false,
        certificate: certificate.map(|it| it.cert[0].to_vec().into()),
    };
    (port.front).ruled(
        id,
        envelope.seal_verdict(&Ok(Verdict::Listed), Some(minute), rng),
    );
    let mut datagram = receive(&socket, PATIENCE).unwrap();
    let Ok(Message::Ruling(ruling)) = session.open(&mut datagram) else {
        panic!("the ruling comes first");
    };
    let ruling = kedge_core::wire::decode(&ruling);
    assert!(matches!(ruling, Ok(Ruling::Sealed { minute: None, .. })));
    match session
        .open(&mut receive(&socket, PATIENCE).unwrap())
        .unwrap()
    {
        Message::Frames(frames) => (signature, next_answer(&mut &frames[..]) == (1, None)),
        other => {
            assert!(other == Message::Bye);
            (signature, false)
        }
    }
}

fn signer_of(holder: &CertifiedKey) -> Box<dyn rustls::sign::Signer> {
    let schemes = (default_provider().signature_verification_algorithms).supported_schemes();
    holder.key.choose_scheme(&schemes).unwrap()
}

#[test]
fn a_login_gets_in_only_with_the_key_of_a_good_certificate_that_the_registry_has_named() {
    let mut port = serving();
    let by = |holder: &CertifiedKey| {
        let signer = signer_of(holder);
        move |message: &[u8]| signer.sign(message).unwrap()
    };
    let (own, unlisted) = (port.credential.clone(), issue(&new_ca("known"), 1));
    let (proof, is_served) = log_in(&mut port, by(&own), Some(&own));
    assert!(is_served);
    assert!(!log_in(&mut port, |_| proof, Some(&own)).1);
    assert!(!log_in(&mut port, by(&unlisted), Some(&own)).1);
    assert!(!log_in(&mut port, by(&unlisted), Some(&unlisted)).1);
    assert!(!log_in(&mut port, by(&own), None).1);
}
