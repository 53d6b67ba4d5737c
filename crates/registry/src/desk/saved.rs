//! Whether an order would outlast the loss of the registry's disks.

use kedge_core::{ids::IncarnationId, status::Report};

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

    /// Whether most members' disks have this epoch or a later one, going by what `noted` takes from a report.
    pub(crate) fn have_most_noted(&self, epoch: u64, noted: fn(&Report) -> u64) -> bool {
        let (view, now) = (&self.state().view, self.now());
        // A higher epoch than the registry's is another history's.
        let has_saved = |node: &Seated| {
            let saved = node.live_report(now).map(noted);
            node.is_storing(now) && saved.is_some_and(|it| (epoch..=view.epoch).contains(&it))
        };
        let savers = self.census.members().filter(|(_, it)| has_saved(it));
        // † A recovery hears a majority, and so one of these.
        2 * savers.count() > self.census.members().count()
    }

    pub(super) fn saved(&self, epoch: u64, is_late: bool) -> Option<Answer> {
        let has_effect = !self.state().holds_minimum_from(epoch);
        if self.have_most_noted(epoch, |it| it.saved_epoch) && has_effect {
            return Some(Answer::Saved(true));
        }
        is_late.then(
            || match self.census.can_anchor(&self.state().view, self.now()) {
                true => Answer::Pending("a majority of key nodes have yet to save it".into()),
                false => Answer::Saved(false),
            },
        )
    }
}
