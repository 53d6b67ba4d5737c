//! The proposals that admins have withdrawn.

use std::collections::{BTreeMap, VecDeque};

use kedge_core::{
    format::Format,
    ids::{Hash, PublicKey},
};

use super::{State, orders::require};

/// For each admin, so that none can push out another's.
const MAX_WITHDRAWALS: usize = 1024;
pub(super) const WITHDRAWN: &str = "an admin who signed this proposal has withdrawn it";

/// The orders that each admin has withdrawn, oldest first.
pub(super) type Withdrawals = BTreeMap<PublicKey, VecDeque<Hash>>;

impl State {
    pub(super) fn check_not_withdrawn(
        &self,
        hash: impl FnOnce() -> Hash,
        signers: &[PublicKey],
    ) -> Result<(), String> {
        if self.withdrawals.is_empty() {
            return Ok(());
        }
        let hash = hash();
        // A copy from before its withdrawer signed must end too. Release 0.5.0 applies the same log, and lets it pass.
        let is_withdrawn = match self.view.format >= Format::V6 {
            true => self.is_withdrawn(&hash),
            false => signers.iter().any(|it| self.has_withdrawn(it, &hash)),
        };
        require(!is_withdrawn, WITHDRAWN)
    }

    pub(super) fn is_withdrawn(&self, order: &Hash) -> bool {
        self.withdrawals.values().any(|it| it.contains(order))
    }

    pub(super) fn has_withdrawn(&self, admin: &PublicKey, order: &Hash) -> bool {
        (self.withdrawals.get(admin)).is_some_and(|it| it.contains(order))
    }

    pub(super) fn withdraw(&mut self, order: Hash, signers: &[PublicKey]) {
        let admins = &self.view.policy.admins.keys;
        // A proposal can outlast its withdrawer's office.
        let keeps_all = self.view.format >= Format::V6;
        self.withdrawals
            .retain(|key, _| keeps_all || admins.contains(key));
        for signer in signers {
            let orders = self.withdrawals.entry(*signer).or_default();
            orders.push_back(order);
            orders.drain(..orders.len().saturating_sub(MAX_WITHDRAWALS));
        }
    }
}
