//! An order's plan: its steps, or why it is refused.

use std::sync::Arc;

use kedge_core::{
    format::Format,
    ids::{Hash, NodeId, PublicKey},
    policy::{Policy, PolicyChange},
    seats::Seat,
    view::Change,
    witnesses::Witness,
};

use crate::admin::{Outlook, SetTime};

#[derive(Default)]
pub(crate) struct Plan {
    pub(super) outlook: Outlook,
    /// Stands for the setting that it replaces. A setting can come back to an earlier value, which a basis does not show.
    pub(super) topic: Option<Hash>,
    /// The same, for an order that replaces many.
    pub(super) topics: Vec<Hash>,
    /// The action's own, if that is quicker to make while planning.
    pub(super) description: Option<String>,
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
    /// They change only apps and trusted CAs, and this policy has those that they lead to. It is its plan's only step.
    SetAll(Vec<Change>, Arc<Policy>),
    /// A revocation or a restoration, which a recovery must not lose.
    Say(PolicyChange),
    RotateKeys,
    Raise(Format),
    GuardDisks,
    EvictRevoked,
    SetMinimum(u16),
    RetireBanned,
    /// Calls off the removal of those that are no longer banned.
    Readmit(Vec<Seat>),
    Remove(Vec<NodeId>),
    AcceptLoss(Vec<NodeId>),
    CancelRemoval,
    SetWitnesses(Vec<Witness>),
    AbandonWitnesses,
    SetTime(SetTime),
    Withdraw(Hash, Vec<PublicKey>),
    Recover {
        accept_loss: bool,
    },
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
