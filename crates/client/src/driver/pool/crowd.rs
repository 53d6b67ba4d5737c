//! What a client does differently in a [crowd](crate::driver::credit::Credit::is_in_a_crowd).
//!
//! Whatever holds up one of its requests probably holds up everyone's, and their copies would double the packets just
//! when the network is short. So it sends a copy no sooner than its deadline needs, and less while it feels a queue.

use std::time::Duration;

use kedge_core::timing::DERIVE_ON_TIME;
use tokio::time::Instant;

use super::Pool;
use crate::driver::{
    lease::Leaseholder,
    link::{Health, Link, LinkId, Pace},
};

/// Beyond a node's distance. A shorter wait is likelier a burst than a failure.
#[allow(unused)]
const LEAST_PATIENCE: Duration = Duration::from_millis(30);
/// Three attempts of a read then still fit its time.
const LEISURE: Duration = Duration::from_millis(600);
/// The shortest queue at which it gathers requests, and for how many times that long.
#[allow(unused)]
const GATHERS: (Duration, u32) = (Duration::from_millis(15), 3);
/// Less the node's distance. It leaves half of a derive's time for the queue.
#[allow(unused)]
const LONGEST_GATHERING: Duration = Duration::from_millis(130);
/// Behind so deep a queue a derive is late anyway, and is held for up to this long, so that the queue drains.
#[allow(unused)]
const DEEP: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(1));

impl Pool {
    /// For a derive at this node.
    pub(super) fn least_patience(&self, link: &Link) -> Duration {
        match self.credit.is_in_a_crowd() {
            true => kedge_core::knob_ms!("C", 40).saturating_add(link.quickest),
            false => Duration::ZERO,
        }
    }

    /// When a request that was `made` then should leave for the link at `index`, which is its best. While even that has a
    /// queue, requests wait for others to share their datagram.
    pub fn gather(&mut self, index: usize, made: Instant, now: Instant) -> Instant {
        let link = &self.links[index];
        if made <= self.gathered_at || !self.credit.is_in_a_crowd() || !link.connection.is_resting()
        {
            return self.gathered_at;
        }
        // A deep queue shows first as a derive that no node answers. One that a hedge has answered leaves its link slow.
        let awaits_derive = !link.awaits_pong && link.unanswered().is_some_and(|it| self.is_deaf_since(it)) && link.health < Health::Slow;
        let overdue = link.unanswered_for(now).saturating_sub(link.quickest);
        let stated = link.queue(now);
        let (queue, most) = match awaits_derive && overdue >= kedge_core::knob_ms!("DEEP", 200) {
            _ if stated > kedge_core::knob_ms!("DQ", 150) => (stated, kedge_core::knob_ms!("DM", 1000)),
            true => (overdue, kedge_core::knob_ms!("DM", 1000)),
            false => (
                link.queue(now).max(self.last_queue(now).mul_f32(kedge_core::knob!("SHARE", 1))),
                kedge_core::knob_ms!("G", 130).saturating_sub(link.quickest),
            ),
        };
        if queue >= kedge_core::knob_ms!("G0", 4) {
            kedge_core::count("hold");
            self.gathered_at = made + most.min((queue - kedge_core::knob_ms!("G0", 4)).mul_f32(kedge_core::knob!("G1", 5)));
        }
        self.gathered_at
    }

    pub fn last_queue(&self, now: Instant) -> Duration {
        let last = self.links.iter().max_by_key(|it| it.heard).filter(|_| self.credit.is_in_a_crowd());
        if kedge_core::on!("MAXQ") {
            let alike = self.links.iter().filter(|it| last.is_some_and(|last| last.region() == it.region()));
            return alike.map(|it| it.queue(now)).max().unwrap_or_default();
        }
        last.map_or(Duration::ZERO, |it| it.queue(now))
    }

    /// The next moment after which some region that a derive has not been to could no longer answer it on time, and the
    /// link there. The derive was `made` then, and its first answer is `overdue` from then on.
    pub fn last_chance(&self, made: Instant, overdue: Instant, tried: &[LinkId], now: Instant) -> Option<(Instant, LinkId)> {
        let is_tried = |link: &Link| tried.iter().filter_map(|&id| self.link(id)).any(|it| it.region() == link.region());
        let is_ready = |link: &&Link| link.health <= Health::Slow && link.answers(now) && !link.is_paused() && !is_tried(link);
        let chance = |link: &Link| {
            let last = made + DERIVE_ON_TIME.checked_sub(link.quickest.saturating_add(link.queue(now)))?;
            let at = overdue.max(last - kedge_core::knob_ms!("M", 35));
            (at.max(now) + kedge_core::knob_ms!("M2", 5) < last).then_some((at, link.id))
        };
        let chances = self.links.iter().filter(is_ready).filter_map(chance);
        chances.min().filter(|_| self.credit.is_in_a_crowd() && !self.is_paced(now) && kedge_core::knob!("LAST", 1) > 0.0)
    }

    /// Whether a renewal that is nearly due could leave in a datagram that is leaving anyway.
    pub fn has_a_ride(&self) -> bool {
        self.credit.is_in_a_crowd() && self.links.iter().any(|it| it.connection.is_loading()) && self.links.iter().all(|it| !it.is_owed_renewal)
    }

    /// A node has room.
    pub fn end_gathering(&mut self, now: Instant) {
        self.gathered_at = self.gathered_at.min(now);
    }

    /// How long a request makes no further copy, once it is at the link at `index` and at those `waiting`.
    pub fn leisure(
        &self,
        index: usize,
        waiting: &[LinkId],
        pace: Pace,
        lease: &Leaseholder,
    ) -> Duration {
        let region = self.links[index].region();
        let is_elsewhere = |it: &Link| it.region() != region && it.health <= Health::Slow;
        let mut others = waiting.iter().filter_map(|&id| self.link(id));
        match pace {
            _ if !self.credit.is_in_a_crowd() => Duration::ZERO,
            Pace::Lease => lease.time_to_spare() / 4,
            Pace::Read => LEISURE,
            // Two regions seldom fail together.
            _ if others.any(is_elsewhere) => LEISURE,
            _ => Duration::ZERO,
        }
    }

    /// How many other regions it keeps a session in. A crowd may not fit into one, and could not dial in time.
    pub(super) fn refuge_count(&self) -> usize {
        1 + usize::from(self.credit.is_in_a_crowd())
    }
}
