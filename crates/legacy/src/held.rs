//! What a replica goes by while it waits for the order to migrate.

use std::sync::Arc;

use kedge_core::{
    format::Format,
    session::Stamp,
    trust::{Endorsed, TrustRoot},
    view::View,
};
use kedge_registry::{
    admin::{Action, Order},
    held::{HELD, Held},
};

use crate::state::{SignedOrder, State};

/// A log that may not be migrated yet, by the last state that it shows as committed.
pub struct OldLog(pub(crate) State);

impl Held for OldLog {
    fn view(&self) -> &Arc<View> {
        &self.0.view
    }

    fn action_count(&self) -> u64 {
        self.0.action_count()
    }

    fn stamp(&self, leader: u8) -> Stamp {
        self.0.stamp(leader)
    }

    fn check_order(&self, order: &Endorsed<Order>, trust: &TrustRoot) -> Result<(), String> {
        // † Hosts have seen the orders that raised this cluster to an earlier format.
        if !matches!(order.statement.action, Action::RaiseFormat(it) if it > Format::V4) {
            return Err(HELD.into());
        }
        // † A migration ends the way back, so it takes the admins' threshold.
        (self.0).check_migration(&SignedOrder::endorsed(order, trust)?)
    }
}
