//! Giving each share a place in the log, so that any node can tell a watch from before it.

use bytes::Bytes;
use kedge_core::{
    ids::AppId,
    log::{ERA_SHIFT, Key},
    policy::{Apps, Fate, Share},
};

use super::{Draft, Facts};

/// Other apps' writes share the block, and wait while it is drafted.
const MAX_A_BLOCK: usize = 500;
const MAX_LOOK_UPS_A_BLOCK: usize = 4000;

/// The shares that may lack their records.
#[derive(Default)]
pub(super) struct Mounts {
    /// The apps that the walks cover, and the one that has to be left out.
    covered: (Apps, Option<AppId>),
    /// The last goes first, so that a new share does not wait for a term's first walk, which is over all.
    walks: Vec<Walk>,
}

/// Over the shares that one change of the policy may have made.
struct Walk {
    before: Apps,
    after: Apps,
    last: Option<Share>,
}

impl Mounts {
    fn follow(&mut self, apps: &Apps, lost: Option<AppId>) {
        if self.covered.1 != lost {
            *self = Self::default();
        }
        let (before, _) = std::mem::replace(&mut self.covered, (apps.clone(), lost));
        if before != *apps {
            let (after, last) = (apps.clone(), None);
            self.walks.push(Walk {
                before,
                after,
                last,
            });
        }
    }

    fn next(&mut self, most: usize) -> Vec<Share> {
        while let Some(walk) = self.walks.last_mut() {
            let shares = (walk.after).shares_since(&walk.before, walk.last.as_ref(), most);
            walk.last = shares.last().cloned();
            if shares.len() < most {
                self.walks.pop();
            }
            if !shares.is_empty() {
                return shares;
            }
        }
        Vec::new()
    }
}

impl Draft {
    /// Call it before deciding writes.
    pub fn note_mounts(&mut self, facts: &Facts<'_>) {
        let (apps, lost) = (&facts.policy.apps, facts.store.lost_app());
        self.mounts.follow(apps, lost);
        let (mut room, mut look_ups) = (MAX_A_BLOCK, 0);
        while room > 0 && look_ups < MAX_LOOK_UPS_A_BLOCK {
            let shares = self.mounts.next(room);
            if shares.is_empty() {
                return;
            }
            // Finding its place takes a walk as long as many look-ups.
            look_ups += MAX_A_BLOCK;
            for (owner, reader) in shares {
                let reader = apps.get(&reader);
                let reader = reader.filter(|it| it.fate != Fate::Destroyed && Some(it.id) != lost);
                if reader.is_some_and(|it| self.note(Key::mount(it.id, owner.as_str()), facts)) {
                    room -= 1;
                }
            }
        }
    }

    /// Returns whether it had no record yet.
    fn note(&mut self, key: Key, facts: &Facts<'_>) -> bool {
        let old = self.record(&key, facts);
        // A recovery may have lost the share, and kept its record.
        let era = self.header.version >> ERA_SHIFT;
        let is_new = old.as_ref().is_none_or(|it| it.version >> ERA_SHIFT != era);
        if is_new {
            let nothing = (Bytes::new(), self.digest_key.value_hash(&[]));
            self.put(key, old, nothing, None, facts);
        }
        is_new
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use kedge_core::{
        format::Format,
        ids::AppName,
        policy::{Policy, PolicyChange, Quota},
        trust::TrustRoot,
    };
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    fn all(apps: &Apps) -> BTreeSet<Share> {
        let shares = apps.after(None, usize::MAX).flat_map(|(owner, app)| {
            (app.shares.keys()).map(|reader| (owner.clone(), reader.clone()))
        });
        shares.collect()
    }

    #[test]
    fn the_walks_meet_each_share_that_a_scan_does_and_none_after_a_change_of_quota() {
        let name = |it: usize| format!("app{it}").parse::<AppName>().unwrap();
        for seed in 0..20 {
            let mut rng = ChaCha20Rng::seed_from_u64(seed);
            let mut policy = Policy::first(&TrustRoot::empty(Format::NEWEST));
            let (mut mounts, mut met) = (Mounts::default(), BTreeSet::new());
            for _ in 0..30 {
                for _ in 0..rng.random_range(0..200) {
                    let [owner, reader] = [1500, 5].map(|it| name(rng.random_range(0..it)));
                    policy.apply(PolicyChange::Share(owner, reader, BTreeSet::new()));
                }
                mounts.follow(&policy.apps, None);
                met.extend(mounts.next(rng.random_range(1..100)));
            }
            while let shares @ [_, ..] = &mounts.next(7)[..] {
                assert!(shares.len() <= 7);
                met.extend(shares.iter().cloned());
            }
            assert_eq!(met, all(&policy.apps));

            let (owner, _) = met.pop_first().unwrap();
            policy.apply(PolicyChange::App(owner, Quota::of_new_app()));
            mounts.follow(&policy.apps, None);
            assert_eq!(mounts.next(7), []);
        }
    }
}
