//! Making and opening the [deposits](kedge_core::deposit) of audit keys that a rollback could take.

use std::collections::BTreeSet;

use kedge_core::{
    audit::AuditKey,
    crypto::{Signed, UnsealKey},
    custody::Duty,
    deposit::{Deposit, Terms},
    format::Format,
    frozen,
    ids::{NodeId, PublicKey},
};
use rand::SeedableRng as _;
use rand_chacha::ChaCha20Rng;

use crate::{Registry, admin::Answer};

impl Registry {
    /// Only the driver has the platform's key.
    pub fn open_deposits_with(&mut self, key: UnsealKey) {
        self.desk.keeper_key = Some(key);
    }

    /// Of the key that the node is to seal under, unless every view leads to that.
    pub(crate) fn deposit_for(&self, node: NodeId) -> Option<Signed<Deposit>> {
        let (view, generation) = (self.view(), self.view().key_generation);
        let later = self.later_audit_keys().pop().map(|it| it.of_node(&node));
        if view.format < Format::V7 || (later.is_none() && generation == 0) {
            return None;
        }
        let key =
            later.or_else(|| AuditKey::all(&self.root.node_keys(&node, generation)).last())?;
        let delegates = view.policy.custody.delegates.iter();
        let auditors = delegates.filter_map(|it| it.1.contains(&Duty::Audit).then_some(it.0));
        let readers = view.policy.admins.keys.iter().chain(auditors).copied();
        let terms = Terms {
            node,
            generation,
            key: key.fingerprint(),
            readers: readers.take(Deposit::MAX_READERS).collect(),
        };
        let replicas = Some(BTreeSet::from_iter(self.keepers().present));
        let replicas = replicas.filter(|it| !it.is_empty())?;
        // So each hour's admission brings the same bytes, and no new file.
        let seed = (key.key).subkey("deposit", &frozen::encode(&(&terms, &replicas)));
        let rng = &mut ChaCha20Rng::from_seed(*seed.expose());
        let deposit = Deposit::new(terms, &key, &replicas, rng).ok()?;
        Some(self.publisher.key().sign(&self.cluster(), deposit))
    }

    /// For a caller who may read the trails now.
    pub(super) fn open_deposit(&self, deposit: &Signed<Deposit>, caller: &PublicKey) -> Answer {
        // † Anyone can seal a key of their own to a replica, and make up a trail under it.
        if (deposit.verify(&self.trust.registry, &self.cluster())).is_err() {
            return Answer::Refused("this cluster's registry did not make it".into());
        }
        let deposit = deposit.unverified();
        // † The rollback may have put back in office the very admin whom that key was to shut out.
        if !deposit.terms.readers.contains(caller) {
            return Answer::Refused("only an admin or auditor of its time may have it".into());
        }
        let key = self.desk.keeper_key.as_ref();
        Answer::AuditKey(key.and_then(|key| deposit.open(&self.me.node, key)))
    }
}
