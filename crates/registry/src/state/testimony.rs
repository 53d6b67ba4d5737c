//! What key nodes have told a recovery, beyond what the registry knew. Like an objection, it outlasts the leader that
//! heard it, the order, and the node's own disk.

use kedge_core::{
    branches::{Mark, are_near},
    ids::{NodeId, Nonce},
};
use serde::{Deserialize, Serialize};

use super::State;

/// A view and a block from each of several disks.
const MOST_OF_A_NODE: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Testimony {
    pub node: NodeId,
    pub seen: Mark,
    /// By the registry's own signature, so it counts although the node is revoked.
    pub is_proven: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Minutes(pub Vec<Testimony>);

impl Testimony {
    /// Whether it says all that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        let kind = |it: &Self| (it.node, it.is_proven, it.seen.is_of_view());
        kind(self) == kind(other)
            && are_near(self.seen.epoch, other.seen.epoch)
            && !self.seen.is_behind(&other.seen)
    }
}

impl Minutes {
    pub fn lack(&self, new: &Testimony) -> bool {
        let mut own = self.0.iter().filter(|it| it.node == new.node);
        own.clone().count() < MOST_OF_A_NODE && !own.any(|it| it.covers(new))
    }
}

impl State {
    pub(super) fn take_minutes(&mut self, attempt: Nonce, said: Vec<Testimony>) {
        if self.attempt() != Some(attempt) {
            return;
        }
        for new in said {
            if self.minutes.lack(&new) {
                self.minutes.0.retain(|it| !new.covers(it));
                self.minutes.0.push(new);
            }
        }
    }

    pub(super) fn close_minutes(&mut self) {
        if self.recovery.is_none() {
            self.minutes = Minutes::default();
        }
    }
}
