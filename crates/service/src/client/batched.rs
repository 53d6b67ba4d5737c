//! The last step of a read that took several pages: the secrets that batches have written since its first.

use std::collections::BTreeSet;

use kedge_core::{
    error::{Code, Error},
    limits::MAX_PAGE,
    policy::Right,
    query::{Found, Query, Selection},
};

use super::Client;
use crate::{call::Call, turns};

/// Each costs a round trip.
const ATTEMPTS: usize = 4;

impl Client {
    pub(super) async fn batched(
        &self,
        selection: &Selection,
        after: u64,
        call: Call,
    ) -> Result<Found, Error> {
        let history = &self.lane.service.history;
        self.spend_reads(1)?;
        for _ in 0..ATTEMPTS {
            let names = self.batched_names(selection, after, u64::MAX).await?;
            let asked = Query::Secrets(Selection {
                names: names.iter().take(MAX_PAGE).cloned().collect(),
                ..Selection::default()
            });
            let found = self.query(&asked, 1, call).await;
            self.owe_reads(selection.names.len() + selection.prefixes.len());
            let page = match found? {
                Found::Secrets(page) if page.next.is_none() && names.len() <= MAX_PAGE => page,
                _ => return Err(unsettled()),
            };
            // † A batch that came since the names were gathered could be in this page in part.
            if history.through() >= page.version
                && (self.batched_names(selection, after, page.version).await?).is_subset(&names)
            {
                return Ok(Found::Secrets(page));
            }
        }
        let why = "this node can't keep up with the batches that are being written; try another";
        Err(Error::new(Code::Unavailable, why))
    }

    async fn batched_names(
        &self,
        selection: &Selection,
        after: u64,
        last: u64,
    ) -> Result<BTreeSet<String>, Error> {
        let (gate, history) = (self.gate(), &self.lane.service.history);
        let names = selection.names.iter().map(|it| (Right::Read, it));
        let mut found = BTreeSet::new();
        for (right, name) in names.chain(selection.prefixes.iter().map(|it| (Right::List, it))) {
            turns::pause().await;
            let place = gate.allow(&self.caller, right, name)?;
            let changes = history.batched(place.app, place.name, after, last);
            let mut changes = changes.ok_or_else(unsettled)?;
            gate.show_changes(&self.caller, right, name, &mut changes)?;
            let shown = changes.into_iter().map(|it| it.name);
            found.extend(shown.filter(|it| right == Right::List || it == name));
        }
        found.retain(|it| Some(it) > selection.after.as_ref());
        Ok(found)
    }
}

fn unsettled() -> Error {
    let why = "this node can't give all that batches have written since the first page; read again, or read fewer secrets";
    Error::new(Code::TooOld, why)
}
