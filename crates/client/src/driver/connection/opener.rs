//! The client's end of an [opening](kedge_core::frames::datagram::opening), up to the welcome.

use std::{
    future::poll_fn,
    io::{self, Read as _, Write as _},
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use kedge_core::{
    frames::datagram::{
        DATAGRAM_BYTES, EXPORTER_LABEL, Exported,
        opening::{Fitness, Knock, Told},
    },
    ids::IncarnationId,
};
use kedge_sockets::{Found, first_of};
use rustls::{AlertDescription as Alert, ClientConfig, ClientConnection};
use tokio::{
    io::ReadBuf,
    time::{Instant, sleep_until},
};

use super::{carrier::Carrier, failure::identify};
use crate::surroundings::{Handshake, random};

/// Over the longest round trip and a spare's beat. It doubles each time.
const REPEAT_AFTER: Duration = Duration::from_millis(400);

pub(crate) struct Opener {
    pub(super) carrier: Carrier,
    pub(super) knock: Knock,
    /// When the hello goes again, and the time since the last.
    repeat: Option<(Instant, Duration)>,
}

pub(crate) enum Word {
    Here(Fitness),
    Welcome(Vec<u8>),
}

/// TLS without a stream.
pub(crate) struct Flights(pub ClientConnection);

impl Opener {
    pub fn to(found: &Found, source: Option<IpAddr>) -> io::Result<Self> {
        let node = first_of(found, source).ok_or(io::ErrorKind::NotFound)?;
        Ok(Self::over(Carrier::open_to(node, source)?))
    }

    pub(super) fn over(carrier: Carrier) -> Self {
        Self {
            carrier,
            knock: Knock::new(random(|rng| rng.next_u64())),
            repeat: None,
        }
    }

    pub fn tap(&mut self) -> io::Result<()> {
        self.carrier.send(&self.knock.tap())
    }

    pub fn greet(&mut self, hello: Vec<u8>, repeats: bool) -> io::Result<()> {
        if !self.knock.load(hello) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        if repeats {
            self.keep_greeting();
        }
        self.carrier.send_all(&self.knock.datagrams())
    }

    /// Its hello goes again from now on, until it is welcomed.
    pub fn keep_greeting(&mut self) {
        (self.repeat).get_or_insert((Instant::now() + REPEAT_AFTER, REPEAT_AFTER));
    }

    pub fn leave(mut self) {
        _ = self.carrier.send(&self.knock.leave());
    }

    /// A node with no time fails it as it would a dial, and one that wants a dial with `Unsupported`. Dropping the future loses nothing.
    pub async fn hear(&mut self) -> io::Result<Word> {
        loop {
            let (repeat_at, pause) = self.repeat.unwrap_or((Instant::now(), Duration::ZERO));
            let told = poll_fn(|cx| {
                let mut buffer = [std::mem::MaybeUninit::uninit(); DATAGRAM_BYTES];
                let mut datagram = ReadBuf::uninit(&mut buffer);
                let received = self.carrier.poll_receive(cx, &mut datagram);
                received.map_ok(|()| self.knock.hear(datagram.filled()))
            });
            let told = tokio::select! {
                biased;
                told = told => told?,
                () = sleep_until(repeat_at), if !pause.is_zero() => {
                    let pause = kedge_core::limits::DEADLINE.min(2 * pause);
                    self.repeat = Some((Instant::now() + pause, pause));
                    Some(Told::Repeat)
                }
            };
            match told {
                None => {}
                Some(Told::Repeat) => self.carrier.send_all(&self.knock.datagrams())?,
                Some(Told::Here(fitness)) => return Ok(Word::Here(fitness)),
                Some(Told::Welcome(welcome)) => return Ok(Word::Welcome(welcome)),
                Some(Told::Declined) => return Err(io::ErrorKind::Unsupported.into()),
                Some(Told::Wait(_)) => {
                    return Err(io::Error::other(rustls::Error::AlertReceived(
                        Alert::InternalError,
                    )));
                }
            }
        }
    }
}

impl Flights {
    pub fn new(tls: Arc<ClientConfig>, protocols: Vec<Vec<u8>>) -> io::Result<Self> {
        // Any address will do: it is not sent, and a node is known by its key.
        let name = IpAddr::from([0; 4]).into();
        let connection = ClientConnection::new_with_alpn(tls, name, protocols);
        let mut connection = connection.map_err(io::Error::other)?;
        connection.set_buffer_limit(None);
        Ok(Self(connection))
    }

    /// What the node has said with its welcome.
    pub fn data(&mut self) -> Vec<u8> {
        let mut data = Vec::new();
        // It ends with `WouldBlock`.
        _ = self.0.reader().read_to_end(&mut data);
        data
    }

    pub fn say(&mut self, data: &[u8]) {
        (self.0.writer().write_all(data)).expect("its buffer has no limit");
    }
}

impl Handshake for Flights {
    fn hello(&mut self) -> Vec<u8> {
        self.finish(&[])
    }

    fn welcomed(&mut self, mut welcome: &[u8]) -> io::Result<(IncarnationId, Exported)> {
        while !welcome.is_empty() && self.0.read_tls(&mut welcome)? > 0 {
            self.0.process_new_packets().map_err(io::Error::other)?;
        }
        // rustls exports nothing until it has checked the node's signature and the whole handshake.
        let keys = self.0.export_keying_material([0; _], EXPORTER_LABEL, None);
        Ok((identify(&self.0)?, keys.map_err(io::Error::other)?))
    }

    fn finish(&mut self, data: &[u8]) -> Vec<u8> {
        let mut flight = Vec::new();
        self.say(data);
        while self.0.wants_write() && self.0.write_tls(&mut flight).is_ok() {}
        flight
    }
}
