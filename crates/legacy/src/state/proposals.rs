//! What ends a proposal before its last signature: a change to what it was made against, or its withdrawal.

use std::collections::{BTreeMap, VecDeque};

use kedge_core::ids::{Hash, PublicKey};

use super::{State, actions, orders::require};
use kedge_registry::admin::{CHANGED_SINCE, Order};

/// For each admin, so that none can push out another's.
const MAX_WITHDRAWALS: usize = 1024;

/// The orders that each admin has withdrawn, oldest first.
pub(super) type Withdrawals = BTreeMap<PublicKey, VecDeque<Hash>>;

impl State {
    pub(super) fn check_proposal(
        &self,
        order: &Order,
        signers: &[PublicKey],
    ) -> Result<(), String> {
        self.check_not_withdrawn(|| order.hash(), signers)?;
        let Some(basis) = order.basis else {
            return Ok(());
        };
        let is_current = actions::basis(&order.action, &self.view) == basis
            && !actions::topic(&order.action).is_some_and(|it| self.has_set_since(it, order.after));
        require(is_current, CHANGED_SINCE)
    }

    fn check_not_withdrawn(
        &self,
        hash: impl FnOnce() -> Hash,
        signers: &[PublicKey],
    ) -> Result<(), String> {
        let withdrawn = signers.iter().filter_map(|it| self.withdrawals.get(it));
        let mut withdrawn = withdrawn.flatten().peekable();
        let hash = withdrawn.peek().map(|_| hash());
        require(
            withdrawn.all(|it| Some(*it) != hash),
            "an admin who signed this proposal has withdrawn it",
        )
    }

    pub(super) fn withdraw(&mut self, order: Hash, signers: &[PublicKey]) -> Result<(), String> {
        require(
            self.record_of(&order).is_none_or(|it| it.refusal.is_some()),
            "that proposal has been carried out already",
        )?;
        let admins = &self.view.policy.admins.keys;
        self.withdrawals.retain(|key, _| admins.contains(key));
        for signer in signers.iter().filter(|it| admins.contains(it)) {
            let orders = self.withdrawals.entry(*signer).or_default();
            require(!orders.contains(&order), "you have withdrawn it already")?;
            orders.push_back(order);
            orders.drain(..orders.len().saturating_sub(MAX_WITHDRAWALS));
        }
        Ok(())
    }
}
