//! One way to a node, with its buffers: a TLS stream, and datagrams while the client has little to ask.

mod carrier;
mod path;
mod rest;

use std::{
    io,
    net::IpAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use kedge_core::{
    error::Code,
    frames,
    frames::datagram::{EXPORTER_LABEL, MAX_MESSAGE_BYTES},
    hello::Hello,
    ids::IncarnationId,
    limits::DEADLINE,
    login,
};
use kedge_sockets::{Found, SockRef, connect, look_up};
use rustix::net::sockopt::set_socket_linger;
use rustls::{AlertDescription as Alert, ClientConfig, server::ParsedCertificate};
use tokio::{
    io::{AsyncBufRead, AsyncWrite, BufReader, DuplexStream},
    net::TcpStream,
    time::Instant,
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use zeroize::Zeroizing;

pub(super) use self::rest::Waking;
use self::{carrier::Carrier, path::Path};
use crate::{Error, surroundings};

/// Longer than a node keeps a caller waiting for its turn, so that giving up wastes none of its work.
const DIAL_TIMEOUT: Duration = DEADLINE;
const BEFORE_TCP_REPEATS: Duration = Duration::from_millis(950);
/// The most that is read before other connections and callers get a turn.
const READ_BYTES: usize = 256 << 10;
/// The kernel would otherwise take a whole long write at once, and hide whether it is moving.
const UNSENT_BYTES: u32 = 64 << 10;
/// What an idle connection keeps of each buffer.
const IDLE_BYTES: usize = 512;

pub(super) struct Connection {
    /// `None` while it rests.
    stream: Option<Box<dyn Stream>>,
    /// The session that came with the stream.
    offered: Option<Path>,
    /// Whether the node has sent anything on the stream. Until then it may not know that session, and would reset it.
    has_answered: bool,
    /// The session on which it rests, or last did.
    path: Option<Path>,
    /// When a request last needed the stream.
    needed: Option<Instant>,
    waking: Option<Waking>,
    pub incarnation: IncarnationId,
    /// How long the dial took.
    pub handshake: Duration,
    pub inbox: Vec<u8>,
    pub outbox: Vec<u8>,
    written: usize,
    is_full: bool,
    /// When the stream last took more, after it had been full.
    pub drained: Option<Instant>,
}

pub(super) struct Undialled {
    pub error: Error,
    pub miss: Miss,
}

pub(super) enum Miss {
    /// No process took the call.
    Absent,
    /// The node has no room or no time for it.
    TurnedAway,
    Failed,
}

impl Miss {
    pub fn of(error: &io::Error) -> Self {
        match tls_error(error) {
            Some(rustls::Error::AlertReceived(Alert::InternalError)) => Self::TurnedAway,
            None if error.kind() != io::ErrorKind::TimedOut => Self::Absent,
            _ => Self::Failed,
        }
    }
}

trait Stream: AsyncBufRead + AsyncWrite + Send + Unpin {
    fn wants_flush(&self) -> bool {
        false
    }
}

impl Stream for TlsStream<TcpStream> {
    fn wants_flush(&self) -> bool {
        self.get_ref().1.wants_write()
    }
}

impl Stream for BufReader<DuplexStream> {}

impl Connection {
    /// With the nonce of a first lease, the node fetches that lease while the handshake goes on.
    pub async fn dial(
        address: String,
        source: Option<IpAddr>,
        tls: Arc<ClientConfig>,
        hello: Hello,
        repeats: bool,
    ) -> Result<Box<Self>, Undialled> {
        let dial = async {
            if let Some(dialled) = surroundings::replaced(|it| it.dial(&address, hello)) {
                let ((incarnation, pipe, session), took) = in_time(dialled).await?;
                let offered =
                    session.map(|(keys, post)| Path::new(&keys, Carrier::Simulated(post)));
                return Ok(Self::open(
                    incarnation,
                    took,
                    Box::new(BufReader::new(pipe)),
                    offered,
                ));
            }
            let found = look_up(&address).await?;
            let shake_hands = async {
                let tcp = open_tcp(found, source, repeats).await?;
                // It closes only what it wants nothing more from, and a reset is one packet where a goodbye is four.
                tcp.set_zero_linger()?;
                let name = tcp.peer_addr()?.ip().into();
                let protocols = [hello.protocols(), tls.alpn_protocols.clone()].concat();
                let connector = TlsConnector::from(tls);
                connector.with_alpn(protocols).connect(name, tcp).await
            };
            let (stream, took) = in_time(shake_hands).await?;
            Self::over(stream, took)
        };
        dial.await.map_err(|error: io::Error| Undialled {
            miss: Miss::of(&error),
            error: explain(&address, &error),
        })
    }

    pub fn over(stream: TlsStream<TcpStream>, handshake: Duration) -> io::Result<Box<Self>> {
        let (tcp, tls) = stream.get_ref();
        // Whatever else listens there is left in the usual way.
        let incarnation = identify(tls).inspect_err(|_| _ = set_socket_linger(tcp, None))?;
        SockRef::from(tcp).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        let (local, node) = (tcp.local_addr()?, tcp.peer_addr()?);
        let keys = tls.export_keying_material([0; _], EXPORTER_LABEL, None);
        let keys = Zeroizing::new(keys.map_err(io::Error::other)?);
        let offered = Some(Path::new(&keys, Carrier::Unopened { local, node }));
        Ok(Self::open(
            incarnation,
            handshake,
            Box::new(stream),
            offered,
        ))
    }

    fn open(
        incarnation: IncarnationId,
        handshake: Duration,
        stream: Box<dyn Stream>,
        offered: Option<Path>,
    ) -> Box<Self> {
        Box::new(Self {
            incarnation,
            handshake,
            stream: Some(stream),
            offered,
            has_answered: false,
            path: None,
            needed: None,
            waking: None,
            inbox: Vec::new(),
            outbox: Vec::new(),
            written: 0,
            is_full: false,
            drained: None,
        })
    }

    /// Appends what has arrived to the inbox. Ready means that there may be more.
    pub fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let stream = self.poll_stream(cx);
        if self.inbox.len() > MAX_MESSAGE_BYTES {
            self.keep_stream();
        }
        match (stream?, self.poll_paths(cx)?) {
            (Poll::Pending, Poll::Pending) => Poll::Pending,
            _ => Poll::Ready(Ok(())),
        }
    }

    fn poll_stream(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Some(stream) = &mut self.stream else {
            return Poll::Pending;
        };
        let (mut stream, enough) = (Pin::new(stream), self.inbox.len() + READ_BYTES);
        while self.inbox.len() < enough {
            let bytes = ready!(stream.as_mut().poll_fill_buf(cx))?;
            let count = bytes.len();
            if count == 0 {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            self.inbox.extend_from_slice(bytes);
            stream.as_mut().consume(count);
            self.has_answered = true;
        }
        Poll::Ready(Ok(()))
    }

    pub fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.flush_path()?;
        let Some(stream) = &mut self.stream else {
            return Poll::Ready(Ok(()));
        };
        if self.written > self.outbox.len() / 2 {
            self.outbox.drain(..std::mem::take(&mut self.written));
        }
        while let unwritten @ [_, ..] = &self.outbox[self.written..] {
            let was_full = std::mem::replace(&mut self.is_full, true);
            match ready!(Pin::new(&mut *stream).poll_write(cx, unwritten))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.written += count,
            }
            self.is_full = false;
            if was_full {
                self.drained = Some(Instant::now());
            }
        }
        self.outbox.clear();
        self.written = 0;
        if stream.wants_flush() {
            return Pin::new(stream).poll_flush(cx);
        }
        Poll::Ready(Ok(()))
    }

    pub fn shrink(&mut self) {
        for buffer in [&mut self.inbox, &mut self.outbox] {
            if buffer.is_empty() {
                buffer.shrink_to(IDLE_BYTES);
            }
        }
    }
}

/// A new client dials several nodes at once, and TCP would repeat each dial every second. A crowd's repeats alone can
/// fill the nodes that ignore them, so only its first dial `repeats`.
pub(crate) async fn open_tcp(
    found: Found,
    source: Option<IpAddr>,
    repeats: bool,
) -> io::Result<TcpStream> {
    if repeats {
        return connect(found, source).await;
    }
    let Ok(connected) = tokio::time::timeout(BEFORE_TCP_REPEATS, connect(found, source)).await
    else {
        return std::future::pending().await;
    };
    connected
}

/// Also returns how long it took.
pub(super) async fn in_time<T>(
    dial: impl Future<Output = io::Result<T>>,
) -> io::Result<(T, Duration)> {
    let began = Instant::now();
    let dialled = tokio::time::timeout(DIAL_TIMEOUT, dial).await??;
    Ok((dialled, began.elapsed()))
}

/// Says what a failed connection means for the user.
pub(crate) fn explain(address: &str, error: &io::Error) -> Error {
    let why = match tls_error(error) {
        Some(rustls::Error::AlertReceived(
            alert @ (Alert::BadCertificate
            | Alert::UnsupportedCertificate
            | Alert::CertificateRevoked
            | Alert::CertificateExpired
            | Alert::CertificateUnknown
            | Alert::UnknownCA
            | Alert::DecryptError
            | Alert::AccessDenied),
        )) => {
            // TLS has one alert for both.
            let or_early = match alert {
                Alert::CertificateExpired => ", or not yet begun",
                _ => "",
            };
            let why = format!(
                "the cluster refuses this client's certificate ({alert:?}{or_early}); get a new one with `kedge app issue`"
            );
            return Error::new(Code::Forbidden, why);
        }
        Some(rustls::Error::AlertReceived(Alert::InternalError)) => {
            "it is too busy to take another connection".into()
        }
        Some(rustls::Error::AlertReceived(Alert::NoApplicationProtocol)) => {
            "it is not a key node's client port".into()
        }
        Some(rustls::Error::InvalidCertificate(_)) => {
            "it is not a node of this profile's cluster".into()
        }
        _ if error.kind() == io::ErrorKind::UnexpectedEof => "it closed the connection".into(),
        _ => error.to_string(),
    };
    Error::new(Code::Unavailable, format!("{address:?}: {why}"))
}

fn tls_error(error: &io::Error) -> Option<&rustls::Error> {
    error.get_ref()?.downcast_ref()
}

fn identify(tls: &rustls::ClientConnection) -> io::Result<IncarnationId> {
    let certificate = tls.peer_certificates().and_then(<[_]>::first);
    let is_client_port = matches!(tls.alpn_protocol(), Some(frames::ALPN | login::ALPN));
    let certificate = certificate.filter(|_| is_client_port);
    let certificate = certificate.ok_or(io::Error::other("it is not a key node's client port"))?;
    let certificate = ParsedCertificate::try_from(certificate).map_err(io::Error::other)?;
    let key = certificate.subject_public_key_info();
    Ok(IncarnationId::of_tls_key(&key))
}

#[tokio::test]
async fn a_further_dial_is_not_repeated_and_keeps_its_place() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(0).unwrap();
    let address = listener.local_addr().unwrap();
    // With its queue full, Linux drops each further SYN.
    let _queued = TcpStream::connect(address).await.unwrap();
    let make_room = async {
        tokio::time::sleep(BEFORE_TCP_REPEATS + Duration::from_millis(10)).await;
        listener.accept().await.unwrap();
        tokio::time::timeout(3 * BEFORE_TCP_REPEATS, listener.accept()).await
    };
    tokio::select! {
        dialled = open_tcp(look_up(&address.to_string()).await.unwrap(), None, false) => panic!("{dialled:?}"),
        repeated = make_room => assert!(repeated.is_err()),
    }
}
