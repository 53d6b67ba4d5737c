//! A caller's connection, which the work on its request can ask whether the caller still waits.

use std::{
    io,
    os::fd::AsFd,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use parking_lot::Mutex;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::retry_on_intr,
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

pub(crate) trait Socket: AsyncRead + AsyncWrite + AsFd + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + AsFd + Send + Unpin> Socket for T {}

/// With the event that shows a hang-up.
#[derive(Clone)]
pub(crate) struct Stream(Arc<Mutex<dyn Socket>>, PollFlags);

impl Stream {
    /// A caller that has only ended its sending, as `socat` does, still waits.
    pub fn unix(socket: impl Socket + 'static) -> Self {
        Self(Arc::new(Mutex::new(socket)), PollFlags::HUP)
    }

    /// TCP does not tell that from a hang-up.
    pub fn tcp(socket: impl Socket + 'static) -> Self {
        Self(Arc::new(Mutex::new(socket)), PollFlags::RDHUP)
    }

    pub fn is_open(&self) -> bool {
        let socket = self.0.lock();
        let mut asked = [PollFd::from_borrowed_fd(socket.as_fd(), self.1)];
        retry_on_intr(|| poll(&mut asked, Some(&Timespec::default()))) == Ok(0)
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(cx)
    }
}
