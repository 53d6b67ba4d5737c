//! A client's socket. It pauses for other apps, charges for a client that does not read, and makes
//! two savings in the kernel for each request.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use kedge_service::{Client, Held, turns};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    task::coop,
    time::{Instant, Sleep, sleep},
};

/// After an answer as late as this, Linux sends the next request's ack in a packet of its own.
const LATE: Duration = Duration::from_millis(30);
/// How long a client may leave its answers unread, or a frame half sent.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// What the buffers of TLS and of the protocol can hold while the socket takes nothing.
const STALLED_BYTES: usize = 192 << 10;
const LONG_WRITE_BYTES: usize = 16 << 10;
/// What the kernel holds for a client that does not read. Data on its way does not count.
#[cfg(target_os = "linux")]
const KERNEL_UNSENT_BYTES: u32 = 128 << 10;
/// The record of a fatal `internal_error` alert (RFC 8446, 5.1 and 6), which needs no keys before the server's hello.
const TURNED_AWAY: [u8; 7] = [21, 3, 3, 0, 2, 2, 80];

pub struct Socket {
    /// If it is dropped meanwhile, the caller is told that the node is busy, and not gone.
    pub awaits_turn: bool,
    stream: TcpStream,
    acks: Acks,
    client: Option<Arc<Client>>,
    /// Whether the last write was probably part of a longer one.
    was_long: bool,
    stall: Option<(Held, Pin<Box<Sleep>>)>,
}

/// Each connection takes these settings from its listener.
pub fn prepare(listener: &std::net::TcpListener) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(listener).set_tcp_notsent_lowat(KERNEL_UNSENT_BYTES)?;
    listener.set_nonblocking(true)
}

/// Past saturation every answer is late, and acks of their own would take a seventh of the thread.
#[derive(Default)]
struct Acks {
    unanswered_since: Option<Instant>,
    were_delayed: bool,
    /// With Nagle's algorithm, a client that writes a request in two parts waits for the first one's ack.
    are_awaited: bool,
}

impl Acks {
    fn on_read(&mut self, now: Instant) {
        let paused = self
            .unanswered_since
            .replace(now)
            .is_some_and(|since| now >= since + LATE);
        self.are_awaited |= paused && self.were_delayed;
    }

    /// Returns whether to ask for delayed acks again.
    fn on_write(&mut self, now: Instant) -> bool {
        let is_late = self
            .unanswered_since
            .take()
            .is_some_and(|since| now >= since + LATE);
        self.were_delayed |= is_late;
        is_late && !self.are_awaited
    }
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self {
            awaits_turn: false,
            stream,
            acks: Acks::default(),
            client: None,
            was_long: false,
            stall: None,
        }
    }

    /// Says whose it is, once the handshake has shown that.
    pub fn serve(&mut self, client: Arc<Client>) {
        self.client = Some(client);
    }

    /// Returns if the caller hangs up with nothing more to say.
    pub async fn closed(&self) {
        if let Ok(1..) = self.stream.peek(&mut [0]).await {
            std::future::pending().await
        }
    }

    fn send(
        &mut self,
        cx: &mut Context<'_>,
        write: impl FnOnce(Pin<&mut TcpStream>, &mut Context<'_>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let now = Instant::now();
        if self.acks.on_write(now) {
            #[cfg(target_os = "linux")]
            let _ = self.stream.set_quickack(false);
        }
        if std::mem::take(&mut self.was_long) {
            ready!(turns::poll_pause(cx, now));
        }
        if let Poll::Ready(written) = write(Pin::new(&mut self.stream), cx) {
            (self.stall, self.was_long) = (None, matches!(written, Ok(LONG_WRITE_BYTES..)));
            return Poll::Ready(written);
        }
        // The runtime's budget may be all that is spent.
        let Some(client) = self
            .client
            .as_ref()
            .filter(|_| coop::has_budget_remaining())
        else {
            return Poll::Pending;
        };
        let (_, timer) = match &mut self.stall {
            Some(stall) => stall,
            None => {
                let held = client
                    .hold_unsent(STALLED_BYTES)
                    .ok_or(io::ErrorKind::OutOfMemory)?;
                self.stall.insert((held, Box::pin(sleep(STALL_TIMEOUT))))
            }
        };
        timer
            .as_mut()
            .poll(cx)
            .map(|()| Err(io::ErrorKind::TimedOut.into()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if self.awaits_turn {
            let _ = self.stream.try_write(&TURNED_AWAY);
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.stream.poll_read_ready(cx))?;
        let now = Instant::now();
        ready!(turns::poll_pause(cx, now));
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.acks.on_read(now);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.send(cx, |stream, cx| stream.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match buffers {
            // rustls always asks for `writev`, whose way through the kernel is longer than `send`'s.
            [bytes] => self.poll_write(cx, bytes),
            _ => self.send(cx, |stream, cx| stream.poll_write_vectored(cx, buffers)),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

pub type Stream = tokio_rustls::server::TlsStream<Socket>;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acks_are_delayed_after_late_answers_until_a_client_is_seen_to_wait_for_one() {
        let (mut acks, mut now) = (Acks::default(), Instant::now());
        let mut exchange = |between_parts: Duration, until_answer: Duration| {
            acks.on_read(now);
            acks.on_read(now + between_parts);
            now += between_parts + until_answer;
            acks.on_write(now)
        };
        let quick = Duration::ZERO;
        assert!(!exchange(quick, quick));
        assert!(exchange(quick, LATE) && exchange(quick, LATE));
        assert!(!exchange(LATE, LATE) && !exchange(quick, LATE));
    }
}
