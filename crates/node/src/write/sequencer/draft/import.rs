//! Deciding an import of a named key's versions.

use bytes::Bytes;
use kedge_core::{
    ids::AppId,
    log::{Key, Record, Revision, ValueRef},
    named::{ImportedVersion, KeyImport, KeyRefusal, KeyState},
    policy::Quota,
    revise::{Added, MAX_KEPT},
    wire,
    write::Outcome,
};

use super::{Draft, Facts, reservations::may_have_had};

impl Draft {
    pub(super) fn import_key(
        &mut self,
        (app, quota): (AppId, Quota),
        name: &str,
        import: &KeyImport,
        facts: &Facts<'_>,
    ) -> Outcome {
        let key = Key::named(app, name);
        let old = self.record(&key, facts);
        let record = match old.clone() {
            // An alias has the name.
            Some(old) if old.revisions.is_empty() => Err(KeyRefusal::Exists),
            Some(old) if KeyState::of(&old).doomed_from_s.is_some() => Err(KeyRefusal::Doomed),
            Some(old) if KeyState::of(&old).kind != import.kind() => Err(KeyRefusal::Differs),
            Some(old) => Ok(old),
            None => Ok(new_record(key, import)),
        };
        let retired_s = self.lifetimes.date_retirement(facts);
        let steps = record.and_then(|mut record| {
            let first = import.versions.first().map(|it| it.number.into());
            // The parts before it were only tried too.
            if import.is_trial && first > record.revisions.last().map(|it| it.number) {
                record.revisions.clear();
            }
            self.import_steps(record, import, retired_s)
        });
        let steps = match steps {
            Ok(steps) => steps,
            Err(refusal) => return Outcome::KeyRefused(refusal),
        };
        let newest = steps.last().and_then(|(it, _)| it.revisions.last());
        let added = Added {
            number: newest.map_or(0, |it| it.number),
            created_s: self.lifetimes.now_s(),
            has_labels: false,
        };
        if import.is_trial {
            let version = old.map_or(0, |it| it.version);
            return Outcome::Added { version, added };
        }
        match self.store_all(quota, old, steps, facts) {
            Outcome::Done { version } => Outcome::Added { version, added },
            refused => refused,
        }
    }

    /// Whether it gives one of a destroyed key's numbers other material. `None` if that can't be told yet.
    pub(super) fn takes_a_destroyed_number(
        &mut self,
        key: &Key,
        import: &KeyImport,
        facts: &Facts<'_>,
    ) -> Option<bool> {
        let (tombstone, record) = (self.tombstone(key, facts)?, self.record(key, facts));
        let is_new = |number| record.as_ref().and_then(|it| it.value(number)).is_none();
        let is_same = |given: &ImportedVersion| {
            let (had, stored) = (
                tombstone.get(&given.number.into())?,
                wire::encode(&given.material),
            );
            let mut forms = given.material.seed().into_iter().chain([&stored[..]]);
            Some(forms.any(|it| self.digest_key.value_hash(it).starts_with(had)))
        };
        let is_that_key = import.versions.iter().any(|it| is_same(it) == Some(true));
        Some(import.versions.iter().any(|given| {
            let number = given.number.into();
            // † A version that was dropped before its key was destroyed has left no hash.
            let is_doubtful = || !is_that_key && may_have_had(&tombstone, number);
            is_new(number) && is_same(given).map_or_else(is_doubtful, |it| !it)
        }))
    }

    /// The record after each new version, with that version's material. An effect brings only one value.
    fn import_steps(
        &self,
        mut record: Record,
        import: &KeyImport,
        retired_s: u32,
    ) -> Result<Vec<(Record, Bytes)>, KeyRefusal> {
        let (now_s, mut steps, mut before) = (self.lifetimes.now_s(), Vec::new(), None);
        record.version = self.header.version + 1;
        for (place, given) in import.versions.iter().enumerate() {
            let (number, stored) = (u64::from(given.number), wire::encode(&given.material));
            let value = ValueRef {
                version: record.version,
                len: stored.len() as u32,
                hash: self.digest_key.value_hash(&stored),
            };
            let deleted_s = given.is_retired.then_some(retired_s);
            let revisions = &mut record.revisions;
            // By the whole hash, which only an import keeps. A short one could be matched by trying.
            let newest = (revisions.last()).map(|it| (it.number, it.value.map(|it| it.hash)));
            let follows_newest = before.replace((number, Some(value.hash))) == newest;
            let seed = (given.material.seed()).map(|it| self.digest_key.value_hash(it));
            let is_same = |it: &Revision| {
                let mut hashes = seed.into_iter().chain([value.hash]);
                it.value.is_some_and(|it| match given.created_s {
                    // Release 0.5.0's restore dates each version, and after a match would overwrite the key's settings.
                    Some(_) => it.hash == value.hash,
                    None => hashes.any(|hash| it.has_hash(hash)),
                })
            };
            match revisions.binary_search_by_key(&number, |it| it.number) {
                // † An import that succeeds has left each of its numbers with its own material.
                Ok(at) if is_same(&revisions[at]) => {
                    if at + 1 == revisions.len() && !given.is_retired {
                        // It was retired only to show that more was to come.
                        revisions[at].deleted_s = None;
                    } else if place + 1 < import.versions.len() {
                        revisions[at].deleted_s = revisions[at].deleted_s.or(deleted_s);
                    }
                }
                // † Or whoever may manage a key could give it a version whose material they know.
                Err(_) if follows_newest => {
                    if revisions.len() >= MAX_KEPT as usize {
                        return Err(KeyRefusal::TooManyVersions);
                    }
                    revisions.push(Revision {
                        number,
                        created_s: given.created_s.unwrap_or(now_s),
                        deleted_s,
                        ..Revision::plain(value)
                    });
                    given.material.scheme.context.store_in(&mut record);
                    steps.push((record.clone(), stored.into()));
                    record.version += 1;
                }
                _ => return Err(KeyRefusal::Differs),
            }
        }
        if steps.is_empty() {
            steps.push((record, Bytes::new()));
        }
        Ok(steps)
    }
}

fn new_record(key: Key, import: &KeyImport) -> Record {
    let mut record = Record::empty(key);
    let state = KeyState {
        kind: import.kind(),
        allows_deletion: import.allows_deletion,
        ..KeyState::default()
    };
    state.store_in(&mut record);
    record
}
