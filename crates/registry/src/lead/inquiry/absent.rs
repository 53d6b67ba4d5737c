//! A recovery's [roll call](crate::roll).

use std::collections::BTreeSet;

use kedge_core::{branches::Mark, ids::NodeId, log::Header};

use super::{
    Review,
    histories::{Choice, MAX_NAMED},
};
use crate::{
    roll::{Answer, proofs},
    roll_rule::{Call, Heard, Occasion, Roster, Verdict},
};

impl Review<'_> {
    fn call_the_roll(&self, choice: &Choice, tip: &Header) -> Verdict {
        let state = self.cx.state();
        let roster = Roster::as_ordered_since(choice.view, &state.view);
        let shown = self.panel.views.iter().map(|it| &*it.view);
        let known = Vec::from_iter(shown.chain([&*self.recovery.own_view]).map(Roster::of));
        let logged = Vec::from_iter(self.recovery.order.rosters.members_after(choice.view));
        let call = Call {
            // † Members that were cut off have run on too, and it may have forgotten that the rest went on without them.
            occasion: match self.has_gone_back(choice) {
                true => Occasion::Rollback {
                    known: &known,
                    logged: &logged,
                },
                false => Occasion::ColdStart,
            },
            roster: &roster,
            past: &state.past(choice.view),
            has_witnesses_word: state.witnesses().are_in_force(),
            excuses_absent: self.recovery.own_view.policy.excuses_absent,
        };
        let (members, proof) = (BTreeSet::from_iter(roster.unrevoked()), proofs(choice.view));
        call.decide(|node| match members.contains(node) {
            true => proof(node, self.answer_of(node, choice, tip)),
            false if self.has_stayed_out(node, choice, tip) => Heard::Disk,
            false => Heard::Nothing,
        })
    }

    /// Whether the record of the past outlasts this recovery.
    pub(super) fn is_vouched(&self, choice: &Choice, tip: &Header) -> bool {
        // † The dead may run on, cross a gap, and go on with one region's members.
        let has_no_rival = self.terms().is_some_and(|it| it.dead.is_empty());
        self.cx.state().view.fewest_ever.is_some()
            && has_no_rival
            && self.call_the_roll(choice, tip).is_vouched()
    }

    /// † A majority that has restarted may be on old disks, and only the members that are off could tell.
    pub(super) fn risk_of_the_absent(&self, choice: &Choice, tip: &Header) -> Option<String> {
        let awaited = self.call_the_roll(choice, tip).awaited();
        let cause = match self.has_gone_back(choice) {
            true => "the registry has lost some of its state",
            false => "most key nodes have restarted",
        };
        let named = Vec::from_iter(awaited.iter().take(MAX_NAMED).map(|it| format!("{it:.8}")));
        let more = if awaited.len() > MAX_NAMED {
            " ..."
        } else {
            ""
        };
        let lacks_a_volume =
            |node| (self.panel.witnesses.get(node)).is_some_and(|it| it.noted.is_some());
        let mount = match awaited.iter().any(lacks_a_volume) {
            true => {
                "; if one's log asks for its volume, mount that, or delete its note if the disk is gone"
            }
            false => "",
        };
        (!awaited.is_empty()).then(|| {
            format!(
                "{cause}, and members that have not answered may remember later writes: \
                 start {}{more}, and mend or undo whatever keeps those from reading their disks{mount}",
                named.join(", ")
            )
        })
    }

    /// One that was let back would show a later view, or the proof of one. A revoked node can show no more than that.
    fn has_stayed_out(&self, node: &NodeId, choice: &Choice, tip: &Header) -> bool {
        let witnesses = &self.inquiry.witnesses;
        let fenced = self.panel.witnesses.get(node);
        // One that gets no keys tells its note too, since it can't open its folder to compare.
        let is_later = |seen: Mark| !self.has_kept(choice, &seen);
        // † A folder that is behind its note may have only an earlier view.
        if fenced.is_some_and(|it| it.disk.is_some() || it.noted.is_some_and(is_later)) {
            return self.answer_of(node, choice, tip).is_some();
        }
        let mut shown = witnesses.views_shown_by(node).peekable();
        self.answer_of(node, choice, tip).is_some()
            || (shown.peek().is_some() && shown.all(|it| self.has_kept(choice, &it)))
            || witnesses.leavers.contains_key(node)
    }

    fn has_gone_back(&self, choice: &Choice) -> bool {
        let (state, own) = (self.cx.state(), self.recovery.own_stamp);
        let epoch = choice.view.epoch;
        let mut signers_members =
            (self.recovery.order.rosters).members_after(&self.recovery.own_view);
        state.blank
            || state.is_disputed()
            || self.doubts_own_view()
            || signers_members.next().is_some()
            // † Even if this log has that epoch on probation. A node saves a view only once a block has ended that.
            || !self.recovery.own_view.has_been_through(epoch)
            || (self.panel.stamps()).any(|it| (it.era, it.head.height) > (own.era, own.head.height))
    }

    fn answer_of(&self, node: &NodeId, choice: &Choice, tip: &Header) -> Option<Answer> {
        let Some(it) = self.panel.witnesses.get(node) else {
            let is_stranger = self.panel.strangers.iter().any(|it| it.0.node == *node);
            return is_stranger.then(Answer::default);
        };
        let is_kept = |seen: Mark| {
            self.has_kept(choice, &seen) || self.cx.state().has_words_through(seen.epoch)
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
