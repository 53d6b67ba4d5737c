//! Silent members: which of them are leaving, and what is remembered of those that were dropped.

use kedge_core::{
    format::Format,
    ids::{IncarnationId, NodeId, PublicKey},
    log::Header,
    seats::Seat,
    status::Refusal,
    view::SlotState,
};
use serde::{Deserialize, Serialize};

use super::State;
use crate::candidate::{Candidate, MAX_SLOTS};

/// A member that lost its slot for its silence. It may join on the papers that it has, as it could have rebooted.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Dropped {
    pub node: NodeId,
    pub issuer: Option<PublicKey>,
    process: Option<IncarnationId>,
}

impl State {
    /// † A registry on probation may be on old disks, and the silent members may be the ones that would object.
    pub fn drops_silent(&self) -> bool {
        let is_cleared = self.has_witnesses_word() && !self.awaits_witnesses();
        self.view.drop_floor().is_some()
            && self.is_open()
            && (is_cleared || !self.is_on_probation())
    }

    /// For the nodes that have missed only blocks without effects. After a cold start they still wait for the [roll call](crate::roll).
    pub fn idle_header(&self) -> Option<Box<Header>> {
        (self.idle.clone()).filter(|_| self.is_open())
    }

    pub(super) fn mark_silent(&mut self, node: NodeId, is_silent: bool) {
        let Some(seat) = self.view.seat_of_node(&node) else {
            return;
        };
        let slot = &self.view.slots[&seat];
        if slot.state == SlotState::Member && !slot.is_removed() && slot.is_silent != is_silent {
            self.edit(seat, |it| (it.is_silent, it.leaving) = (is_silent, false));
            self.retire_banned();
        }
    }

    /// Lets just those silent members leave that can be spared. Any change of the view may change which those are.
    pub(super) fn settle_silent(&mut self) {
        let silent = self.seats_where(|it| it.is_silent);
        if silent.is_empty() {
            return;
        }
        let floor = self.drop_floor().filter(|_| self.drops_silent());
        let spare = floor.map(|floor| self.view.spare_among(floor, |it| it.is_silent));
        for seat in silent {
            let leaves = spare.as_ref().is_some_and(|it| it.contains(seat));
            let (slot, marks) = (&self.view.slots[&seat], (spare.is_some(), leaves));
            if (slot.is_silent, slot.leaving) != marks {
                self.edit(seat, |it| (it.is_silent, it.leaving) = marks);
            }
        }
    }

    /// Its process may register again.
    pub(super) fn drop_member(&mut self, seat: Seat) {
        let slot = &self.view.slots[&seat];
        self.dropped.push_back(Dropped {
            node: slot.node,
            issuer: slot.issuer,
            process: slot.incarnation.as_ref().map(|it| it.id),
        });
        // One that is forgotten joins as a new node would.
        if self.dropped.len() > MAX_SLOTS {
            self.dropped.pop_front();
        }
        self.vacate(seat, None);
    }

    pub fn find_dropped(&self, node: &NodeId) -> Option<&Dropped> {
        self.dropped.iter().rfind(|it| it.node == *node)
    }

    /// A dropped process that wakes after a later boot of its platform must not take that one's slot.
    pub(super) fn welcome_back(&mut self, candidate: &Candidate) {
        let (node, id) = (candidate.node, candidate.incarnation.id);
        let joins = self.count(|it| it.node == node && it.state == SlotState::Member) == 0;
        // A joiner can be sent back to waiting, and then needs its right to return again.
        let process = match self.view.format >= Format::V6 && joins && self.was_member(candidate) {
            true => (self.dropped.iter_mut().rfind(|it| it.node == node))
                .and_then(|it| it.process.replace(id)),
            false => self.forget_absence(node),
        };
        if let Some(earlier) = process.filter(|it| *it != id) {
            self.note_departure(earlier, Refusal::Replaced);
        }
    }

    /// Ends a former member's right to return on old papers. Returns the process that it had, if it was dropped.
    pub(super) fn forget_absence(&mut self, node: NodeId) -> Option<IncarnationId> {
        self.cut_off_members.remove(&node);
        self.forget_dropped(&node)
    }

    /// Returns the process that it had.
    pub(super) fn forget_dropped(&mut self, node: &NodeId) -> Option<IncarnationId> {
        let place = self.dropped.iter().rposition(|it| it.node == *node)?;
        self.dropped.remove(place)?.process
    }

    /// The issuer of each node that has a slot, or was dropped.
    pub fn issuers(&self) -> impl Iterator<Item = (NodeId, PublicKey)> {
        let seated = self.view.slots.values().map(|it| (it.node, it.issuer));
        let all = seated.chain(self.dropped.iter().map(|it| (it.node, it.issuer)));
        all.filter_map(|(node, issuer)| Some((node, issuer?)))
    }
}
