//! Sums over the whole index, kept up to date with each change.

use std::hash::Hash;

use kedge_core::{
    crypto::Cipher,
    ids::AppId,
    log::{Digest, Puts, Space, ValueRef},
    named::KeyState,
};
use rustc_hash::FxHashMap;

use super::entry::{self, Entry, Place, Placed};
use crate::Usage;

/// The most that a moved value takes besides its key and its bytes. Counting less would make small
/// values look like garbage, and compaction would move them for ever.
const VALUE_OVERHEAD: usize = Cipher::TAG_BYTES + 31;

#[derive(Default, PartialEq)]
pub struct Totals {
    pub digest: Digest,
    pub records: u64,
    pub secrets: u64,
    pub value_bytes: u64,
    pub leaf_bytes: u64,
    pub missing_values: u64,
    pub missing_bytes: u64,
    /// Tells one set of missing values from another.
    pub missing_digest: u64,
    /// No client chooses an app's id or a segment's, so a quick hash will do.
    pub by_app: FxHashMap<AppId, Usage>,
    /// The bytes in use, for each segment that has any.
    pub by_segment: FxHashMap<u32, u64>,
    /// How many places are in doubt, for each segment that has any.
    pub doubted: FxHashMap<u32, u64>,
    /// How many named keys are to be destroyed, for each app that has any.
    pub doomed_keys: FxHashMap<AppId, u64>,
}

impl Totals {
    /// Whether any missing value has no place at all.
    pub fn lacks_places(&self) -> bool {
        self.missing_values > self.doubted.values().sum()
    }

    /// Adds an entry with a `sign` of 1, and takes it away with -1.
    pub(super) fn count(&mut self, key: &[u8], entry: &Entry, sign: i64) {
        let add =
            |total: &mut u64, amount: u64| *total = total.wrapping_add_signed(sign * amount as i64);
        add(&mut self.records, 1);
        let (app, space) = entry::owner(key);
        let usage = self.by_app.entry(app).or_default();
        usage.count(space, &entry.held, sign);
        add(&mut self.secrets, (space == Space::Secret).into());
        if space == Space::Key && KeyState::of(&entry.held).doomed_from_s.is_some() {
            tally(&mut self.doomed_keys, (app, 1), sign);
        }
        // Values that follow each other often lie in one segment.
        let mut run = (Place::MISSING.segment, 0);
        for placed in entry.placed_values() {
            add(&mut self.value_bytes, placed.value.len.into());
            if placed.is_missing() {
                add(&mut self.missing_values, 1);
                add(&mut self.missing_bytes, disk_bytes(key, placed.value));
                let term = digest_term(placed.value).wrapping_mul(sign as u64);
                self.missing_digest = self.missing_digest.wrapping_add(term);
                let doubts = (placed.place.segment, placed.place.is_doubted().into());
                tally(&mut self.doubted, doubts, sign);
                continue;
            }
            if run.0 != placed.place.segment {
                self.use_segment(std::mem::replace(&mut run, (placed.place.segment, 0)), sign);
            }
            run.1 += disk_bytes(key, placed.value);
        }
        self.use_segment(run, sign);
    }

    /// A put has made `new` of `old`. Every value has a place.
    pub(super) fn count_put(
        &mut self,
        key: &[u8],
        [old, new]: [Puts<'_>; 2],
        added: Placed,
        dropped: impl Iterator<Item = Placed>,
    ) {
        let usage = self.by_app.entry(entry::owner(key).0).or_default();
        usage.count_put(old, new);
        self.value_bytes = self.value_bytes + new.stored_bytes() - old.stored_bytes();
        self.use_segment((added.place.segment, disk_bytes(key, added.value)), 1);
        for Placed { value, place } in dropped {
            self.use_segment((place.segment, disk_bytes(key, value)), -1);
        }
    }

    fn use_segment(&mut self, bytes: (u32, u64), sign: i64) {
        tally(&mut self.by_segment, bytes, sign);
    }

    pub(super) fn add(&mut self, other: Self) {
        let Self {
            digest,
            records,
            secrets,
            value_bytes,
            leaf_bytes,
            missing_values,
            missing_bytes,
            missing_digest,
            by_app,
            by_segment,
            doubted,
            doomed_keys,
        } = other;
        self.digest ^= digest;
        self.records += records;
        self.secrets += secrets;
        self.value_bytes += value_bytes;
        self.leaf_bytes += leaf_bytes;
        self.missing_values += missing_values;
        self.missing_bytes += missing_bytes;
        self.missing_digest = self.missing_digest.wrapping_add(missing_digest);
        for (app, usage) in by_app {
            self.by_app.entry(app).or_default().add(usage);
        }
        (by_segment.into_iter()).for_each(|it| self.use_segment(it, 1));
        (doubted.into_iter()).for_each(|it| tally(&mut self.doubted, it, 1));
        (doomed_keys.into_iter()).for_each(|it| tally(&mut self.doomed_keys, it, 1));
    }
}

fn tally<K: Copy + Eq + Hash>(sums: &mut FxHashMap<K, u64>, (of, amount): (K, u64), sign: i64) {
    if amount > 0 {
        let sum = sums.entry(of).or_default();
        *sum = sum.wrapping_add_signed(sign * amount as i64);
        if *sum == 0 {
            sums.remove(&of);
        }
    }
}

/// A value's hash is keyed, but an older version's record keeps only its first four bytes.
fn digest_term(value: ValueRef) -> u64 {
    let [a, b, c, d, ..] = value.hash;
    u64::from(u32::from_le_bytes([a, b, c, d])).wrapping_mul(value.version | 1) ^ value.version
}

fn disk_bytes(key: &[u8], value: ValueRef) -> u64 {
    u64::from(value.len) + (key.len() + VALUE_OVERHEAD) as u64
}

/// As [`Record::older_bytes`](kedge_core::log::Record::older_bytes).
fn older_bytes(puts: Puts<'_>) -> u64 {
    let newest = puts.newest().and_then(|it| it.value);
    puts.charged_bytes() - newest.map_or(0, |it| it.secret_len() as u64)
}

impl Usage {
    /// The same as taking away the record of `old`, if it has one, and adding that of `new`.
    pub fn count_put(&mut self, old: Puts<'_>, new: Puts<'_>) {
        self.secrets += u64::from(old.count() == 0);
        self.bytes = self.bytes + new.charged_bytes() - old.charged_bytes();
        self.older_bytes = self.older_bytes + older_bytes(new) - older_bytes(old);
        self.stored_bytes = self.stored_bytes + new.stored_bytes() - old.stored_bytes();
    }

    fn add(&mut self, other: Self) {
        *self = Self {
            secrets: self.secrets + other.secrets,
            bytes: self.bytes + other.bytes,
            older_bytes: self.older_bytes + other.older_bytes,
            reserved_bytes: self.reserved_bytes + other.reserved_bytes,
            label_bytes: self.label_bytes + other.label_bytes,
            stored_bytes: self.stored_bytes + other.stored_bytes,
            idempotency_keys: self.idempotency_keys + other.idempotency_keys,
            expired: self.expired + other.expired,
            expired_bytes: self.expired_bytes + other.expired_bytes,
            binned: self.binned + other.binned,
        };
    }
}
