//! Writing a link's stream, and copying a backlog to side connections.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::{
        Semaphore,
        mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    },
    task::JoinSet,
    time::{Instant, timeout, timeout_at},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{
    layout::{LIFETIME, MAX_COPIED_BYTES, PIECE_BYTES, SIDES, Token, greeting},
    window::Window,
};

/// On a shorter way, a window opens too soon to matter.
const FAR: Duration = Duration::from_millis(20);
/// By then the link's own window has grown to hold all that may be copied.
const ROUND_TRIPS: u32 = 9;
/// A connection that has so lately been full for two round trips is slow for its path, and copies would add to that.
const CONGESTED_FOR: Duration = Duration::from_secs(10);

/// Opens side connections to one link's peer.
pub(crate) trait Dialler: Send + Sync + 'static {
    fn expects_backlog(&self) -> bool;
    /// Each takes one.
    fn files(&self) -> &Semaphore;
    fn dial(&self) -> impl Future<Output = Option<impl AsyncWrite + Send + Unpin>> + Send;
}

pub(crate) struct Copying<W, D> {
    state: State<W>,
    /// How much of the stream has been written.
    at: u64,
    way: OnceLock<Arc<Way<D>>>,
    born: Instant,
    window: Window,
    /// For the next backlog.
    not_before: Instant,
    full_since: Option<Instant>,
    sides: JoinSet<()>,
}

struct Way<D> {
    token: Token,
    dialler: D,
    /// The least that any handshake took.
    round_trip: Mutex<Duration>,
}

enum State<W> {
    Direct(W),
    /// A task has the main connection, whose buffer is too small for a backlog, until it has written all that was copied.
    Lent(AbortOnDropHandle<io::Result<W>>, Option<Backlog>),
    Broken,
}

struct Backlog {
    began: u64,
    until: Instant,
    /// Ends the copying, once the way has a queue.
    queued: CancellationToken,
    main: UnboundedSender<Bytes>,
    sides: Vec<UnboundedSender<Bytes>>,
}

impl<W: AsyncWrite + Send + Unpin + 'static, D: Dialler> Copying<W, D> {
    pub fn new(main: W) -> Self {
        let now = Instant::now();
        Self {
            state: State::Direct(main),
            at: 0,
            way: OnceLock::new(),
            born: now,
            window: Window::new(now),
            not_before: now,
            full_since: None,
            sides: JoinSet::new(),
        }
    }

    /// Call it right after the TLS handshake, which has taken a round trip. Nothing is copied without this.
    pub fn allow(&self, token: Token, dialler: D) {
        let round_trip = self.born.elapsed().into();
        self.way.get_or_init(|| {
            Arc::new(Way {
                token,
                dialler,
                round_trip,
            })
        });
    }

    /// Begins or ends a backlog, and returns how many of these bytes may go the present way.
    fn review(&mut self, bytes: usize) -> usize {
        let far = (self.way.get().map(|it| (it, *it.round_trip.lock()))).filter(|it| it.1 >= FAR);
        let Some((way, round_trip)) = far else {
            self.end_backlog();
            return bytes;
        };
        let now = Instant::now();
        if self.full_since.is_some_and(|at| now >= at + 2 * round_trip) {
            self.not_before = now + CONGESTED_FOR;
        }
        let room = self.window.room(round_trip, now);
        match &self.state {
            State::Direct(_) if now < self.not_before || !way.dialler.expects_backlog() => bytes,
            State::Direct(_) if room > 0 => bytes.min(room),
            State::Direct(_) => {
                self.not_before = now + LIFETIME;
                self.begin_backlog(now + LIFETIME.min(ROUND_TRIPS * round_trip));
                bytes.min(MAX_COPIED_BYTES)
            }
            State::Lent(_, Some(backlog)) if now < backlog.until => {
                let left = MAX_COPIED_BYTES - (self.at - backlog.began) as usize;
                if left > 0 {
                    return bytes.min(left);
                }
                self.end_backlog();
                bytes
            }
            State::Lent(..) | State::Broken => {
                self.end_backlog();
                bytes
            }
        }
    }

    fn begin_backlog(&mut self, until: Instant) {
        let State::Direct(mut main) = std::mem::replace(&mut self.state, State::Broken) else {
            return;
        };
        let (to_main, pieces) = unbounded_channel();
        let write = async move { pass_on(pieces, Vec::new(), &mut main).await.map(|()| main) };
        let backlog = Backlog {
            began: self.at,
            until,
            queued: CancellationToken::new(),
            main: to_main,
            sides: Vec::new(),
        };
        self.sides = JoinSet::new();
        if let Some(way) = self.way.get().cloned() {
            let queued = backlog.queued.clone();
            self.sides.spawn(async move {
                if timeout_at(until, way.until_queued()).await.is_ok() {
                    queued.cancel();
                }
            });
        }
        self.state = State::Lent(AbortOnDropHandle::new(tokio::spawn(write)), Some(backlog));
    }

    fn end_backlog(&mut self) {
        if let State::Lent(_, backlog) = &mut self.state {
            *backlog = None;
        }
    }

    /// Ready once the main connection is at hand, or a backlog takes what is written.
    fn poll_settled(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        if let State::Lent(task, None) = &mut self.state {
            let ended = ready!(Pin::new(task).poll(cx));
            self.state = State::Broken;
            self.state = State::Direct(ended??);
        }
        Poll::Ready(Ok(()))
    }
}

impl Backlog {
    /// `bytes` begin at the stream's offset `at`.
    fn copy<D: Dialler>(
        &mut self,
        mut bytes: Bytes,
        at: u64,
        way: &Arc<Way<D>>,
        tasks: &mut JoinSet<()>,
    ) -> io::Result<()> {
        (self.main.send(bytes.clone())).map_err(|_| io::ErrorKind::BrokenPipe)?;
        let mut since = (at - self.began) as usize;
        // Twice as many as are needed, since one that is dialled only then comes a round trip late.
        let wanted = SIDES.min(2 * (since + bytes.len()).div_ceil(PIECE_BYTES));
        while self.sides.len() < wanted {
            let first = self.began + (self.sides.len() * PIECE_BYTES) as u64;
            let ((side, pieces), way) = (unbounded_channel(), way.clone());
            let queued = self.queued.clone();
            let carry = async move { timeout(LIFETIME, way.carry(first, pieces)).await };
            tasks.spawn(async move { _ = queued.run_until_cancelled(carry).await });
            self.sides.push(side);
        }
        while !bytes.is_empty() {
            let piece = bytes.split_to(bytes.len().min(PIECE_BYTES - since % PIECE_BYTES));
            let side = &self.sides[since / PIECE_BYTES % SIDES];
            since += piece.len();
            // Where that connection has failed, the receiver waits for the main one.
            let _ = side.send(piece);
        }
        Ok(())
    }
}

impl<D: Dialler> Way<D> {
    /// The side connections all open before their own copies can fill a narrow way. So one more is dialled again and again.
    async fn until_queued(&self) {
        loop {
            let round_trip = FAR.max(*self.round_trip.lock());
            let next = tokio::time::sleep(round_trip);
            if timeout(2 * round_trip, self.dialler.dial()).await.is_err() {
                return;
            }
            next.await;
        }
    }

    async fn carry(&self, first: u64, pieces: UnboundedReceiver<Bytes>) -> Option<()> {
        let (_file, began) = (self.dialler.files().try_acquire().ok()?, Instant::now());
        let mut side = self.dialler.dial().await?;
        // The link's own handshake may have been slow for a busy machine, or for what lies behind a proxy.
        let took = began.elapsed();
        let least = {
            let mut round_trip = self.round_trip.lock();
            *round_trip = took.min(*round_trip);
            *round_trip
        };
        // Or the way has a queue, which copies would only lengthen.
        if !(FAR..2 * least).contains(&took) {
            return None;
        }
        (pass_on(pieces, greeting(&self.token, first), &mut side).await).ok()
    }
}

/// Whatever has gathered goes in one write, and so in few packets.
async fn pass_on(
    mut pieces: UnboundedReceiver<Bytes>,
    mut gathered: Vec<u8>,
    to: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    loop {
        while let Ok(piece) = pieces.try_recv() {
            gathered.extend_from_slice(&piece);
        }
        to.write_all(&gathered).await?;
        match pieces.recv().await {
            Some(piece) => gathered = piece.into(),
            None => return Ok(()),
        }
    }
}

impl<W: AsyncWrite + Send + Unpin + 'static, D: Dialler> AsyncWrite for Copying<W, D> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let offered = slices.iter().map(|it| it.len()).sum();
        let most = this.review(offered);
        let is_settled = this.poll_settled(cx)?.is_ready();
        let front = || {
            let mut bytes = Vec::with_capacity(offered);
            slices.iter().for_each(|it| bytes.extend_from_slice(it));
            bytes.truncate(most);
            bytes
        };
        let written = match (&mut this.state, this.way.get()) {
            _ if !is_settled => Poll::Pending,
            (State::Direct(main), _) if most == offered => {
                Pin::new(main).poll_write_vectored(cx, slices)
            }
            (State::Direct(main), _) => Pin::new(main).poll_write(cx, &front()),
            (State::Lent(_, Some(backlog)), Some(way)) => {
                let copied = backlog.copy(front().into(), this.at, way, &mut this.sides);
                Poll::Ready(copied.map(|()| most))
            }
            _ => Poll::Ready(Err(io::ErrorKind::BrokenPipe.into())),
        };
        match written {
            Poll::Ready(Ok(bytes)) => {
                (this.at, this.full_since) = (this.at + bytes as u64, None);
                this.window.on_written(bytes);
            }
            Poll::Pending => _ = this.full_since.get_or_insert_with(Instant::now),
            Poll::Ready(Err(_)) => {}
        }
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// A connection has no buffer to flush, and a backlog's task needs no prompting.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        this.end_backlog();
        ready!(this.poll_settled(cx))?;
        match &mut this.state {
            State::Direct(main) => Pin::new(main).poll_shutdown(cx),
            _ => Poll::Ready(Ok(())),
        }
    }
}
