//! What the rivals share: certificates, sockets and meters.

use std::{fs, net::UdpSocket, sync::Arc, thread, time::Duration};

use kedge_core::frames::datagram::{DATAGRAM_BYTES, Message, Session};
use rustix::time::{ClockId, clock_gettime};
use rustls::{
    RootCertStore,
    pki_types::{CertificateDer, PrivateKeyDer},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};

pub const COUNT: u32 = 600;
pub const REQUEST: [u8; 60] = [7; 60];
pub const ANSWER: [u8; 50] = [9; 50];

/// One certificate serves both ends.
pub struct Identity {
    pub leaf: CertificateDer<'static>,
    pub key: PrivateKeyDer<'static>,
    pub roots: RootCertStore,
    pub verifier: Arc<dyn ClientCertVerifier>,
}

pub fn identity() -> Identity {
    let mut params = rcgen::CertificateParams::new(["ca".to_string()]).unwrap();
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let [ca_key, key] = [(); 2].map(|()| rcgen::KeyPair::generate().unwrap());
    let ca = rcgen::CertifiedIssuer::self_signed(params, ca_key).unwrap();
    let names = [
        "node".into(),
        "x".repeat(60),
        "y".repeat(60),
        "z".repeat(60),
    ];
    let leaf = rcgen::CertificateParams::new(names).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(ca.der().clone()).unwrap();
    Identity {
        leaf: leaf.signed_by(&key, &ca).unwrap().der().clone(),
        key: key.serialize_der().try_into().unwrap(),
        verifier: (WebPkiClientVerifier::builder_with_provider(
            roots.clone().into(),
            rustls::crypto::aws_lc_rs::default_provider().into(),
        )
        .build())
        .unwrap(),
        roots,
    }
}

pub fn cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Bytes and packets.
pub fn traffic() -> [f32; 2] {
    let text = fs::read_to_string("/proc/net/dev").unwrap();
    let line = text
        .lines()
        .find(|it| it.trim().starts_with("lo:"))
        .unwrap();
    [1, 2].map(|field| line.split_whitespace().nth(field).unwrap().parse().unwrap())
}

pub fn measure(name: &str, mut serve: impl FnMut() + Send, mut ask: impl FnMut()) {
    let (before, began) = (traffic(), cpu());
    let node = thread::scope(|scope| {
        let node = scope.spawn(|| {
            (0..COUNT).for_each(|_| serve());
            cpu()
        });
        for _ in 0..COUNT {
            ask();
            thread::sleep(Duration::from_millis(2));
        }
        node.join().unwrap()
    });
    let [node, client] = [node, cpu() - began].map(|it| (it / COUNT).as_micros());
    let [bytes, packets] = [0, 1].map(|at| (traffic()[at] - before[at]) / COUNT as f32);
    println!(
        "{name:24} node {node} us, client {client} us, {packets:.1} packets, {bytes:.0} bytes"
    );
}

pub fn sockets() -> [UdpSocket; 2] {
    let [near, far] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    near.connect(far.local_addr().unwrap()).unwrap();
    far.connect(near.local_addr().unwrap()).unwrap();
    [near, far]
}

pub fn send(socket: &UdpSocket, datagrams: &[u8]) {
    (datagrams.chunks(DATAGRAM_BYTES)).for_each(|it| _ = socket.send(it).unwrap());
}

pub fn receive_until<T>(socket: &UdpSocket, mut take: impl FnMut(&mut [u8]) -> Option<T>) -> T {
    let mut buffer = [0; DATAGRAM_BYTES];
    loop {
        let length = socket.recv(&mut buffer).unwrap();
        if let Some(taken) = take(&mut buffer[..length]) {
            return taken;
        }
    }
}

pub fn send_answer(socket: &UdpSocket, mut session: Session) {
    let mut datagram = Vec::new();
    session.seal(&Message::Frames(ANSWER[..].into()), &mut datagram);
    send(socket, &datagram);
}

pub fn expect_answer(socket: &UdpSocket, mut session: Session) {
    let is_right = |it: &mut [u8]| Some(session.open(it) == Ok(Message::Frames(ANSWER[..].into())));
    assert!(receive_until(socket, is_right));
}
