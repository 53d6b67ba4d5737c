//! Reserving a named key's next number in an anchored block, before a later block gives it a seed.
//!
//! A failover drops the blocks that were not anchored, and a recovery from old disks may bring them back.
//! The next sequencer never sees them, but it finds the reservation and skips the number.
//! A destroyed key leaves one too, so that the next key of its name goes on from its numbers.

mod tombstones;

use std::collections::VecDeque;

use bytes::Bytes;
use hashbrown::HashMap;
use kedge_core::{
    generations::NEWEST,
    log::{Effect, Key, Record, Revision, ValueRef},
};

pub(super) use self::tombstones::may_have_had;
use super::{Draft, Facts};
use crate::message::{ClientWrite, Forwarded};

/// Those of this term.
#[derive(Default)]
pub(super) struct Reservations {
    open: HashMap<Key, Open>,
    /// Each with the version that must be applied first.
    waiting: VecDeque<(u64, Key, Waiter)>,
    /// The one that the write being decided has just made.
    made: Option<Key>,
}

enum Waiter {
    Client(Forwarded),
    Schedule(ClientWrite),
}

/// Its record has the highest number.
struct Open {
    lowest: u32,
    /// The version of its first record.
    since: u64,
    waiting: usize,
    /// Its record stays until the key has this number, since those below may have had seeds.
    passed: u64,
}

fn newest_number(record: Option<&Record>) -> u64 {
    (record.and_then(|it| it.revisions.last())).map_or(0, |it| it.number)
}

impl Draft {
    /// For the named key's next seed. `None` if no number is left.
    pub(super) fn next_number(&self, key: &Record, chance: u64, facts: &Facts<'_>) -> Option<u32> {
        let reservation = key.key.reservation();
        let reserved = match self.reservations.open.get(&reservation) {
            Some(open) if newest_number(Some(key)) < open.lowest.into() => {
                return Some(open.lowest).filter(|it| *it < NEWEST);
            }
            Some(_) => None,
            // † An earlier term may have given a seed to each number that it reserved.
            None => self.record(&reservation, facts),
        };
        let version = self.header.version + 1;
        let after = |last| {
            facts
                .policy
                .generations
                .next_version(last, version, chance, facts.first_format)
        };
        Some(after(key)?.max(after(reserved.as_ref().unwrap_or(key))?))
    }

    /// For a key that has just been destroyed.
    pub(super) fn reserve_numbers_of(&mut self, key: &Record, chance: u64, facts: &Facts<'_>) {
        let next = self.next_number(key, chance, facts).unwrap_or(NEWEST);
        let key = key.key.reservation();
        if let Some(open) = self.reservations.open.get_mut(&key) {
            (open.lowest, open.passed) = (next, next.into());
        }
        let reserved = newest_number(self.record(&key, facts).as_ref());
        self.store_reservation(key, reserved.max(u64::from(next) - 1), facts);
    }

    /// Whether the number may get its seed now. If not, the write must wait for the reservation that this makes.
    pub(super) fn reserve(&mut self, key: &Key, number: u32, facts: &Facts<'_>) -> bool {
        let key = key.reservation();
        // † A reservation that is not anchored could be dropped along with the seed.
        let anchored = facts.store.record(&key);
        if self.reservations.open.get(&key).is_some_and(|open| {
            anchored.is_some_and(|it| {
                it.version >= open.since && newest_number(Some(&it)) >= number.into()
            })
        }) {
            return true;
        }
        let reserved = newest_number(self.record(&key, facts).as_ref());
        self.reservations.open.entry(key.clone()).or_insert(Open {
            lowest: number,
            since: self.header.version + 1,
            waiting: 0,
            passed: reserved,
        });
        self.reservations.made = Some(key.clone());
        self.store_reservation(key, (reserved + 1).max(number.into()), facts);
        false
    }

    fn store_reservation(&mut self, key: Key, number: u64, facts: &Facts<'_>) {
        let (old, version) = (self.record(&key, facts), self.header.version + 1);
        let (len, hash) = (0, self.digest_key.value_hash(&[]));
        let mut record = Record {
            version,
            ..Record::empty(key)
        };
        record.revisions.push(Revision {
            number,
            ..Revision::plain(ValueRef { version, len, hash })
        });
        let value = Bytes::new();
        self.push(old, Effect::Put { record, value }, facts);
    }

    /// Keeps a write that was left undecided, if it is known what it waits for.
    pub(super) fn keep(&mut self, write: Forwarded) {
        match self.reservations.made.take() {
            Some(key) => self.wait_for(key, Waiter::Client(write)),
            None => self.recall.keep(Some(write)),
        }
    }

    /// The same for a scheduled rotation.
    pub(super) fn keep_scheduled(&mut self, rotation: ClientWrite) {
        match self.reservations.made.take() {
            Some(key) => self.wait_for(key, Waiter::Schedule(rotation)),
            None => self.recall.keep(None),
        }
    }

    pub(super) fn is_reserved(&self, key: &Key) -> bool {
        self.reservations.open.contains_key(&key.reservation())
    }

    fn wait_for(&mut self, key: Key, waiter: Waiter) {
        let Reservations { open, waiting, .. } = &mut self.reservations;
        open.entry(key.clone()).and_modify(|it| it.waiting += 1);
        waiting.push_back((self.header.version, key, waiter));
    }

    pub fn has_reserved_write(&self, facts: &Facts<'_>) -> bool {
        (self.reservations.waiting.front()).is_some_and(|it| it.0 <= facts.store.applied().version)
    }

    /// Decides the write that has waited longest. A reservation ends with the last write that waited for it.
    pub fn take_reserved_write(&mut self, facts: &Facts<'_>) {
        let Some((_, key, waiter)) = self.reservations.waiting.pop_front() else {
            return;
        };
        let named = key.reserved_for();
        match waiter {
            Waiter::Client(write) => self.take(write, facts),
            Waiter::Schedule(rotation) => self.take_scheduled(rotation, facts),
        }
        match self.reservations.open.get_mut(&key) {
            Some(open) if open.waiting > 1 => open.waiting -= 1,
            _ => {
                let passed = (self.reservations.open.remove(&key)).map_or(0, |it| it.passed);
                if newest_number(self.record(&named, facts).as_ref()) >= passed {
                    let old = self.record(&key, facts);
                    self.delete(key, old, facts);
                }
            }
        }
    }
}
