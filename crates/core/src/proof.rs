//! The registry's signed word that it had come so far, and had seated a node. See docs/internals/rollbacks.md.
//!
//! A node gets one with its keys, and keeps it in its mark. A registry that went back knows its own signature, so it
//! need not trust whoever brings it.

use serde::{Deserialize, Serialize};

use crate::{
    branches::Mark,
    crypto::{Signature, SigningKey, Statement},
    ids::{ClusterId, Hash, NodeId},
    roots::Roots,
    trust::TrustRoot,
};

/// So many roots' signatures fit into one place of the mark.
pub const MAX_SIGNERS: usize = 48;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seating {
    pub node: NodeId,
    pub release: Hash,
    /// Of a view in which it had a slot.
    pub view: Mark,
}

impl Statement for Seating {
    const LABEL: &'static str = "kedge seating";
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub seating: Seating,
    /// By the roots' numbers. A registry that went back knows only the earlier ones.
    signatures: Vec<(u32, Signature)>,
}

impl Proof {
    /// `roots` are oldest first.
    pub fn new(seating: Seating, roots: &[(u32, SigningKey)], cluster: &ClusterId) -> Self {
        let newest = roots.iter().rev().take(MAX_SIGNERS);
        let signatures = newest.map(|(number, key)| (*number, key.signature(cluster, &seating)));
        Self {
            seating,
            signatures: signatures.collect(),
        }
    }

    /// The newest of these roots that has signed it. The first is number 0.
    pub fn newest_signer(&self, roots: &Roots, trust: &TrustRoot) -> Option<u32> {
        let cluster = trust.cluster();
        let mut known = roots.signers().rev().chain([(0, trust.registry)]);
        let signer = known.find(|(number, key)| {
            let signature = self.signatures.iter().find(|it| it.0 == *number);
            signature.is_some_and(|it| it.1.verify(key, &cluster, &self.seating).is_ok())
        });
        signer.map(|it| it.0)
    }
}
