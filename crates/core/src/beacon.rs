//! The registry's beacon: one datagram from a client to each replica, and one signed datagram back.
//!
//! It tells a client where the key nodes are now. It also lets a new client make its own confirm,
//! in one round trip to the nearest quorum, when its nearest nodes can't reach the registry.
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
}

/// What a replica says of itself, after a batch of queries has arrived.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// The Merkle root of the batch's [`Finding`]s.
    pub findings: Hash,
    /// Its Raft identity and term, if it has any.
    pub voter: Option<(u64, u64)>,
    pub lead: Option<Lead>,
}

impl Statement for Testimony {
    const LABEL: &'static str = "kedge testimony";
}

/// From the leader of a registry that is open, once it has committed in its term.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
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
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub testimony: Signed<Testimony>,
    pub path: MerklePath,
    pub finding: Finding,
}

/// The answers to one nonce.
#[derive(Default)]
pub struct Tally {
    voters: Vec<(u64, u64)>,
    leads: Vec<(u64, Vouched)>,
}

/// Like a lease, but for a few nodes: they were members at some time after the nonce was made.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Vouched {
    pub lead: Lead,
    pub members: Vec<(IncarnationId, NodeId)>,
}

pub fn place(address: &str) -> [u8; 8] {
    Hash::of_bytes(address.as_bytes()).truncated()
}

impl Query {
    /// Padded, so that nobody can use a replica to multiply traffic.
    pub fn encode(&self) -> Vec<u8> {
        let mut datagram = wire::encode(self);
        datagram.resize(DATAGRAM_BYTES, 0);
        datagram
    }

    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let (query, _): (Self, _) = wire::decode_prefix(datagram).ok()?;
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
    /// The rule is that of a replica's own confirm: see the consensus crate.
    pub fn record(&mut self, testimony: Testimony, finding: Finding) -> Option<&Vouched> {
        let voter = testimony.voter.filter(|it| !self.voters.contains(it))?;
        self.voters.push(voter);
        let members = finding.members;
        let vouched = testimony.lead.map(|lead| Vouched { lead, members });
        self.leads.extend(vouched.map(|vouched| (voter.1, vouched)));
        let is_upheld = |(term, Vouched { lead, .. }): &&(u64, Vouched)| {
            let agrees = |id: &&u64| self.voters.contains(&(**id, *term));
            // † A deposed leader's members may since have been revoked.
            let has_majority = |ids: &Vec<u64>| 2 * ids.iter().filter(agrees).count() > ids.len();
            !lead.electorates.is_empty() && lead.electorates.iter().all(has_majority)
        };
        self.leads.iter().find(is_upheld).map(|(_, it)| it)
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
        }
    }

    fn testimony(id: u64, term: u64, electorates: &[&[u64]]) -> Testimony {
        let lead = Lead {
            electorates: electorates.iter().map(|ids| ids.to_vec()).collect(),
            epoch: 1,
            height: 1,
        };
        Testimony {
            findings: MerkleTree::new(vec![finding(1).leaf()]).unwrap().root(),
            voter: Some((id, term)),
            lead: Some(lead).filter(|_| !electorates.is_empty()),
        }
    }

    #[test]
    fn only_a_quorum_of_the_leaders_voters_in_its_term_upholds_it() {
        let mut tally = Tally::default();
        let mut hear = |id, term, electorates: &[&[u64]]| {
            let testimony = testimony(id, term, electorates);
            tally.record(testimony, finding(1)).is_some()
        };
        let swap: &[&[u64]] = &[&[1, 2, 4], &[1, 2, 3]];
        assert!(!hear(1, 5, swap) && !hear(1, 5, swap), "itself twice");
        assert!(!hear(2, 6, &[]), "a voter in a later term");
        assert!(!hear(9, 5, &[]), "a clone");
        assert!(!hear(3, 5, &[]), "one half of a swap");
        assert!(hear(4, 5, &[]));
    }

    #[test]
    fn an_answer_counts_only_for_the_nonce_that_was_signed() {
        let key = SigningKey::from_seed(&SecretKey::from_bytes([1; 32]));
        let cluster = ClusterId::default();
        let is_good = |nonce| {
            let answer = Answer {
                testimony: key.sign(&cluster, testimony(1, 1, &[])),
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
            nonce: Nonce::default(),
            places: vec![place("a:1")],
        };
        assert_eq!(Query::decode(&wire::encode(&query)), None);
        assert_eq!(Query::decode(&query.encode()), Some(query));
    }
}
