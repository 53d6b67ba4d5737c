//! One connected client, and its requests in the form that HTTP and frames share.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU8, AtomicU64, Ordering::Relaxed},
    },
    task::{Poll, Waker},
    time::Duration,
};

use bytes::Bytes;
use kedge_core::{
    derive::DeriveRequest,
    error::{Code, Error},
    frames::{Listed, Page, Which},
    limits,
    policy::Caller,
    query::{Found, Query},
    status::Refusal,
    write::{Outcome, Write, WriteId},
};
use kedge_node::Keys;
use serde_json::json;
use tokio::{sync::Notify, time::Instant};

use crate::{
    audit::Event,
    lane::{App, Lane},
    metrics::Op,
    rounds::{Booked, Forward, Need},
    shares::Held,
};

/// Roughly what a waiting request takes, besides its body.
const REQUEST_BYTES: usize = 2 << 10;

pub struct Client {
    pub lane: Arc<Lane>,
    pub caller: Arc<Caller>,
    app: Arc<App>,
    /// Keys given since the last audit record.
    derived: AtomicU64,
    last_active: AtomicU64,
    order: AtomicU8,
    ordered: Notify,
}

/// What the lane wants of a connection. It only ever rises.
#[derive(Debug, Clone, Copy)]
pub enum Order {
    /// Tell the client to move, and keep answering.
    Leave = 1,
    /// Answer what has been asked, then close.
    Close = 2,
}

impl Client {
    pub fn new(lane: Arc<Lane>, caller: Caller) -> Self {
        Self {
            app: lane.app(&caller.app),
            derived: AtomicU64::new(0),
            last_active: AtomicU64::new(lane.sweeps()),
            order: AtomicU8::new(0),
            ordered: Notify::new(),
            caller: Arc::new(caller),
            lane,
        }
    }

    /// Appends the keys to `out`. After an error, `out` must be discarded.
    pub fn derive<'a>(
        &self,
        keys: &Keys<'_>,
        requests: impl ExactSizeIterator<Item = DeriveRequest<'a>>,
        out: &mut Vec<u8>,
    ) -> Result<(), Error> {
        let (count, start) = (requests.len() as u64, out.len());
        for request in requests {
            keys.derive(&request, out)?;
        }
        self.derived.fetch_add(count, Relaxed);
        self.charge((out.len() - start) as u64 / 256);
        Ok(())
    }

    pub async fn get(
        &self,
        name: &str,
        which: Which,
        deadline: Instant,
    ) -> Result<(u64, Bytes), Error> {
        limits::check_name(name)?;
        let mut round = self.confirmed_turn(Need::Head, 4);
        let permit = round.permit_by(deadline).await?;
        let found = permit.get(&self.caller, name, which);
        let version = found
            .as_ref()
            .map(|(version, _)| *version)
            .map_err(|error| error.code);
        self.lane
            .audit
            .record(Some(&self.caller), Event::Get { name, version });
        found.inspect(|(_, value)| self.charge(value.len() as u64 / 1024))
    }

    pub async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: u32,
        deadline: Instant,
    ) -> Result<Page, Error> {
        limits::check_name_part(prefix)?;
        limits::check_name_part(after.unwrap_or_default())?;
        if !(1..=limits::MAX_PAGE).contains(&(limit as usize)) {
            return Err(Error::new(Code::Invalid, "a page holds 1 to 1,000 names"));
        }
        let mut round = self.confirmed_turn(Need::Head, 4 + u64::from(limit) / 4);
        let permit = round.permit_by(deadline).await?;
        let page = permit.list(&self.caller, prefix, after, limit as usize)?;
        self.lane
            .audit
            .record(Some(&self.caller), Event::List { prefix });
        let secrets = page
            .secrets
            .into_iter()
            .map(|(name, version)| Listed { name, version });
        Ok(Page {
            secrets: secrets.collect(),
            next: page.next,
            version: page.version,
        })
    }

    pub async fn query(&self, query: &Query, deadline: Instant) -> Result<Found, Error> {
        query.check()?;
        let mut round = self.confirmed_turn(Need::Head, 4);
        let found = round.permit_by(deadline).await?.query(&self.caller, query);
        let record = |event| self.lane.audit.record(Some(&self.caller), event);
        let record_get = |name, version| record(Event::Get { name, version });
        match (query, &found) {
            (Query::History { name, .. }, Ok(Found::History(Some(history)))) => {
                let given = history.revisions.iter().filter(|it| it.value.is_some());
                given.for_each(|it| record_get(name, Ok(it.version)));
                if history.revisions.iter().all(|it| it.value.is_none()) {
                    record(Event::List { prefix: name });
                }
            }
            (Query::History { name, .. }, other) => {
                let error = other.as_ref().err();
                record_get(name, Err(error.map_or(Code::NotFound, |it| it.code)));
            }
            (Query::Names { prefix, .. }, Ok(_)) => record(Event::List { prefix }),
            _ => {}
        }
        found.inspect(|found| self.charge(found.weight() as u64 / 1024))
    }

    /// Returns the floor for a write of `name`: the lease's epoch, or without one a confirmed epoch.
    pub async fn may_write(
        &self,
        name: &str,
        deletes: bool,
        lease: Option<u64>,
    ) -> Result<u64, Error> {
        let gate = &self.lane.shared.gate;
        let known = gate.standing().epoch();
        let floor = match lease {
            Some(epoch) if epoch <= known => epoch,
            _ => self.lane.rounds.confirm(Need::View).permit().await?.epoch,
        };
        check_lease(lease.unwrap_or(0), floor)?;
        let allowed = gate.authorize(&self.caller).and_then(|_| {
            let standing = gate.standing();
            let view = standing.view.as_ref().ok_or(Refusal::Registering)?;
            view.policy
                .authorize_write(&self.caller, gate.time_ms())
                .map(|_| floor)
        });
        allowed.inspect_err(|error| {
            let version = Err(error.code);
            let event = if deletes {
                Event::Delete { name, version }
            } else {
                Event::Put { name, version }
            };
            self.lane.audit.record(Some(&self.caller), event);
        })
    }

    /// A write comes with an id, or perhaps with its writer's clock.
    pub async fn write(
        &self,
        write: Write,
        floor: u64,
        (id, clock_ms): (Option<WriteId>, Option<u64>),
        held: Held,
        deadline: Instant,
    ) -> Result<Outcome, Error> {
        let micros = 4 + write.weight() as u64 / 256;
        // Room comes first, so that the excess of a flood never stands in line.
        let mut write = self.lane.shared.gate.take_write(&self.caller, write)?;
        write.clock_ms = clock_ms;
        self.turn(micros, deadline).await?;
        let forward = Forward {
            caller: self.caller.clone(),
            floor,
            id,
            write,
            held,
        };
        self.lane.rounds.write(forward, deadline).await
    }

    /// Needs no confirm, so that a node that refuses can say why.
    pub fn status(&self) -> Result<serde_json::Value, Error> {
        let shared = &self.lane.shared;
        let (gate, refusal) = (&shared.gate, shared.refusal());
        let view = gate.standing().view.clone();
        if let Some(view) = &view {
            view.policy.authorize(&self.caller, gate.time_ms())?;
        }
        Ok(json!({
            "node": gate.node,
            "state": if refusal.is_none() { "serving" } else { "refusing" },
            "reason": refusal.as_ref().map(Refusal::to_string),
            "remedy": refusal.as_ref().map(Refusal::remedy),
            "epoch": view.as_ref().map_or(0, |view| view.epoch),
            "height": gate.counters.applied_height.load(Relaxed),
            "secret_hash": view.and_then(|view| view.secret.hash()),
        }))
    }

    /// Counts an answer, and audits a denial that has no record of its own.
    pub fn answered(&self, op: Op, failure: Option<&Error>) {
        self.lane.counts.count(op, failure.map(|error| error.code));
        if let Some(Error {
            code: Code::Forbidden,
            message,
        }) = failure
            && !matches!(op, Op::Get | Op::Put | Op::Delete)
        {
            let event = Event::Denied {
                request: op.name(),
                why: message,
            };
            self.lane.audit.record(Some(&self.caller), event);
        }
    }

    pub fn record_derives(&self) {
        let keys = self.derived.swap(0, Relaxed);
        if keys > 0 {
            self.lane
                .audit
                .record(Some(&self.caller), Event::Derives { keys });
        }
    }

    /// Takes memory for a request and its `bytes` from the app's share.
    pub fn hold(&self, bytes: usize) -> Result<Held, Error> {
        self.app
            .memory
            .hold(REQUEST_BYTES + bytes)
            .ok_or_else(overloaded)
    }

    /// Takes about this many microseconds of finished work out of the app's next turns.
    pub fn charge(&self, micros: u64) {
        self.app.line.charge(micros);
    }

    /// Waits until the app may do about this many microseconds of work.
    pub async fn turn(&self, micros: u64, deadline: Instant) -> Result<(), Error> {
        let taken = self.lane.turns.take(&self.app.line, micros, deadline).await;
        taken.then_some(()).ok_or_else(overloaded)
    }

    /// A confirm, and then a turn.
    pub fn confirmed_turn(&self, need: Need, micros: u64) -> Booked {
        (self.lane.rounds).confirm_and_book(need, &self.app.line, micros)
    }

    pub fn touch(&self) {
        self.last_active.store(self.lane.sweeps(), Relaxed);
    }

    /// In the lane's sweeps.
    pub fn last_active(&self) -> u64 {
        self.last_active.load(Relaxed)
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
}

impl Drop for Client {
    fn drop(&mut self) {
        self.record_derives();
    }
}

/// How long a client may leave its answers unread, or a frame half sent.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(10);

pub fn overloaded() -> Error {
    let why = "this app is using more than its share of this node; slow down, or try another node";
    Error::new(Code::Overloaded, why)
}

/// A confirm is newer than any lease that came before it, unless the registry has been rolled back.
pub fn check_lease(leased_epoch: u64, confirmed_epoch: u64) -> Result<(), Error> {
    if confirmed_epoch < leased_epoch {
        let why = "the registry is behind this client's lease; try another node";
        return Err(Error::new(Code::Unavailable, why));
    }
    Ok(())
}
