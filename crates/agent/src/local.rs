//! A caller's Unix socket, without the two needless wake-ups of each request.
//!
//! Reading from such a socket frees the sender's buffer, and that wakes a sender who watches for room to
//! write, as the runtimes of Rust and Go always do. So this end watches for room only when it lacks it.
//! And it only peeks at a request, and takes it off the socket once the answer has woken the caller anyway.

use std::{
    io::{self, IoSlice, Read as _, Write as _},
    net::Shutdown,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::net::UnixStream,
    },
    pin::Pin,
    task::{Context, Poll, ready},
};

use rustix::net::{RecvFlags, recv};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, unix::AsyncFd};

/// Longer input is more than one small request, and its sender may be waiting for room.
const PEEKED_BYTES: usize = 1024;

pub(crate) struct Local {
    socket: AsyncFd<UnixStream>,
    /// The same socket, while a write waits.
    full: Option<AsyncFd<UnixStream>>,
    /// Given out, and still on the socket.
    peeked: usize,
}

impl Local {
    pub fn new(stream: tokio::net::UnixStream) -> io::Result<Self> {
        Ok(Self {
            socket: watch(stream.into_std()?, Interest::READABLE)?,
            full: None,
            peeked: 0,
        })
    }

    fn take_peeked(&mut self) -> io::Result<()> {
        let mut taken = [0; PEEKED_BYTES];
        let mut socket = self.socket.get_ref();
        socket.read_exact(&mut taken[..std::mem::take(&mut self.peeked)])
    }
}

#[expect(
    deprecated,
    reason = "an owned socket is sound here, and the replacement is unsafe"
)]
fn watch(socket: UnixStream, interest: Interest) -> io::Result<AsyncFd<UnixStream>> {
    AsyncFd::with_interest(socket, interest)
}

impl AsFd for Local {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsyncRead for Local {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        this.take_peeked()?;
        let (count, room) = loop {
            let mut readiness = ready!(this.socket.poll_read_ready(cx))?;
            let room = buffer.initialize_unfilled();
            let peek = |socket: &AsyncFd<_>| Ok(recv(socket, &mut *room, RecvFlags::PEEK)?.0);
            if let Ok(count) = readiness.try_io(peek) {
                let count = count?;
                if (1..room.len()).contains(&count) {
                    readiness.clear_ready();
                }
                break (count, room);
            }
        };
        match count {
            ..=PEEKED_BYTES => this.peeked = count,
            _ => this.socket.get_ref().read_exact(&mut room[..count])?,
        }
        buffer.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Local {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().send(cx, |mut socket| socket.write(bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_mut()
            .send(cx, |mut socket| socket.write_vectored(parts))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.get_mut().take_peeked())
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.socket.get_ref().shutdown(Shutdown::Write))
    }
}

impl Local {
    fn send(
        &mut self,
        cx: &mut Context<'_>,
        write: impl Fn(&UnixStream) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        loop {
            if let Some(full) = &self.full {
                ready!(full.poll_write_ready(cx))?.clear_ready();
            }
            match write(self.socket.get_ref()) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => {
                    self.full = None;
                    return Poll::Ready(written);
                }
            }
            if self.full.is_none() {
                self.full = Some(watch(
                    self.socket.get_ref().try_clone()?,
                    Interest::WRITABLE,
                )?);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};

    use super::*;

    #[tokio::test]
    async fn bytes_of_any_number_pass_once_and_in_order_both_ways() {
        let (mut caller, ours) = tokio::net::UnixStream::pair().unwrap();
        let mut ours = Local::new(ours).unwrap();
        for size in [1, PEEKED_BYTES, PEEKED_BYTES + 1, 7, 3 << 20, 90] {
            let sent: Vec<u8> = (0..size).map(|_| rand::random()).collect();
            let (mut read, mut echoed) = (vec![0; size], vec![0; size]);
            tokio::try_join!(caller.write_all(&sent), ours.read_exact(&mut read)).unwrap();
            tokio::try_join!(ours.write_all(&read), caller.read_exact(&mut echoed)).unwrap();
            ours.flush().await.unwrap();
            assert!(echoed == sent, "{size}");
        }
        // The last bytes and the end come as one event.
        caller.write_all(b"last").await.unwrap();
        caller.shutdown().await.unwrap();
        let mut rest = Vec::new();
        ours.read_to_end(&mut rest).await.unwrap();
        assert_eq!(rest, b"last");
    }
}
