//! What a login has in common with the driver: its handshakes spend credit, and its connection or session becomes the first link.

use std::{io, time::Duration};

use kedge_core::{
    hello::{Hello, Need},
    login::{self, Proof, Stay, WELCOME},
};
use tokio::{io::AsyncReadExt, net::TcpStream, time::Instant};
use tokio_rustls::client::TlsStream;

use super::{
    challenge::Challenge,
    connection::{Connection, in_time},
    credit::{Claim, Credit},
};
use crate::{Credential, Error};

/// The [credit](super::credit) for one login's handshakes by one means, through all its tries.
pub(crate) struct LoginCredit {
    credit: Credit,
    is_registry_full: bool,
}

/// What a client's first login tells its driver.
pub(crate) enum Progress {
    /// It may go to one of these nodes abroad. A quorum should vouch for them meanwhile, so that no request waits for a lease.
    Far(Vec<String>),
    /// It has found one at home after all.
    Near,
    /// Its finish has the plea. Requests can follow at once, and the node answers them if the login passes.
    Opened(String, Box<Connection>, Challenge),
    Failed(Error),
    /// By way of the node at this address.
    Passed(Credential, String, Option<Box<Kept>>),
}

/// A connection whose node has been asked to keep it.
pub(crate) struct Staying {
    pub stream: Box<TlsStream<TcpStream>>,
    pub handshake: Duration,
    pub wish: Wish,
}

pub(crate) struct Wish {
    pub challenge: Challenge,
}

/// That connection, once its login has passed.
pub(crate) struct Kept {
    pub address: String,
    pub staying: Staying,
    pub credential: Credential,
}

impl Default for LoginCredit {
    fn default() -> Self {
        Self {
            credit: Credit::new(Instant::now()),
            is_registry_full: false,
        }
    }
}

impl LoginCredit {
    const DIAL: Claim = Claim::Dial(Need::Only);

    /// Once it is used up: when the next handshake may begin all the same.
    pub fn probe_at(&self) -> Option<Instant> {
        (self.credit.is_short_of(Self::DIAL)).then(|| self.credit.probe_at(Self::DIAL))
    }

    pub fn spend(&mut self, now: Instant) {
        _ = self.credit.spend(Self::DIAL, now);
    }

    /// A replica has named nodes, and so many are worth a handshake each.
    pub fn directed(&mut self, nodes: usize) {
        if !self.is_registry_full {
            (0..nodes).for_each(|_| self.credit.refund_dial());
        }
    }

    pub fn registry_is_full(&mut self, now: Instant) {
        self.is_registry_full = true;
        self.credit.refused(Self::DIAL, Duration::ZERO, now);
    }
}

impl Wish {
    pub fn new() -> Self {
        let challenge = Challenge::new();
        Self { challenge }
    }

    pub fn message(&self) -> Vec<u8> {
        let hello = Hello::new(Some(self.challenge.nonce), Need::Only);
        login::framed(&Stay(hello.protocols()))
    }
}

impl Kept {
    /// For the lease that its node has been fetching beside the login.
    pub(super) fn challenge(&self) -> Challenge {
        self.staying.wish.challenge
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
            let signed = Proof::to_sign(certificate, export).map_err(io::Error::other)?;
            self.credential.prove(certificate, &signed)
        };
        let proof = in_time(prove).await?;
        let mut connection = Connection::over(*stream, handshake)?;
        connection.outbox = proof;
        Ok(connection)
    }
}
