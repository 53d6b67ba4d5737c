//! What a replica's folder remembers of the registry, for when its log is empty, old or just migrated.

use kedge_core::{ids::NodeId, roots::Roots, trust::Succession, view::View};

use crate::{Registry, message::Pins};

/// The group that a migration names, and that no cold start forms.
const MIGRATED_GROUP: Option<u64> = Some(0);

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

    /// The view, to note in the folder. `None` for a migrated log that no group has taken up, whose last orders may never have passed.
    pub fn committed_view(&self) -> Option<&View> {
        let state = self.state();
        let is_just_migrated = state.is_open() && !state.needs_branch(MIGRATED_GROUP);
        (!is_just_migrated).then_some(&state.view)
    }

    /// Such a log pins its fellows by what it had `committed` before. If that is no longer known, any fellow's pins come first.
    pub fn migrated_from(mut self, committed: Option<&View>) -> Self {
        match committed {
            Some(view) => self.fellows.hello.pins = Pins::of(view),
            None if self.committed_view().is_none() => self.fellows.hello.pins.epoch = 0,
            None => {}
        }
        self
    }
}
