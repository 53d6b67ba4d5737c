//! One client thread's part of the service. A connection never changes lane, so lanes meet only when
//! a confirm round leaves.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use kedge_audit::Event;
use kedge_core::{
    error::{Code, Error},
    ids::{AppId, AppName, Nonce},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep_until, timeout_at},
};

use crate::{
    Leasing, Service,
    account::Account,
    audit::Log,
    metrics::Meters,
    rounds::Rounds,
    shares::Share,
    stalls,
    turns::{Line, Task},
};

/// Leaves a write the time to be done within its 2 s.
const MAX_PACED: Duration = Duration::from_millis(1500);

pub struct Lane {
    pub service: Arc<Service>,
    pub meters: Arc<Meters>,
    /// For connections whose app is not yet known.
    pub strangers: Arc<Line>,
    pub(crate) rounds: Rounds,
    pub(crate) audit: Arc<Log>,
    index: usize,
    seconds: AtomicU64,
    apps: Mutex<HashMap<Option<AppName>, Weak<App>>>,
}

/// One app's use of one lane.
pub(crate) struct App {
    pub account: Arc<Account>,
    pub memory: Share,
    pub line: Arc<Line>,
    pub parser: Arc<Semaphore>,
    id: AppId,
    /// The lane's second of its last read.
    read_at: AtomicU64,
    /// Its writes wait here, in order, while it floods.
    paced: tokio::sync::Mutex<()>,
    relay: OnceLock<(watch::Receiver<()>, Task<()>)>,
}

impl Lane {
    /// How often [`Self::tick`] must be called.
    pub const TICK: Duration = Duration::from_secs(1);

    /// Runs on the current runtime, which must have only one thread.
    pub fn start(index: usize, service: Arc<Service>) -> Arc<Self> {
        let meters = service.meters[index].clone();
        let audit = Arc::new(Log {
            gate: service.gate.clone(),
            log: service.trail.log(index),
        });
        if index == 0 {
            tokio::spawn(stalls::watch(service.clone()));
        }
        let turns = meters.turns.clone();
        let lane = Self {
            rounds: Rounds::start(index, service.clone(), audit.clone()),
            strangers: turns.strangers_line(),
            service,
            meters,
            audit,
            index,
            seconds: AtomicU64::new(0),
            apps: Mutex::default(),
        };
        tokio::spawn(async move { turns.run().await });
        Arc::new(lane)
    }

    /// Anyone can ask. It adds one leaf to a shared round, and only a client gets the result.
    pub fn begin_lease(&self, nonce: Nonce) -> Leasing {
        self.rounds.begin_lease(nonce)
    }

    pub fn certificate_refused(&self, from: IpAddr, why: &str) {
        self.audit
            .record(None, Event::CertificateRefused { from, why });
    }

    /// A crowded node keeps its last connections for clients that will use them.
    pub fn is_crowded(&self) -> bool {
        self.service.connections.is_crowded()
    }

    /// A clock that costs nothing to read.
    pub fn seconds(&self) -> u64 {
        self.seconds.load(Relaxed)
    }

    pub fn tick(&self) {
        self.seconds.fetch_add(1, Relaxed);
        self.apps.lock().retain(|_, app| {
            let app = app.upgrade();
            app.inspect(|app| app.settle()).is_some()
        });
        if self.index == 0 {
            self.service.review();
        }
    }

    /// All clients that the policy bars share one, so that they spend nothing of any app's.
    pub(crate) fn app(&self, name: Option<&AppName>) -> Arc<App> {
        let mut apps = self.apps.lock();
        let known = apps.entry(name.cloned()).or_default();
        known.upgrade().unwrap_or_else(|| {
            let app = Arc::new(App {
                account: self.service.account(name),
                memory: self.meters.memory.0.share(),
                line: self.meters.turns.line(),
                parser: Arc::new(Semaphore::new(1)),
                id: name.map_or(AppId([0; 8]), AppName::id),
                read_at: AtomicU64::new(u64::MAX),
                paced: tokio::sync::Mutex::default(),
                relay: OnceLock::new(),
            });
            *known = Arc::downgrade(&app);
            app
        })
    }
}

impl App {
    /// Tells of changes to the app's secrets. The node's thread wakes one task on this lane, which
    /// wakes the watches in the app's own time.
    pub fn changes(&self, service: &Service, id: AppId) -> watch::Receiver<()> {
        let (changes, _) = self.relay.get_or_init(|| {
            let (mut from_node, (tell, changes)) =
                (service.history.subscribe(id), watch::channel(()));
            let relay = async move {
                while from_node.changed().await.is_ok() {
                    tell.send_replace(());
                }
            };
            (changes, self.line.spawn(relay))
        });
        changes.clone()
    }

    /// Another app's flood of writes then yields to it.
    pub fn note_read(&self, lane: &Lane) {
        if self.read_at.swap(lane.seconds(), Relaxed) != lane.seconds() {
            lane.service.pace.lock().note(self.id, Instant::now());
        }
    }

    /// Waits until the app may send on a write of this size.
    pub async fn pace_write(
        &self,
        service: &Service,
        bytes: usize,
        arrived: Instant,
    ) -> Result<(), Error> {
        let nodes = (service.gate.standing().view.as_ref()).map_or(1, |view| view.slots.len());
        let admit = || (service.pace.lock()).admit(self.id, bytes, nodes, Instant::now());
        if self.paced.try_lock().is_ok() && admit().is_ok() {
            return Ok(());
        }
        let in_turn = async {
            let _first = self.paced.lock().await;
            while let Err(again) = admit() {
                sleep_until(again).await;
            }
        };
        let why = "this app's writes would delay other apps; slow down and try again";
        let admitted = Box::pin(timeout_at(arrived + MAX_PACED, in_turn)).await;
        admitted.map_err(|_| Error::new(Code::Overloaded, why))
    }

    fn settle(&self) {
        let busy_us = self.line.take_busy().as_micros() as u64;
        self.account.busy_us.fetch_add(busy_us, Relaxed);
    }
}

impl Drop for App {
    fn drop(&mut self) {
        self.settle();
    }
}
