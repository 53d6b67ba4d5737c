//! Everyone whom old disks may name as a member.
//!
//! The roll call ends early only if the nodes that have not run on could have stored no write by themselves. They may
//! have done so on the disks of any earlier moment, with that moment's members and minimum.

use std::collections::BTreeMap;

use kedge_core::ids::NodeId;
use serde::{Deserialize, Serialize};

use super::roster::{NO_LONE_MEMBER, Roster};

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Past {
    /// † Also those that have left, since their keys and disks may be anywhere.
    members: BTreeMap<NodeId, Membership>,
    /// Some are missing, so it proves nothing.
    has_holes: bool,
}

/// The worst of all the views in which a node was a member.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Membership {
    /// The number to which the members could shrink unawares.
    fewest: u16,
    /// `None` if it has had several.
    region: Option<String>,
    /// Whether a rival group could begin with one region's members.
    is_unbound: bool,
}

impl Past {
    /// As much as a view tells of its own history.
    pub fn of_view(roster: &Roster) -> Self {
        let mut past = Self::default();
        past.note_at_most(roster, roster.fewest_ever.unwrap_or(0));
        past
    }

    /// As much as these views tell, for a registry whose own record has gone back.
    pub(super) fn of_views(chosen: &Roster, known: &[Roster]) -> Self {
        let mut past = Self::default();
        // † The views in between, which nobody shows, may have had a lower minimum.
        let at_most = chosen.fewest_ever.unwrap_or(0);
        for roster in known.iter().chain([chosen]) {
            past.note_at_most(roster, at_most);
            for node in &roster.vacated {
                past.members.entry(*node).or_insert(Membership {
                    fewest: NO_LONE_MEMBER.min(at_most),
                    region: None,
                    is_unbound: true,
                });
            }
        }
        past
    }

    /// How many nodes it lists.
    pub fn count(&self) -> usize {
        self.members.len()
    }

    /// Whether each write of this history, and of any that has left it, was stored by a node that `has_run_on`.
    pub(super) fn vouches(&self, has_run_on: impl Fn(&NodeId) -> bool) -> bool {
        !self.has_holes && are_too_few(self.others(&has_run_on))
    }

    /// Puts those first that [`Self::vouches`] can least do without.
    pub(super) fn sort_by_need(&self, nodes: &mut [NodeId]) {
        nodes.sort_by_key(|node| self.members.get(node).map(|it| it.fewest));
    }

    /// Whether a group that has declared this one dead had to [hear](Roster::binds_a_rival) a node that `has_run_on`.
    pub(super) fn rules_out_a_rival(&self, has_run_on: impl Fn(&NodeId) -> bool) -> bool {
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

    /// For each of a history's views.
    pub fn note(&mut self, roster: &Roster) {
        self.note_at_most(roster, u16::MAX);
    }

    fn note_at_most(&mut self, roster: &Roster, at_most: u16) {
        // † A history that the disks once left behind can have had any members and any minimum.
        if self.has_holes || (roster.fewest_ever.is_none() && !roster.members.is_empty()) {
            return self.lose();
        }
        let fewest = roster.fewest().min(at_most);
        let is_unbound = !roster.binds_rivals_for_good();
        // † A removal can be cancelled, so those that are leaving count too.
        for member in &roster.members {
            let known = (self.members.entry(member.node)).or_insert_with(|| Membership {
                fewest,
                region: Some(member.region.into()),
                is_unbound,
            });
            // † Old disks have the minimum of their own time.
            known.fewest = known.fewest.min(fewest);
            known.region.take_if(|it| *it != member.region);
            known.is_unbound |= is_unbound;
        }
    }

    pub fn lose(&mut self) {
        (self.members, self.has_holes) = (BTreeMap::new(), true);
    }
}

/// Whether, in each view, those of them that were members were no majority of its fewest.
fn are_too_few<'a>(others: impl Iterator<Item = &'a Membership>) -> bool {
    let mut fewest = Vec::from_iter(others.map(|it| usize::from(it.fewest)));
    fewest.sort_unstable();
    (fewest.into_iter().zip(1..)).all(|(fewest, count)| 2 * count <= fewest)
}
