//! Whether an order would outlast the loss of the registry's disks.

use kedge_core::{epoch::ForeignEpoch, ids::IncarnationId, status::Report};

use crate::{
    Registry,
    admin::{Answer, Session},
    census::Seated,
};

const LEFT: &str = "the registry has gone back or been recovered since that epoch";

impl Registry {
    /// An admin whose own order has just removed them still waits for it to be saved.
    pub(super) fn was_admin(&self, from: IncarnationId, session: &Session) -> bool {
        let later = (self.state().view.policy.successions.iter()).map(|it| &it.admins);
        let mut sets = later.chain([&self.trust.admins]);
        session.is_for(from, &self.trust.cluster())
            && sets.any(|it| it.keys.contains(&session.admin))
    }

    /// Whether most members' disks have this epoch of its own history or a later one, going by what `noted` takes from a report.
    pub(crate) fn have_most_noted(&self, epoch: u64, noted: fn(&Report) -> u64) -> bool {
        let (view, now) = (&self.state().view, self.now());
        let has_saved = |node: &Seated| {
            let saved = node.live_report(now).map(noted);
            node.is_storing(now) && saved.and_then(|it| view.own_epoch(it.into())) >= Some(epoch)
        };
        let savers = self.census.members().filter(|(_, it)| has_saved(it));
        // † A recovery hears a majority, and so one of these.
        2 * savers.count() > self.census.members().count()
    }

    /// † Whether a rollback could undo the last order or publication, and no witness or member notice.
    pub(crate) fn could_lose_a_publication(&mut self) -> bool {
        let epoch = self.state().cut_off;
        // Each login asks, so the members are counted only until most have it.
        if epoch != self.desk.saved_cut_off && self.have_most_noted(epoch, |it| it.saved_epoch) {
            self.desk.saved_cut_off = epoch;
        }
        epoch != self.desk.saved_cut_off || !self.is_witnessed(self.state().action_count())
    }

    pub(super) fn saved(&self, epoch: ForeignEpoch, is_late: bool) -> Option<Answer> {
        let Some(epoch) = self.state().view.own_epoch(epoch) else {
            return Some(Answer::Refused(LEFT.into()));
        };
        // A view that a recovery has adopted does not yet say where it leaves the registry's own.
        let has_effect = self.state().is_open() && !self.state().holds_minimum_from(epoch);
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
