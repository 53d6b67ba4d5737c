//! Leases: the registry's word, newer than a client's nonce, on which nodes may serve.
//!
//! A node hashes its clients' nonces into a Merkle root, a replica hashes its nodes' roots into
//! another, and one signature covers them all.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    crypto::{BadSignature, Signature, Signed, Statement},
    ids::{ClusterId, Hash, IncarnationId, NodeId, Nonce, PublicKey},
    view::View,
};

/// How long a lease lasts, on the client's clock, from when the client made its nonce.
pub const LEASE_LIFETIME: Duration = Duration::from_secs(8);
pub const LEASE_RENEWAL: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseTerms {
    pub nonces: Hash,
    pub era: u32,
    pub epoch: u64,
    pub height: u64,
    /// From [`Roster::hash`].
    pub roster: Hash,
}

impl Statement for LeaseTerms {
    const LABEL: &'static str = "kedge lease";
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub terms: Signed<LeaseTerms>,
    /// From the holder's leaf up to `terms.nonces`.
    pub path: MerklePath,
    /// The terms' signatures by [later roots](crate::roots::signer_uri). A client gets none of these, but [`Self::signed_by`].
    #[serde(with = "crate::format::since_4")]
    pub later: Vec<(PublicKey, Signature)>,
}

impl Lease {
    /// With only the signature that a client asks for, which without a name is the first root's.
    pub fn signed_by(mut self, signer: Option<PublicKey>) -> Option<Self> {
        let later = std::mem::take(&mut self.later);
        if let Some(signer) = signer {
            self.terms = self.terms.with(later.iter().find(|it| it.0 == signer)?.1);
        }
        Some(self)
    }

    /// The lease of a leaf below this one, which `lower` connects to it.
    pub fn for_leaf(&self, mut lower: MerklePath) -> Self {
        lower.0.extend_from_slice(&self.path.0);
        Self {
            terms: self.terms.clone(),
            path: lower,
            later: self.later.clone(),
        }
    }

    pub fn verify(
        &self,
        nonce: &Nonce,
        registry: &PublicKey,
        cluster: &ClusterId,
    ) -> Result<&LeaseTerms, BadSignature> {
        let terms = self.terms.verify(registry, cluster)?;
        let root = self.path.root_above(nonce_leaf(nonce));
        (root == terms.nonces).then_some(terms).ok_or(BadSignature)
    }
}

pub fn nonce_leaf(nonce: &Nonce) -> Hash {
    Hash::of_bytes(&nonce.0)
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MerklePath(Vec<Hash>);

impl MerklePath {
    pub fn root_above(&self, leaf: Hash) -> Hash {
        self.0
            .iter()
            .fold(leaf, |hash, sibling| join(&hash, sibling))
    }
}

pub struct MerkleTree {
    levels: Vec<Vec<Hash>>,
}

impl MerkleTree {
    /// `None` without leaves.
    pub fn new(leaves: Vec<Hash>) -> Option<Self> {
        leaves.first()?;
        let above = |level: &Vec<Hash>| {
            let parent = |pair: &[Hash]| pair.get(1).map_or(pair[0], |right| join(&pair[0], right));
            (level.len() > 1).then(|| level.chunks(2).map(parent).collect())
        };
        Some(Self {
            levels: std::iter::successors(Some(leaves), above).collect(),
        })
    }

    pub fn root(&self) -> Hash {
        self.levels[self.levels.len() - 1][0]
    }

    pub fn path(&self, leaf: usize) -> MerklePath {
        let levels = self.levels.iter().enumerate();
        MerklePath(
            levels
                .filter_map(|(depth, level)| level.get((leaf >> depth) ^ 1).copied())
                .collect(),
        )
    }
}

/// Sorts the pair: a lease proves only that a nonce came first, so its position does not matter.
fn join(a: &Hash, b: &Hash) -> Hash {
    Hash::of_bytes([a.min(b).0, a.max(b).0].as_flattened())
}

/// The part of the view that clients need: the processes that may serve, in node order.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster(pub Vec<RosterEntry>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterEntry {
    pub node: NodeId,
    pub incarnation: IncarnationId,
    pub region: String,
    pub address: String,
}

impl Roster {
    /// Joiners too, since they can read through a member.
    pub fn of(view: &View) -> Self {
        let mut entries: Vec<_> = (view.incarnations())
            .map(|(_, slot, current)| RosterEntry {
                node: slot.node,
                incarnation: current.id,
                region: slot.region.clone(),
                address: current.client_address.clone(),
            })
            .collect();
        entries.sort_by_key(|entry| entry.node);
        Self(entries)
    }

    pub fn hash(&self) -> Hash {
        Hash::of("kedge roster", self)
    }
}
