//! Which of the registry's [proofs](kedge_core::proof) this node keeps in its mark, and shows.

use kedge_core::{format::Format, log::Header, proof::Proof, view::View};

#[derive(Default)]
pub(crate) struct Proofs {
    /// Of a branch that has anchored a block.
    kept: Option<Box<Proof>>,
    /// From the last admission that had one.
    given: Option<Box<Proof>>,
}

impl Proofs {
    pub fn kept(&self) -> Option<Box<Proof>> {
        self.kept.clone()
    }

    pub fn on_given(&mut self, proof: Option<Box<Proof>>) {
        self.given = proof.or(self.given.take());
    }

    /// An earlier boot's stays until this one has a better.
    pub fn on_noted(&mut self, proof: Option<&Proof>) {
        if self.kept.is_none() {
            self.kept = proof.cloned().map(Box::new);
        }
    }

    /// † A recovery gives none, so a node that it has restored and seated must ask again.
    pub fn lacks_one_for(&self, view: &View) -> bool {
        view.format >= Format::V7 && view.epoch > 0 && self.given_on_branch_of(view).is_none()
    }

    /// † A probation that no block has followed proves nothing: it may be that of old disks.
    pub fn on_anchored(&mut self, block: &Header, view: &View) {
        let is_of_this_branch = block.floor >= view.branches.since_epoch();
        // † A founding can give up the raise. No later proof then comes, and this one would keep the view from being shown.
        if view.format < Format::V7 && is_of_this_branch {
            self.kept = None;
        }
        if is_of_this_branch
            && let Some(given) = self.given_on_branch_of(view)
            && self.kept.as_deref() != Some(given)
        {
            self.kept.clone_from(&self.given);
        }
    }

    fn given_on_branch_of(&self, view: &View) -> Option<&Proof> {
        let branch = Some(view.branches.id_at(view.epoch));
        (self.given.as_deref()).filter(|it| it.seating.view.branch == branch)
    }
}
