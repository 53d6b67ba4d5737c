//! Reading a link's stream from whichever connection has its next byte.

use std::{
    collections::HashMap,
    io,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker, ready},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncBufRead, AsyncRead, AsyncReadExt, ReadBuf},
    sync::Semaphore,
    time::timeout,
};

use super::layout::{LIFETIME, MAX_COPIED_BYTES, PIECE_BYTES, SIDES, Token, place};

/// The links of one server that take side connections, each with its peer.
pub(crate) struct Arrivals<P> {
    links: Mutex<HashMap<Token, Expected<P>>>,
    files: Arc<Semaphore>,
}

type Expected<P> = (P, Weak<Mutex<Copies>>);

pub(crate) struct Merging<R> {
    main: R,
    /// How much of the stream has come from `main`, and how much has been read from anywhere.
    main_at: u64,
    at: u64,
    copies: Arc<Mutex<Copies>>,
}

#[derive(Default)]
struct Copies {
    /// What each side connection has brought, by the offset of its first piece.
    sides: HashMap<u64, Vec<u8>>,
    reader: Option<Waker>,
}

impl<P: Clone> Arrivals<P> {
    pub fn new(files: usize) -> Self {
        Self {
            links: Mutex::default(),
            files: Arc::new(Semaphore::new(files)),
        }
    }

    pub fn expect<R>(&self, token: Token, peer: P, link: &Merging<R>) {
        let mut links = self.links.lock();
        links.retain(|_, (_, it)| it.strong_count() > 0);
        links.insert(token, (peer, Arc::downgrade(&link.copies)));
    }

    /// Reads a side connection's greeting, and returns the rest of its work, if it is wanted.
    pub async fn greet<S: AsyncRead + Unpin>(
        &self,
        mut side: S,
        is_known: &(dyn Fn(&P) -> bool + Sync),
    ) -> Option<impl Future<Output = ()> + use<S, P>> {
        let mut token = Token::default();
        side.read_u8().await.ok()?;
        side.read_exact(&mut token).await.ok()?;
        let first = side.read_u64().await.ok()?;
        let (peer, copies) = self.links.lock().get(&token)?.clone();
        // Anyone can have a link, and so a token.
        let copies = copies.upgrade().filter(|_| is_known(&peer))?;
        let file = self.files.clone().try_acquire_owned().ok()?;
        Some(async move {
            let fill = async {
                fill(side, first, &copies).await;
                // The reader may still be waiting for earlier pieces.
                std::future::pending::<()>().await
            };
            let _ = timeout(LIFETIME, fill).await;
            copies.lock().sides.remove(&first);
            drop(file);
        })
    }
}

async fn fill(side: impl AsyncRead + Unpin, first: u64, copies: &Mutex<Copies>) {
    let mut side = side.take((MAX_COPIED_BYTES / SIDES) as u64);
    let mut piece = vec![0; PIECE_BYTES];
    while let Ok(size @ 1..) = side.read(&mut piece).await {
        let mut copies = copies.lock();
        (copies.sides.entry(first).or_default()).extend_from_slice(&piece[..size]);
        copies.reader.take().into_iter().for_each(Waker::wake);
    }
}

impl<R> Merging<R> {
    pub fn new(main: R) -> Self {
        Self {
            main,
            main_at: 0,
            at: 0,
            copies: Arc::default(),
        }
    }

    pub fn main(&self) -> &R {
        &self.main
    }
}

impl<R: AsyncBufRead + Unpin> Merging<R> {
    fn poll_main(&mut self, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        while self.main_at < self.at {
            let came = ready!(Pin::new(&mut self.main).poll_fill_buf(cx))?.len();
            if came == 0 {
                return Poll::Ready(Ok(()));
            }
            let known = (came as u64).min(self.at - self.main_at);
            Pin::new(&mut self.main).consume(known as usize);
            self.main_at += known;
        }
        let before = into.filled().len();
        ready!(Pin::new(&mut self.main).poll_read(cx, into))?;
        self.at += (into.filled().len() - before) as u64;
        self.main_at = self.at;
        Poll::Ready(Ok(()))
    }

    fn poll_sides(&mut self, cx: &Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut copies = self.copies.lock();
        let next = copies.sides.iter().find_map(|(&first, bytes)| {
            let (index, most) = place(first, self.at)?;
            let rest = bytes.get(index..).filter(|it| !it.is_empty())?;
            Some(&rest[..most.min(rest.len()).min(into.remaining())])
        });
        let Some(next) = next else {
            copies.reader = Some(cx.waker().clone());
            return Poll::Pending;
        };
        into.put_slice(next);
        self.at += next.len() as u64;
        Poll::Ready(Ok(()))
    }
}

impl<R: AsyncBufRead + Unpin> AsyncRead for Merging<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        match self.poll_main(cx, into) {
            Poll::Pending => self.poll_sides(cx, into),
            ready => ready,
        }
    }
}
