//! One link: its queue, its health, and the loops that move its frames.
//!
//! A sender that hears nothing pings, and a receiver answers without consulting its clock. So an idle link carries
//! nothing, and a peer whose clock is frozen still looks alive. Time is counted in ticks, not read from a clock, so a
//! pause of this process does not make every peer look silent.
//!
//! A link has two writers, which take turns at one queue. Small messages leave from the link's own thread, which saves
//! a wake-up. Large ones leave from another, since encrypting and sending them would hold up the protocol. For the same
//! reason a large message is read and decoded there.

use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, BufWriter},
    sync::{Mutex as AsyncMutex, Notify},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    Charge, Inbox, Peer,
    endpoint::Stream,
    frame::{self, Frame, HEADER_BYTES, Parts, RECORD_BYTES},
    senders::Senders,
    shared::Shared,
    socket::Expected,
};

pub(crate) const TICK: Duration = Duration::from_millis(100);
/// Longer than a reply takes between any two regions, so that ordinary exchanges need no pings.
const PING_TICKS: u32 = 4;
/// After this much silence, and the time that its handshake took, a link is passed over but stays open: a peer that
/// was only slow loses nothing.
const SUSPECT_TICKS: u32 = 9;
const DEAD_TICKS: u32 = 100;
const IDLE_TICKS: u32 = 1200;
/// A ping can wait behind megabytes on a slow path, so the receiver also reports progress this often.
const PROGRESS_BYTES: usize = 128 << 10;
/// Each report wakes a thread at both ends, so a second one within a tick takes this much.
const QUICK_PROGRESS_BYTES: usize = 1 << 20;
/// Sending this much takes about as long as waking another thread.
const MUCH_BYTES: usize = 16 << 10;
/// Reading and decoding this much takes about as long as a turn on another thread.
const MUCH_READ_BYTES: usize = 32 << 10;
/// What a queued message costs beyond its bytes.
const MESSAGE_OVERHEAD: usize = 64;

#[derive(Default)]
pub(crate) struct Link {
    queue: Mutex<Queue>,
    queued: Notify,
    queued_much: Notify,
    /// Whether anything was sent since the last read. That reports progress as well as a pong would.
    has_sent: AtomicBool,
    /// Whether progress was reported in this tick.
    has_reported: AtomicBool,
    pub(crate) closed: CancellationToken,
    /// Ticks, from 1, since the oldest message that nothing has come back after. 0 if there is none.
    unanswered: AtomicU32,
    /// Ticks since a message went either way.
    idle: AtomicU32,
    handshake_ticks: AtomicU32,
    pub(crate) backlog: Arc<Expected>,
}

#[derive(Default)]
struct Queue {
    messages: VecDeque<Parts>,
    bytes: usize,
    ping: bool,
    pong: bool,
    second_writer: Option<Arc<Senders>>,
    /// From how many bytes on that one writes. It changes only where the right writer is then woken.
    much: Option<usize>,
}

impl Link {
    /// Refuses once `limit` bytes wait, so that an empty queue takes a message of any size.
    pub(crate) fn push(&self, message: Parts, limit: usize) -> bool {
        let _ = self.unanswered.compare_exchange(0, 1, Relaxed, Relaxed);
        self.idle.store(0, Relaxed);
        self.enqueue(|queue| {
            let fits = queue.bytes < limit;
            if fits {
                queue.bytes += frame::len(&message) + MESSAGE_OVERHEAD;
                queue.messages.push_back(message);
            }
            fits
        })
    }

    pub(crate) fn ping(&self) {
        self.enqueue(|queue| queue.ping = true);
    }

    pub(crate) fn discard_queue(&self) {
        let mut queue = self.queue.lock();
        *queue = Queue {
            second_writer: queue.second_writer.take(),
            ..Queue::default()
        };
    }

    pub(crate) fn is_sending(&self) -> bool {
        !self.queue.lock().messages.is_empty()
    }

    pub(crate) async fn until_queued(&self) {
        while self.queue.lock().is_empty() {
            self.queued.notified().await;
        }
    }

    pub(crate) fn connected(&self, handshake: Duration) {
        let ticks = handshake.as_millis() / TICK.as_millis();
        self.handshake_ticks.store(ticks as u32, Relaxed);
        self.unanswered.fetch_min(1, Relaxed);
    }

    pub(crate) fn is_suspect(&self) -> bool {
        self.unanswered.load(Relaxed) > SUSPECT_TICKS + self.handshake_ticks.load(Relaxed)
    }

    pub(crate) fn idle_ticks(&self) -> u32 {
        self.idle.load(Relaxed)
    }

    pub(crate) fn tick(&self) {
        self.has_reported.store(false, Relaxed);
        self.backlog.tick();
        let age = |ticks| (ticks > 0).then_some(ticks + 1);
        let unanswered = self.unanswered.fetch_update(Relaxed, Relaxed, age);
        if unanswered == Ok(PING_TICKS - 1) {
            self.ping();
        }
        if unanswered == Ok(DEAD_TICKS) || self.idle.fetch_add(1, Relaxed) >= IDLE_TICKS {
            self.closed.cancel();
        }
    }

    /// Moves frames until the link fails or is closed.
    pub(crate) async fn run(
        self: &Arc<Self>,
        stream: Stream,
        peer: Peer,
        shared: &Arc<Shared>,
        inbox: &Arc<impl Inbox>,
    ) -> io::Result<()> {
        let (reader, writer) = tokio::io::split(stream);
        let writer = Arc::new(AsyncMutex::new(BufWriter::with_capacity(
            RECORD_BYTES,
            writer,
        )));
        let second_writer = async {
            let Some(senders) = shared.senders.get() else {
                return std::future::pending().await;
            };
            self.queue.lock().second_writer = Some(senders.clone());
            let (link, writer, shared) = (self.clone(), writer.clone(), shared.clone());
            let write = async move { link.write_frames(&link.queued_much, &writer, &shared).await };
            AbortOnDropHandle::new(senders.threads.spawn(write)).await?
        };
        tokio::select! {
            biased;
            () = self.closed.cancelled() => Ok(()),
            ended = self.write_frames(&self.queued, &writer, shared) => ended,
            ended = second_writer => ended,
            ended = self.read_frames(reader, peer, shared, inbox) => ended,
        }
    }

    async fn write_frames(
        &self,
        wanted: &Notify,
        writer: &AsyncMutex<impl AsyncWrite + Unpin>,
        shared: &Shared,
    ) -> io::Result<()> {
        loop {
            let mut writer = writer.lock().await;
            while let Some(frame) = self.pop(wanted) {
                frame.write(&mut *writer).await?;
                let body = match &frame {
                    Frame::Message(body) => frame::len(body),
                    Frame::Ping | Frame::Pong => 0,
                };
                shared.count_sent(HEADER_BYTES + body);
                self.has_sent.store(true, Relaxed);
            }
            writer.flush().await?;
            drop(writer);
            wanted.notified().await;
        }
    }

    async fn read_frames<I: Inbox>(
        self: &Arc<Self>,
        reader: impl AsyncRead + Unpin + Send + 'static,
        peer: Peer,
        shared: &Arc<Shared>,
        inbox: &Arc<I>,
    ) -> io::Result<()> {
        let mut reading = Box::new(Reading {
            link: self.clone(),
            shared: shared.clone(),
            inbox: inbox.clone(),
            peer,
            reader: BufReader::with_capacity(RECORD_BYTES / 4, reader),
            unreported: 0,
            is_known: false,
        });
        loop {
            let header = frame::read_header(&mut reading.reader).await?;
            self.heard(HEADER_BYTES, &mut reading.unreported, shared);
            match (header, shared.senders.get()) {
                (Frame::Message(length), Some(senders))
                    if length >= MUCH_READ_BYTES.max(senders.least()) =>
                {
                    let read = async move { reading.message(length).await.map(|()| reading) };
                    reading = AbortOnDropHandle::new(senders.threads.spawn(read)).await??;
                }
                (Frame::Message(length), _) => reading.message(length).await?,
                (Frame::Ping, _) => self.pong(),
                (Frame::Pong, _) => {}
            }
        }
    }

    fn heard(&self, bytes: usize, unreported: &mut usize, shared: &Shared) {
        self.unanswered.store(0, Relaxed);
        shared.count_received(bytes);
        if self.has_sent.swap(false, Relaxed) {
            *unreported = 0;
        }
        *unreported += bytes;
        if *unreported >= PROGRESS_BYTES
            && (!self.has_reported.swap(true, Relaxed) || *unreported >= QUICK_PROGRESS_BYTES)
        {
            *unreported = 0;
            self.pong();
        }
    }

    fn pong(&self) {
        self.enqueue(|queue| queue.pong = true);
    }

    fn enqueue<T>(&self, change: impl FnOnce(&mut Queue) -> T) -> T {
        let mut queue = self.queue.lock();
        let outcome = change(&mut queue);
        queue.much = (queue.second_writer.as_ref()).map(|it| MUCH_BYTES.max(it.least()));
        let wanted = match queue.has_much() {
            true => &self.queued_much,
            false => &self.queued,
        };
        drop(queue);
        wanted.notify_one();
        outcome
    }

    fn pop(&self, writer: &Notify) -> Option<Frame> {
        let mut queue = self.queue.lock();
        // Whatever made it much has woken the second writer.
        if queue.has_much() && std::ptr::eq(writer, &self.queued) {
            return None;
        }
        if std::mem::take(&mut queue.pong) {
            return Some(Frame::Pong);
        }
        if std::mem::take(&mut queue.ping) {
            return Some(Frame::Ping);
        }
        let message = queue.messages.pop_front()?;
        queue.bytes -= frame::len(&message) + MESSAGE_OVERHEAD;
        Some(Frame::Message(message))
    }
}

/// A link's reading end, which any thread can take for one message.
struct Reading<R, I> {
    link: Arc<Link>,
    shared: Arc<Shared>,
    inbox: Arc<I>,
    peer: Peer,
    reader: BufReader<R>,
    unreported: usize,
    is_known: bool,
}

impl<R: AsyncRead + Unpin, I: Inbox> Reading<R, I> {
    async fn message(&mut self, mut remaining: usize) -> io::Result<()> {
        let Self {
            link,
            shared,
            peer,
            is_known,
            ..
        } = self;
        // A process that has been known is attested, and its links close when it goes.
        *is_known = *is_known || shared.knows(peer);
        // Skipped, not fatal: the sender may be a member that this process has yet to hear of.
        let allowed = *is_known || remaining <= I::STRANGER_MESSAGE_BYTES;
        let _room =
            (allowed && !*is_known).then(|| shared.strangers.make_room(remaining, &link.closed));
        let mut body = Vec::with_capacity(if *is_known { remaining } else { 0 });
        while remaining > 0 {
            let size = frame::read_piece(&mut self.reader, remaining, &mut body).await?;
            remaining -= size;
            link.heard(size, &mut self.unreported, shared);
            if !allowed {
                body.clear();
            }
        }
        link.idle.store(0, Relaxed);
        if allowed {
            let charge = match is_known {
                true => Charge::default(),
                false => shared.strangers.charge(body.len()).await,
            };
            self.inbox.deliver(*peer, &body.into(), charge).await;
        } else {
            shared.count_dropped();
        }
        Ok(())
    }
}

impl Queue {
    fn has_much(&self) -> bool {
        self.much.is_some_and(|much| self.bytes >= much)
    }

    fn is_empty(&self) -> bool {
        self.messages.is_empty() && !self.ping && !self.pong
    }
}

#[tokio::test]
async fn a_change_of_load_leaves_no_message_to_a_writer_that_sleeps() {
    let threads = tokio::runtime::Handle::current();
    let senders = Arc::new(Senders::new(threads, 4 * MUCH_BYTES, 0));
    let link = Link::default();
    link.queue.lock().second_writer = Some(senders.clone());
    for (worked, writer) in [(TICK, &link.queued), (Duration::ZERO, &link.queued_much)] {
        link.push(frame::whole(vec![0; MUCH_BYTES].into()), usize::MAX);
        senders.note_load(worked, TICK);
        let is_woken = std::pin::pin!(writer.notified()).enable();
        assert!(is_woken && link.pop(writer).is_some());
    }
}
