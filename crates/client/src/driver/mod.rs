//! The one task behind a client. It owns the lease, the connections and the calls in flight, so a
//! request takes no lock, and all that is ready goes out in one write.
//!
//! Invariant: apart from lease requests and pings, nothing is sent to a node, and nothing is accepted
//! from one, unless the lease is good at that moment and its roster has that node's key. Until
//! the first lease, a quorum of the registry may vouch for a key instead.

mod asker;
mod atlas;
mod beacon;
mod call;
mod challenge;
mod connection;
mod credit;
mod lease;
mod link;
mod login;
mod operation;
mod pool;
mod replies;

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::{Arc, OnceLock, atomic::AtomicU64},
    task::{Context, Poll},
    time::Duration,
};

pub(crate) use asker::Asker;
pub(crate) use connection::{
    Connection, Flights, HEAD_START, Miss, Opener, SILENCE, Word, explain, open_tcp,
};
use kedge_core::{format::Format, lease::LEASE_LIFETIME};
pub(crate) use login::{Kept, LoginCredit, Progress, Staying, Wish};
pub use operation::SharedNonce;
pub(crate) use operation::{Answer, Derive, Operation};
use parking_lot::Mutex;
pub(crate) use pool::replicas_among;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, Sleep},
};

use self::{
    beacon::{Beacon, News},
    call::{Call, Caller},
    credit::Claim,
    lease::Leaseholder,
    link::LinkId,
    pool::Pool,
};
use crate::{Changes, Config, Credential, Error, Trust, config::Setting};

/// Fills a 140 ms path at 100,000 requests a second. Further callers wait their turn.
const MAX_CALLS: usize = 16_384;
/// Commands taken at once, and so roughly the requests in one write.
const BURST: usize = 512;

pub(crate) enum Command {
    /// With when it was made.
    Call(Operation, Caller, Asker, Instant),
    Credential(Credential),
    Share(Arc<Learnt>),
}

/// What an answer shows of secrets.
#[derive(Clone, Copy)]
pub enum Sighting<'a> {
    Reached(&'a str, u64),
    Gone(&'a str),
    /// Those whose names pass this test.
    AllGone(&'a dyn Fn(&str) -> bool),
}

pub(crate) type Observer = Box<dyn Fn(Sighting<'_>) + Send + Sync>;

/// What the driver shares with a client's handles. It changes before the answer that shows the change.
#[derive(Default)]
pub(crate) struct Learnt {
    /// How often the client has become another app.
    pub app_changes: AtomicU64,
    /// Its lock is held while they are counted.
    pub app: Mutex<Option<Arc<str>>>,
    /// The lease's. It rises with each change of policy.
    pub epoch: AtomicU64,
    pub format: Mutex<Option<Format>>,
    pub observer: OnceLock<Observer>,
}

impl Command {
    pub fn call(operation: Operation, caller: oneshot::Sender<Result<Answer, Error>>) -> Self {
        Self::Call(operation, caller, Asker::default(), Instant::now())
    }
}

pub(crate) fn spawn(config: Config) -> mpsc::Sender<Command> {
    let (sender, commands) = channel();
    start(config, commands);
    sender
}

pub(crate) fn channel() -> (mpsc::Sender<Command>, mpsc::Receiver<Command>) {
    mpsc::channel(BURST)
}

pub(crate) fn start(config: Config, commands: mpsc::Receiver<Command>) {
    start_with(None, config.into(), commands);
}

/// With a `login`, it dials only once that has passed.
pub(crate) fn start_with(
    login: Option<mpsc::UnboundedReceiver<Progress>>,
    config: Setting,
    commands: mpsc::Receiver<Command>,
) {
    let now = Instant::now();
    let mut driver = Driver {
        commands,
        timeout: config.timeout,
        lease: Leaseholder::new(config.trust.clone(), now),
        pool: Pool::new(config, now),
        calls: FxHashMap::default(),
        watches: FxHashMap::default(),
        learnt: Arc::default(),
        last_id: 0,
        next_call: None,
    };
    login.into_iter().for_each(|it| driver.pool.await_login(it));
    tokio::spawn(async move {
        let mut timer = pin!(tokio::time::sleep_until(now));
        let mut burst = Vec::new();
        poll_fn(|cx| driver.poll(cx, timer.as_mut(), &mut burst)).await;
    });
}

/// Addresses of some present members, from the first replica that answers.
pub(crate) async fn find_nodes(replicas: &[String], trust: &Arc<Trust>) -> Vec<String> {
    Beacon::start(replicas, trust, None).directions().await
}

struct Driver {
    commands: mpsc::Receiver<Command>,
    timeout: Duration,
    lease: Leaseholder,
    pool: Pool,
    calls: FxHashMap<u64, Call>,
    watches: FxHashMap<(LinkId, u64), mpsc::Sender<Result<Changes, Error>>>,
    learnt: Arc<Learnt>,
    last_id: u64,
    /// No call is due before this.
    next_call: Option<Instant>,
}

impl Driver {
    fn poll(
        &mut self,
        cx: &mut Context<'_>,
        mut timer: Pin<&mut Sleep>,
        burst: &mut Vec<Command>,
    ) -> Poll<()> {
        // Replies come first, so that a stall of this process does not look like a slow node.
        self.hear_login(cx);
        self.hear_beacon(cx);
        let mut again = self.receive(cx);
        let room = self.room().min(BURST);
        if room > 0 {
            match self.commands.poll_recv_many(cx, burst, room) {
                Poll::Ready(0) => return Poll::Ready(()),
                Poll::Ready(taken) => {
                    again |= taken == room || self.commands.poll_recv_many(cx, burst, 1).is_ready();
                }
                Poll::Pending => {}
            }
        }
        let now = Instant::now();
        self.lease.check();
        if self.pool.end_pauses(now, !burst.is_empty()) {
            self.wake_starved(now);
        }
        for command in burst.drain(..) {
            match command {
                Command::Call(_, caller, asker, _) if !asker.may_be(self.pool.app.as_deref()) => {
                    let _ = caller.send(Err(asker::another_app()));
                }
                Command::Call(_, caller, ..) if let Some(refusal) = self.pool.refusal() => {
                    let _ = caller.send(Err(refusal.clone()));
                }
                Command::Call(operation, caller, asker, at) => {
                    if let Operation::Format(_) = operation {
                        self.lease.retry_now(now);
                    }
                    let deadline = at + self.timeout;
                    let mut call = Call::new(operation, Some(caller), now, deadline);
                    call.asker = asker;
                    self.start(call, now);
                }
                Command::Credential(credential) => {
                    self.pool.set_credential(&credential, now);
                    self.lease.retry_now(now);
                }
                Command::Share(learnt) => {
                    *learnt.format.lock() = self.lease.format;
                    self.learnt = learnt;
                }
            }
        }
        if self.pool.credit.take_relief() | self.pool.end_needless_hold(now) {
            self.wake_starved(now);
        }
        self.run_timers(now);
        again |= self.pool.flush(cx) || (room == 0 && self.room() > 0);

        let due = [self.next_call, self.lease.renew_at(self.is_sparing(now))]
            .into_iter()
            .flatten();
        let due = due.fold(self.pool.due(), Instant::min);
        if timer.deadline() != due {
            timer.as_mut().reset(due);
        }
        if timer.poll(cx).is_ready() || again {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn hear_login(&mut self, cx: &mut Context<'_>) {
        while self.pool.hear_login(cx, self.lease.epoch()) {
            let now = Instant::now();
            if let Some(refusal) = self.pool.refusal().cloned() {
                let calls = self.calls.iter().filter(|it| it.1.caller.is_some());
                for id in Vec::from_iter(calls.map(|it| *it.0)) {
                    self.finish(id, Err(refusal.clone()), now);
                }
            }
            if !self.lease.is_held() {
                self.lease.retry_now(now);
            }
            self.wake_starved(now);
        }
    }

    fn hear_beacon(&mut self, cx: &mut Context<'_>) {
        self.pool.hear_roll_call(cx);
        while let Some(news) = self.pool.poll_beacon(cx) {
            let now = Instant::now();
            match news {
                News::Directions(addresses) => self.pool.listed(addresses, now),
                News::Pause(pause) => self.pool.credit.refused(Claim::Query, pause, now),
                News::Found(_) => {}
                News::Vouched(challenge, vouched) => {
                    if self.lease.accept_vouched(challenge, &vouched) {
                        self.pool.set_vouched(vouched.members);
                    }
                }
            }
            self.wake_starved(now);
        }
    }

    /// Whether a renewal would be a packet of its own, to nodes that are past capacity.
    fn is_sparing(&self, now: Instant) -> bool {
        self.calls.is_empty() && self.pool.is_paced(now)
    }

    fn room(&self) -> usize {
        MAX_CALLS.saturating_sub(self.calls.len())
    }

    fn start(&mut self, mut call: Call, now: Instant) {
        self.last_id += 1;
        call.advance(self.last_id, now, &mut self.pool, &mut self.lease);
        self.wake_by(call.due);
        self.calls.insert(self.last_id, call);
    }

    fn wake_by(&mut self, due: Instant) {
        self.next_call = Some(self.next_call.map_or(due, |next| next.min(due)));
    }

    /// A new link or lease may be what some calls were waiting for.
    fn wake_starved(&mut self, now: Instant) {
        let has_offer = self.pool.has_offer();
        let waits = |call: &&mut Call| call.starved || (has_offer && call.caller.is_none());
        for call in self.calls.values_mut().filter(waits) {
            call.due = now;
        }
        self.wake_by(now);
    }

    fn run_timers(&mut self, now: Instant) {
        self.pool.call_the_roll(!self.calls.is_empty(), now);
        self.pool.send_scouts(now);
        if self.pool.upkeep_at() <= now {
            let calls = &self.calls;
            let is_awaited = |link| calls.values().any(|call| call.awaits(link));
            self.pool.upkeep(now, self.lease.epoch(), is_awaited);
            if self.calls.is_empty() {
                self.calls.shrink_to(8);
            }
        }
        if self.calls.is_empty() {
            self.next_call = None;
        } else if self.next_call.is_some_and(|next| next <= now) {
            self.advance_due_calls(now);
        }
        let (can_wait, has_a_ride) = (self.is_sparing(now), self.pool.has_a_ride());
        if self.lease.begin_renewal(can_wait, has_a_ride, now) {
            let deadline = now + LEASE_LIFETIME;
            self.start(Call::new(Operation::Lease, None, now, deadline), now);
        }
    }

    /// A scan, at most once a millisecond, is cheaper than a timer for each call.
    fn advance_due_calls(&mut self, now: Instant) {
        let due = self.calls.iter().filter(|(_, call)| call.due <= now);
        let mut due: Vec<u64> = due.map(|(&id, _)| id).collect();
        due.sort_unstable();
        for id in due {
            let Some(call) = self.calls.get_mut(&id) else {
                continue;
            };
            if call.is_over(now) {
                let error = call.timed_out(&self.pool, &self.lease);
                call.abandon_pages(&mut self.pool, now);
                self.finish(id, Err(error), now);
            } else if call.stranded && call.open().next().is_none() {
                self.finish(id, Err(asker::another_app()), now);
            } else {
                call.advance(id, now, &mut self.pool, &mut self.lease);
            }
        }
        let next = self.calls.values().map(|call| call.due).min();
        self.next_call = next.map(|next| next.max(now + Duration::from_millis(1)));
    }
}
