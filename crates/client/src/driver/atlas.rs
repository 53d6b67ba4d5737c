//! Which nodes this client would rather use.
//!
//! Each client orders a region's nodes by a hash with its own salt. So clients spread evenly with
//! no coordination, a new node takes just its share, and one that comes back regains its own.

use std::{sync::Arc, time::Duration};

use kedge_core::{
    ids::{Hash, IncarnationId, NodeId},
    lease::{Roster, RosterEntry},
};
use tokio::time::Instant;

use super::link::Member;
use crate::surroundings::{jittered, random};

/// A region that answers this quickly is near enough not to look for a nearer one.
const NEARBY: Duration = Duration::from_millis(2);
/// How long a node that failed is left alone. It doubles each time, up to 16 times this.
const SHUN: Duration = Duration::from_secs(2);
/// Long enough for a node to shake hands with its share of a large fleet.
const NEW_FOR: Duration = Duration::from_secs(120);

pub(super) struct Atlas {
    salt: u64,
    chosen_region: Option<String>,
    roster: Arc<Roster>,
    regions: Vec<Region>,
    /// Indexes into the roster, with their regions, best first.
    order: Vec<(u16, u16)>,
    home: Option<usize>,
    shunned: Vec<Shunned>,
    /// Nodes that an earlier roster lacked, with when they came.
    joined: Vec<(IncarnationId, Instant)>,
}

struct Region {
    name: String,
    /// The quickest ping yet.
    distance: Option<Duration>,
}

struct Shunned {
    node: IncarnationId,
    until: Instant,
    times: u32,
}

impl Atlas {
    pub fn new(chosen_region: Option<String>) -> Self {
        Self {
            salt: random(|rng| rng.next_u64()),
            chosen_region,
            roster: Arc::default(),
            regions: Vec::new(),
            order: Vec::new(),
            home: None,
            shunned: Vec::new(),
            joined: Vec::new(),
        }
    }

    /// Returns whether it differs from the last.
    pub fn set_roster(&mut self, roster: Arc<Roster>, now: Instant) -> bool {
        if Arc::ptr_eq(&roster, &self.roster) {
            return false;
        }
        let mut order: Vec<_> = (0..=u16::MAX)
            .zip(&roster.0)
            .map(|(index, entry)| (index, self.region_named(&entry.region) as u16))
            .collect();
        order.sort_by_cached_key(|&(index, _)| self.score(&roster.0[usize::from(index)].node));
        let listed = |node| roster.0.iter().any(|entry| entry.incarnation == node);
        self.shunned.retain(|shunned| listed(shunned.node));
        self.joined.retain(|(_, at)| now - *at < NEW_FOR);
        if !self.is_blank() {
            let nodes = roster.0.iter().map(|entry| (entry.incarnation, now));
            let new = Vec::from_iter(nodes.filter(|(node, _)| self.entry(*node).is_none()));
            self.joined.extend(new);
        }
        (self.order, self.roster) = (order, roster);
        self.choose_home();
        true
    }

    /// With its region.
    pub fn entry(&self, node: IncarnationId) -> Option<(&RosterEntry, usize)> {
        self.nodes().find(|(entry, _)| entry.incarnation == node)
    }

    pub fn member(&self, node: IncarnationId) -> Option<Member> {
        let (entry, region) = self.entry(node)?;
        Some(Member {
            node: entry.node,
            region,
            rank: (self.distance(region), self.score(&entry.node)),
        })
    }

    pub fn has_just_joined(&self, node: IncarnationId, now: Instant) -> bool {
        (self.joined.iter()).any(|&(it, at)| it == node && now - at < NEW_FOR)
    }

    pub fn has_address(&self, address: &str) -> bool {
        self.at(address).is_some()
    }

    pub fn at(&self, address: &str) -> Option<IncarnationId> {
        let entry = self.roster.0.iter().find(|entry| entry.address == address);
        entry.map(|entry| entry.incarnation)
    }

    /// True until the first lease.
    pub fn is_blank(&self) -> bool {
        self.roster.0.is_empty()
    }

    pub fn home(&self) -> Option<usize> {
        self.home
    }

    pub fn regions(&self) -> std::ops::Range<usize> {
        0..self.regions.len()
    }

    /// Zero for the home region, and more than any real distance for an unmeasured one.
    pub fn distance(&self, region: usize) -> Duration {
        match self.home == Some(region) {
            true => Duration::ZERO,
            false => (self.regions[region].distance).unwrap_or(Duration::from_secs(60)),
        }
    }

    pub fn is_measured(&self, region: usize) -> bool {
        self.home == Some(region) || self.regions[region].distance.is_some()
    }

    /// Whether some other region might be a better home.
    pub fn may_be_far_from_home(&self) -> bool {
        let distance = self.home.and_then(|home| self.regions[home].distance);
        self.chosen().is_none() && distance.is_none_or(|distance| distance > NEARBY)
    }

    pub fn measured(&mut self, region: usize, round_trip: Duration) -> bool {
        let distance = &mut self.regions[region].distance;
        let nearer = distance.is_none_or(|distance| round_trip < distance);
        if nearer {
            *distance = Some(round_trip);
            self.choose_home();
        }
        nearer
    }

    /// A region's nodes that are worth dialling, best first.
    pub fn candidates(&self, region: usize, now: Instant) -> impl Iterator<Item = &RosterEntry> {
        let nodes = self.nodes().filter(move |(_, its)| *its == region);
        let nodes = nodes.map(|(entry, _)| entry);
        nodes.filter(move |entry| !self.is_shunned(entry.incarnation, now))
    }

    /// The best node of each of the nearest `count` other regions that have been measured, nearest first.
    pub fn refuges(&self, count: usize, now: Instant) -> Vec<IncarnationId> {
        let abroad = self.regions().filter(|&region| Some(region) != self.home);
        let best = |region: usize| {
            let node = self.candidates(region, now).next()?.incarnation;
            Some((self.regions[region].distance?, node))
        };
        let mut best = Vec::from_iter(abroad.filter_map(best));
        best.sort_unstable();
        best.into_iter().take(count).map(|it| it.1).collect()
    }

    /// How many of a region's nodes have failed lately.
    pub fn failures(&self, region: usize, now: Instant) -> usize {
        let nodes = self.nodes().filter(|(_, its)| *its == region);
        let failed = nodes.filter(|(entry, _)| self.is_shunned(entry.incarnation, now));
        failed.count()
    }

    /// Any node at all, for when every one has failed.
    pub fn any(&self) -> Option<&RosterEntry> {
        random(|rng| rand::seq::IndexedRandom::choose(&self.roster.0[..], rng))
    }

    pub fn shun(&mut self, node: IncarnationId, now: Instant) {
        self.shun_at_least(0, node, now);
    }

    /// For long enough that the search for a node that serves moves on.
    pub fn pass_over(&mut self, node: IncarnationId, now: Instant) {
        self.shun_at_least(3, node, now);
    }

    /// For long enough that a search gets to the others, although each silent node takes a dial's whole time.
    pub fn write_off(&mut self, node: IncarnationId, now: Instant) {
        self.shun_at_least(4, node, now);
    }

    fn shun_at_least(&mut self, doublings: u32, node: IncarnationId, now: Instant) {
        let known = self.shunned.iter().position(|known| known.node == node);
        let times = known.map_or(0, |index| self.shunned.swap_remove(index).times + 1);
        let times = times.max(doublings);
        if self.roster.0.iter().any(|entry| entry.incarnation == node) {
            let until = now + jittered(SHUN * (1 << times.min(4)));
            self.shunned.push(Shunned { node, until, times });
        }
    }

    pub fn forgive(&mut self, node: IncarnationId) {
        self.shunned.retain(|shunned| shunned.node != node);
    }

    fn is_shunned(&self, node: IncarnationId, now: Instant) -> bool {
        let mut all = self.shunned.iter();
        all.any(|shunned| shunned.node == node && now < shunned.until)
    }

    fn nodes(&self) -> impl Iterator<Item = (&RosterEntry, usize)> {
        let order = self.order.iter();
        order.map(|&(index, region)| (&self.roster.0[usize::from(index)], region.into()))
    }

    fn score(&self, node: &NodeId) -> u64 {
        let mut input = [0; 24];
        input[..16].copy_from_slice(&node.0);
        input[16..].copy_from_slice(&self.salt.to_le_bytes());
        u64::from_le_bytes(Hash::of_bytes(&input).truncated())
    }

    fn region_named(&mut self, name: &str) -> usize {
        let known = self.regions.iter().position(|region| region.name == name);
        known.unwrap_or_else(|| {
            self.regions.push(Region {
                name: name.into(),
                distance: None,
            });
            self.regions.len() - 1
        })
    }

    fn has_nodes(&self, region: usize) -> bool {
        self.nodes().any(|(_, its)| its == region)
    }

    fn chosen(&self) -> Option<usize> {
        let name = self.chosen_region.as_ref()?;
        let region = self.regions.iter().position(|region| region.name == *name);
        region.filter(|&region| self.has_nodes(region))
    }

    /// Moves only for a clear gain, so that noise does not herd clients.
    fn choose_home(&mut self) {
        let measured = |region: usize| {
            let distance = self.regions[region].distance?;
            self.has_nodes(region).then_some((distance, region))
        };
        let nearest = self.regions().filter_map(measured).min();
        let best = match (self.home.and_then(measured), nearest) {
            (Some(home), Some(nearest)) if nearest.0 + NEARBY + home.0 / 8 > home.0 => Some(home),
            _ => nearest,
        };
        self.home = self.chosen().or(best.map(|(_, region)| region));
    }
}
