//! Shortening the lifetimes that began while cluster time was ahead, once it has been set back.
//!
//! Nothing tells when such a lifetime truly began, only that it has. So it counts once more from the present, which ends none early.
//! The version keeps its date, by which a rollback knows that it can't place it.

use std::collections::BTreeMap;

use bytes::Bytes;
use hashbrown::HashSet;
use kedge_core::{
    ids::AppId,
    log::{Effect, Key, Record},
};

use super::super::{
    Draft, Facts,
    revisions::{MAX_SKEW_S, REVISION_BYTES},
};

/// The most records that one step looks at, and the most revisions that it writes: about 1 MiB of a block.
const STEP_RECORDS: usize = 2000;
const STEP_REVISIONS: usize = 16_000;
/// Clocks that are this close tell one time.
const AGREE_WITHIN_MS: u64 = 60_000;
/// Only a shortened end has this last millisecond of its second, so that none is shortened twice.
const MARK_MS: u64 = 999;

#[derive(Default)]
pub(super) struct Redating {
    /// The corrections that the rest is for. Empty while no date can be in the future.
    corrections: Vec<(u32, u32)>,
    searched: HashSet<AppId>,
    /// Where each search goes on, and the latest that the present can have been at its start.
    searches: BTreeMap<AppId, (Key, u64)>,
}

impl Redating {
    /// `clock_ms` is that of the write's first attempt, which was up to `retried_ms` ago.
    pub fn on_write(&mut self, app: AppId, (clock_ms, retried_ms): (u64, u64), time_ms: u64) {
        // † The admins' clock may have been the wrong one.
        let confirms = clock_ms.abs_diff(time_ms) <= AGREE_WITHIN_MS;
        if !self.corrections.is_empty() && confirms && self.searched.insert(app) {
            let start = (Key::secret(app, ""), clock_ms + retried_ms);
            self.searches.insert(app, start);
        }
    }
}

/// The end of a new lifetime.
pub(super) fn unmarked(end_ms: u64) -> u64 {
    end_ms + u64::from(is_marked(end_ms))
}

fn is_marked(end_ms: u64) -> bool {
    end_ms % 1000 == MARK_MS
}

/// Its end if it had begun at `latest_ms`, where it bears a later date.
fn shortened(record: &Record, latest_ms: u64) -> Option<u64> {
    // † What is left of a shortened lifetime no longer tells its length.
    let end_ms = record.expires_ms.filter(|it| !is_marked(*it))?;
    let began_s = record.revisions.last()?.created_s.checked_sub(MAX_SKEW_S)?;
    let ahead_ms = (1000 * u64::from(began_s)).checked_sub(latest_ms)?;
    Some(end_ms.checked_sub(ahead_ms)? / 1000 * 1000 + MARK_MS).filter(|it| *it < end_ms)
}

impl Draft {
    /// One step of one app's search. `host_ms` is this machine's clock, which can only put that off.
    pub fn redate(&mut self, host_ms: u64, facts: &Facts<'_>) {
        let (redating, all) = (&mut self.lifetimes.redating, &facts.policy.time_corrections);
        let is_ahead = all.iter().any(|it| 1000 * u64::from(it.1) > facts.time_ms);
        let corrections = if is_ahead { &all[..] } else { &[] };
        if redating.corrections != corrections {
            *redating = Redating {
                corrections: corrections.into(),
                ..Redating::default()
            };
        }
        // † The writer may have been on the admins' machine.
        let agrees = host_ms.abs_diff(facts.time_ms) <= AGREE_WITHIN_MS;
        let Some(now) = facts.now.filter(|it| agrees && !it.is_wide()) else {
            return;
        };
        let Some((app, (from, told_ms))) = redating.searches.pop_first() else {
            return;
        };
        let latest_ms = told_ms.max(now.latest_ms + AGREE_WITHIN_MS);
        let (records, mut revisions) = (
            facts.store.reader().records_from(&from, STEP_RECORDS + 1),
            0,
        );
        for (done, found) in records.into_iter().enumerate() {
            if done == STEP_RECORDS || revisions >= STEP_REVISIONS {
                let rest = (found.key, told_ms);
                self.lifetimes.redating.searches.insert(app, rest);
                break;
            }
            if shortened(&found, latest_ms).is_some() {
                revisions += self.shorten(&found.key, latest_ms, facts);
            }
        }
    }

    /// Watchers and conditions see no change. Returns how many revisions it writes.
    fn shorten(&mut self, key: &Key, latest_ms: u64, facts: &Facts<'_>) -> usize {
        self.review(key, facts);
        let old = self.record(key, facts).filter(|it| !it.expired);
        let Some(end_ms) = old.as_ref().and_then(|it| shortened(it, latest_ms)) else {
            return 0;
        };
        let record = Record {
            version: self.header.version + 1,
            expires_ms: Some(end_ms),
            ..old.clone().expect("it has an end")
        };
        let (value, revisions) = (Bytes::new(), record.revisions.len());
        self.bytes += REVISION_BYTES * revisions.saturating_sub(2);
        self.push(old, Effect::Put { record, value }, facts);
        revisions
    }
}
