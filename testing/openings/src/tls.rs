//! rustls's handshake, on a connection as today, and in datagrams.

use std::{
    io::{Read, Write},
    net::{IpAddr, TcpListener, TcpStream},
    sync::Arc,
    time::Duration,
};

use kedge_core::{
    crypto::SecretKey,
    frames::datagram::{
        DATAGRAM_BYTES, EXPORTER_LABEL, Message, Session, Side,
        opening::{Heard, Knock, Lobby, Told},
    },
    hello::{Hello, Need},
    ids::Nonce,
};
use rustls::{
    ClientConfig, ClientConnection, ConnectionCommon, ServerConfig, ServerConnection, StreamOwned,
    crypto::{CryptoProvider, aws_lc_rs},
    server::NoServerSessionStorage,
};

use crate::rig::{
    ANSWER, Identity, REQUEST, cpu, expect_answer, measure, receive_until, send, send_answer,
    sockets,
};

fn configs(identity: &Identity) -> (Arc<ClientConfig>, Arc<ServerConfig>) {
    let provider = Arc::new(CryptoProvider {
        kx_groups: vec![aws_lc_rs::kx_group::X25519MLKEM768],
        ..aws_lc_rs::default_provider()
    });
    let (chain, versions) = (vec![identity.leaf.clone()], [&rustls::version::TLS13]);
    let node = ServerConfig::builder_with_provider(provider.clone());
    let node = node.with_protocol_versions(&versions).unwrap();
    let node = node.with_client_cert_verifier(identity.verifier.clone());
    let mut node = (node.with_single_cert(chain.clone(), identity.key.clone_key())).unwrap();
    (node.send_tls13_tickets, node.session_storage) = (0, Arc::new(NoServerSessionStorage {}));
    node.alpn_protocols = vec![kedge_core::frames::ALPN.into()];
    let client = ClientConfig::builder_with_provider(provider);
    let client = client.with_protocol_versions(&versions).unwrap();
    let client = client.with_root_certificates(identity.roots.clone());
    let mut client = (client.with_client_auth_cert(chain, identity.key.clone_key())).unwrap();
    client.resumption = rustls::client::Resumption::disabled();
    client.alpn_protocols = Hello::new(Some(Nonce::default()), Need::Only).protocols();
    (client.into(), node.into())
}

fn session<T>(tls: &ConnectionCommon<T>, side: Side) -> Session {
    Session::new(
        &tls.export_keying_material([0; _], EXPORTER_LABEL, None)
            .unwrap(),
        side,
    )
}

/// Takes a flight, and returns the next.
fn exchange<T>(tls: &mut ConnectionCommon<T>, mut flight: &[u8]) -> Vec<u8> {
    while !flight.is_empty() {
        tls.read_tls(&mut flight).unwrap();
        tls.process_new_packets().unwrap();
    }
    let mut next = Vec::new();
    while tls.wants_write() {
        tls.write_tls(&mut next).unwrap();
    }
    next
}

/// With the three datagrams that then prove the session's path.
pub fn over_tcp(identity: &Identity) {
    let ((client, node), [near, far]) = (configs(identity), sockets());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let send_token = |socket, session: &mut Session, datagram_bytes| {
        let mut datagram = Vec::new();
        session.seal(
            &Message::Token {
                token: 1,
                datagram_bytes,
            },
            &mut datagram,
        );
        send(socket, &datagram);
    };
    let serve = || {
        let tcp = listener.accept().unwrap().0;
        tcp.set_nodelay(true).unwrap();
        let mut tls = StreamOwned::new(ServerConnection::new(node.clone()).unwrap(), tcp);
        tls.read_exact(&mut [0; REQUEST.len()]).unwrap();
        let mut session = session(&tls.conn, Side::Node);
        tls.write_all(&ANSWER).unwrap();
        receive_until(&far, |it| session.open(it).ok().map(drop));
        send_token(&far, &mut session, DATAGRAM_BYTES);
        receive_until(&far, |it| session.open(it).ok().map(drop));
    };
    measure("TLS over TCP", serve, || {
        let tcp = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        tcp.set_nodelay(true).unwrap();
        let tls = ClientConnection::new(client.clone(), "node".try_into().unwrap()).unwrap();
        let mut tls = StreamOwned::new(tls, tcp);
        tls.write_all(&REQUEST).unwrap();
        tls.read_exact(&mut [0; ANSWER.len()]).unwrap();
        let mut session = session(&tls.conn, Side::Client);
        send_token(&near, &mut session, DATAGRAM_BYTES);
        receive_until(&near, |it| session.open(it).ok().map(drop));
        send_token(&near, &mut session, 0);
        rustix::net::sockopt::set_socket_linger(&tls.sock, Some(Duration::ZERO)).unwrap();
    });
}

pub fn in_datagrams(identity: &Identity) {
    let ((client, node), [near, far]) = (configs(identity), sockets());
    let mut lobby = Lobby::new(SecretKey::from_bytes([1; 32]));
    let from = near.local_addr().unwrap().ip();
    let serve = || {
        let (mut tls, finish) = receive_until(&far, |it| {
            match lobby.hear(it, from, Duration::ZERO)? {
                Heard::Hello(visitor, hello) => {
                    let mut tls = Box::new(ServerConnection::new(node.clone()).unwrap());
                    let welcome = exchange(&mut tls, &hello);
                    send(&far, &lobby.welcome(visitor, &welcome, tls));
                }
                Heard::Reply(reply) => send(&far, &reply),
                Heard::Finish(_, tls, finish) => return Some((tls, finish)),
            }
            None
        });
        exchange(&mut tls, &finish);
        tls.reader().read_exact(&mut [0; REQUEST.len()]).unwrap();
        send_answer(&far, session(&tls, Side::Node));
    };
    measure("TLS in datagrams", serve, || {
        let mut tls = ClientConnection::new(client.clone(), "node".try_into().unwrap()).unwrap();
        let mut knock = Knock::new(rand::random(), exchange(&mut tls, &[])).unwrap();
        send(&near, &knock.datagrams());
        let Told::Welcome(welcome) = receive_until(&near, |it| knock.hear(it)) else {
            panic!("the node has room");
        };
        tls.writer().write_all(&REQUEST).unwrap();
        send(
            &near,
            &knock
                .finish(exchange(&mut tls, &welcome))
                .unwrap()
                .datagrams(),
        );
        expect_answer(&near, session(&tls, Side::Client));
    });
}

/// What the lobby spends on a forged hello once it asks for tokens. The kernel's part is left out.
pub fn forged() {
    const FORGED: u32 = 200_000;
    let mut lobby = Lobby::<()>::new(SecretKey::from_bytes([1; 32]));
    let (hello, began) = (Knock::new(1, vec![0; 1500]).unwrap().datagrams(), cpu());
    let reaches_tls = |from: &u32| {
        let hear = |it| lobby.hear(it, IpAddr::from(from.to_be_bytes()), Duration::ZERO);
        matches!(
            hello
                .chunks(DATAGRAM_BYTES)
                .map(hear)
                .fold(None, |_, it| it),
            Some(Heard::Hello(..))
        )
    };
    let reached = (0..FORGED).filter(reaches_tls).count();
    println!(
        "{reached} of {FORGED} forged hellos reach TLS, at {:?} each",
        (cpu() - began) / FORGED
    );
}
