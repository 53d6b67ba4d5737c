//! One client thread's part of the service. A connection never changes lane, so lanes meet only when
//! a confirm round leaves.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use kedge_audit::Event;
use kedge_core::{
    bearer::TokenText,
    error::Error,
    ids::{AppId, AppName, IncarnationId, Nonce},
    login::{Minute, Petition, Ruling},
    policy::CaName,
    status::Refusal,
};
use kedge_node::Wanted;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{
    Call, Leasing, Rush, Service, Ticket,
    account::Account,
    audit::Log,
    batches::Batches,
    excess::Excess,
    metrics::{Meters, Op},
    petitions::Source,
    relay::{Relay, Subscription},
    rounds::{Lend, Rounds},
    shares::Share,
    stalls,
    ticket::Need,
    turns::Line,
};

pub struct Lane {
    pub service: Arc<Service>,
    pub meters: Arc<Meters>,
    /// For connections whose app is not yet known.
    pub strangers: Arc<Line>,
    pub(crate) rounds: Rounds,
    pub(crate) audit: Arc<Log>,
    index: usize,
    seconds: AtomicU64,
    callers_ignored_percent: AtomicU8,
    is_swamped: AtomicBool,
    apps: Mutex<HashMap<Option<AppName>, Weak<App>>>,
    /// Held by the one task that looks whether the node serves again.
    lookout: tokio::sync::Mutex<()>,
}

/// One app's use of one lane.
pub(crate) struct App {
    pub account: Arc<Account>,
    pub memory: Share,
    pub sessions: Share,
    pub line: Arc<Line>,
    pub parser: Arc<Semaphore>,
    pub batches: Batches,
    /// Since the last tick.
    pub slow_requests: AtomicU64,
    /// By [`Op`].
    pub excess: [Excess; Op::Other as usize + 1],
    /// For itself, and each app that shares with it.
    relays: Mutex<HashMap<AppId, Relay>>,
}

/// The type of [`lend`](crate::lend), which is built on lanes.
type LendOn = fn(Arc<Lane>, (IncarnationId, u64), Arc<Wanted>);

impl Lane {
    /// How often [`Self::tick`] must be called.
    pub const TICK: Duration = Duration::from_secs(1);

    /// Runs on the current runtime, which must have only one thread.
    pub fn start(index: usize, service: Arc<Service>, lend: LendOn) -> Arc<Self> {
        let meters = service.meters[index].clone();
        let audit = Arc::new(Log {
            gate: service.gate.clone(),
            log: (service.trail.as_ref()).map_or_else(Arc::default, |trail| trail.log(index)),
        });
        if index == 0 {
            tokio::spawn(stalls::watch(service.stalls.clone()));
        }
        let turns = meters.turns.clone();
        let lane = Arc::new_cyclic(|lane| Self {
            rounds: Rounds::start(
                index,
                service.clone(),
                audit.clone(),
                lender(lane.clone(), lend),
            ),
            strangers: turns.strangers_line(),
            service,
            meters,
            audit,
            index,
            seconds: AtomicU64::new(0),
            callers_ignored_percent: AtomicU8::new(0),
            is_swamped: AtomicBool::new(false),
            apps: Mutex::default(),
            lookout: tokio::sync::Mutex::default(),
        });
        tokio::spawn(async move { turns.run().await });
        lane
    }

    /// Whether it can give keys and leases now.
    pub fn serves(&self) -> bool {
        let gate = &self.service.gate;
        let derives = gate.standing().derive_refusal().is_none();
        derives && !gate.is_out_of_touch()
    }

    /// Looking is cheaper than a way for the node to wake each lane, since it goes on only during an outage.
    pub async fn until_it_serves(&self) {
        let _lookout = self.lookout.lock().await;
        while !self.serves() || self.service.gate.was_found_cut_off() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// Anyone can ask. It adds one leaf to a shared round, and only a client gets the result.
    pub fn begin_lease(&self, nonce: Nonce) -> Leasing {
        self.rounds.begin_lease(nonce)
    }

    pub fn certificate_refused(&self, from: IpAddr, why: &str) {
        self.audit
            .record_stranger(Event::CertificateRefused { from, why });
    }

    pub fn token_refused(&self, from: IpAddr, why: &str) {
        self.audit
            .record_stranger(Event::TokenRefused { from, why });
    }

    fn minute(&self, from: IpAddr, minute: &Minute) {
        self.audit.minute(from, minute);
        if let Minute::Refused(why) = minute {
            self.service.count_refused_login(why);
        }
    }

    /// The registry's ruling, which is on record before the client has it. With a login's certificate, from format 7.
    pub async fn petition(&self, from: IpAddr, petition: Petition) -> (Ruling, Option<Bytes>) {
        let mut ruling = self.service.petition(Source::Address(from), petition).await;
        let minute = match &mut ruling {
            Ruling::Sealed { minute, .. } => minute.take(),
            _ => None,
        };
        minute.iter().for_each(|it| self.minute(from, it));
        match minute {
            Some(Minute::Certified { certificate, .. }) => (ruling, certificate),
            _ => (ruling, None),
        }
    }

    /// The same for a caller on Vault's port, which gets a token.
    pub async fn log_in(
        &self,
        from: IpAddr,
        (issuer, token): (CaName, TokenText),
        app: Option<AppName>,
    ) -> Result<TokenText, Error> {
        let petition = Petition::LogIn { issuer, token, app };
        // † Its callers count as one address, so that they leave most places to the library's logins.
        match self.service.petition(Source::VaultPort, petition).await {
            Ruling::LoggedIn(token, minute) => {
                minute.iter().for_each(|it| self.minute(from, it));
                token
            }
            Ruling::Unheard(error) => Err(error),
            _ => Err(Refusal::NoRegistry.into()),
        }
    }

    /// A confirm for bytes that have arrived, and are yet to be decrypted. If it says so, it serves for their reads too.
    pub fn confirm_arrival(&self) -> (Ticket, bool) {
        // A node that is behind borrows its reads, and does not wait for the head.
        let is_for_reads = !self.service.gate.is_behind();
        let need = if is_for_reads { Need::Head } else { Need::View };
        (self.rounds.confirm_for(need, 1, Call::new(0)), is_for_reads)
    }

    /// A crowded node keeps its last connections for clients that will use them.
    pub fn is_crowded(&self) -> bool {
        self.service.connections.is_crowded()
    }

    pub fn rush(&self) -> Rush {
        Rush {
            ignored_percent: self.callers_ignored_percent.load(Relaxed),
            swamps: self.is_swamped.load(Relaxed),
        }
    }

    /// From any thread. The registry hears of a new one at once, so that it takes no lost packet for a fault.
    pub fn set_rush(&self, rush: Rush) {
        self.is_swamped.store(rush.swamps, Relaxed);
        let before = (self.callers_ignored_percent).swap(rush.ignored_percent, Relaxed);
        if self.index == 0 && before == 0 && rush.ignored_percent > 0 {
            self.service.review(rush);
        }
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
            self.service.review(self.rush());
        }
    }

    /// All clients that the policy bars share one, so that they spend nothing of any app's.
    pub(crate) fn app(&self, name: Option<&AppName>) -> Arc<App> {
        let mut apps = self.apps.lock();
        let known = apps.entry(name.cloned()).or_default();
        known.upgrade().unwrap_or_else(|| {
            let line = self.meters.turns.line();
            let app = Arc::new(App {
                account: self.service.account(name),
                memory: self.meters.memory.0.share(),
                sessions: self.meters.sessions.0.share(),
                batches: Batches::new(line.clone()),
                line,
                slow_requests: AtomicU64::new(0),
                excess: Default::default(),
                parser: Arc::new(Semaphore::new(1)),
                relays: Mutex::default(),
            });
            *known = Arc::downgrade(&app);
            app
        })
    }
}

fn lender(lane: Weak<Lane>, lend: LendOn) -> Lend {
    Box::new(move |from, wanted| lane.upgrade().map_or((), |lane| lend(lane, from, wanted)))
}

impl App {
    /// Tells of changes to the secrets that app `id` stores under `prefix`.
    pub fn subscribe(&self, service: &Arc<Service>, id: AppId, prefix: &str) -> Subscription {
        let mut relays = self.relays.lock();
        let start = || Relay::start(service.clone(), id, &self.line);
        (relays.entry(id).or_insert_with(start)).subscribe(&service.history, prefix)
    }

    fn settle(&self) {
        self.excess.iter().for_each(Excess::settle);
        self.slow_requests.store(0, Relaxed);
        let busy_us = self.line.take_busy().as_micros() as u64;
        self.account.busy_us.fetch_add(busy_us, Relaxed);
    }
}

impl Drop for App {
    fn drop(&mut self) {
        self.settle();
    }
}
