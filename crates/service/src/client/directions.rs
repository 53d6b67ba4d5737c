//! The other nodes that a client is told to try.

use std::collections::HashSet;

use kedge_core::{
    frames,
    view::{SlotState, View},
};
use kedge_node::Gate;
use rand::seq::SliceRandom as _;

use super::{Client, view_for};

impl Client {
    /// Another member of each region, at random. A node that refuses all else still gives these.
    pub fn directions(&self) -> Vec<String> {
        self.others()
            .into_iter()
            .map(|(_, address)| address)
            .collect()
    }

    pub fn refuges(&self) -> Vec<String> {
        refuges_among(self.others())
    }

    /// For what only a whole state can answer, if this node serves without one: a member, in this region if there is one.
    pub fn stand_in(&self) -> Option<String> {
        let standing = self.gate().standing();
        let borrows = standing.refusal().is_some() && standing.service_refusal().is_none();
        let others = borrows.then(|| self.others())?.into_iter();
        Some(others.max_by_key(|(is_near, _)| *is_near)?.1)
    }

    fn others(&self) -> Vec<(bool, String)> {
        let may_know = view_for(self.gate(), &self.caller).is_ok() || self.why_unsure().is_some();
        let view = self.gate().standing().view.clone().filter(|_| may_know);
        others_in(view.as_deref(), self.gate())
    }

    /// The members that have run the longest, and longer than this node, and so may remember more changes.
    pub fn elders(&self) -> Vec<String> {
        let standing = self.gate().standing();
        let all = standing.view.iter().flat_map(|it| it.incarnations());
        let mut members =
            Vec::from_iter(all.filter(|(_, slot, _)| slot.state == SlotState::Member));
        members.sort_by_key(|(.., process)| process.since_epoch);
        let older = members
            .iter()
            .take_while(|(_, slot, _)| slot.node != self.gate().node);
        let addresses = older.map(|(.., process)| process.client_address.clone());
        addresses.take(frames::MAX_DIRECTIONS).collect()
    }
}

/// For a caller whom this node can't judge. The beacon tells anyone as much.
pub fn refuges(gate: &Gate) -> Vec<String> {
    refuges_among(others_in(gate.standing().view.as_deref(), gate))
}

/// Those in other regions, since a cut usually takes a whole region, or else the one in this.
fn refuges_among(others: Vec<(bool, String)>) -> Vec<String> {
    let is_alone = others.len() == 1;
    let far = others
        .into_iter()
        .filter(|(is_near, _)| !is_near || is_alone);
    far.map(|(_, address)| address).collect()
}

/// Nearest first, each with whether it is in this node's region.
fn others_in(view: Option<&View>, gate: &Gate) -> Vec<(bool, String)> {
    let node = gate.node;
    let mut others: Vec<_> = (view.into_iter().flat_map(View::incarnations))
        .filter(|(_, slot, _)| slot.state == SlotState::Member && slot.node != node)
        .collect();
    others.shuffle(&mut rand::rng());
    let mut regions = HashSet::new();
    others.retain(|(_, slot, _)| regions.insert(&slot.region));
    others.sort_by_cached_key(|(_, slot, _)| gate.distances.to(&slot.region));
    let others = others.iter().take(frames::MAX_DIRECTIONS);
    let own = view
        .iter()
        .flat_map(|it| it.slots.values())
        .find(|it| it.node == node);
    let is_near = |region: &String| own.is_some_and(|own| own.region == *region);
    others
        .map(|(_, slot, node)| (is_near(&slot.region), node.client_address.clone()))
        .collect()
}
