//! How many bytes of writes may be on their way, which the nodes share as their credit.
//!
//! Reads wait for the head, so a queue on any link or disk delays every app. The window therefore grows only
//! while blocks land almost as soon as they do in a quiet cluster, and the excess waits at the nodes.

mod quiet;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kedge_core::{ids::AppName, seats::Seat, timing::MAX_BLOCK_WAIT};

use self::quiet::{Landing, QuietWait};
use crate::{message::Credit, write::admission::ASK_PERIOD};

/// Enough for 120 MB/s at the waits of a heavy load across regions.
pub(crate) const MAX_FLIGHT_BYTES: usize = 48 << 20;
/// So little makes no queue worth the name, and still carries 1,000 writes a second over cold links.
const MIN_BYTES: usize = 1 << 20;
const IDLE_BYTES: usize = 2 << 20;
/// Times what is in use. An app has half of its node's part, and not all nodes are equally busy.
const HEADROOM: usize = 4;
/// A term's first window holds the backlog of the pause before it.
const FIRST_BYTES: usize = 4 << 20;
/// For this long, a term's waits come from its cold links, and say nothing of the load.
const WARM_UP: Duration = Duration::from_secs(2);
/// Small enough that no block holds up a link for long.
const MAX_BLOCK_BYTES: usize = 1 << 20;

pub(crate) const MAX_FLIGHT_BLOCKS: usize = 512;

pub(super) struct Window {
    size: usize,
    used: usize,
    /// When each block in flight was sent, and what was in use with it.
    sent: VecDeque<(Duration, usize)>,
    warm_at: Duration,
    quiet: QuietWait,
    round: Round,
    /// Of the round before.
    last_dominant: Option<AppName>,
    /// When each node that holds writes back last said so.
    wanting: BTreeMap<Seat, Duration>,
}

/// Ends when a block that was sent in it lands, and so shows the last change's effect.
struct Round {
    began: Duration,
    /// A slow relay or a long sync delays some blocks. Only a queue delays them all.
    least_wait: Duration,
    most_used: usize,
    /// A majority vote by bytes: the app that leads, and by how much.
    leader: Option<(AppName, usize)>,
    taken: usize,
}

impl Window {
    pub fn new(now: Duration) -> Self {
        Self {
            size: FIRST_BYTES,
            used: 0,
            sent: VecDeque::new(),
            warm_at: now + WARM_UP,
            quiet: QuietWait::new(),
            round: Round::new(now, 0),
            last_dominant: None,
            wanting: BTreeMap::new(),
        }
    }

    fn is_full(&self) -> bool {
        self.used >= self.size
    }

    /// A window that one app has filled still takes the others' writes, up to half as much again.
    pub fn is_shut(&self) -> bool {
        self.is_full() && (self.barred().is_none() || self.used >= self.size * 3 / 2)
    }

    /// The app that has filled it.
    pub fn barred(&self) -> Option<&AppName> {
        let filler = self.last_dominant.as_ref().or(self.round.dominant());
        filler.filter(|_| self.is_full())
    }

    pub fn is_holding_back(&self) -> bool {
        self.is_full() || !self.wanting.is_empty()
    }

    pub fn block_bytes(&self) -> usize {
        (self.size / 16).clamp(MIN_BYTES / 4, MAX_BLOCK_BYTES)
    }

    pub fn on_wanted(&mut self, seat: Seat, now: Duration) {
        self.wanting.insert(seat, now);
    }

    pub fn credit(&mut self, now: Duration) -> Credit {
        let heard_for = MAX_BLOCK_WAIT + ASK_PERIOD;
        self.wanting.retain(|_, at| now < *at + heard_for);
        Credit {
            window: self.size as u32,
            wanting: self.wanting.keys().copied().collect(),
        }
    }

    pub fn on_taken(&mut self, app: &AppName, bytes: usize) {
        self.round.taken += bytes;
        match &mut self.round.leader {
            Some((leader, lead)) if leader == app => *lead += bytes,
            Some((_, lead)) if *lead >= bytes => *lead -= bytes,
            other => *other = Some((app.clone(), bytes)),
        }
    }

    pub fn on_sent(&mut self, bytes: usize, now: Duration) {
        self.used += bytes;
        self.round.most_used = self.round.most_used.max(self.used);
        self.sent.push_back((now, self.used));
    }

    pub fn on_landed(&mut self, bytes: usize, now: Duration) {
        let (sent_at, flight) = self.sent.pop_front().unwrap_or((now, bytes));
        let landing = Landing {
            wait: now - sent_at,
            flight,
            was_light: flight <= MIN_BYTES.max(self.size / 3),
        };
        self.quiet.on_landed(landing);
        self.used -= bytes;
        self.round.least_wait = self.round.least_wait.min(landing.wait);
        if sent_at < self.round.began {
            return;
        }
        let round = std::mem::replace(&mut self.round, Round::new(now, self.used));
        self.last_dominant = round.dominant().cloned();
        let wait = round.least_wait;
        let is_least = round.most_used <= MIN_BYTES || self.size == MIN_BYTES;
        self.quiet.on_round(wait, landing, is_least);
        let target = self.quiet.target();
        let least = if sent_at < self.warm_at { 1.0 } else { 0.7 };
        // What is not in use shrinks, or the next flood would take it all at once. Nor does one app's flood
        // get more beside other apps, whose writes would then be too many for the registry to carry.
        let towards = |bytes: usize| (bytes as f64 / self.size as f64).clamp(least, 1.5);
        let most = match (round.is_flooded(), self.wanting.is_empty()) {
            (true, _) => towards(IDLE_BYTES),
            (false, true) => towards(IDLE_BYTES.max(HEADROOM * round.most_used)),
            (false, false) => 1.5,
        };
        let factor = target.div_duration_f64(wait).clamp(least, most);
        self.size = ((self.size as f64 * factor) as usize).clamp(MIN_BYTES, MAX_FLIGHT_BYTES);
    }
}

impl Round {
    /// The app that wrote at least three quarters of it.
    fn dominant(&self) -> Option<&AppName> {
        let (app, lead) = self.leader.as_ref()?;
        (*lead >= self.taken / 2).then_some(app)
    }

    /// Whether one app wrote most of it, and not all.
    fn is_flooded(&self) -> bool {
        let is_alone = (self.leader.as_ref()).is_some_and(|(_, lead)| *lead == self.taken);
        self.dominant().is_some() && !is_alone
    }

    fn new(began: Duration, most_used: usize) -> Self {
        Self {
            began,
            least_wait: Duration::MAX,
            most_used,
            leader: None,
            taken: 0,
        }
    }
}
