//! Going on without the values that no peer has.
//!
//! Every read checks its value, so only reads of those fail. They are still asked for, and searched for.

use std::sync::Arc;

use kedge_core::{
    ids::AppId,
    log::{Key, Record, ValueRef},
    status::Lost,
};

use super::{
    CopyReply, CopyRequest,
    messages::{Given, Wanted},
};
use crate::{
    Store,
    gap::Lack,
    index::{PackedKey, owner, pack},
};

const NAMED: usize = 4;

/// The values that were missing at one moment, and how many of them one peer has said that it lacks too.
#[derive(Clone)]
pub struct Inquest {
    values: Arc<[(PackedKey, ValueRef)]>,
    losses: u64,
    lacked: usize,
    /// In place of values: the app whose records are wrong, until the peer has said that it lacks records too.
    lack: Option<Lack>,
}

impl Inquest {
    /// `None` once the peer has said so of all.
    pub fn request(&self, store: &Store) -> Option<CopyRequest> {
        let mut room = store.shared.tuning.batch();
        let rest = self.values[self.lacked..].iter();
        let fitting = rest.take_while(|(key, value)| room.take(1, key.len() + value.len as usize));
        let wanted = Vec::from_iter(fitting.cloned());
        let wanted = match self.lack {
            Some(_) => Wanted::HasEveryRecord,
            None if wanted.is_empty() => return None,
            None => Wanted::Values(wanted),
        };
        Some(CopyRequest {
            is_inquest: true,
            ..CopyRequest::new(0, wanted)
        })
    }

    /// Returns false if the peer has some.
    pub fn take(&mut self, reply: &CopyReply) -> bool {
        if let Given::Values(values) = &reply.given {
            self.lacked = self.values.len().min(self.lacked + values.len());
        }
        self.lack.take_if(|_| reply.is_empty());
        reply.is_empty()
    }

    /// Whether more has gone missing since.
    pub fn is_outdated(&self, store: &Store) -> bool {
        self.losses != store.shared.state.read().losses
            || store.has_all_records() == self.lack.is_some()
    }
}

impl Store {
    pub fn inquest(&self) -> Inquest {
        let state = self.shared.state.read();
        Inquest {
            values: state.index.missing().into(),
            losses: state.losses,
            lacked: 0,
            lack: None,
        }
    }

    /// `None` unless the records of just one of `apps` are wrong. It walks the index's leaves.
    pub fn inquest_into_records(&self, apps: impl Iterator<Item = AppId>) -> Option<Inquest> {
        let lack = Some(self.locate(apps)?);
        Some(Inquest {
            values: [].into(),
            losses: self.shared.state.read().losses,
            lacked: 0,
            lack,
        })
    }

    /// The store counts as whole without these values, once its disk has them as missing, and until another goes missing.
    pub fn write_off(&mut self, inquest: &Inquest) {
        if let Some(lack) = inquest.lack {
            return self.do_without(lack);
        }
        self.shared.state.write().written_off = Some(inquest.losses);
        self.save_losses();
    }

    /// Whether it lacks values, and has written them all off.
    pub fn has_lost_values(&self) -> bool {
        self.shared.state.read().lost_values() > 0
    }

    /// The same at two stores only if they have written off the same.
    pub fn lost_digest(&self) -> Option<u64> {
        let state = self.shared.state.read();
        let values = (state.lost_values() > 0).then_some(state.index.totals().missing_digest);
        let records = (state.gap()).map(|it| u128::from_le_bytes(it.residue.0) as u64);
        values.into_iter().chain(records).reduce(u64::wrapping_add)
    }

    /// Whether the key's newest value is written off.
    pub fn has_lost(&self, key: &Key) -> bool {
        let state = self.shared.state.read();
        let newest = || state.index.get(&pack(key))?.placed_values().last();
        state.lost_values() > 0 && newest().is_some_and(|it| it.is_missing())
    }

    /// Some of the records from `start` on that have a lost value. Moves `start` past them, and round from the end.
    pub fn lost_records(&self, start: &mut Vec<u8>, limit: usize) -> Vec<Record> {
        let (state, mut records, mut next) = (self.shared.state.read(), Vec::new(), None);
        if state.lost_values() > 0 {
            let unseen = state.index.scan_missing(start, limit, |key, entry| {
                next = (records.len() == limit).then(|| key.to_vec());
                records.extend((next.is_none() && entry.missing() > 0).then(|| entry.record(key)));
                next.is_none()
            });
            records.retain(|it| state.gap().is_none_or(|gap| gap.app != it.key.app));
            *start = next.or(unseen).unwrap_or_default();
        }
        records
    }

    pub fn lost(&self) -> Option<Lost> {
        let (state, mut first) = (self.shared.state.read(), Vec::new());
        let app = state.gap().map(|it| it.app);
        let values = Some(state.lost_values()).filter(|it| *it > 0 || app.is_some())?;
        state.index.scan_missing(&[], usize::MAX, |key, entry| {
            let missing = entry.placed_values().filter(|it| it.is_missing());
            first.extend(missing.map(|it| (owner(key).0, it.value.version)));
            first.len() < NAMED
        });
        first.truncate(NAMED);
        Some(Lost { values, first, app })
    }
}
