//! Writes: judged here before their value is read, and for good by the sequencer, in the log's order.

use kedge_audit::Event;
use kedge_core::{
    audit::Verb,
    error::{Code, Error},
    named::KeyChange,
    query::{Found, Query, Values},
    revise::copied_from,
    write::{Action, Outcome, Write, WriteId},
};

use super::{Client, Order};
use crate::{account::Rate, call::Call, mailbox::Forward, shares::Held, ticket::Need, turns::Step};

/// Leave to send one write on.
pub struct Writing<'a> {
    client: &'a Client,
    call: Call,
    /// The lease's epoch, or without one a confirmed epoch.
    floor: u64,
}

pub enum Writer {
    /// Repeats a write under the same id.
    Library(WriteId),
    /// May tell the time by its own clock.
    Plain { clock_ms: Option<u64> },
}

impl Client {
    pub async fn begin_write(
        &self,
        verb: Verb,
        name: &str,
        call: Call,
    ) -> Result<Writing<'_>, Error> {
        let floor = match (1..=self.gate().standing().epoch()).contains(&call.lease) {
            true => call.lease,
            false => {
                let ticket = self.lane.rounds.confirm_for(Need::View, 1, call);
                ticket.permit().await?.epoch
            }
        };
        call.check_lease(floor)?;
        let refused = |error: &Error| self.record(Event::of_write(verb, name, Err(error.code)));
        (self.gate().allow(&self.caller, verb.right(), name)).inspect_err(refused)?;
        if let (Verb::Put, Some((name, _))) = (verb, copied_from(name)) {
            (Box::pin(self.spare_history(name, call)).await).inspect_err(refused)?;
        }
        (self.app.account).spend(Rate::Writes, 1, Step::current().began)?;
        Ok(Writing {
            client: self,
            call,
            floor,
        })
    }

    /// To delete softly, an agent of release 0.1.0 copies two values and then erases the secret. It
    /// stops if a copy is refused.
    async fn spare_history(&self, name: &str, call: Call) -> Result<(), Error> {
        let (name, values) = (name.into(), Values::None);
        match self.query(&Query::History { name, values }, call).await {
            Ok(Found::History(Some(it))) if it.settings.is_some() || it.revisions.len() > 2 => {
                let why = "an agent of release 0.1.0 would erase this secret's history; upgrade the agent";
                Err(Error::new(Code::Invalid, why))
            }
            // A client that may not read the secret may not delete it either.
            Err(error) if error.code != Code::Forbidden => Err(error),
            _ => Ok(()),
        }
    }
}

impl Writing<'_> {
    /// `held` is the write's memory, which stays taken until its outcome even if the client leaves.
    pub async fn finish(self, write: Write, writer: Writer, held: Held) -> Result<Outcome, Error> {
        let Client { caller, lane, .. } = self.client;

        // † A plain write gets its id only now, and its key may have been erased while it waited.
        let is_plain = matches!(writer, Writer::Plain { .. });
        if is_plain && write.idempotency_key.is_some() && self.client.may_have_been_held() {
            self.client.order(Order::Close);
            let why = "this connection was silent for minutes, so the write may be a stale repeat; send it again on a new one";
            return Err(Error::new(Code::OutcomeUnknown, why));
        }
        if matches!(writer, Writer::Plain { clock_ms: None })
            && write.action == Action::Key(KeyChange::Confirm)
        {
            let why = "send a `Date` header: the servers' clocks alone end no key's wait";
            return Err(Error::new(Code::Invalid, why));
        }
        let mut write = self.client.gate().take_write(write)?;
        let id;
        (id, write.clock_ms) = match writer {
            Writer::Library(id) => (Some(id), None),
            Writer::Plain { clock_ms } => (None, clock_ms),
        };
        let clock_ms = id.map_or(write.clock_ms, |id| id.clock_ms());
        self.client.gate().check_date(clock_ms)?;
        let forward = Forward {
            write,
            caller: caller.clone(),
            floor: self.floor,
            id,
            held,
        };
        lane.rounds.write(forward, self.call.deadline()).await
    }
}
