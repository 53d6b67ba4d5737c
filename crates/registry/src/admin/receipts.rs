//! The registry's word that an `admin set` was carried out. Its signatures show only that it could have been.
//!
//! Whatever tells of new admins brings their receipt too: the order's answer, a status, a profile and a replica's folder.
//! So a registry that has forgotten them need take nobody's word.

use std::collections::BTreeMap;

use kedge_core::{
    crypto::{Signature, Statement},
    ids::{ClusterId, Hash},
    trust::{AdminSet, RegistryRoot, Succession, TrustRoot},
};
use serde::{Deserialize, Serialize};

/// By the sets' hashes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipts(BTreeMap<Hash, Signature>);

#[derive(Serialize)]
struct InOffice(Hash);

impl Statement for InOffice {
    const LABEL: &'static str = "kedge admins in office";
}

impl Receipts {
    /// For the last of these. The trust root's admins need none, since no registry forgets them.
    pub(crate) fn of(line: &[Succession], root: &RegistryRoot, cluster: &ClusterId) -> Self {
        let sign = |set| (set, root.signing_key().signature(cluster, &InOffice(set)));
        Self(BTreeMap::from_iter(
            line.last().map(|it| sign(it.admins.hash())),
        ))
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
        let (set, cluster) = (admins.hash(), trust.cluster());
        (self.0.get(&set))
            .is_some_and(|it| it.verify(&trust.registry, &cluster, &InOffice(set)).is_ok())
    }
}
