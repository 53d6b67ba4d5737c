//! Who may have the registry's [roots](kedge_core::roots). The driver has the keys, and does the sealing.

use std::sync::Arc;

use kedge_core::{
    ids::{ClusterId, IncarnationId, PublicKey},
    roots::RootChange,
    view::View,
};

use crate::{Registry, message::Body, state::Command};

/// Platforms' own keys, so that a copy is worth nothing to a process that only poses as one.
#[derive(Default)]
pub struct Keepers {
    /// The replicas that are in touch, and have a slot in the view.
    pub present: Vec<PublicKey>,
    /// Those that the admins have just given a slot.
    pub coming: Vec<PublicKey>,
    /// Whether this replica is the one to make a new root.
    pub may_make: bool,
}

impl Registry {
    pub fn view(&self) -> &Arc<View> {
        &self.state().view
    }

    pub fn cluster(&self) -> ClusterId {
        self.trust.cluster()
    }

    pub fn keepers(&self) -> Keepers {
        let pinned = &self.view().policy.replicas;
        if !self.state().is_open() {
            return Keepers::default();
        }
        let coming = self.coming_replicas();
        // † A replica that has lost its slot must neither make a root nor get one.
        if !pinned.contains(&self.me.node) {
            // It may be the only one that has the roots for its successor.
            return Keepers {
                coming,
                ..Keepers::default()
            };
        }
        let all = self.fellows.iter().map(|it| it.1).chain([&self.me]);
        let present = all.filter(|it| pinned.contains(&it.node));
        Keepers {
            present: present.map(|it| it.key).collect(),
            coming,
            may_make: self.is_leading(),
        }
    }

    /// The driver repeats it until it shows in the view.
    pub fn change_roots(&mut self, change: RootChange) {
        match self.group.leader().filter(|it| it.slot != self.me.slot) {
            Some(leader) => self.tell_fellow(
                IncarnationId(leader.incarnation),
                Body::Roots(change.into()),
            ),
            None => self.propose_roots(change.into()),
        }
    }

    pub(crate) fn propose_roots(&mut self, change: Box<RootChange>) {
        if self.state().takes(&change) {
            self.lead(|_, cx| _ = cx.propose(&Command::Roots(change)));
        }
    }
}
