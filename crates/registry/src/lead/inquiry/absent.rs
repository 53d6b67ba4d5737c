//! A recovery's [roll call](crate::roll).

use std::collections::BTreeSet;

use kedge_core::{branches::Mark, ids::NodeId, log::Header, view::View};

use super::{
    Review,
    histories::{Choice, MAX_NAMED, has_passed},
};
use crate::{
    roll::{self, Answer},
    state::Past,
};

impl Review<'_> {
    /// † A majority that has restarted may be on old disks, and only the members that are off could tell.
    pub(super) fn risk_of_the_absent(&self, choice: &Choice, tip: &Header) -> Option<String> {
        // † Members that were cut off have run on too, and it may have forgotten that the rest went on without them.
        let has_forgotten = self.has_gone_back(choice);
        // † An excuse on disks that are known to be old may have been cancelled since.
        let is_excused = self.recovery.own_view.policy.excuses_absent && !has_forgotten;
        // Witnesses remember more than any member could.
        if is_excused || self.cx.state().witnesses().are_in_force() {
            return None;
        }
        let mut awaited = roll::unheard(choice.view, self.cx.state(), |node| {
            let unbroken = self
                .answer_of(node, choice, tip)?
                .unbroken
                .filter(|_| !has_forgotten);
            Some(Answer { unbroken })
        });
        if has_forgotten && !self.is_known_to_be_last(choice, tip) {
            let others = self.members_elsewhere(choice).into_iter();
            awaited.extend(others.filter(|it| !self.has_stayed_out(it, choice, tip)));
        }
        let cause = match has_forgotten {
            true => "the registry has lost some of its state",
            false => "most key nodes have restarted",
        };
        let named = Vec::from_iter(awaited.iter().take(MAX_NAMED).map(|it| format!("{it:.8}")));
        let more = if awaited.len() > MAX_NAMED {
            " ..."
        } else {
            ""
        };
        (!awaited.is_empty()).then(|| {
            format!(
                "{cause}, and members that have not answered may remember later writes: \
                 start {}{more}, and mend or undo whatever keeps those from reading their disks",
                named.join(", ")
            )
        })
    }

    /// † Whether members that have run on since the chosen view would know of any write that others have stored.
    fn is_known_to_be_last(&self, choice: &Choice, tip: &Header) -> bool {
        let has_run_on = |node: &NodeId| {
            let process = self.answer_of(node, choice, tip).and_then(|it| it.unbroken);
            process.is_some_and(|it| choice.view.seat_of(&it).is_some())
        };
        let members = || roll::members(choice.view);
        let rosters = &self.recovery.order.rosters;
        2 * members().filter(|it| has_run_on(&it.node)).count() > members().count()
            && rosters.members_after(choice.view).next().is_none()
            && Past::of_views(self.known_views()).vouches(has_run_on)
    }

    fn known_views(&self) -> impl Iterator<Item = &View> {
        let shown = self.panel.views.iter().map(|it| &*it.view);
        shown.chain([&*self.recovery.own_view])
    }

    /// † The unrevoked members of every other view that is known. The chosen one may be from a time when they were
    /// out, and they may have been let back since.
    fn members_elsewhere(&self, choice: &Choice) -> BTreeSet<NodeId> {
        let mut all = BTreeSet::from_iter(self.known_views().flat_map(unrevoked_members));
        all.extend(self.recovery.order.rosters.members_after(choice.view));
        unrevoked_members(choice.view).for_each(|it| _ = all.remove(&it));
        all
    }

    /// One that was let back would show a later view, or the proof of one. A revoked node can show no more than that.
    fn has_stayed_out(&self, node: &NodeId, choice: &Choice, tip: &Header) -> bool {
        let witnesses = &self.inquiry.witnesses;
        let disk = (self.panel.witnesses.get(node)).and_then(|it| it.disk.as_ref());
        if disk.is_some() {
            return self.answer_of(node, choice, tip).is_some();
        }
        let mut shown = witnesses.views_shown_by(node).peekable();
        self.answer_of(node, choice, tip).is_some()
            || (shown.peek().is_some() && shown.all(|it| has_passed(choice.view, it.era, it.epoch)))
            || witnesses.leavers.contains_key(node)
    }

    fn has_gone_back(&self, choice: &Choice) -> bool {
        let (state, own) = (self.cx.state(), self.recovery.own_stamp);
        let epoch = choice.view.epoch;
        let mut signers_members =
            (self.recovery.order.rosters).members_after(&self.recovery.own_view);
        state.blank
            || state.is_disputed()
            || signers_members.next().is_some()
            || !(self.recovery.own_view.has_been_through(epoch) || state.has_words_through(epoch))
            || (self.panel.stamps()).any(|it| (it.era, it.head.height) > (own.era, own.head.height))
    }

    fn answer_of(&self, node: &NodeId, choice: &Choice, tip: &Header) -> Option<Answer> {
        let Some(it) = self.panel.witnesses.get(node) else {
            let is_stranger = self.panel.strangers.iter().any(|it| it.0.node == *node);
            return is_stranger.then(Answer::default);
        };
        let is_kept = |seen: Mark| {
            has_passed(choice.view, seen.era, seen.epoch)
                || self.cx.state().has_words_through(seen.epoch)
        };
        // † The volume that it lacks may have the only copy of an order.
        if !it.noted.is_none_or(is_kept) {
            return None;
        }
        // A registry that was in dispute already seats new boots without any probation.
        let own = it.view.and_then(|hash| self.panel.view(&hash));
        let has_served = own.is_some_and(|view| view.seat_of(&it.id).is_some());
        let has_shown_its_mark =
            (own.zip(it.stamp)).is_some_and(|(view, stamp)| stamp.is_of_last_boot(node, view));
        let has_no_more =
            (it.highest_stored).is_some_and(|it| it.term <= tip.term && it.version <= tip.version);
        // † Beside a disk, that bounds the writes which its node has noted, and the disk lacks.
        let has_shown_all = it.disk.is_some() && (it.highest_stored.is_none() || has_no_more);
        // † A view says nothing of the writes in its log, and a mark nothing of those that it has only stored.
        (has_shown_all || ((has_served || has_shown_its_mark) && has_no_more)).then(|| Answer {
            unbroken: (has_served && !it.was_paused).then_some(it.id),
        })
    }
}

fn unrevoked_members(view: &View) -> impl Iterator<Item = NodeId> {
    (roll::members(view).filter(|it| !view.is_banned(it))).map(|it| it.node)
}
