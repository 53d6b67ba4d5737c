//! Reads: after a confirm, from the cache on this thread or else from the disk on another.

use std::{
    borrow::Borrow as _,
    ops::ControlFlow::{self, Break, Continue},
    sync::atomic::Ordering::Relaxed,
};

use bytes::Bytes;
use kedge_audit::Event;
use kedge_core::{
    error::{Code, Error, Reason},
    format::Format,
    frames::{Listed, Page, Which},
    limits,
    policy::{Caller, Right},
    query::{Found, Query},
    trace::Phase,
};
use kedge_node::{Lent, Lookup, Permit};

use super::{
    Answer, Client, Unread,
    loans::{Source, misfit},
};
use crate::{
    account::Rate,
    aside,
    call::Call,
    shares::{Held, overloaded},
    ticket::{Need, Ticket},
    trace, turns,
};

/// So many names in a page count as one read.
const NAMES_A_READ: usize = 100;
/// A page ends with the part that passes this, so it is about as large as 1,000 of the longest names.
const LONG_PAGE_BYTES: usize = 512 << 10;
const ENTRY_BYTES: usize = 10;
/// What a name in a page takes in memory and as JSON, besides its own bytes.
const LISTED_BYTES: usize = 96;
/// The weight of the largest page of secrets, or of a history.
const LARGEST_FOUND_BYTES: usize =
    limits::MAX_ANSWER_BYTES + limits::MAX_PAGE * (1024 + limits::MAX_NAME_BYTES);

impl Client {
    pub(super) async fn get(
        &self,
        name: &str,
        which: Which,
        call: Call,
        ticket: Option<&Ticket>,
    ) -> Result<(u64, Bytes), Error> {
        limits::check_name(name)?;
        let lookup = || Lookup::Get {
            name: name.into(),
            which,
        };
        let get =
            move |name: &str, permit: &Permit, caller: &Caller| permit.get(caller, name, which);
        let found = match self.source(1, lookup, call, ticket).await? {
            Source::Own(ticket) => self.read(&ticket, name, get, |it| it.1.len(), call).await,
            Source::Peer(loan) => loan.into_result().and_then(|lent| match lent {
                Lent::Secret { version, value } => Ok((version, value)),
                _ => Err(misfit()),
            }),
        };
        let version = found.as_ref().map(|(version, _)| *version);
        self.record_get(name, version.map_err(|error| error.code));
        found
    }

    pub(super) async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: u32,
        call: Call,
    ) -> Result<(Page, Held), Error> {
        limits::check_name_part(prefix)?;
        limits::check_name_part(after.unwrap_or_default())?;
        let limit = limit as usize;
        limits::check_page_limit(limit)?;
        let reads = |names: usize| names.min(limits::MAX_PAGE).div_ceil(NAMES_A_READ);
        let lookup = || Lookup::List {
            prefix: prefix.into(),
            after: after.map(String::from),
            limit: limit as u32,
        };
        let source = self.source(reads(limit), lookup, call, None).await?;
        let (mut secrets, mut bytes, mut version) = (Vec::new(), 0, None);
        let mut next = after.map(String::from);
        turns::pause().await;
        // All of it at once: pages that took memory as they grew would each run out before their end.
        let names = limit * limits::MAX_NAME_BYTES;
        let names = names.min(LONG_PAGE_BYTES + limits::MAX_PAGE * limits::MAX_NAME_BYTES);
        let held = self.hold(names + limit * LISTED_BYTES)?;
        let ticket = match source {
            Source::Own(ticket) => ticket,
            Source::Peer(loan) => {
                let Lent::Page(page) = loan.into_result()? else {
                    return Err(misfit());
                };
                self.owe_reads((page.secrets.len() / NAMES_A_READ).saturating_sub(reads(limit)));
                self.record(Event::List { prefix });
                return Ok((page, held));
            }
        };
        loop {
            let permit = ticket.permit().await?.dated(call.clock_ms());
            let room = limit - secrets.len();
            let part = room.min(limits::MAX_PAGE);
            let part = permit.list(&self.caller, prefix, next.as_deref(), part);
            let part = once_marked(&permit, part).await?;
            let version = *version.get_or_insert(part.version);
            // A page is of one moment, so it ends before a part that may show a later change.
            if part.version != version && !self.is_unchanged(prefix, version, part.version) {
                self.record(Event::List { prefix });
                return Ok((
                    Page {
                        secrets,
                        next,
                        version,
                    },
                    held,
                ));
            }
            let parts_bytes = part
                .secrets
                .iter()
                .map(|(name, _)| name.len() + ENTRY_BYTES);
            bytes += parts_bytes.sum::<usize>();
            let listed = |(name, version)| Listed { name, version };
            secrets.extend(part.secrets.into_iter().map(listed));
            next = part.next;
            let is_full = secrets.len() == limit || bytes > LONG_PAGE_BYTES;
            // A part that is not full has passed as many hidden names as one turn allows.
            let is_short = limit - secrets.len() + limits::MAX_PAGE > room;
            let charge = || self.spend_reads(reads(limit - secrets.len()));
            if next.is_none() || is_full || is_short || charge().is_err() {
                self.record(Event::List { prefix });
                let page = Page {
                    secrets,
                    next,
                    version,
                };
                return Ok((page, held));
            }
            turns::pause().await;
        }
    }

    /// Whether this node knows that nothing under the prefix changed between these versions.
    fn is_unchanged(&self, prefix: &str, from: u64, to: u64) -> bool {
        let service = &self.lane.service;
        let place = service.gate.allow(&self.caller, Right::List, prefix);
        let since = place.and_then(|it| service.history.since(it.app, it.name, from));
        since.is_ok_and(|it| it.changes.is_empty() && it.through >= to)
    }

    /// `height` is a head that was confirmed for this request already, or 0.
    pub(super) async fn ask(
        &self,
        query: &Query,
        height: u64,
        call: Call,
        ticket: Option<&Ticket>,
    ) -> Result<Answer, Error> {
        let found = self.find(query, height, call, ticket).await?;
        let held = self.hold_unsent(found.weight() * 7 / 3);
        Ok(Answer::Found(Box::new((
            found,
            held.ok_or_else(overloaded)?,
        ))))
    }

    pub(super) async fn find(
        &self,
        query: &Query,
        height: u64,
        call: Call,
        ticket: Option<&Ticket>,
    ) -> Result<Found, Error> {
        query.check()?;
        Ok(match query {
            Query::Use(uses) => Found::Used(self.use_keys(uses, height, call, ticket).await?),
            Query::Timeline(period) => Found::Timeline(self.timeline(period, call).await?),
            _ => self.query(query, 1, call, ticket).await?,
        })
    }

    /// It counts as so many `reads` in the app's rate.
    pub(super) async fn query(
        &self,
        query: &Query,
        reads: usize,
        call: Call,
        ticket: Option<&Ticket>,
    ) -> Result<Found, Error> {
        let source = self
            .source(reads, || Lookup::Query(query.clone()), call, ticket)
            .await?;
        turns::pause().await;
        // Its size is not known yet, and no time is spent on an answer that may have no room.
        drop(self.hold(LARGEST_FOUND_BYTES)?);
        let mut found = match source {
            Source::Own(ticket) if let Query::Batched(asked, after) = query => {
                Box::pin(self.batched(&ticket, asked, *after, call)).await
            }
            Source::Own(ticket) if let Query::Changed(asked, span) = query => {
                Box::pin(self.changed(&ticket, asked, *span, call)).await
            }
            Source::Own(ticket) => self.query_store(&ticket, query, call).await,
            Source::Peer(loan) => loan.into_result().and_then(|lent| match lent {
                Lent::Found(found) if found.answers(query) => Ok(found),
                _ => Err(misfit()),
            }),
        };
        if let Ok(Found::History(Some(history))) = &mut found
            && self.format < Format::V7
        {
            // A client of 0.6.0 could not read the answer.
            history.kept = 0;
        }
        if let Ok(Found::Secrets(page)) = &found {
            // Only now is their number known. An app that it puts over its rate waits for its next read.
            let rest = (page.secrets.len() + page.missing.len()).saturating_sub(1);
            self.owe_reads(rest);
        }
        match (query, &found) {
            (Query::History { name, .. }, Ok(Found::History(Some(history)))) => {
                let given = history.revisions.iter().filter(|it| it.value.is_some());
                given.for_each(|it| self.record_get(name, Ok(it.version)));
                if history.revisions.iter().all(|it| it.value.is_none()) {
                    self.record(Event::List { prefix: name });
                }
            }
            (Query::History { name, .. }, other) => {
                let error = other.as_ref().err();
                self.record_get(name, Err(error.map_or(Code::NotFound, |it| it.code)));
            }
            (
                Query::Secrets(selection)
                | Query::Batched(selection, _)
                | Query::Changed(selection, _),
                Ok(Found::Secrets(page)),
            ) => {
                (selection.prefixes.iter()).for_each(|prefix| self.record(Event::List { prefix }));
                (page.secrets.iter()).for_each(|it| self.record_get(&it.name, Ok(it.version)));
                (page.missing.iter()).for_each(|name| self.record_get(name, Err(Code::NotFound)));
            }
            (Query::Names { prefix, .. } | Query::Binned { prefix, .. }, Ok(_)) => {
                self.record(Event::List { prefix })
            }
            _ => {}
        }
        found
    }

    /// The ticket has its permit.
    pub(super) async fn query_store(
        &self,
        ticket: &Ticket,
        query: &Query,
        call: Call,
    ) -> Result<Found, Error> {
        let ask = |query: &Query, permit: &Permit, caller: &Caller| permit.query(caller, query);
        self.read(ticket, query, ask, Found::weight, call).await
    }

    /// One confirm for so many reads that have all arrived. `None` if they had better go one by one, to a peer or to their refusals.
    pub async fn confirm_reads(&self, count: usize, call: Call) -> Option<Ticket> {
        let has_rate = (self.app.account).spend(Rate::Reads, 0, turns::Step::current().began);
        if has_rate.is_err() || self.gate().is_behind() {
            return None;
        }
        let ticket = self.lane.rounds.confirm_for(Need::Head, count, call);
        // Each read meets the failure for itself.
        _ = ticket.permit_by(call.deadline()).await;
        Some(ticket)
    }

    /// The ticket that it returns has its permit.
    pub(super) fn confirm_read(
        &self,
        reads: usize,
        call: Call,
    ) -> impl Future<Output = Result<Ticket, Error>> {
        self.confirm_charged(Need::Head, reads, call, None)
    }

    pub(super) async fn confirm_charged(
        &self,
        need: Need,
        reads: usize,
        call: Call,
        ticket: Option<&Ticket>,
    ) -> Result<Ticket, Error> {
        self.spend_reads(reads)?;
        let ticket = ticket.map_or_else(
            || self.lane.rounds.confirm_for(need, 1, call),
            Ticket::clone,
        );
        call.check_lease(ticket.permit_by(call.deadline()).await?.epoch)?;
        Ok(ticket)
    }

    /// The ticket has its permit.
    pub(super) fn read<A: ToOwned<Owned: Send + 'static> + ?Sized, T: Send + 'static>(
        &self,
        ticket: &Ticket,
        asked: &A,
        read: impl Fn(&A, &Permit, &Caller) -> Result<T, Error> + Send + 'static,
        bytes: fn(&T) -> usize,
        call: Call,
    ) -> impl Future<Output = Result<T, Error>> {
        let begun = self.begin_read(ticket.granted(), asked, read, bytes, call);
        async move {
            match begun {
                Break(found) => found,
                Continue(rest) => rest.await,
            }
        }
    }

    /// Nearly every read ends here. The rest of any other is boxed, so that those which wait for a confirm are small.
    fn begin_read<A: ToOwned<Owned: Send + 'static> + ?Sized, T: Send + 'static>(
        &self,
        permit: &Permit,
        asked: &A,
        read: impl Fn(&A, &Permit, &Caller) -> Result<T, Error> + Send + 'static,
        bytes: fn(&T) -> usize,
        call: Call,
    ) -> ControlFlow<Result<T, Error>, Unread<'_, T>> {
        // † No client thread waits for the disk.
        let quick = permit.dated(call.clock_ms()).cached_only();
        match read(asked, &quick, &self.caller) {
            Err(error) if error.reason == Some(Reason::NotCached) => {}
            found if quick.is_marked() => return Break(found),
            found => return Continue(Box::pin(async move { once_marked(&quick, found).await })),
        }
        trace::enter(Phase::Disk);
        self.lane.meters.cold_reads.fetch_add(1, Relaxed);
        let (asked, caller) = (asked.to_owned(), self.caller.clone());
        let (permit, memory) = (permit.dated(call.clock_ms()), self.app.memory.clone());
        let from_disk = move || {
            let found = read(asked.borrow(), &permit, &caller);
            // Until the client's connection takes it, which may be stuck.
            let held = memory.hold(found.as_ref().map_or(0, bytes));
            Ok((found, permit, held.ok_or_else(overloaded)?))
        };
        let service = &self.lane.service;
        let places = [&self.app.account.disk, &service.disk];
        Continue(Box::pin(async move {
            let done = aside::run(&*service.host, places, call.deadline(), from_disk);
            let (found, permit, _held) = done.await?;
            once_marked(&permit, found).await
        }))
    }

    /// An overloaded read is only counted, and `denials` records a forbidden one.
    fn record_get(&self, name: &str, version: Result<u64, Code>) {
        if !matches!(version, Err(Code::Overloaded | Code::Forbidden)) {
            self.record(Event::Get { name, version });
        }
    }
}

/// † Nothing is shown before this node's disk marks it as anchored, or a rollback could undo it unnoticed.
async fn once_marked<T>(permit: &Permit, found: Result<T, Error>) -> Result<T, Error> {
    trace::enter(Phase::Disk);
    permit.marked().await.and(found)
}
