//! No version or generation is given two meanings.

use std::{collections::HashMap, time::Duration};

use kedge_core::{generations::NEWEST, ids::Hash, view::View};

use super::Forks;
use crate::{
    oracle::require,
    violation::Checked,
    world::{Pid, World},
};

/// Each number's meanings, with the time at which the last was given.
#[derive(Default)]
pub(super) struct Numbers {
    writes: HashMap<u64, (Vec<usize>, Duration)>,
    seeds: HashMap<u32, (Vec<Hash>, Duration)>,
    keys: HashMap<(u32, Option<Hash>), Vec<u8>>,
}

/// Returns when the number last got another meaning, if this one is new.
fn give<T: PartialEq>(
    known: &mut (Vec<T>, Duration),
    meaning: T,
    now: Duration,
) -> Option<Duration> {
    if known.0.contains(&meaning) {
        return None;
    }
    known.0.push(meaning);
    Some(std::mem::replace(&mut known.1, now)).filter(|_| known.0.len() > 1)
}

impl Forks {
    /// Whether the registry went back between the two, and no admin had accepted a loss for that. If
    /// anyone knew of the first meaning, answers that lack it are judged for that.
    fn may_be_unaware_of(&mut self, given_at: Duration, again_at: Duration) -> bool {
        // A block may be applied long after it was made, so either may be the earlier.
        let (given_at, again_at) = (given_at.min(again_at), given_at.max(again_at));
        let mut setbacks = self.registry.setbacks.iter().copied();
        let setback = setbacks.rfind(|it| *it <= again_at);
        let mut losses = self.recoveries.losses_accepted_at.iter().copied();
        let loss = losses.rfind(|it| *it <= again_at);
        self.count("numbers given again, where none could know");
        // A disaster strikes after all else of its moment.
        setback >= Some(given_at) && setback >= loss
    }

    /// A node applies the write.
    pub(super) fn version_has_one_meaning(
        &mut self,
        version: u64,
        write: usize,
        (asked_at, now): (Duration, Duration),
    ) -> Checked {
        let Some(at) = give(
            self.numbers.writes.entry(version).or_default(),
            write,
            asked_at,
        ) else {
            return Ok(());
        };
        // A recovery for which a majority vouches must keep a block that may have been acknowledged.
        let kept_at = self.recoveries.vouched_at.filter(|it| asked_at < *it);
        require!(
            P2Saved,
            [
                asked_at,
                now,
                kept_at.map_or(now, |it| it - Duration::from_nanos(1))
            ]
            .into_iter()
            .any(|it| self.may_be_unaware_of(at, it)),
            "a number has two meanings: version {version} is write {write}, and was another at {at:?}"
        );
        Ok(())
    }
}

impl Forks {
    /// A registry or a node has this view.
    pub(in crate::oracle) fn generations_have_one_meaning(
        &mut self,
        view: &View,
        now: Duration,
    ) -> Checked {
        for (&number, it) in &view.policy.generations.anchored {
            let Some(at) = give(self.numbers.seeds.entry(number).or_default(), it.hash, now) else {
                continue;
            };
            require!(
                P1SameKey,
                self.may_be_unaware_of(at, now),
                "a number has two meanings: generation {number} has another seed than at {at:?}"
            );
        }
        Ok(())
    }
}

impl World {
    pub(super) fn seed_gives_one_key(&mut self, pid: Pid, view: &View) -> Checked {
        let Some((number, key)) = self.derive_at(pid, NEWEST) else {
            return Ok(());
        };
        let seed = (view.policy.generations.anchored.get(&number)).map(|it| it.hash);
        let known = self.forks().numbers.keys.entry((number, seed));
        require!(
            P1SameKey,
            *known.or_insert(key.clone()) == key,
            "a number has two meanings: one seed of generation {number} gives two keys"
        );
        Ok(())
    }
}
