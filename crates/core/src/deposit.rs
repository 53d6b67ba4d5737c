//! A copy of a node's audit key that lies with its trail, for when a rollback takes that key from the registry.

use std::collections::{BTreeMap, BTreeSet};

use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{
    audit::AuditKey,
    crypto::{BadSeal, Sealed, Statement, UnsealKey},
    frozen,
    ids::{Hash, NodeId, PublicKey},
};

/// The first root signs it, so that no host can bring a key of its own.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    pub terms: Terms,
    /// For the replicas of its time, which had the key anyway.
    copies: BTreeMap<NodeId, Sealed>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub node: NodeId,
    pub generation: u32,
    /// The key's [fingerprint](AuditKey::fingerprint).
    pub key: Hash,
    /// Admins and auditors who could have asked for the key when this was made.
    pub readers: BTreeSet<PublicKey>,
}

impl Statement for Deposit {
    const LABEL: &'static str = "kedge audit deposit";
}

impl Deposit {
    /// Every admin, and at least as many auditors.
    pub const MAX_READERS: usize = 128;

    pub fn new(
        terms: Terms,
        key: &AuditKey,
        replicas: &BTreeSet<PublicKey>,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, BadSeal> {
        let binding = terms.binding();
        let copy = |replica: &PublicKey| {
            let sealed = Sealed::new(&key.key, &replica.seal_key()?, &binding, rng)?;
            Ok((NodeId::of_platform(replica), sealed))
        };
        let copies = replicas.iter().map(copy).collect::<Result<_, _>>()?;
        Ok(Self { terms, copies })
    }

    pub fn open(&self, replica: &NodeId, key: &UnsealKey) -> Option<AuditKey> {
        let key = key.open(self.copies.get(replica)?, &self.terms.binding());
        Some(AuditKey {
            generation: self.terms.generation,
            key: key.ok()?,
        })
    }
}

impl Terms {
    fn binding(&self) -> Vec<u8> {
        // † Former replicas have the first root, and could sign other readers in.
        let readers = Some(&self.readers);
        frozen::encode(&(Deposit::LABEL, self.node, self.generation, readers))
    }
}
