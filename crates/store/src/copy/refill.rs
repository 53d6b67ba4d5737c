//! Taking lost records and values from blocks that the store has already applied, or jumped over.

use std::collections::BTreeMap;

use kedge_core::log::{Block, Effect};

use crate::{Store, frame::Change, index::pack};

impl Store {
    /// Takes what the store lacks from those of `blocks` that lead, without a gap, to the applied one.
    /// Returns how many those are.
    pub fn refill(&mut self, blocks: &[Block]) -> u64 {
        let by_hash = BTreeMap::from_iter(blocks.iter().map(|it| (it.head().hash, it)));
        // Past a gap, a block could bring back a key that a later one deleted.
        let chain = std::iter::successors(by_hash.get(&self.applied.head().hash), |block| {
            by_hash.get(&block.header().parent)
        });
        let count = chain.clone().count() as u64;
        let newest_first = Vec::from_iter(chain.flat_map(|block| block.effects().iter().rev()));
        self.refill_records(&newest_first);
        self.refill_values(&newest_first);
        count
    }

    fn refill_records(&mut self, newest_first: &[&Effect]) {
        let mut last = BTreeMap::new();
        for effect in newest_first {
            last.entry(pack(effect.key())).or_insert(effect);
        }
        let changes = (last.into_values())
            .filter(|effect| self.record(effect.key()).as_ref() != effect.record())
            .map(|effect| match effect.record() {
                Some(record) => Change::Put(record.clone()),
                None => Change::Delete(effect.key().clone(), 0),
            });
        self.merge_changes(changes.collect());
        self.check_digest();
    }

    fn refill_values(&mut self, effects: &[&Effect]) {
        let state = self.shared.state.read();
        let missing = effects.iter().filter_map(|effect| {
            let Effect::Put { record, value } = effect else {
                return None;
            };
            let key = pack(&record.key);
            let placed = state.index.get(&key)?.placed(record.brought()?)?;
            (placed.is_missing()).then(|| ((key, placed.value), value.clone()))
        });
        let missing = missing.collect();
        drop(state);
        self.merge_values(missing);
    }
}
