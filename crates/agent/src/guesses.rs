//! What the agent remembers of a key or a secret, so that the next call need not read it first.
//!
//! None of it is served. Each guess is checked by the very request that rests on it, and a wrong one only costs time.

use std::{collections::HashMap, hash::Hash};

use kedge_client::History;
use kedge_vault::KnownKey;
use parking_lot::Mutex;

/// Of each sort. A secret's has at most 64 KiB of labels.
const REMEMBERED: usize = 1024;

#[derive(Default)]
pub(crate) struct Guesses {
    /// By the client's count of changes of app, and the key's name.
    pub keys: Memory<(u64, String), KnownKey>,
    pub documents: OwnWrites<AfterWrite>,
    pub versions: OwnWrites<AfterPut>,
    /// The secrets that had labels at their last write.
    pub labelled: Memory<String, ()>,
}

/// What decides the bytes of Vault's next write.
pub(crate) struct AfterWrite {
    pub is_plain: bool,
    /// The newest number, and a hash of each value that may still be kept, if all are known.
    pub kept: Option<(u64, Vec<u64>)>,
}

/// What AWS's next put starts from.
pub(crate) struct AfterPut {
    /// As it was last read, but with the labels that were last written.
    pub history: History,
    pub puts_since_read: usize,
}

pub(crate) struct Memory<K, V>(Mutex<HashMap<K, V>>);

impl<K, V> Default for Memory<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Hash + Eq, V> Memory<K, V> {
    pub fn get(&self, key: &K) -> Option<V>
    where
        V: Clone,
    {
        self.0.lock().get(key).cloned()
    }

    pub fn set(&self, key: K, value: Option<V>) {
        let mut all = self.0.lock();
        all.remove(&key);
        if all.len() >= REMEMBERED {
            let mut keep = false;
            all.retain(|_, _| {
                keep = !keep;
                keep
            });
        }
        all.extend(value.map(|it| (key, it)));
    }
}

/// How this agent's last write left each secret. The next is sent on the condition that it still has that version.
pub(crate) struct OwnWrites<T>(Memory<String, Left<T>>);

struct Left<T> {
    version: u64,
    state: Option<T>,
    /// Another writer came before the last write. A wrong guess costs one more round trip, so none is made then.
    is_contended: bool,
}

impl<T> Default for OwnWrites<T> {
    fn default() -> Self {
        Self(Memory::default())
    }
}

impl<T> OwnWrites<T> {
    /// Only one write can follow that version.
    pub fn take(&self, name: &str) -> Option<(u64, T)> {
        let mut all = self.0.0.lock();
        let left = all.get_mut(name)?;
        let state = left.state.take().filter(|_| !left.is_contended)?;
        Some((left.version, state))
    }

    /// For a write that has replaced the version `before` with `version`.
    pub fn note(&self, name: &str, before: u64, version: u64, state: T) {
        let is_contended = (self.0.0.lock().get(name)).is_some_and(|it| it.version != before);
        let left = Left {
            version,
            state: Some(state),
            is_contended,
        };
        self.0.set(name.into(), Some(left));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_guess_follows_another_writer_until_that_has_stopped() {
        let own = OwnWrites::default();
        let write = |before, version| {
            own.note("a", before, version, ());
            own.take("a").map(|it| it.0)
        };
        let guesses = [(7, 8), (8, 9), (10, 11), (12, 13), (13, 14)].map(|it| write(it.0, it.1));
        assert_eq!(guesses, [Some(8), Some(9), None, None, Some(14)]);
        assert!(own.take("a").is_none());
    }

    #[test]
    fn it_never_outgrows_its_limit() {
        let memory = Memory::default();
        (0..3 * REMEMBERED).for_each(|it| memory.set(it, Some(())));
        assert!((REMEMBERED / 2..=REMEMBERED).contains(&memory.0.lock().len()));
    }
}
