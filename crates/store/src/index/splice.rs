//! Replacing a whole range of keys by leaves that another thread has built.

use std::ops::Bound::{Excluded, Included};

use kedge_core::log::{Digest, DigestKey};

use super::{Bound, Entry, Index, PackedKey, Placed, SavedLeaf, Totals, cell, leaf, leaf::Leaf};

/// Leaves room in a leaf for its keys' next writes.
const FILL_BYTES: usize = leaf::MAX_BYTES * 7 / 8;

/// The leaves of a range of keys, with what they add to an index's totals.
pub struct Built {
    leaves: Vec<(Bound, Leaf)>,
    totals: Box<Totals>,
}

impl Built {
    /// The entries are in order, each with its record's digest, and none is below `start`.
    pub fn new(start: &[u8], mut entries: &[(PackedKey, Entry)], digests: &[Digest]) -> Self {
        let (mut leaves, mut totals) = (Vec::new(), Box::<Totals>::default());
        let (mut bound, mut scratch, mut digests) = (start, Vec::new(), digests.iter());
        loop {
            let mut cells = 0;
            let fits = |(count, (key, entry)): &(usize, &(PackedKey, Entry))| {
                scratch.clear();
                cell::write(key, entry, &mut scratch);
                cells += scratch.len();
                *count == 0 || cells <= FILL_BYTES + count * leaf::shared_len(&entries[0].0, key)
            };
            let count = entries.iter().enumerate().take_while(fits).count();
            let (taken, rest) = entries.split_at(count);
            let mut digest = Digest::default();
            for ((key, entry), its_digest) in taken.iter().zip(&mut digests) {
                totals.count(key, entry, 1);
                digest ^= *its_digest;
            }
            totals.digest ^= digest;
            leaves.push((bound.into(), Leaf::build(taken, digest)));
            let (Some((below, _)), Some((above, _))) = (taken.last(), rest.first()) else {
                return Self { leaves, totals };
            };
            (bound, entries) = (&above[..=leaf::shared_len(below, above)], rest);
        }
    }
}

fn digest_of(entries: &[(PackedKey, Entry)], digest_key: &DigestKey) -> Digest {
    let mut digest = Digest::default();
    for (key, entry) in entries {
        digest ^= digest_key.record(&entry.record(key));
    }
    digest
}

impl Index {
    /// Puts `new` in place of all from `start` up to but not including `end`, and returns that.
    pub fn splice(&mut self, range: (&[u8], &[u8]), new: Built) -> Vec<(PackedKey, Entry)> {
        let old = self.cut_out(range);
        self.totals.add(*new.totals);
        (new.leaves.into_iter()).for_each(|(bound, leaf)| self.insert_leaf(bound, leaf));
        old
    }

    /// Repeats a splice from what [`Self::save_range`] gave after it.
    pub fn load_range(
        &mut self,
        range: (&[u8], &[u8]),
        leaves: &[SavedLeaf],
        exists: impl Fn(Placed) -> bool,
    ) {
        self.cut_out(range);
        leaves.iter().for_each(|leaf| self.load(leaf, &exists));
    }

    /// The caller must add a leaf at `start`, if that is the empty key.
    fn cut_out(&mut self, (start, end): (&[u8], &[u8])) -> Vec<(PackedKey, Entry)> {
        let bounds = self.leaves_from(start).map(|(bound, _)| bound);
        let bounds: Vec<Bound> = bounds.take_while(|it| *it < end).map(Into::into).collect();
        let mut inside: Vec<_> = bounds.iter().flat_map(|it| self.take_leaf(it)).collect();
        let above = inside.split_off(inside.partition_point(|(key, _)| key.as_slice() < end));
        let below = inside.partition_point(|(key, _)| key.as_slice() < start);
        let below: Vec<_> = inside.drain(..below).collect();
        if bounds[0].as_slice() < start && (bounds[0].is_empty() || !below.is_empty()) {
            self.restore(&bounds[0], &below);
        }
        if !above.is_empty() {
            self.restore(end, &above);
        }
        inside
    }

    /// Puts back an entry that [`Self::splice`] returned. It takes the places that it lacks from the one it replaces.
    pub fn put_back(&mut self, key: &[u8], mut entry: Entry) {
        self.update(key, None, |other| {
            for (value, place) in entry.held.values().zip(&mut entry.places) {
                let placed = other.and_then(|it| it.placed(value));
                if let Some(placed) = placed.filter(|it| place.is_missing() && !it.is_missing()) {
                    *place = placed.place;
                }
            }
            Some(entry)
        });
    }

    pub fn remove(&mut self, key: &[u8]) {
        self.update(key, None, |_| None);
    }

    /// The leaves whose bounds are in a range.
    pub fn save_range(&self, (start, end): (&[u8], &[u8])) -> Vec<SavedLeaf> {
        let leaves = self
            .leaves
            .range::<[u8], _>((Included(start), Excluded(end)));
        leaves
            .map(|(bound, leaf)| leaf.save_undoubted(bound))
            .collect()
    }

    fn take_leaf(&mut self, bound: &Bound) -> Vec<(PackedKey, Entry)> {
        let leaf = self.take_out(bound);
        self.totals.digest ^= leaf.digest;
        let entries = leaf.entries();
        for (key, entry) in &entries {
            self.totals.count(key, entry, -1);
        }
        entries
    }

    fn restore(&mut self, bound: &[u8], entries: &[(PackedKey, Entry)]) {
        let leaf = Leaf::build(entries, digest_of(entries, &self.digest_key));
        self.load(&leaf.save(bound), |_| true);
    }
}

#[cfg(test)]
mod tests {
    use kedge_testkit::store::{digest_key, history};

    use crate::index::*;

    #[test]
    fn a_doubt_is_not_saved() {
        let (truth, mut index) = (history(200, 2), Index::new(digest_key()));
        for (record, offset) in truth.state.values().zip(0..) {
            index.put(record, Place { segment: 1, offset });
        }
        let count = |index: &Index| {
            [index.save(&[], usize::MAX).0, index.save_range((&[], END))].map(|leaves| {
                let mut loaded = Index::new(digest_key());
                loaded.load_range((&[], END), &leaves, |_| true);
                loaded.totals.missing_values
            })
        };
        let before = count(&index);
        (truth.state.keys()).for_each(|key| index.doubt(&pack(key), |_| true));
        assert_eq!(index.totals.doubted[&1], 200);
        assert_eq!(count(&index), before);
    }
}
