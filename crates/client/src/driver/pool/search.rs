//! What the pool does for a request that every node it has asked has failed: it dials more, and asks the beacon.

use std::{task::Context, time::Duration};

use kedge_core::hello::Need;
use rand::RngExt;
use tokio::time::Instant;

use super::{MAX_LINKS, Pool, STALL, dials::Dial};
use crate::{
    driver::{
        beacon::{Beacon, News},
        connection::HEAD_START,
        credit::{Claim, DIAL_SPREAD},
        link::{Health, Link, LinkId},
    },
    surroundings::random,
};

/// The most links for a client whose lease has lapsed, which has no sign that any node serves.
const MAX_LAPSED_LINKS: usize = 3;
/// A request is only late until all its nodes have been silent for this long, times the square of their
/// number: the more are silent at once, the likelier it is that a further one would be too.
const DOUBT: Duration = Duration::from_millis(250);
/// The least and the most that each of those is given to come back.
const LAPSED_TRIAL: (Duration, Duration) = (Duration::from_millis(1500), Duration::from_secs(8));
/// Three round trips to a far region: by then a dial should have ended.
const DIAL_PATIENCE: Duration = Duration::from_millis(400);
/// With no link or no lease, dials overlap sooner, so that a dead or far seed costs little.
const FIRST_DIAL_PATIENCE: Duration = Duration::from_millis(80);
/// Of so many, one is probably in the nearest region.
const RACING_SEEDS: usize = 3;

impl Pool {
    /// When a request that these links have had since `sent` becomes a reason to dial. Links that have left
    /// other requests unanswered count as if they had this one.
    pub fn doubts_at(&self, waiting: &[LinkId], sent: Instant, now: Instant) -> Option<Instant> {
        let silent_since = self.links.iter().filter_map(|link| {
            let owed = link.owes_since().unwrap_or(sent);
            let since = (link.unanswered()).or(waiting.contains(&link.id).then_some(owed))?;
            Some(link.heard.max(since) + link.queue_patience(now))
        });
        let count = silent_since.clone().count() as u32;
        // Sessions are called back, so a crowd need not all dial to learn that its nodes are only stalled.
        let rests = self.links.iter().any(|link| link.connection.is_resting());
        let delay = self.search_delay() * u32::from(rests && count > 1);
        Some(silent_since.max()? + DOUBT * count.pow(2) + delay)
    }

    /// What a crowd's client adds to each wait before it looks for another node. A tap costs no more than a probe.
    pub(super) fn search_delay(&self) -> Duration {
        self.credit.dial_delay / if self.opens { DIAL_SPREAD } else { 1 }
    }

    /// Opens one more link, for a request that has tried them all. Returns when to ask again.
    pub fn reach_further(&mut self, leased: bool, now: Instant) -> Instant {
        if self.login.is_some() {
            return now + DIAL_PATIENCE;
        }
        // A client that has had a lease needs the beacon only if it has lost every node.
        let is_adrift = !leased && (self.atlas.is_blank() || self.has_lost_all(now));
        if is_adrift && !self.atlas.is_blank() {
            self.ask_directions(now);
        } else if is_adrift && self.seeds.are_in_doubt() && self.beacon.is_none() {
            self.beacon = Some(Beacon::start(
                &self.seeds.replicas(),
                &self.trust,
                self.source,
            ));
            self.unpolled = true;
        }
        self.beacon.take_if(|_| !is_adrift);
        self.dial_further(leased, now);
        if let Some(beacon) = &self.beacon {
            let dials = self.dials.iter().rev().map(|dial| &dial.address[..]);
            let links = self.links.iter().map(|link| &link.address[..]);
            // Or a nearer seed would be vouched for only after the far one that was dialled before it.
            beacon.ask_about(dials.chain(links).chain(self.seeds.untried()));
        }
        self.search.paused_until
    }

    /// No quorum can vouch for a client that has had a lease, so it asks one replica at a time.
    fn ask_directions(&mut self, now: Instant) {
        // A node that answers will call back, and the whole fleet is likely to be asking.
        let is_answered = self.links.iter().any(|link| now - link.heard <= STALL);
        if is_answered && !self.credit.is_short_of(Claim::Query) {
            self.credit.refused(Claim::Query, Duration::ZERO, now);
        }
        if self
            .search
            .queried
            .is_some_and(|at| now - at < DIAL_PATIENCE)
        {
            return;
        }
        if self.credit.spend(Claim::Query, now).is_ok() {
            let ask = |replica| Beacon::once(replica, &[], &self.trust, self.source);
            self.beacon = self.seeds.next_replica().map(ask);
            (self.search.queried, self.unpolled) = (Some(now), true);
        }
    }

    pub fn poll_beacon(&mut self, cx: &mut Context<'_>) -> Option<News> {
        self.beacon.as_mut()?.poll(cx)
    }

    /// The registry's directions take the place of seeds that lead nowhere.
    pub fn listed(&mut self, addresses: Vec<String>, now: Instant) {
        let is_first = self.seeds.set_listed(addresses);
        if is_first && self.directions.is_none() && !self.search.was_turned_away {
            self.search.paused_until = now;
        }
    }

    /// Whether it has never found a member.
    pub fn is_lost(&self) -> bool {
        self.atlas.is_blank() && self.directions.is_none() && !self.seeds.has_listed()
    }

    fn dial_further(&mut self, leased: bool, now: Instant) {
        // Requests are piling up behind the first lease, so all regions race for it.
        let directions = self.directions.as_mut().map(std::mem::take);
        for address in directions.into_iter().flatten() {
            self.dial(address, None, Need::Extra, now);
            self.search.paused_until = now + DIAL_PATIENCE;
        }
        if now < self.search.paused_until {
            return;
        }
        if !self.is_paced(now) {
            self.dial_gate(self.need(now), now);
        }
        // Silent sessions and a silent dial: the cause may be overload, which more dials would feed.
        let is_ignored = |link: &Link| link.unanswered().is_some_and(|since| now - since < STALL);
        let is_to_a_link = |dial: &Dial| self.links.iter().any(|it| it.address == dial.address);
        let is_searching = !self.dials.iter().all(is_to_a_link);
        let may_be_swamped =
            is_searching && !self.links.is_empty() && self.links.iter().all(is_ignored);
        if may_be_swamped || self.is_paced(now) {
            self.search.paused_until = now + DIAL_PATIENCE;
            return;
        }
        let patience = match self.links.is_empty() || !leased {
            true if self.races_seeds() => HEAD_START,
            true => FIRST_DIAL_PATIENCE * (1 << self.dials.len().min(3)),
            false => DIAL_PATIENCE,
        };
        self.search.paused_until = now + patience;
        let (need, has_lapsed) = (self.need(now), !leased && !self.atlas.is_blank());
        // A crowd's dials in a silence are few and short, so its search need not stop with its leases.
        let goes_on = self.credit.is_in_a_crowd() && self.are_all_silent(now);
        let (most, trial) = match has_lapsed && !goes_on {
            true => (MAX_LAPSED_LINKS, self.lapsed_trial(now)),
            false => (MAX_LINKS, DIAL_PATIENCE),
        };
        let live = self.links.iter().filter(|link| link.silence(now) <= STALL);
        let is_full = live.count() + self.dials.len() >= most;
        if !self.credit.allows(Claim::Dial(need), now)
            || is_full && !self.give_up_on_one(trial, now)
        {
            return;
        }
        // The whole roster may have been replaced since a lease last held.
        let is_adrift = has_lapsed && (is_full || self.has_lost_all(now));
        // A seed may be dialled twice, since it may be a load balancer. The roster's own have their turns.
        let is_new = |address: &str| !self.atlas.has_address(address);
        let seed = match self.atlas.is_blank() {
            true => self.seeds.next(is_new),
            false if is_adrift => (self.seeds.next_listed(is_new))
                .or_else(|| random(|rng| rng.random::<bool>()).then(|| self.seeds.next(is_new))?),
            false => None,
        };
        if let Some(seed) = seed {
            return self.dial(seed, None, need, now);
        }
        match self.least_tried_region(now) {
            Some(region) => {
                self.dial_in(region, need, now);
                // Which region is next is not known yet, so they race.
                if !self.atlas.is_measured(region) {
                    self.dial_unmeasured(Need::Extra, now);
                }
            }
            None => {
                if let Some(entry) = self.atlas.any() {
                    self.dial_node(entry.incarnation, need, now);
                }
            }
        }
    }

    /// Whether the seed that is dialled next has only a round trip inside a region to itself. Once one has failed a new
    /// client, its region may be down, and the next in the list may be in the farthest.
    fn races_seeds(&self) -> bool {
        self.atlas.is_blank()
            && self.links.is_empty()
            && self.trouble.is_some()
            && !self.search.was_turned_away
            && self.dials.len() + 1 < RACING_SEEDS
            && self.seeds.untried().count() > 1
    }

    /// A node that has been revoked or removed refuses for good, and still answers pings.
    fn has_lost_all(&self, now: Instant) -> bool {
        let is_lost = |link: &Link| link.silence(now) > STALL || link.health >= Health::Refusing;
        self.links.iter().all(is_lost)
    }

    /// A node that has turned the client away is alive, so streams that are still silent are no hope. A
    /// session may be silent for the same reason, and is heard again as soon as there is room.
    fn need(&self, now: Instant) -> Need {
        let has_hope = self.dials.iter().any(|dial| dial.need == Need::Only)
            || self.is_busy(now)
            || self.links.iter().any(|link| link.connection.is_resting())
            || !self.links.is_empty() && !self.search.was_turned_away;
        if has_hope { Need::Extra } else { Need::Only }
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

    /// The longer they have all refused, the likelier it is that every other node would too.
    fn lapsed_trial(&self, now: Instant) -> Duration {
        let refusers = self.links.iter().filter(|it| it.health >= Health::Refusing);
        let longest = refusers.map(|link| now - link.since).max();
        (longest.unwrap_or_default() / 2).clamp(LAPSED_TRIAL.0, LAPSED_TRIAL.1)
    }

    /// Makes room to try another node, once each link has had its `trial`. Only a node that refuses
    /// is given up: while all are silent, the old links are the quickest way back.
    fn give_up_on_one(&mut self, trial: Duration, now: Instant) -> bool {
        if !self.dials.is_empty() || self.links.iter().any(|link| now - link.since < trial) {
            return false;
        }
        let refuses = |link: &&mut Link| link.broken.is_none() && link.health >= Health::Refusing;
        let refusers = self.links.iter_mut().filter(refuses);
        let Some(link) = refusers.max_by_key(|link| (link.health, link.id)) else {
            return false;
        };
        self.atlas.pass_over(link.connection.incarnation, now);
        link.retire();
        true
    }
}
