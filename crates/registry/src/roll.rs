//! The roll call: who must be heard before a registry that may have gone back lets anything be served.
//!
//! Silence is not consent. A member that is off may be the only one whose disk did not go back.

use std::collections::BTreeMap;

use kedge_core::{
    format::Format,
    ids::{IncarnationId, NodeId},
    view::{Slot, SlotState, View},
};

use crate::state::State;

/// A member's word that it remembers nothing which the registry lacks.
#[derive(Clone, Copy, Default)]
pub(crate) struct Answer {
    /// The process that gave it, unless that has been paused.
    pub unbroken: Option<IncarnationId>,
}

/// The answers on the registry's present branch. None is on a disk.
#[derive(Default)]
pub(crate) struct Roll {
    branch: u64,
    epoch: u64,
    answers: BTreeMap<NodeId, Answer>,
}

impl Roll {
    pub fn follow(&mut self, view: &View) {
        self.epoch = view.epoch;
        let branch = view.branches.since_epoch();
        if std::mem::replace(&mut self.branch, branch) != branch {
            self.answers.clear();
        }
    }

    /// From a node that has checked its memory and its log against the view of this epoch.
    pub fn record(&mut self, node: NodeId, epoch: u64, answer: Answer) {
        if (self.branch..=self.epoch).contains(&epoch) {
            let known = self.answers.entry(node).or_default();
            known.unbroken = known.unbroken.or(answer.unbroken);
        }
    }

    /// After a cold start. A sequencer shows that some leader has heard enough.
    pub fn awaited(
        &self,
        state: &State,
        has_no_say: impl Fn(&NodeId, &View) -> bool,
    ) -> Vec<NodeId> {
        let is_due = state.is_open() && state.sequencer.is_none();
        let Some(proven) = state.proven_view().filter(|_| is_due) else {
            return Vec::new();
        };
        awaited(proven, &state.view, |node| {
            (self.answers.get(node).copied()).or(has_no_say(node, proven).then(Answer::default))
        })
    }
}

/// The members of `proven` that must still be heard. `view` is that one, with what was ordered since the doubt arose.
pub(crate) fn awaited(
    proven: &View,
    view: &View,
    answer: impl Fn(&NodeId) -> Option<Answer>,
) -> Vec<NodeId> {
    let members = || (proven.slots.iter()).filter(|(_, it)| it.state == SlotState::Member);
    // † A process that had its slot in that view remembers all that it has stored since, whatever its disk says.
    let has_run_on = |slot: &Slot| {
        let process = answer(&slot.node).and_then(|it| it.unbroken);
        process.is_some() && process == slot.incarnation.as_ref().map(|it| it.id)
    };
    let meets_every_quorum =
        2 * members().filter(|(_, it)| has_run_on(it)).count() > members().count();
    if meets_every_quorum || view.policy.excuses_absent || view.format < Format::V5 {
        return Vec::new();
    }
    let unexcused = members().filter(|(seat, slot)| {
        // † Or one admin could end the wait, by revoking the very node that would tell.
        let was_revoked = proven.is_banned(slot) && view.is_banned(slot);
        !was_revoked && !view.slots.get(seat).is_some_and(|it| it.accepts_loss)
    });
    let nodes = unexcused.map(|(_, it)| it.node);
    nodes.filter(|it| answer(it).is_none()).collect()
}
