//! The registry's beacon: one datagram from a client to each replica, and one signed datagram back.
//!
//! It tells a client where the key nodes are now. It also lets a new client make its own confirm,
//! in one round trip to the nearest quorum, when its nearest nodes can't reach the registry, or
//! the registry is choosing a leader.
//! Nothing in it is secret, and an answer is never longer than its query.

use serde::{Deserialize, Serialize};

use crate::{
    crypto::{Signed, Statement},
    ids::{ClusterId, Hash, IncarnationId, NodeId, Nonce, PublicKey},
    lease::MerklePath,
    wire,
};

/// Marks a seed as a replica's address. A release without the beacon takes it for a dead seed.
pub const SEED_PREFIX: &str = "registry@";
/// Fits every path that carries IPv6.
pub const DATAGRAM_BYTES: usize = 1200;
/// The most nodes in a query, and the most directions in an answer.
pub const MAX_NODES: usize = 6;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub cluster: ClusterId,
    pub nonce: Nonce,
    /// The addresses that the client is dialling, by [`place`].
    pub places: Vec<[u8; 8]>,
    /// The [later root](crate::roots::signer_uri) that must sign the answer.
    #[serde(with = "crate::format::since_4")]
    pub signer: Option<PublicKey>,
    /// Whether the client reads [`Finding::pause_ms`]. It is the padding's last byte, which a replica of format 4 ignores.
    #[serde(skip)]
    pub takes_pause: bool,
}

/// What a replica says of itself, after a batch of queries has arrived.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// The Merkle root of the batch's [`Finding`]s.
    pub findings: Hash,
    pub stand: Option<Stand>,
}

impl Statement for Testimony {
    const LABEL: &'static str = "kedge testimony";
}

/// From a replica whose registry is open, and whose log holds nothing unapplied that could change
/// the members or the voters.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stand {
    /// Its Raft identity.
    pub id: u64,
    /// A quorum is a majority of each.
    pub electorates: Vec<Vec<u64>>,
    pub epoch: u64,
    pub height: u64,
}

/// The part of an answer that is for one query.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub nonce: Nonce,
    /// The members at the query's places.
    pub members: Vec<(IncarnationId, NodeId)>,
    /// Addresses of some members, the replica's own region first.
    pub directions: Vec<String>,
    /// How long the client is to ask no replica again. It grows with the number that ask, so their total rate does not.
    #[serde(with = "crate::format::since_5")]
    pub pause_ms: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub testimony: Signed<Testimony>,
    pub path: MerklePath,
    pub finding: Finding,
}

/// The answers to one nonce.
#[derive(Default)]
pub struct Tally(Vec<(Stand, Vec<(IncarnationId, NodeId)>)>);

/// Like a lease, but for a few nodes: they were members at some time after the nonce was made.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Vouched {
    pub epoch: u64,
    pub height: u64,
    pub members: Vec<(IncarnationId, NodeId)>,
}

pub fn place(address: &str) -> [u8; 8] {
    Hash::of_bytes(address.as_bytes()).truncated()
}

/// Whether those that `agrees` holds for are a quorum of a [`Stand`]'s electorates.
pub fn has_majorities(electorates: &[Vec<u64>], agrees: impl Fn(u64) -> bool) -> bool {
    let has_majority =
        |ids: &Vec<u64>| 2 * ids.iter().filter(|id| agrees(**id)).count() > ids.len();
    !electorates.is_empty() && electorates.iter().all(has_majority)
}

impl Query {
    /// Padded, so that nobody can use a replica to multiply traffic.
    pub fn encode(&self) -> Vec<u8> {
        let mut datagram = wire::encode(self);
        datagram.resize(DATAGRAM_BYTES - 1, 0);
        datagram.push(self.takes_pause.into());
        datagram
    }

    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let (mut query, _): (Self, _) = wire::decode_prefix(datagram).ok()?;
        query.takes_pause = datagram.last() == Some(&1);
        (datagram.len() == DATAGRAM_BYTES && query.places.len() <= MAX_NODES).then_some(query)
    }
}

impl Finding {
    pub fn leaf(&self) -> Hash {
        Hash::of("kedge finding", self)
    }
}

impl Answer {
    pub fn verify(self, registry: &PublicKey, cluster: &ClusterId) -> Option<(Testimony, Finding)> {
        let testimony = self.testimony.verify(registry, cluster).ok()?;
        // † The signature covers the nonce, so the testimony is newer than the query.
        let is_covered = self.path.root_above(self.finding.leaf()) == testimony.findings;
        is_covered.then(|| (testimony.clone(), self.finding))
    }
}

impl Tally {
    /// A committed revocation is in the log of some replica in any quorum, which then does not list
    /// the node, or takes no stand.
    pub fn record(&mut self, testimony: Testimony, finding: Finding) -> Option<Vouched> {
        let stand = testimony.stand?;
        self.0.retain(|(other, _)| other.id != stand.id);
        self.0.push((stand.clone(), finding.members.clone()));
        let alike = || {
            self.0
                .iter()
                .filter(|it| it.0.electorates == stand.electorates)
        };
        // † Fewer could all have missed a revocation.
        if !has_majorities(&stand.electorates, |id| alike().any(|it| it.0.id == id)) {
            return None;
        }
        let mut members = finding.members;
        // † One of them may be the only one to know of it.
        members.retain(|member| alike().all(|it| it.1.contains(member)));
        Some(Vouched {
            epoch: alike().map(|it| it.0.epoch).max()?,
            height: alike().map(|it| it.0.height).max()?,
            members,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        crypto::{SecretKey, SigningKey},
        lease::MerkleTree,
    };

    fn finding(nonce: u8) -> Finding {
        Finding {
            nonce: Nonce([nonce; 16]),
            members: vec![(IncarnationId([1; 32]), NodeId([1; 16]))],
            directions: vec![],
            pause_ms: 0,
        }
    }

    fn testimony(id: u64, electorates: &[&[u64]]) -> Testimony {
        Testimony {
            findings: MerkleTree::new(vec![finding(1).leaf()]).unwrap().root(),
            stand: Some(Stand {
                id,
                electorates: electorates.iter().map(|ids| ids.to_vec()).collect(),
                epoch: 1,
                height: 1,
            }),
        }
    }

    #[test]
    fn only_a_quorum_that_names_the_same_voters_vouches() {
        let mut tally = Tally::default();
        let mut hear = |id, electorates: &[&[u64]]| {
            tally
                .record(testimony(id, electorates), finding(1))
                .is_some()
        };
        let swap: &[&[u64]] = &[&[1, 2, 4], &[1, 2, 3]];
        assert!(!hear(1, swap) && !hear(1, swap), "one voter twice");
        assert!(!hear(2, &[&[1, 2, 3]]), "a voter from before the swap");
        assert!(!hear(9, swap), "a clone");
        assert!(!hear(3, swap), "one half of a swap");
        assert!(hear(4, swap));
    }

    #[test]
    fn an_answer_counts_only_for_the_nonce_that_was_signed() {
        let key = SigningKey::from_seed(&SecretKey::from_bytes([1; 32]));
        let cluster = ClusterId::default();
        let is_good = |nonce| {
            let answer = Answer {
                testimony: key.sign(&cluster, testimony(1, &[])),
                path: MerklePath::default(),
                finding: finding(nonce),
            };
            answer.verify(&key.public(), &cluster).is_some()
        };
        assert_eq!([1, 2].map(is_good), [true, false]);
    }

    #[test]
    fn a_short_query_gets_no_answer() {
        let query = Query {
            cluster: ClusterId::default(),
            takes_pause: true,
            nonce: Nonce::default(),
            places: vec![place("a:1")],
            signer: None,
        };
        assert_eq!(Query::decode(&wire::encode(&query)), None);
        assert_eq!(Query::decode(&query.encode()), Some(query));
    }
}
