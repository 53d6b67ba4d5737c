//! Anchoring a new generation of the master secret.

use kedge_core::{
    generations::{Generation, GenerationChange},
    ids::Hash,
    policy::PolicyChange,
};

use super::State;

impl State {
    pub(super) fn anchor_generation(&mut self, number: u32, hash: Hash) {
        let pending = self.view.policy.generations.pending(self.view.era);
        if pending.is_some_and(|it| it.number == number) {
            let since_ms = self.time_ms;
            let anchor = GenerationChange::Anchor(number, Generation { hash, since_ms });
            self.set(PolicyChange::Generations(anchor));
        }
    }
}
