//! Which view a recovery goes on from, when the registry and the nodes know of several histories.

use kedge_core::{
    branches::Mark,
    format::Format,
    view::{View, ViewSeal},
};

use super::witnesses::Panel;
use crate::state::{Recovery, State};

pub(super) struct Choice<'a> {
    pub seal: &'a ViewSeal,
    pub view: &'a View,
    /// The ends of the histories that it does not descend from. Key nodes have served each of them.
    pub rivals: Vec<&'a View>,
}

pub(super) struct Histories<'a> {
    pub state: &'a State,
    pub recovery: &'a Recovery,
    pub own_seal: &'a ViewSeal,
    pub panel: &'a Panel<'a>,
}

impl<'a> Histories<'a> {
    /// `None` if nobody has a view.
    pub fn choose(&self) -> Option<Choice<'a>> {
        let own = (!self.state.blank).then_some((self.own_seal, &*self.recovery.own_view));
        let shown = self.panel.views.iter().filter(|it| it.is_proven);
        let mut all = Vec::from_iter(shown.map(|it| (&it.seal, &*it.view)));
        all.extend(own.filter(|_| all.is_empty() || self.is_own_true()));
        let is_anchored = all.iter().any(|it| it.1.secret.is_anchored());
        all.retain(|it| it.1.secret.is_anchored() == is_anchored);
        let is_passed = |view| (all.iter()).any(|it| follows(it.1, view) && !follows(view, it.1));
        let ends = Vec::from_iter(all.iter().filter(|it| !is_passed(it.1)));
        let rivals_of = |view| {
            ends.iter()
                .map(|it| it.1)
                .filter(move |it| !follows(view, it))
        };
        let &&(seal, view) = ends.iter().max_by_key(|&&&(_, view)| {
            let views = self.panel.witnesses.values().filter_map(|it| it.view);
            let votes = views.filter(|it| self.panel.view(it).is_some_and(|it| follows(view, it)));
            (
                // † Former admins and their hosts can make a history, with any number of writes.
                view.policy.admins.generation,
                rivals_of(view).any(|rival| self.may_have_writes(view, rival)),
                votes.count(),
                (view.era, view.epoch),
            )
        })?;
        let rivals = rivals_of(view).collect();
        Some(Choice { seal, view, rivals })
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

    /// Below format 4, a registry that was rolled back may have counted its epoch up again on a false
    /// history. So its own view competes only if no node has seen more than it has.
    fn is_own_true(&self) -> bool {
        let own = &self.recovery.own_stamp;
        let is_behind = self.panel.stamps().any(|seen| own.is_behind(&seen))
            || (self.panel.disks()).any(|disk| disk.anchored.height > own.head.height);
        self.recovery.own_view.format >= Format::V4 || !is_behind
    }
}

/// Whether the history of `view` has been through that epoch, or has left its era by a recovery.
pub(super) fn has_passed(view: &View, era: u32, epoch: u64) -> bool {
    let seen = Mark::of_epoch(era, epoch);
    view.has_left(&seen) || (era == view.era && view.descends_from(&seen))
}

fn follows(view: &View, other: &View) -> bool {
    has_passed(view, other.era, other.epoch)
}
