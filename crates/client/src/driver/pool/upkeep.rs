//! What the pool does with no request waiting: it keeps the right links warm, pings them, and closes the rest.

use std::time::Duration;

use kedge_core::{error::Code, frames::KEEPALIVE, hello::Need, ids::IncarnationId};
use rand::RngExt;
use tokio::time::Instant;

use super::{MAX_LINKS, PROBATION, Pool, REFUGE_INTERVAL, SILENCE, STALL, UPKEEP_BUSY};
use crate::{
    Error,
    driver::{
        credit::Claim,
        link::{Health, LOST, Link, LinkId, Pace},
    },
    surroundings::{jittered, random},
};

/// How long a link that is no longer wanted stays open after its last request.
const LINGER: Duration = Duration::from_secs(5);
const UPKEEP_IDLE: Duration = Duration::from_secs(2);
const WARM_UP_SPREAD: Duration = Duration::from_secs(2);
/// For a client that is well served, and moves only to give a new or returned node its share.
const MOVE_SPREAD: Duration = Duration::from_secs(30);
const SURVEY_INTERVAL: Duration = Duration::from_secs(60);
/// By then a node has dropped a session that it has not heard.
const FORGOTTEN: Duration = Duration::from_secs(75);
const WARM_LINKS: usize = 2;

impl Pool {
    pub fn upkeep(&mut self, now: Instant, epoch: u64, is_awaited: impl Fn(LinkId) -> bool) {
        self.pass_over_refusers(now);
        let is_probing = self.settle(&is_awaited, now);
        let wanted = self.wanted(now);
        self.keep_up_through_gate(self.may_dial_spare(now), now);
        if self.is_being_left(now) {
            self.replace_leavers(&wanted, now);
        } else if self.may_dial_spare(now) {
            self.warm_up(&wanted, now);
            self.survey(now);
            // A fleet that has started together is about to double its handshakes, so it goes by how its nodes fare.
            if self.refuge_at <= now
                && !self
                    .links
                    .iter()
                    .any(|link| link.is_home() && link.is_busy(now))
            {
                self.dial_refuge(Need::Spare, now);
            }
        } else if self.credit.allows(Claim::Dial(Need::Spare), now) {
            // Nodes that have just joined may be the only ones with room.
            let joined = wanted
                .iter()
                .filter(|&&node| self.atlas.has_just_joined(node, now));
            self.warm_up(&Vec::from_iter(joined.copied()), now);
        }
        let is_probing = self.doubt_streams(epoch, now) || is_probing;
        let refuges = self.atlas.refuges(self.refuge_count(), now);
        let is_wanted =
            |link: &Link| !link.outdated && wanted.contains(&link.connection.incarnation);
        let sound = |link: &Link| link.health == Health::Sound;
        let warm = (self.links.iter()).filter(|link| is_wanted(link) && sound(link));
        let (warm, warm_heard) = (warm.clone().count(), warm.map(|link| link.heard).max());
        // A spare may have died unnoticed, so it must answer before a departing node is left for it.
        let awaits_relief = |link: &Link| {
            link.health == Health::Leaving && link.is_home() && warm_heard <= Some(link.since)
        };
        let is_relief_in_doubt = self.links.iter().any(awaits_relief);
        // One departing node is enough to be going on with. More would leave no room to look further.
        let leaving = self
            .links
            .iter()
            .filter(|link| link.health == Health::Leaving);
        let stopgap = leaving.map(|link| (link.is_home(), link.id)).max();
        if self.links.iter().all(|link| now - link.heard > SILENCE) || self.is_busy(now) {
            self.deaf_at = now;
        }
        let (is_paced, unheard) = (
            self.is_paced(now) || self.is_swamped(now),
            self.spares_go_unheard(),
        );
        let queues = Vec::from_iter((0..self.links.len()).map(|index| self.queue(index, now)));
        for (link, queue) in self.links.iter_mut().zip(queues) {
            let is_surplus =
                link.health == Health::Leaving && stopgap.is_some_and(|(_, id)| id != link.id);
            let is_refuge = refuges.iter().any(|&node| link.is_current_to(node));
            let done = match link.outdated || link.health == Health::Leaving {
                true => warm > 0 && !awaits_relief(link) || is_surplus,
                false => warm >= wanted.len().clamp(1, WARM_LINKS) && now - link.used > LINGER,
            };
            let unsure = !sound(link) || link.is_worth_timing(queue, now);
            let rests = link.connection.is_resting();
            let is_quiet = match rests {
                true if is_paced => now - link.heard > FORGOTTEN / 2,
                true => link.connection.unheard(now) > LOST || now - link.heard > 2 * KEEPALIVE,
                false => now - link.pinged > KEEPALIVE / 2,
            };
            let is_kept = is_wanted(link) || is_refuge;
            link.is_owed_renewal = rests && is_kept && now - link.heard > unheard;
            // A node past its capacity ignores some sessions, and new ones would cost it a handshake each.
            let allowed = match (rests, now - self.deaf_at) {
                (true, unexcused) if unexcused <= SILENCE => FORGOTTEN,
                (false, unexcused) if unexcused <= PROBATION => STALL,
                _ => SILENCE,
            };
            if link.silence(now) > allowed {
                let why = format!("{:?}: it has stopped answering", link.address);
                link.broken = Some(Error::new(Code::Unavailable, why));
            } else if !is_kept && done && !is_awaited(link.id) {
                link.retire();
            } else if now - link.pinged.max(link.since) > PROBATION && unsure && !is_paced
                || is_relief_in_doubt && is_wanted(link) && sound(link) && !is_paced
                || is_quiet
            {
                link.ping(epoch, &mut self.credit, now);
                link.connection.shrink();
            }
        }
        let settled = self.dials.is_empty() && self.links.iter().all(sound) && !is_probing;
        let pause = match settled {
            true => UPKEEP_IDLE,
            false => UPKEEP_BUSY,
        };
        self.upkeep_at = now + jittered(pause);
        if let Some(at) = self.warm_up_at.filter(|&at| at > now) {
            self.upkeep_by(at);
        }
        if !self.has_sought_refuge && now < self.refuge_at {
            self.upkeep_by(self.refuge_at);
        }
    }

    /// When all streams fall silent together, a firewall may have forgotten them, and only a new one gets through.
    /// Returns whether that may be so.
    fn doubt_streams(&mut self, epoch: u64, now: Instant) -> bool {
        let owing = self.links.iter().filter(|it| it.used > it.heard).count();
        // A crowd's nodes are likelier to have stalled, and would wake up to all its handshakes.
        if owing < self.links.len().clamp(1, WARM_LINKS)
            || !self.are_all_silent(now)
            || self.links.iter().any(|it| it.connection.is_resting())
            || self.credit.is_in_a_crowd()
        {
            return false;
        }
        // A read or a write may only be waiting for the registry.
        self.links
            .iter_mut()
            .for_each(|it| it.ping(epoch, &mut self.credit, now));
        if !self.dials.is_empty() || self.links.iter().any(|it| it.silence(now) <= LOST) {
            return true;
        }
        let best = self
            .links
            .iter()
            .min_by_key(|it| it.preference(Pace::Instant, now));
        if let Some((link, member)) = best.and_then(|it| Some((it, it.member?))) {
            let target = Some((link.connection.incarnation, member.region));
            self.dial(link.address.clone(), target, Need::Extra, now);
        }
        true
    }

    /// For a request that is late at every link: makes now the dials that it would soon make anyway.
    pub fn hasten_spares(&mut self, now: Instant) {
        if now < self.search.paused_until || !self.may_dial_spare(now) {
            return;
        }
        let before = self.dials.len();
        match self.wanted(now).into_iter().find(|&node| !self.has(node)) {
            Some(node) if self.links.len() + self.dials.len() < WARM_LINKS => {
                self.dial_node(node, Need::Extra, now);
            }
            _ => self.dial_refuge(Need::Extra, now),
        }
        if self.dials.len() > before {
            self.search.paused_until = now + UPKEEP_BUSY / 4;
        }
    }

    /// For a derive that is late at one node. A handshake abroad must begin now, if it is to be on time.
    pub fn hasten_first_refuge(&mut self, now: Instant) {
        if !self.has_sought_refuge {
            self.hasten_spares(now);
        }
    }

    /// Nodes whose requests queue have no time for handshakes.
    fn may_dial_spare(&self, now: Instant) -> bool {
        let is_busy = |link: &Link| link.is_busy(now);
        let are_busy = match self.credit.is_in_a_crowd() {
            true => self.links.iter().any(is_busy),
            false => !self.links.is_empty() && self.links.iter().all(is_busy),
        };
        self.credit.allows(Claim::Dial(Need::Spare), now)
            && !are_busy
            && !self.is_paced(now)
            && !self.do_all_refuse()
    }

    fn replace_leavers(&mut self, wanted: &[IncarnationId], now: Instant) {
        let missing = wanted.iter().find(|&&node| !self.has(node));
        if let Some(&node) = missing.filter(|_| self.dials.is_empty() && self.has_room()) {
            self.dial_node(node, Need::Extra, now);
        }
    }

    /// No request waits for these dials, so each comes at a random time: a fleet that has all seen
    /// the same change does not shake hands at once.
    fn warm_up(&mut self, wanted: &[IncarnationId], now: Instant) {
        let missing = wanted.iter().find(|&&node| !self.has(node));
        let Some(&node) = missing.filter(|_| self.has_room()) else {
            self.warm_up_at.take_if(|_| !wanted.is_empty());
            return;
        };
        // A whole region's clients may be looking for a stand-in, and are served abroad meanwhile.
        let is_stand_in = wanted.len() > WARM_LINKS && missing == wanted.last();
        let is_well =
            |link: &&Link| link.is_home() && link.health == Health::Sound && !link.outdated;
        let is_content =
            self.links.iter().filter(is_well).count() >= WARM_LINKS && !self.is_busy(now);
        let sound = (self.links.iter()).filter(|it| it.health == Health::Sound && !it.outdated);
        let can_wait = self.credit.is_in_a_crowd() && sound.count() >= WARM_LINKS;
        let spread = match (
            (is_content || can_wait && !self.is_busy(now)) && self.atlas.has_just_joined(node, now),
            is_stand_in || can_wait,
        ) {
            (true, _) => MOVE_SPREAD,
            (false, true) => REFUGE_INTERVAL,
            (false, false) => WARM_UP_SPREAD,
        };
        self.warm_up_at.take_if(|at| *at > now + spread);
        let later = || now + spread.mul_f32(random(|rng| rng.random()));
        if *self.warm_up_at.get_or_insert_with(later) <= now {
            self.warm_up_at = None;
            self.dial_node(node, self.need_of(node, now), now);
        }
    }

    /// A node that the client would use at once is no spare: it has none as near, or has a new credential.
    /// But much of a crowd lands abroad in a rush, and its way home would keep out those that have no node yet.
    fn need_of(&self, node: IncarnationId, now: Instant) -> Need {
        let is_abroad = self.atlas.entry(node).map(|(_, region)| region) != self.atlas.home();
        let can_wait = self.credit.is_in_a_crowd() && !self.atlas.has_just_joined(node, now);
        let serves = |link: &&Link| link.health <= Health::Slow && !link.outdated;
        let mut serving = self.links.iter().filter(serves);
        match serving.any(|link| is_abroad || can_wait || link.is_home()) {
            true => Need::Spare,
            false => Need::Extra,
        }
    }

    pub(super) fn has_room(&self) -> bool {
        self.links.len() + self.dials.len() < MAX_LINKS + 2 * WARM_LINKS
    }

    /// While some node serves, a stand-in or a refuge that refuses is swapped for the next in line. The
    /// best two stay, since they are the way home.
    fn pass_over_refusers(&mut self, now: Instant) {
        if self.links.iter().all(|link| link.health != Health::Sound) {
            return;
        }
        let wanted = self.wanted(now);
        let best = &wanted[..wanted.len().min(WARM_LINKS)];
        for link in self.links.iter_mut().filter(|link| link.broken.is_none()) {
            let node = link.connection.incarnation;
            let keeps_refusing = link.has_refused() && now - link.since > 2 * PROBATION;
            if keeps_refusing && !best.contains(&node) && !link.outdated {
                self.atlas.pass_over(node, now);
                link.retire();
            }
        }
    }

    /// The nodes to keep warm: the best two, and a stand-in if one of them stays unwell.
    fn wanted(&self, now: Instant) -> Vec<IncarnationId> {
        let mut regions: Vec<_> = self.atlas.regions().collect();
        regions.sort_by_key(|&region| self.atlas.distance(region));
        let link_to = |node| self.links.iter().find(|link| link.is_current_to(node));
        let candidates = regions.into_iter();
        let candidates = candidates.flat_map(|region| self.atlas.candidates(region, now));
        let mut candidates = Vec::from_iter(candidates.map(|entry| entry.incarnation));
        // It has its refuges already, so the loss of its home costs no handshake.
        let refuges = self.atlas.refuges(self.refuge_count(), now);
        let is_home = |node| self.atlas.entry(node).map(|it| it.1) == self.atlas.home();
        candidates.sort_by_key(|node| !is_home(*node) && !refuges.contains(node));
        let held = self.confined_to();
        let others = candidates.into_iter().filter(|it| !held.contains(it));
        let mut wanted: Vec<_> = (held.iter().copied().chain(others))
            .filter(|&node| link_to(node).is_none_or(|link| link.health != Health::Leaving))
            .take(WARM_LINKS + 1)
            .collect();
        let unwell = |link: &Link| link.health != Health::Sound && now - link.since > 2 * PROBATION;
        let mut best = wanted.iter().take(WARM_LINKS);
        if !best.any(|&node| link_to(node).is_some_and(unwell)) {
            wanted.truncate(WARM_LINKS);
        }
        wanted
    }

    /// The node to turn to when the home region fails. A whole region's clients could not all dial in time.
    fn dial_refuge(&mut self, need: Need, now: Instant) {
        self.refuge_at = now + jittered(REFUGE_INTERVAL);
        self.has_sought_refuge = !self.atlas.is_blank();
        let refuges = self.atlas.refuges(self.refuge_count(), now);
        if let Some(node) = refuges.into_iter().find(|&it| !self.has(it)) {
            self.dial_node(node, need, now);
        }
        self.dial_unmeasured(need, now);
    }

    pub(super) fn dial_unmeasured(&mut self, need: Need, now: Instant) {
        for region in self.atlas.regions() {
            if !self.atlas.is_measured(region) && self.presence(region) == 0 {
                self.dial_in(region, need, now);
            }
        }
    }

    /// Without a region in its configuration, a client finds the nearest by pinging one node of each.
    fn survey(&mut self, now: Instant) {
        if self.survey_at <= now && !self.atlas.is_blank() {
            self.survey_at = now + jittered(SURVEY_INTERVAL);
            for region in self.atlas.regions() {
                if self.atlas.may_be_far_from_home() && self.presence(region) == 0 {
                    self.dial_in(region, Need::Spare, now);
                }
            }
        }
    }
}
