//! What each of the leader's duties is given.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_consensus::{ProposalId, Replica};
use kedge_core::{genesis::Genesis as Known, trust::TrustRoot, wire};

use crate::{
    census::Census,
    fellows::{Fellow, Fellows},
    lead::ended::EndedTerms,
    starvation::Starvation,
    state::{Command, Leap, State},
    witnesses::Witnessing,
};

/// What the leader works with.
pub(crate) struct Context<'a> {
    pub group: &'a mut Replica<State>,
    pub census: &'a Census,
    pub starvation: &'a Starvation,
    pub ended_terms: &'a mut EndedTerms,
    pub fellows: &'a Fellows,
    pub me: &'a Fellow,
    pub trust: &'a TrustRoot,
    pub witnessing: &'a mut Witnessing,
    pub genesis: Known,
    pub now: Duration,
    pub vote_ms: u64,
    pub wall_ms: u64,
}

/// Whether this group has yet to store a block, and so many slots are not in it that they could cross a gap by themselves.
pub(crate) fn may_have_a_rival(group: &Replica<State>) -> bool {
    let slots = group.machine().view.policy.replicas.len();
    let absent = || {
        let processes = group.status().processes.into_iter();
        let joined = processes.filter(|it| Some(it.applied.group()) == group.group());
        slots.saturating_sub(BTreeSet::from_iter(joined.map(|it| it.peer.slot)).len())
    };
    group.machine().awaits_two_regions() && absent() >= (slots / 2).max(1)
}

impl Context<'_> {
    pub fn state(&self) -> &State {
        self.group.machine()
    }

    pub fn since(&self, then: Duration) -> Duration {
        self.now.saturating_sub(then)
    }

    /// Of this replica, and of each that has told it.
    pub fn wall_clocks(&self) -> impl Iterator<Item = u64> {
        let heard = self.fellows.iter().filter_map(|(_, it)| it.wall);
        let heard = heard.map(|(ms, at)| ms.saturating_add(self.since(at).as_millis() as u64));
        heard.chain([self.wall_ms])
    }

    /// The latest of the earliest majority, so that a minority moves it neither way.
    pub fn clock_of_most(&self) -> Option<u64> {
        let mut by_slot = BTreeMap::from([(self.me.slot, self.wall_ms)]);
        // A slot's dead process may still be linked, so its last word counts.
        let heard = (self.fellows.iter()).filter_map(|(_, it)| Some((it.slot, it.wall?)));
        let mut heard = Vec::from_iter(heard);
        heard.sort_by_key(|&(_, (_, at))| self.since(at));
        for (slot, (wall_ms, at)) in heard {
            let age_ms = self.since(at).as_millis() as u64;
            (by_slot.entry(slot)).or_insert(wall_ms.saturating_add(age_ms));
        }
        let mut walls = Vec::from_iter(by_slot.into_values());
        walls.sort_unstable();
        let replicas = self.state().view.policy.replicas.len();
        walls.get(replicas / 2).copied()
    }

    pub fn needs_branch(&self) -> bool {
        self.state().needs_branch(self.group.group())
    }

    pub fn propose(&mut self, command: &Command) -> Option<ProposalId> {
        // Whatever a new group does belongs to its own branch.
        if self.needs_branch() && !matches!(command, Command::Branch(..)) {
            return None;
        }
        let id = self.group.propose(wire::encode(command)).ok()?;
        self.foretell(command);
        Some(id)
    }

    /// Unlike other proposals, it can't wait until this replica has committed in its term.
    pub fn bridge_gap(&mut self, leap: Leap) {
        let command = Command::Gap(leap);
        self.group.bridge_gap(wire::encode(&command));
        self.foretell(&command);
    }

    fn foretell(&mut self, command: &Command) {
        let state = self.group.machine();
        if !state.witnesses().is_empty() {
            self.witnessing.forecast.note_proposal(state, command);
        }
    }
}
