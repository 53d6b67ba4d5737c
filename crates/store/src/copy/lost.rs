//! Going on without the values that no peer has.
//!
//! Every read checks its value, so only reads of those fail. They are still asked for, and searched for.

use std::sync::Arc;

use kedge_core::{
    log::{Key, Record, ValueRef},
    status::Lost,
};

use super::{
    CopyReply, CopyRequest,
    messages::{Given, Wanted},
};
use crate::{
    Store,
    index::{PackedKey, owner, pack},
};

const NAMED: usize = 4;

/// The values that were missing at one moment, and how many of them one peer has said that it lacks too.
#[derive(Clone)]
pub struct Inquest {
    values: Arc<[(PackedKey, ValueRef)]>,
    losses: u64,
    lacked: usize,
}

impl Inquest {
    /// `None` once the peer has said so of all.
    pub fn request(&self, store: &Store) -> Option<CopyRequest> {
        let mut room = store.shared.tuning.batch();
        let rest = self.values[self.lacked..].iter();
        let fitting = rest.take_while(|(key, value)| room.take(1, key.len() + value.len as usize));
        let wanted = Vec::from_iter(fitting.cloned());
        (!wanted.is_empty()).then(|| CopyRequest {
            is_inquest: true,
            ..CopyRequest::new(0, Wanted::Values(wanted))
        })
    }

    /// Returns false if the peer has some.
    pub fn take(&mut self, reply: &CopyReply) -> bool {
        if let Given::Values(values) = &reply.given {
            self.lacked = self.values.len().min(self.lacked + values.len());
        }
        reply.is_empty()
    }

    /// Whether more has gone missing since.
    pub fn is_outdated(&self, store: &Store) -> bool {
        self.losses != store.shared.state.read().losses || !store.has_all_records()
    }
}

impl Store {
    pub fn inquest(&self) -> Inquest {
        let state = self.shared.state.read();
        Inquest {
            values: state.index.missing().into(),
            losses: state.losses,
            lacked: 0,
        }
    }

    /// The store counts as whole without these values, once its disk has them as missing, and until another goes missing.
    pub fn write_off(&mut self, inquest: &Inquest) {
        self.shared.state.write().written_off = Some(inquest.losses);
        self.save_losses();
    }

    /// Whether it lacks values, and has written them all off.
    pub fn has_lost_values(&self) -> bool {
        self.shared.state.read().lost_values() > 0
    }

    /// The same at two stores only if they have written off the same values.
    pub fn lost_digest(&self) -> Option<u64> {
        let state = self.shared.state.read();
        (state.lost_values() > 0).then_some(state.index.totals().missing_digest)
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
            *start = next.or(unseen).unwrap_or_default();
        }
        records
    }

    pub fn lost(&self) -> Option<Lost> {
        let (state, mut first) = (self.shared.state.read(), Vec::new());
        let values = Some(state.lost_values()).filter(|it| *it > 0)?;
        state.index.scan_missing(&[], usize::MAX, |key, entry| {
            let missing = entry.placed_values().filter(|it| it.is_missing());
            first.extend(missing.map(|it| (owner(key).0, it.value.version)));
            first.len() < NAMED
        });
        first.truncate(NAMED);
        Some(Lost { values, first })
    }
}
