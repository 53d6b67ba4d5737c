//! One connected client, and its requests in the form that every interface shares.

mod answer;
mod batched;
mod branch;
mod delays;
mod denials;
mod derives;
mod directions;
mod leases;
mod loans;
mod named;
mod reads;
mod release;
mod request;
mod slow;
mod stamps;
mod tokens;
mod warm;
mod watch;
mod writes;

use std::{
    borrow::Cow,
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::Relaxed},
    },
    task::{Poll, Waker},
};

use kedge_audit::Event;
use kedge_core::{
    error::{Code, Error},
    format::Format,
    policy::Caller,
    status::Refusal,
    timing::DERIVE_ON_TIME,
    view::View,
};
use kedge_node::Gate;
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::Notify;

use self::stamps::Stamps;
pub use self::{
    derives::Grant,
    directions::refuges,
    loans::lend,
    request::{Answer, Answered, LeaseRequest, Request},
    watch::Watch,
    writes::{Unread, Writing},
};
use crate::{
    allowance::Allowance,
    aside,
    call::Call,
    lane::{App, Lane},
    metrics::Op,
    shares::{Held, overloaded},
    trace,
    turns::{Step, Task},
};

/// Roughly what a waiting request takes, besides its body.
const REQUEST_BYTES: usize = 2 << 10;

/// Four times as long as a connection may idle.
const LONGEST_SILENCE_MS: u64 = 300_000;

pub struct Client {
    pub lane: Arc<Lane>,
    pub caller: Arc<Caller>,
    app: Arc<App>,
    /// At its handshake.
    was_barred: bool,
    /// Since then. Until it is, no request looks whether it has been barred before it pays.
    was_denied: AtomicBool,
    is_a_sessions: bool,
    /// Whether it is another node's client, for which this one does a read.
    is_guest: bool,
    /// The newest that it reads, as its [hello](kedge_core::hello::Hello) says.
    pub format: Format,
    /// Keys given since the last audit record.
    derived: AtomicU64,
    last_active: AtomicU64,
    /// The cluster time of its last request, up to the first gap.
    heard_ms: AtomicU64,
    order: AtomicU8,
    ordered: Notify,
    stamps: Mutex<Option<Box<Stamps>>>,
    /// The last that told the client's clock for all its watches.
    clock_call: Mutex<Option<Box<Call>>>,
    allowance: Arc<Mutex<Allowance>>,
    _place: Held,
}

/// What the node wants of a connection. It only ever rises.
#[derive(Debug, Clone, Copy)]
pub enum Order {
    /// Tell the client to move, and keep answering.
    Leave = 1,
    /// Answer what has been asked, then close.
    Close = 2,
}

impl Client {
    /// `None` if the app has its share of the node's connections.
    pub fn new(lane: Arc<Lane>, mut caller: Caller, format: Format) -> Option<Arc<Self>> {
        let view = view_for(&lane.service.gate, &caller);
        let was_barred = view.is_err();
        // This node may not hear of its certifier's dismissal, or of a revocation.
        if let Ok(Some(view)) = &view {
            caller.chain.forward(view.format);
        }
        let app = lane.app((!was_barred).then_some(&caller.app));
        let Some(place) = app.account.connections.hold(1) else {
            lane.meters.connections_refused.fetch_add(1, Relaxed);
            app.account.refused.fetch_add(1, Relaxed);
            return None;
        };
        let mut client = Self::seated(lane, caller.into(), app, was_barred, place);
        client.format = format;
        client.note_if_old();
        Some(Arc::new(client))
    }

    /// The same caller with no connection, on any lane. `None` if the app has its share of that lane's sessions.
    pub fn for_session(&self, lane: Arc<Lane>) -> Option<Arc<Self>> {
        let app = lane.app((!self.was_barred).then_some(&self.caller.app));
        let place = app.sessions.hold(1)?;
        let mut client = Self::seated(lane, self.caller.clone(), app, self.was_barred, place);
        (client.is_a_sessions, client.format) = (true, self.format);
        Some(Arc::new(client))
    }

    pub fn is_a_sessions(&self) -> bool {
        self.is_a_sessions
    }

    fn seated(
        lane: Arc<Lane>,
        caller: Arc<Caller>,
        app: Arc<App>,
        was_barred: bool,
        _place: Held,
    ) -> Self {
        Self {
            allowance: app.account.allowances.of(&caller.instance),
            app,
            was_barred,
            was_denied: AtomicBool::new(false),
            is_a_sessions: false,
            is_guest: false,
            format: Format::NEWEST,
            derived: AtomicU64::new(0),
            last_active: AtomicU64::new(lane.seconds()),
            heard_ms: AtomicU64::new(lane.service.gate.time_ms()),
            order: AtomicU8::new(0),
            ordered: Notify::new(),
            stamps: Mutex::default(),
            clock_call: Mutex::default(),
            caller,
            lane,
            _place,
        }
    }

    /// Whose rates a request spends. A revoked client must not get its app's good ones refused.
    fn payer(&self) -> Cow<'_, Arc<App>> {
        match self.was_denied.load(Relaxed) && view_for(self.gate(), &self.caller).is_err() {
            true => Cow::Owned(self.lane.app(None)),
            false => Cow::Borrowed(&self.app),
        }
    }

    /// All work for a client must run this way, in its app's share of the thread.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) -> Task<()> {
        self.app.line.spawn(work)
    }

    /// About how long more work for its app would wait for the thread.
    pub fn line_wait(&self) -> std::time::Duration {
        self.app.line.wait()
    }

    /// Takes memory for a request and its `bytes` from the app's share.
    pub fn hold(&self, bytes: usize) -> Result<Held, Error> {
        let held = self.app.memory.hold(REQUEST_BYTES + bytes);
        held.ok_or_else(overloaded)
    }

    /// For an answer that exists already, so it may go a little beyond [`Self::hold`].
    pub fn hold_unsent(&self, bytes: usize) -> Option<Held> {
        self.app.memory.hold_more(REQUEST_BYTES + bytes)
    }

    /// For what a request keeps while its next step may wait for memory. That step then has room.
    pub fn hold_between_steps(&self, bytes: usize) -> Result<Held, Error> {
        self.app.memory.hold_less(bytes).ok_or_else(overloaded)
    }

    /// For a parse that would keep the thread from other apps for too long.
    pub async fn parse_aside<T: Send + 'static>(
        &self,
        call: Call,
        parse: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let places = [&self.app.parser, &self.lane.service.parser];
        aside::run(&*self.lane.service.host, places, call.deadline(), parse).await
    }

    fn ping(&self) -> Result<(), Error> {
        let gate = self.gate();
        gate.authorize(&self.caller)?;
        // A role that is missing allows nothing.
        let standing = gate.standing();
        standing.view.iter().try_for_each(|view| {
            let app = view.authorize(&self.caller, gate.time_ms())?;
            view.policy.role_of(app, &self.caller).map(drop)
        })
    }

    /// Needs no confirm, so that a node that refuses can say why.
    fn status(&self) -> Result<serde_json::Value, Error> {
        let (gate, refusal) = (self.gate(), self.lane.service.refusal());
        let view = view_for(gate, &self.caller)
            .map_err(|barred| self.why_unsure().map_or(barred, Error::from))?;
        Ok(json!({
            "node": gate.node,
            "app": self.caller.app,
            "state": if refusal.is_none() { "serving" } else { "refusing" },
            "reason": refusal.as_ref().map(Refusal::to_string),
            "remedy": refusal.as_ref().map(Refusal::remedy),
            "epoch": view.as_ref().map_or(0, |view| view.epoch),
            "height": gate.counters.applied_height.load(Relaxed),
            "has_witnesses": view.as_ref().map(|view| !view.policy.custody.witnesses.is_empty()),
            "secret_hash": view.and_then(|view| view.secret.hash()),
        }))
    }

    /// A node that is cut off may not have heard of this client's app, or of its restoration.
    fn why_unsure(&self) -> Option<Refusal> {
        let is_out_of_touch = self.gate().is_out_of_touch();
        (self.lane.service.plain_refusal()).or(is_out_of_touch.then_some(Refusal::NoRegistry))
    }

    /// If not, its connection should end. One that was barred and no longer is must come in anew.
    pub fn may_stay(&self) -> bool {
        !self.was_barred && view_for(self.gate(), &self.caller).is_ok()
    }

    /// For the metrics. The interface calls it, since it alone sees malformed requests and callers who give up.
    pub fn count(&self, op: Op, call: Call, failure: Option<Code>) {
        let waited = Step::current().began - call.arrived;
        self.lane.meters.count(op, waited, failure);
        if waited > DERIVE_ON_TIME && matches!(op, Op::Derive | Op::Batch) {
            self.log_if_leased(call, failure);
        }
        let is_refused = failure == Some(Code::Overloaded);
        self.app.excess[op as usize].count(is_refused);
        if is_refused {
            self.app.account.refused.fetch_add(1, Relaxed);
        } else if failure == Some(Code::QuotaExceeded) {
            self.app.account.over_quota.fetch_add(1, Relaxed);
        }
    }

    /// How long a request of this kind should wait after it was refused as one too many.
    pub fn retry_after(&self, op: Op) -> std::time::Duration {
        (self.app.excess[op as usize].wait()).max(self.lane.rush().wait())
    }

    pub fn record_derives(&self) {
        let keys = self.derived.swap(0, Relaxed);
        if keys > 0 {
            self.record(Event::Derives { keys });
        }
    }

    pub fn touch(&self) {
        self.last_active.store(self.lane.seconds(), Relaxed);
        if !self.may_have_been_held() {
            self.heard_ms.store(self.gate().time_ms(), Relaxed);
        }
    }

    /// Whether it has outlasted a silence that would have closed it, had its host not stopped the node or its timers.
    fn may_have_been_held(&self) -> bool {
        self.gate().time_ms() > self.heard_ms.load(Relaxed) + LONGEST_SILENCE_MS
    }

    pub fn idle_seconds(&self) -> u64 {
        (self.lane.seconds()).saturating_sub(self.last_active.load(Relaxed))
    }

    pub fn order(&self, order: Order) {
        if self.order.fetch_max(order as u8, Relaxed) < order as u8 {
            self.ordered.notify_waiters();
        }
    }

    pub fn has_order(&self, order: Order) -> bool {
        self.order.load(Relaxed) >= order as u8
    }

    pub async fn ordered(&self, order: Order) {
        loop {
            let mut changed = pin!(self.ordered.notified());
            let seen = self.order.load(Relaxed);
            if seen >= order as u8 {
                return;
            }
            // A connection polls this with every request, and polling `changed` takes a lock.
            let mut known: Option<Waker> = None;
            poll_fn(|cx| {
                let is_known = known.as_ref().is_some_and(|it| it.will_wake(cx.waker()));
                if self.order.load(Relaxed) != seen {
                    return Poll::Ready(());
                } else if is_known {
                    return Poll::Pending;
                }
                known = Some(cx.waker().clone());
                changed.as_mut().poll(cx)
            })
            .await;
        }
    }

    fn gate(&self) -> &Gate {
        &self.lane.service.gate
    }

    fn unix_ms(&self) -> u64 {
        self.lane.service.host.unix_ms()
    }

    fn record(&self, event: Event<'_>) {
        if !self.is_guest {
            (self.lane.audit).record_request(&self.caller, trace::request_id().as_ref(), event);
        }
    }
}

/// The node's view if it has one, whether or not it serves. Fails if that view bars the caller.
fn view_for(gate: &Gate, caller: &Caller) -> Result<Option<Arc<View>>, Error> {
    let view = gate.standing().view.clone();
    if let Some(view) = &view {
        view.authorize(caller, gate.time_ms())?;
    }
    Ok(view)
}

impl Drop for Client {
    fn drop(&mut self) {
        self.record_derives();
    }
}
