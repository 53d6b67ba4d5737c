//! What a replica's folder remembers of the registry, for when its log is empty or old.

use kedge_core::{ids::NodeId, roots::Roots, trust::Succession};

use crate::Registry;

impl Registry {
    /// Its host may have changed any of this. It adds only what the admins have signed, or a platform that holds the root.
    pub fn remembering(
        mut self,
        successions: &[Succession],
        replicas: &[NodeId],
        roots: &Roots,
    ) -> Self {
        if self.trust.admins_after(successions).is_ok() {
            self.desk.remembered = successions.to_vec();
        }
        let (former, view) = (roots.former_replicas.clone(), &self.group.machine().view);
        self.fellows.remember(replicas.to_vec(), former, view);
        self
    }
}
