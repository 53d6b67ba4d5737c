//! An index in parts, each a range of keys that one thread can build by itself.

use std::collections::BTreeMap;

use super::{Bound, Index};

/// Each with the lowest key that it may hold. Its leaf under the empty key stands for a leaf at that bound.
pub struct Parts(Vec<(Bound, Index)>);

impl Parts {
    pub fn new(first: Index) -> Self {
        Self(vec![(Bound::new(), first)])
    }

    /// Takes an index of loaded leaves, whose bounds lie above those of all parts so far.
    pub fn push(&mut self, index: Index) {
        let is_loaded =
            |(bound, leaf): &(&Bound, &super::Leaf)| leaf.count > 0 || !bound.is_empty();
        match index.leaves.iter().find(is_loaded) {
            Some((floor, _)) if floor.is_empty() => self.0 = vec![(Bound::new(), index)],
            Some((floor, _)) => self.0.push((floor.clone(), index)),
            None => {}
        }
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Which part has this key.
    pub fn of(&self, key: &[u8]) -> usize {
        self.0.partition_point(|(floor, _)| floor.as_slice() <= key) - 1
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Index> {
        self.0.iter_mut().map(|(_, index)| index)
    }

    pub fn value_bytes(&self) -> u64 {
        self.0.iter().map(|(_, it)| it.totals.value_bytes).sum()
    }

    /// Makes one part of them all.
    pub fn join(&mut self) -> &mut Index {
        let later = self.0.split_off(1);
        let whole = &mut self.0[0].1;
        if later.is_empty() {
            return whole;
        }
        let mut leaves = vec![std::mem::take(&mut whole.leaves)];
        for (floor, mut part) in later {
            let first = part.take_out(&Bound::new());
            if first.count > 0 {
                part.insert_leaf(floor, first);
            }
            whole.totals.add(part.totals);
            whole.ends.append(part.ends);
            leaves.push(part.leaves);
        }
        // Built in one go, the tree's nodes are full.
        whole.leaves = BTreeMap::from_iter(leaves.into_iter().flatten());
        whole
    }

    pub fn into_whole(mut self) -> Index {
        self.join();
        self.0.swap_remove(0).1
    }
}
