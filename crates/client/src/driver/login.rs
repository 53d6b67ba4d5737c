//! What a login has in common with the driver: its dials spend credit, and its connection or session becomes the first link.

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
use crate::{Credential, Error, surroundings::jittered};

/// The [credit](super::credit) of one login, through all its tries.
pub(crate) struct LoginCredit {
    credit: Credit,
    /// Its first tap since any was answered promptly.
    unanswered: Option<Instant>,
    pub dial_at: Instant,
    pub has_heard_replica: bool,
}

/// After so long without a prompt answer, a login is probably one of a crowd whose dials fill the nodes' network.
const LONG: Duration = Duration::from_secs(1);
/// Between two dials then: if its own network may be cut, and if a replica has answered it.
const LONGEST_GAP: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(30)];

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
        let now = Instant::now();
        Self {
            credit: Credit::new(now),
            unanswered: None,
            dial_at: now,
            has_heard_replica: false,
        }
    }
}

impl LoginCredit {
    const DIAL: Claim = Claim::Dial(Need::Only);

    /// For a tap. Fails with when to ask again.
    pub fn spend(&mut self, now: Instant) -> Result<(), Instant> {
        self.credit.spend(Self::DIAL, now)?;
        self.unanswered.get_or_insert(now);
        Ok(())
    }

    pub fn dialled(&mut self, now: Instant) {
        if let Some(since) = self.unanswered.filter(|_| self.is_ignored(now)) {
            let longest = LONGEST_GAP[usize::from(self.has_heard_replica)];
            self.dial_at = now + jittered((now - since).min(longest));
        }
    }

    /// Its dials are then as far apart as it has waited, and TCP repeats none. Taps go on, since they cost little.
    pub fn is_ignored(&self, now: Instant) -> bool {
        self.unanswered.is_some_and(|since| now > since + LONG)
    }

    /// A node's machine has answered a dial, after so long.
    pub fn heard(&mut self, took: Duration) {
        if took < LONG / 2 {
            (self.unanswered, self.dial_at) = (None, Instant::now());
        }
    }

    pub fn refund(&mut self) {
        self.credit.refund_dial();
    }

    pub fn dial_failed(&mut self, error: &io::Error) {
        if let Miss::Absent = Miss::of(error) {
            self.refund();
            self.heard(Duration::ZERO);
        }
    }

    /// Every node would carry the plea to the same replicas.
    pub fn registry_is_full(&mut self) {
        self.credit
            .refused(Self::DIAL, Duration::ZERO, Instant::now());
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

#[test]
fn a_login_that_nobody_answers_dials_rarely_until_a_node_does() {
    let (mut credit, began) = (LoginCredit::default(), Instant::now());
    // A renewal's credit is made long before its first dial.
    let at = |ms: u64| began + Duration::from_millis(3_600_000 + ms);
    assert!(credit.spend(at(0)).is_ok() && credit.spend(at(8)).is_ok());
    credit.has_heard_replica = true;
    let (mut taps, mut dials) = (0, 0);
    for now in (100..6000).map(|step| at(10 * step)) {
        taps += usize::from(credit.spend(now).is_ok());
        if credit.dial_at <= now {
            credit.dialled(now);
            dials += 1;
        }
    }
    assert!((4..=12).contains(&dials) && (15..=40).contains(&taps));
    credit.heard(Duration::from_millis(140));
    assert!(credit.dial_at <= at(60_000) && !credit.is_ignored(at(60_000)));
}
