//! Whether an order would outlast the loss of the registry's disks.

use kedge_core::ids::IncarnationId;

use crate::{
    Registry,
    admin::{Answer, Session},
    census::Seated,
};

impl Registry {
    /// An admin whose own order has just removed them still waits for it to be saved.
    pub(super) fn was_admin(&self, from: IncarnationId, session: &Session) -> bool {
        let later = (self.state().view.policy.successions.iter()).map(|it| &it.admins);
        let mut sets = later.chain([&self.trust.admins]);
        session.is_for(from, &self.trust.cluster())
            && sets.any(|it| it.keys.contains(&session.admin))
    }

    pub(super) fn saved(&self, epoch: u64, is_late: bool) -> Option<Answer> {
        let (view, now) = (&self.state().view, self.now());
        // A higher epoch than the registry's is another history's.
        let has_saved = |node: &Seated| {
            let saved = node.live_report(now).map(|it| it.saved_epoch);
            node.is_storing(now) && saved.is_some_and(|it| (epoch..=view.epoch).contains(&it))
        };
        let savers = self.census.members().filter(|(_, it)| has_saved(it));
        let has_effect = !self.state().holds_minimum_from(epoch);
        // † A recovery hears a majority, and so one of these.
        if 2 * savers.count() > self.census.members().count() && has_effect {
            return Some(Answer::Saved(true));
        }
        is_late.then(|| match self.census.can_anchor(view, now) {
            true => Answer::Pending("a majority of key nodes have yet to save it".into()),
            false => Answer::Saved(false),
        })
    }
}
