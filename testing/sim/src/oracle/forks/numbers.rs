//! No version, generation or named key's version ever gets a second meaning, whatever has gone back.

use std::{collections::HashMap, time::Duration};

use kedge_core::{
    generations::NEWEST,
    ids::Hash,
    log::{Effect, Key, Space},
    view::View,
};

use super::Forks;
use crate::{
    oracle::require,
    violation::Checked,
    world::{Pid, World},
};

/// Each number's first meaning, with the time at which it showed.
#[derive(Default)]
pub(super) struct Numbers {
    versions: HashMap<u64, (Key, Duration)>,
    key_versions: HashMap<(Key, u64), (Hash, Duration)>,
    generations: HashMap<u32, (Hash, Duration)>,
    derived: HashMap<u32, Vec<u8>>,
}

impl Forks {
    pub(super) fn is_given_since(&self, version: u64, since: Duration) -> bool {
        (self.numbers.versions.get(&version)).is_some_and(|it| it.1 >= since)
    }

    /// A node applies the effect.
    pub(super) fn versions_have_one_meaning(&mut self, effect: &Effect, now: Duration) -> Checked {
        let (version, key) = (effect.version(), effect.key());
        let (first, at) = self
            .numbers
            .versions
            .entry(version)
            .or_insert((key.clone(), now));
        require!(
            P2Saved,
            first == key,
            "a version has two meanings: {version} is of {key:?}, and was of {first:?} at {at:?}"
        );
        if let Effect::Put { record, value } = effect
            && let Some(newest) = record.revisions.last()
            && key.space == Space::Key
            && !value.is_empty()
        {
            let (number, seed) = (newest.number, Hash::of_bytes(value));
            let known = self.numbers.key_versions.entry((key.clone(), number));
            let (first, at) = *known.or_insert((seed, now));
            require!(
                P1SameKey,
                first == seed,
                "a key's version has two meanings: {number} of {key:?} has another seed than at {at:?}"
            );
            self.count("named keys' versions");
        }
        Ok(())
    }

    /// A registry or a node has this view.
    pub(in crate::oracle) fn generations_have_one_meaning(
        &mut self,
        view: &View,
        now: Duration,
    ) -> Checked {
        for (&number, it) in &view.policy.generations.anchored {
            let (first, at) = *self
                .numbers
                .generations
                .entry(number)
                .or_insert((it.hash, now));
            require!(
                P1SameKey,
                first == it.hash,
                "a generation has two meanings: {number} has another seed than at {at:?}"
            );
        }
        Ok(())
    }
}

impl World {
    pub(super) fn generation_gives_one_key(&mut self, pid: Pid) -> Checked {
        let Some((number, key)) = self.derive_at(pid, NEWEST) else {
            return Ok(());
        };
        require!(
            P1SameKey,
            *self
                .forks()
                .numbers
                .derived
                .entry(number)
                .or_insert(key.clone())
                == key,
            "a generation has two meanings: {number} gives two keys"
        );
        Ok(())
    }
}
