//! Raft identities, and which of them make a quorum.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::{Slot, duty::SlotSet};

pub(crate) const MAX_SLOTS: usize = 5;

/// A Raft identity: random, with the slot in its low three bits.
///
/// † It belongs to one process in one group and is never stored, so no restart or clone can vote under it again.
pub(crate) type NodeId = u64;

pub(crate) fn fresh_id(slot: Slot, rng: &mut ChaCha8Rng) -> NodeId {
    // The top bit keeps it from being Raft's invalid id, zero.
    (rng.random::<u64>() << 3) | (1 << 63) | u64::from(slot)
}

pub(crate) fn slot_of(id: NodeId) -> Slot {
    (id & 7) as Slot
}

pub(crate) fn slots_of(ids: impl IntoIterator<Item = NodeId>) -> SlotSet {
    ids.into_iter().map(slot_of).collect()
}

/// A Raft configuration. `voters` has at most one identity for each slot, as has `outgoing` during a change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub voters: Vec<NodeId>,
    pub outgoing: Vec<NodeId>,
    pub learners: Vec<NodeId>,
}

/// One step from a configuration to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    AddLearner(NodeId),
    RemoveLearner(NodeId),
    /// Enters a joint configuration, in which a learner takes the vote of its slot.
    BeginSwap {
        old: NodeId,
        new: NodeId,
    },
    /// Leaves any joint configuration.
    EndSwap,
    /// Enters one in which silent voters lose their vote.
    BeginDemotion(NodeId, Option<NodeId>),
    /// Enters one in which a learner gets the vote that its slot lost.
    BeginPromotion(NodeId),
}

impl Membership {
    /// Whether those that `agrees` holds for are a majority, † of both halves during a swap.
    pub fn has_quorum(&self, agrees: impl Fn(NodeId) -> bool) -> bool {
        let majority =
            |half: &[NodeId]| half.iter().filter(|&&id| agrees(id)).count() * 2 > half.len();
        majority(&self.voters) && (self.outgoing.is_empty() || majority(&self.outgoing))
    }

    /// Whether a majority of the voters is less than a majority of the slots.
    pub fn is_shrunk(&self, slots: u8) -> bool {
        !self.voters.is_empty() && self.voters.len() / 2 < usize::from(slots / 2)
    }

    /// Sets such that a majority of each is a quorum, from a majority of the slots.
    pub fn electorates(self, slots: u8) -> Vec<Vec<NodeId>> {
        // † Learners have no say here, so a shrunk group's third slot must be its third voter.
        let mut electorates = match self.is_shrunk(slots) {
            true => self.voters.iter().map(|&id| vec![id]).collect(),
            false => vec![self.voters],
        };
        electorates.extend(Some(self.outgoing).filter(|half| !half.is_empty()));
        electorates
    }

    pub fn voting_slots(&self) -> SlotSet {
        slots_of(self.voters.iter().chain(&self.outgoing).copied())
    }

    pub fn votes(&self, id: NodeId) -> bool {
        self.voters.contains(&id) || self.outgoing.contains(&id)
    }

    /// Whether it votes only in the new half of a change.
    pub fn is_taking_over(&self, id: NodeId) -> bool {
        !self.outgoing.is_empty() && !self.outgoing.contains(&id)
    }

    pub fn contains(&self, id: NodeId) -> bool {
        self.votes(id) || self.learners.contains(&id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_swap_needs_both_halves_and_learners_never_count() {
        let joint = Membership {
            voters: vec![1, 2, 4],
            outgoing: vec![1, 2, 3],
            learners: vec![5],
        };
        let quorum = |ids: &[NodeId]| joint.has_quorum(|id| ids.contains(&id));
        assert!(quorum(&[1, 2]) && quorum(&[1, 3, 4]));
        assert!(!quorum(&[1, 3]) && !quorum(&[1, 4]) && !quorum(&[1, 5]));
        assert!(!Membership::default().has_quorum(|_| true));
    }

    #[test]
    fn a_shrunk_groups_electorates_leave_no_voter_out() {
        let three = Membership {
            voters: vec![1, 2, 3],
            ..Membership::default()
        };
        assert_eq!(three.clone().electorates(3), [[1, 2, 3]]);
        assert_eq!(three.electorates(5), [[1], [2], [3]]);
    }
}
