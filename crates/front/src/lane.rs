//! One thread's connections: handshakes, and closing those that are idle or may no longer stay.
//!
//! A connection never changes lane, so lanes meet only when a confirm round leaves.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    net::TcpStream,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use kedge_core::{
    frames,
    ids::{AppId, AppName},
    status::Refusal,
};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    task::{self, AbortHandle},
    time::{sleep, timeout},
};

use crate::{
    api::{DEADLINE, listen::IDLE_TIMEOUT},
    audit::{Event, Log},
    client::{Client, Order},
    framed, http, identity,
    metrics::Counts,
    port::Shared,
    rounds::Rounds,
    shares::{Pool, Share},
    tls::Accepted,
    turns::{Line, Turns},
};

/// For requests in progress and answers not yet sent. Holds 25,000 small requests, which is more
/// than a thread can answer in the longest round trip.
const MEMORY_BYTES: usize = 64 << 20;
/// Connections that wait for this lane. The rest wait in the kernel's backlog.
const ARRIVALS: usize = 256;
/// About 2 ms of work.
const HANDSHAKES_A_TURN: u64 = 8;
const SWEEP: Duration = Duration::from_secs(1);
/// How many sweeps a client's derives are summed over in the audit trail.
const DERIVE_SUM_SWEEPS: u64 = 10;
/// Time to hear why it is refused, for a client that may not stay.
const PARTING_SWEEPS: u64 = 2;

pub struct Lane {
    pub shared: Arc<Shared>,
    pub rounds: Rounds,
    pub turns: Arc<Turns>,
    pub counts: Counts,
    pub audit: Arc<Log>,
    pub memory: Pool,
    arrivals: mpsc::Sender<(TcpStream, Counted)>,
    load: Arc<AtomicUsize>,
    sweeps: AtomicU64,
    /// By age. When they are too many the oldest goes, so silent ones cannot keep others out.
    handshakes: Mutex<BTreeMap<u64, AbortHandle>>,
    max_handshakes: usize,
    clients: Mutex<HashMap<u64, Entry>>,
    apps: Mutex<HashMap<AppId, Weak<App>>>,
}

/// One app's use of one lane.
pub struct App {
    pub memory: Share,
    pub line: Arc<Line>,
}

struct Entry {
    client: Arc<Client>,
    task: AbortHandle,
    /// The sweep at which it was first seen, and the one at which it was told to close.
    born: u64,
    closing_since: Option<u64>,
}

/// Counts a connection in its lane's load, from its arrival to its end.
struct Counted(Arc<AtomicUsize>);

/// Takes a connection off the lane's lists, also when its task is aborted.
struct Listed<'a>(&'a Lane, u64);

impl Lane {
    /// Runs on the current runtime.
    pub fn start(index: usize, shared: Arc<Shared>, max_handshakes: usize) -> Arc<Self> {
        let (arrivals, arrived) = mpsc::channel(ARRIVALS);
        let audit = Arc::new(Log {
            gate: shared.gate.clone(),
            log: shared.trail.log(index),
        });
        let turns = Arc::<Turns>::default();
        let lane = Arc::new(Self {
            rounds: Rounds::start(index, shared.clone(), audit.clone(), turns.clone()),
            shared,
            turns,
            counts: Counts::default(),
            audit,
            memory: Pool::new(MEMORY_BYTES),
            arrivals,
            load: Arc::default(),
            sweeps: AtomicU64::new(0),
            handshakes: Mutex::default(),
            max_handshakes,
            clients: Mutex::default(),
            apps: Mutex::default(),
        });
        tokio::spawn(lane.clone().greet(arrived));
        let keeper = lane.clone();
        tokio::spawn(async move { tokio::join!(keeper.turns.run(), keeper.keep()) });
        lane
    }

    /// How many connections it has, in any state.
    pub fn load(&self) -> usize {
        self.load.load(Relaxed)
    }

    pub async fn take(&self, stream: TcpStream) {
        self.load.fetch_add(1, Relaxed);
        let _ = self
            .arrivals
            .send((stream, Counted(self.load.clone())))
            .await;
    }

    /// A clock that costs nothing to read.
    pub fn sweeps(&self) -> u64 {
        self.sweeps.load(Relaxed)
    }

    pub fn order_all(&self, order: Order) {
        let clients = self.clients.lock();
        clients.values().for_each(|entry| entry.client.order(order));
    }

    pub fn app(&self, name: &AppName) -> Arc<App> {
        let mut apps = self.apps.lock();
        let known = apps.entry(name.id()).or_default();
        known.upgrade().unwrap_or_else(|| {
            let (memory, line) = (self.memory.share(name), Arc::default());
            let app = Arc::new(App { memory, line });
            *known = Arc::downgrade(&app);
            app
        })
    }

    async fn greet(self: Arc<Self>, mut arrived: mpsc::Receiver<(TcpStream, Counted)>) {
        let mut id = 0u64;
        while let Some((stream, counted)) = arrived.recv().await {
            id += 1;
            {
                let mut handshakes = self.handshakes.lock();
                if handshakes.len() >= self.max_handshakes
                    && let Some((_, oldest)) = handshakes.pop_first()
                {
                    self.counts.handshakes_failed.fetch_add(1, Relaxed);
                    oldest.abort();
                }
                let task = tokio::spawn(self.clone().connection(id, stream, counted));
                handshakes.insert(id, task.abort_handle());
            }
            // Under a storm of connections, those that are open keep their turns.
            if id.is_multiple_of(HANDSHAKES_A_TURN) {
                task::yield_now().await;
            }
        }
    }

    async fn connection(self: Arc<Self>, id: u64, stream: TcpStream, _counted: Counted) {
        let _listed = Listed(&self, id);
        let Ok(Ok(accepted)) = timeout(DEADLINE, Box::pin(self.handshake(stream))).await else {
            self.counts.handshakes_failed.fetch_add(1, Relaxed);
            return;
        };
        self.counts.handshakes.fetch_add(1, Relaxed);
        let Accepted {
            stream,
            caller,
            leasing,
        } = accepted;
        let Some(task) = self.handshakes.lock().remove(&id) else {
            return;
        };
        let Some(_place) = self.shared.connections.share(&caller.app).hold(1) else {
            self.counts.connections_refused.fetch_add(1, Relaxed);
            return;
        };
        let client = Arc::new(Client::new(self.clone(), caller));
        let entry = Entry {
            client: client.clone(),
            task,
            born: self.sweeps(),
            closing_since: None,
        };
        self.clients.lock().insert(id, entry);
        // Each protocol's state is boxed, so that a connection pays only for its own.
        match stream.get_ref().1.alpn_protocol() {
            Some(frames::ALPN) => Box::pin(framed::serve(stream, client, leasing)).await,
            Some(http::ALPN_2) => Box::pin(http::serve_2(stream, client)).await,
            _ => Box::pin(http::serve_1(stream, client)).await,
        }
    }

    async fn handshake(&self, stream: TcpStream) -> io::Result<Accepted> {
        let from = stream.peer_addr()?.ip();
        let stream = tokio::net::TcpStream::from_std(stream)?;
        let accepted = self
            .shared
            .tls
            .accept(stream, &self.shared.gate, &self.rounds)
            .await;
        accepted.inspect_err(|error| {
            let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
            if let Some(rustls::Error::InvalidCertificate(why)) = cause {
                let event = Event::CertificateRefused {
                    from,
                    why: &why.to_string(),
                };
                self.audit.record(None, event);
            }
        })
    }

    async fn keep(&self) {
        loop {
            sleep(SWEEP).await;
            self.sweep(self.sweeps.fetch_add(1, Relaxed) + 1);
        }
    }

    /// Tidiness only: each answer is authorized by itself, whatever the host does to this timer.
    fn sweep(&self, now: u64) {
        let gate = &self.shared.gate;
        let standing = gate.standing();
        let expelled = standing.refusal().is_some_and(Refusal::is_final);
        let policy = standing.view.as_ref().map(|view| &view.policy);
        for entry in self.clients.lock().values_mut() {
            let client = &entry.client;
            if now.is_multiple_of(DERIVE_SUM_SWEEPS) {
                client.record_derives();
            }
            let forbidden = policy.is_some_and(|policy| {
                policy.authorize(&client.caller, gate.time_ms()).is_err()
                    || identity::is_remapped(policy, &client.caller)
            });
            let idle = now.saturating_sub(client.last_active()) > IDLE_TIMEOUT.as_secs();
            match entry.closing_since {
                Some(since) if now >= since + PARTING_SWEEPS => entry.task.abort(),
                None if (expelled || forbidden || idle) && now >= entry.born + PARTING_SWEEPS => {
                    entry.closing_since = Some(now);
                    client.order(Order::Close);
                }
                _ => {}
            }
        }
        self.apps.lock().retain(|_, app| app.strong_count() > 0);
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let Self(lane, id) = self;
        lane.handshakes.lock().remove(id);
        lane.clients.lock().remove(id);
    }
}
