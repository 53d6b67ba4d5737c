//! What a client does differently in a [crowd](crate::driver::credit::Credit::is_in_a_crowd).
//!
//! Whatever holds up one of its requests probably holds up everyone's, and their copies would double the packets just
//! when the network is short. So it sends a copy no sooner than its deadline needs, and less while it feels a queue.

use std::time::Duration;

use tokio::time::Instant;

use super::Pool;
use crate::driver::{
    lease::Leaseholder,
    link::{Health, Link, LinkId, Pace},
};

/// Beyond a node's distance. A shorter wait is likelier a burst than a failure.
const LEAST_PATIENCE: Duration = Duration::from_millis(30);
/// Three attempts of a read then still fit its time.
const LEISURE: Duration = Duration::from_millis(600);
/// The shortest queue at which it gathers requests, and for how many times that long.
const GATHERS: (Duration, u32) = (Duration::from_millis(15), 3);
/// Less the node's distance. It leaves half of a derive's time for the queue.
const LONGEST_GATHERING: Duration = Duration::from_millis(130);
/// Behind so deep a queue a derive is late anyway, and is held for up to this long, so that the queue drains.
const DEEP: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(1));

impl Pool {
    /// For a derive at this node.
    pub(super) fn least_patience(&self, link: &Link) -> Duration {
        match self.credit.is_in_a_crowd() {
            true => LEAST_PATIENCE.saturating_add(link.quickest),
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
        let awaits_derive = link.health < Health::Slow && !link.awaits_pong;
        let overdue = link.unanswered_for(now).saturating_sub(link.quickest);
        let (queue, most) = match awaits_derive && overdue >= DEEP.0 {
            true => (overdue, DEEP.1),
            false => (
                link.queue(now),
                LONGEST_GATHERING.saturating_sub(link.quickest),
            ),
        };
        if queue >= GATHERS.0 {
            self.gathered_at = made + most.min(GATHERS.1 * queue);
        }
        self.gathered_at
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
