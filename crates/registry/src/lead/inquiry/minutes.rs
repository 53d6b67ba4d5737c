//! A leader's memory ends with its term, so it commits what the key nodes say before it asks or decides anything.

use kedge_core::{branches::Mark, format::Format, foundings::Relation, ids::NodeId};

use super::{
    Review,
    histories::{Choice, has_passed},
    witnesses::is_revoked,
};
use crate::state::{Command, Testimony};

impl Review<'_> {
    /// An emptied or old registry has an earlier format than its cluster.
    fn keeps_minutes(&self) -> bool {
        let signers = self.terms().map(|it| it.known.format);
        (self.all_views().map(|it| it.format).chain(signers)).any(|it| it >= Format::V8)
    }

    /// † The node may stop, as when the admins go to mend its disk, and the next leader would never hear of it.
    pub(super) fn new_minutes(&self) -> Option<Command> {
        let is_due = |it: &Testimony| self.is_news(&it.seen) && self.cx.state().minutes.lack(it);
        let said = Vec::from_iter(self.testimonies().filter(is_due));
        (self.keeps_minutes() && !said.is_empty())
            .then_some(Command::Minutes(self.inquiry.attempt, said))
    }

    fn is_news(&self, seen: &Mark) -> bool {
        let (view, own) = (&self.recovery.own_view, self.recovery.own_stamp);
        let state = self.cx.state();
        let is_own = has_passed(view, seen.era, seen.epoch) && !state.is_unsure_epoch(seen.epoch);
        let is_known = is_own || state.has_words_through(seen.epoch);
        let is_other = seen.head != own.head && seen.head.height >= own.head.height;
        !is_known || (!seen.is_of_view() && seen.era >= own.era && is_other)
    }

    fn testimonies(&self) -> impl Iterator<Item = Testimony> {
        let (panel, witnesses) = (&self.panel, &self.inquiry.witnesses);
        let of = |is_proven| {
            move |(node, seen)| Testimony {
                node,
                seen,
                is_proven,
            }
        };
        let fenced = panel.witnesses.values().flat_map(|it| {
            let own = it.view.and_then(|hash| panel.view(&hash));
            it.memories(own, panel.judge).map(|seen| (it.node, seen))
        });
        let appellants = witnesses.appellants.clone().into_iter();
        let appellants = appellants.filter(|(node, _)| !self.has_answered(node));
        (fenced.chain(self.leavers()).map(of(false))).chain(appellants.map(of(true)))
    }

    /// What a node has said before, and does not say now.
    fn unrepeated(&self) -> impl Iterator<Item = &Testimony> {
        let present = Vec::from_iter(self.testimonies());
        let is_judged_anew = |it: &Testimony| match it.is_proven {
            true => self.has_answered(&it.node),
            // It is a stranger, or revoked.
            false => {
                self.inquiry.witnesses.has_fenced(&it.node)
                    && !self.panel.witnesses.contains_key(&it.node)
            }
        };
        (self.cx.state().minutes.0.iter())
            .filter(move |old| !is_judged_anew(old) && !present.iter().any(|it| it.covers(old)))
    }

    /// † They count as if the node had objected.
    pub(super) fn recalled(&self) -> impl Iterator<Item = (NodeId, Mark)> {
        (self.unrepeated().filter(|it| !it.is_proven)).map(|it| (it.node, it.seen))
    }

    /// † A node may be back with an older view, or be revoked in the adopted one.
    pub(super) fn risk_of_an_unrepeated_view(&self, choice: &Choice) -> Option<String> {
        let state = self.cx.state();
        let counts = |it: &&Testimony| {
            // Only the first root signs views.
            (it.is_proven || !is_revoked(&state.view, &it.node) || state.takes_word_of(0))
                && self.panel.judge.relate(&it.node, &it.seen) != Relation::GivenUp
        };
        let mut views = (self.unrepeated().filter(counts)).filter(|it| it.seen.is_of_view());
        let node = (views.find(|it| !self.has_kept(choice, &it.seen)))?.node;
        Some(format!(
            "node {node} has shown this recovery later orders, and no longer does: start it with that disk"
        ))
    }
}
