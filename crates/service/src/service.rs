//! What all of a node's client threads have in common, and what the node tells them.

use std::{
    collections::{HashMap, VecDeque},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use kedge_audit::{Room, Subfolder, Trail};
use kedge_core::{
    format::Format,
    ids::AppName,
    log::{Block, Header},
    named::ParsedKeys,
    status::{LATE_TRAIL, Refusal},
    usage::{Refusals, SlowRequest, Usages},
};
use kedge_node::{Gate, Reply, Request};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use crate::{
    account::Account,
    aside,
    audit::Audited,
    gather::Gather,
    history::History,
    host::Host,
    mailbox::{Mailbox, lane_of},
    metrics::{self, Meters, Timings},
    old_clients::OldClients,
    petitions::Petitions,
    recent::{Activity, Recent, Review},
    rush::Rush,
    shares::Pool,
    slow::SlowThreads,
    stalls::Stalls,
};

/// Watches last, so they have a pool of their own, and take no memory from requests.
const MAX_WATCHES: usize = 200_000;

const TRAIL_PATIENCE: Duration = Duration::from_secs(1);
/// Long enough for the node's next report to carry the trail's head.
const REPORT_WAIT: Duration = Duration::from_millis(500);

pub struct Setup {
    pub gate: Arc<Gate>,
    /// How many threads will each start a [`Lane`](crate::Lane).
    pub lanes: usize,
    pub connections: usize,
    /// The audit trail's folder. A simulator has none, since the trail runs on threads of its own.
    pub audit: Option<Subfolder>,
    pub host: Arc<dyn Host>,
    /// Must neither block nor drop. The service bounds what is outstanding.
    pub to_node: Box<dyn Fn(Request) + Send + Sync>,
}

/// No method blocks.
pub struct Service {
    pub gate: Arc<Gate>,
    pub old_clients: OldClients,
    pub(crate) to_node: Box<dyn Fn(Request) + Send + Sync>,
    pub(crate) gather: Gather,
    pub(crate) history: History,
    pub(crate) trail: Option<Trail>,
    pub(crate) host: Arc<dyn Host>,
    pub(crate) connections: Pool,
    pub(crate) watches: Pool,
    pub(crate) disk: Arc<Semaphore>,
    pub(crate) parser: Arc<Semaphore>,
    pub(crate) slow: SlowThreads,
    /// Each review empties it, so a destroyed key does not stay there.
    pub(crate) parsed_keys: Mutex<ParsedKeys>,
    pub(crate) petitions: Petitions,
    /// Oldest first.
    pub(crate) slow_requests: Mutex<VecDeque<Arc<SlowRequest>>>,
    pub(crate) timings: Timings,
    pub(crate) stalls: Arc<Mutex<Stalls>>,
    /// One of each for each lane.
    pub(crate) meters: Box<[Arc<Meters>]>,
    pub(crate) mailboxes: Box<[Mailbox]>,
    accounts: Mutex<HashMap<Option<AppName>, Arc<Account>>>,
    recent: Mutex<Recent>,
    draining: AtomicBool,
}

impl Service {
    pub fn start(setup: Setup, metrics: &mut Registry) -> io::Result<Arc<Self>> {
        let (owner, lanes) = (Audited(setup.gate.clone()), setup.lanes);
        let start_trail = |folder| Trail::start(folder, Room::default(), owner, lanes);
        let service = Arc::new(Self {
            gather: Gather::new(lanes),
            history: History::default(),
            trail: setup.audit.map(start_trail).transpose()?,
            slow: SlowThreads::new(setup.host.clone(), lanes),
            parsed_keys: Mutex::default(),
            host: setup.host,
            connections: Pool::new(setup.connections),
            watches: Pool::new(MAX_WATCHES),
            disk: Arc::new(Semaphore::new(aside::READ_THREADS)),
            parser: Arc::new(Semaphore::new(aside::PARSE_THREADS)),
            old_clients: OldClients::default(),
            petitions: Petitions::default(),
            slow_requests: Mutex::default(),
            timings: Timings::default(),
            stalls: Arc::default(),
            meters: (0..lanes).map(|_| Arc::default()).collect(),
            mailboxes: (0..lanes).map(|_| Mailbox::default()).collect(),
            accounts: Mutex::default(),
            recent: Mutex::default(),
            draining: AtomicBool::new(false),
            gate: setup.gate,
            to_node: setup.to_node,
        });
        metrics::register(metrics, service.clone());
        Ok(service)
    }

    pub fn reply(&self, reply: Reply) {
        self.mailboxes[lane_of(&reply, self.mailboxes.len())].deliver(reply);
    }

    pub fn skipped(&self, header: &Header) {
        self.history.skip_to(header);
    }

    pub fn applied(&self, block: &Block) {
        let now_s = || (self.gate.is_informed()).then(|| (self.gate.time_ms() / 1000) as u32);
        self.history.apply(block, now_s);
        self.trail.iter().for_each(|trail| trail.applied(block));
    }

    /// Why clients should go elsewhere, if they should.
    pub fn refusal(&self) -> Option<Refusal> {
        let refusal = self.gate.standing().service_refusal().cloned();
        refusal.or_else(|| self.is_draining().then_some(Refusal::Stopping))
    }

    /// The same, for a client without a lease, and for its load balancer.
    pub fn plain_refusal(&self) -> Option<Refusal> {
        let is_cut_off = self.gate.is_cut_off();
        self.refusal().or(is_cut_off.then_some(Refusal::NoRegistry))
    }

    /// Why it does not take all of derives, reads and writes, and what to do. For its load balancer.
    pub fn aversion(&self) -> Option<String> {
        let (why, remedy) = LATE_TRAIL;
        // † Or it would pass its probes, and refuse every read.
        let late = || (self.gate.is_trail_unanchored()).then(|| format!("{why}; {remedy}"));
        self.plain_refusal()
            .map(|it| it.with_remedy())
            .or_else(late)
    }

    /// Why a rolling restart must not go on to the next node.
    pub fn unreadiness(&self) -> Option<String> {
        let own = self.gate.standing().refusal().cloned();
        // † A node that serves through its peers does not stand in for one of them.
        let own = own.filter(|_| !self.gate.is_spare());
        // † Nor does one that stores nothing.
        let own = own.or_else(|| self.gate.hung_disk());
        let all = (!self.gate.do_writes_commit()).then_some(Refusal::NoMajority);
        let refusal = self.plain_refusal().or(own).or(all);
        refusal
            .map(|it| it.with_remedy())
            .or_else(|| self.aversion())
    }

    pub fn begin_draining(&self) {
        self.draining.store(true, Relaxed);
    }

    pub fn is_draining(&self) -> bool {
        self.draining.load(Relaxed)
    }

    /// Gives the chain's end a moment to reach the disk, and its head the registry.
    pub async fn close_trail(&self) {
        let deadline = Instant::now() + TRAIL_PATIENCE;
        let Some(trail) = &self.trail else { return };
        trail.close();
        while !trail.is_closed() && Instant::now() < deadline {
            sleep(TRAIL_PATIENCE / 100).await;
        }
        if trail.records() > 0 {
            sleep(REPORT_WAIT).await;
        }
    }

    /// A simulator's is tied to nothing.
    pub fn trail_tie(&self) -> Arc<kedge_audit::Tie> {
        self.trail.as_ref().map(Trail::tie).unwrap_or_default()
    }

    /// After [`Self::close_trail`]: the room that its records still need on the disk, unless all are there.
    pub fn trail_needs(&self) -> Option<u64> {
        let trail = self.trail.as_ref()?;
        (!trail.is_closed() && trail.unwritten_bytes() > 0).then(|| trail.room_needed())
    }

    /// Of every app. It takes milliseconds, so no client thread calls it.
    #[expect(clippy::disallowed_methods)]
    pub fn usages(&self) -> Usages {
        let mut usages = self.recent.lock().usages();
        let view = self.gate.standing().view.clone();
        for (name, app) in view.iter().flat_map(|it| it.policy.apps.iter()) {
            let usage = usages.entry(name.clone()).or_default();
            usage.stored = self.gate.stored_by(app);
            for (rate, limit) in usage.rates.iter_mut().zip(Account::limits(app.rates)) {
                rate.limit = limit.into();
            }
        }
        usages
    }

    pub fn slow_requests(&self) -> Vec<Arc<SlowRequest>> {
        self.slow_requests.lock().clone().into()
    }

    pub(crate) fn account(&self, app: Option<&AppName>) -> Arc<Account> {
        let mut accounts = self.accounts.lock();
        let open = |app: &Option<AppName>| {
            let account = Account::new(self.connections.share(), self.watches.share());
            self.set_rates(app, &account);
            Arc::new(account)
        };
        accounts
            .entry(app.cloned())
            .or_insert_with_key(open)
            .clone()
    }

    pub(crate) fn count_refused_login(&self, why: &str) {
        self.recent.lock().refuse_login(why);
    }

    /// Once a second.
    pub(crate) fn review(&self, rush: Rush) {
        let _freed_outside_the_lock = std::mem::take(&mut *self.parsed_keys.lock());
        let (budget, now) = (self.gate.budget(), Instant::now());
        let mut apps = Vec::new();
        self.accounts.lock().retain(|app, account| {
            self.set_rates(app, account);
            account.allowances.prune(self.gate.rounds());
            let is_kept = Arc::strong_count(account) > 1 || !account.is_settled(budget, now);
            let activity = Activity {
                busy_us: account.busy_us.swap(0, Relaxed),
                refusals: Refusals {
                    overloaded: account.refused.swap(0, Relaxed),
                    quota_exceeded: account.over_quota.swap(0, Relaxed),
                },
                used: account.take_used(),
            };
            let active = app.as_ref().filter(|_| activity != Activity::default());
            apps.extend(active.map(|app| (app.clone(), activity)));
            is_kept
        });
        let (at, totals) = (now, metrics::totals(&self.meters));
        let review = Review { at, totals, apps };
        let mut served = self.recent.lock().add(review, self.meters.len());
        served.stalled_percent = self.stalls.lock().percent();
        let logins = self.recent.lock().refused_logins();
        if (self.gate.standing().view.as_ref()).is_some_and(|it| it.format >= Format::V7) {
            served.logins = logins;
        }
        // The share is only brought up to date while requests come.
        if served.asked != [0; 3] {
            let ignored = (self.meters.iter()).map(|it| it.ignored_percent.load(Relaxed));
            served.ignored_percent = ignored.max().unwrap_or(0) as u8;
        }
        served.ignored_percent = served.ignored_percent.max(rush.ignored_percent);
        self.gate.set_served(served);
    }

    fn set_rates(&self, app: &Option<AppName>, account: &Account) {
        let standing = self.gate.standing();
        if let Some(app) =
            (standing.view.as_ref()).and_then(|view| view.policy.apps.get(app.as_ref()?))
        {
            account.set_rates(app.rates);
        }
    }
}
