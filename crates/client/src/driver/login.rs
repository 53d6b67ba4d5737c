//! What a login has in common with the driver: its dials spend credit, and its connection becomes the first link.

use std::{io, time::Duration};

use kedge_core::{
    hello::{Hello, Need},
    login::{self, Proof, Stay, WELCOME},
};
use tokio::{io::AsyncReadExt, net::TcpStream, time::Instant};
use tokio_rustls::client::TlsStream;

use super::{
    challenge::Challenge,
    connection::{Connection, Miss, in_time},
    credit::{Claim, Credit},
};
use crate::Credential;

/// The [credit](super::credit) of one login, through all its tries.
pub(crate) struct LoginCredit(Credit);

/// A connection whose node has been asked to keep it.
pub(crate) struct Staying {
    pub stream: Box<TlsStream<TcpStream>>,
    pub handshake: Duration,
    pub wish: Wish,
}

pub(crate) struct Wish(Challenge);

/// That connection, once its login has passed.
pub(crate) struct Kept {
    pub address: String,
    pub staying: Staying,
    pub credential: Credential,
}

impl Default for LoginCredit {
    fn default() -> Self {
        Self(Credit::new(Instant::now()))
    }
}

impl LoginCredit {
    const DIAL: Claim = Claim::Dial(Need::Only);

    /// Fails with when to ask again.
    pub fn spend(&mut self, now: Instant) -> Result<(), Instant> {
        self.0.spend(Self::DIAL, now)
    }

    pub fn refund(&mut self) {
        self.0.refund_dial();
    }

    pub fn dial_failed(&mut self, error: &io::Error) {
        if let Miss::Absent = Miss::of(error) {
            self.refund();
        }
    }

    /// Every node would carry the plea to the same replicas.
    pub fn registry_is_full(&mut self) {
        self.0.refused(Self::DIAL, Duration::ZERO, Instant::now());
    }
}

impl Wish {
    pub fn new() -> Self {
        Self(Challenge::new())
    }

    pub fn message(&self) -> Vec<u8> {
        let hello = Hello::new(Some(self.0.nonce), Need::Only);
        login::framed(&Stay(hello.protocols()))
    }
}

impl Kept {
    /// For the lease that its node has been fetching beside the login.
    pub(super) fn challenge(&self) -> Challenge {
        self.staying.wish.0
    }

    /// Dials if the node has closed it.
    pub(super) async fn open_or<E>(
        self,
        dial: impl Future<Output = Result<Box<Connection>, E>>,
    ) -> Result<Box<Connection>, E> {
        match self.open().await {
            Ok(connection) => Ok(connection),
            Err(_) => dial.await,
        }
    }

    async fn open(self) -> io::Result<Box<Connection>> {
        let Staying {
            mut stream,
            handshake,
            ..
        } = self.staying;
        let prove = async {
            if stream.read_u8().await? != WELCOME {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let certificate = self.credential.certificate();
            let export = |bytes, label, context| {
                (stream.get_ref().1).export_keying_material(bytes, label, Some(context))
            };
            let signed = Proof::to_sign(certificate, export);
            let signed = signed.and_then(|it| self.credential.sign(&it));
            let (scheme, signature) = signed.map_err(io::Error::other)?;
            let proof = Proof {
                certificate: certificate.into(),
                scheme: scheme.into(),
                signature,
            };
            Ok(login::framed(&proof))
        };
        let (proof, _) = in_time(prove).await?;
        let mut connection = Connection::over(*stream, handshake)?;
        connection.outbox = proof;
        Ok(connection)
    }
}
