//! The later generations' seeds, read from the store and kept in memory, so that keys need no disk.

use std::{collections::BTreeMap, sync::Arc};

use kedge_core::{
    crypto::SecretKey,
    derive::{LaterSecrets, MasterSecret},
    generations::{self, Rotation},
    ids::Hash,
    log::Record,
    view::View,
};
use kedge_store::{Store, Which};

#[derive(Default)]
pub(crate) struct Seeds {
    held: Vec<Seed>,
    /// What a peer has given in an era, for use until the store has been read in it.
    lent: (u32, Vec<MasterSecret>),
    /// The epoch and the height at which the store was last looked at, and whether nothing was lacking.
    looked_at: Option<(u64, u64, bool)>,
    /// In which it last read a store that had caught up.
    era: Option<u32>,
    /// Those that may be derived from.
    pub usable: Arc<LaterSecrets>,
    usable_hashes: BTreeMap<u32, Hash>,
}

struct Seed {
    rotation: Rotation,
    record: Record,
    /// Its block is at this height or lower.
    height: u64,
    secret: MasterSecret,
}

impl Seeds {
    /// `store` is given while it has caught up in this era. Returns whether [`Self::usable`] has changed.
    pub fn follow(&mut self, store: Option<&Store>, view: &View) -> bool {
        let height = store.map_or(0, |it| it.applied().height);
        if (self.looked_at).is_some_and(|it| it.0 == view.epoch && (it.2 || it.1 == height)) {
            return false;
        }
        let generations = &view.policy.generations;
        let is_read = store.is_some_and(|store| self.read(store, view));
        let may_use = |seed: &&Seed| match generations.anchored.get(&seed.rotation.number) {
            // † A recovery may have given up its block, and then nobody could derive its keys again.
            _ if self.era != Some(view.era) => false,
            // † Only the seed that the registry has anchored.
            Some(anchored) => anchored.hash == seed.secret.hash(),
            // A recovery or a cold start may have lost the view that had it, and its keys may be in use.
            None => seed.record.version <= last_of_earlier_branches(view),
        };
        if is_read || self.lent.0 != view.era {
            self.lent.1.clear();
        }
        let lent = self.lent.1.iter().filter_map(|secret| {
            let hash = secret.hash();
            let anchored = generations.anchored.iter().find(|it| it.1.hash == hash);
            Some((*anchored?.0, secret))
        });
        let held = (self.held.iter().filter(may_use)).map(|it| (it.rotation.number, &it.secret));
        let usable = Vec::from_iter(lent.chain(held));
        let hashes = BTreeMap::from_iter(usable.iter().map(|(number, it)| (*number, it.hash())));
        let began_at = view.branches.last().map_or(0, |it| it.after.head.height);
        let has_all = is_read
            && height >= began_at
            && generations
                .anchored
                .keys()
                .all(|it| hashes.contains_key(it))
            && (generations.pending(view.era)).is_none_or(|it| self.of(it).is_some());
        self.looked_at = Some((view.epoch, height, has_all));
        let has_changed = hashes != self.usable_hashes;
        if has_changed {
            (self.usable, self.usable_hashes) = (Arc::new(usable.into_iter().collect()), hashes);
        }
        has_changed
    }

    /// They count only where the view has their hashes.
    pub fn on_lent(&mut self, seeds: Vec<SecretKey>, view: &View) {
        let secrets = seeds.into_iter().map(MasterSecret::from_key);
        (self.lent, self.looked_at) = ((view.era, secrets.collect()), None);
    }

    /// The usable ones that it has from its own store.
    pub fn to_lend(&self) -> Vec<SecretKey> {
        let is_usable =
            |it: &&Seed| self.usable_hashes.get(&it.rotation.number) == Some(&it.secret.hash());
        let usable = self.held.iter().filter(is_usable);
        usable.map(|it| it.secret.key().clone()).collect()
    }

    pub fn lacks_any(&self, view: &View) -> bool {
        let mut anchored = view.policy.generations.anchored.keys();
        anchored.any(|it| !self.usable_hashes.contains_key(it))
    }

    /// What the registry may anchor, once a majority has stored the blocks through `stored`, and this node has marked them.
    pub fn report(&self, view: &View, stored: u64) -> Option<(u32, Hash)> {
        let seed = self.of(view.policy.generations.pending(view.era)?)?;
        // † Its keys must be as safe as a write that was acknowledged.
        (seed.height <= stored).then(|| (seed.rotation.number, seed.secret.hash()))
    }

    /// Whether it has read its store, and can't give the keys of the newest generation.
    pub fn lacks_newest(&self, view: &View) -> bool {
        let newest = view.policy.generations.newest();
        newest > 0 && self.era == Some(view.era) && !self.usable_hashes.contains_key(&newest)
    }

    fn of(&self, rotation: Rotation) -> Option<&Seed> {
        self.held.iter().find(|seed| seed.rotation == rotation)
    }

    /// Keeps what the store has. Returns whether it could read all of them.
    fn read(&mut self, store: &Store, view: &View) -> bool {
        let mut records = store.records_of(generations::OWNER, usize::MAX);
        // A seed is hidden until a sequencer has seen its block anchored.
        records.retain(|it| it.current().is_some());
        self.held.retain(|seed| records.contains(&seed.record));
        self.era = Some(view.era);
        let mut is_read = true;
        for record in &records {
            if self.held.iter().any(|seed| seed.record == *record) {
                continue;
            }
            let read = || {
                let (_, bytes) = store.reader().get(&record.key, Which::Current).ok()??;
                Some(Seed {
                    rotation: Rotation::of(&record.key)?,
                    record: record.clone(),
                    height: store.applied().height,
                    secret: MasterSecret::from_key(SecretKey::from_bytes(*bytes.first_chunk()?)),
                })
            };
            let seed = read();
            is_read &= seed.is_some();
            self.held.extend(seed);
        }
        is_read
    }
}

/// A seed up to this version may be of a generation that the view does not know.
fn last_of_earlier_branches(view: &View) -> u64 {
    view.first_version()
        .max(view.policy.generations.leaps.version)
}

#[cfg(test)]
mod tests {
    use kedge_core::{format::Format, generations::Generation, log::ValueRef, trust::TrustRoot};
    use kedge_testkit::store::Node;

    use super::*;

    #[test]
    fn a_seed_that_a_recovery_has_given_up_is_not_used_from_memory() {
        let secret = MasterSecret::from_key(SecretKey::from_bytes([9; 32]));
        let (number, hash) = (1, secret.hash());
        let mut view = View::first(&TrustRoot::empty(Format::NEWEST));
        let anchored = &mut Arc::make_mut(&mut view.policy).generations.edit().anchored;
        anchored.insert(
            number,
            Generation {
                hash,
                since_ms: 0,
                version: 0,
            },
        );
        let rotation = Rotation {
            number,
            order: hash,
        };
        let value = ValueRef {
            version: 1,
            len: 32,
            hash: secret.digest_key().value_hash(&[]),
        };
        let seed = Seed {
            rotation,
            record: Record::plain(rotation.key(), value, None, None),
            height: 1,
            secret,
        };
        let mut seeds = Seeds {
            held: vec![seed],
            era: Some(0),
            ..Seeds::default()
        };
        seeds.follow(None, &view);
        assert!(seeds.usable_hashes.contains_key(&1) && !seeds.lacks_newest(&view));

        (view.era, view.epoch) = (1, view.epoch + 1);
        seeds.follow(None, &view);
        assert!(seeds.usable_hashes.is_empty());
        view.epoch += 1;
        seeds.follow(Some(&Node::new(1).store), &view);
        assert!(seeds.usable_hashes.is_empty() && seeds.lacks_newest(&view));
    }
}
