//! A recovery's [roll call](crate::roll).

use kedge_core::{ids::NodeId, log::Header};

use super::{
    Review,
    histories::{Choice, MAX_NAMED},
};
use crate::roll::{self, Answer};

impl Review<'_> {
    /// † A majority that has restarted may be on old disks, and only the members that are off could tell.
    pub(super) fn risk_of_the_absent(&self, choice: &Choice, tip: &Header) -> Option<String> {
        if self.cx.state().view.policy.excuses_absent {
            return None;
        }
        // They remember more than any member could.
        if self.cx.state().witnesses().are_in_force() {
            return None;
        }
        // † Members that were cut off have run on too, and it may have forgotten that the rest went on without them.
        let has_forgotten = self.has_gone_back(choice);
        let awaited = roll::unheard(choice.view, self.cx.state(), |node| {
            let unbroken = self
                .answer_of(node, tip)?
                .unbroken
                .filter(|_| !has_forgotten);
            Some(Answer { unbroken })
        });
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

    fn has_gone_back(&self, choice: &Choice) -> bool {
        let (state, own) = (self.cx.state(), self.recovery.own_stamp);
        let epoch = choice.view.epoch;
        state.blank
            || state.is_disputed()
            || !(self.recovery.own_view.has_been_through(epoch) || state.has_words_through(epoch))
            || (self.panel.stamps()).any(|it| (it.era, it.head.height) > (own.era, own.head.height))
    }

    fn answer_of(&self, node: &NodeId, tip: &Header) -> Option<Answer> {
        let Some(it) = self.panel.witnesses.get(node) else {
            let is_stranger = self.panel.strangers.iter().any(|it| it.0.node == *node);
            return is_stranger.then(Answer::default);
        };
        // A registry that was in dispute already seats new boots without any probation.
        let own = it.view.and_then(|hash| self.panel.view(&hash));
        let has_served = own.is_some_and(|view| view.seat_of(&it.id).is_some());
        let has_shown_its_mark =
            (own.zip(it.stamp)).is_some_and(|(view, stamp)| stamp.is_of_last_boot(node, view));
        let has_no_more =
            (it.highest_stored).is_some_and(|it| it.term <= tip.term && it.version <= tip.version);
        // † A view says nothing of the writes in its log, and a mark nothing of those that it has only stored.
        (it.disk.is_some() || ((has_served || has_shown_its_mark) && has_no_more)).then(|| Answer {
            unbroken: (has_served && !it.was_paused).then_some(it.id),
        })
    }
}
