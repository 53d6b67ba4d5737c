//! The same handshake for an [opening](kedge_core::frames::datagram::opening), whose flights come whole.

use std::{
    io::{self, Read as _, Write as _},
    net::IpAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use kedge_core::{
    frames::{
        self,
        datagram::{Session, Side},
    },
    hello::{Hello, pin_among},
    ids::Hash,
    login::{ALPN as LOGIN_ALPN, Ruling, framed, key_asked},
    policy::Caller,
};
use kedge_service::{Lane, Leasing};
use rustls::{
    HandshakeKind, ServerConnection,
    pki_types::UnixTime,
    server::{Acceptor, NoClientAuth, danger::ClientCertVerifier},
};

use super::{Tls, Verifier, record_refusal};
use crate::login::Pleading;

/// A handshake between its welcome and its finish.
pub struct Welcomed {
    connection: ServerConnection,
    caller: Unjudged,
}

/// A handshake that is whole.
pub struct Finished {
    pub session: Session,
    /// Its first requests.
    pub frames: Vec<u8>,
    pub caller: Unjudged,
}

pub struct Unjudged {
    verifier: Arc<Verifier>,
    pinned: Option<Hash>,
    greeting: Greeting,
    pleading: Option<Pleading>,
}

pub struct Judged {
    pub ruling: Option<Ruling>,
    /// If it gets in.
    pub caller: Option<(Caller, Greeting)>,
}

/// What a client's first answers need of its hello.
pub struct Greeting {
    pub hello: Hello,
    pub leasing: Option<Leasing>,
}

impl Tls {
    /// Nothing dear is done before `turn`.
    pub async fn welcome(
        &self,
        (mut flight, from): (&[u8], IpAddr),
        turn: impl AsyncFnOnce(Option<Hello>) -> io::Result<()>,
        lane: &Lane,
    ) -> io::Result<(Vec<u8>, Box<Welcomed>)> {
        let mut acceptor = Acceptor::default();
        while !flight.is_empty() && acceptor.read_tls(&mut flight)? > 0 {}
        let accepted = acceptor.accept().ok().flatten();
        let accepted = accepted.ok_or(io::ErrorKind::InvalidData)?;
        let offers = || accepted.client_hello().alpn().into_iter().flatten();
        let hello = Hello::read(offers()).ok_or(io::ErrorKind::InvalidData)?;
        let (pinned, is_login) = (pin_among(offers()), offers().any(|it| it == LOGIN_ALPN));
        let (asked, mut key) = (key_asked(offers()).filter(|_| is_login), Vec::new());
        let leasing = match is_login {
            // It waits for a beat with its plea.
            true => turn(Some(hello)).await.map(|()| None)?,
            false => self.take_turn(Some(hello), turn, lane).await?,
        };
        if let Some(petition) = asked {
            let (ruling, _) = lane.petition(from, petition).await;
            // It gets no finish then.
            (lane.meters.handshakes)
                .fetch_add(matches!(ruling, Ruling::Unheard(_)).into(), Relaxed);
            key = framed(&ruling);
        }
        let verifier = self.verifier(&accepted.client_hello(), lane);
        let (judge, protocol): (Arc<dyn ClientCertVerifier>, _) = match is_login {
            true => (Arc::new(NoClientAuth), LOGIN_ALPN),
            false => (verifier.clone(), frames::ALPN),
        };
        let mut config = self.config(&accepted.client_hello(), judge, &[protocol], lane)?;
        // Anyone may have the petition key.
        config.send_half_rtt_data = is_login;
        let connection = accepted.into_connection(config.into());
        let mut connection = connection.map_err(|(error, _)| io::Error::other(error))?;
        // After a request for a second hello, the dear work would be the finish's, which waits at no door.
        if connection.handshake_kind() != Some(HandshakeKind::Full) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        connection.writer().write_all(&key)?;
        let mut welcome = Vec::new();
        while connection.wants_write() {
            connection.write_tls(&mut welcome)?;
        }
        let caller = Unjudged {
            verifier,
            pinned,
            greeting: Greeting { hello, leasing },
            pleading: None,
        };
        Ok((welcome, Box::new(Welcomed { connection, caller })))
    }

    /// A login waits for the registry. Its certificate is then held to all that a handshake would have checked.
    pub async fn judge(&self, caller: Unjudged, from: IpAddr, lane: &Lane) -> Judged {
        let Unjudged {
            verifier,
            pinned,
            mut greeting,
            pleading,
        } = caller;
        let mut ruling = None;
        if let Some(pleading) = pleading {
            self.newcomers.gather(greeting.hello.need, lane).await;
            let (ruled, holder) = Box::pin(pleading.carry(from, lane, &verifier.algorithms)).await;
            ruling = Some(ruled);
            if let Some((leaf, staying)) = holder {
                _ = verifier.verify_client_cert(&leaf, &[], UnixTime::now());
                (greeting.hello, greeting.leasing) = (staying.hello, staying.leasing);
            }
        }
        let caller = verifier.caller.get().cloned().map(|mut caller| {
            caller.pin(pinned);
            (caller, greeting)
        });
        Judged { ruling, caller }
    }
}

impl Welcomed {
    pub fn finish(self, (mut flight, from): (&[u8], IpAddr), lane: &Lane) -> Option<Finished> {
        let Self {
            mut connection,
            mut caller,
        } = self;
        let mut data = Vec::new();
        while !flight.is_empty() {
            (connection.read_tls(&mut flight).ok()).filter(|read| *read > 0)?;
            let state = connection.process_new_packets();
            let state = state
                .inspect_err(|it| record_refusal(it, from, lane))
                .ok()?;
            let mut plain = (connection.reader()).take(state.plaintext_bytes_to_read() as u64);
            plain.read_to_end(&mut data).ok()?;
        }
        // rustls exports nothing until it has checked the caller's signature and the whole handshake.
        let export = |keys, label| connection.export_keying_material(keys, label, None);
        let (session, mut frames) = (Session::export(export, Side::Node).ok()?, &data[..]);
        if connection.alpn_protocol() == Some(LOGIN_ALPN) {
            caller.pleading = Some(Pleading::take(&mut frames, &connection)?);
        }
        Some(Finished {
            session,
            frames: frames.into(),
            caller,
        })
    }
}
