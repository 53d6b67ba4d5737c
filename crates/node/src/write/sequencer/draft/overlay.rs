//! The effects that are decided and not yet applied, and the newest of them for each key.
//!
//! It shares them with their blocks, so no record is copied unless its key is written again meanwhile.

use std::{collections::VecDeque, hash::BuildHasher, sync::Arc};

use hashbrown::{DefaultHashBuilder, HashTable};
use kedge_core::log::{Effect, Key};

#[derive(Default)]
pub(super) struct Overlay {
    effects: Effects,
    /// A key's hash, and the version of its newest effect.
    newest: HashTable<(u64, u64)>,
    /// The same for every effect, oldest first.
    all: VecDeque<(u64, u64)>,
    hasher: DefaultHashBuilder,
}

/// Their versions have no gaps.
#[derive(Default)]
struct Effects {
    /// None is empty.
    finished: VecDeque<Arc<Vec<Effect>>>,
    open: Vec<Effect>,
}

impl Effects {
    fn get(&self, version: u64) -> &Effect {
        let later = self
            .finished
            .partition_point(|it| it[it.len() - 1].version() < version);
        let batch = self.finished.get(later).map_or(&self.open, Arc::as_ref);
        &batch[(version - batch[0].version()) as usize]
    }

    fn is_for(&self, key: &Key, hash: u64) -> impl Fn(&(u64, u64)) -> bool {
        move |it| it.0 == hash && self.get(it.1).key() == key
    }
}

impl Overlay {
    pub fn get(&self, key: &Key) -> Option<&Effect> {
        let hash = self.hasher.hash_one(key);
        let (_, version) = self.newest.find(hash, self.effects.is_for(key, hash))?;
        Some(self.effects.get(*version))
    }

    pub fn push(&mut self, effect: Effect) {
        let (key, version) = (effect.key(), effect.version());
        assert!(self.all.back().is_none_or(|last| last.1 + 1 == version));
        let hash = self.hasher.hash_one(key);
        (self
            .newest
            .entry(hash, self.effects.is_for(key, hash), |it| it.0))
        .insert((hash, version));
        self.all.push_back((hash, version));
        self.effects.open.push(effect);
    }

    /// How many the next batch has.
    pub fn open_len(&self) -> usize {
        self.effects.open.len()
    }

    pub fn finish_batch(&mut self) -> Arc<Vec<Effect>> {
        let next = Vec::with_capacity(self.open_len());
        let batch = Arc::new(std::mem::replace(&mut self.effects.open, next));
        (self.effects.finished).extend((!batch.is_empty()).then(|| batch.clone()));
        batch
    }

    /// The store now has every effect through this version.
    pub fn on_applied(&mut self, version: u64) {
        while let Some(applied) = self.all.pop_front_if(|it| it.1 <= version) {
            if let Ok(entry) = self.newest.find_entry(applied.0, |it| *it == applied) {
                entry.remove();
            }
        }
        let finished = &mut self.effects.finished;
        while finished
            .pop_front_if(|it| it[0].version() <= version)
            .is_some()
        {}
    }
}
