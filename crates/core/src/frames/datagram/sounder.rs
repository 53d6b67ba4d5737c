//! How a node learns of a queue in its machine's network, where no packet is dated and no loss is counted.
//!
//! A client sends every [token](super::Message::Token) straight back. So the node sends a few of the sessions that it
//! hears their token again, as a *sounding*. If most come back late, or many not at all, the network is *jammed*. That
//! stands for a wait, to which the [pacer](super::pacer) responds as it does to one for the node's own thread.
//!
//! Times are on any one clock.

use std::{collections::VecDeque, time::Duration};

use super::{CROWD, SessionId, sieve::QUEUE};

/// The least time, and the fewest datagrams, between two soundings. A jam halves the latter.
const APART: (Duration, usize) = (Duration::from_millis(4), 32);
/// Covers those that are on their way, and those that count.
const KEPT: usize = 192;
/// Without a jam, and in one: a deep queue passes datagrams in waves, and is no shorter between them.
const KEPT_FOR: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));
const JUDGED_EVERY: Duration = Duration::from_millis(20);
/// A queue holds up all, while at any time a few clients are slow themselves.
const LATE: Sign = Sign {
    after: QUEUE,
    among: 24,
    aim: 0.4,
    jams: 0.7,
};
/// A queue that is too short to make any late shows only so. The servers' own links bear little loss.
const LOST: Sign = Sign {
    after: Duration::from_millis(200),
    among: 64,
    aim: 0.05,
    jams: 0.25,
};
/// A delay that the last so many have all had is a queue that *stands*. That is the quickest sign, and the least sure.
#[allow(unused)]
const STANDING_AMONG: usize = 3;
/// So it only keeps clients from hedging, and in a jam also stops calls.
const MOST_STANDING: (Duration, Duration) = (Duration::from_millis(8), Duration::from_millis(16));
/// A jam comes and goes while pauses are at their level, so it is remembered for this long.
const REMEMBERED: Duration = Duration::from_secs(2);
const COUNTED_OVER: Duration = Duration::from_secs(1);
/// A full network passes as much as ever. If the datagrams fall to this part and the jam stands, then the way
/// has got longer or lossy, and pauses only do harm.
const FALL: f32 = 1.0 / 3.0;
/// Such a jam is excused for this many times as long as it has stood, or until so many more are lost.
const EXCUSE: (u32, f32) = (4, 0.25);
/// With this share lost, clients dial, which can displace their datagrams. That ends within this time.
const DISPLACED: (f32, Duration) = (0.6, Duration::from_secs(60));

/// One for each node.
#[derive(Default)]
pub struct Sounder {
    /// Newest first.
    soundings: VecDeque<Sounding>,
    /// Datagrams since the last.
    unsounded: usize,
    judged_at: Duration,
    /// The worse sign, as a multiple of its aim.
    pressure: f32,
    standing: Duration,
    mean: Duration,
    floors: (Duration, [Duration; 2]),
    jam: Option<Jam>,
}

/// What a node remembers of the way to one session's client.
#[derive(Clone, Copy, Default)]
pub struct Way {
    token_left: Option<Duration>,
    shortest: Option<Duration>,
}

struct Sounding {
    session: SessionId,
    app: u64,
    left: Duration,
    /// By its session's shortest round trip.
    due: Duration,
    back: Option<Duration>,
}

/// Soundings that are not back so long `after` they were due, as a share `among` the last so many.
struct Sign {
    after: Duration,
    among: usize,
    /// In a jam, pauses lengthen above this.
    aim: f32,
    jams: f32,
}

struct Jam {
    /// Since when the pressure has been over the aim without a break, and when it last was.
    stood: (Duration, Duration),
    /// Datagrams, and since when.
    count: (usize, Duration),
    /// The most in a second, since that break.
    most: f32,
    best: f32,
    is_sure: bool,
    /// Whether the last count was far below that.
    has_fallen: bool,
    /// Until when, and up to what share lost.
    excuse: Option<(Duration, f32)>,
}

impl Sounder {
    /// After each look for datagrams: it has found so many, and all that had come before `horizon` have been read.
    pub fn note(&mut self, datagrams: usize, horizon: Duration) {
        self.unsounded += datagrams;
        self.jam.iter_mut().for_each(|it| it.count.0 += datagrams);
        if horizon >= self.judged_at + JUDGED_EVERY.min(crate::knob_ms!("JUDGE", 20)) {
            self.judge(horizon);
        }
    }

    /// At a node with so many sessions. One that `is_behind` has little time for them, and asks for pauses anyway.
    pub(super) fn is_due(&self, sessions: usize, is_behind: bool, now: Duration) -> bool {
        let last = self.soundings.front().map_or(Duration::ZERO, |it| it.left);
        let periods = now.saturating_sub(last).div_duration_f32(APART.0) as usize;
        let is_wanted = match self.jam.is_some() || self.pressure >= 1.0 {
            // A jam's start and its end must be seen soon, so time makes up for datagrams.
            true => self.unsounded + periods / 2 >= APART.1 / 2,
            false if is_behind => self.unsounded >= 4 * APART.1,
            false if crate::on!("QUICK") && self.standing >= crate::knob_ms!("QUICK", 0) => self.unsounded >= APART.1 / 2,
            false => self.unsounded >= APART.1,
        };
        is_wanted && periods > 0 && (sessions >= CROWD || self.jam.is_some())
    }

    /// A way that was first timed in a queue would hide that queue.
    pub fn can_use(&self, way: Way) -> bool {
        way.shortest.is_some() || self.wait() < QUEUE / 2 && self.standing < QUEUE / 2
    }

    /// The session's token is leaving. `app` is any number that tells its app from others.
    pub fn sound(&mut self, session: SessionId, app: u64, way: &mut Way, now: Duration) {
        // An echo names no token, so it is taken for the oldest's.
        way.token_left.get_or_insert(now);
        if let Some(shortest) = way.shortest {
            self.unsounded = 0;
            self.soundings.truncate(KEPT - 1);
            self.soundings.push_front(Sounding {
                session,
                app,
                left: now,
                due: now + shortest,
                back: None,
            });
        }
    }

    /// The session's token has come back.
    pub fn echoed(&mut self, session: SessionId, way: &mut Way, arrived: Duration) {
        let Some(took) = way.token_left.take().map(|at| arrived.saturating_sub(at)) else {
            return;
        };
        if self.can_use(*way) {
            way.shortest = Some(way.shortest.map_or(took, |it| it.min(took)));
        }
        for sounding in (self.soundings.iter_mut()).filter(|it| it.session == session) {
            sounding.back.get_or_insert(arrived);
        }
    }

    /// The wait for its thread that would call for the same response as its network does.
    pub fn wait(&self) -> Duration {
        match self.is_jammed() {
            true => {
                let wait = (QUEUE / 2).mul_f32(self.pressure).min(2 * QUEUE);
                wait.max(self.standing.min(MOST_STANDING.1))
            }
            false => self.standing.min(MOST_STANDING.0),
        }
    }

    pub fn standing(&self) -> Duration {
        self.standing.saturating_sub(self.floors.1[0].min(self.floors.1[1])).max(self.mean)
    }

    pub(super) fn capacity(&self, now: Duration) -> Option<f32> {
        let jam = self.jam.as_ref()?;
        Some(jam.best.max(jam.count.0 as f32 / now.saturating_sub(jam.count.1).max(QUEUE).as_secs_f32()).max(1.0)).filter(|_| jam.best > 0.0 || now > jam.count.1 + 3 * QUEUE)
    }

    pub(super) fn is_jammed(&self) -> bool {
        matches!(self.jam, Some(Jam { excuse: None, is_sure: true, .. })) && !crate::on!("NOJAM")
    }

    fn judge(&mut self, now: Duration) {
        let passed = now - std::mem::replace(&mut self.judged_at, now);
        let kept = (-passed.div_duration_f32(crate::knob_ms!("TAU", 1500))).exp();
        let present = self.standing.saturating_sub(self.floors.1[0].min(self.floors.1[1]));
        self.mean = self.mean.mul_f32(kept) + present.min(crate::knob_ms!("CLIP", 80)).mul_f32(1.0 - kept);
        let kept_for = self.jam.as_ref().map_or(KEPT_FOR.0, |_| KEPT_FOR.1);
        self.soundings.retain(|it| now < it.due + kept_for);
        let (late, lost) = (self.share(&LATE, now), self.share(&LOST, now));
        self.pressure = (late / LATE.aim).max(lost / LOST.aim);
        let delays = (self.soundings.iter()).filter_map(|it| Some((it.back?.saturating_sub(it.due), it.app)));
        let first = delays.clone().next().map(|it| it.1);
        let alike = delays.clone().take_while(|it| Some(it.1) == first).count();
        let among = crate::knob!("N", 4) as usize;
        let among = if alike >= 4 * among { among } else { among.max(alike + 1) };
        let mut delays = Vec::from_iter(delays.take(among).map(|it| it.0));
        delays.sort_unstable();
        self.standing = delays.get(crate::knob!("NTH", 1) as usize).copied().unwrap_or_default();
        let last_back = self.soundings.iter().filter(|it| it.back.is_some()).map(|it| it.due).max();
        let mut missing = Vec::from_iter(self.soundings.iter().map(|it| it.due).filter(|&it| Some(it) > last_back));
        missing.sort_unstable();
        if let Some(due) = missing.get(crate::knob!("MISS", 2) as usize) {
            self.standing = self.standing.max(now.saturating_sub(*due));
        }
        let (since, [_, newer]) = &mut self.floors;
        *newer = self.standing.min(*newer);
        if now >= *since + crate::knob_ms!("FLOOR", 10000) {
            self.floors = (now, [*newer, self.standing]);
        }
        if self.soundings.len() >= LATE.among && (late >= LATE.jams || lost >= LOST.jams) {
            self.jam.get_or_insert(Jam::new(now));
        }
        match &mut self.jam {
            Some(jam) if self.pressure >= 1.0 => jam.stands(lost, now),
            Some(jam) if now < jam.stood.1 + REMEMBERED => jam.eases(now),
            _ => self.jam = None,
        }
    }

    /// No one app decides it, unless it makes nearly all the load. The others then get no pauses anyway.
    fn share(&self, sign: &Sign, now: Duration) -> f32 {
        let judged = (self.soundings.iter()).filter(|it| it.due + sign.after < now);
        let newest = judged.clone().next().map_or(now, |it| it.left);
        let (fewest, span) = (sign.among / 4, 2 * APART.0 * sign.among as u32);
        let recent = judged.clone().take_while(|it| it.left + span > newest);
        let count = recent.count().clamp(fewest, sign.among);
        let is_bad = |it: &Sounding| it.back.is_none_or(|at| at > it.due + sign.after);
        let mut verdicts = Vec::from_iter(judged.take(count).map(|it| (it.app, is_bad(it))));
        verdicts.sort_unstable();
        let tally = |of: &[(u64, bool)]| (of.iter().filter(|it| it.1).count(), of.len());
        let (bad, all) = tally(&verdicts);
        let worst = verdicts.chunk_by(|a, b| a.0 == b.0).map(tally).max();
        let worst = worst.filter(|it| 4 * it.1 <= 3 * all).unwrap_or_default();
        (bad - worst.0) as f32 / (all - worst.1).max(fewest) as f32
    }
}

impl Way {
    /// Its client has a new address.
    pub fn moved(&mut self) {
        self.shortest = None;
    }
}

impl Jam {
    fn new(now: Duration) -> Self {
        Self {
            stood: (now, now),
            count: (0, now),
            most: 0.0,
            best: 0.0,
            is_sure: false,
            has_fallen: false,
            excuse: None,
        }
    }

    fn stands(&mut self, lost: f32, now: Duration) {
        self.stood.1 = now;
        self.is_sure |= now >= self.stood.0 + crate::knob_ms!("GRACE", 2500);
        (self.excuse).take_if(|(until, most_lost)| now >= *until || lost > *most_lost);
        let (count, since) = self.count;
        if now < since + COUNTED_OVER {
            return;
        }
        let (rate, stood) = (
            count as f32 / (now - since).as_secs_f32(),
            now - self.stood.0,
        );
        (self.count, self.most) = ((0, now), self.most.max(rate));
        self.best = self.best.max(rate);
        let has_fallen = rate < FALL * self.most && (lost < DISPLACED.0 || stood > DISPLACED.1);
        // One count may be that of a queue's last moments.
        if std::mem::replace(&mut self.has_fallen, has_fallen) && has_fallen {
            (self.excuse).get_or_insert((now + EXCUSE.0 * stood, lost + EXCUSE.1));
        }
    }

    fn eases(&mut self, now: Duration) {
        *self = Self {
            stood: (now, self.stood.1),
            best: self.best,
            is_sure: self.is_sure,
            ..Self::new(now)
        };
    }
}

#[cfg(test)]
mod tests;
