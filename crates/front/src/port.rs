//! The client port as a whole: starting its threads, feeding it the node's outputs, and draining it.

use std::{
    io,
    num::NonZeroUsize,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use kedge_audit::{Room, Trail};
use kedge_core::{log::Block, status::Refusal, trust::TrustRoot};
use kedge_node::{Gate, Reply, Request};
use prometheus_client::registry::Registry;
use rustix::process::{Resource, getrlimit};
use rustls::sign::SigningKey;
use tokio::{
    net::TcpListener,
    runtime,
    sync::Notify,
    time::{Instant, sleep},
};

use crate::{
    api::{DEADLINE, listen},
    audit::Audited,
    client::Order,
    gather::Gather,
    history::History,
    lane::Lane,
    metrics, rounds,
    shares::Pool,
    tls::Tls,
};

/// Files left for the store and the links to peers.
const RESERVED_FILES: u64 = 1024;
/// Every client of the largest fleet, in about 2 GiB.
const MAX_CONNECTIONS: u64 = 1 << 16;
/// How long a draining node still takes requests, while it tells each client to move.
const DRAIN_GRACE: Duration = Duration::from_secs(2);
const DRAIN_POLL: Duration = Duration::from_millis(10);
const TRAIL_PATIENCE: Duration = Duration::from_secs(1);
/// Long enough for the node's next report to carry the trail's head.
const REPORT_WAIT: Duration = Duration::from_millis(500);

pub struct Setup {
    pub gate: Arc<Gate>,
    pub root: TrustRoot,
    pub listener: std::net::TcpListener,
    /// This boot's key, which the registry certifies.
    pub tls_key: Arc<dyn SigningKey>,
    pub threads: NonZeroUsize,
    /// The audit trail's folder.
    pub audit: PathBuf,
    /// Must neither block nor drop. The port bounds what is outstanding.
    pub to_node: Box<dyn Fn(Request) + Send + Sync>,
}

/// A running client port. No method blocks.
#[derive(Clone)]
pub struct Front {
    shared: Arc<Shared>,
    lanes: Arc<[Arc<Lane>]>,
}

/// What all lanes have in common.
pub(crate) struct Shared {
    pub gate: Arc<Gate>,
    pub to_node: Box<dyn Fn(Request) + Send + Sync>,
    pub gather: Gather,
    pub tls: Tls,
    pub history: History,
    pub trail: Trail,
    pub connections: Pool,
    pub timings: metrics::Timings,
    draining: AtomicBool,
    stop_accepting: Notify,
}

impl Front {
    pub fn start(setup: Setup, metrics: &mut Registry) -> io::Result<Self> {
        let threads = setup.threads.get().min(rounds::MAX_LANES);
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let files = (files - RESERVED_FILES.min(files / 2)).min(MAX_CONNECTIONS) as usize;
        let handshakes = files / 8;
        let shared = Arc::new(Shared {
            tls: Tls::new(setup.tls_key, &setup.root),
            gather: Gather::new(threads),
            history: History::default(),
            trail: Trail::start(
                setup.audit,
                Room::default(),
                Audited(setup.gate.clone()),
                threads,
            )?,
            connections: Pool::new(files - handshakes),
            timings: metrics::Timings::default(),
            gate: setup.gate,
            to_node: setup.to_node,
            draining: AtomicBool::new(false),
            stop_accepting: Notify::new(),
        });

        let mut lanes = Vec::new();
        let mut runtimes = Vec::new();
        for index in 0..threads {
            let runtime = runtime::Builder::new_current_thread()
                .enable_all()
                .build()?;
            let _entered = runtime.enter();
            lanes.push(Lane::start(
                index,
                shared.clone(),
                handshakes.div_ceil(threads),
            ));
            runtimes.push(runtime.handle().clone());
            let thread = thread::Builder::new().name(format!("front-{index}"));
            thread.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        }
        let lanes: Arc<[_]> = lanes.into();
        metrics::register(metrics, shared.clone(), lanes.clone());

        let front = Self { shared, lanes };
        setup.listener.set_nonblocking(true)?;
        let _entered = runtimes[0].enter();
        tokio::spawn(front.clone().accept(TcpListener::from_std(setup.listener)?));
        Ok(front)
    }

    /// Until the first one, every handshake fails.
    pub fn certificate(&self, der: Vec<u8>) {
        self.shared.tls.set_certificate(der);
    }

    pub fn reply(&self, reply: Reply) {
        self.lanes[rounds::lane_of(&reply)].rounds.deliver(reply);
    }

    pub fn applied(&self, block: &Block) {
        self.shared.history.apply(block);
        self.shared.trail.applied(block);
    }

    /// Why clients should go elsewhere, if they should.
    pub fn ready(&self) -> Result<(), String> {
        let refusal = self.shared.refusal();
        refusal.map_or(Ok(()), |refusal| {
            Err(format!("{refusal}; {}", refusal.remedy()))
        })
    }

    /// Tells clients to move, answers what they still send, and returns when they have gone and the
    /// audit trail is written. The node must run until then.
    pub async fn drain(&self) {
        self.shared.draining.store(true, Relaxed);
        self.until_all_have_gone(Order::Leave, DRAIN_GRACE).await;
        self.shared.stop_accepting.notify_one();
        self.until_all_have_gone(Order::Close, DEADLINE).await;
        self.close_trail().await;
    }

    /// Gives the chain's end a moment to reach the disk, and its head the registry.
    async fn close_trail(&self) {
        let (trail, deadline) = (&self.shared.trail, Instant::now() + TRAIL_PATIENCE);
        trail.close();
        if trail.records() == 0 {
            return;
        }
        while !trail.is_closed() && Instant::now() < deadline {
            sleep(DRAIN_POLL).await;
        }
        sleep(REPORT_WAIT).await;
    }

    async fn until_all_have_gone(&self, order: Order, patience: Duration) {
        let deadline = Instant::now() + patience;
        while self.lanes.iter().any(|lane| lane.load() > 0) && Instant::now() < deadline {
            self.lanes.iter().for_each(|lane| lane.order_all(order));
            sleep(DRAIN_POLL).await;
        }
    }

    /// One acceptor, because it can balance the lanes. The kernel's hash over several leaves some idle.
    async fn accept(self, listener: TcpListener) {
        loop {
            let stream = tokio::select! {
                biased;
                stream = listen::accept(&listener) => stream,
                () = self.shared.stop_accepting.notified() => return,
            };
            let lightest = self.lanes.iter().min_by_key(|lane| lane.load());
            if let (Some(lane), Ok(stream)) = (lightest, stream.into_std()) {
                lane.take(stream).await;
            }
        }
    }
}

impl Shared {
    pub fn is_draining(&self) -> bool {
        self.draining.load(Relaxed)
    }

    pub fn refusal(&self) -> Option<Refusal> {
        let refusal = self.gate.standing().refusal().cloned();
        refusal.or_else(|| self.is_draining().then_some(Refusal::Stopping))
    }
}
