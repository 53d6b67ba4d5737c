//! Whose memory counts against the registry. That is another question than who may join.
//!
//! The state that answers it may be the one that went back. So a node is unheard only if its word may be false:
//! it is revoked, or only former admins stand behind it and it has never had a slot.

use kedge_core::{
    branches::{Cause, Mark, are_near},
    foundings::sets,
    ids::NodeId,
    policy::{ReleaseState, Subject},
    view::View,
};

use super::State;
use crate::candidate::Candidate;

impl State {
    /// † A cap, a deprecated release or another process in its slot says nothing about its honesty.
    pub fn believes(&self, candidate: &Candidate, has_had_a_slot: bool, seen: &Mark) -> bool {
        let was_trusted = has_had_a_slot
            && !served_before_a_founding(&self.view, seen)
            && self.may_have_gone_back_on(seen.epoch);
        (self.knows_papers_of(candidate) || was_trusted)
            && self.revoked(candidate.node, Some(candidate)).is_empty()
    }

    /// † Whether `shown`, a view that the registry signed, had let it in. Former admins can certify any new node or release.
    pub fn was_seated_in(&self, candidate: &Candidate, shown: &View) -> bool {
        let release = shown.policy.releases.get(&candidate.incarnation.release);
        shown.seat_of_node(&candidate.node).is_some()
            && (candidate.is_endorsed(&self.view.policy, true)
                || release.is_some_and(|it| *it != ReleaseState::Revoked))
    }

    /// Whether the present admins have certified its platform and its release, or have left them in use.
    pub fn knows_papers_of(&self, candidate: &Candidate) -> bool {
        let has_slot = self.view.seat_of_node(&candidate.node).is_some();
        candidate.is_endorsed(&self.view.policy, has_slot || self.was_member(candidate))
    }

    /// † Whether the node is revoked here, and `shown`, a view that the registry signed, has undone all of that since.
    pub fn has_forgotten_restoration(
        &self,
        node: NodeId,
        candidate: Option<&Candidate>,
        shown: &View,
    ) -> bool {
        let (own, theirs) = (&self.view.policy, &shown.policy);
        let is_undone = |subject: &Subject| {
            let word = theirs.standings.get(subject);
            word.is_some_and(|it| !it.revoked) && word > own.standings.get(subject)
        };
        let revoked = self.revoked(node, candidate);
        !revoked.is_empty() && revoked.iter().all(is_undone) && own.obeys(sets(&theirs.successions))
    }

    /// † Whether it can have lost that view at all. A revoked node that has the first root can sign any, and must not
    /// stop a registry that has never started cold, or has not since the admins accepted a loss.
    pub fn may_have_gone_back_on(&self, epoch: u64) -> bool {
        (self.view.branches.last()).is_some_and(|it| it.cause != Cause::Loss)
            && !are_near(epoch, self.view.epoch)
    }

    /// The revocations that shut this node out.
    fn revoked(&self, node: NodeId, candidate: Option<&Candidate>) -> Vec<Subject> {
        let slot = (self.view.seat_of_node(&node)).map(|it| &self.view.slots[&it]);
        let issuers = [
            slot.and_then(|it| it.issuer),
            candidate.and_then(|it| Some(it.issuer.as_ref()?.key)),
        ];
        let subjects = (issuers.into_iter().flatten().map(Subject::Issuer))
            .chain(candidate.map(|it| Subject::Release(it.incarnation.release)))
            .chain([Subject::Node(node)]);
        Vec::from_iter(subjects.filter(|it| self.view.policy.is_revoked(it)))
    }
}

/// A node that gets no view dates its memory by its last service, which an admin's slow clock puts above a later founding's number.
pub(crate) fn served_before_a_founding(view: &View, seen: &Mark) -> bool {
    view.branches.foundings().any(|it| {
        (seen.founding).is_some_and(|own| it.weighed.founding < own && own <= it.began_ms)
    })
}
