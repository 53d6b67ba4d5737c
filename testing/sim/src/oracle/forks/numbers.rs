//! A generation's seed always gives the same keys.

use std::collections::HashMap;

use kedge_core::{generations::NEWEST, ids::Hash};

use crate::{
    oracle::require,
    violation::Checked,
    world::{Pid, World},
};

#[derive(Default)]
pub(super) struct Numbers {
    derived: HashMap<(u32, Option<Hash>), Vec<u8>>,
}

impl World {
    pub(super) fn generation_gives_one_key(&mut self, pid: Pid) -> Checked {
        let Some((number, key)) = self.derive_at(pid, NEWEST) else {
            return Ok(());
        };
        let view = (self.processes[pid].gate()).and_then(|it| it.standing().view.clone());
        let seed = view.and_then(|it| Some(it.policy.generations.anchored.get(&number)?.hash));
        let known = self.forks().numbers.derived.entry((number, seed));
        require!(
            P1SameKey,
            *known.or_insert(key.clone()) == key,
            "a generation has two meanings: one seed of {number} gives two keys"
        );
        Ok(())
    }
}
