//! What a client does differently in a [crowd](crate::driver::credit::Credit::is_in_a_crowd).
//!
//! Whatever holds up one of its requests probably holds up everyone's, and their copies would double the packets just
//! when the network is short. So it sends a copy no sooner than its deadline needs, and less while its nodes state a queue.

use std::time::Duration;

use kedge_core::{
    frames::{KEEPALIVE, datagram::stalled::LONGEST_ROUND},
    timing::{DERIVE_ON_TIME, OTHER_ON_TIME},
};
use tokio::time::Instant;

use super::{Pool, SILENCE};
use crate::driver::{
    lease::Leaseholder,
    link::{Health, JITTER, Link, LinkId, Pace},
};

/// Beyond a node's distance. A shorter wait is likelier a burst than a failure.
const LEAST_PATIENCE: Duration = Duration::from_millis(50);
/// A last chance leaves this much for jitter, if it can, and is not taken with less than the second.
const MARGIN: (Duration, Duration) = (Duration::from_millis(35), Duration::from_millis(5));
/// Between the copies of a request that is in no hurry.
const LEISURE: Duration = Duration::from_millis(600);
/// Jitter alone can pass for so much of a queue.
const NOISE: Duration = Duration::from_millis(4);
/// It gathers requests for so many times as long as the rest.
const GATHERS: u32 = 5;
/// Less the node's distance. It leaves half of a derive's time for the queue.
const LONGEST_GATHERING: Duration = Duration::from_millis(130);
/// Behind so deep a queue a derive is late anyway, and is held for up to this long, so that the queue drains.
const DEEP: (Duration, Duration) = (Duration::from_millis(150), Duration::from_secs(1));

impl Pool {
    /// For a derive at this node.
    pub(super) fn least_patience(&self, link: &Link) -> Duration {
        match self.credit.is_in_a_crowd() {
            true => LEAST_PATIENCE.saturating_add(link.quickest),
            false => Duration::ZERO,
        }
    }

    /// For a read at this node. Its own reads are too few to tell it much, and those of a rush would mislead it.
    pub(super) fn most_read_patience(&self, link: &Link) -> Duration {
        match self.credit.is_in_a_crowd() {
            true => LONGEST_ROUND + self.best_timed(link).round_trip(),
            false => Duration::MAX,
        }
    }

    /// What to expect at the link at `index`. Its own word may be old, and a crowd's nodes fill up together.
    /// But a refuge's queue may be its own hiccup, and would excuse the silence of a home that is lost.
    pub(super) fn queue(&self, index: usize, now: Instant) -> Duration {
        let tells = |it: &&Link| it.is_home() || !self.links[index].is_home();
        let last = self.links.iter().filter(tells).max_by_key(|it| it.heard);
        let last = last.filter(|_| self.credit.is_in_a_crowd());
        (self.links[index].queue(now)).max(last.map_or(Duration::ZERO, |it| it.queue(now)))
    }

    /// How much longer than usual an answer may take there, without anything being wrong.
    pub fn queue_patience(&self, index: usize, now: Instant) -> Duration {
        4 * self.queue(index, now)
    }

    /// When a request that was `made` then should leave for the link at `index`, which is its best. While even that has a
    /// queue, requests wait for others to share their datagram.
    pub fn gather(&mut self, index: usize, made: Instant, now: Instant) -> Instant {
        let link = &self.links[index];
        if made <= self.gathered_at || !self.credit.is_in_a_crowd() || !link.connection.is_resting()
        {
            return self.gathered_at;
        }
        // A deep queue shows first as a derive that no node has answered. One that a hedge has answered leaves its link slow.
        let awaits_derive = link.health < Health::Slow && !link.awaits_pong;
        let silence = link.unanswered_for(now);
        let is_deep = awaits_derive && silence >= DERIVE_ON_TIME || self.is_swamped(now);
        let is_deep = is_deep
            && !self.is_yet_to_try_abroad(silence, now)
            && !self.has_room_since(now - silence, now);
        let seeming = (silence * u32::from(is_deep)).max(link.queue(now));
        self.deep_since = (seeming >= DEEP.0).then_some(now);
        let (queue, most) = match seeming {
            deep if deep >= DEEP.0 => (deep, DEEP.1),
            _ => (
                self.queue(index, now),
                LONGEST_GATHERING.saturating_sub(link.least_wait()),
            ),
        };
        self.gathered_at = made + most.min(GATHERS * queue.saturating_sub(NOISE));
        self.gathered_at
    }

    /// Whether some node has served since `then`, and has no queue. Then the silent ones are lost, and waiting would drain nothing.
    fn has_room_since(&self, then: Instant, now: Instant) -> bool {
        let has_room = |link: &Link| {
            link.heard > then
                && link.health == Health::Sound
                && link.answers(now)
                && !link.is_busy(now)
        };
        self.links.iter().any(has_room)
    }

    /// Returns whether requests were held for a deep queue, and need not be any more.
    pub fn end_needless_hold(&mut self, now: Instant) -> bool {
        let is_needless = now < self.gathered_at
            && self
                .deep_since
                .is_some_and(|it| self.has_room_since(it, now));
        if is_needless {
            self.end_gathering(now);
        }
        is_needless
    }

    /// A client that had no refuge when this `silence` began may only have lost its region, and needs a moment to find out.
    fn is_yet_to_try_abroad(&self, silence: Duration, now: Instant) -> bool {
        let was_refuge = |link: &Link| !link.is_home() && now - link.opened >= silence;
        silence < DEEP.1 && self.atlas.regions().len() > 1 && !self.links.iter().any(was_refuge)
    }

    /// Whether every node is behind a deep queue, or seems so. Copies and pings would only keep that full.
    pub fn is_swamped(&self, now: Instant) -> bool {
        let is_deep =
            |link: &Link| link.queue(now) >= DEEP.0 || link.unanswered_for(now) >= DERIVE_ON_TIME;
        self.credit.is_in_a_crowd() && self.links.iter().all(is_deep)
    }

    /// A node has room.
    pub fn end_gathering(&mut self, now: Instant) {
        self.gathered_at = self.gathered_at.min(now);
    }

    /// For a derive that was `sent` to the link at `index`. A queue at home is likely to be everywhere, and a refuge's is not.
    pub fn overdue_at(&self, index: usize, sent: Instant, now: Instant) -> Instant {
        let link = &self.links[index];
        let queue = self.queue(index, now).saturating_sub(NOISE);
        let queued = queue * if link.is_home() { 10 } else { 4 };
        sent + link.round_trip() + link.check + JITTER + queued
    }

    /// For a derive that was `made` then: the next moment after which a region that it has not `tried` could no longer answer
    /// it on time, and the index of the link there. One refuge is not enough, since any node has hiccups.
    pub fn last_chance(
        &self,
        made: Instant,
        overdue: Instant,
        tried: impl Iterator<Item = LinkId> + Clone,
        now: Instant,
    ) -> Option<(Instant, usize)> {
        if !self.credit.is_in_a_crowd() || self.is_paced(now) {
            return None;
        }
        let tried = tried.filter_map(|id| self.link(id));
        let is_ready = |link: &Link| {
            link.connection.is_resting()
                && link.can_take(Pace::Instant)
                && link.health <= Health::Slow
                && !link.is_paused()
                && link.answers(now)
                && tried.clone().all(|it| it.region() != link.region())
        };
        let chance = |(index, link): (usize, &Link)| {
            let left =
                DERIVE_ON_TIME.checked_sub(link.least_wait().saturating_add(link.queue(now)))?;
            let at = overdue.max(made + left.saturating_sub(MARGIN.0));
            (at.max(now) + MARGIN.1 < made + left).then_some((at, index))
        };
        let ready = self.links.iter().enumerate().filter(|it| is_ready(it.1));
        ready.filter_map(chance).min()
    }

    /// How long a request makes no further copy, once it is at the link at `index` and at those `waiting`. Its next
    /// would leave at this `age`.
    pub fn leisure(
        &self,
        index: usize,
        waiting: &[LinkId],
        (pace, age): (Pace, Duration),
        lease: &Leaseholder,
    ) -> Duration {
        let region = self.links[index].region();
        let is_elsewhere = |it: &Link| it.region() != region && it.health <= Health::Slow;
        let mut others = waiting.iter().filter_map(|&id| self.link(id));
        match pace {
            _ if !self.credit.is_in_a_crowd() => Duration::ZERO,
            // That spare has been quiet, and may be gone. The lease must still outlast a loss of the majority.
            Pace::Lease if waiting.is_empty() && self.links[index].is_owed_renewal => {
                lease.time_to_spare() / 8
            }
            Pace::Lease => lease.time_to_spare() / 4,
            Pace::Read if waiting.is_empty() => LONGEST_ROUND,
            // Late at two nodes, it probably waits for the registry. So a third attempt only just fits its time.
            Pace::Read => OTHER_ON_TIME - 3 * LONGEST_ROUND,
            // It is late anyway.
            Pace::Instant if age >= DERIVE_ON_TIME => LEISURE.max(age),
            // Two regions seldom fail together.
            _ if others.any(is_elsewhere) => LEISURE,
            _ => Duration::ZERO,
        }
    }

    /// Whether a datagram is leaving that could carry the lease's renewal.
    pub fn has_a_ride(&self) -> bool {
        self.credit.is_in_a_crowd()
            && self.links.iter().any(|it| it.connection.is_loading())
            && self.links.iter().all(|it| !it.is_owed_renewal)
    }

    /// For how long, before a renewal goes there. That costs a packet more than a ride.
    pub(super) fn spares_go_unheard(&self) -> Duration {
        match self.credit.is_in_a_crowd() {
            true => KEEPALIVE,
            false => SILENCE,
        }
    }

    /// How many other regions it keeps a session in. A crowd may not fit into one, and could not dial in time.
    pub(super) fn refuge_count(&self) -> usize {
        1 + usize::from(self.credit.is_in_a_crowd())
    }
}
