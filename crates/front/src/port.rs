//! The client port as a whole: starting its threads, feeding it the node's outputs, and draining it.

use std::{io, num::NonZeroUsize, sync::Arc, thread, time::Duration};

use kedge_core::{
    bearer::Signers,
    limits::DEADLINE,
    log::{Block, Header},
    trust::TrustRoot,
    usage::{OldClient, SlowRequest, Usages},
};
use kedge_node::{Gate, Reply, Request};
use kedge_service::{Lane, MAX_LANES, Order, Service, ThisMachine};
use prometheus_client::registry::Registry;
use rustix::process::{Resource, getrlimit};
use rustls::sign::SigningKey;
use tokio::{
    runtime,
    sync::Notify,
    time::{Instant, sleep},
};

use crate::{
    connections::Connections,
    datagrams::{self, Datagrams},
    listener::Listener,
    newcomers::Newcomers,
    tls::Tls,
    vault::VaultPort,
};

/// Files left for the store and the links to peers.
const RESERVED_FILES: usize = 4096;
/// Every client of the largest fleet, in about 2 GiB.
const MAX_CONNECTIONS: usize = 1 << 16;
/// How long a draining node still takes requests, while it tells each client to move.
const DRAIN_GRACE: Duration = Duration::from_secs(2);
const DRAIN_POLL: Duration = Duration::from_millis(10);

pub struct Setup {
    pub gate: Arc<Gate>,
    pub root: TrustRoot,
    pub listener: std::net::TcpListener,
    /// For Vault's clients.
    pub vault: Option<std::net::TcpListener>,
    /// This boot's key, which the registry certifies.
    pub tls_key: Arc<dyn SigningKey>,
    pub threads: NonZeroUsize,
    /// The audit trail's folder.
    pub audit: kedge_service::Subfolder,
    /// Must neither block nor drop. The port bounds what is outstanding.
    pub to_node: Box<dyn Fn(Request) + Send + Sync>,
}

/// A running client port. No method blocks.
#[derive(Clone)]
pub struct Front {
    service: Arc<Service>,
    tls: Arc<Tls>,
    threads: Arc<[Arc<Connections>]>,
    datagrams: Arc<[Arc<Datagrams>]>,
    vault: Arc<[Arc<VaultPort>]>,
    stop_accepting: Arc<Notify>,
}

impl Front {
    /// How many of a process's files its clients may hold.
    pub fn clients_files(limit: usize) -> usize {
        (limit - RESERVED_FILES.min(limit / 2)).min(MAX_CONNECTIONS)
    }

    pub fn start(setup: Setup, metrics: &mut Registry) -> io::Result<Self> {
        let lanes = setup.threads.get().min(MAX_LANES);
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let files = Self::clients_files(files as usize);
        let handshakes = files / 8;
        let strangers = setup.vault.as_ref().map_or(0, |_| files / 16);
        let service = kedge_service::Setup {
            gate: setup.gate,
            lanes,
            connections: files - handshakes - strangers,
            audit: Some(setup.audit),
            host: Arc::new(ThisMachine),
            to_node: setup.to_node,
        };
        let service = Service::start(service, metrics)?;
        let new_runtime = |_| {
            let mut builder = runtime::Builder::new_current_thread();
            builder.enable_all().thread_name("aside").build()
        };
        let runtimes: Vec<_> = io::Result::from_iter((0..lanes).map(new_runtime))?;
        let first = runtimes[0].handle().clone();
        let _entered = first.enter();
        let tls = Arc::new(Tls::new(setup.tls_key, &setup.root, Newcomers::start()?));

        let udp = datagrams::Port::bind(setup.listener.local_addr()?)?;
        let (mut threads, mut datagrams, mut vault) = (Vec::new(), Vec::new(), Vec::new());
        for (index, runtime) in runtimes.into_iter().enumerate() {
            let _entered = runtime.enter();
            let (lane, handshakes) = (
                Lane::start(index, service.clone(), kedge_service::lend),
                handshakes.div_ceil(lanes),
            );
            datagrams.push(Datagrams::start(lane.clone(), (index, lanes), udp.clone())?);
            if let Some(listener) = &setup.vault {
                let trust = (tls.clone(), Signers::of(&setup.root));
                vault.push(VaultPort::start(
                    lane.clone(),
                    listener,
                    trust,
                    strangers.div_ceil(lanes),
                )?);
            }
            threads.push(Connections::start(
                lane,
                tls.clone(),
                udp.sessions.clone(),
                handshakes,
            ));
            let thread = thread::Builder::new().name(format!("front-{index}"));
            thread.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        }
        udp.take_openings(&threads, &datagrams);
        let front = Self {
            service,
            tls,
            threads: threads.into(),
            datagrams: datagrams.into(),
            vault: vault.into(),
            stop_accepting: Arc::default(),
        };
        let runtime = new_runtime(lanes)?;
        let listener = {
            let _entered = runtime.enter();
            Listener::new(setup.listener, lanes)?
        };
        let accept = front.clone().accept(listener);
        let thread = thread::Builder::new().name("acceptor".into());
        thread.spawn(move || runtime.block_on(accept))?;
        Ok(front)
    }

    /// Until the first one, every handshake fails.
    pub fn certificate(&self, root: u32, der: Vec<u8>) {
        self.tls.certificates.set(root, der);
    }

    pub fn ruled(&self, id: u64, ruling: kedge_core::login::Ruling) {
        self.service.ruled(id, ruling);
    }

    pub fn reply(&self, reply: Reply) {
        self.service.reply(reply);
    }

    pub fn applied(&self, block: &Block) {
        self.service.applied(block);
    }

    pub fn skipped(&self, header: &Header) {
        self.service.skipped(header);
    }

    pub fn usages(&self) -> Usages {
        self.service.usages()
    }

    pub fn old_clients(&self) -> Vec<OldClient> {
        self.service.old_clients.list()
    }

    pub fn slow_requests(&self) -> Vec<Arc<SlowRequest>> {
        self.service.slow_requests()
    }

    /// Why clients should go elsewhere, if they should.
    pub fn serving(&self) -> Result<(), String> {
        self.service.aversion().map_or(Ok(()), Err)?;
        match self.service.gate.is_starved() {
            true => {
                Err("its CPU or disk is far slower than those of its region's other nodes".into())
            }
            false => Ok(()),
        }
    }

    /// Why a rolling restart must wait for this node, if it must.
    pub fn ready(&self) -> Result<(), String> {
        self.service.unreadiness().map_or(Ok(()), Err)
    }

    /// Why this process will never serve again, if it will not.
    pub fn healthy(&self) -> Result<(), String> {
        let standing = self.service.gate.standing();
        let refusal = standing.refusal().filter(|it| it.is_final());
        refusal.map_or(Ok(()), |it| Err(it.with_remedy()))
    }

    /// Tells clients to move, answers what they still send, and returns when they have gone and the
    /// audit trail is written. The node must run until then.
    pub async fn drain(&self) {
        self.service.begin_draining();
        self.until_all_have_gone(Order::Leave, DRAIN_GRACE).await;
        self.stop_accepting.notify_one();
        self.until_all_have_gone(Order::Close, DEADLINE).await;
        self.service.close_trail().await;
    }

    pub fn trail_tie(&self) -> Arc<kedge_service::Tie> {
        self.service.trail_tie()
    }

    /// After [`Self::drain`]: the room that the audit trail still needs on the disk, unless it is written.
    pub fn trail_needs(&self) -> Option<u64> {
        self.service.trail_needs()
    }

    async fn until_all_have_gone(&self, order: Order, patience: Duration) {
        let deadline = Instant::now() + patience;
        self.datagrams.iter().for_each(|it| it.order_all(order));
        self.vault.iter().for_each(|it| it.order_all(order));
        let has_clients = || {
            self.service.sessions() > 0
                || self.threads.iter().any(|it| it.load() > 0)
                || self.vault.iter().any(|it| it.has_callers())
        };
        while has_clients() && Instant::now() < deadline {
            self.threads.iter().for_each(|it| it.order_all(order));
            sleep(DRAIN_POLL).await;
        }
    }

    /// One acceptor, because it can balance the threads. The kernel's hash over several leaves some idle.
    ///
    /// Its thread does not yield as theirs do: it must shut callers out just when their packets leave those no time.
    async fn accept(self, mut listener: Listener) {
        loop {
            let stream = tokio::select! {
                biased;
                stream = listener.accept(&self.threads) => stream,
                () = self.stop_accepting.notified() => return,
            };
            let lightest = self.threads.iter().min_by_key(|it| it.load());
            if let (Some(thread), Ok(stream)) = (lightest, stream.into_std()) {
                listener.wait_for(thread.take(stream), &self.threads).await;
            }
        }
    }
}
