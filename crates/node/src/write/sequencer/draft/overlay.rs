//! The effects that are decided and not yet applied, and the newest of them for each key.
//!
//! It shares them with the jobs that pack them, so no record is copied unless its key is written again meanwhile.

use std::{collections::VecDeque, hash::BuildHasher, sync::Arc};

use bytes::Bytes;
use hashbrown::{DefaultHashBuilder, HashTable};
use kedge_core::{
    ids::AppId,
    log::{Effect, Entry, PutsRecord, Space},
};

use crate::write::sequencer::batch::Drafted;

type KeyParts<'a> = (AppId, Space, &'a [u8]);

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
    /// Each with its last version. None is empty.
    finished: VecDeque<(u64, Arc<Drafted>)>,
    open: Drafted,
    last_version: u64,
}

impl Effects {
    fn get(&self, version: u64) -> Entry<'_> {
        let later = self.finished.partition_point(|it| it.0 < version);
        let (last, batch) = match self.finished.get(later) {
            Some((last, batch)) => (*last, &**batch),
            None => (self.last_version, &self.open),
        };
        let at = batch.entries.len() - 1 - (last - version) as usize;
        batch.entries.get(at, &batch.buffer)
    }

    fn is_for(&self, key: KeyParts<'_>, hash: u64) -> impl Fn(&(u64, u64)) -> bool {
        move |it| it.0 == hash && self.get(it.1).key() == key
    }
}

impl Overlay {
    pub fn get(&self, key: KeyParts<'_>) -> Option<Entry<'_>> {
        let hash = self.hasher.hash_one(key);
        let (_, version) = self.newest.find(hash, self.effects.is_for(key, hash))?;
        Some(self.effects.get(*version))
    }

    /// What the effect with this version brings, unless it is applied or left encoded.
    pub fn value(&self, version: u64) -> Option<Bytes> {
        let unapplied = self.all.front()?.1..=self.effects.last_version;
        match unapplied
            .contains(&version)
            .then(|| self.effects.get(version))?
        {
            Entry::Whole(effect) => effect.secret(),
            Entry::Puts(_) => None,
        }
    }

    pub fn push(&mut self, effect: Effect) {
        self.note(Entry::Whole(&effect));
        self.effects.last_version = effect.version();
        self.effects.open.entries.push(effect);
    }

    pub fn push_puts(&mut self, record: PutsRecord<'_>) {
        self.note(Entry::Puts(record));
        self.effects.last_version = record.version();
        let Drafted { entries, buffer } = &mut self.effects.open;
        entries.push_puts(record, buffer);
    }

    /// How many the next batch has.
    pub fn open_len(&self) -> usize {
        self.effects.open.entries.len()
    }

    pub fn finish_batch(&mut self) -> Arc<Drafted> {
        let effects = &mut self.effects;
        let batch = Arc::new(effects.open.take());
        if !batch.entries.is_empty() {
            (effects.finished).push_back((effects.last_version, batch.clone()));
        }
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
        while finished.pop_front_if(|it| it.0 <= version).is_some() {}
    }

    fn note(&mut self, entry: Entry<'_>) {
        let (key, version) = (entry.key(), entry.version());
        assert!(self.all.back().is_none_or(|last| last.1 + 1 == version));
        let hash = self.hasher.hash_one(key);
        (self
            .newest
            .entry(hash, self.effects.is_for(key, hash), |it| it.0))
        .insert((hash, version));
        self.all.push_back((hash, version));
    }
}
