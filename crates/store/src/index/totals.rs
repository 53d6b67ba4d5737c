//! Sums over the whole index, kept up to date with each change.

use kedge_core::{
    ids::AppId,
    log::{Digest, Space},
};
use rustc_hash::FxHashMap;

use super::entry::{self, Entry, Place};
use crate::{Usage, file::TAG_BYTES};

/// The most that a moved value takes besides its key and its bytes. Counting less would make small
/// values look like garbage, and compaction would move them for ever.
const VALUE_OVERHEAD: usize = TAG_BYTES + 31;

#[derive(Default)]
pub struct Totals {
    pub digest: Digest,
    pub records: u64,
    pub secrets: u64,
    pub value_bytes: u64,
    pub leaf_bytes: u64,
    pub missing_values: u64,
    /// No client chooses an app's id or a segment's, so a quick hash will do.
    pub by_app: FxHashMap<AppId, Usage>,
    /// The bytes in use, for each segment that has any.
    pub by_segment: FxHashMap<u32, u64>,
}

impl Totals {
    /// Adds an entry with a `sign` of 1, and takes it away with -1.
    pub(super) fn count(&mut self, key: &[u8], entry: &Entry, sign: i64) {
        let add =
            |total: &mut u64, amount: u64| *total = total.wrapping_add_signed(sign * amount as i64);
        add(&mut self.records, 1);
        let (app, space) = entry::owner(key);
        let usage = self.by_app.entry(app).or_default();
        usage.count(space, &entry.held, sign);
        add(&mut self.secrets, (space == Space::Secret).into());
        // Values that follow each other often lie in one segment.
        let mut run = (Place::MISSING.segment, 0);
        let mut end_run = |(segment, bytes)| {
            if bytes > 0 {
                let used = self.by_segment.entry(segment).or_default();
                add(used, bytes);
                if *used == 0 {
                    self.by_segment.remove(&segment);
                }
            }
        };
        for slot in entry.slots() {
            add(&mut self.value_bytes, slot.value.len.into());
            if slot.is_missing() {
                add(&mut self.missing_values, 1);
                continue;
            }
            if run.0 != slot.place.segment {
                end_run(std::mem::replace(&mut run, (slot.place.segment, 0)));
            }
            run.1 += u64::from(slot.value.len) + (key.len() + VALUE_OVERHEAD) as u64;
        }
        end_run(run);
    }

    pub(super) fn add(&mut self, other: Self) {
        let Self {
            digest,
            records,
            secrets,
            value_bytes,
            leaf_bytes,
            missing_values,
            by_app,
            by_segment,
        } = other;
        self.digest ^= digest;
        self.records += records;
        self.secrets += secrets;
        self.value_bytes += value_bytes;
        self.leaf_bytes += leaf_bytes;
        self.missing_values += missing_values;
        for (app, usage) in by_app {
            self.by_app.entry(app).or_default().add(usage);
        }
        for (segment, used) in by_segment {
            *self.by_segment.entry(segment).or_default() += used;
        }
    }
}

impl Usage {
    fn add(&mut self, other: Self) {
        *self = Self {
            secrets: self.secrets + other.secrets,
            bytes: self.bytes + other.bytes,
            idempotency_keys: self.idempotency_keys + other.idempotency_keys,
            expired: self.expired + other.expired,
            expired_bytes: self.expired_bytes + other.expired_bytes,
        };
    }
}
