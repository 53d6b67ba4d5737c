//! After a cold start: which members have stored writes above the head, and so must make the first blocks.
//!
//! A registry that went back has forgotten that it anchored those, and a member that never heard of that can't object.

use std::{collections::BTreeSet, time::Duration};

use kedge_core::{ids::NodeId, status::Refusal};

use super::{Census, Seated};
use crate::{
    roll::{Log, members},
    state::State,
};

/// For an excused member to read its disk, and to have a whole state. `status` names any other after this long.
const PATIENCE: Duration = Duration::from_secs(15);

pub(crate) enum Tails {
    /// Some member has yet to tell.
    Unknown,
    /// The highest version of each running member that has any.
    Known(Vec<(u64, NodeId)>),
}

impl Tails {
    /// Whether no member may have stored later writes than this one.
    pub fn lets_lead(&self, node: &NodeId) -> bool {
        let Self::Known(all) = self else {
            return false;
        };
        let own = all.iter().find(|it| it.1 == *node).map(|it| it.0);
        own >= all.iter().map(|it| it.0).max()
    }
}

impl Census {
    pub fn review_roll(&mut self, state: &State, now: Duration) {
        if self.roll.ended_at.is_none()
            && state.is_on_probation()
            && self.roll.has_quorum(&state.view)
            && self.awaited(state).is_empty()
        {
            self.roll.ended_at = Some(now);
        }
    }

    /// Whether nodes may read before a block is anchored. A member that is yet to answer may still bring a tail.
    pub fn lets_read(&self, state: &State) -> bool {
        !state.may_have_tails()
            || self
                .possible_holders(state)
                .is_subset(&state.descent.passed_over)
    }

    /// The members that reads have waited for long enough, unless one is known to have a tail.
    pub fn to_pass_over(&self, state: &State, now: Duration) -> Option<BTreeSet<NodeId>> {
        if self.lets_read(state)
            || now < self.roll.ended_at? + PATIENCE
            || self.owed(state).next().is_some()
        {
            return None;
        }
        let has_no_claim = |it: &NodeId| {
            self.roll.log_of(it) == Log::Unread || state.descent.passed_over.contains(it)
        };
        Some(self.possible_holders(state)).filter(|all| all.iter().all(has_no_claim))
    }

    /// † The members that have answered, and may have an acknowledged write above the head. Only admins give one up.
    fn owed<'a>(&'a self, state: &'a State) -> impl Iterator<Item = (u64, NodeId)> + 'a {
        let is_due = state.may_have_tails() && !state.view.policy.excuses_absent;
        let slots = members(&state.view).filter(move |it| is_due && !it.accepts_loss);
        slots.map(|it| it.node).filter_map(|node| {
            let version = match self.roll.log_of(&node) {
                // A log that its disk can't give back is as lost as an emptied one.
                Log::Unread if self.has_failed_disk(&node) => return None,
                Log::Unread => u64::MAX,
                Log::Read { tail_version } => tail_version?,
            };
            let is_moot = self.roll.disproves(state.proven_view()?, version)
                || self.strangers.contains_key(&node)
                || self.comes_too_late(state, &node);
            (self.roll.has_answered(&node) && !is_moot).then_some((version, node))
        })
    }

    fn has_failed_disk(&self, node: &NodeId) -> bool {
        let own = self.members().find(|it| it.1.slot.node == *node);
        let report = own.and_then(|it| it.1.report.as_ref());
        report.is_some_and(|it| matches!(it.0.refusal, Some(Refusal::Disk(_))))
    }

    /// Those of them that hold everything up.
    pub fn overdue(&self, state: &State, now: Duration) -> Vec<NodeId> {
        let is_late = (self.roll.ended_at).is_some_and(|at| now >= at + PATIENCE);
        let last = self.owed(state).map(|it| it.0).max().filter(|_| is_late);
        let owed = self.owed(state).filter(|it| Some(it.0) == last);
        owed.map(|it| it.1).collect()
    }

    /// Whether it may have a tail that reads have gone on without.
    pub fn comes_too_late(&self, state: &State, node: &NodeId) -> bool {
        state.descent.passed_over.contains(node) && self.may_hold_a_tail(node)
    }

    fn may_hold_a_tail(&self, node: &NodeId) -> bool {
        self.roll.log_of(node) != Log::Read { tail_version: None }
    }

    /// A revoked member too, since it can be restored.
    fn possible_holders(&self, state: &State) -> BTreeSet<NodeId> {
        let nodes = members(&state.view).map(|it| it.node);
        nodes.filter(|it| self.may_hold_a_tail(it)).collect()
    }

    pub fn tails(&self, state: &State, now: Duration) -> Tails {
        let Some(proven) = state.proven_view().filter(|_| state.may_have_tails()) else {
            return Tails::Known(Vec::new());
        };
        let Some(is_patient) = self.roll.ended_at.map(|at| now < at + PATIENCE) else {
            return Tails::Unknown;
        };
        let mut all = Vec::from_iter(self.owed(state));
        if all.iter().any(|it| it.0 == u64::MAX) {
            return Tails::Unknown;
        }
        for (_, member) in self.members().filter(|it| may_come_to_store(it.1, now)) {
            let is_whole = member
                .live_report(now)
                .is_some_and(|it| it.height.is_some());
            match self.roll.log_of(&member.slot.node) {
                _ if self.comes_too_late(state, &member.slot.node) => {}
                Log::Unread if is_patient && !self.roll.disproves(proven, u64::MAX) => {
                    return Tails::Unknown;
                }
                // One that is only cut off from its peers is waited for, however long that takes.
                Log::Read {
                    tail_version: Some(version),
                } if (is_patient || is_whole) && !self.roll.disproves(proven, version) => {
                    all.push((version, member.slot.node))
                }
                _ => {}
            }
        }
        Tails::Known(all)
    }
}

fn may_come_to_store(member: &Seated, now: Duration) -> bool {
    let is_out = |it: &Refusal| {
        it.is_stranger()
            || matches!(
                it,
                Refusal::Disk(_) | Refusal::Stopping | Refusal::AwaitingSecret
            )
    };
    (member.live_report(now)).is_some_and(|it| !it.refusal.as_ref().is_some_and(is_out))
}
