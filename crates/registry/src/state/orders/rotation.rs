//! Orders that make and retire generations of the master secret.

use kedge_core::{
    format::Format,
    generations::{GenerationChange, PER_ERA, Rotation},
    ids::AppName,
    policy::PolicyChange,
};

use super::{
    plan::{Planned, Planner, Step},
    signed::require,
};

impl Planner<'_> {
    /// One that is under way gives way to it, since a node that was revoked since may have its seed.
    pub(super) fn rotate(&self) -> Planned {
        require(
            self.view.secret.is_anchored(),
            "there is no master secret yet: wait until the cluster serves",
        )?;
        let generations = &self.policy.generations;
        let number = generations.next(self.view.era);
        let number = number.filter(|_| generations.anchored.len() < PER_ERA as usize - 1);
        let number = number.ok_or("a cluster has at most 999 rotations")?;
        let order = self.signed.order.hash();
        let change = GenerationChange::Order(Rotation { number, order });
        Ok(vec![Step::Set(PolicyChange::Generations(change))])
    }

    pub(super) fn retire(&mut self, app: &AppName, number: u32, is_retired: bool) -> Planned {
        let policy = self.policy;
        let now = (policy.generations.retired.get(app)).is_some_and(|it| it.contains(&number));
        self.about(format!("generation {number} {app}"));
        self.replaces(Some(now), is_retired);
        self.takes_away(is_retired.then(|| format!("app {app}'s keys of generation {number}")));
        self.app(app)?;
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
        let change = GenerationChange::Retire(app.clone(), number, is_retired);
        let date = GenerationChange::Date(app.clone(), number, self.state.time_ms);
        let changes = [change]
            .into_iter()
            .chain((self.view.format >= Format::V8).then_some(date));
        Ok(Vec::from_iter(
            changes.map(|it| Step::Set(PolicyChange::Generations(it))),
        ))
    }
}
