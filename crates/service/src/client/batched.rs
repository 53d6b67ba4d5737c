//! The last step of a read that took several pages: the secrets that batches have written since its first.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    error::{Code, Error},
    limits::{MAX_ANSWER_BYTES, MAX_PAGE},
    policy::Right,
    query::{Found, Query, Secrets, Selection},
};
use tokio::time::{Instant, sleep};

use super::Client;
use crate::{call::Call, ticket::Ticket, turns};

/// Each reads only what has changed since the one before.
const PASSES: usize = 32;
/// The history hears of a block just after the store.
const HISTORY_LAG: Duration = Duration::from_millis(1);

/// A version for each name.
type Versions = BTreeMap<String, u64>;

impl Client {
    /// All under one confirm: during a second, more batches would come.
    pub(super) async fn batched(
        &self,
        ticket: &Ticket,
        selection: &Selection,
        after: u64,
        call: Call,
    ) -> Result<Found, Error> {
        self.owe_reads(selection.names.len() + selection.prefixes.len());
        let (mut all, mut read_at) = (Secrets::default(), Versions::new());
        for _ in 0..PASSES {
            let names = self
                .outdated(selection, (after, u64::MAX), &read_at)
                .await?;
            let asked = Query::Secrets(Selection::names(&names));
            let page = match self.query_store(ticket, &asked, call).await? {
                Found::Secrets(page) if page.next.is_none() => page,
                _ => return Err(unsettled()),
            };
            all.version = page.version;
            read_at.extend(names.into_iter().map(|name| (name, page.version)));
            all.lay_over(page);
            if all.secrets.iter().map(|it| it.value.len()).sum::<usize>() > MAX_ANSWER_BYTES
                || read_at.len() > MAX_PAGE
            {
                return Err(unsettled());
            }
            while self.lane.service.history.through() < all.version
                && Instant::now() < call.deadline()
            {
                sleep(HISTORY_LAG).await;
            }
            if Instant::now() >= call.deadline() {
                break;
            }
            let missed = self
                .outdated(selection, (after, all.version), &read_at)
                .await?;
            // † A batch that came since the names were gathered could be in this page in part.
            if missed.is_empty() {
                return Ok(Found::Secrets(all));
            }
        }
        let why = "this node can't keep up with the batches that are being written; try another";
        Err(Error::new(Code::Unavailable, why))
    }

    /// The names that batches in this span of versions have changed since they were read.
    async fn outdated(
        &self,
        selection: &Selection,
        (after, last): (u64, u64),
        read_at: &Versions,
    ) -> Result<Vec<String>, Error> {
        let (gate, history) = (self.gate(), &self.lane.service.history);
        let names = selection.names.iter().map(|it| (Right::Read, it));
        let (mut batched, mut deleted) = (Versions::new(), Versions::new());
        for (right, name) in names.chain(selection.prefixes.iter().map(|it| (Right::List, it))) {
            let (mut from, mut has_more) = (after, true);
            while has_more {
                turns::pause().await;
                let place = gate.allow(&self.caller, right, name)?;
                let part = history.between(place.app, place.name, from, last);
                let mut part = part.map_err(|_| unsettled())?;
                let of_batches = history.batched(place.app, place.name, from, part.through);
                (from, has_more) = (part.through, part.more);
                part.changes
                    .retain(|it| it.deleted && deleted.len() <= MAX_PAGE);
                for (mut changes, found) in [
                    (of_batches.ok_or_else(unsettled)?, &mut batched),
                    (part.changes, &mut deleted),
                ] {
                    gate.show_changes(&self.caller, right, name, &mut changes)?;
                    changes.retain(|it| right == Right::List || it.name == *name);
                    changes.retain(|it| Some(&it.name) > selection.after.as_ref());
                    found.extend(changes.into_iter().map(|it| (it.name, it.version)));
                }
                if batched.len() > MAX_PAGE {
                    return Err(unsettled());
                }
            }
        }
        // A batch's delete leaves no trace if the secret went just before, and an earlier page may still show that.
        // Such a delete changes nothing, so a prefix with many plain deletes is not worth a read that never ends.
        if !batched.is_empty() && batched.len() + deleted.len() <= MAX_PAGE / 2 {
            deleted.retain(|name, version| Some(&*version) > batched.get(name));
            batched.append(&mut deleted);
        }
        batched.retain(|name, version| Some(&*version) > read_at.get(name));
        Ok(batched.into_keys().collect())
    }
}

fn unsettled() -> Error {
    let why = "this node can't give all that batches have written since the first page; read again, or read fewer secrets";
    Error::new(Code::TooOld, why)
}
