//! What a replica's folder remembers of the registry, for when its log is empty, old or just migrated.

use kedge_core::{ids::NodeId, roots::Roots, trust::Succession, view::View};

use crate::{Registry, admin::Receipts, state::MIGRATED_GROUP};

impl Registry {
    /// Its host may have changed any of this. It adds only what the admins have signed, or a platform that holds the root.
    pub fn remembering(
        mut self,
        (successions, receipts): (&[Succession], &Receipts),
        replicas: &[NodeId],
        roots: &Roots,
    ) -> Self {
        if self.trust.admins_after(successions).is_ok() {
            self.desk.remembered = successions.to_vec();
            // † Admins keep those that a replica passes on, in place of their own.
            self.desk.receipts = receipts.verified(successions, &self.trust);
        }
        let (former, view) = (roots.former_replicas.clone(), &self.group.machine().view);
        self.fellows.remember(replicas.to_vec(), former, view);
        self
    }

    /// The view, to note in the folder. `None` for a migrated log that no group has taken up, whose last orders may never have passed.
    pub fn committed_view(&self) -> Option<&View> {
        let state = self.state();
        let is_just_migrated = state.is_open() && !state.needs_branch(MIGRATED_GROUP);
        (!is_just_migrated).then_some(&state.view)
    }

    /// Whether it would hear this platform as that slot's replica.
    pub fn admits_replica(&self, slot: u8, platform: &NodeId) -> bool {
        self.fellows.admits(slot, platform)
    }

    /// Until the cold start has chosen a log, nobody knows whether a replacement at this one's end has passed. So it
    /// hears both the replicas at that end and those that it had `committed` before.
    pub fn migrated_from(mut self, committed: Vec<NodeId>) -> Self {
        if self.committed_view().is_none() {
            self.fellows.unsettled = vec![committed, self.state().view.policy.replicas.clone()];
        }
        self
    }
}
