//! The registry's word that an `admin set` was carried out. Its signatures show only that it could have been.

use std::collections::BTreeMap;

use kedge_core::{
    crypto::{Signature, Statement},
    ids::{ClusterId, Hash},
    trust::{AdminSet, RegistryRoot, TrustRoot},
    view::View,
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
    /// For the view's admins, unless they are the trust root's, whom no registry forgets.
    pub(crate) fn of(view: &View, root: &RegistryRoot, cluster: &ClusterId) -> Self {
        let last = view.policy.successions.last();
        let sign = |set| (set, root.signing_key().signature(cluster, &InOffice(set)));
        Self(BTreeMap::from_iter(last.map(|it| sign(it.admins.hash()))))
    }

    pub fn include(&mut self, other: &Self) {
        self.0.extend(other.0.clone());
    }

    pub(crate) fn show(&self, admins: &AdminSet, trust: &TrustRoot) -> bool {
        let (set, cluster) = (admins.hash(), trust.cluster());
        (self.0.get(&set))
            .is_some_and(|it| it.verify(&trust.registry, &cluster, &InOffice(set)).is_ok())
    }
}
