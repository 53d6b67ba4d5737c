//! Anchoring a new generation of the master secret.

use std::sync::Arc;

use kedge_core::{
    format::Format,
    generations::{Generation, GenerationChange},
    ids::Hash,
    policy::PolicyChange,
};

use super::State;

impl State {
    /// For a command that may begin a branch, on which versions and generations then leap.
    pub(super) fn with_new_numbers(&mut self, command: impl FnOnce(&mut Self)) {
        let before = self.view.branches.since_epoch();
        command(self);
        // † The disks may have gone back, and lost a history that gave out the next numbers.
        if self.view.branches.since_epoch() != before && self.view.format >= Format::V5 {
            let view = Arc::make_mut(&mut self.view);
            let generations = Arc::make_mut(&mut view.policy).generations.edit();
            generations.leap(&view.branches, view.era);
        }
    }

    pub(super) fn anchor_generation(&mut self, number: u32, hash: Hash) {
        let pending = self.view.policy.generations.pending(self.view.era);
        if pending.is_some_and(|it| it.number == number) {
            let since_ms = self.time_ms;
            let version = (self.stored_version)
                .filter(|_| self.view.format >= Format::V6)
                .unwrap_or(0);
            let anchor = GenerationChange::Anchor(
                number,
                Generation {
                    hash,
                    since_ms,
                    version,
                },
            );
            self.set(PolicyChange::Generations(anchor));
        }
    }
}
