//! The proposals that admins have withdrawn.

use std::collections::{BTreeMap, VecDeque};

use kedge_core::ids::{Hash, PublicKey};

use super::{State, orders::require};

/// For each admin, so that none can push out another's.
const MAX_WITHDRAWALS: usize = 1024;

/// The orders that each admin has withdrawn, oldest first.
pub(super) type Withdrawals = BTreeMap<PublicKey, VecDeque<Hash>>;

impl State {
    pub(super) fn check_not_withdrawn(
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

    pub(super) fn has_withdrawn(&self, admin: &PublicKey, order: &Hash) -> bool {
        (self.withdrawals.get(admin)).is_some_and(|it| it.contains(order))
    }

    pub(super) fn withdraw(&mut self, order: Hash, signers: &[PublicKey]) {
        let admins = &self.view.policy.admins.keys;
        self.withdrawals.retain(|key, _| admins.contains(key));
        for signer in signers {
            let orders = self.withdrawals.entry(*signer).or_default();
            orders.push_back(order);
            orders.drain(..orders.len().saturating_sub(MAX_WITHDRAWALS));
        }
    }
}
