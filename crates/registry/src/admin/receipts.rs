//! The registry's word that an `admin set` was carried out. Its signatures show only that it could have been.
//!
//! From format 7 a line has its receipts within it. An earlier set's travels beside it: in a status, a profile and a
//! replica's folder.

use std::collections::BTreeMap;

use kedge_core::{
    crypto::Signature,
    ids::{ClusterId, Hash},
    trust::{AdminSet, RegistryRoot, Succession, TrustRoot},
};
use serde::{Deserialize, Serialize};

/// By the sets' hashes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipts(BTreeMap<Hash, Signature>);

impl Receipts {
    /// For the last of these. The trust root's admins need none, since no registry forgets them.
    pub(crate) fn of(line: &[Succession], root: &RegistryRoot, cluster: &ClusterId) -> Self {
        let last = line.last().map(|it| &it.admins);
        Self(
            last.map(|it| (it.hash(), root.receipt(it, cluster)))
                .into_iter()
                .collect(),
        )
    }

    pub fn include(&mut self, other: &Self) {
        self.0.extend(other.0.clone());
    }

    /// Those that are the registry's, for a set of this line.
    pub(crate) fn verified(&self, line: &[Succession], trust: &TrustRoot) -> Self {
        let shown = line.iter().filter(|it| self.show(&it.admins, trust));
        let sets = shown.map(|it| it.admins.hash());
        Self(sets.map(|set| (set, self.0[&set])).collect())
    }

    pub fn show(&self, admins: &AdminSet, trust: &TrustRoot) -> bool {
        trust.is_receipt(self.0.get(&admins.hash()), admins)
    }

    /// What follows the signers' line once the registry has carried it out.
    pub fn complete(&self, signed: Succession, trust: &TrustRoot) -> Option<Succession> {
        match self.0.get(&signed.admins.hash()) {
            Some(receipt) => Some(signed.with_receipt(trust.registry, *receipt)),
            None => Some(signed).filter(|it| !it.admins.awaits_order),
        }
    }
}
