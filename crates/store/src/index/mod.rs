//! Every record, in memory and in key order, with the place of each value on disk.
//!
//! Each leaf keeps the digest of its records, so the digest of any range of keys is cheap. Leaves
//! split and vanish but never merge, which lets a checkpoint walk through them while they change.

mod cell;
mod ends;
mod entry;
mod leaf;
mod parts;
mod puts;
mod splice;
mod totals;

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Included, Unbounded},
};

use ends::Ends;
pub use ends::Queue;
pub use entry::{
    END, Entry, NAME_START, PackedKey, Place, Placed, owner, pack, pack_bytes, pack_inline,
    pack_parts, unpack,
};
use kedge_core::{
    ids::AppId,
    log::{Digest, DigestKey, Key, Record, ValueRef},
};
use leaf::Leaf;
pub use leaf::SavedLeaf;
pub use parts::Parts;
pub use splice::Built;
pub use totals::Totals;

/// Leaves under one lock. A step of the scrub passes fewer, unless their records have no values.
const HASHED_AT_ONCE: usize = 64;

/// The lowest key that a leaf may hold. Most fit inline, which saves a cache miss at each comparison.
type Bound = smallvec::SmallVec<[u8; 32]>;

pub struct Index {
    digest_key: DigestKey,
    /// The one under the empty key is always there.
    leaves: BTreeMap<Bound, Leaf>,
    ends: Ends,
    totals: Totals,
}

/// Stands for the records from where the last summary ended, up to but not including `end`.
#[derive(Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Summary {
    pub end: PackedKey,
    pub count: u64,
    pub digest: Digest,
}

impl Index {
    pub fn new(digest_key: DigestKey) -> Self {
        let leaves = BTreeMap::from([(Bound::new(), Leaf::default())]);
        Self {
            digest_key,
            leaves,
            ends: Ends::default(),
            totals: Totals::default(),
        }
    }

    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    pub fn get(&self, key: &[u8]) -> Option<Entry> {
        self.leaf_of(key).1.find(key).entry
    }

    /// Without a `place`, the value that the record brought stays where it is, or is missing.
    pub fn put(&mut self, record: &Record, place: Place) {
        self.set(&record.key, Some((record, place)), None);
    }

    pub fn delete(&mut self, key: &Key) {
        self.set(key, None, None);
    }

    /// A put or a delete. `shift` is what it does to the digest, if that is known.
    pub fn set(&mut self, key: &Key, new: Option<(&Record, Place)>, shift: Option<Digest>) {
        self.update(&pack(key), shift, |old| {
            new.map(|(record, place)| Entry::new(record, place, old))
        });
    }

    /// Notes copies of values, if the key still has those. A long history is rewritten once for all of them.
    pub fn place(&mut self, key: &[u8], copies: &[Placed]) {
        self.move_slots(key, |placed| {
            let is_better = |it: &&Placed| {
                !it.is_missing() || (it.place.is_doubted() && placed.place == Place::MISSING)
            };
            let mut copies = copies.iter().filter(is_better);
            Some(copies.rfind(|it| it.value == placed.value)?.place)
        });
    }

    /// Notes that reads of some of a key's values have failed.
    pub fn doubt(&mut self, key: &[u8], has_failed: impl Fn(&Placed) -> bool) {
        // † A failed read says nothing about what is stored, and no frame may be left to say where.
        self.move_slots(key, |it| {
            (!it.is_missing() && has_failed(it)).then(|| it.place.doubted())
        });
    }

    /// Notes that these places are gone.
    fn forget(&mut self, key: &[u8], places: &[Place]) {
        self.move_slots(key, |it| {
            places.contains(&it.place).then_some(Place::MISSING)
        });
    }

    /// Visits the entries from `start` on, for as long as `visit` returns true.
    pub fn scan(&self, start: &[u8], mut visit: impl FnMut(&[u8], Entry) -> bool) {
        self.leaves_from(start)
            .all(|(_, leaf)| leaf.scan(start, &mut visit));
    }

    /// Like [`Self::scan`], but skips the leaves that have all their values. It looks at `most`
    /// leaves, and returns where to go on if that stopped it.
    pub fn scan_missing(
        &self,
        start: &[u8],
        most: usize,
        mut visit: impl FnMut(&[u8], Entry) -> bool,
    ) -> Option<PackedKey> {
        let mut leaves = self.leaves_from(start);
        let mut first = leaves.by_ref().take(most);
        let went_on = first.all(|(_, leaf)| leaf.missing == 0 || leaf.scan(start, &mut visit));
        Some(leaves.next().filter(|_| went_on)?.0.to_vec())
    }

    /// The first values whose places are in doubt: `limit` of them, and the rest of the last one's record.
    pub fn doubted(&self, limit: usize) -> Vec<(PackedKey, ValueRef)> {
        match self.totals.doubted.is_empty() {
            true => Vec::new(),
            false => self.missing_where(limit, |it| it.place.is_doubted()),
        }
    }

    pub fn missing(&self) -> Vec<(PackedKey, ValueRef)> {
        self.missing_where(usize::MAX, Placed::is_missing)
    }

    fn missing_where(
        &self,
        limit: usize,
        is_wanted: fn(&Placed) -> bool,
    ) -> Vec<(PackedKey, ValueRef)> {
        let mut values = Vec::new();
        self.scan_missing(&[], usize::MAX, |key, entry| {
            let missing = entry.placed_values().filter(is_wanted);
            values.extend(missing.map(|it| (key.to_vec(), it.value)));
            values.len() < limit
        });
        values
    }

    /// Where the range ends, or sooner if it has more than this many leaves.
    pub fn stride(&self, start: &[u8], end: &[u8], leaves: usize) -> PackedKey {
        let bounds = self.leaves_from(start).map(|(bound, _)| bound);
        let later = bounds.take_while(|bound| *bound < end).nth(leaves);
        later.unwrap_or(end).to_vec()
    }

    pub fn summarize(&self, start: &[u8], end: &[u8]) -> Summary {
        let mut summary = Summary {
            end: end.to_vec(),
            count: 0,
            digest: Digest::default(),
        };
        let mut leaves = self.leaves_from(start).peekable();
        while let Some((bound, leaf)) = leaves.next().filter(|(bound, _)| *bound < end) {
            if bound >= start && leaves.peek().map_or(END, |(next, _)| next) <= end {
                summary.count += u64::from(leaf.count);
                summary.digest ^= leaf.digest;
                continue;
            }
            leaf.scan(start, &mut |key, entry| {
                if key < end {
                    summary.count += 1;
                    summary.digest ^= self.digest_key.record(&entry.record(key));
                }
                key < end
            });
        }
        summary
    }

    pub fn digest_of(&self, app: AppId) -> Digest {
        let end = [&app.0[..], &[u8::MAX]].concat();
        self.summarize(&app.0, &end).digest
    }

    /// The bounds of the first leaves that begin in this range and whose records don't have their digests.
    pub fn misdigested(&self, start: &[u8], end: &[u8]) -> Vec<PackedKey> {
        let leaves = self.leaves.range::<[u8], _>((Included(start), Unbounded));
        let leaves = leaves.take_while(|(bound, _)| bound.as_slice() < end);
        let wrong = (leaves.take(HASHED_AT_ONCE)).filter(|(_, it)| self.hash(it) != it.digest);
        wrong.map(|(bound, _)| bound.to_vec()).collect()
    }

    /// Gives the leaves with these keys the digests of their records.
    pub fn digest_anew(&mut self, keys: &[PackedKey]) {
        for key in keys {
            let (bound, leaf) = self.leaf_of(key);
            let (bound, digest) = (Bound::from(bound), self.hash(leaf));
            if let Some(leaf) = self.leaves.get_mut(&bound) {
                self.totals.digest ^= std::mem::replace(&mut leaf.digest, digest);
                self.totals.digest ^= digest;
            }
        }
    }

    fn hash(&self, leaf: &Leaf) -> Digest {
        let mut digest = Digest::default();
        leaf.scan(&[], &mut |key, entry| {
            digest ^= self.digest_key.record(&entry.record(key));
            true
        });
        digest
    }

    /// Into an empty index, as a bug would.
    #[cfg(test)]
    pub fn put_unnoticed(&mut self, record: &Record) {
        self.put(record, Place::MISSING);
        self.totals.digest = Digest::default();
        (self.leaves.values_mut()).for_each(|leaf| leaf.digest = Digest::default());
    }

    /// Cuts a range into at most `parts` of like size. `None` if it is too small to be worth it.
    pub fn split(&self, start: &[u8], end: &[u8], parts: usize) -> Option<Vec<Summary>> {
        let inner = self.leaves_from(start).skip(1).map(|(bound, _)| bound);
        let inner: Vec<&[u8]> = inner.take_while(|bound| *bound < end).collect();
        if inner.is_empty() {
            return None;
        }
        let step = (inner.len() + 1).div_ceil(parts);
        let ends = inner.into_iter().skip(step - 1).step_by(step).chain([end]);
        let mut from = start;
        Some(
            ends.map(|to| self.summarize(std::mem::replace(&mut from, to), to))
                .collect(),
        )
    }

    /// About `bytes` of the leaves whose bounds are `start` or higher, and the bound of the next.
    pub fn save(&self, start: &[u8], bytes: usize) -> (Vec<SavedLeaf>, Option<PackedKey>) {
        let (mut saved, mut size) = (Vec::new(), 0);
        for (bound, leaf) in self.leaves.range::<[u8], _>((Included(start), Unbounded)) {
            if size >= bytes {
                return (saved, Some(bound.to_vec()));
            }
            size += leaf.size();
            saved.push(leaf.save_undoubted(bound));
        }
        (saved, None)
    }

    /// Takes in a saved leaf, forgetting the places of values that no longer `exist`.
    pub fn load(&mut self, saved: &SavedLeaf, exists: impl Fn(Placed) -> bool) {
        let mut gone = Vec::new();
        let leaf = Leaf::load(saved, |key, entry| {
            self.totals.count(key, entry, 1);
            let lost = entry
                .placed_values()
                .filter(|placed| placed.place != Place::MISSING && !exists(placed.undoubted()));
            let places = Vec::from_iter(lost.map(|placed| placed.place));
            gone.extend((!places.is_empty()).then(|| (key.to_vec(), places)));
        });
        self.totals.digest ^= leaf.digest;
        self.insert_leaf(saved.bound.as_slice().into(), leaf);
        gone.into_iter()
            .for_each(|(key, places)| self.forget(&key, &places));
    }

    fn move_slots(&mut self, key: &[u8], new_place: impl Fn(&Placed) -> Option<Place>) {
        self.update(key, Some(Digest::default()), |old| {
            let mut entry = old?.clone();
            for (placed, new) in old?.placed_values().zip(&mut entry.places) {
                *new = new_place(&placed).unwrap_or(placed.place);
            }
            Some(entry)
        });
    }

    fn update(
        &mut self,
        key: &[u8],
        shift: Option<Digest>,
        change: impl FnOnce(Option<&Entry>) -> Option<Entry>,
    ) {
        let mut below = self.leaves.range_mut::<[u8], _>((Unbounded, Included(key)));
        let (bound, leaf) = below.next_back().expect("the first leaf is always there");
        let at = leaf.find(key);
        let new = change(at.entry.as_ref());
        if at.entry == new {
            return;
        }
        for (entry, sign) in [(&at.entry, -1), (&new, 1)] {
            (entry.iter()).for_each(|entry| self.totals.count(key, entry, sign));
        }
        let hashed = || self::shift(&self.digest_key, key, [&at.entry, &new]);
        debug_assert!(shift.is_none_or(|shift| shift == hashed()));
        let shift = shift.unwrap_or_else(hashed);
        leaf.digest ^= shift;
        self.totals.digest ^= shift;
        let (old_size, old_firsts) = (leaf.size(), leaf.firsts.clone());
        leaf.replace(key, at, new.as_ref());
        self.totals.leaf_bytes = self.totals.leaf_bytes + leaf.size() as u64 - old_size as u64;
        if old_firsts != leaf.firsts {
            self.ends.remove(bound, &old_firsts);
            self.ends.insert(bound, &leaf.firsts);
        }
        if leaf.is_too_large() || (leaf.count == 0 && !bound.is_empty()) {
            let bound = bound.clone();
            self.reshape(bound);
        }
    }

    /// Splits a leaf in two, or drops it if it is empty.
    fn reshape(&mut self, bound: Bound) {
        let leaf = self.take_out(&bound);
        let entries = leaf.entries();
        let (low, high) = entries.split_at(entries.len() / 2);
        let (Some((below, _)), Some((above, _))) = (low.last(), high.first()) else {
            return;
        };
        let middle = &above[..=leaf::shared_len(below, above)];
        let (mut low_digest, mut high_digest) = (leaf.digest, Digest::default());
        high.iter()
            .for_each(|(key, entry)| high_digest ^= self.digest_key.record(&entry.record(key)));
        low_digest ^= high_digest;
        self.insert_leaf(bound, Leaf::build(low, low_digest));
        self.insert_leaf(middle.into(), Leaf::build(high, high_digest));
    }

    /// Its entries stay in the totals.
    fn take_out(&mut self, bound: &Bound) -> Leaf {
        let leaf = self.leaves.remove(bound);
        let leaf = leaf.expect("the caller has just seen it");
        self.totals.leaf_bytes -= leaf.size() as u64;
        self.ends.remove(bound, &leaf.firsts);
        leaf
    }

    fn insert_leaf(&mut self, bound: Bound, leaf: Leaf) {
        self.totals.leaf_bytes += leaf.size() as u64;
        self.ends.insert(&bound, &leaf.firsts);
        self.leaves.insert(bound, leaf);
    }

    fn leaf_of(&self, key: &[u8]) -> (&[u8], &Leaf) {
        let mut below = self.leaves.range::<[u8], _>((Unbounded, Included(key)));
        let (bound, leaf) = below.next_back().expect("the first leaf is always there");
        (bound, leaf)
    }

    fn leaves_from(&self, key: &[u8]) -> impl Iterator<Item = (&[u8], &Leaf)> + use<'_> {
        let later = self.leaves.range::<[u8], _>((Excluded(key), Unbounded));
        std::iter::once(self.leaf_of(key)).chain(later.map(|(bound, leaf)| (&**bound, leaf)))
    }
}

/// What replacing one entry by the other does to the digest.
fn shift(digest_key: &DigestKey, key: &[u8], entries: [&Option<Entry>; 2]) -> Digest {
    let mut shift = Digest::default();
    for entry in entries.into_iter().flatten() {
        shift ^= digest_key.record(&entry.record(key));
    }
    shift
}
