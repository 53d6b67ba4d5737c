//! A recovery's [roll call](crate::roll).

use kedge_core::ids::NodeId;

use super::{
    Review,
    histories::{Choice, MAX_NAMED},
};
use crate::roll::{self, Answer};

impl Review<'_> {
    /// † A majority that has restarted may be on old disks, and only the members that are off could tell.
    pub(super) fn risk_of_the_absent(&self, choice: &Choice) -> Option<String> {
        let awaited = roll::awaited(choice.view, &self.cx.state().view, |it| self.answer_of(it));
        let named = Vec::from_iter(awaited.iter().take(MAX_NAMED).map(|it| format!("{it:.8}")));
        let more = if awaited.len() > MAX_NAMED {
            " ..."
        } else {
            ""
        };
        (!awaited.is_empty()).then(|| {
            format!(
                "most key nodes have restarted, and members that have not answered may remember later writes: \
                 start {}{more}, and mend or undo whatever keeps those from reading their disks",
                named.join(", ")
            )
        })
    }

    fn answer_of(&self, node: &NodeId) -> Option<Answer> {
        let Some(it) = self.panel.witnesses.get(node) else {
            let is_stranger = self.panel.strangers.iter().any(|it| it.0.node == *node);
            return is_stranger.then(Answer::default);
        };
        // A registry that was in dispute already seats new boots without any probation.
        let own = it.view.and_then(|hash| self.panel.view(&hash));
        let has_served = own.is_some_and(|view| view.seat_of(&it.id).is_some());
        // † A view says nothing of the writes in its log.
        (has_served || it.disk.is_some()).then(|| Answer {
            unbroken: (has_served && !it.was_paused).then_some(it.id),
        })
    }
}
