//! When its nodes at home fall silent, the pool taps some others.
//!
//! Dials must wait out a silence, since every node may have stalled, and would wake to a fleet's handshakes. A tap costs
//! one short datagram, and a node that answers it at once has not stalled. So that node can be dialled right away.

use std::{
    task::{Context, Poll},
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use kedge_core::{hello::Need, ids::IncarnationId};
use tokio::time::{Instant, timeout};

use super::Pool;
use crate::driver::{
    connection::is_well,
    link::{Health, Link, Pace},
};

/// Whatever has silenced its nodes may have taken others too.
const TAPS: usize = 3;
/// An overload brings one silence after another, and must not bring taps with each.
const PAUSE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Scouts {
    taps: Vec<(IncarnationId, BoxFuture<'static, bool>)>,
    sent: Option<Instant>,
}

impl Pool {
    fn home_links(&self) -> impl Iterator<Item = &Link> {
        self.links.iter().filter(|it| it.is_home())
    }

    /// For an answer from home. A spare is timed once, perhaps in a rush, so the quickest decides.
    fn prompt(&self) -> Option<Duration> {
        self.home_links().map(Link::prompt).min()
    }

    /// When all of these will have left it waiting for too long.
    fn silent_at<'a>(&self, links: impl Iterator<Item = &'a Link>) -> Option<Instant> {
        let since = links
            .map(Link::owes_since)
            .reduce(|a, b| Some(a?.max(b?)))??;
        since.checked_add(self.prompt()?)
    }

    pub(super) fn scouts_due(&self) -> Option<Instant> {
        let at = self.silent_at(self.home_links()).filter(|_| self.opens)?;
        Some(self.scouts.sent.map_or(at, |sent| at.max(sent + PAUSE)))
    }

    pub fn send_scouts(&mut self, now: Instant) {
        if self.scouts_due().is_none_or(|at| now < at) {
            return;
        }
        self.scouts.sent = Some(now);
        // A node that has stated a queue has explained its silence.
        let is_idle = !self.is_busy(now) && self.way.lets_links_rest();
        let Some(home) = self.atlas.home().filter(|_| is_idle) else {
            return;
        };
        let prompt = self.prompt().unwrap_or_default();
        let others = (self.atlas.candidates(home, now)).filter(|it| !self.has(it.incarnation));
        let taps = others.take(TAPS).map(|entry| {
            let tap = timeout(prompt, is_well(entry.address.clone(), self.source));
            (entry.incarnation, tap.map(|it| it == Ok(true)).boxed())
        });
        self.scouts.taps = Vec::from_iter(taps);
        self.unpolled |= !self.scouts.taps.is_empty();
    }

    /// For a pong. Returns whether it is from a new node at home, whose neighbours are all silent. Then they are to blame.
    pub fn relieves_home(&mut self, index: usize, now: Instant) -> bool {
        let new = &self.links[index];
        let others = || self.home_links().filter(|it| it.id != new.id);
        let is_relief = new.is_home()
            && new.health == Health::Untried
            && self.silent_at(others()).is_some_and(|at| at <= now)
            && !others().any(|it| it.is_busy(now));
        for other in (0..self.links.len()).filter(|it| is_relief && *it != index) {
            let link = &self.links[other];
            if link.is_home() || link.owes_since().is_some_and(|it| now - it > link.prompt()) {
                self.blame(other, Pace::Instant, Health::Slow, now);
            }
        }
        if is_relief {
            self.end_gathering(now);
        }
        is_relief
    }

    pub(super) fn hear_scouts(&mut self, cx: &mut Context<'_>) {
        let mut found = None;
        self.scouts.taps.retain_mut(|(node, tap)| {
            let answer = tap.as_mut().poll(cx);
            if answer == Poll::Ready(true) {
                found.get_or_insert(*node);
            }
            answer.is_pending()
        });
        let Some(node) = found else {
            return;
        };
        let now = Instant::now();
        self.scouts.taps = Vec::new();
        if self.has_room()
            && self
                .silent_at(self.home_links())
                .is_some_and(|at| at <= now)
        {
            self.dial_node(node, Need::Extra, now);
        }
    }
}
