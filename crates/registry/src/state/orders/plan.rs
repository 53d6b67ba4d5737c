//! An order's plan, and what the families of orders make it with.

use kedge_core::{
    format::Format,
    ids::{AppName, Hash, NodeId, PublicKey},
    policy::{App, Moment, Policy, PolicyChange, Standing, Subject},
    seats::Seat,
    view::View,
};
use serde::Serialize;

use super::signed::SignedOrder;
use crate::{
    admin::{Outlook, SetTime},
    state::State,
};

#[derive(Default)]
pub(crate) struct Plan {
    pub(super) outlook: Outlook,
    /// Stands for the setting that it replaces. A setting can come back to an earlier value, which a basis does not show.
    pub(super) topic: Option<Hash>,
    /// The same, for an order that replaces many.
    pub(super) topics: Vec<Hash>,
    pub(super) steps: Vec<Step>,
    pub(super) refusal: Option<Refusal>,
}

pub(super) enum Refusal {
    /// The admin log records it, which uses the order up.
    Final(String),
    /// It leaves no record, so the same order may come again.
    Unfit(String),
}

/// No step can fail. Those that name no change depend on the view that the earlier steps leave.
pub(super) enum Step {
    Set(PolicyChange),
    /// A revocation or a restoration, which a recovery must not lose.
    Say(PolicyChange),
    RotateKeys,
    Raise(Format),
    GuardDisks,
    EvictRevoked,
    RetireBanned,
    /// Calls off the removal of those that are no longer banned.
    Readmit(Vec<Seat>),
    Remove(Vec<NodeId>),
    AcceptLoss(Vec<NodeId>),
    CancelRemoval,
    SetTime(SetTime),
    Withdraw(Hash, Vec<PublicKey>),
    Recover {
        accept_loss: bool,
    },
}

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

impl From<String> for Refusal {
    fn from(why: String) -> Self {
        Self::Final(why)
    }
}

impl From<&str> for Refusal {
    fn from(why: &str) -> Self {
        Self::Final(why.into())
    }
}

impl Refusal {
    pub fn into_reason(self) -> String {
        let (Self::Final(why) | Self::Unfit(why)) = self;
        why
    }
}

pub(super) fn unfit_unless(holds: bool, why: &str) -> Result<(), Refusal> {
    holds
        .then_some(())
        .ok_or_else(|| Refusal::Unfit(why.into()))
}

impl<'a> Planner<'a> {
    pub fn about(&mut self, topic: impl AsRef<str>) {
        self.plan.topic = Some(Hash::of("kedge topic", topic.as_ref()));
    }

    /// `part` is what the order would replace.
    pub fn rests_on(&mut self, part: impl Serialize, changes: bool) {
        self.plan.outlook = Outlook::on(part, changes);
    }

    pub fn replaces<T: Serialize + PartialEq>(&mut self, now: Option<T>, new: T) {
        self.rests_on(&now, now.as_ref() != Some(&new));
    }

    pub fn takes_away(&mut self, lost: impl IntoIterator<Item = String>) {
        if self.is_preview {
            self.plan.outlook.takes_away.extend(lost);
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
