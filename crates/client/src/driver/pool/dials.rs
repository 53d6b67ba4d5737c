//! Dials, and the one budget that they all come out of.
//!
//! Invariants: whatever happens, a client costs the cluster no more handshakes than [`RESERVE`], and
//! then one each [`REFILL`] or [`ANSWERS_A_DIAL`]. A dial for a new link is called off only if the
//! silence that caused it ends, since otherwise the node may have paid for it already.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use kedge_core::{
    hello::{Hello, Need},
    ids::IncarnationId,
};
use rustls::ClientConfig;
use tokio::time::Instant;

use super::{Pool, SILENCE};
use crate::{
    driver::{
        challenge::Challenge,
        connection::{Connection, Miss, Undialled},
        link::Link,
    },
    surroundings::jittered,
};

const RESERVE: f32 = 10.0;
const REFILL: Duration = Duration::from_secs(3);
/// These cost a node about three times what a handshake does.
const ANSWERS_A_DIAL: f32 = 50.0;
/// After a node has turned a waiting request away. By then the links that the client has may answer.
const SWAMPED_PAUSE: Duration = Duration::from_secs(1);
/// After a scale-in most of the roster is gone while the rest is well, so the pause grows slowly.
const MISSES_A_DOUBLING: u32 = 4;

pub(super) struct Dial {
    pub address: String,
    /// The node that should be there, and its region. Unknown for a seed.
    pub target: Option<(IncarnationId, usize)>,
    pub need: Need,
    pub tls: Arc<ClientConfig>,
    /// Made while every link was silent.
    pub is_for_silence: bool,
    offered: Option<Challenge>,
    future: Pin<Box<dyn Future<Output = Result<Box<Connection>, Undialled>> + Send>>,
}

pub(super) struct DialBudget {
    balance: f32,
    updated: Instant,
    /// Requests that wait dial nothing before this.
    pub paused_until: Instant,
    /// Connections that have failed since a node last served.
    misses: u32,
    /// Since the last link was made.
    pub was_turned_away: bool,
}

/// So spares can't use up what a fail-over needs.
fn least_balance(need: Need) -> f32 {
    match need {
        Need::Only => 1.0,
        Need::Extra => 3.0,
        Need::Spare => 5.0,
    }
}

impl DialBudget {
    pub fn new(now: Instant) -> Self {
        Self {
            balance: RESERVE,
            updated: now,
            paused_until: now,
            misses: 0,
            was_turned_away: false,
        }
    }

    pub fn allows(&self, need: Need, now: Instant) -> bool {
        self.balance_at(now) >= least_balance(need)
    }

    pub fn earn(&mut self) {
        self.balance += 1.0 / ANSWERS_A_DIAL;
    }

    /// For a dial that cost no serving node anything.
    pub fn refund(&mut self) {
        self.balance += 1.0;
    }

    pub fn served(&mut self) {
        self.misses = 0;
    }

    /// Dials that find nobody are free, so this pause bounds them.
    pub fn missed(&mut self, now: Instant) {
        self.misses = self.misses.saturating_add(1);
        self.paused_until = now + self.pause();
    }

    fn pause(&self) -> Duration {
        let doublings = (self.misses / MISSES_A_DOUBLING).min(9);
        jittered(Duration::from_millis((1 << doublings) - 1))
    }

    fn turned_away(&mut self, need: Need, now: Instant) {
        self.set(
            self.balance_at(now).min(least_balance(Need::Extra) - 1.0),
            now,
        );
        self.was_turned_away = true;
        if need != Need::Spare {
            self.paused_until = now + jittered(SWAMPED_PAUSE);
        }
    }

    fn balance_at(&self, now: Instant) -> f32 {
        RESERVE.min(self.balance + (now - self.updated).div_duration_f32(REFILL))
    }

    fn set(&mut self, balance: f32, now: Instant) {
        (self.balance, self.updated) = (balance, now);
    }
}

impl Pool {
    /// Returns whether any dial has ended, well or badly.
    pub fn poll_dials(&mut self, cx: &mut Context<'_>, epoch: u64) -> bool {
        self.unpolled = false;
        let before = self.dials.len();
        for index in (0..before).rev() {
            let Poll::Ready(result) = self.dials[index].future.as_mut().poll(cx) else {
                continue;
            };
            let (dial, now) = (self.dials.swap_remove(index), Instant::now());
            let found = result.as_ref().ok().map(|found| found.incarnation);
            if let Some((expected, _)) = dial.target.filter(|target| Some(target.0) != found)
                && !self.rests_on(expected, &dial.tls)
            {
                // With one dial in 3 s, a client that hears nobody would meet the same silent nodes for ever.
                let is_silent = matches!(&result, Err(it) if matches!(it.miss, Miss::Failed));
                match is_silent && self.are_all_silent(now) {
                    true => self.atlas.pass_over(expected, now),
                    false => self.atlas.shun(expected, now),
                }
            }
            match result {
                Ok(connection) => self.add_link(dial, connection, epoch, now),
                Err(Undialled { error, miss }) => {
                    self.failed(error, now);
                    match miss {
                        Miss::Absent => self.dial_budget.refund(),
                        Miss::TurnedAway => self.dial_budget.turned_away(dial.need, now),
                        Miss::Failed => {}
                    }
                }
            }
        }
        self.dials.len() < before
    }

    fn are_all_silent(&self, now: Instant) -> bool {
        self.links.iter().all(|link| link.silence(now) > SILENCE)
    }

    /// A link serves after all, so the nodes were only stalled or swamped, and have not come to these yet.
    pub(super) fn call_off_search(&mut self) {
        self.dials.retain(|dial| !dial.is_for_silence);
    }

    pub(super) fn dial_in(&mut self, region: usize, need: Need, now: Instant) {
        if let Some(node) = self.next_in(region, now) {
            self.dial_node(node, need, now);
        }
    }

    pub(super) fn dial_node(&mut self, node: IncarnationId, need: Need, now: Instant) {
        if let Some((entry, region)) = self.atlas.entry(node).filter(|_| !self.has(node)) {
            self.dial(entry.address.clone(), Some((node, region)), need, now);
        }
    }

    /// Does nothing unless the budget allows it.
    pub(super) fn dial(
        &mut self,
        address: String,
        target: Option<(IncarnationId, usize)>,
        need: Need,
        now: Instant,
    ) {
        self.dial_as(self.tls.clone(), address, target, need, now);
    }

    pub(super) fn dial_as(
        &mut self,
        tls: Arc<ClientConfig>,
        address: String,
        target: Option<(IncarnationId, usize)>,
        need: Need,
        now: Instant,
    ) {
        let budget = &mut self.dial_budget;
        if !budget.allows(need, now) {
            return;
        }
        budget.set(budget.balance_at(now) - 1.0, now);
        let offered = (need != Need::Spare && self.atlas.is_blank()).then(Challenge::new);
        let hello = Hello::new(offered.map(|offered| offered.nonce), need);
        let future = Connection::dial(address.clone(), self.source, tls.clone(), hello);
        self.dials.push(Dial {
            address,
            target,
            need,
            tls,
            is_for_silence: !self.links.is_empty() && self.are_all_silent(now),
            offered,
            future: Box::pin(future),
        });
        self.unpolled = true;
    }

    fn add_link(&mut self, dial: Dial, connection: Box<Connection>, epoch: u64, now: Instant) {
        let node = connection.incarnation;
        match self
            .links
            .iter_mut()
            .find(|link| link.is_made_with(node, &dial.tls))
        {
            Some(old) if old.connection.is_resting() => return old.connection.attach(*connection),
            Some(old) if old.silence(now) > SILENCE => old.retire(),
            Some(_) => return,
            None => {}
        }
        self.last_id = self.last_id.wrapping_add(1);
        let mut link = Link::new(self.last_id, dial.address, connection, dial.tls, now);
        link.outdated = !Arc::ptr_eq(&link.tls, &self.tls);
        link.offered = dial.offered.filter(|_| self.atlas.is_blank());
        link.ping(epoch, now);
        self.links.push(link);
        self.rank_links();
        let budget = &mut self.dial_budget;
        budget.was_turned_away = false;
        // If this node refuses at once, the next need not wait for a dial that has already ended.
        if self.dials.is_empty() || !self.atlas.is_blank() {
            budget.paused_until = budget.paused_until.min(now + budget.pause());
        }
    }
}
