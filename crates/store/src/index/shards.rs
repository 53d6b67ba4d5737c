//! Applying a block's puts on several threads. Each takes some leaves, and the sums are added up afterwards.

use std::{
    mem,
    ops::Bound::{Included, Unbounded},
    sync::LazyLock,
};

use kedge_core::log::{Digest, PutsRecord};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{Index, Leaf, Place, Totals, puts};

/// How many threads share deciding and applying.
pub static SHARDS: LazyLock<usize> = LazyLock::new(|| rayon::current_num_threads().min(4));

type Put<'a> = (PutsRecord<'a>, Place, Digest);

impl Index {
    /// As [`Self::append`] for each, in order.
    pub fn append_all(&mut self, all: &[Put<'_>]) {
        let (mut taken, mut places) = (Vec::new(), FxHashMap::default());
        let mut shards = Vec::from_iter((0..*SHARDS).map(|_| (Vec::new(), Vec::new())));
        for put in all {
            let key = puts::pack(put.0.app, put.0.name);
            let mut below = (self.leaves).range_mut::<[u8], _>((Unbounded, Included(&key[..])));
            let (bound, leaf) = below.next_back().expect("the first leaf is always there");
            let at = *places.entry(&raw const *leaf).or_insert_with(|| {
                let (leaves, _) = &mut shards[taken.len() % *SHARDS];
                leaves.push((mem::take(leaf), true));
                taken.push(bound.clone());
                taken.len() - 1
            });
            shards[at % *SHARDS].1.push((at / *SHARDS, put));
        }
        let apply = |(leaves, own): &mut (Vec<(Leaf, bool)>, Vec<(usize, &Put<'_>)>)| {
            let (mut sums, mut room) = (Totals::default(), Vec::new());
            own.retain(|&(at, &put)| {
                let (leaf, goes_on) = &mut leaves[at];
                let key = puts::pack(put.0.app, put.0.name);
                *goes_on = *goes_on
                    && !leaf.is_too_large()
                    && puts::append_in_place(leaf, &mut sums, &key, put, &mut room).is_some();
                !*goes_on
            });
            sums
        };
        let sums: Vec<_> = shards.par_iter_mut().map(apply).collect();
        sums.into_iter().for_each(|sums| self.totals.add(sums));
        for (at, bound) in taken.into_iter().enumerate() {
            let leaf = mem::take(&mut shards[at % *SHARDS].0[at / *SHARDS].0);
            let is_too_large = leaf.is_too_large();
            *self.leaves.get_mut(&bound).expect("it was just there") = leaf;
            if is_too_large {
                self.reshape(bound);
            }
        }
        for (_, (record, place, shift)) in shards.into_iter().flat_map(|(_, rest)| rest) {
            self.append(*record, *place, Some(*shift), &mut Vec::new());
        }
    }
}
