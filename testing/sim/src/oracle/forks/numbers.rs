//! No version or generation is given two meanings.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use kedge_core::{generations::NEWEST, log::ERA_SHIFT};

use super::Forks;
use crate::{
    oracle::require,
    violation::Checked,
    world::{Pid, World},
};

/// Each number's meanings, with the time at which the last was given.
#[derive(Default)]
pub(super) struct Numbers {
    /// By chance, or by recoveries that could know nothing of each other.
    pub repeated_eras: BTreeSet<u32>,
    writes: HashMap<u64, (Vec<usize>, Duration)>,
    keys: HashMap<u32, (Vec<Vec<u8>>, Duration)>,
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
    /// Whether the registry has gone back since then, and no admin has accepted a loss for that. If
    /// anyone knew of the first meaning, answers that lack it are judged for that.
    fn may_be_unaware_of(&mut self, given_at: Duration) -> bool {
        let setback = self.registry.setbacks.last().copied();
        self.count("numbers given again, where none could know");
        setback >= Some(given_at) && setback > self.recoveries.loss_accepted_at
    }

    /// A node applies the write.
    pub(super) fn version_has_one_meaning(
        &mut self,
        version: u64,
        write: usize,
        now: Duration,
    ) -> Checked {
        let Some(at) = give(self.numbers.writes.entry(version).or_default(), write, now) else {
            return Ok(());
        };
        let era = (version >> ERA_SHIFT) as u32;
        require!(
            P2Saved,
            self.may_be_unaware_of(at) || self.numbers.repeated_eras.contains(&era),
            "a number has two meanings: version {version} is write {write}, and was another at {at:?}"
        );
        Ok(())
    }
}

impl World {
    pub(super) fn generation_has_one_meaning(&mut self, pid: Pid) -> Checked {
        let (now, Some((number, key))) = (self.now, self.derive_at(pid, NEWEST)) else {
            return Ok(());
        };
        let forks = self.forks();
        let Some(at) = give(forks.numbers.keys.entry(number).or_default(), key, now) else {
            return Ok(());
        };
        require!(
            P1SameKey,
            number > 0 && forks.may_be_unaware_of(at),
            "a number has two meanings: generation {number} gives another key than at {at:?}"
        );
        Ok(())
    }
}
