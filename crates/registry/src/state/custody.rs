//! What follows a dismissal or a change of replicas, and the state that a cluster begins with.

use std::sync::Arc;

use kedge_core::{
    custody::{CustodyChange, GRACE_MS},
    ids::PublicKey,
    log::Header,
    policy::PolicyChange,
    trust::TrustRoot,
    view::View,
};

use super::State;

/// What a cluster's registry starts from.
pub struct Beginning {
    pub view: View,
    /// Those of the state that the view's members were given, if there are any.
    pub head: Option<Header>,
    pub time_ms: u64,
}

impl Beginning {
    pub fn of(trust: &TrustRoot) -> Self {
        Self {
            view: View::first(trust),
            head: None,
            time_ms: 0,
        }
    }
}

impl State {
    pub fn beginning(trust: &TrustRoot, beginning: &Beginning) -> Self {
        let first = Self::first(trust);
        let head = beginning.head.as_ref().map_or(first.head, Header::head);
        let mut state = Self {
            view: Arc::new(beginning.view.clone()),
            head,
            base: head,
            time_ms: beginning.time_ms,
            ..first
        };
        state.note_version(beginning.head.as_ref().map(|it| it.version));
        state
    }

    /// Those from before format 4 have no end yet.
    pub(super) fn date_dismissals(&mut self) {
        let custody = self.view.policy.custody.clone();
        for key in custody
            .dismissed
            .iter()
            .filter(|it| !custody.graces.contains_key(it))
        {
            for grace in self.graces_for(*key) {
                self.set(grace);
            }
        }
    }

    /// The ends for what this key has certified, to be set before it loses its duties.
    pub(super) fn graces_for(&self, key: PublicKey) -> Vec<PolicyChange> {
        let custody = &self.view.policy.custody;
        let mut apps = Vec::from_iter(custody.certified_by(&key).cloned().map(Some));
        // A second dismissal must not bring back what the first has ended.
        apps.extend((!custody.graces.contains_key(&key)).then_some(None));
        let end_ms = self.time_ms.saturating_add(GRACE_MS);
        let grace = |app| PolicyChange::Custody(CustodyChange::Grace(key, app, end_ms));
        apps.into_iter().map(grace).collect()
    }

    /// After a change of who may be a replica.
    pub(super) fn guard_disks(&mut self) {
        if let Some(guard) = self.view.guard() {
            self.set(PolicyChange::Custody(CustodyChange::Guard(guard)));
        }
    }
}
