//! Ordering, anchoring and retiring generations of the master secret.

use kedge_core::{
    generations::{Generation, GenerationChange, PER_ERA, Rotation},
    ids::{AppName, Hash},
    policy::PolicyChange,
};

use super::{State, orders::require};

impl State {
    /// One that is under way gives way to it, since a node that was revoked since may have its seed.
    pub(super) fn rotate(&mut self, order: Hash) -> Result<(), String> {
        require(
            self.view.secret.is_anchored(),
            "there is no master secret yet: wait until the cluster serves",
        )?;
        let generations = &self.view.policy.generations;
        let number = generations.next(self.view.era);
        let number = number.filter(|_| generations.anchored.len() < PER_ERA as usize - 1);
        let number = number.ok_or("a cluster has at most 999 rotations")?;
        self.change_generations(GenerationChange::Order(Rotation { number, order }));
        Ok(())
    }

    pub(super) fn anchor_generation(&mut self, number: u32, hash: Hash) {
        let pending = self.view.policy.generations.pending(self.view.era);
        if pending.is_some_and(|it| it.number == number) {
            let since_ms = self.time_ms;
            self.change_generations(GenerationChange::Anchor(
                number,
                Generation {
                    hash,
                    since_ms,
                    version: 0,
                },
            ));
        }
    }

    pub(super) fn retire(
        &mut self,
        app: AppName,
        number: u32,
        is_retired: bool,
    ) -> Result<(), String> {
        let policy = &self.view.policy;
        require(
            policy.apps.contains_key(&app),
            format!("there is no app {app}: check its name"),
        )?;
        require(
            number < policy.generations.newest(),
            format!(
                "only a generation before the newest, {}, can be retired",
                policy.generations.newest()
            ),
        )?;
        require(
            policy.generations.knows(number) || policy.generations.era_of(number) < self.view.era,
            format!("there is no generation {number}: see `kedge secret list`"),
        )?;
        self.change_generations(GenerationChange::Retire(app, number, is_retired));
        Ok(())
    }

    fn change_generations(&mut self, change: GenerationChange) {
        self.set(PolicyChange::Generations(change));
    }
}
