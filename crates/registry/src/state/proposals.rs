//! The proposals that admins have withdrawn.

use std::collections::{BTreeMap, VecDeque};

use kedge_core::{
    format::Format,
    ids::{Hash, PublicKey},
};

use super::{SignedOrder, State, orders::require};
use crate::admin::Action;

/// For each admin, so that none can use up another's. Some proposals never lapse, so none is forgotten.
const MAX_WITHDRAWALS: usize = 65_536;
/// Replicas of release 0.7.0 apply the same log, and forget the oldest beyond this.
const MAX_AT_FORMAT_7: usize = 1024;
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

    /// For the replica that takes the order.
    pub fn check_room_to_withdraw(&self, signed: &SignedOrder) -> Result<(), String> {
        let withdraws = matches!(signed.order.action, Action::Withdraw(_));
        let mut withdrawers = signed.signers.iter().filter(|_| withdraws);
        withdrawers.try_for_each(|it| self.check_room_of(it))
    }

    /// † A withdrawal that is forgotten lets its proposal pass.
    fn check_room_of(&self, admin: &PublicKey) -> Result<(), String> {
        let (most, step) = match self.view.format >= Format::V8 {
            true => (MAX_WITHDRAWALS, "replace that key"),
            false => (MAX_AT_FORMAT_7, "raise the format"),
        };
        require(
            (self.withdrawals.get(admin)).is_none_or(|it| it.len() < most),
            format!(
                "this admin has withdrawn {most} proposals, which is the most: have another signer withdraw it, or {step}"
            ),
        )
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
            if self.view.format < Format::V8 {
                orders.drain(..orders.len().saturating_sub(MAX_AT_FORMAT_7));
            }
        }
    }
}

#[test]
fn a_withdrawal_is_refused_before_an_earlier_one_would_be_forgotten() {
    use kedge_core::trust::TrustRoot;
    let (admin, other) = (PublicKey([1; 32]), PublicKey([2; 32]));
    let hash = |number: usize| Hash::of("proposal", &number);
    for (format, most) in [(Format::V7, 1024), (Format::V8, MAX_WITHDRAWALS)] {
        let mut state = State::first(&TrustRoot::empty(format));
        let has_room = |state: &State, admin| state.check_room_of(&admin).is_ok();
        (1..most).for_each(|it| state.withdraw(hash(it), &[admin]));
        assert!(has_room(&state, admin));
        state.withdraw(hash(most), &[admin]);
        assert!(!has_room(&state, admin) && has_room(&state, other));
        assert!(state.is_withdrawn(&hash(1)));
    }
}
