//! All that the roll call takes from a view.

use std::collections::BTreeSet;

use kedge_core::{
    format::Format,
    ids::NodeId,
    view::{SlotState, View},
};

/// What a minimum of two or three comes to: a lone member stores no write unless the admins have accepted its loss.
pub const NO_LONE_MEMBER: u16 = 2;

pub struct Member<'a> {
    pub node: NodeId,
    pub region: &'a str,
    pub is_leaving: bool,
    pub is_revoked: bool,
    /// The admins have given up what only it has.
    pub accepts_loss: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Witnessed {
    No,
    /// The order may never have been committed, or have been forgotten since.
    Named,
    /// Most members have stored a block that came after it.
    Stored,
}

pub struct Roster<'a> {
    pub members: Vec<Member<'a>>,
    /// Those that have lost their slots.
    pub vacated: Vec<NodeId>,
    pub minimum: u16,
    /// See [`View::fewest_ever`].
    pub fewest_ever: Option<u16>,
    pub excuses_absent: bool,
    pub witnessed: Witnessed,
}

impl<'a> Roster<'a> {
    pub fn of(view: &'a View) -> Self {
        Self::as_ordered_since(view, view)
    }

    /// The members of `view`, with what the admins have said of them by the `later` one.
    pub fn as_ordered_since(view: &'a View, later: &View) -> Self {
        let slots = (view.slots.iter()).filter(|(_, it)| it.state == SlotState::Member);
        let members = slots.map(|(seat, slot)| Member {
            node: slot.node,
            region: &slot.region,
            is_leaving: slot.leaving,
            // † Or one admin could end the wait, by revoking the very node that would tell.
            is_revoked: view.is_banned(slot) && later.is_banned(slot),
            accepts_loss: later.slots.get(seat).is_some_and(|it| it.accepts_loss),
        });
        Self {
            members: members.collect(),
            vacated: view.vacated.iter().map(|it| it.0).collect(),
            minimum: view.policy.min_nodes,
            // Earlier formats keep no former minimum, so it takes the default for that.
            fewest_ever: match view.format >= Format::V8 {
                true => view.fewest_ever,
                false => Some(NO_LONE_MEMBER),
            },
            excuses_absent: view.policy.excuses_absent,
            witnessed: match view.policy.custody.witnesses.is_empty() {
                true => Witnessed::No,
                false => Witnessed::Named,
            },
        }
    }

    /// † Members can lose their slots unawares, down to the minimum.
    pub fn fewest(&self) -> u16 {
        let staying = self.members.iter().filter(|it| !it.is_leaving).count();
        staying.min(self.minimum.into()) as u16
    }

    pub fn unrevoked(&self) -> impl Iterator<Item = NodeId> {
        (self.members.iter().filter(|it| !it.is_revoked)).map(|it| it.node)
    }

    /// Whether a group that begins from it needs a second region, while it may have a rival.
    pub fn binds_a_rival(&self) -> bool {
        // † Those that run on may know nothing of witnesses that no block has followed.
        self.spans_regions() && !self.excuses_absent && self.witnessed != Witnessed::Stored
    }

    /// Whether that holds for its later states too, until a majority has heard of another order.
    pub(super) fn binds_rivals_for_good(&self) -> bool {
        self.binds_a_rival() && self.witnessed == Witnessed::No
    }

    fn spans_regions(&self) -> bool {
        BTreeSet::from_iter(self.members.iter().map(|it| it.region)).len() > 1
    }

    /// Whether those that `have_stored` are of one region. A region's only member is left to `node remove --accept-loss`.
    pub fn are_of_one_region(&self, have_stored: impl Fn(&NodeId) -> bool) -> bool {
        let stored = self.members.iter().filter(|it| have_stored(&it.node));
        let regions = BTreeSet::from_iter(stored.map(|it| it.region));
        let neighbours = self.members.iter().filter(|it| regions.contains(it.region));
        regions.len() == 1 && neighbours.count() > 1
    }
}
