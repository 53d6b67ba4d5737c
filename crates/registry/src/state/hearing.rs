//! Whose memory counts against the registry. That is another question than who may join.
//!
//! The state that answers it may be the one that went back. So what the registry has signed counts whoever brings it.
//! A node's own word counts unless it may be false: the node is revoked, or only former admins stand behind it and it
//! has never had a slot.

use kedge_core::{
    branches::{Branch, Cause, Mark},
    policy::Subject,
    view::View,
};

use super::State;
use crate::candidate::Candidate;

impl State {
    /// † A cap, a deprecated release or another process in its slot says nothing about its honesty.
    /// `seated_by` is the root that has signed for a slot of its own.
    pub fn believes(&self, candidate: &Candidate, seated_by: Option<u32>, seen: &Mark) -> bool {
        let was_trusted = seated_by.is_some_and(|root| self.takes_word_of(root))
            && !served_before_a_founding(&self.view, seen);
        (self.knows_papers_of(candidate) || was_trusted) && !self.is_revoked(candidate)
    }

    /// Whether the present admins have certified its platform and its release, or have left them in use.
    pub fn knows_papers_of(&self, candidate: &Candidate) -> bool {
        let has_slot = self.view.seat_of_node(&candidate.node).is_some();
        candidate.is_endorsed(&self.view.policy, has_slot || self.was_member(candidate))
    }

    /// † Whether this root's signature can show a lost history. That has the roots of the start at which it was lost,
    /// and whoever has left with an older one could sign anything. A founding settles all starts before it.
    pub fn takes_word_of(&self, root: u32) -> bool {
        let branches = &self.view.branches.0;
        let founding = branches.iter().rposition(|it| it.cause == Cause::Loss);
        let starts = branches[founding.unwrap_or(0)..].iter();
        // Before format 7 only the first root signs, so after a founding nothing counts until the next start.
        let root_at = |it: &Branch| it.root.or((it.cause != Cause::Loss).then_some(0));
        let recovery = (self.recovery.as_ref()).map(|it| it.own_view.signing_root().unwrap_or(0));
        (starts.filter_map(root_at).chain(recovery)).any(|it| it <= root)
    }

    /// Itself, its issuer or its release.
    fn is_revoked(&self, candidate: &Candidate) -> bool {
        let slot = (self.view.seat_of_node(&candidate.node)).map(|it| &self.view.slots[&it]);
        let issuers = [
            slot.and_then(|it| it.issuer),
            candidate.issuer.as_ref().map(|it| it.key),
        ];
        (issuers.into_iter().flatten().map(Subject::Issuer))
            .chain([Subject::Release(candidate.incarnation.release)])
            .chain([Subject::Node(candidate.node)])
            .any(|it| self.view.policy.is_revoked(&it))
    }
}

/// A node that gets no view dates its memory by its last service, which an admin's slow clock puts above a later founding's number.
pub(crate) fn served_before_a_founding(view: &View, seen: &Mark) -> bool {
    view.branches.foundings().any(|it| {
        (seen.founding).is_some_and(|own| it.weighed.founding < own && own <= it.began_ms)
    })
}
