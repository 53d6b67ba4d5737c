//! Reads that go through a peer, since this node's state is behind or not whole: the borrower's side and the lender's.
//!
//! The borrower confirms, judges the caller, charges its rate and keeps the audit record, as for any read.
//! The lender answers a *guest*: a client that is confirmed, judged and given its app's share, but not charged or audited again.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use kedge_core::{
    error::{Code, Error},
    ids::IncarnationId,
    policy::Caller,
    query::Query,
    status::Refusal,
    trace::Phase,
};
use kedge_node::{Borrowed, Lent, Loan, Lookup, Wanted};
use tokio::time::timeout_at;

use super::{Client, view_for};
use crate::{
    account::Rate,
    call::Call,
    lane::Lane,
    shares::overloaded,
    ticket::{Need, Ticket},
    trace,
    turns::Step,
};

/// Of an app's places for loans, for a read whose answer may be a megabyte.
const PLACES_A_PAGE: u32 = 64;

/// Where a confirmed read gets its answer.
pub(super) enum Source {
    /// From this node's state, with this ticket's permit.
    Own(Ticket),
    Peer(Box<Loan>),
}

impl Client {
    /// Charges and confirms a read, and has a peer answer it if this node is behind.
    pub(super) async fn source(
        &self,
        reads: usize,
        lookup: impl FnOnce() -> Lookup,
        call: Call,
        ticket: Option<&Ticket>,
    ) -> Result<Source, Error> {
        match ticket.is_none() && self.gate().is_behind() {
            true => Box::pin(self.borrow(reads, lookup(), call)).await,
            false => self
                .confirm_charged(Need::Head, reads, call, ticket)
                .await
                .map(Source::Own),
        }
    }

    pub(super) fn spend_reads(&self, reads: usize) -> Result<(), Error> {
        match self.is_guest || reads == 0 {
            true => Ok(()),
            false => (self.payer().account).spend(Rate::Reads, reads, Step::current().began),
        }
    }

    pub(super) fn owe_reads(&self, reads: usize) {
        if !self.is_guest && reads > 0 {
            self.payer().account.owe(Rate::Reads, reads);
        }
    }

    async fn borrow(&self, reads: usize, lookup: Lookup, call: Call) -> Result<Source, Error> {
        // Confirmed first, so that the read goes to no revoked peer.
        let ticket = self.confirm_charged(Need::View, reads, call, None).await?;
        let permit = ticket.permit().await?.clone();
        // † Some of a certificate's claims don't travel with its caller.
        self.gate().authorize_derives(&self.caller)?;
        let places = match &lookup {
            Lookup::Get { .. }
            | Lookup::Query(
                Query::Key(_) | Query::KeyState(_) | Query::KeyLabels(_) | Query::Settings,
            ) => 1,
            Lookup::Query(Query::Use(asked)) => (asked.uses.len() as u32).clamp(1, PLACES_A_PAGE),
            Lookup::List { .. } | Lookup::Query(_) => PLACES_A_PAGE,
        };
        let wanted = Wanted::Read {
            caller: self.caller.clone(),
            lookup,
            clock_ms: call.clock_ms(),
        };
        // A guest's read goes no further.
        let wanted = (!self.is_guest).then(|| Box::new(wanted));
        trace::enter(Phase::Peer);
        let borrowed = timeout_at(call.deadline(), async {
            let _places = self.app.account.loans.acquire_many(places).await;
            self.lane.rounds.borrow(permit, wanted).await
        });
        Ok(match borrowed.await.map_err(|_| overloaded())?? {
            Borrowed::Needless(permit) => Source::Own(Ticket::with(permit)),
            Borrowed::Loan(loan) => {
                self.gate().counters.reads_borrowed.fetch_add(1, Relaxed);
                Source::Peer(loan)
            }
        })
    }

    fn guest(lane: Arc<Lane>, caller: Arc<Caller>, bytes: usize) -> Option<Self> {
        // The borrower's view is no newer than this node's, so a caller that it let in is seldom barred here.
        let was_barred = view_for(&lane.service.gate, &caller).is_err();
        let app = lane.app((!was_barred).then_some(&caller.app));
        let place = app.memory.hold(super::REQUEST_BYTES + bytes)?;
        let mut guest = Self::seated(lane, caller, app, was_barred, place);
        guest.is_guest = true;
        Some(guest)
    }

    async fn look_up(&self, lookup: &Lookup, call: Call) -> Result<Lent, Error> {
        Ok(match lookup {
            Lookup::Get { name, which } => {
                let (version, value) = self.get(name, *which, call, None).await?;
                Lent::Secret { version, value }
            }
            Lookup::List {
                prefix,
                after,
                limit,
            } => Lent::Page(self.list(prefix, after.as_deref(), *limit, call).await?.0),
            Lookup::Query(query) => Lent::Found(self.find(query, 0, call, None).await?),
        })
    }
}

/// Answers a peer. Every answer with data follows a confirm that began after the question came, so a revoked peer gets none.
pub fn lend(lane: Arc<Lane>, (to, id): (IncarnationId, u64), wanted: Arc<Wanted>) {
    let service = lane.service.clone();
    let give = move |result: Result<Lent, Error>| {
        // "Not found" needs its version as much as a value does.
        let loan = match service.gate.standing().version() {
            Some(version) => Loan::new(result, version),
            None => Loan::new(Err(Refusal::CatchingUp.into()), 0),
        };
        let loan = Box::new(loan);
        (service.to_node)(kedge_node::Request::Lend { to, id, loan });
    };
    let bytes = wanted.weight();
    match Arc::unwrap_or_clone(wanted) {
        Wanted::Seeds => {
            let ticket = lane.rounds.confirm(Need::Head);
            tokio::spawn(async move {
                let seeds = ticket.permit().await.and_then(|it| it.seeds());
                give(seeds.map(Lent::Seeds));
            });
        }
        Wanted::Read {
            caller,
            lookup,
            clock_ms,
        } => {
            let Some(guest) = Client::guest(lane, caller, bytes) else {
                return give(Err(overloaded()));
            };
            let line = guest.app.line.clone();
            let answer = async move {
                give(guest.look_up(&lookup, Call::new(0).dated(clock_ms)).await);
            };
            line.spawn(answer).detach();
        }
    }
}

/// Only a broken peer answers with another kind than was asked for.
pub(super) fn misfit() -> Error {
    let why = "a peer's answer does not fit the request; try another node";
    Error::new(Code::Unavailable, why)
}
