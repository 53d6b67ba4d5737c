//! What each of the leader's duties is given.

use std::time::Duration;

use kedge_consensus::{ProposalId, Replica};
use kedge_core::{genesis::Genesis as Known, trust::TrustRoot, wire};

use crate::{
    census::Census,
    fellows::{Fellow, Fellows},
    state::{Command, State},
};

/// What the leader works with.
pub(crate) struct Context<'a> {
    pub group: &'a mut Replica<State>,
    pub census: &'a Census,
    pub fellows: &'a Fellows,
    pub me: &'a Fellow,
    pub trust: &'a TrustRoot,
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

    pub fn needs_branch(&self) -> bool {
        self.state().needs_branch(self.group.group())
    }

    pub fn propose(&mut self, command: &Command) -> Option<ProposalId> {
        // Whatever a new group does belongs to its own branch.
        if self.needs_branch() && !matches!(command, Command::Branch(..)) {
            return None;
        }
        self.group.propose(wire::encode(command)).ok()
    }
}
