//! A socket that gives TLS only such bytes as had arrived before a confirm began.
//!
//! A token comes in a request's head, and may come with the handshake's last message. So a node that has been
//! revoked decrypts none, even on a connection from before, and even if its host has stopped its clock.

use std::{
    collections::VecDeque,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::{Buf as _, Bytes};
use futures_util::{FutureExt as _, future::BoxFuture};
use kedge_service::{Lane, Ticket};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::socket::Socket;

/// Of one connection, while they wait for their confirms. A login fits.
const WAITING_BYTES: usize = 64 << 10;
/// What a part counts as at least, so that single bytes make few of them.
const LEAST_PART_BYTES: usize = 2 << 10;
const READ_BYTES: usize = 16 << 10;

pub struct Confirmed {
    socket: Socket,
    /// `None` until the client's hello has been read, which holds no secret.
    lane: Option<Arc<Lane>>,
    /// Oldest first. Their confirms overlap.
    waiting: VecDeque<Part>,
    released: Bytes,
    has_ended: bool,
    has_dropped_bytes: bool,
    pub shared: Arc<Mutex<Shared>>,
}

/// What the connection's requests need of its socket.
#[derive(Default)]
pub struct Shared {
    /// That of the last bytes to be released, if it serves for reads.
    pub ticket: Option<Ticket>,
    /// How much more may wait, for a long body whose app has paid for the memory.
    pub paid_bytes: usize,
}

struct Part {
    bytes: Bytes,
    confirm: BoxFuture<'static, io::Result<Option<Ticket>>>,
}

impl Confirmed {
    pub fn new(socket: Socket) -> Self {
        Self {
            socket,
            lane: None,
            waiting: VecDeque::new(),
            released: Bytes::new(),
            has_ended: false,
            has_dropped_bytes: false,
            shared: Arc::default(),
        }
    }

    pub fn confirm_from_now_on(&mut self, lane: Arc<Lane>) {
        self.lane = Some(lane);
    }

    fn for_writing(&mut self) -> io::Result<Pin<&mut Socket>> {
        // † Any answer would be to a request that this node has cut short, and so blame its sender.
        if self.has_dropped_bytes {
            return Err(io::ErrorKind::NotConnected.into());
        }
        Ok(Pin::new(&mut self.socket))
    }

    fn take_arrivals(&mut self, lane: Arc<Lane>, cx: &mut Context<'_>) -> io::Result<()> {
        let waiting = (self.waiting.iter()).map(|it| it.bytes.len().max(LEAST_PART_BYTES));
        let room = (WAITING_BYTES + self.shared.lock().paid_bytes).saturating_sub(waiting.sum());
        let (mut arrived, mut buffer) = (Vec::new(), [std::mem::MaybeUninit::uninit(); READ_BYTES]);
        while !self.has_ended && arrived.len() < room {
            let mut buffer = ReadBuf::uninit(&mut buffer);
            if Pin::new(&mut self.socket)
                .poll_read(cx, &mut buffer)?
                .is_pending()
            {
                break;
            }
            self.has_ended = buffer.filled().is_empty();
            arrived.extend_from_slice(buffer.filled());
        }
        if !arrived.is_empty() {
            let (bytes, confirm) = (arrived.into(), confirm(lane).boxed());
            self.waiting.push_back(Part { bytes, confirm });
        }
        Ok(())
    }
}

/// It is asked for at once.
fn confirm(lane: Arc<Lane>) -> impl Future<Output = io::Result<Option<Ticket>>> {
    let (ticket, is_for_reads) = lane.confirm_arrival();
    async move {
        // † A node reads no token unless the registry has vouched for it since, and the port is still open.
        let is_confirmed = ticket.permit().await.is_ok() && is_open(&lane);
        match is_confirmed {
            true => Ok(is_for_reads.then_some(ticket)),
            false => Err(io::ErrorKind::NotConnected.into()),
        }
    }
}

impl AsyncRead for Confirmed {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Some(lane) = self.lane.clone() else {
            return Pin::new(&mut self.socket).poll_read(cx, buffer);
        };
        if self.released.is_empty() {
            self.take_arrivals(lane, cx)?;
            let Some(oldest) = self.waiting.front_mut() else {
                return if self.has_ended {
                    Poll::Ready(Ok(()))
                } else {
                    Poll::Pending
                };
            };
            let confirmed = ready!(oldest.confirm.poll_unpin(cx));
            let bytes = self.waiting.pop_front().expect("it was just polled").bytes;
            if confirmed.is_err() {
                (self.waiting, self.has_ended) = (VecDeque::new(), true);
                self.has_dropped_bytes = true;
            }
            self.shared.lock().ticket = confirmed?;
            self.released = bytes;
        }
        let count = self.released.len().min(buffer.remaining());
        buffer.put_slice(&self.released[..count]);
        self.released.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Confirmed {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.for_writing()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.for_writing()?.poll_write_vectored(cx, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

pub(super) fn is_open(lane: &Lane) -> bool {
    let standing = lane.service.gate.standing();
    (standing.view.as_ref()).is_some_and(|it| it.vault_terms().is_some())
}
