//! A connection, with what the client has learned of the node at its end.

mod arrival;
mod pause;
mod timing;

use std::{sync::Arc, time::Duration};

use kedge_core::{
    error::Code,
    frames::{self, Request, RequestFrame},
    ids::{IncarnationId, NodeId},
    timing::{DERIVE_ON_TIME, RENEWAL_BEAT},
};
use rustls::ClientConfig;
use tokio::time::Instant;

pub(super) use self::{arrival::Arrival, pause::Fresh, timing::JITTER};
use self::{pause::Pause, timing::Timing};
use super::{
    challenge::Challenge,
    connection::Connection,
    credit::{Claim, Credit},
};
use crate::Error;

pub(super) type LinkId = u32;

/// Above the ids of calls.
pub(super) const PING_ID: u64 = u64::MAX;
/// Twice the largest frame. A node that is this far behind in reading gets nothing more.
const MAX_OUTBOX_BYTES: usize = 2 * frames::MAX_FRAME_BYTES;
/// How long reads and writes avoid a node that could not reach the registry, unless it does again.
const STALL: Duration = Duration::from_secs(10);
/// How long a node that says that it is starved comes after the others of its region. Finding out costs a slow request.
const STARVED_FOR: Duration = Duration::from_secs(30);
/// A datagram that has had no reply for this long will probably have none.
pub(super) const LOST: Duration = Duration::from_secs(1);
/// A node whose queue takes this long is short of CPU, and a copy or a handshake would add to that.
const BUSY: Duration = Duration::from_millis(10);
/// Each client bears a queue somewhere between these. If all left a node at once, they would swamp the next.
const BORNE: (Duration, Duration) = (Duration::from_millis(25), Duration::from_millis(100));
/// Of the rest, against distance.
const QUEUE_WEIGHT: u32 = 3;
/// What a node has said of its queue counts half as much after this.
const QUEUE_HALF_LIFE: Duration = Duration::from_secs(1);
/// In its choice among refuges, each client takes up to this much longer. Or all that have left one would return in a wave.
const LONGER_ABROAD: Duration = Duration::from_secs(4);
/// No node can talk a client into waiting for longer than four times this.
const MAX_QUEUE: Duration = Duration::from_millis(400);

/// The most that a derive waits for a node, beyond its distance. Two such nodes then leave time for
/// another region, whatever an earlier stall has taught the client to expect.
pub(super) const NEAR_PATIENCE: Duration = Duration::from_millis(40);

/// No node can talk a client into waiting longer for its check: a derive would be late after that anyway.
const LONGEST_CHECK: Duration = DERIVE_ON_TIME;

/// Kinds of request, by what they wait for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Pace {
    /// The node alone answers, or else after its [check](Link::check).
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
            (1, Self::Instant) => (2 * patience).min(patience.max(NEAR_PATIENCE)),
            (1, _) => (2 * patience).min(self.patience().1),
            _ => (5 * patience).min(Duration::from_millis(1200)),
        }
    }

    /// Whether a node that is behind [drops](frames::datagram::stale_derives) such datagrams.
    pub fn may_be_dropped(self) -> bool {
        matches!(self, Self::Instant | Self::Lease)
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
    /// It has refused a ping, and no derive. A node that has lost its majority still gives keys for a while.
    InDoubt,
    Refusing,
    Leaving,
}

/// Whether a link stands for the client's present app.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Whose {
    /// Its node has said nothing yet.
    Unknown,
    Own,
    Anothers,
    /// It stays only for the outcomes of the writes that it has.
    Former,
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
    pub whose: Whose,
    pub opened: Instant,
    pub used: Instant,
    pub heard: Instant,
    pub arrival: Option<Arrival>,
    /// When it was last asked for a lease.
    pub renewed: Instant,
    /// When it last gave the outcome of a write.
    pub wrote: Option<Instant>,
    /// When a watch last told it the client's time.
    pub told_time: Instant,
    pub pinged: Instant,
    pub awaits_pong: bool,
    /// Requests since the pool last counted them.
    pub asked: u32,
    /// It rests and has been quiet, so the next renewal of the lease goes there, in place of a ping.
    pub is_owed_renewal: bool,
    /// When its node last called back.
    pub called: Option<Instant>,
    /// As its node last asked.
    pub spacing: Duration,
    /// The shortest wait for a pong or a derive.
    pub quickest: Duration,
    timing: Timing,
    /// How long a derive waits there for a quorum, since its app has no leases. Otherwise zero.
    pub check: Duration,
    /// The same, as told ahead of the next reply.
    told_check: Duration,
    /// Set once it can't be used any more.
    pub broken: Option<Error>,
    /// Closed by the client's choice, through no fault of the node.
    pub retired: bool,
    /// When its ping last went, if that was in a datagram.
    ping_left: Option<Instant>,
    stalled_until: Instant,
    starved_until: Instant,
    /// Since when it has said nothing, although it was sent a datagram that it could answer alone.
    unanswered: Option<Instant>,
    pub pause: Option<Pause>,
    /// The last pause, if it was long, until its turn is taken or its node shows that it has room.
    long_pause: Option<Duration>,
    /// Whether it keeps that again only until its turn is answered.
    awaits_verdict: bool,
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
            whose: Whose::Unknown,
            opened: now,
            used: now,
            quickest: Duration::MAX,
            timing: Timing { due: now },
            check: Duration::ZERO,
            told_check: Duration::ZERO,
            retired: false,
            heard: now,
            arrival: None,
            renewed: now,
            wrote: None,
            told_time: now,
            pinged: now,
            awaits_pong: false,
            asked: 0,
            is_owed_renewal: false,
            called: None,
            spacing: Duration::ZERO,
            broken: None,
            ping_left: None,
            stalled_until: now,
            starved_until: now,
            unanswered: None,
            pause: None,
            long_pause: None,
            awaits_verdict: false,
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
        let node = self.member.map(|member| member.node).or(self.vouched);
        node.filter(|_| matches!(self.whose, Whose::Unknown | Whose::Own))
    }

    /// How long a ping has gone without any reply.
    pub fn silence(&self, now: Instant) -> Duration {
        match self.awaits_pong {
            true => {
                now - self
                    .heard
                    .max(self.pinged)
                    .max(self.arrival.map_or(self.heard, |it| it.moved))
            }
            false => Duration::ZERO,
        }
    }

    /// A derive that takes longer is late, for a node at this distance.
    pub fn prompt(&self) -> Duration {
        NEAR_PATIENCE.saturating_add(self.quickest.saturating_mul(2))
    }

    pub fn told_check(&mut self, check: Duration) {
        self.told_check = check.min(LONGEST_CHECK);
    }

    /// For a reply that would have come with one.
    pub fn take_check(&mut self) {
        self.check = std::mem::take(&mut self.told_check);
    }

    /// The least time in which a derive is answered there.
    pub fn least_wait(&self) -> Duration {
        self.quickest.saturating_add(self.check)
    }

    /// Zero until it has been timed.
    pub fn round_trip(&self) -> Duration {
        Some(self.quickest)
            .filter(|it| *it < Duration::MAX)
            .unwrap_or_default()
    }

    /// For an answer that the node gave alone.
    pub fn timed(&mut self, wait: Duration, now: Instant) {
        self.timing = Timing::after(wait, self.quickest, now - self.opened, now);
        self.quickest = self.quickest.min(wait);
    }

    /// Whether a ping might show it to be nearer than it seems, behind such a `queue`.
    pub fn is_worth_timing(&self, queue: Duration, now: Instant) -> bool {
        self.timing.due <= now && self.round_trip() > JITTER + 4 * queue
    }

    pub fn region(&self) -> Option<usize> {
        self.member.map(|member| member.region)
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

    pub fn is_paused(&self) -> bool {
        self.pause.is_some()
    }

    pub fn paused_until(&self) -> Option<Instant> {
        self.pause.map(|pause| pause.ends(Fresh::None))
    }

    /// A pause is never lengthened, so that no node can keep a client from asking it, and then from leaving it.
    pub fn pause_for(&mut self, pause: Duration, now: Instant) {
        if std::mem::take(&mut self.awaits_verdict) {
            self.pause = None;
        }
        self.pause.get_or_insert(Pause::new(pause, now));
        self.long_pause = Some(pause).filter(|it| *it >= LOST);
    }

    /// If the turn after a long pause is leaving, returns that pause.
    pub fn take_turn(&mut self) -> Option<Duration> {
        let is_leaving = |_: &mut _| self.pause.is_none() && self.connection.has_datagram();
        self.long_pause.take_if(is_leaving)
    }

    /// Its pause ends with the next reply, unless that asks for another.
    pub fn await_verdict(&mut self) {
        self.awaits_verdict = true;
    }

    /// Returns whether a pause has just ended.
    pub fn end_pause_by(&mut self, now: Instant, fresh: Fresh) -> bool {
        self.pause.take_if(|it| it.ends(fresh) <= now).is_some()
    }

    pub fn end_pause(&mut self) {
        self.pause = None;
    }

    /// Its node has room, and has dropped whatever it has not answered.
    pub fn called_back(&mut self, now: Instant) {
        (self.heard, self.unanswered) = (now, None);
        (self.called, self.stated) = (Some(now), None);
        (self.long_pause, self.awaits_verdict) = (None, false);
        self.pause = self.pause.and_then(|pause| pause.called_back(now));
        self.awaits_pong &= self.ping_left.is_none();
        self.stalled_until = now;
        (self.meters.iter_mut()).for_each(|it| (it.served, it.timing) = (Some(now), None));
        self.end_refusal(Pace::Read, now);
    }

    /// For an answer of this kind.
    pub fn end_refusal(&mut self, pace: Pace, now: Instant) {
        match (self.health, pace) {
            (Health::InDoubt, Pace::Instant) => {}
            (Health::InDoubt | Health::Refusing, _) => self.set_health(Health::Untried, now),
            _ => {}
        }
    }

    /// Whether a request can expect an answer here, and so needs no credit. TCP sets a stream's pace.
    pub fn answers(&self, now: Instant) -> bool {
        let patience = self.prompt().saturating_add(self.queue_patience(now));
        !self.connection.is_resting()
            || self.health != Health::Refusing && self.unanswered_for(now) <= patience
    }

    pub fn has_refused(&self) -> bool {
        matches!(self.health, Health::InDoubt | Health::Refusing)
    }

    /// Whether it is new or has called back, and has not been asked since.
    pub fn invites(&self) -> bool {
        self.used == self.opened && self.asked == 0 || self.called > Some(self.used)
    }

    /// Whether only a probe can tell that it serves again.
    pub fn seems_down(&self, now: Instant) -> bool {
        self.health == Health::Refusing || self.silence(now).max(self.unanswered_for(now)) > LOST
    }

    pub fn unanswered(&self) -> Option<Instant> {
        self.unanswered.filter(|_| self.connection.is_resting())
    }

    /// Since when it has owed an answer that it could give alone, in datagrams or on its stream.
    pub fn owes_since(&self) -> Option<Instant> {
        self.unanswered
    }

    pub fn unanswered_for(&self, now: Instant) -> Duration {
        self.unanswered()
            .map_or(Duration::ZERO, |since| now - since)
    }

    /// Lower is better. Leases ignore a stall, and so find out when it is over.
    pub fn preference(&self, pace: Pace, now: Instant) -> impl Ord + use<> {
        let stalled = matches!(pace, Pace::Read | Pace::Write) && now < self.stalled_until;
        let rank = self.member.map_or((Duration::MAX, 0), |member| member.rank);
        let borne = BORNE.0 + (BORNE.1 - BORNE.0) * u32::from(rank.1 as u8) / 255;
        // A refugee that leaves relieves the whole region.
        let borne = if self.is_home() { borne } else { borne / 4 };
        let longer = LONGER_ABROAD * u32::from((rank.1 >> 8) as u8) / 255;
        let half_life = QUEUE_HALF_LIFE + longer * u32::from(!self.is_home());
        let excess = self.queue_fading(half_life, now).saturating_sub(borne);
        let rank = (
            rank.0.saturating_add(QUEUE_WEIGHT * excess),
            now < self.starved_until,
            rank.1,
        );
        let refuses = self.health >= Health::Refusing;
        (
            refuses,
            // With a check at each node, a hedge comes too late to make up for a bad choice.
            self.connection.unheard(now) > LOST || !self.check.is_zero() && !self.answers(now),
            stalled,
            self.health,
            self.outdated,
            (pace == Pace::Lease).then(|| (!self.is_owed_renewal, !self.connection.is_loading())),
            rank,
            self.member.is_none().then_some(self.connection.handshake),
        )
    }

    pub fn ask(&mut self, frame: &RequestFrame<'_>, pace: Pace, now: Instant) {
        self.used = now;
        self.asked += 1;
        if pace == Pace::Lease {
            (self.renewed, self.is_owed_renewal) = (now, false);
        }
        let held = match pace == Pace::Lease && self.connection.is_resting() {
            true => RENEWAL_BEAT,
            false => Duration::ZERO,
        };
        self.meters[pace.meter()].time(frame.id, held, now);
        if pace == Pace::Instant {
            self.unanswered.get_or_insert(now + self.check);
        }
        self.connection.send(frame);
    }

    /// Sends again a request whose datagram, or whose reply's, may have been lost.
    pub fn repeat(&mut self, id: u64, now: Instant) {
        for meter in &mut self.meters {
            meter.timing.take_if(|(timed, ..)| *timed == id);
        }
        self.connection.repeat(id, now);
    }

    pub fn ping(&mut self, epoch: u64, credit: &mut Credit, now: Instant) {
        let is_lost = self.ping_left.is_some_and(|left| now - left > LOST);
        if self.is_paused() || self.awaits_pong && !is_lost {
            return;
        }
        let is_first = !std::mem::replace(&mut self.awaits_pong, true);
        if is_first {
            self.pinged = now;
        }
        let is_free = is_first && self.answers(now) && !self.has_refused();
        if !is_free && credit.spend(Claim::LongShot, now).is_err() {
            // A datagram that it has left unanswered stands in for the ping.
            if is_first {
                self.ping_left = self.unanswered.filter(|_| self.connection.is_resting());
                self.awaits_pong = self.ping_left.is_some();
            }
            return;
        }
        self.unanswered.get_or_insert(now);
        if is_first {
            self.meters[0].time(PING_ID, Duration::ZERO, now);
            self.send(PING_ID, epoch, Request::Ping);
        } else if self.connection.may_have_lost(PING_ID).is_some() {
            self.repeat(PING_ID, now);
        } else {
            // The path has forgotten it, as it does any request after its deadline.
            self.send(PING_ID, epoch, Request::Ping);
        }
        self.ping_left = self.connection.may_have_lost(PING_ID);
    }

    pub fn send(&mut self, id: u64, epoch: u64, request: Request<'_>) {
        self.connection.send(&RequestFrame::new(id, epoch, request));
    }

    /// Notes any reply, even one that nobody waits for any more.
    pub fn replied(&mut self, id: u64, served: bool, now: Instant) {
        (self.heard, self.unanswered) = (now, None);
        if std::mem::take(&mut self.awaits_verdict) || !self.is_paused() {
            self.long_pause = None;
            self.pause = self.pause.map(|_| Pause::new(Duration::ZERO, now));
        }
        for index in 0..self.meters.len() {
            let meter = &mut self.meters[index];
            let timed = meter.timing.take_if(|(timed, ..)| *timed == id);
            if let Some((_, sent, held)) = timed.filter(|_| served) {
                let is_checked = index == Pace::Instant.meter() && id != PING_ID;
                let check = self.check * u32::from(is_checked);
                meter.record((now - sent).saturating_sub(check), held);
                match index == Pace::Instant.meter() {
                    // A pong is timed by itself, even while the meter is taken.
                    true if id == PING_ID => {}
                    true => self.timed(now - sent, now),
                    false => self.stalled_until = now,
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

    pub fn starved(&mut self, now: Instant) {
        self.starved_until = now + STARVED_FOR;
    }

    pub fn stated(&mut self, queue: Duration, now: Instant) {
        let queue = queue.min(MAX_QUEUE).max(self.queue(now) / 4);
        self.stated = (queue >= Duration::from_millis(1)).then_some((queue, now));
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        self.is_paused() || self.queue(now) >= BUSY
    }

    /// How much longer than usual an answer may take without anything being wrong.
    pub fn queue_patience(&self, now: Instant) -> Duration {
        4 * self.queue(now)
    }

    pub fn queue(&self, now: Instant) -> Duration {
        self.queue_fading(QUEUE_HALF_LIFE, now)
    }

    fn queue_fading(&self, half_life: Duration, now: Instant) -> Duration {
        self.stated.map_or(Duration::ZERO, |(queue, at)| {
            queue.mul_f32((-(now - at).div_duration_f32(half_life)).exp2())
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
    /// A request's id, when it was sent, and for how long its node may hold it on purpose.
    timing: Option<(u64, Instant, Duration)>,
    /// When the node last showed that it serves such requests.
    served: Option<Instant>,
    estimate: Option<(Duration, Duration)>,
}

impl Meter {
    fn time(&mut self, id: u64, held: Duration, now: Instant) {
        self.timing.take_if(|(_, sent, _)| now - *sent > 2 * LOST);
        self.timing.get_or_insert((id, now, held));
    }

    fn record(&mut self, mut wait: Duration, held: Duration) {
        // An unknown part of it was spent held, so it moves the estimate only as far as it must.
        if let Some((mean, _)) = self.estimate {
            wait = mean.clamp(wait.saturating_sub(held), wait);
        }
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

#[test]
fn renewals_that_wait_for_a_beat_do_not_delay_a_reads_hedge() {
    let (mut meter, ms) = (Meter::default(), Duration::from_millis);
    let mut mean_after = |round_trip| {
        for step in 0..200 {
            let held = RENEWAL_BEAT * (step * 7 % 10) / 10;
            meter.record(round_trip + held, RENEWAL_BEAT);
        }
        meter.estimate.unwrap().0
    };
    assert_eq!(mean_after(ms(2)), ms(2));
    assert!((ms(125)..=ms(140)).contains(&mean_after(ms(140))));
}
