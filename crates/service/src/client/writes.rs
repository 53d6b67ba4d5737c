//! Writes: judged here before their value is read, and for good by the sequencer, in the log's order.

use std::{pin::Pin, sync::atomic::Ordering::Relaxed};

use kedge_core::{
    audit::Verb,
    error::{Code, Error},
    format::Format,
    named::KeyChange,
    trace::Phase,
    write::{Action, Birth, Outcome, Write, WriteId},
};

use super::{Client, Order};
use crate::{
    account::Rate, call::Call, mailbox::Forward, shares::Held, ticket::Need, trace, turns::Step,
};

/// A part of a request that is still in the socket. It is read only when this is awaited.
pub type Unread<'a, T> = Pin<Box<dyn Future<Output = Result<T, Error>> + Send + 'a>>;

/// A write that has not been sent on.
pub struct Writing<'a> {
    pub write: Write,
    /// A plain client's. It takes the place of the write's action, which has no values until then.
    pub body: Option<Unread<'a, Action>>,
    /// The library's, under which it repeats the write. A plain client has none.
    pub id: Option<WriteId>,
    /// A plain client's, if it tells one.
    pub birth: Option<Birth>,
    /// The write's memory, which stays taken until its outcome even if the client leaves.
    pub held: Held,
}

impl Client {
    pub(super) async fn write(
        &self,
        unsent: &mut Option<Box<Writing<'_>>>,
        call: Call,
    ) -> Result<Outcome, Error> {
        let Writing {
            write, body, id, ..
        } = &mut **unsent.as_mut().expect("it is sent once");
        if body.is_none() {
            write.check()?;
        }
        self.check_branch(call)?;
        let allow = || self.allow_write(write);
        // † Confirmed before the value is read, so that it never enters a revoked node.
        let mut floor = match self.stamped_floor(call) {
            // A confirm may bring the role that allows it.
            Some(floor) if allow().is_ok() => floor,
            _ => self.floor(call).await?,
        };
        allow()?;
        (self.payer().account).spend(Rate::Writes, 1, Step::current().began)?;
        if let Some(body) = body.take() {
            trace::enter(Phase::Body);
            write.action = body.await?;
            trace::enter(Phase::Work);
        }
        if let Action::Batch(parts) = &write.action {
            // Its names may have come only now.
            if self.allow_write(write).is_err() {
                floor = self.floor(call).await?;
                self.allow_write(write)?;
            }
            (self.payer().account).owe(Rate::Writes, parts.len().saturating_sub(1));
        }
        if id.is_none() {
            self.check_plain(write, call)?;
        }
        let clock_ms = id.map_or(call.clock_ms(), |id| id.clock_ms());
        self.gate().check_date(clock_ms)?;
        let generated = match write.action {
            Action::Key(change) => Box::pin(self.generate(&write.name, change, call)).await?,
            Action::LabelKey {
                creates: Some(kind),
                ..
            } => Box::pin(self.generate(&write.name, KeyChange::Create(kind), call)).await?,
            Action::ImportKey(ref import) => Box::pin(self.check_import(import, call))
                .await
                .map(|()| None)?,
            _ => None,
        };

        let Writing {
            write,
            id,
            birth,
            held,
            ..
        } = *unsent.take().expect("it is sent once");
        let attempt_ms = call.stamp.map(|seconds| 1000 * u64::from(seconds));
        // † Born only now, one that the network has held would seem to be later than its repeat.
        let is_marked = id.is_none() && self.birth_height().is_some();
        let (told, intent) = (
            birth.filter(|_| is_marked),
            is_marked.then(|| write.intent()).flatten(),
        );
        let id = id.or(told.map(|Birth { height, series }| WriteId {
            may_be_repeated: true,
            call: intent,
            series,
            ..WriteId::new(height, clock_ms, &mut rand::rng()).attempted_at(attempt_ms)
        }));
        let mut write = self.gate().take_write(write)?;
        if let Some(generated) = generated {
            write.bring(generated);
        }
        write.clock_ms = clock_ms;
        (write.attempt_ms, write.call) = (attempt_ms, intent);
        let caller = self.caller.clone();
        let forward = Forward {
            write,
            caller,
            floor,
            id,
            held,
            request_id: trace::request_id(),
        };
        self.lane.rounds.write(forward, call.deadline()).await
    }

    /// For a plain client's next write. Before format 8 there is none, since a far one could starve.
    pub fn birth_height(&self) -> Option<u64> {
        let gate = self.gate();
        let format = gate.standing().view.as_ref()?.format;
        (format >= Format::V8).then(|| gate.counters.applied_height.load(Relaxed))
    }

    fn allow_write(&self, write: &Write) -> Result<(), Error> {
        let allow = |right, name| self.gate().allow(&self.caller, right, name).map(drop);
        Verb::each(write).try_for_each(|(verb, name)| allow(verb.right(), name))
    }

    /// The epoch of a plain client's lease.
    fn stamped_floor(&self, mut call: Call) -> Option<u64> {
        // A node that is cut off refuses at once, so that the client can go elsewhere without doubt.
        call.lease = self
            .stamped(call)
            .filter(|_| !self.gate().is_cut_off())?
            .epoch;
        self.check_branch(call).ok()?;
        // It counts as a leased key, which bounds what a frozen node takes from a client whose stamps stand still.
        self.payer()
            .account
            .spend_share(self.gate().budget())
            .then_some(())?;
        self.allowed(call.lease, 1, self.unix_ms()).ok()??;
        Some(call.lease)
    }

    /// The lease's epoch, or without one a confirmed epoch.
    async fn floor(&self, call: Call) -> Result<u64, Error> {
        if (1..=self.gate().standing().epoch()).contains(&call.lease) {
            return Ok(call.lease);
        }
        let ticket = self.confirm_stamped(Need::View, 1, call);
        let epoch = ticket.permit().await?.epoch;
        call.check_lease(epoch).map(|()| epoch)
    }

    fn check_plain(&self, write: &Write, call: Call) -> Result<(), Error> {
        // † A plain write gets its id only now, and its key may have been erased while it waited.
        if write.idempotency_key.is_some() && self.may_have_been_held() {
            self.order(Order::Close);
            let why = "this connection was silent for minutes, so the write may be a stale repeat; send it again on a new one";
            return Err(Error::new(Code::OutcomeUnknown, why));
        }
        if call.clock_ms().is_none() && write.action == Action::Key(KeyChange::Confirm) {
            let why = "send a `Date` header: the servers' clocks alone end no key's wait";
            return Err(Error::new(Code::Invalid, why));
        }
        Ok(())
    }
}
