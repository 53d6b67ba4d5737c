//! All of a server's links: it accepts them, dials them on demand, and closes those that fall silent.

use std::{
    collections::HashSet,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use kedge_core::ids::IncarnationId;
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Semaphore, mpsc},
    task::AbortHandle,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    Endpoint, Lane, LinkError, MAX_FRAME_BYTES, Peer,
    dial::{HANDSHAKE_TIMEOUT, dial},
    endpoint::{Stream, side_token},
    frame::{self, Parts},
    handshakes::{Handshakes, Place},
    inbox::Inbox,
    link::{Link, TICK},
    senders::{LARGE_BYTES, Senders},
    shared::Shared,
    side::{self, Arrivals},
    socket::Sides,
    strangers::Strangers,
    table::{Route, Table},
};

/// About a quarter of a second of a gigabit link. Messages are shared, so many queues cost little more than one.
const QUEUE_BYTES: usize = 32 << 20;
/// A stranger is sent short answers, or one long one at a time.
const STRANGER_QUEUE_BYTES: usize = 16 << 10;
/// A third is for handshakes, which lets the largest planned cluster dial at once. The rest is for links, and has
/// room for twice that cluster, all of it waiting to register.
const MAX_STRANGERS_FILES: usize = 3072;
/// Side connections take at most this share of as many more, each way.
const SIDE_FILES_DIVISOR: usize = 8;
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
const FLUSH_CHECK: Duration = Duration::from_millis(5);

/// A handle for sending, from any thread, without waiting. Dropping the last one closes every link.
#[derive(Clone)]
pub struct Network {
    table: Arc<Mutex<Table>>,
    shared: Arc<Shared>,
    dials: mpsc::UnboundedSender<Dial>,
    _stop: Arc<DropGuard>,
}

/// Bytes count frames, without TLS's and TCP's overhead.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// For a full queue, a size limit, or want of a link.
    pub dropped_messages: u64,
    pub links: usize,
}

/// At most one waits for each route, which bounds their queue.
struct Dial {
    route: Route,
    address: String,
    link: Arc<Link>,
}

impl Network {
    /// Fast links run on the caller's runtime. Bulk links and callers' handshakes run on `background`, so that
    /// neither a state copy nor a stranger can hold them up. Callers that are not known hold at most `strangers_files`.
    pub fn start<I: Inbox>(
        endpoint: Endpoint,
        listener: TcpListener,
        strangers_files: usize,
        inbox: I,
        background: Handle,
    ) -> Self {
        let shared = Arc::new(Shared {
            known: Mutex::default(),
            strangers: Strangers::new(),
            senders: OnceLock::new(),
            sent: AtomicU64::new(0),
            received: AtomicU64::new(0),
            dropped: AtomicU64::new(0),
        });
        let files = strangers_files.clamp(3, MAX_STRANGERS_FILES);
        let (handshakes, side_files) = (files / 3, files / SIDE_FILES_DIVISOR);
        let table = Arc::new(Mutex::new(Table::new(shared.clone(), 2 * handshakes)));
        let (dials, requests) = mpsc::unbounded_channel();
        let stop = CancellationToken::new();
        let tasks = Arc::new(Tasks {
            endpoint,
            table: table.clone(),
            shared: shared.clone(),
            inbox: Arc::new(inbox),
            arrivals: Arrivals::new(side_files),
            side_files: Arc::new(Semaphore::new(side_files)),
            stop: stop.clone(),
            foreground: Handle::current(),
            background,
        });
        let handshakes = Handshakes::new(handshakes);
        tasks.spawn(Lane::Fast, tasks.clone().accept_all(listener, handshakes));
        tasks.spawn(Lane::Fast, tasks.clone().dial_all(requests));
        tasks.spawn(Lane::Fast, tasks.clone().watch_all());
        Self {
            table,
            shared,
            dials,
            _stop: Arc::new(stop.drop_guard()),
        }
    }

    /// Links that come up from now on send and read their large messages on `senders`, and smaller ones too
    /// while the caller's thread is busy.
    pub fn with_senders(self, senders: Handle) -> Self {
        let senders = Senders::new(senders, LARGE_BYTES, 0);
        self.shared.senders.get_or_init(|| senders.into());
        self
    }

    /// The same, for a server whose usual messages should not wait behind the largest. Smaller ones than this stay.
    pub fn with_senders_from(self, bytes: usize, senders: Handle) -> Self {
        let senders = Senders::new(senders, bytes, bytes);
        self.shared.senders.get_or_init(|| senders.into());
        self
    }

    /// Sends to exactly this key node, dialling `address` if no link to it is healthy.
    pub fn send(&self, to: IncarnationId, address: &str, lane: Lane, message: Bytes) {
        self.send_parts(to, address, lane, frame::whole(message));
    }

    pub fn send_parts(&self, to: IncarnationId, address: &str, lane: Lane, message: Parts) {
        self.send_on(Route::Node(to, lane), Some(address), message);
    }

    /// Sends to exactly this process, if a link to it is open.
    pub fn reply(&self, to: IncarnationId, message: Bytes) {
        self.reply_on(Lane::Fast, to, message);
    }

    pub fn reply_parts(&self, to: IncarnationId, message: Parts) {
        self.send_on(Route::Process(to, Lane::Fast), None, message);
    }

    pub fn reply_on(&self, lane: Lane, to: IncarnationId, message: Bytes) {
        self.send_on(Route::Process(to, lane), None, frame::whole(message));
    }

    /// Sends to one process that holds a pass for the registry slot.
    pub fn send_to_slot(&self, slot: u8, address: &str, message: Bytes) {
        self.send_on(Route::Slot(slot), Some(address), frame::whole(message));
    }

    /// Sends to exactly this witness, and only at this address: an answer is taken as proof of it.
    pub fn send_to_witness(&self, to: IncarnationId, address: &str, message: Bytes) {
        let last = (self.table.lock().witness_addresses).insert(to, address.into());
        if last.is_some_and(|it| it != address) {
            self.close(to);
        }
        self.send_on(Route::Witness(to), Some(address), frame::whole(message));
    }

    /// Dials the registry slot, unless a link to it is healthy.
    pub fn reach_slot(&self, slot: u8, address: &str) {
        let route = Route::Slot(slot);
        let mut table = self.table.lock();
        if table.healthy(route).is_none() {
            self.dialling(&mut table, route, address).ping();
        }
    }

    /// If more is sent to this key node in the next second than a far link's window holds, new connections help it.
    pub fn expect_backlog(&self, to: IncarnationId, address: &str) {
        self.expect_backlog_on(Route::Node(to, Lane::Fast), address);
    }

    pub fn expect_backlog_to_slot(&self, slot: u8, address: &str) {
        self.expect_backlog_on(Route::Slot(slot), address);
    }

    fn expect_backlog_on(&self, route: Route, address: &str) {
        let mut table = self.table.lock();
        let link = table.healthy(route).map(|(_, link)| link.clone());
        let link = link.unwrap_or_else(|| self.dialling(&mut table, route, address));
        link.backlog.expect(address);
    }

    /// Returns once healthy links have nothing left to send, so that a process's last words get out.
    pub async fn flush(&self) {
        let busy = |(_, link): &(Peer, Arc<Link>)| link.is_sending() && !link.is_suspect();
        while self.table.lock().links().any(busy) {
            sleep(FLUSH_CHECK).await;
        }
    }

    /// Names the processes that may send large messages, and whose links no stranger can push out.
    /// Returns those that were known until now, and are not any more.
    pub fn set_known(&self, known: HashSet<IncarnationId>) -> Vec<IncarnationId> {
        let mut held = self.shared.known.lock();
        let gone = held.difference(&known).copied().collect();
        *held = known;
        gone
    }

    /// Closes every link to a process, and discards what waits for it.
    pub fn close(&self, to: IncarnationId) {
        let mut table = self.table.lock();
        for lane in [Lane::Fast, Lane::Bulk] {
            let route = Route::Process(to, lane);
            let dialling =
                [Route::Node(to, lane), Route::Witness(to)].map(|it| table.dialling.remove(&it));
            for link in (table.on(route).map(|(_, link)| link)).chain(dialling.iter().flatten()) {
                link.discard_queue();
                link.closed.cancel();
            }
        }
    }

    pub fn traffic(&self) -> Traffic {
        Traffic {
            sent_bytes: self.shared.sent.load(Relaxed),
            received_bytes: self.shared.received.load(Relaxed),
            dropped_messages: self.shared.dropped.load(Relaxed),
            links: self.table.lock().links().count(),
        }
    }

    fn send_on(&self, route: Route, address: Option<&str>, message: Parts) {
        let mut table = self.table.lock();
        let open = match address {
            Some(_) => table.healthy(route),
            None => table.healthy(route).or_else(|| table.on(route).next()),
        };
        let (link, limit) = match (open, address) {
            (Some((peer, link)), None) if !self.shared.knows(peer) => {
                (link.clone(), STRANGER_QUEUE_BYTES)
            }
            (Some((_, link)), _) => (link.clone(), QUEUE_BYTES),
            (None, Some(address)) => (self.dialling(&mut table, route, address), QUEUE_BYTES),
            (None, None) => return self.shared.count_dropped(),
        };
        drop(table);
        self.push(&link, message, limit);
    }

    fn push(&self, link: &Link, message: Parts, limit: usize) {
        let bytes = frame::len(&message);
        if bytes > MAX_FRAME_BYTES {
            tracing::error!(
                bytes,
                "dropped a message that no link can carry; please report this"
            );
        }
        if bytes > MAX_FRAME_BYTES || !link.push(message, limit) {
            self.shared.count_dropped();
        }
    }

    fn dialling(&self, table: &mut Table, route: Route, address: &str) -> Arc<Link> {
        let start = || {
            let link = Arc::<Link>::default();
            // This fails only while the runtime shuts down.
            let _ = self.dials.send(Dial {
                route,
                address: address.to_owned(),
                link: link.clone(),
            });
            link
        };
        table.dialling.entry(route).or_insert_with(start).clone()
    }
}

struct Tasks<I> {
    endpoint: Endpoint,
    table: Arc<Mutex<Table>>,
    shared: Arc<Shared>,
    inbox: Arc<I>,
    arrivals: Arrivals<Peer>,
    side_files: Arc<Semaphore>,
    stop: CancellationToken,
    foreground: Handle,
    background: Handle,
}

impl<I: Inbox> Tasks<I> {
    fn spawn(&self, lane: Lane, task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        let runtime = match lane {
            Lane::Fast => &self.foreground,
            Lane::Bulk => &self.background,
        };
        let task = self.stop.clone().run_until_cancelled_owned(task);
        runtime.spawn(task).abort_handle()
    }

    async fn accept_all(self: Arc<Self>, listener: TcpListener, mut handshakes: Handshakes) {
        loop {
            let Ok((socket, _)) = listener.accept().await else {
                // Usually out of descriptors, which closing links give back.
                sleep(ACCEPT_RETRY).await;
                continue;
            };
            let accept = |place| self.spawn(Lane::Bulk, self.clone().accept_one(socket, place));
            handshakes.begin(accept).await;
        }
    }

    async fn accept_one(self: Arc<Self>, socket: TcpStream, place: Place) {
        let started = Instant::now();
        let accept = async {
            let mut first = [0];
            socket.peek(&mut first).await?;
            place.has_spoken();
            if first != [side::FIRST_BYTE] {
                return self.endpoint.accept(socket).await.map(Some);
            }
            let side = self
                .arrivals
                .greet(socket, &|it| self.shared.knows(it))
                .await;
            self.spawn(Lane::Bulk, side.ok_or(LinkError::NotKedge)?);
            Ok(None)
        };
        let accepted = timeout(HANDSHAKE_TIMEOUT, accept).await;
        match accepted.unwrap_or(Err(LinkError::Silent)) {
            Ok(None) => {}
            Ok(Some((stream, peer, lane))) => {
                let link = Arc::<Link>::default();
                link.connected(started.elapsed());
                self.table.lock().insert(peer, lane, &link);
                self.spawn(lane, self.clone().carry(stream, peer, lane, link));
            }
            Err(error) => tracing::debug!("refused a connection: {error}"),
        }
    }

    async fn dial_all(self: Arc<Self>, mut requests: mpsc::UnboundedReceiver<Dial>) {
        while let Some(request) = requests.recv().await {
            self.spawn(request.route.lane(), self.clone().dial_one(request));
        }
    }

    async fn dial_one(self: Arc<Self>, request: Dial) {
        let (route, address, link) = (request.route, request.address, request.link);
        let mut warned = false;
        let report = |error: &LinkError| {
            // Peers come and go, but a wrong address in the configuration needs a person.
            let passing = matches!(error, LinkError::Io(_) | LinkError::Silent);
            match route {
                Route::Slot(slot) if !passing && !std::mem::replace(&mut warned, true) => {
                    tracing::warn!("{address:?} is not registry slot {slot}: {error}");
                }
                Route::Witness(id) if !passing && !std::mem::replace(&mut warned, true) => {
                    tracing::warn!("{address:?} is not witness {id}: {error}");
                }
                _ => tracing::debug!("cannot reach {address:?}: {error}"),
            }
        };
        let dialled = dial(&self.endpoint, route, &address, &link, report).await;
        let mut table = self.table.lock();
        // `close` has already removed a closed link, and another may be in its place.
        if link.closed.is_cancelled() {
            return;
        }
        table.dialling.remove(&route);
        if let Some((stream, peer)) = dialled {
            table.insert(peer, route.lane(), &link);
            self.spawn(
                route.lane(),
                self.clone().carry(stream, peer, route.lane(), link),
            );
        }
    }

    async fn carry(self: Arc<Self>, stream: Stream, peer: Peer, lane: Lane, link: Arc<Link>) {
        if lane == Lane::Fast {
            self.allow_sides(&stream, peer, &link);
        }
        self.inbox.linked(peer).await;
        if let Err(error) = link.run(stream, peer, &self.shared, &self.inbox).await {
            tracing::debug!("the link to {peer:?} ended: {error}");
        }
        let was_last = self.table.lock().remove(peer, lane, &link);
        if was_last && lane == Lane::Fast {
            self.inbox.unlinked(peer).await;
        }
    }

    fn allow_sides(&self, stream: &Stream, peer: Peer, link: &Link) {
        let Some(token) = side_token(stream) else {
            return;
        };
        let sides = Sides {
            backlog: link.backlog.clone(),
            source: self.endpoint.source,
            files: self.side_files.clone(),
        };
        let socket = stream.get_ref().0;
        socket.writer().allow(token, sides);
        self.arrivals.expect(token, peer, socket.reader());
    }

    async fn watch_all(self: Arc<Self>) {
        let metrics = self.foreground.metrics();
        loop {
            let (began, before) = (Instant::now(), metrics.worker_total_busy_duration(0));
            sleep(TICK).await;
            if let Some(senders) = self.shared.senders.get() {
                let worked = metrics.worker_total_busy_duration(0).saturating_sub(before);
                senders.note_load(worked, began.elapsed());
            }
            let table = self.table.lock();
            table.links().for_each(|(_, link)| link.tick());
        }
    }
}
