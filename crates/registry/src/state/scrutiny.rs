//! Checks of an order that came with format 4.
//!
//! A replica makes them at every format before it passes an order on. The log's commands make them
//! only from format 4, since until then a replica of an older release applies the same log.

use kedge_core::{
    custody::CustodyChange,
    format::Format,
    policy::{Scope, Subject},
    trust::Succession,
};

use super::{SignedOrder, State, orders::require};
use crate::admin::{Action, Instances, Revocation};

impl State {
    pub fn scrutinize(&self, signed: &SignedOrder) -> Result<(), String> {
        let (order, policy) = (&signed.order, &self.view.policy);
        // † Its drafter could keep it, with the others' signatures, for after the next revocation.
        require(
            order.basis.is_some() || !order.action.needs_basis(&self.view),
            "this order does not say what it was made against: make it again",
        )?;
        match &order.action {
            Action::ReplaceAdmins(Succession { admins, signatures }) => {
                let counts =
                    |key| signed.appointers.contains(key) && policy.admins.keys.contains(key);
                // † They are kept for good, and travel with every later order and certificate.
                require(
                    signatures.keys().all(counts),
                    "a signature on the new admin set is not a present admin's: make it again",
                )?;
                let mistyped = admins.keys.iter().find(|it| it.seal_key().is_err());
                mistyped.map_or(Ok(()), |key| {
                    Err(format!("{key} is not a public key: copy it again"))
                })
            }
            // † It never lapses, and may give up acknowledged writes.
            Action::Recover(_) => self.check_not_withdrawn(|| order.hash(), &signed.signers),
            Action::Certify(_) => require(
                self.view.secret.is_anchored(),
                "a certificate must name the master secret, and there is none yet: start the key nodes",
            ),
            // † Its successor starts empty, and nobody is left to give it the log or the later roots.
            Action::ReplaceReplica { .. }
                if policy.replicas.len() == 1 && self.view.format >= Format::V3 =>
            {
                Err("the registry's only replica can't be replaced: move its folder and its key to the new machine, or restore a backup as a new cluster".into())
            }
            // Folders remember either kind as a former replica, also after `node restore`.
            Action::ReplaceReplica { platform, .. } => require(
                !policy.custody.roots.former_replicas.contains(platform)
                    && !policy.standings.contains_key(&Subject::Node(*platform)),
                "that platform has been a replica before, or revoked: make a new key on its machine",
            ),
            Action::Custody(CustodyChange::Escrow(escrow)) => {
                require(
                    (escrow.statement.proposed).is_none_or(|(era, _)| era == self.view.era),
                    "this proposal is from before a recovery: make it again",
                )?;
                self.check_not_withdrawn(|| escrow.statement.hash(), &signed.appointers)
            }
            Action::Withdraw(hash) => require(
                (policy.custody.escrow.iter()).all(|it| it.statement.hash() != *hash),
                "that proposal has been carried out already",
            ),
            Action::Revoke(Revocation::Instances(_, Instances::Hashed(ids), _))
                if self.is_open() =>
            {
                let has_app = |scope: &Scope| {
                    let mut apps = policy.apps.values();
                    *scope == Scope::Uris
                        || policy.revoked_clients.contains_key(scope)
                        || apps.any(|it| *scope == Scope::App(it.id))
                };
                // Each gets a table, which is never dropped.
                require(ids.keys().all(has_app), "this list has clients of no app")
            }
            _ => Ok(()),
        }
    }
}
