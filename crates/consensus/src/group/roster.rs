//! How a leader replaces dead processes: a newcomer learns, then takes over the vote of its slot.

use super::Group;
use crate::{
    Position,
    membership::{Change, slot_of},
    peers::Peers,
};

/// The next step towards one live voter for each slot. A voter that still answers keeps its vote, so its clone stays
/// a learner, and two clones never take turns.
pub(super) fn next_change(group: &Group, peers: &Peers) -> Option<Change> {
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

    let swap = membership
        .voters
        .iter()
        .filter(|&&old| is_silent(old))
        .find_map(|&old| {
            // † Only a learner that has stored the log may vote: its slot's old votes and disk may be gone.
            let new = learner_of(slot_of(old))
                .filter(|&new| !is_silent(new) && group.is_caught_up(new))?;
            Some(Change::BeginSwap { old, new })
        });
    let add = || {
        peers.iter().find_map(|(peer, report)| {
            let is_free = report.group.is_none_or(|number| number == group.number)
                && report.stored.map_or(0, Position::group) <= group.number;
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
    swap.or_else(add).or_else(remove)
}
