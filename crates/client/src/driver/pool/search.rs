//! What the pool does for a request that has run out of nodes to ask: it dials more, and asks the beacon.

use std::{task::Context, time::Duration};

use rand::RngExt;
use tokio::time::Instant;

use super::{MAX_LINKS, PROBATION, Pool, SILENCE};
use crate::{
    driver::{
        beacon::{Beacon, News},
        jittered,
        link::{Health, Link},
    },
    surroundings::random,
};

/// The most links for a client whose lease has lapsed, which has no sign that any node serves.
const MAX_LAPSED_LINKS: usize = 3;
/// Before one link is given up for another. It doubles each time, until some node serves.
const SWAP_PAUSE: Duration = Duration::from_millis(50);
/// Three round trips to a far region: by then a dial should have ended.
const DIAL_PATIENCE: Duration = Duration::from_millis(400);
/// With no link or no lease, dials overlap sooner, so that a dead or far seed costs little.
const FIRST_DIAL_PATIENCE: Duration = Duration::from_millis(80);

impl Pool {
    /// Opens one more link, for a request that has tried them all. Returns when to ask again.
    pub fn reach_further(&mut self, leased: bool, now: Instant) -> Instant {
        // A client that has had a lease needs the beacon only if it has lost every node.
        let is_adrift = !leased && (self.atlas.is_blank() || self.links.is_empty());
        if is_adrift && self.seeds.are_in_doubt() && self.beacon.is_none() {
            self.beacon = Some(Beacon::start(
                &self.seeds.replicas(),
                &self.trust,
                self.source,
            ));
            self.unpolled = true;
        }
        self.beacon.take_if(|_| !is_adrift);
        self.is_searching = true;
        let again_at = self.dial_further(leased, now);
        self.is_searching = false;
        if let Some(beacon) = &self.beacon {
            let dials = self.dials.iter().rev().map(|dial| &dial.address[..]);
            beacon.ask_about(dials.chain(self.links.iter().map(|link| &link.address[..])));
        }
        again_at
    }

    /// A request that has waited since `since` is answered. Dials that have hung since then met the
    /// same stall, and would all end now, when nodes and clients have a backlog to clear.
    pub fn stop_searching(&mut self, since: Instant, now: Instant) {
        if !self.atlas.is_blank() {
            (self.dials).retain(|dial| dial.began < since || now - dial.began < DIAL_PATIENCE);
        }
    }

    pub fn poll_beacon(&mut self, cx: &mut Context<'_>) -> Option<News> {
        self.beacon.as_mut()?.poll(cx)
    }

    /// The registry's directions take the place of seeds that lead nowhere.
    pub fn listed(&mut self, addresses: Vec<String>, now: Instant) {
        let is_first = self.seeds.set_listed(addresses);
        if is_first && self.directions.is_none() {
            self.reach_at = now;
        }
    }

    /// Whether it has never found a member.
    pub fn is_lost(&self) -> bool {
        self.atlas.is_blank() && self.directions.is_none() && !self.seeds.has_listed()
    }

    fn dial_further(&mut self, leased: bool, now: Instant) -> Instant {
        // Requests are piling up behind the first lease, so all regions race for it.
        let directions = self.directions.as_mut().map(std::mem::take);
        for address in directions.into_iter().flatten() {
            self.dial(address, None);
            self.reach_at = now + DIAL_PATIENCE;
        }
        if now < self.reach_at {
            return self.reach_at;
        }
        let patience = match self.links.is_empty() || !leased {
            true => FIRST_DIAL_PATIENCE * (1 << self.dials.len().min(3)),
            false => DIAL_PATIENCE,
        };
        self.reach_at = now + patience;
        let has_lapsed = !leased && !self.atlas.is_blank();
        let most = if has_lapsed {
            MAX_LAPSED_LINKS
        } else {
            MAX_LINKS
        };
        if self.links.len() + self.dials.len() >= most && !self.give_up_on_one(has_lapsed, now) {
            return self.reach_at;
        }
        // The whole roster may have been replaced since a lease last held.
        let is_adrift = has_lapsed && (self.links.is_empty() || self.swaps > 0);
        if (self.atlas.is_blank() || is_adrift && random(|rng| rng.random())) && self.dial_seed() {
            return self.reach_at;
        }
        match self.least_tried_region(now) {
            Some(region) if self.atlas.is_measured(region) => self.dial_in(region, now),
            // Which region is next is not known yet, so they race.
            Some(next) => {
                for region in self.atlas.regions().filter(|&region| region != next) {
                    if !self.atlas.is_measured(region) && self.presence(region) == 0 {
                        self.dial_in(region, now);
                    }
                }
                self.dial_in(next, now);
            }
            None => {
                if let Some(entry) = self.atlas.any() {
                    self.dial_node(entry.incarnation);
                }
            }
        }
        self.reach_at
    }

    /// After two tries at home, each other region gets one, nearest first.
    fn least_tried_region(&self, now: Instant) -> Option<usize> {
        let regions = self.atlas.regions();
        let regions = regions.filter(|&region| self.next_in(region, now).is_some());
        regions.min_by_key(|&region| {
            let away = usize::from(self.atlas.home() != Some(region));
            let tries = self.presence(region) + self.atlas.failures(region, now);
            (tries + away, self.atlas.distance(region))
        })
    }

    /// Makes room to try another node, slowly enough that an outage brings no storm of handshakes.
    fn give_up_on_one(&mut self, has_lapsed: bool, now: Instant) -> bool {
        // While new nodes are as silent as the old, the old links are the quickest way back.
        if !self.dials.is_empty() || now < self.swap_at {
            return false;
        }
        let least_age = if has_lapsed {
            PROBATION
        } else {
            Duration::ZERO
        };
        let has_failed = |link: &&mut Link| match link.health {
            Health::Refusing | Health::Leaving => now - link.opened >= least_age,
            _ => now - link.opened > SILENCE,
        };
        let failed = self
            .links
            .iter_mut()
            .filter(|link| link.broken.is_none())
            .filter(has_failed);
        let Some(link) = failed.max_by_key(|link| (link.health, link.id)) else {
            return false;
        };
        self.atlas.pass_over(link.connection.incarnation, now);
        link.retire();
        self.swaps = self.swaps.max(if has_lapsed { 4 } else { 0 }) + 1;
        self.swap_at = now + jittered(SWAP_PAUSE * (1 << self.swaps.min(6)));
        true
    }

    /// A seed may be dialled twice, since it may be a load balancer.
    fn dial_seed(&mut self) -> bool {
        let seed = self.seeds.next();
        seed.map(|seed| self.dial(seed, None)).is_some()
    }
}
