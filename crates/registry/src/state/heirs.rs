//! A change of admins that waits for the end of a probation. Those whom it leaves out have no say meanwhile.
//!
//! It can't be made at once: the registry may have gone back to former admins, and nodes would take their guard.

use super::{SignedOrder, State, orders::enough};
use crate::admin::Action;

impl State {
    /// Whether it is such a change, and not yet noted.
    pub(super) fn names_heirs(&self, action: &Action) -> bool {
        matches!(action, Action::ReplaceAdmins(it) if self.descent.heirs.as_ref() != Some(&it.admins))
    }

    /// Returns whether the order is to go no further.
    pub(super) fn waits_for_heirs(&mut self, order: &SignedOrder) -> bool {
        if !self.is_on_probation() || !self.is_open() {
            return false;
        }
        let policy = &self.view.policy;
        match (&order.order.action, &self.descent.heirs) {
            (Action::ReplaceAdmins(next), _) => {
                let is_signed = enough(&order.appointers, policy.admins.threshold, policy, "");
                if is_signed.is_ok() && next.admins.generation > policy.admins.generation {
                    self.descent.heirs = Some(next.admins.clone());
                }
                true
            }
            // † One who revokes the key nodes again and again would keep the probation, and so their office.
            (Action::Revoke(_) | Action::Withdraw(_), Some(next)) => {
                !order.signers.iter().any(|it| next.keys.contains(it))
            }
            _ => false,
        }
    }
}
