//! A client's socket, with two savings in the kernel for each request.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// After an answer as late as this, Linux sends the next request's ack in a packet of its own.
const LATE: Duration = Duration::from_millis(30);

pub struct Socket {
    stream: TcpStream,
    acks: Acks,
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
            stream,
            acks: Acks::default(),
        }
    }

    fn keep_acks_delayed(&mut self) {
        if self.acks.on_write(Instant::now()) {
            #[cfg(target_os = "linux")]
            let _ = self.stream.set_quickack(false);
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.acks.on_read(Instant::now());
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.keep_acks_delayed();
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match buffers {
            // rustls always asks for `writev`, whose way through the kernel is longer than `send`'s.
            [bytes] => self.poll_write(cx, bytes),
            _ => Pin::new(&mut self.stream).poll_write_vectored(cx, buffers),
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
