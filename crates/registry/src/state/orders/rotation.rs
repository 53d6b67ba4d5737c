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
        // A restore retires its newest too, if the old cluster had.
        let is_undone = now && !is_retired && self.view.format >= Format::V8;
        require(
            number < policy.generations.newest() || is_undone,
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

#[test]
fn a_retirement_and_its_undoing_are_dated() {
    use kedge_core::{generations::Generation, trust::TrustRoot, view::View};

    use super::signed::SignedOrder;
    use crate::{
        admin::{Action, Order},
        state::State,
    };

    for (format, dates) in [(Format::V7, [None, None]), (Format::V8, [Some(1), Some(2)])] {
        let (mut view, pay): (_, AppName) = (
            View::first(&TrustRoot::empty(format)),
            "pay".parse().unwrap(),
        );
        let (hash, since_ms, version) = (Default::default(), 0, 0);
        let second = GenerationChange::Anchor(
            1,
            Generation {
                hash,
                since_ms,
                version,
            },
        );
        let policy = view.edit_policy();
        policy.admins.keys.push(Default::default());
        policy.apply(PolicyChange::App(pay.clone(), Default::default()));
        policy.apply(PolicyChange::Generations(second));
        let mut state = State::with_view(view.into());
        let plan = |state: &State, number, is_retired| {
            let order = Order {
                nonce: Default::default(),
                era: 0,
                after: state.action_count(),
                action: Action::Retire(pay.clone(), number, is_retired),
                basis: None,
            };
            state.plan(&SignedOrder::supposed(order, &state.view), false)
        };
        let after = [true, false].map(|is_retired| {
            for step in plan(&state, 0, is_retired).steps {
                let Step::Set(change) = step else {
                    panic!("it only sets the policy");
                };
                state.set(change);
            }
            state.view.policy.generations.last_ruled_ms(&pay, 0)
        });
        // As a restore can leave it.
        state.set(PolicyChange::Generations(GenerationChange::Retire(
            pay.clone(),
            1,
            true,
        )));
        let is_undone = plan(&state, 1, false).refusal.is_none();
        assert_eq!(is_undone, format == Format::V8);
        assert!(plan(&state, 1, true).refusal.is_some());
        assert_eq!(after, dates);
    }
}
