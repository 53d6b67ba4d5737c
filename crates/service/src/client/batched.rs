//! The last steps of a read that took several pages: what has been written since its first.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    error::{Code, Error},
    frames::{Change, Which},
    limits::{MAX_ANSWER_BYTES, MAX_NAME_BYTES, MAX_PAGE},
    policy::{Caller, Right},
    query::{Found, Named, Query, Secrets, Selection},
};
use kedge_node::Permit;
use tokio::time::{Instant, sleep};

use super::{
    Client,
    reads::{Unshown, ask},
};
use crate::{call::Call, ticket::Ticket, turns};

/// Each reads only what has changed since the one before.
const PASSES: usize = 32;
/// The history hears of a block just after the store.
const HISTORY_LAG: Duration = Duration::from_millis(1);
/// What a name takes in an answer besides its own bytes, at most.
const LENGTH_BYTES: usize = 2;
/// Each is charged and audited as a read.
const MOST_MISSING: usize = 20 * MAX_PAGE;

/// The last change of each name.
type Changes = BTreeMap<String, Last>;

#[derive(Clone, Copy)]
struct Last {
    version: u64,
    deleted: bool,
}

impl Client {
    /// All under one confirm: during a second, more batches would come.
    pub(super) async fn batched(
        &self,
        (ticket, unshown): (&Ticket, &mut Unshown),
        selection: &Selection,
        after: u64,
        call: Call,
    ) -> Result<Found, Error> {
        self.owe_reads(selection.names.len() + selection.prefixes.len());
        let (mut all, mut read_at) = (Secrets::default(), BTreeMap::new());
        for _ in 0..PASSES {
            let (names, _) = self
                .outdated(selection, (after, u64::MAX), &read_at)
                .await?;
            let page = self.page_of((ticket, unshown), &names, call).await?;
            let is_whole = page.next.is_none();
            all.version = page.version;
            read_at.extend(names.into_iter().map(|name| (name, page.version)));
            all.lay_over(page);
            if !is_whole || !fits(&all) {
                return Err(unsettled());
            }
            self.await_history(all.version, call.deadline()).await?;
            let (missed, deleted) = self
                .outdated(selection, (after, all.version), &read_at)
                .await?;
            // † A batch that came since the names were gathered could be in this page in part.
            if missed.is_empty() {
                // † A batch's delete leaves no trace if the secret went just before, and an earlier page may still show that.
                if !read_at.is_empty() {
                    let missing = deleted.ok_or_else(unsettled)?;
                    all.lay_over(Secrets {
                        missing,
                        ..Secrets::default()
                    });
                }
                return fits(&all)
                    .then_some(Found::Secrets(all))
                    .ok_or_else(unsettled);
            }
        }
        Err(outrun())
    }

    /// Answers [`Query::Changed`]. Its pages do not depend on later writes, as long as those leave the older values.
    pub(super) async fn changed(
        &self,
        (ticket, unshown): (&Ticket, &mut Unshown),
        selection: &Selection,
        (after, last): (u64, u64),
        call: Call,
    ) -> Result<Found, Error> {
        self.owe_reads(selection.names.len() + selection.prefixes.len());
        let newest = self.page_of((ticket, unshown), &[], call).await?.version;
        if !(after..=newest).contains(&last) {
            return Err(unsettled());
        }
        self.await_history(last, call.deadline()).await?;
        let (mut changes, mut has_more) = (Changes::new(), false);
        self.scan(selection, (after, last), |all, _| {
            note(&mut changes, all);
            while changes.len() > MAX_PAGE {
                has_more = changes.pop_last().is_some();
            }
            Ok(())
        })
        .await?;

        let mut page = Secrets {
            version: last,
            ..Secrets::default()
        };
        let (mut bytes, mut end) = (0, None);
        for (name, Last { version, deleted }) in changes {
            turns::pause().await;
            let get = move |name: &str, permit: &Permit, caller: &Caller| {
                permit.get(caller, name, Which::Version(version))
            };
            let found = match deleted {
                true => None,
                false => match self
                    .read_part((ticket, unshown), &*name, get, |it| it.1.len(), call)
                    .await
                {
                    Ok((version, value)) => Some(Named {
                        name: name.clone(),
                        version,
                        value,
                    }),
                    Err(error) if error.code == Code::NotFound => {
                        let mut later = self
                            .page_of((ticket, unshown), std::slice::from_ref(&name), call)
                            .await?;
                        // † The client must learn that its pages are not all of one moment.
                        page.version = page.version.max(later.version);
                        later.secrets.pop()
                    }
                    Err(error) => return Err(error),
                },
            };
            bytes += found.as_ref().map_or(0, |it| it.value.len());
            if bytes > MAX_ANSWER_BYTES {
                has_more = true;
                break;
            }
            match found {
                Some(found) => page.secrets.push(found),
                None => page.missing.push(name.clone()),
            }
            end = Some(name);
        }
        page.next = end.filter(|_| has_more);
        Ok(Found::Secrets(page))
    }

    async fn page_of(
        &self,
        answer: (&Ticket, &mut Unshown),
        names: &[String],
        call: Call,
    ) -> Result<Secrets, Error> {
        let asked = Query::Secrets(Selection::names(names));
        match self
            .read_part(answer, &asked, ask, Found::weight, call)
            .await?
        {
            Found::Secrets(page) => Ok(page),
            _ => unreachable!("the store matches answers to queries"),
        }
    }

    pub(super) async fn await_history(&self, version: u64, until: Instant) -> Result<(), Error> {
        while Instant::now() < until {
            if self.lane.service.history.through() >= version {
                return Ok(());
            }
            sleep(HISTORY_LAG).await;
        }
        Err(outrun())
    }

    /// The names that batches in this span of versions have changed since they were read, and those that any
    /// write has deleted since then, unless they are too many.
    async fn outdated(
        &self,
        selection: &Selection,
        span: (u64, u64),
        read_at: &BTreeMap<String, u64>,
    ) -> Result<(Vec<String>, Option<Vec<String>>), Error> {
        let (mut batched, mut deleted) = (Changes::new(), Some(Changes::new()));
        self.scan(selection, span, |mut all, mut of_batches| {
            let is_unread = |it: &Change| Some(&it.version) > read_at.get(&it.name);
            all.retain(|it| it.deleted && is_unread(it));
            of_batches.retain(is_unread);
            note(&mut batched, of_batches);
            deleted
                .iter_mut()
                .for_each(|it| note(it, std::mem::take(&mut all)));
            deleted.take_if(|it| it.len() > MOST_MISSING);
            (batched.len() <= MAX_PAGE)
                .then_some(())
                .ok_or_else(unsettled)
        })
        .await?;
        let names = |it: Changes| it.into_keys().collect();
        Ok((names(batched), deleted.map(names)))
    }

    /// Gives the selection's changes in this span of versions, a part at a time: all of them, and those of batches.
    async fn scan(
        &self,
        selection: &Selection,
        (after, last): (u64, u64),
        mut take: impl FnMut(Vec<Change>, Vec<Change>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (gate, history) = (self.gate(), &self.lane.service.history);
        let names = selection.names.iter().map(|it| (Right::Read, it));
        for (right, name) in names.chain(selection.prefixes.iter().map(|it| (Right::List, it))) {
            let shown = |mut changes: Vec<Change>| {
                gate.show_changes(&self.caller, right, name, &mut changes)?;
                changes.retain(|it| right == Right::List || it.name == *name);
                changes.retain(|it| Some(&it.name) > selection.after.as_ref());
                Ok::<_, Error>(changes)
            };
            let (mut from, mut has_more) = (after, true);
            while has_more {
                turns::pause().await;
                let place = gate.allow(&self.caller, right, name)?;
                let part = history.between(place.app, place.name, from, last);
                let part = part.map_err(|_| unsettled())?;
                let of_batches = history.batched(place.app, place.name, from, part.through);
                (from, has_more) = (part.through, part.more);
                take(
                    shown(part.changes)?,
                    shown(of_batches.ok_or_else(unsettled)?)?,
                )?;
            }
        }
        Ok(())
    }
}

/// Overlapping prefixes give a name's changes again.
fn note(all: &mut Changes, changes: Vec<Change>) {
    for Change {
        name,
        version,
        deleted,
    } in changes
    {
        if all.get(&name).is_none_or(|it| it.version < version) {
            all.insert(name, Last { version, deleted });
        }
    }
}

/// Whether it is no longer than the longest page.
fn fits(page: &Secrets) -> bool {
    let names = page.secrets.iter().map(|it| &it.name).chain(&page.missing);
    page.secrets.len() <= MAX_PAGE
        && page.secrets.iter().map(|it| it.value.len()).sum::<usize>() <= MAX_ANSWER_BYTES
        && names.map(|it| it.len() + LENGTH_BYTES).sum::<usize>()
            <= MAX_PAGE * (MAX_NAME_BYTES + LENGTH_BYTES)
}

fn unsettled() -> Error {
    let why = "this node can't give all that batches have written since the first page; read again, or read fewer secrets";
    Error::new(Code::TooOld, why)
}

fn outrun() -> Error {
    let why = "this node can't keep up with the batches that are being written; try another";
    Error::new(Code::Unavailable, why)
}
