//! One way to a node, with its buffers: a TLS stream, and datagrams while the client has little to ask.

mod carrier;
mod dial;
mod failure;
mod finish;
mod opener;
mod path;
mod rest;

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use kedge_core::{
    frames::datagram::{EXPORTER_LABEL, Exported, MAX_MESSAGE_BYTES},
    ids::IncarnationId,
};
use kedge_sockets::SockRef;
use rustix::net::sockopt::set_socket_linger;
use tokio::{
    io::{AsyncBufRead, AsyncWrite, BufReader, DuplexStream},
    net::TcpStream,
    sync::oneshot,
    time::Instant,
};
use tokio_rustls::client::TlsStream;
use zeroize::Zeroizing;

use self::{carrier::Carrier, failure::identify, finish::Finish, path::Path};
pub(super) use self::{
    carrier::local_for,
    dial::{Dialler, Means, in_time, is_well},
    failure::Undialled,
    rest::Waking,
};
pub(crate) use self::{
    dial::{HEAD_START, SILENCE, open_tcp},
    failure::{Miss, explain},
    opener::{Flights, Opener, Word},
};
use crate::surroundings::Handshake;

/// The most that is read before other connections and callers get a turn.
const READ_BYTES: usize = 256 << 10;
/// The kernel would otherwise take a whole long write at once, and hide whether it is moving.
const UNSENT_BYTES: u32 = 64 << 10;
/// What an idle connection keeps of each buffer.
const IDLE_BYTES: usize = 512;

pub(crate) struct Connection {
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
    /// Its opening was, so it needs a stream, which is no new dial.
    pub is_declined: bool,
    pub incarnation: IncarnationId,
    /// How long the dial took.
    pub handshake: Duration,
    pub inbox: Vec<u8>,
    pub outbox: Vec<u8>,
    /// The writes in the outbox that wait for a stream, and have gone no other way.
    pub unsent_writes: Vec<u64>,
    written: usize,
    is_full: bool,
    /// When the stream last took more, after it had been full.
    pub drained: Option<Instant>,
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
    pub fn over(stream: TlsStream<TcpStream>, handshake: Duration) -> io::Result<Box<Self>> {
        let (tcp, tls) = stream.get_ref();
        // Whatever else listens there is left in the usual way.
        let incarnation = identify(tls).inspect_err(|_| _ = set_socket_linger(tcp, None))?;
        SockRef::from(tcp).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        let (local, node) = (tcp.local_addr()?, tcp.peer_addr()?);
        let keys = tls.export_keying_material([0; _], EXPORTER_LABEL, None);
        let keys = Zeroizing::new(keys.map_err(io::Error::other)?);
        let mut connection = Self::new(incarnation, handshake);
        connection.offered = Some(Path::new(&keys, Carrier::Unopened { local, node }));
        connection.stream = Some(Box::new(stream));
        Ok(connection)
    }

    /// It rests from the start. Its first flush sends the finish.
    pub fn opened(
        Opener { carrier, knock, .. }: Opener,
        incarnation: IncarnationId,
        keys: &Exported,
        tls: Box<dyn Handshake>,
        handshake: Duration,
    ) -> Box<Self> {
        let (mut connection, mut path) =
            (Self::new(incarnation, handshake), Path::new(keys, carrier));
        path.finish = Some(Finish::new(knock, tls, handshake).into());
        connection.path = Some(path);
        connection
    }

    /// On the plea in its finish. It comes only while the connection is polled.
    pub fn ruling(&mut self) -> oneshot::Receiver<Vec<u8>> {
        let (sender, ruling) = oneshot::channel();
        if let Some(finish) = self.path.as_mut().and_then(|it| it.finish.as_mut()) {
            finish.ruling = Some(sender);
        }
        ruling
    }

    fn new(incarnation: IncarnationId, handshake: Duration) -> Box<Self> {
        Box::new(Self {
            incarnation,
            handshake,
            stream: None,
            offered: None,
            has_answered: false,
            path: None,
            needed: None,
            waking: None,
            is_declined: false,
            inbox: Vec::new(),
            outbox: Vec::new(),
            unsent_writes: Vec::new(),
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
