//! What each of the leader's duties is given.

use std::time::Duration;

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
