//! A key node's real service layer, on a Tokio runtime whose clock is its host's.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use kedge_core::{clock::Clock, error::Error, format::Format, policy::Caller};
use kedge_node::{Gate, Request};
use kedge_service::{Call, Client, Host, Lane, Service, Setup};
use tokio::{
    runtime::{Builder, Runtime},
    sync::Notify,
};

/// `T` is what the tasks that serve clients report to the world.
pub(crate) struct Serving<T> {
    pub service: Arc<Service>,
    lane: Arc<Lane>,
    runtime: Runtime,
    is_idle: Arc<Notify>,
    host: Arc<SimulatedHost>,
    /// How far the runtime's clock has been moved. It can't follow a jump back.
    elapsed: Duration,
    to_node: mpsc::Receiver<Request>,
    reports: (mpsc::Sender<T>, mpsc::Receiver<T>),
}

struct SimulatedHost {
    unix_ms: AtomicU64,
}

impl Host for SimulatedHost {
    fn unix_ms(&self) -> u64 {
        self.unix_ms.load(Relaxed)
    }

    fn run_aside(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}

impl<T> Serving<T> {
    pub fn start(gate: Arc<Gate>) -> Self {
        let is_idle = Arc::<Notify>::default();
        let on_park = is_idle.clone();
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .on_thread_park(move || on_park.notify_waiters())
            .build();
        let runtime = runtime.expect("it needs nothing from the system");
        let inside = runtime.enter();
        let host = Arc::new(SimulatedHost { unix_ms: 0.into() });
        let (ask_node, to_node) = mpsc::channel();
        let setup = Setup {
            gate,
            lanes: 1,
            connections: 1 << 16,
            audit: None,
            host: host.clone(),
            to_node: Box::new(move |request| drop(ask_node.send(request))),
        };
        let service = Service::start(setup, &mut Default::default()).expect("it opens no file");
        let lane = Lane::start(0, service.clone(), kedge_service::lend);
        drop(inside);
        Self {
            service,
            lane,
            runtime,
            is_idle,
            host,
            elapsed: Duration::ZERO,
            to_node,
            reports: mpsc::channel(),
        }
    }

    /// A new connection, whose task starts at the next [`Self::run`].
    pub fn connect<F: Future<Output = ()> + Send + 'static>(
        &self,
        caller: Caller,
        serve: impl FnOnce(Arc<Client>, mpsc::Sender<T>) -> F,
    ) -> tokio::task::JoinHandle<()> {
        let _inside = self.runtime.enter();
        self.runtime
            .spawn(serve(self.client(caller), self.reports.0.clone()))
    }

    pub fn ping(&self, caller: Caller) -> Result<(), Error> {
        self.runtime.block_on(async {
            let (client, ping) = (self.client(caller), kedge_service::Request::Ping);
            client.answer(ping, Call::new(0)).await.result.map(drop)
        })
    }

    fn client(&self, caller: Caller) -> Arc<Client> {
        let client = Client::new(self.lane.clone(), caller, Format::NEWEST);
        client.expect("the node has room for every simulated client")
    }

    /// Runs until every task waits. Returns what they have asked of the node, and reported.
    pub fn run(&mut self, clock: Clock) -> (Vec<Request>, Vec<T>) {
        self.host.unix_ms.store(clock.unix_ms, Relaxed);
        let passed = clock.since_boot.saturating_sub(self.elapsed);
        self.elapsed += passed;
        self.runtime.block_on(async {
            tokio::time::advance(passed).await;
            self.is_idle.notified().await;
        });
        let reports = self.reports.1.try_iter().collect();
        (self.to_node.try_iter().collect(), reports)
    }
}
