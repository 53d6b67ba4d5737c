//! What the families of orders make a plan with.

use kedge_core::{
    ids::{AppName, Hash},
    policy::{App, Moment, Policy, PolicyChange, Standing, Subject},
    view::View,
};
use serde::Serialize;

use super::signed::SignedOrder;
pub(super) use super::steps::{Plan, Refusal, Step};
use crate::{admin::Outlook, state::State};

/// That a preview names. Each of one CA's mappings can override each of another's.
const MAX_LOSSES: usize = 50_000;

/// What each family's function returns. It describes the order before it checks it, since a stale
/// proposal is refused as stale, whatever else is wrong with it.
pub(super) type Planned = Result<Vec<Step>, Refusal>;

/// It can only read the state.
pub(super) struct Planner<'a> {
    pub state: &'a State,
    pub view: &'a View,
    pub policy: &'a Policy,
    pub signed: &'a SignedOrder,
    pub is_preview: bool,
    pub plan: Plan,
}

pub(super) fn unfit_unless(holds: bool, why: &str) -> Result<(), Refusal> {
    holds
        .then_some(())
        .ok_or_else(|| Refusal::Unfit(why.into()))
}

fn hash_of_topic(topic: &str) -> Hash {
    Hash::of("kedge topic", topic)
}

impl<'a> Planner<'a> {
    pub fn about(&mut self, topic: impl AsRef<str>) {
        self.plan.topic = Some(hash_of_topic(topic.as_ref()));
    }

    /// Ends the waiting proposals about `topic`. Unlike [`Self::about`], it also works for one admin's order.
    pub fn overtakes(&mut self, topic: &str) {
        self.plan.topics.push(hash_of_topic(topic));
    }

    /// `part` is what the order would replace.
    pub fn rests_on(&mut self, part: impl Serialize, changes: bool) {
        self.plan.outlook = Outlook::on(part, changes);
    }

    pub fn replaces<T: Serialize + PartialEq>(&mut self, now: Option<T>, new: T) {
        self.rests_on(&now, now.as_ref() != Some(&new));
    }

    pub fn takes_away(&mut self, lost: impl IntoIterator<Item = String>) {
        let lines = &mut self.plan.outlook.takes_away;
        if self.is_preview && lines.len() <= MAX_LOSSES {
            lines.extend(lost.into_iter().take(MAX_LOSSES + 1 - lines.len()));
            if let Some(last) = lines.get_mut(MAX_LOSSES) {
                *last = "more than these 50,000 things: make this change in smaller steps to see them all".into();
            }
        }
    }

    pub fn app(&self, name: &AppName) -> Result<&'a App, String> {
        let app = self.policy.apps.get(name);
        app.ok_or_else(|| format!("there is no app {name}: check its name"))
    }

    pub fn pronounce(&self, subject: Subject, revoked: bool) -> Step {
        let at = Moment::of(self.state.time_ms);
        Step::Say(PolicyChange::Standing(subject, Standing { at, revoked }))
    }
}
