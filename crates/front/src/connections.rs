//! One thread's connections: handshakes, and closing those that are idle or may no longer stay.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use kedge_api::listen::IDLE_TIMEOUT;
use kedge_core::{
    format::Format,
    frames::{self, datagram::sieve},
    hello::{Hello, Need},
    limits::DEADLINE,
    login,
    status::Refusal,
};
use kedge_service::{
    Client, Lane, Order, Rush,
    turns::{self, Task},
};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    admission::{Progress, has_time_for_spares},
    datagrams::Sessions,
    door::Door,
    framed::{self, Usage},
    http1, http2,
    listener::Takers,
    priority::{CoreWait, yield_to_links},
    tls::{Accepted, Tls, record_refusal},
};

/// Connections that wait for this thread's first look. The rest wait in the kernel's backlog.
/// Few, since each step of a handshake waits behind them, and behind the handshakes that they start.
const ARRIVALS: usize = 32;
/// No handshake begins with less than this left of its time.
const TIME_TO_FINISH: Duration = Duration::from_secs(1);
/// How long a client's derives are summed over in the audit trail.
pub const DERIVE_SUM_SECONDS: u64 = 10;
/// Time to hear why it is refused, for a client that may not stay.
const PARTING_SECONDS: u64 = 2;
/// Between two pauses of a sweep.
const SWEPT_AT_ONCE: usize = 128;
/// The most connections among which one eviction looks for a spare.
const SEARCHED_AT_ONCE: usize = 128;
/// More than a handshake uses. It leaves its secrets there, and on a quiet thread nothing else would overwrite them.
const HANDSHAKES_STACK: usize = 256 << 10;

pub struct Connections {
    pub lane: Arc<Lane>,
    pub tls: Arc<Tls>,
    sessions: Arc<Sessions>,
    door: Door,
    core_wait: Mutex<Option<CoreWait>>,
    arrivals: Arc<Semaphore>,
    next_id: AtomicU64,
    load: AtomicUsize,
    handshakes: Mutex<Handshakes>,
    max_handshakes: usize,
    clients: Mutex<BTreeMap<u64, Entry>>,
    /// The id from which the next eviction looks.
    hand: AtomicU64,
}

/// By age. When they are too many the oldest goes, so silent ones cannot keep others out.
#[derive(Default)]
struct Handshakes {
    waiting: BTreeMap<u64, Task<()>>,
    /// The node has paid for these, so they go only if they are the greater part.
    begun: BTreeMap<u64, Task<()>>,
}

struct Entry {
    client: Arc<Client>,
    usage: Arc<Usage>,
    _task: Task<()>,
    /// The second at which it was first seen, and the one at which it was told to close.
    born: u64,
    closing_since: Option<u64>,
}

/// Keeps a connection in its thread's load and lists, from its arrival to its end.
struct Listed(Arc<Connections>, u64);

impl Connections {
    pub fn start(
        lane: Arc<Lane>,
        tls: Arc<Tls>,
        sessions: Arc<Sessions>,
        max_handshakes: usize,
    ) -> Arc<Self> {
        let connections = Arc::new(Self {
            lane,
            tls,
            sessions,
            door: Door::default(),
            core_wait: Mutex::default(),
            arrivals: Arc::new(Semaphore::new(ARRIVALS)),
            next_id: AtomicU64::new(0),
            load: AtomicUsize::new(0),
            handshakes: Mutex::default(),
            max_handshakes,
            clients: Mutex::default(),
            hand: AtomicU64::new(0),
        });
        let own = connections.clone();
        tokio::spawn(async move {
            yield_to_links();
            *own.core_wait.lock() = CoreWait::of_this_thread();
        });
        let (keeper, sweeper) = (connections.clone(), connections.clone());
        let line = &connections.lane.strangers;
        line.spawn(async move { keeper.door.keep().await }).detach();
        line.spawn(async move { sweeper.keep().await }).detach();
        connections
    }

    /// How many it has, in any state.
    pub fn load(&self) -> usize {
        self.load.load(Relaxed)
    }

    /// From any thread.
    pub async fn take(self: &Arc<Self>, stream: TcpStream) {
        let arrival = self.arrivals.clone().acquire_owned().await;
        let listed = Listed(self.clone(), self.next_id.fetch_add(1, Relaxed));
        self.load.fetch_add(1, Relaxed);
        let mut handshakes = self.handshakes.lock();
        if handshakes.keep_under(self.max_handshakes) {
            self.lane.meters.handshakes_shed.fetch_add(1, Relaxed);
        }
        let id = listed.1;
        let greet = async move {
            drop(arrival);
            listed.0.clone().greet(stream, listed).await;
        };
        handshakes
            .waiting
            .insert(id, self.lane.strangers.spawn(greet));
    }

    pub fn order_all(&self, order: Order) {
        let clients = self.clients.lock();
        clients.values().for_each(|entry| entry.client.order(order));
    }

    async fn greet(&self, stream: TcpStream, listed: Listed) {
        let (meters, id) = (&self.lane.meters, listed.1);
        let accepted = match self.handshake(stream, id).await {
            Ok(accepted) => accepted,
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => return,
            Err(_) => {
                meters.handshakes_failed.fetch_add(1, Relaxed);
                return;
            }
        };
        meters.handshakes.fetch_add(1, Relaxed);
        let Some(Accepted {
            mut stream,
            caller,
            hello,
            leasing,
        }) = accepted
        else {
            return;
        };
        if self.lane.is_crowded() {
            self.evict_a_spare();
        }
        let format = hello.map_or(Format::NEWEST, |hello| hello.format);
        let Some(client) = Client::new(self.lane.clone(), caller, format) else {
            return;
        };
        stream.get_mut().0.serve(client.clone());
        let (served, usage) = (client.clone(), Arc::<Usage>::default());
        let used = usage.clone();
        let offer = hello.and_then(|_| self.sessions.offer(&stream, &client));
        let serve = async move {
            let _held = (listed, offer);
            // Each protocol's state is boxed, so that a connection pays only for its own.
            match stream.get_ref().1.alpn_protocol() {
                Some(frames::ALPN | login::ALPN) => {
                    Box::pin(framed::serve(stream, served, hello, leasing, used)).await
                }
                Some(http2::ALPN) => Box::pin(http2::serve(stream, served)).await,
                _ => Box::pin(http1::serve(stream, served)).await,
            }
        };
        let entry = Entry {
            _task: client.spawn(serve),
            client,
            usage,
            born: self.lane.seconds(),
            closing_since: None,
        };
        self.clients.lock().insert(id, entry);
        self.handshakes.lock().remove(id);
    }

    fn evict_a_spare(&self) {
        let (now, from) = (self.lane.seconds(), self.hand.load(Relaxed));
        let mut clients = self.clients.lock();
        let next = clients.range(from..).chain(clients.range(..from));
        let spare = (next.take(SEARCHED_AT_ONCE))
            .inspect(|(id, _)| self.hand.store(**id + 1, Relaxed))
            .find_map(|(id, entry)| entry.usage.is_spare(now).then_some(*id));
        if let Some(id) = spare {
            clients.remove(&id);
            self.lane.meters.spares_evicted.fetch_add(1, Relaxed);
        }
    }

    fn has_room_for_a_spare(&self) -> bool {
        !self.lane.is_crowded() && has_time_for_spares(self.lane.rush(), self.core_wait())
    }

    fn core_wait(&self) -> f32 {
        let share = self.core_wait.lock().as_mut().and_then(CoreWait::share);
        share.unwrap_or(0.0)
    }

    /// Fails with `ResourceBusy` if the caller is turned away.
    pub async fn turn_at_the_door(&self, from: IpAddr, need: Need) -> io::Result<()> {
        let has_room = need != Need::Spare || self.has_room_for_a_spare();
        let has_time = || self.lane.strangers.turns().queue() < need.longest_queue();
        if !(has_room && has_time() && self.door.wait(from, need).await && has_time()) {
            self.lane.meters.dials_turned_away.fetch_add(1, Relaxed);
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        Ok(())
    }

    async fn turn(&self, id: u64, from: IpAddr, hello: Option<Hello>) -> io::Result<()> {
        let need = match hello.map_or(Need::Only, |hello| hello.need()) {
            // The kernel has chosen already, and has probably ignored this caller's other dials.
            Need::Extra if self.lane.rush().ignored_percent > 0 => Need::Only,
            need => need,
        };
        self.turn_at_the_door(from, need).await?;
        let mut handshakes = self.handshakes.lock();
        if let Some(task) = handshakes.waiting.remove(&id) {
            handshakes.begun.insert(id, task);
        }
        Ok(())
    }

    async fn handshake(&self, stream: TcpStream, id: u64) -> io::Result<Option<Accepted>> {
        let from = stream.peer_addr()?.ip().to_canonical();
        let stream = tokio::net::TcpStream::from_std(stream)?;
        let last_turn = Instant::now() + DEADLINE - TIME_TO_FINISH;
        let turn = async |hello| timeout_at(last_turn, self.turn(id, from, hello)).await?;
        let accepted = timeout(DEADLINE, self.tls.accept(stream, turn, &self.lane));
        accepted.await?.inspect_err(|error| {
            if let Some(cause) = error.get_ref().and_then(|cause| cause.downcast_ref()) {
                record_refusal(cause, from, &self.lane);
            }
        })
    }

    async fn keep(&self) {
        loop {
            sleep(Lane::TICK).await;
            self.lane.tick();
            zeroize::zeroize_stack::<HANDSHAKES_STACK>();
            let mut next = Some(0);
            while let Some(from) = next {
                turns::pause().await;
                next = self.sweep(from);
            }
        }
    }

    /// Tidiness only: each answer is authorized by itself, whatever the host does to this timer.
    /// Returns where to go on.
    fn sweep(&self, from: u64) -> Option<u64> {
        let now = self.lane.seconds();
        let (mut clients, mut overdue) = (self.clients.lock(), Vec::new());
        let mut entries = clients.range_mut(from..);
        for (id, entry) in entries.by_ref().take(SWEPT_AT_ONCE) {
            let client = &entry.client;
            if (now + id).is_multiple_of(DERIVE_SUM_SECONDS) {
                client.record_derives();
            }
            match entry.closing_since {
                Some(since) if now >= since + PARTING_SECONDS => overdue.push(*id),
                None if now >= entry.born + PARTING_SECONDS && must_go(client) => {
                    entry.closing_since = Some(now);
                    client.order(Order::Close);
                }
                _ => {}
            }
        }
        let next = entries.next().map(|(id, _)| *id);
        overdue.iter().for_each(|id| drop(clients.remove(id)));
        next
    }
}

impl Takers for Arc<[Arc<Connections>]> {
    fn progress(&self) -> Progress {
        let mut progress = Progress::default();
        for thread in self.iter() {
            let Connections { lane, door, .. } = &**thread;
            progress.handshakes += lane.meters.handshakes.load(Relaxed);
            let turned_away = lane.meters.dials_turned_away.load(Relaxed);
            progress.turned_away += turned_away;
            progress.lost += turned_away + lane.meters.handshakes_shed.load(Relaxed);
            let has_time = lane.strangers.turns().queue() < Need::Spare.longest_queue();
            progress.has_backlog |= lane.strangers.turns().backlog() >= sieve::QUEUE;
            progress.is_idle |= has_time && door.is_empty();
            progress.core_wait += thread.core_wait() / self.len() as f32;
        }
        progress
    }

    fn note(&self, rush: Rush) {
        self.iter().for_each(|it| it.lane.set_rush(rush));
    }
}

pub fn must_go(client: &Client) -> bool {
    let standing = client.lane.service.gate.standing();
    standing.refusal().is_some_and(Refusal::is_final)
        || client.idle_seconds() > IDLE_TIMEOUT.as_secs()
        || !client.may_stay()
}

impl Handshakes {
    /// Returns whether one had to go.
    fn keep_under(&mut self, most: usize) -> bool {
        let Self { waiting, begun } = self;
        let is_full = waiting.len() + begun.len() >= most;
        let more = if begun.len() > waiting.len() {
            begun
        } else {
            waiting
        };
        is_full && more.pop_first().is_some()
    }

    fn remove(&mut self, id: u64) {
        self.waiting.remove(&id);
        self.begun.remove(&id);
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        let Self(connections, id) = self;
        connections.handshakes.lock().remove(*id);
        connections.clients.lock().remove(id);
        connections.load.fetch_sub(1, Relaxed);
    }
}
