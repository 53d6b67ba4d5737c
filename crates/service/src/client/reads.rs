//! Reads: after a confirm, from the cache on this thread or else from the disk on another.

use std::{
    borrow::Borrow as _,
    ops::ControlFlow::{self, Break, Continue},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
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
use tokio::time::Instant;

use super::{
    Answer, Client, Unread,
    loans::{Source, misfit},
};
use crate::{
    account::Rate,
    aside,
    call::{Call, in_time},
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
/// How long a page waits to learn whether a later block has touched it.
const HISTORY_PATIENCE: Duration = Duration::from_millis(50);

/// The permits of one answer's reads. It awaits their marks together at its end, since under steady writes each
/// read would find a newer block to wait for.
#[derive(Default)]
pub(super) struct Unshown(Vec<Permit>);

/// What was read, the permit that says when it may be shown, and the memory of a read from the disk.
type Taken<T> = (Result<T, Error>, Permit, Option<Held>);

impl Unshown {
    fn add(&mut self, permit: Permit) {
        // † Any of an answer's reads may be the one that has seen an unmarked block.
        if !permit.is_marked() {
            self.0.push(permit);
        }
    }

    pub async fn once_marked<T>(self, found: Result<T, Error>, call: Call) -> Result<T, Error> {
        for permit in &self.0 {
            marked(permit, call).await?;
        }
        found
    }
}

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
        let lookup = || Lookup::List {
            prefix: prefix.into(),
            after: after.map(String::from),
            limit: limit as u32,
        };
        let source = self.source(reads(limit), lookup, call, None).await?;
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
        let mut unshown = Unshown::default();
        let page = self.list_parts(&ticket, (prefix, after, limit), &mut unshown, call);
        let page = page.await;
        let page = unshown.once_marked(page, call).await?;
        self.record(Event::List { prefix });
        Ok((page, held))
    }

    async fn list_parts(
        &self,
        ticket: &Ticket,
        (prefix, after, limit): (&str, Option<&str>, usize),
        unshown: &mut Unshown,
        call: Call,
    ) -> Result<Page, Error> {
        let (mut secrets, mut bytes, mut first) = (Vec::new(), 0, None);
        let mut next = after.map(String::from);
        let version = loop {
            let permit = ticket.permit().await?.dated(call.clock_ms());
            let room = limit - secrets.len();
            let part = room.min(limits::MAX_PAGE);
            let part = permit.list(&self.caller, prefix, next.as_deref(), part);
            unshown.add(permit);
            let part = part?;
            let version = *first.get_or_insert(part.version);
            // A page is of one moment, so it ends before a part that may show a later change.
            if part.version != version && !self.is_unchanged(prefix, version, part.version).await {
                break version;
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
                break version;
            }
            turns::pause().await;
        };
        Ok(Page {
            secrets,
            next,
            version,
        })
    }

    /// Whether this node knows that nothing under the prefix changed between these versions.
    async fn is_unchanged(&self, prefix: &str, from: u64, to: u64) -> bool {
        _ = self
            .await_history(to, Instant::now() + HISTORY_PATIENCE)
            .await;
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
        let mut unshown = Unshown::default();
        let found = match source {
            Source::Own(ticket) if let Query::Batched(asked, after) = query => {
                Box::pin(self.batched((&ticket, &mut unshown), asked, *after, call)).await
            }
            Source::Own(ticket) if let Query::Changed(asked, span) = query => {
                Box::pin(self.changed((&ticket, &mut unshown), asked, *span, call)).await
            }
            Source::Own(ticket) => self.read(&ticket, query, ask, Found::weight, call).await,
            Source::Peer(loan) => loan.into_result().and_then(|lent| match lent {
                Lent::Found(found) if found.answers(query) => Ok(found),
                _ => Err(misfit()),
            }),
        };
        let mut found = unshown.once_marked(found, call).await;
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
        // Nearly every read ends here. The rest of any other is boxed, so that those which wait for a confirm are small.
        let begun = match self.begin_read(ticket.granted(), asked, read, bytes, call) {
            Break((found, permit, _)) if permit.is_marked() => Break(found),
            begun => Continue(Box::pin(async move {
                let (found, permit, _held) = taken(begun).await?;
                marked(&permit, call).await.and(found)
            })),
        };
        async move {
            match begun {
                Break(found) => found,
                Continue(rest) => rest.await,
            }
        }
    }

    /// Like [`Self::read`], for a part of an answer, which leaves its wait for the mark to `unshown`.
    pub(super) async fn read_part<A: ToOwned<Owned: Send + 'static> + ?Sized, T: Send + 'static>(
        &self,
        (ticket, unshown): (&Ticket, &mut Unshown),
        asked: &A,
        read: impl Fn(&A, &Permit, &Caller) -> Result<T, Error> + Send + 'static,
        bytes: fn(&T) -> usize,
        call: Call,
    ) -> Result<T, Error> {
        let begun = self.begin_read(ticket.granted(), asked, read, bytes, call);
        let (found, permit, _) = taken(begun).await?;
        unshown.add(permit);
        found
    }

    fn begin_read<A: ToOwned<Owned: Send + 'static> + ?Sized, T: Send + 'static>(
        &self,
        permit: &Permit,
        asked: &A,
        read: impl Fn(&A, &Permit, &Caller) -> Result<T, Error> + Send + 'static,
        bytes: fn(&T) -> usize,
        call: Call,
    ) -> ControlFlow<Taken<T>, Unread<'_, Taken<T>>> {
        // † No client thread waits for the disk.
        let quick = permit.dated(call.clock_ms()).cached_only();
        match read(asked, &quick, &self.caller) {
            Err(error) if error.reason == Some(Reason::NotCached) => {}
            found => return Break((found, quick, None)),
        }
        trace::enter(Phase::Disk);
        self.lane.meters.cold_reads.fetch_add(1, Relaxed);
        let (asked, caller) = (asked.to_owned(), self.caller.clone());
        let (permit, memory) = (permit.dated(call.clock_ms()), self.app.memory.clone());
        let from_disk = move || {
            let found = read(asked.borrow(), &permit, &caller);
            // Until the client's connection takes it, which may be stuck.
            let held = memory.hold(found.as_ref().map_or(0, bytes));
            Ok((found, permit, Some(held.ok_or_else(overloaded)?)))
        };
        let service = &self.lane.service;
        let places = [&self.app.account.disk, &service.disk];
        let done = aside::run(&*service.host, places, call.deadline(), from_disk);
        Continue(Box::pin(done))
    }

    /// An overloaded read is only counted, and `denials` records a forbidden one.
    fn record_get(&self, name: &str, version: Result<u64, Code>) {
        if !matches!(version, Err(Code::Overloaded | Code::Forbidden)) {
            self.record(Event::Get { name, version });
        }
    }
}

pub(super) fn ask(query: &Query, permit: &Permit, caller: &Caller) -> Result<Found, Error> {
    permit.query(caller, query)
}

/// What a part of a page with so many names counts as.
fn reads(names: usize) -> usize {
    names.min(limits::MAX_PAGE).div_ceil(NAMES_A_READ)
}

async fn taken<T>(begun: ControlFlow<T, Unread<'_, T>>) -> Result<T, Error> {
    match begun {
        Break(taken) => Ok(taken),
        Continue(rest) => rest.await,
    }
}

/// † Nothing is shown before this node's disk marks it as anchored, or a rollback could undo it unnoticed.
async fn marked(permit: &Permit, call: Call) -> Result<(), Error> {
    trace::enter(Phase::Disk);
    in_time(permit.marked(), call).await
}
