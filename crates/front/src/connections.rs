//! One thread's connections: handshakes, and closing those that are idle or may no longer stay.

use std::{
    collections::BTreeMap,
    io,
    net::TcpStream,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use kedge_api::listen::IDLE_TIMEOUT;
use kedge_core::{frames, limits::DEADLINE, status::Refusal};
use kedge_service::{
    Client, Lane, Order,
    turns::{self, Task},
};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::{
    door::Door,
    framed, http1, http2,
    tls::{Accepted, Tls},
};

/// Connections that wait for this thread's first look. The rest wait in the kernel's backlog.
const ARRIVALS: usize = 256;
/// How long a client's derives are summed over in the audit trail.
const DERIVE_SUM_SECONDS: u64 = 10;
/// Time to hear why it is refused, for a client that may not stay.
const PARTING_SECONDS: u64 = 2;
/// Between two pauses of a sweep.
const SWEPT_AT_ONCE: usize = 128;

pub struct Connections {
    pub lane: Arc<Lane>,
    tls: Arc<Tls>,
    door: Door,
    arrivals: Arc<Semaphore>,
    next_id: AtomicU64,
    load: AtomicUsize,
    /// By age. When they are too many the oldest goes, so silent ones cannot keep others out.
    handshakes: Mutex<BTreeMap<u64, Task<()>>>,
    max_handshakes: usize,
    clients: Mutex<BTreeMap<u64, Entry>>,
}

struct Entry {
    client: Arc<Client>,
    _task: Task<()>,
    /// The second at which it was first seen, and the one at which it was told to close.
    born: u64,
    closing_since: Option<u64>,
}

/// Keeps a connection in its thread's load and lists, from its arrival to its end.
struct Listed(Arc<Connections>, u64);

impl Connections {
    pub fn start(lane: Arc<Lane>, tls: Arc<Tls>, max_handshakes: usize) -> Arc<Self> {
        let connections = Arc::new(Self {
            lane,
            tls,
            door: Door::default(),
            arrivals: Arc::new(Semaphore::new(ARRIVALS)),
            next_id: AtomicU64::new(0),
            load: AtomicUsize::new(0),
            handshakes: Mutex::default(),
            max_handshakes,
            clients: Mutex::default(),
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
        if handshakes.len() >= self.max_handshakes && handshakes.pop_first().is_some() {
            self.lane.meters.handshakes_shed.fetch_add(1, Relaxed);
        }
        let id = listed.1;
        let greet = async move {
            drop(arrival);
            listed.0.clone().greet(stream, listed).await;
        };
        handshakes.insert(id, self.lane.strangers.spawn(greet));
    }

    pub fn order_all(&self, order: Order) {
        let clients = self.clients.lock();
        clients.values().for_each(|entry| entry.client.order(order));
    }

    async fn greet(&self, stream: TcpStream, listed: Listed) {
        let (meters, id) = (&self.lane.meters, listed.1);
        let Ok(Ok(accepted)) = timeout(DEADLINE, self.handshake(stream)).await else {
            meters.handshakes_failed.fetch_add(1, Relaxed);
            return;
        };
        meters.handshakes.fetch_add(1, Relaxed);
        let Accepted {
            mut stream,
            caller,
            leasing,
        } = accepted;
        let is_library = stream.get_ref().1.alpn_protocol() == Some(frames::ALPN);
        if is_library && leasing.is_none() && self.lane.refuses_spare() {
            return;
        }
        let Some(client) = Client::new(self.lane.clone(), caller) else {
            return;
        };
        stream.get_mut().0.serve(client.clone());
        let served = client.clone();
        let serve = async move {
            let _listed = listed;
            // Each protocol's state is boxed, so that a connection pays only for its own.
            match stream.get_ref().1.alpn_protocol() {
                Some(frames::ALPN) => Box::pin(framed::serve(stream, served, leasing)).await,
                Some(http2::ALPN) => Box::pin(http2::serve(stream, served)).await,
                _ => Box::pin(http1::serve(stream, served)).await,
            }
        };
        let entry = Entry {
            _task: client.spawn(serve),
            client,
            born: self.lane.seconds(),
            closing_since: None,
        };
        self.clients.lock().insert(id, entry);
        self.handshakes.lock().remove(&id);
    }

    async fn handshake(&self, stream: TcpStream) -> io::Result<Accepted> {
        let from = stream.peer_addr()?.ip();
        let stream = tokio::net::TcpStream::from_std(stream)?;
        let accepted = self.tls.accept(stream, self.door.wait(from), &self.lane);
        accepted.await.inspect_err(|error| {
            let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
            if let Some(rustls::Error::InvalidCertificate(why)) = cause {
                self.lane.certificate_refused(from, &why.to_string());
            }
        })
    }

    async fn keep(&self) {
        loop {
            sleep(Lane::TICK).await;
            self.lane.tick();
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
        let (now, standing) = (self.lane.seconds(), self.lane.service.gate.standing());
        let expelled = standing.refusal().is_some_and(Refusal::is_final);
        let (mut clients, mut overdue) = (self.clients.lock(), Vec::new());
        let mut entries = clients.range_mut(from..);
        for (id, entry) in entries.by_ref().take(SWEPT_AT_ONCE) {
            let client = &entry.client;
            if (now + id).is_multiple_of(DERIVE_SUM_SECONDS) {
                client.record_derives();
            }
            let must_go =
                expelled || client.idle_seconds() > IDLE_TIMEOUT.as_secs() || !client.may_stay();
            match entry.closing_since {
                Some(since) if now >= since + PARTING_SECONDS => overdue.push(*id),
                None if must_go && now >= entry.born + PARTING_SECONDS => {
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

impl Drop for Listed {
    fn drop(&mut self) {
        let Self(connections, id) = self;
        connections.handshakes.lock().remove(id);
        connections.clients.lock().remove(id);
        connections.load.fetch_sub(1, Relaxed);
    }
}
