//! The same handshake for an [opening](kedge_core::frames::datagram::opening), whose flights come whole.

use std::{
    io::{self, Read as _},
    sync::Arc,
};

use kedge_core::{
    frames::{
        self,
        datagram::{Session, Side},
    },
    hello::{Hello, pin_among},
    ids::Hash,
    policy::Caller,
};
use kedge_service::{Lane, Leasing};
use rustls::{ServerConnection, server::Acceptor};

use super::{Tls, Verifier};

/// A handshake between its welcome and its finish.
pub struct Welcomed {
    connection: ServerConnection,
    verifier: Arc<Verifier>,
    pinned: Option<Hash>,
    greeting: Greeting,
}

/// What a client's first answers need of its hello.
pub struct Greeting {
    pub hello: Hello,
    pub leasing: Option<Leasing>,
}

pub struct Finished {
    pub session: Session,
    pub caller: Caller,
    pub greeting: Greeting,
    /// Its first requests.
    pub frames: Vec<u8>,
}

impl Tls {
    /// Nothing dear is done before `turn`.
    pub async fn welcome(
        &self,
        mut flight: &[u8],
        turn: impl AsyncFnOnce(Option<Hello>) -> io::Result<()>,
        lane: &Lane,
    ) -> io::Result<(Vec<u8>, Box<Welcomed>)> {
        let mut acceptor = Acceptor::default();
        while !flight.is_empty() && acceptor.read_tls(&mut flight)? > 0 {}
        let accepted = acceptor.accept().ok().flatten();
        let accepted = accepted.ok_or(io::ErrorKind::InvalidData)?;
        let hello = accepted.client_hello().alpn().and_then(Hello::read);
        let hello = hello.ok_or(io::ErrorKind::InvalidData)?;
        let pinned = accepted.client_hello().alpn().and_then(pin_among);
        let leasing = self.take_turn(Some(hello), turn, lane).await?;
        let verifier = self.verifier(&accepted.client_hello(), lane);
        let config = self.config(
            &accepted.client_hello(),
            verifier.clone(),
            &[frames::ALPN],
            lane,
        )?;
        let connection = accepted.into_connection(config);
        let mut connection = connection.map_err(|(error, _)| io::Error::other(error))?;
        let mut welcome = Vec::new();
        while connection.wants_write() {
            connection.write_tls(&mut welcome)?;
        }
        let welcomed = Welcomed {
            connection,
            verifier,
            pinned,
            greeting: Greeting { hello, leasing },
        };
        Ok((welcome, Box::new(welcomed)))
    }
}

impl Welcomed {
    /// `None` for any caller that does not get in. It then dials, and there hears why.
    pub fn finish(mut self, mut flight: &[u8]) -> Option<Finished> {
        let mut frames = Vec::new();
        while !flight.is_empty() {
            self.connection
                .read_tls(&mut flight)
                .ok()
                .filter(|read| *read > 0)?;
            let state = self.connection.process_new_packets().ok()?;
            let mut plain = self
                .connection
                .reader()
                .take(state.plaintext_bytes_to_read() as u64);
            plain.read_to_end(&mut frames).ok()?;
        }
        // rustls exports nothing until it has checked the caller's signature and the whole handshake.
        let session = Session::export(
            |keys, label| self.connection.export_keying_material(keys, label, None),
            Side::Node,
        );
        let (session, mut caller) = (session.ok()?, self.verifier.caller.get()?.clone());
        caller.pin(self.pinned);
        Some(Finished {
            session,
            caller,
            greeting: self.greeting,
            frames,
        })
    }
}
