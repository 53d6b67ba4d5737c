//! Finds out whether this replica votes. What it remembers is no guide, since it may have been demoted while it
//! was paused or cut off.

use kedge_consensus::Position;

use crate::Registry;

pub struct VoteCheck {
    round: u64,
    /// What the leader had committed at that round, once it has finished.
    committed: Option<Position>,
}

impl Registry {
    /// Starts a quorum round.
    pub fn check_vote(&mut self) -> VoteCheck {
        let (round, committed) = (self.rounds.request(), None);
        VoteCheck { round, committed }
    }

    /// `None` until this replica has applied every change of voters that was committed before the check began.
    pub fn has_vote(&self, check: &mut VoteCheck) -> Option<bool> {
        check.committed = check.committed.or(self.rounds.committed_by(check.round));
        (self.group.applied() >= check.committed?).then(|| self.is_voting())
    }
}
