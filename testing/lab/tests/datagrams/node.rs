use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use kedge_core::error::Code;
use kedge_core::frames::datagram::{
    self, DATAGRAM_BYTES, EXPORTER_LABEL, Message, Session, Side, opening::Knock,
};
use kedge_core::frames::{self, Reply, ReplyFrame, Request, RequestFrame, Which};
use kedge_core::hello::{Hello, Need};
use kedge_lab::caller::Protocol;
use kedge_lab::cluster::{Cluster, Spec};
use kedge_lab::wait;

use crate::{APP, total};

const READ: Request = Request::Get {
    name: "secret",
    which: Which::Current,
};

/// A client that does as the test says.
struct Raw {
    session: Session,
    node: SocketAddr,
    connection: Option<TcpStream>,
}

fn start() -> Result<(Cluster, Raw)> {
    let cluster = Cluster::start(Spec {
        hostile: false,
        ..Spec::new(1)
    })?;
    let app = cluster.app(APP)?;
    (cluster.plain(&app, cluster.nodes()[0])?).put("secret", vec![1; 1000])?;
    let raw = Raw::connect(&cluster)?;
    Ok((cluster, raw))
}

fn socket(host: u8) -> Result<UdpSocket> {
    let socket = UdpSocket::bind(SocketAddr::from(([127, 0, 0, host], 0)))?;
    socket.set_read_timeout(Some(Duration::from_secs(20)))?;
    Ok(socket)
}

fn receive(socket: &UdpSocket) -> Result<Vec<u8>> {
    let mut bytes = [0; 2 * DATAGRAM_BYTES];
    let length = socket.recv(&mut bytes)?;
    Ok(bytes[..length].into())
}

fn frame(request: Request<'_>) -> Vec<u8> {
    let (id, epoch, mut bytes) = (1, 0, Vec::new());
    frames::encode(&RequestFrame::new(id, epoch, request), &mut bytes);
    bytes
}

impl Raw {
    fn connect(cluster: &Cluster) -> Result<Self> {
        Self::offering(cluster, Hello::without_hints().protocols())
    }

    fn offering(cluster: &Cluster, protocols: Vec<Vec<u8>>) -> Result<Self> {
        let node: SocketAddr = cluster.access.nodes[0].site.address.parse()?;
        let instance = cluster.instance(APP, 0, 0)?;
        let mut config = Arc::unwrap_or_clone(cluster.access.tls(&instance, Protocol::Http1)?);
        config.alpn_protocols = protocols;
        let tls = rustls::ClientConnection::new(config.into(), node.ip().into())?;
        let mut stream = rustls::StreamOwned::new(tls, TcpStream::connect(node)?);
        stream.write_all(&frame(Request::Ping))?;
        stream.read_exact(&mut [0])?;
        let keys = (stream.conn).export_keying_material([0; _], EXPORTER_LABEL, None)?;
        Ok(Self {
            session: Session::new(&keys, Side::Client),
            node,
            connection: Some(stream.sock),
        })
    }

    /// Returns the datagram.
    fn send(&mut self, from: &UdpSocket, message: &Message<'_>) -> Result<Vec<u8>> {
        let mut datagram = Vec::new();
        self.session.seal(message, &mut datagram);
        from.send_to(&datagram, self.node)?;
        Ok(datagram)
    }

    fn ask(&mut self, from: &UdpSocket, request: Request<'_>) -> Result<Vec<u8>> {
        self.send(from, &Message::Frames(frame(request).into()))
    }

    /// Fails unless all that a read from here brings is a token, in no more bytes than were sent.
    fn challenge(&mut self, from: &UdpSocket) -> Result<Message<'static>> {
        let (asked, mut answer) = (self.ask(from, READ)?, receive(from)?);
        assert!(answer.len() <= asked.len());
        match self.session.open(&mut answer) {
            Ok(Message::Token { token, .. }) => Ok(Message::Token {
                token,
                datagram_bytes: 0,
            }),
            _ => bail!("an unproven address was answered"),
        }
    }

    fn prove(&mut self, from: &UdpSocket) -> Result<()> {
        let token = self.challenge(from)?;
        self.send(from, &token).map(drop)
    }

    fn expect(&mut self, at: &UdpSocket, is_right: impl Fn(&Reply<'_>) -> bool) -> Result<()> {
        let mut datagram = receive(at)?;
        let Ok(Message::Frames(bytes)) = self.session.open(&mut datagram) else {
            bail!("it sent no frames");
        };
        let mut rest = &bytes[..];
        while let Some((ReplyFrame { id, reply }, length)) = frames::decode(rest)? {
            if id != 0 {
                assert!(is_right(&reply));
                return Ok(());
            }
            rest = &rest[length..];
        }
        self.expect(at, is_right)
    }
}

fn is_secret(reply: &Reply<'_>) -> bool {
    matches!(reply, Reply::Secret { value, .. } if value == &[1; 1000])
}

#[test]
fn an_address_gets_answers_only_once_it_has_sent_back_its_own_token() -> Result<()> {
    let (_cluster, mut raw) = start()?;
    let (own, victim) = (socket(1)?, socket(2)?);
    let token = raw.challenge(&own)?;
    raw.send(&own, &token)?;
    raw.ask(&own, READ)?;
    raw.expect(&own, is_secret)?;

    let sent = raw.send(&victim, &token)?;
    assert!(receive(&victim)?.len() <= sent.len());
    raw.challenge(&victim)?;

    let other_port = socket(1)?;
    raw.ask(&other_port, READ)?;
    raw.expect(&other_port, is_secret)
}

#[test]
fn after_a_stall_a_node_calls_back_the_sessions_that_can_read_a_call() -> Result<()> {
    let (mut cluster, _) = start()?;
    let mut old = Raw::offering(&cluster, vec![frames::ALPN.into()])?;
    let mut new = Raw::offering(&cluster, Hello::new(None, Need::Only).protocols())?;
    let (olds, news, node) = (socket(1)?, socket(1)?, cluster.nodes()[0]);
    for (raw, own) in [(&mut old, &olds), (&mut new, &news)] {
        raw.prove(own)?;
        raw.ask(own, READ)?;
    }
    new.expect(&news, is_secret)?;
    old.expect(
        &olds,
        |it| matches!(it, Reply::Error(error) if error.message.contains("upgrade this")),
    )?;
    // The new client's own datagrams may as well have been lost.
    cluster[node].pause();
    for _ in 0..200 {
        old.ask(&olds, Request::Ping)?;
        std::thread::sleep(Duration::from_millis(5));
    }
    cluster[node].resume();
    let call = Message::Frames(datagram::pacer::wait_frame(Duration::ZERO).into());
    assert!(new.session.open(&mut receive(&news)?) == Ok(call.clone()));
    olds.set_read_timeout(Some(Duration::from_secs(1)))?;
    while let Ok(mut datagram) = receive(&olds) {
        assert!(old.session.open(&mut datagram) != Ok(call.clone()));
    }
    Ok(())
}

#[test]
#[ignore = "needs three cores to spare, with which to send more than the node can read"]
fn a_modest_app_is_heard_through_a_flood() -> Result<()> {
    let (mut cluster, raw) = start()?;
    let mut modest = Vec::new();
    for _ in 0..20 {
        let (mut raw, own) = (Raw::connect(&cluster)?, socket(1)?);
        raw.prove(&own)?;
        own.set_read_timeout(Some(Duration::from_secs(2)))?;
        modest.push((raw, own));
    }
    let node = cluster.nodes()[0];
    cluster[node].slow(4);
    let (is_over, junk) = (AtomicBool::new(false), socket(1)?);
    let flood = || {
        while !is_over.load(Relaxed) {
            let _ = junk.send_to(&rand::random::<[u8; 32]>(), raw.node);
        }
    };
    let mut heard = || {
        let ignored = || total(&cluster, "kedge_sessions_ignored_percent");
        wait::until("the node sifts", || ignored().is_ok_and(|it| it >= 30))?;
        std::thread::sleep(Duration::from_secs(3));
        let is_heard = |(raw, own): &mut (Raw, UdpSocket)| {
            raw.ask(own, READ).is_ok() && raw.expect(own, is_secret).is_ok()
        };
        anyhow::Ok((
            modest.iter_mut().map(is_heard).filter(|&it| it).count(),
            ignored()?,
        ))
    };
    let (heard, ignored) = std::thread::scope(|scope| {
        (0..3).for_each(|_| _ = scope.spawn(flood));
        let heard = heard();
        is_over.store(true, Relaxed);
        heard
    })?;
    println!("{heard} of 20 are heard, while {ignored}% of all else is ignored");
    assert!(heard == 20 && ignored > 0);
    Ok(())
}

#[test]
#[ignore = "needs three cores to spare, with which to send more than the node can read"]
fn a_flood_of_forged_hellos_has_no_session_ignored() -> Result<()> {
    let (mut cluster, mut raw) = start()?;
    let (own, junk, to) = (socket(1)?, socket(2)?, raw.node);
    raw.prove(&own)?;
    own.set_read_timeout(Some(Duration::from_secs(2)))?;
    let node = cluster.nodes()[0];
    cluster[node].slow(4);
    let end = Instant::now() + Duration::from_secs(10);
    let flood = || {
        let mut knock = Knock::new(0);
        assert!(knock.load(vec![0]));
        let mut hello = knock.datagrams();
        while Instant::now() < end {
            hello[..8].copy_from_slice(&rand::random::<[u8; 8]>());
            let _ = junk.send_to(&hello, to);
        }
    };
    let (mut ignored, mut heard, mut asked) = (0, 0, 0);
    std::thread::scope(|scope| {
        (0..3).for_each(|_| _ = scope.spawn(flood));
        std::thread::sleep(Duration::from_secs(4));
        while Instant::now() < end {
            heard += u64::from(raw.ask(&own, READ).is_ok() && raw.expect(&own, is_secret).is_ok());
            ignored += total(&cluster, "kedge_sessions_ignored_percent").unwrap();
            asked += 1;
        }
    });
    let ignored = ignored / asked;
    println!("{heard} of {asked} reads are answered, while {ignored}% of sessions are ignored");
    assert!(heard * 100 >= asked * 98 && ignored < 3);
    Ok(())
}

#[test]
fn a_replayed_or_altered_datagram_is_neither_answered_nor_counted() -> Result<()> {
    let (cluster, mut raw) = start()?;
    let own = socket(1)?;
    raw.prove(&own)?;
    let reads = || total(&cluster, "kedge_requests_total{op=\"get\"");
    let before = reads()?;
    let mut recorded = raw.ask(&own, READ)?;
    raw.expect(&own, is_secret)?;
    own.send_to(&recorded, raw.node)?;
    recorded[8] += 1;
    own.send_to(&recorded, raw.node)?;

    raw.ask(&own, Request::Ping)?;
    raw.expect(&own, |reply| *reply == Reply::Pong)?;
    assert_eq!(total(&cluster, "kedge_datagrams_refused_total")?, 2);
    assert_eq!(reads()?, before + 1);

    let (prefix, after) = ("", None);
    raw.ask(&own, Request::Watch { prefix, after })?;
    raw.expect(
        &own,
        |it| matches!(it, Reply::Refused(error, _) if error.code == Code::Invalid),
    )
}

#[test]
fn a_session_outlives_its_connection_only_if_it_was_used_and_never_its_process() -> Result<()> {
    let (mut cluster, mut used) = start()?;
    let (own, mut unused) = (socket(1)?, Raw::connect(&cluster)?);
    used.prove(&own)?;
    (used.connection, unused.connection) = (None, None);
    wait::until("the connections end", || {
        total(&cluster, "kedge_connections").is_ok_and(|it| it == 0)
    })?;
    unused.ask(&own, READ)?;
    assert_eq!(receive(&own)?, datagram::reset(unused.session.id));
    used.ask(&own, READ)?;
    used.expect(&own, is_secret)?;

    let node = cluster.nodes()[0];
    cluster[node].kill();
    cluster[node].start()?;
    cluster.wait_ready(&[node])?;
    used.ask(&own, READ)?;
    assert_eq!(receive(&own)?, datagram::reset(used.session.id));
    Ok(())
}

#[test]
fn a_lease_comes_with_a_spacing_that_grows_with_the_nodes_clients() -> Result<()> {
    let (cluster, _first) = start()?;
    let mut new = Raw::offering(&cluster, Hello::new(None, Need::Only).protocols())?;
    let own = socket(1)?;
    new.prove(&own)?;
    let mut spacing_ms = || {
        let (nonce, roster, signer, seen) = Default::default();
        new.ask(
            &own,
            Request::Lease {
                nonce,
                roster,
                signer,
                seen,
            },
        )?;
        loop {
            let mut datagram = receive(&own)?;
            let Ok(Message::Frames(bytes)) = new.session.open(&mut datagram) else {
                bail!("it sent no frames");
            };
            let mut rest = &bytes[..];
            while let Some((ReplyFrame { reply, .. }, length)) = frames::decode(rest)? {
                if let Reply::Spacing { ms } = reply {
                    return Ok(ms);
                }
                rest = &rest[length..];
            }
        }
    };
    let before = spacing_ms()?;
    let _crowd = Result::<Vec<_>>::from_iter((0..200).map(|_| Raw::connect(&cluster)))?;
    assert!(spacing_ms()? > before);
    Ok(())
}
