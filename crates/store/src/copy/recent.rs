//! The keys that blocks have written during a copy. Their records are newer than any peer's answer.

use std::collections::HashSet;

use kedge_core::ids::Hash;

pub struct RecentKeys {
    older: Generation,
    newer: Generation,
    capacity: usize,
}

#[derive(Default)]
struct Generation {
    /// It holds the keys of the blocks above this height.
    since: u64,
    keys: HashSet<[u8; 16]>,
}

impl RecentKeys {
    pub fn new(height: u64, capacity: usize) -> Self {
        let generation = || Generation {
            since: height,
            ..Generation::default()
        };
        Self {
            older: generation(),
            newer: generation(),
            capacity,
        }
    }

    /// An answer from below this height could undo a write that has been forgotten.
    pub fn since(&self) -> u64 {
        self.older.since
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.has(&fingerprint(key))
    }

    pub fn has(&self, fingerprint: &[u8; 16]) -> bool {
        self.newer.keys.contains(fingerprint) || self.older.keys.contains(fingerprint)
    }

    pub fn add_block(&mut self, height: u64, keys: impl Iterator<Item = Vec<u8>>) {
        self.newer.keys.extend(keys.map(|key| fingerprint(&key)));
        if self.newer.keys.len() >= self.capacity {
            let next = Generation {
                since: height,
                ..Generation::default()
            };
            self.older = std::mem::replace(&mut self.newer, next);
        }
    }
}

pub fn fingerprint(key: &[u8]) -> [u8; 16] {
    Hash::of_bytes(key).truncated()
}
