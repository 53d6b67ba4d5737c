//! Everyone whom old disks may name as a member.
//!
//! The [roll call](crate::roll) ends early only if the nodes that have not run on could have stored no write by
//! themselves. They may have done so on the disks of any earlier moment, with that moment's members and minimum.

use std::{borrow::Cow, collections::BTreeMap};

use kedge_core::{
    format::Format,
    ids::NodeId,
    status::Refusal,
    view::{SlotState, View},
};
use serde::{Deserialize, Serialize};

use super::{State, regions::binds_a_rival};
use crate::candidate::MAX_SLOTS;

/// What a minimum of two or three comes to: a lone member stores no write unless the admins have accepted its loss.
const NO_LONE_MEMBER: u16 = 2;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Past {
    /// † Also those that have left, since their keys and disks may be anywhere.
    members: BTreeMap<NodeId, Membership>,
    /// Some are missing, so it proves nothing.
    has_holes: bool,
}

/// The worst of all the views in which a node was a member.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Membership {
    /// The number to which the members could shrink unawares.
    fewest: u16,
    /// `None` if it has had several.
    region: Option<String>,
    /// Whether a rival group could begin with one region's members.
    is_unbound: bool,
}

impl Past {
    /// As much as these views tell, for a registry whose own record has gone back.
    pub fn of_views<'a>(views: impl Iterator<Item = &'a View>) -> Self {
        let mut past = Self::default();
        for view in views {
            past.note(view, u16::MAX);
            for (node, _) in &view.vacated {
                past.members.entry(*node).or_insert(Membership {
                    fewest: NO_LONE_MEMBER,
                    region: None,
                    is_unbound: true,
                });
            }
        }
        past
    }

    /// Whether each write of this history, and of any that has left it, was stored by a node that `has_run_on`.
    pub fn vouches(&self, has_run_on: impl Fn(&NodeId) -> bool) -> bool {
        !self.has_holes && are_too_few(self.others(&has_run_on))
    }

    /// Whether a group that has declared this one dead had to [hear](super::regions) a node that `has_run_on`.
    pub fn rules_out_a_rival(&self, has_run_on: impl Fn(&NodeId) -> bool) -> bool {
        let others = || self.others(&has_run_on);
        let region = others().next().and_then(|it| it.region.as_ref());
        // † Its first block needed a member of a second region, unless its own has only one.
        let is_bound = |it: &Membership| {
            region.is_some() && it.region.as_ref() == region && it.fewest >= NO_LONE_MEMBER
        };
        // † Or unless its disks are from a time with one region, witnesses or the standing excuse.
        let unbound = others().filter(|it| it.is_unbound);
        !self.has_holes && others().all(is_bound) && are_too_few(unbound)
    }

    fn others(&self, has_run_on: &impl Fn(&NodeId) -> bool) -> impl Iterator<Item = &Membership> {
        let others = self.members.iter().filter(|(node, _)| !has_run_on(node));
        others.map(|(_, it)| it)
    }

    fn note(&mut self, view: &View, at_most: u16) {
        let slots = || (view.slots.values()).filter(|it| it.state == SlotState::Member);
        // † Members can lose their slots unawares, down to the minimum.
        let staying = slots().filter(|it| !it.leaving).count();
        let fewest = staying.min(view.policy.min_nodes.min(at_most).into()) as u16;
        let is_unbound = !binds_a_rival(view);
        // † A removal can be cancelled, so those that are leaving count too.
        for slot in slots() {
            let known = self.members.entry(slot.node).or_insert_with(|| Membership {
                fewest,
                region: Some(slot.region.clone()),
                is_unbound,
            });
            // † Old disks have the minimum of their own time.
            known.fewest = known.fewest.min(fewest);
            known.region.take_if(|it| *it != slot.region);
            known.is_unbound |= is_unbound;
        }
    }
}

/// Whether, in each view, those of them that were members were no majority of its fewest.
fn are_too_few<'a>(others: impl Iterator<Item = &'a Membership>) -> bool {
    let mut fewest = Vec::from_iter(others.map(|it| usize::from(it.fewest)));
    fewest.sort_unstable();
    (fewest.into_iter().zip(1..)).all(|(fewest, count)| 2 * count <= fewest)
}

impl State {
    /// `view` is this state's, or an earlier one.
    pub fn past(&self, view: &View) -> Cow<'_, Past> {
        match self.view.format >= Format::V8 {
            true => Cow::Borrowed(&self.past),
            false => Cow::Owned(self.unrecorded_past(view)),
        }
    }

    /// As much as earlier formats tell. They keep no former minimum, so it takes the default for that.
    fn unrecorded_past(&self, view: &View) -> Past {
        let has_left = |node: &NodeId| view.seat_of_node(node).is_none();
        let mut past = Past {
            members: BTreeMap::new(),
            has_holes: self.trails_ended_ms.keys().any(has_left)
                || self.departed.iter().any(|it| it.1 == Refusal::Removed),
        };
        past.note(view, NO_LONE_MEMBER);
        past
    }

    /// After each new epoch. `before` is the format of the last.
    pub(super) fn note_past(&mut self, before: Format) {
        if self.view.format < Format::V8 {
            self.past = Past::default();
        } else if before < Format::V8 && !self.past.has_holes {
            self.past = self.unrecorded_past(&self.view);
        } else if self.past.members.len() > MAX_SLOTS {
            self.lose_the_past();
        } else if !self.past.has_holes {
            self.past.note(&self.view, u16::MAX);
        }
    }

    pub(super) fn lose_the_past(&mut self) {
        self.past = Past {
            members: BTreeMap::new(),
            has_holes: true,
        };
    }
}
