//! Sessions that open in datagrams.

use std::net::UdpSocket;

use kedge_core::{
    derive::DeriveRequest,
    frames::datagram::{
        DATAGRAM_BYTES, Message, Session, Side,
        opening::{Knock, Told},
    },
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
        let mut knock = Knock::new(rand::random(), flight(&mut tls)).unwrap();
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
        let knock = self.knock.finish(flight(&mut self.tls)).unwrap();
        let export = |keys, label| self.tls.export_keying_material(keys, label, None);
        (
            self.socket,
            knock,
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
    let asks_for_a_token =
        |id| greet(&mut Knock::new(id, vec![0]).unwrap(), &junk).0 == Told::Repeat;
    assert!((0..10_000).any(asks_for_a_token));
    let mut tls = port.tls(Hello::new(None, Need::Only).protocols());
    let mut knock = Knock::new(1, flight(&mut tls)).unwrap();
    assert!(matches!(
        greet(&mut knock, &own).0,
        Told::Repeat | Told::Welcome(_)
    ));
    assert!(matches!(greet(&mut knock, &own).0, Told::Welcome(_)));
}
