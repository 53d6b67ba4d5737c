//! Which view a recovery goes on from, when the registry and the nodes know of several histories.
//!
//! It never ranks them. It keeps the one that has all the others' writes and orders, or the one that the admins name.

use std::collections::BTreeMap;

use kedge_core::{
    branches::Mark,
    format::Format,
    ids::NodeId,
    log::Header,
    view::{View, ViewSeal},
};

use super::witnesses::{Panel, Witness, is_revoked};
use crate::state::{Recovery, State};

/// A note names no more than so many.
pub(super) const MAX_NAMED: usize = 8;

type Sealed<'a> = (&'a ViewSeal, &'a View);

pub(super) struct Choice<'a> {
    pub seal: &'a ViewSeal,
    pub view: &'a View,
    /// The ends of the histories that it does not descend from. Key nodes have served each of them.
    pub rivals: Vec<&'a View>,
    /// If not, it is adopted only so that the nodes get their keys, and can show what they have written.
    pub is_settled: bool,
}

pub(super) struct Histories<'a> {
    pub state: &'a State,
    pub recovery: &'a Recovery,
    pub own_seal: &'a ViewSeal,
    pub doubts_own_view: bool,
    pub panel: &'a Panel<'a>,
    pub keep: Option<NodeId>,
}

impl<'a> Histories<'a> {
    pub fn choose(&self) -> Result<Choice<'a>, String> {
        // † Its last epochs may be a cut-off leader's, and stand in the place of orders that were done.
        let counts = !self.state.blank && !self.doubts_own_view;
        let own = counts.then_some((self.own_seal, &*self.recovery.own_view));
        let shown = self.panel.views.iter().filter(|it| it.is_proven);
        let shown = Vec::from_iter(shown.map(|it| (&it.seal, &*it.view)));
        let mut all = Vec::from_iter(shown.iter().copied().chain(own));
        let is_anchored = all.iter().any(|it| it.1.secret.is_anchored());
        all.retain(|it| it.1.secret.is_anchored() == is_anchored);
        let ends = ends_of(&all);
        let (settled, eligible) = match self.keep {
            Some(node) => (None, ends_of(&self.with_state_of(node, &all)?)),
            // What only the registry has is lost with the silent nodes, and shown as that.
            None => {
                let of_nodes = ends_of(&shown);
                let has_a_node = |end: &&Sealed| of_nodes.iter().any(|it| follows(end.1, it.1));
                (
                    self.fullest(&ends),
                    ends.iter().filter(has_a_node).copied().collect(),
                )
            }
        };
        let settled = settled.or_else(|| self.fullest(&eligible));
        let settled = settled.or_else(|| self.own_side(&all));
        let is_adopted = |it: &&Sealed| self.recovery.adopted.as_ref() == Some(it.0);
        let (seal, view) = (settled.or(eligible.iter().max_by_key(is_adopted).copied()))
            .ok_or("no key node has shown a view: start the key nodes")?;
        let others = ends.iter().map(|it| it.1);
        Ok(Choice {
            seal,
            view,
            rivals: others.filter(|it| !follows(view, it)).collect(),
            is_settled: settled.is_some(),
        })
    }

    /// † One that lacks nothing of the others. If several do, they have the same writes and orders.
    fn fullest(&self, ends: &[Sealed<'a>]) -> Option<Sealed<'a>> {
        let has_all = |(_, view): &Sealed| {
            let mut others = ends.iter().filter(|it| !follows(view, it.1));
            !others.any(|it| self.may_have_writes(it.1, view) || may_have_orders(it.1, view))
        };
        let full = ends.iter().copied().filter(has_all);
        full.max_by_key(|it| (it.1.founding(), it.1.epoch))
    }

    /// The named node may be from before two histories parted. This is the last view of its own branch.
    fn own_side(&self, all: &[Sealed<'a>]) -> Option<Sealed<'a>> {
        let branch = |view: &View| view.branches.id_at(view.epoch);
        let side = |it: &Witness| self.panel.view(&it.view?).map(branch);
        let own = side(self.panel.witnesses.get(&self.keep?)?)?;
        let fit = self.with_state_of(self.keep?, all).ok()?.into_iter();
        (fit.filter(|it| branch(it.1) == own)).max_by_key(|it| it.1.epoch)
    }

    /// Whether the node is on the last branch of that view, and so is kept without being named.
    pub fn has_kept(&self, node: NodeId, view: &View) -> bool {
        let own = (self.panel.witnesses.get(&node)).and_then(|it| self.panel.view(&it.view?));
        own.is_some_and(|it| it.branches == view.branches)
    }

    /// The node's own view, and each that goes on from both that and its data. If it has lost its view, and no
    /// other has its data, any will do.
    fn with_state_of(&self, node: NodeId, all: &[Sealed<'a>]) -> Result<Vec<Sealed<'a>>, String> {
        let witness = self.panel.witnesses.get(&node).ok_or_else(|| {
            let why = match is_revoked(&self.state.view, &node) {
                true => "is revoked: run `kedge node restore`",
                false => "has shown no view: start it",
            };
            format!("node {node}, which is to be kept, {why}, or name another")
        })?;
        let is_own = |it: &Sealed| witness.view == Some(it.0.hash);
        let own = all.iter().copied().find(is_own);
        let goes_on = |view: &View| {
            let has = |it: &Header| view.branches.has_block(it) && !view.has_given_up_block(it);
            own.is_none_or(|it| view.has_been_through(it.1.epoch))
                && witness.applied().is_none_or(has)
        };
        let fit = Vec::from_iter(all.iter().copied().filter(|it| is_own(it) || goes_on(it.1)));
        Ok(if fit.is_empty() { all.to_vec() } else { fit })
    }

    /// For when the key nodes' histories conflict. It names the node that has come furthest on each branch.
    pub fn ask_which(&self) -> String {
        let mut branches = BTreeMap::<_, Vec<&Witness>>::new();
        for witness in self.panel.witnesses.values() {
            if let Some(view) = witness.view.and_then(|it| self.panel.view(&it)) {
                branches
                    .entry(view.branches.id_at(view.epoch))
                    .or_default()
                    .push(witness);
            }
        }
        self.ask_among(branches.values().rev().take(MAX_NAMED))
    }

    /// Of each side it names the node that has come furthest, among those that can be kept.
    pub fn ask_among<'b>(&self, sides: impl Iterator<Item = &'b Vec<&'b Witness>>) -> String {
        // If every state is damaged, their nodes may still pool them.
        let are_all_damaged = !self.panel.witnesses.values().any(|it| it.may_be_whole());
        let describe = |nodes: &Vec<&Witness>| {
            let fit = nodes
                .iter()
                .filter(|it| it.may_be_whole() || are_all_damaged);
            let Some(best) =
                fit.max_by_key(|it| (it.applied().map(|it| it.height), it.view.is_some()))
            else {
                return "one of which no node has a whole state".into();
            };
            let data = (best.applied()).map_or("data not read".into(), |it| {
                format!("up to version {}", it.version)
            });
            format!("node {} ({} alike, {data})", best.node, nodes.len())
        };
        let all = Vec::from_iter(sides.map(describe));
        format!(
            "the key nodes have served more than one history, and each may have what another lacks: {}. To choose one, {}",
            all.join("; "),
            self.how_to_keep()
        )
    }

    pub fn how_to_keep(&self) -> &'static str {
        let mut views = self
            .panel
            .views
            .iter()
            .map(|it| &it.view)
            .chain([&self.state.view]);
        match views.any(|it| it.format >= Format::V5) {
            true => "run `kedge recover --accept-loss --keep NODE`",
            false => {
                "run only its nodes, empty the replicas, and run `kedge recover --accept-empty --accept-loss`"
            }
        }
    }

    /// Whether anything may have been written on `side` since it left `other`.
    pub fn may_have_writes(&self, side: &View, other: &View) -> bool {
        let is_on_side = |view: &View| follows(side, view) && !follows(other, view);
        let views = (self.panel.views.iter()).filter(|it| it.is_proven && is_on_side(&it.view));
        let nodes = views.flat_map(|it| &it.by);
        let witnesses = nodes.filter_map(|node| self.panel.witnesses.get(node));
        let versions = witnesses.map(|it| it.disk.as_ref()?.applied_version);
        let own = is_on_side(&self.recovery.own_view).then(|| self.state.head_version());
        let shared = side.branches.shared_version(&other.branches);
        let is_later = |(version, shared)| {
            side.branches.last_write(version) > side.branches.last_write(shared)
        };
        (versions.chain(own)).any(|version| version.zip(shared).is_none_or(is_later))
    }
}

/// Whether `side` may have orders that `other` lacks. A view of format 4 does not say when it had its last.
fn may_have_orders(side: &View, other: &View) -> bool {
    let are_shared = side.format >= Format::V5 && other.has_been_through(side.policy_epoch);
    !are_shared && side.policy != other.policy
}

/// Those that no other goes on from.
fn ends_of<'a>(views: &[Sealed<'a>]) -> Vec<Sealed<'a>> {
    let is_passed = |view| (views.iter()).any(|it| follows(it.1, view) && !follows(view, it.1));
    views
        .iter()
        .copied()
        .filter(|it| !is_passed(it.1))
        .collect()
}

/// Whether the history of `view` has been through that epoch, or has left its era by a recovery.
pub(super) fn has_passed(view: &View, era: u32, epoch: u64) -> bool {
    let seen = Mark::of_epoch(era, epoch);
    view.has_left(&seen) || (era == view.era && view.descends_from(&seen))
}

fn follows(view: &View, other: &View) -> bool {
    has_passed(view, other.era, other.epoch)
}
