//! The usual put, on a cell's bytes. It does what [`Index::set`] would, without decoding either record.

use std::ops::Bound::{Included, Unbounded};

use kedge_core::{
    ids::AppId,
    log::{Digest, Puts, PutsRecord, Space},
};

use super::{Entry, Index, Place, Placed, cell, pack_inline};

impl Index {
    /// `None` if the secret has a record that [`Puts`] can't hold.
    pub fn puts(&self, app: AppId, name: &[u8]) -> Option<Puts<'_>> {
        let key = pack_inline((app, Space::Secret, name));
        match self.leaf_of(&key).1.find_cell(&key) {
            (_, Some(cell)) => Some(cell.puts()?.0),
            (_, None) => Some(Puts::default()),
        }
    }

    /// Its newest value is at `place`. `room` only saves an allocation.
    pub fn append(
        &mut self,
        record: PutsRecord<'_>,
        place: Place,
        shift: Option<Digest>,
        room: &mut Vec<u8>,
    ) {
        let key = pack_inline((record.app, Space::Secret, record.name));
        let whole = |old: Option<&Entry>| Some(Entry::new(&record.puts.decode(()), place, old));
        // Checks the quick path against the general one. Off in release builds, since it does each put twice; the cost
        // was not measured. Build with debug assertions after changing either path. See journal/a-put-on-the-bytes.md.
        let expected = cfg!(debug_assertions).then(|| {
            let old = self.get(&key);
            let new = whole(old.as_ref());
            let hashed = super::shift(&self.digest_key, &key, [&old, &new]);
            assert!(shift.is_none_or(|shift| shift == hashed));
            new
        });
        let can = shift.filter(|_| place != Place::MISSING && record.puts.count() > 1);
        (can.and_then(|shift| self.append_in_place(&key, record, place, shift, room)))
            .unwrap_or_else(|| self.update(&key, shift, whole));
        assert!(expected.is_none_or(|it| it == self.get(&key)));
    }

    /// Changes nothing unless the record follows from the cell by one put.
    fn append_in_place(
        &mut self,
        key: &[u8],
        record: PutsRecord<'_>,
        place: Place,
        shift: Digest,
        room: &mut Vec<u8>,
    ) -> Option<()> {
        let mut below = self.leaves.range_mut::<[u8], _>((Unbounded, Included(key)));
        let (bound, leaf) = below.next_back().filter(|(_, leaf)| leaf.missing == 0)?;
        let (span, Some(cell)) = leaf.find_cell(key) else {
            return None;
        };
        let (new, (old, places)) = (record.puts, cell.puts()?);
        let dropped = new.dropped_from(&old)?;
        let (gone, kept) = places.split_at(old.count() + 1 - new.count());
        let placed = |(value, place): (_, &_)| Placed {
            value,
            place: Place::from_bytes(*place),
        };
        let value = record.brought();
        (self.totals).count_put(
            key,
            [old, new],
            Placed { value, place },
            dropped.zip(gone).map(placed),
        );
        room.clear();
        cell::write_puts(cell.middle, new, (kept, place), room);
        self.totals.leaf_bytes = self.totals.leaf_bytes + room.len() as u64 - span.len() as u64;
        leaf.replace_cell(span, room);
        leaf.digest ^= shift;
        self.totals.digest ^= shift;
        if leaf.is_too_large() {
            let bound = bound.clone();
            self.reshape(bound);
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::log::Entry;
    use kedge_testkit::store::{Truth, Write, digest_key};

    use super::*;

    #[test]
    fn a_put_on_the_bytes_leaves_the_leaves_and_totals_that_a_decoded_one_would() {
        let mut truth = Truth::default();
        truth.block(&[]);
        let put = |n: usize| Write::Signed(n as u32 % 41, n * 7 % 300, [10, 10, 3, 30][n / 500]);
        let block = truth.block(&Vec::from_iter((0..2000).map(put)));
        let [mut quick, mut slow] = [(); 2].map(|()| Index::new(digest_key()));
        for ((entry, shift), offset) in block.entries().zip(block.shifts()).zip(0..) {
            let Entry::Puts(record) = entry else {
                panic!("a usual put was decoded");
            };
            let segment = 1 + offset / 100;
            let place = Place { segment, offset };
            quick.append(record, place, Some(shift), &mut Vec::new());
            slow.put(&record.decode(), place);
            assert!(quick.totals == slow.totals);
        }
        assert_eq!(quick.totals.digest, truth.header.digest);
        let saved = |index: &Index| kedge_core::wire::encode(&index.save(&[], usize::MAX));
        assert!(quick.leaves.len() > 1 && saved(&quick) == saved(&slow));
    }
}
