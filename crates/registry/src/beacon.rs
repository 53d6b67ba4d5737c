//! A replica's answers to its [beacon](kedge_core::beacon). Only [`Registry::bearing`] runs on the
//! replica's thread, once for a batch of queries.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kedge_core::{
    beacon::{self, Answer, DATAGRAM_BYTES, Finding, MAX_NODES, Query, Stand, Testimony},
    crypto::SigningKey,
    ids::ClusterId,
    lease::{MerkleTree, Roster, RosterEntry},
    view::View,
    wire,
};
use rand::{Rng, seq::SliceRandom};

use crate::Registry;

/// Keeps a Merkle path to six hashes.
pub const MAX_BEACON_BATCH: usize = 64;
/// What the rest of the longest answer leaves of a datagram.
const DIRECTION_BYTES: usize = 356;
/// Clients that ask again are given turns this far apart.
const TURN: Duration = Duration::from_millis(2);
/// Between two answers of a replica that can't vouch. It is in an outage, and needs its machine to end that.
/// It must still answer faster than it gives turns, or a crowd would never be told to wait.
const OUTAGE_SPACING: Duration = Duration::from_micros(600);
/// Between two answers of any other, which covers the new clients of a fleet's cold start.
const SPACING: Duration = Duration::from_micros(200);
/// So five replicas can spread out 150,000 clients.
const LONGEST_LINE: Duration = Duration::from_secs(60);

/// Where a replica stood at one moment.
pub struct Bearing {
    stand: Option<Stand>,
    view: Arc<View>,
    region: String,
    key: SigningKey,
    later: Vec<SigningKey>,
    cluster: ClusterId,
}

impl Registry {
    /// Take it after the queries that it will answer have arrived.
    pub fn bearing(&self) -> Bearing {
        let state = self.state();
        // † During a recovery the view may lack revocations.
        let stand = self
            .group
            .stand()
            .filter(|_| state.is_open() && !state.awaits_witnesses());
        Bearing {
            stand: stand.map(|stand| Stand {
                id: stand.id,
                electorates: stand.electorates,
                epoch: state.view.decisive_epoch(),
                height: state.head.height,
            }),
            view: state.view.clone(),
            region: self.me.region.clone(),
            key: self.publisher.key().clone(),
            later: Vec::new(),
            cluster: self.trust.cluster(),
        }
    }
}

impl Bearing {
    /// The keys of the later roots, which only the driver can open.
    pub fn with_signers(self, later: Vec<SigningKey>) -> Self {
        Self { later, ..self }
    }

    /// The least time from a batch of this many answers to the next.
    pub fn time_for(&self, answers: usize) -> Duration {
        self.stand.as_ref().map_or(OUTAGE_SPACING, |_| SPACING) * answers as u32
    }

    /// A datagram for each query, in order, under one signature of each root that is asked for.
    ///
    /// `line` is the time until the last turn that has been given out. Each client gets the next.
    pub fn answer(
        &self,
        queries: &[Query],
        line: &mut Duration,
        rng: &mut impl Rng,
    ) -> Vec<Vec<u8>> {
        let mut roster = Roster::of(&self.view).0;
        let slots = self.view.slots.values();
        let leaving: Vec<_> = slots
            .filter(|it| it.leaving || it.is_silent)
            .map(|it| it.node)
            .collect();
        roster.retain(|it| !leaving.contains(&it.node));
        roster.shuffle(rng);
        let places: Vec<_> = roster.iter().map(|it| beacon::place(&it.address)).collect();
        let directions = self.directions(&roster);
        let find = |query: &Query| {
            let asked = (roster.iter().zip(&places)).filter(|(_, it)| query.places.contains(it));
            let mut pause = Duration::ZERO;
            if query.takes_pause {
                pause = std::mem::replace(line, LONGEST_LINE.min(*line + TURN));
            }
            Finding {
                nonce: query.nonce,
                members: asked
                    .take(MAX_NODES)
                    .map(|(it, _)| (it.incarnation, it.node))
                    .collect(),
                directions: directions.clone(),
                pause_ms: pause.as_millis() as u32,
            }
        };
        let findings: Vec<_> = queries.iter().map(find).collect();
        let Some(tree) = MerkleTree::new(findings.iter().map(Finding::leaf).collect()) else {
            return Vec::new();
        };
        let testimony = Testimony {
            findings: tree.root(),
            stand: self.stand.clone(),
        };
        let mut signed = BTreeMap::new();
        let encode = |(leaf, finding): (usize, _)| {
            let mut later = self.later.iter();
            let key = later.find(|it| Some(it.public()) == queries[leaf].signer);
            let key = key.unwrap_or(&self.key);
            let sign = || key.sign(&self.cluster, testimony.clone());
            let datagram = wire::encode(&Answer {
                testimony: signed.entry(key.public()).or_insert_with(sign).clone(),
                path: tree.path(leaf),
                finding,
            });
            debug_assert!(datagram.len() <= DATAGRAM_BYTES);
            datagram
        };
        findings.into_iter().enumerate().map(encode).collect()
    }

    /// One member of each region, this replica's first, and then a second of each.
    fn directions(&self, roster: &[RosterEntry]) -> Vec<String> {
        let turn = |index: usize| {
            let region = &roster[index].region;
            let earlier = roster[..index].iter().filter(|it| it.region == *region);
            (earlier.take(MAX_NODES).count(), *region != self.region)
        };
        let mut order: Vec<_> = (0..roster.len()).collect();
        order.sort_by_cached_key(|&index| turn(index));
        let mut bytes = 0;
        let addresses = order.into_iter().map(|index| roster[index].address.clone());
        let fits = |address: &String| {
            bytes += address.len() + 2;
            bytes <= DIRECTION_BYTES
        };
        addresses.take(MAX_NODES).take_while(fits).collect()
    }
}
