//! What key nodes say against the registry, and the [proofs](kedge_core::proof) that it gives them for that.

use kedge_core::{
    branches::Mark,
    format::Format,
    ids::{Hash, IncarnationId},
    policy::ReleaseState,
    proof::{Proof, Seating},
    view::SignedView,
};

use crate::{
    Registry,
    candidate::{Candidate, is_genuine},
    message::Errand,
    state::served_before_a_founding,
};

/// What the registry has signed, and a node has brought.
#[derive(Clone, Copy)]
struct Evidence {
    root: u32,
    view: Mark,
    /// Whether that view had a slot for the bringer's platform, and had let its release in.
    seats_it: bool,
    allows_its_release: bool,
}

impl Registry {
    /// For a process that has a slot. A recovery's own epochs belong to no history.
    pub(super) fn proof_for(&self, id: &IncarnationId) -> Option<Proof> {
        let (state, slot) = (self.state(), &self.census.seated.get(id)?.slot);
        if state.view.format < Format::V7 || state.attempt().is_some() {
            return None;
        }
        let seating = Seating {
            node: slot.node,
            release: slot.incarnation.as_ref()?.release,
            view: state.view.mark(),
        };
        Some(Proof::new(seating, &self.signing_roots(), &self.cluster()))
    }

    pub(super) fn hear_objection(&mut self, from: &IncarnationId, is_seated: bool, seen: Mark) {
        let (state, speaker) = (self.state(), self.speaker(from));
        // It objects as soon as it hears of its removal, and attests again only afterwards.
        let has_left = speaker.is_some_and(|it| it.has_left) || state.departure(from).is_some();
        if has_left && served_before_a_founding(&state.view, &seen) {
            return;
        }
        let is_believed = is_seated || self.believes(from, &seen);
        // † It answers no fence, so this is all that a recovery hears of it.
        let is_testimony = state.attempt().is_some()
            && speaker.is_some_and(|it| it.has_left)
            && !seen.is_of_view();
        if let Some(node) = self.platform_of(from).filter(|_| is_believed)
            && (is_testimony || state.heeds(&node, &seen))
        {
            self.tell_leader(Errand::Object(node, seen));
        }
    }

    pub(super) fn hear_proof(&mut self, from: &IncarnationId, proof: &Proof) {
        let (roots, seating) = (&self.view().policy.custody.roots, &proof.seating);
        if let Some(it) = self.speaker(from).map(|it| &it.candidate)
            && let Some(root) = proof.newest_signer(roots, &self.trust)
        {
            let evidence = Evidence {
                root,
                view: seating.view,
                seats_it: seating.node == it.node,
                allows_its_release: seating.release == release_of(it),
            };
            self.weigh(from, evidence);
        }
    }

    /// A node of a history that never had format 7 has no proof, but its view has the first root's signature.
    pub(super) fn hear_appeal(&mut self, from: &IncarnationId, shown: &SignedView) {
        if let Some(it) = self.speaker(from).map(|it| &it.candidate)
            && self.state().takes_word_of(0)
            && is_genuine(shown, &self.trust)
        {
            let release = shown.view.policy.releases.get(&release_of(it));
            let evidence = Evidence {
                root: 0,
                view: shown.view.mark(),
                seats_it: shown.view.seat_of_node(&it.node).is_some(),
                allows_its_release: release.is_some_and(|it| *it != ReleaseState::Revoked),
            };
            self.weigh(from, evidence);
        }
    }

    /// † Only the registry's own signature counts, so it does not matter who the node is.
    fn weigh(&mut self, from: &IncarnationId, evidence: Evidence) {
        let (state, Evidence { root, view, .. }) = (self.group.machine(), evidence);
        let applicant = self.nodes.applicants.get_mut(from);
        let Some(it) = applicant.filter(|_| state.takes_word_of(root)) else {
            return;
        };
        // † Former admins can certify any new node or release, so only one that has had a slot gets a word of its own.
        let may_run =
            evidence.allows_its_release || it.candidate.is_endorsed(&state.view.policy, true);
        if evidence.seats_it && may_run {
            it.seated_by = it.seated_by.max(Some(root));
        }
        let node = it.candidate.node;
        // One that is believed goes on to name its last block, which says more.
        let stops_it = state.heeds(&node, &view) && !self.believes(from, &view);
        if stops_it || state.attempt().is_some() {
            self.tell_leader(Errand::Object(node, view));
        }
    }

    fn believes(&self, id: &IncarnationId, seen: &Mark) -> bool {
        (self.speaker(id))
            .is_some_and(|it| self.state().believes(&it.candidate, it.seated_by, seen))
    }
}

fn release_of(candidate: &Candidate) -> Hash {
    candidate.incarnation.release
}
