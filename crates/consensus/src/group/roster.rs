//! How a leader replaces dead processes: a newcomer learns, then takes over the vote of its slot.
//! When only a bare majority is left, the silent voters are demoted, so that one more can restart.

use super::Group;
use crate::{
    membership::{Change, MAX_SLOTS, NodeId, slot_of},
    peers::Peers,
};

/// The next step towards one live voter for each slot. A voter that still answers keeps its vote, so its clone stays
/// a learner, and two clones never take turns.
pub(super) fn next_change(
    group: &Group,
    peers: &Peers,
    is_lost: impl Fn(NodeId) -> bool,
) -> Option<Change> {
    let membership = &group.membership;
    if !membership.outgoing.is_empty() {
        return Some(Change::EndSwap);
    }
    let is_silent = |id| id != group.raft.id && peers.with_id(id).is_none();
    let learner_of = |slot| {
        membership
            .learners
            .iter()
            .copied()
            .find(|&id| slot_of(id) == slot)
    };

    // † Only a learner that has stored the log may vote: its slot's old votes and disk may be gone.
    let is_ready = |new| !is_silent(new) && group.is_caught_up(new);
    let give_vote = |new| {
        let mut voters = membership.voters.iter().copied();
        match voters.find(|&old| slot_of(old) == slot_of(new)) {
            Some(old) => is_silent(old).then_some(Change::BeginSwap { old, new }),
            None => Some(Change::BeginPromotion(new)),
        }
    };
    let learners = membership.learners.iter().copied();
    let swap = learners.filter(|&new| is_ready(new)).find_map(give_vote);
    let demote = || {
        let voters = membership.voters.iter().copied();
        let (lost, left): (Vec<_>, Vec<_>) = voters.partition(|&id| is_silent(id) && is_lost(id));
        let change = Change::BeginDemotion(*lost.first()?, lost.get(1).copied());
        (left.len() == MAX_SLOTS / 2 + 1).then_some(change)
    };
    let add = || {
        peers.iter().find_map(|(peer, report)| {
            let is_free = report.is_free_for(group.number);
            let has_room = learner_of(peer.slot).is_none() && !membership.contains(report.id);
            (is_free && has_room).then_some(Change::AddLearner(report.id))
        })
    };
    let remove = || {
        membership
            .learners
            .iter()
            .copied()
            .find(|&id| is_silent(id))
            .map(Change::RemoveLearner)
    };
    swap.or_else(add).or_else(remove).or_else(demote)
}
