//! What each signer of a recovery knows of the members. It counts for that one order, and no other admin keeps it.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use kedge_core::{
    crypto::{Signed, SigningKey, Statement},
    ids::{ClusterId, Hash, PublicKey},
    trust::Endorsed,
};
use kedge_registry::admin::{Order, Rosters};
use serde::{Deserialize, Serialize};

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Accounts(BTreeMap<PublicKey, Signed<Account>>);

#[derive(PartialEq, Serialize, Deserialize)]
struct Account {
    order: Hash,
    rosters: Rosters,
}

impl Statement for Account {
    const LABEL: &'static str = "kedge signer's rosters";
}

impl Accounts {
    pub fn add(&mut self, key: &SigningKey, cluster: &ClusterId, order: Hash, rosters: Rosters) {
        let account = key.sign(cluster, Account { order, rosters });
        self.0.insert(key.public(), account);
    }

    /// Fails without one for each signature, so whoever carries the file can neither strip nor add any.
    pub fn of_signers(&self, order: &Endorsed<Order>, cluster: &ClusterId) -> Result<Vec<Rosters>> {
        let of = |signer| {
            let account = self.0.get(signer)?.verify(signer, cluster).ok()?;
            (account.order == order.statement.hash()).then(|| account.rosters.clone())
        };
        let all: Option<_> = order.signatures.keys().map(of).collect();
        all.context(
            "this proposal lacks what one of its signers knows of the members; run `kedge recover` again",
        )
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::{crypto::SecretKey, ids::Nonce};
    use kedge_registry::admin::Action;

    use super::*;

    #[test]
    fn each_signer_must_give_her_own_account_of_this_order_and_nobody_else_counts() {
        let [ann, eve] = [1, 2].map(|it| SigningKey::from_seed(&SecretKey::from_bytes([it; 32])));
        let order = Order {
            nonce: Nonce::default(),
            era: 0,
            after: 0,
            action: Action::Recover(Default::default()),
            basis: None,
        };
        let (cluster, hash) = (ClusterId::default(), order.hash());
        let order = Endorsed::unsigned(order, Vec::new()).signed_by(&ann, &cluster);
        let count = |it: &Accounts| it.of_signers(&order, &cluster).ok().map(|it| it.len());
        let mut accounts = Accounts::default();
        assert_eq!(count(&accounts), None);
        accounts.add(&eve, &cluster, hash, Rosters::default());
        let forged = accounts.0.remove(&eve.public()).unwrap();
        accounts.0.insert(ann.public(), forged);
        assert_eq!(count(&accounts), None);
        accounts.add(&ann, &cluster, Hash::default(), Rosters::default());
        assert_eq!(count(&accounts), None);
        for key in [&ann, &eve] {
            accounts.add(key, &cluster, hash, Rosters::default());
        }
        assert_eq!(count(&accounts), Some(1));
    }
}
