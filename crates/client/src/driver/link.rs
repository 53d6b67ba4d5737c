//! A connection, with what the client has learned of the node at its end.

use std::{sync::Arc, time::Duration};

use kedge_core::{
    error::Code,
    frames::{self, Request, RequestFrame},
    ids::{IncarnationId, NodeId},
};
use rustls::ClientConfig;
use tokio::time::Instant;

use super::{challenge::Challenge, connection::Connection};
use crate::Error;

pub(super) type LinkId = u32;

/// Above the ids of calls.
pub(super) const PING_ID: u64 = u64::MAX;
/// Twice the largest frame. A node that is this far behind in reading gets nothing more.
const MAX_OUTBOX_BYTES: usize = 2 * frames::MAX_FRAME_BYTES;
/// How long reads and writes avoid a node that could not reach the registry, unless it does again.
const STALL: Duration = Duration::from_secs(10);
/// A datagram that has had no reply for this long will probably have none.
pub(super) const LOST: Duration = Duration::from_secs(1);
/// Well within the time after which a node drops a session that it has not heard.
const RAREST_PINGS: Duration = Duration::from_secs(10);
/// A node whose queue takes this long is short of CPU, and a copy or a handshake would add to that.
const BUSY: Duration = Duration::from_millis(10);
/// Against distance. All then leave for a region 80 ms away before their node would begin to ignore some.
const QUEUE_WEIGHTS: (f32, f32) = (1.5, 4.0);
/// What a node has said of its queue counts half as much after this.
const QUEUE_HALF_LIFE: Duration = Duration::from_secs(1);
/// No node can talk a client into waiting for longer than four times this.
const MAX_QUEUE: Duration = Duration::from_millis(400);

/// The most that a derive waits for a node, beyond its distance. Two such nodes then leave time for
/// another region, whatever an earlier stall has taught the client to expect.
pub(super) const NEAR_PATIENCE: Duration = Duration::from_millis(40);

/// Kinds of request, by what they wait for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Pace {
    /// The node alone answers.
    Instant,
    Read,
    Write,
    Lease,
}

impl Pace {
    /// The least and the most that a first attempt is given before it is hedged.
    pub fn patience(self) -> (Duration, Duration) {
        let (least, most) = match self {
            Self::Instant => (4, 170),
            Self::Read => (25, 400),
            Self::Write => (250, 1000),
            Self::Lease => (300, 600),
        };
        (Duration::from_millis(least), Duration::from_millis(most))
    }

    /// How long an attempt is given when `earlier` ones are still open. The first two must leave
    /// time for another region.
    pub fn wait_after(self, earlier: usize, patience: Duration) -> Duration {
        match (earlier, self) {
            (0, _) | (1, Self::Write) => patience,
            (1, _) => (2 * patience).min(self.patience().1),
            _ => (5 * patience).min(Duration::from_millis(1200)),
        }
    }

    /// Reads and leases both wait for one confirm.
    fn meter(self) -> usize {
        match self {
            Self::Instant => 0,
            Self::Read | Self::Lease => 1,
            Self::Write => 2,
        }
    }
}

/// Best first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Sound,
    Untried,
    /// Another node answered a request that this one had first.
    Slow,
    Refusing,
    Leaving,
}

/// A node in the leased roster.
#[derive(Clone, Copy)]
pub(super) struct Member {
    pub node: NodeId,
    pub region: usize,
    /// Lower is better: the region's distance, then this client's order of its nodes.
    pub rank: (Duration, u64),
}

pub(super) struct Link {
    pub id: LinkId,
    pub address: String,
    pub connection: Box<Connection>,
    pub member: Option<Member>,
    /// Until the first lease: who it is, if a quorum of the registry has vouched for it.
    pub vouched: Option<NodeId>,
    /// The nonce that went with the handshake, until its lease is asked for or another has come.
    pub offered: Option<Challenge>,
    pub health: Health,
    /// Since when it has had this health.
    pub since: Instant,
    /// With the credential that made it.
    pub tls: Arc<ClientConfig>,
    /// That has been replaced.
    pub outdated: bool,
    /// Whom its node takes this client for.
    pub app: Option<Arc<str>>,
    pub opened: Instant,
    pub used: Instant,
    pub heard: Instant,
    /// When it last gave the outcome of a write.
    pub wrote: Option<Instant>,
    pub pinged: Instant,
    pub awaits_pong: bool,
    /// Requests since the pool last counted them.
    pub asked: u32,
    /// It rests and has been quiet, so the next renewal of the lease goes there, in place of a ping.
    pub is_owed_renewal: bool,
    /// Its silence has an excuse, and pings would only add to the cause.
    pub may_be_swamped: bool,
    /// The shortest wait for a pong.
    pub quickest: Duration,
    /// Set once it can't be used any more.
    pub broken: Option<Error>,
    /// Closed by the client's choice, through no fault of the node.
    pub retired: bool,
    /// When its ping last went, if that was in a datagram.
    ping_left: Option<Instant>,
    stalled_until: Instant,
    /// When it last broke a long silence.
    woke: Instant,
    /// How long it last said that requests wait for its CPU, and when.
    stated: Option<(Duration, Instant)>,
    meters: [Meter; 3],
}

impl Link {
    pub fn new(
        id: LinkId,
        address: String,
        connection: Box<Connection>,
        tls: Arc<ClientConfig>,
        now: Instant,
    ) -> Self {
        Self {
            id,
            address,
            connection,
            member: None,
            vouched: None,
            offered: None,
            health: Health::Untried,
            since: now,
            tls,
            outdated: false,
            app: None,
            opened: now,
            used: now,
            quickest: Duration::MAX,
            retired: false,
            heard: now,
            wrote: None,
            pinged: now,
            awaits_pong: false,
            asked: 0,
            is_owed_renewal: false,
            may_be_swamped: false,
            broken: None,
            ping_left: None,
            stalled_until: now,
            woke: now,
            stated: None,
            meters: Default::default(),
        }
    }

    pub fn is_current_to(&self, node: IncarnationId) -> bool {
        self.connection.incarnation == node && !self.outdated
    }

    /// Whether a stream to this node, with this credential, could be its own.
    pub fn is_made_with(&self, node: IncarnationId, tls: &Arc<ClientConfig>) -> bool {
        self.connection.incarnation == node && Arc::ptr_eq(&self.tls, tls)
    }

    /// `None` if it may not serve.
    pub fn node(&self) -> Option<NodeId> {
        self.member.map(|member| member.node).or(self.vouched)
    }

    /// How long a ping has gone without any reply.
    pub fn silence(&self, now: Instant) -> Duration {
        match self.awaits_pong {
            true => now - self.heard.max(self.pinged),
            false => Duration::ZERO,
        }
    }

    /// A derive that takes longer is late, for a node at this distance.
    pub fn prompt(&self) -> Duration {
        NEAR_PATIENCE.saturating_add(self.quickest.saturating_mul(2))
    }

    pub fn is_home(&self) -> bool {
        self.member.is_some_and(|member| member.rank.0.is_zero())
    }

    pub fn retire(&mut self) {
        self.retired = true;
        self.broken = Some(Error::new(Code::Unavailable, "the client changed node"));
    }

    pub fn can_take(&self, pace: Pace) -> bool {
        (self.node().is_some() || pace == Pace::Lease)
            && self.broken.is_none()
            && self.connection.outbox.len() < MAX_OUTBOX_BYTES
    }

    /// Lower is better. Leases ignore a stall, and so find out when it is over.
    pub fn preference(&self, pace: Pace, now: Instant) -> impl Ord + use<> {
        let stalled = matches!(pace, Pace::Read | Pace::Write) && now < self.stalled_until;
        let rank = self.member.map_or((Duration::MAX, 0), |member| member.rank);
        // Each client gives it its own weight, so that as a queue grows, a few at a time go abroad.
        let weight =
            QUEUE_WEIGHTS.0 + (QUEUE_WEIGHTS.1 - QUEUE_WEIGHTS.0) * f32::from(rank.1 as u8) / 255.0;
        let queue = Some(self.queue(now)).filter(|&queue| queue >= BUSY);
        let rank = (
            rank.0
                .saturating_add(queue.unwrap_or_default().mul_f32(weight)),
            rank.1,
        );
        let refuses = self.health >= Health::Refusing;
        (
            pace == Pace::Lease && self.offered.is_none(),
            refuses,
            self.silence(now).max(self.connection.unheard(now)) > LOST,
            stalled,
            self.health,
            self.outdated,
            pace == Pace::Lease && !self.is_owed_renewal,
            rank,
            self.member.is_none().then_some(self.connection.handshake),
        )
    }

    pub fn ask(&mut self, id: u64, epoch: u64, request: Request<'_>, pace: Pace, now: Instant) {
        self.used = now;
        self.asked += 1;
        self.is_owed_renewal &= pace != Pace::Lease;
        self.meters[pace.meter()].time(id, now);
        self.send(id, epoch, request);
    }

    /// Sends again a request whose datagram, or whose reply's, may have been lost.
    pub fn repeat(&mut self, id: u64, now: Instant) {
        for meter in &mut self.meters {
            meter.timing.take_if(|(timed, _)| *timed == id);
        }
        self.connection.repeat(id, now);
    }

    pub fn ping(&mut self, epoch: u64, now: Instant) {
        let pause = match self.may_be_swamped {
            true => (self.silence(now) / 2).clamp(LOST, RAREST_PINGS),
            false => LOST,
        };
        if !self.awaits_pong {
            (self.awaits_pong, self.pinged) = (true, now);
            self.meters[0].time(PING_ID, now);
            self.send(PING_ID, epoch, Request::Ping);
        } else if self.ping_left.is_none_or(|left| now - left <= pause) {
            return;
        } else if self.connection.may_have_lost(PING_ID).is_some() {
            self.repeat(PING_ID, now);
        } else {
            // The path has forgotten it, as it does any request after its deadline.
            self.send(PING_ID, epoch, Request::Ping);
        }
        self.ping_left = self.connection.may_have_lost(PING_ID);
    }

    pub fn send(&mut self, id: u64, epoch: u64, request: Request<'_>) {
        self.connection.send(&RequestFrame { id, epoch, request });
    }

    /// Notes any reply, even one that nobody waits for any more.
    pub fn replied(&mut self, id: u64, served: bool, now: Instant) {
        if now - std::mem::replace(&mut self.heard, now) > LOST {
            self.woke = now;
        }
        for (index, meter) in self.meters.iter_mut().enumerate() {
            let timed = meter.timing.take_if(|(timed, _)| *timed == id);
            if let Some((_, sent)) = timed.filter(|_| served) {
                meter.record(now - sent);
                meter.last = Some((now - sent, now));
                if index != Pace::Instant.meter() {
                    self.stalled_until = now;
                }
            }
        }
    }

    pub fn served(&mut self, pace: Pace, now: Instant) {
        self.meters[pace.meter()].served = Some(now);
    }

    pub fn has_served(&self, pace: Pace, since: Instant) -> bool {
        self.meters[pace.meter()].served > Some(since)
    }

    pub fn stated(&mut self, queue: Duration, now: Instant) {
        let queue = queue.min(MAX_QUEUE).max(self.queue(now) / 4);
        self.stated = (queue >= Duration::from_millis(1)).then_some((queue, now));
    }

    /// Whether it had stopped altogether at `then`, as far as the client can tell. One that refuses holds
    /// renewals, and one that is busy must not be asked more often.
    pub fn was_stalled(&self, then: Instant, now: Instant) -> bool {
        let is_silent = now - self.heard > LOST && !self.is_busy(now);
        self.health < Health::Refusing && (is_silent || self.woke > then)
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        self.queue(now) >= BUSY
    }

    /// Or its last answer in a datagram was as slow. A node does not see what queues in its machine's network.
    pub fn seems_busy(&self, now: Instant) -> bool {
        let lag = self.meters[Pace::Instant.meter()].last;
        let lag = lag.filter(|(_, at)| self.connection.is_resting() && now - *at < LOST);
        self.is_busy(now) || lag.is_some_and(|(wait, _)| wait.saturating_sub(self.quickest) >= BUSY)
    }

    /// How much longer than usual an answer may take, by the node's own account, without anything being wrong.
    pub fn queue_patience(&self, now: Instant) -> Duration {
        4 * self.queue(now)
    }

    fn queue(&self, now: Instant) -> Duration {
        self.stated.map_or(Duration::ZERO, |(queue, at)| {
            queue.mul_f32((-(now - at).div_duration_f32(QUEUE_HALF_LIFE)).exp2())
        })
    }

    /// The wait beyond which an answer is unusually late here.
    pub fn usual_wait(&self, pace: Pace) -> Option<Duration> {
        let (mean, deviation) = self.meters[pace.meter()].estimate?;
        Some(mean + (4 * deviation).max(mean / 2))
    }

    pub fn set_health(&mut self, health: Health, now: Instant) {
        if self.health != health && self.health != Health::Leaving {
            (self.health, self.since) = (health, now);
        }
    }

    /// A node that has lost the registry still derives for a while, so the two are kept apart.
    pub fn blame(&mut self, pace: Pace, health: Health, now: Instant) {
        match pace {
            Pace::Instant => self.set_health(health.max(self.health), now),
            _ => self.stalled_until = now + STALL,
        }
    }
}

/// Smoothed waits, as TCP keeps them: one request is timed at a time.
#[derive(Default)]
struct Meter {
    timing: Option<(u64, Instant)>,
    /// When the node last showed that it serves such requests.
    served: Option<Instant>,
    estimate: Option<(Duration, Duration)>,
    /// The last wait, and when it ended.
    last: Option<(Duration, Instant)>,
}

impl Meter {
    fn time(&mut self, id: u64, now: Instant) {
        self.timing.take_if(|(_, sent)| now - *sent > 2 * LOST);
        self.timing.get_or_insert((id, now));
    }

    fn record(&mut self, wait: Duration) {
        // A pause is no guide to the next wait, and would blunt hedging long after it.
        let wait = wait.min(Duration::from_secs(1));
        self.estimate = Some(match self.estimate {
            None => (wait, wait / 8),
            Some((mean, deviation)) => (
                (7 * mean + wait) / 8,
                (3 * deviation + mean.abs_diff(wait)) / 4,
            ),
        });
    }
}
