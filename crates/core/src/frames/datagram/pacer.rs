//! How a node sets the pace of its sessions.
//!
//! A packet has cost the node's machine most of its price before the node can drop it, so past capacity
//! only clients that send less can help. A node that is behind adds a *pause* to its answers. The client
//! gathers its requests until the pause is over, and sends them in one datagram. A node that finds room
//! sooner *calls back* the sessions that wait, and those whose datagrams it may have lost. Both are a
//! [`Reply::Wait`].
//!
//! Times are on any one clock.

use std::time::Duration;

use super::{
    sieve::{QUEUE, Sieve},
    sounder::Sounder,
};
use crate::{frames::{self, Reply, ReplyFrame}, lease::LEASE_RENEWAL};

/// A client's three nodes then give it just the turns that keep its lease. Beyond that, only the sieve helps.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(20);
/// How often a node that owes calls looks for room.
pub const TICK: Duration = Duration::from_millis(10);
/// Between two passes through all sessions, which bounds the time that passes take.
pub const BETWEEN_PASSES: Duration = Duration::from_millis(100);
/// How often a node looks whether it has been stopped, or out of service. A shorter outage has slowed no client down.
pub const PULSE: Duration = Duration::from_millis(250);
/// After so long a loss of the registry, each client has had its keys all along, and has time left to renew its lease.
pub const BEARABLE: Duration = LEASE_RENEWAL.checked_div(2).unwrap().saturating_mul(3);
/// A shorter pause would gather nothing.
const LEAST_PAUSE: Duration = Duration::from_millis(10);
/// No burst brings a pause of this length.
const LONG_PAUSE: Duration = Duration::from_secs(1);
/// The fastest that the end of the pause moves, as a multiple of real time.
const MOST_GROWTH: f32 = 4.0;
/// The least and the most in a tick with room.
const CALLS: (f32, f32) = (2.0, 1024.0);
/// The calls after an outage come on top of the usual load, and a queue in the network is slow to show. So they take
/// this long, unless that leaves fewer than so many in a tick.
const AFTER_AN_OUTAGE: (Duration, f32) = (Duration::from_secs(1), 8.0);

/// A client probes one of its three nodes at a time, so at this much for each session a silent fleet takes about
/// a sixth of what a thread can answer.
const SPACING_EACH: Duration = Duration::from_micros(200);

/// A node that is swamped or stalled can ask for no pause. So it says beforehand how far apart each client's
/// probes must be, for those of one thread's `crowd` to leave it time to answer.
pub fn spacing(crowd: usize) -> Reply<'static> {
    let spacing = SPACING_EACH.saturating_mul(crowd as u32);
    let ms = spacing.min(LONGEST_PAUSE).as_millis() as u16;
    Reply::Spacing { ms }
}

/// Asks for this pause. None at all is a call back.
pub fn wait_frame(pause: Duration) -> Vec<u8> {
    let (mut frame, ms) = (Vec::new(), pause.as_millis() as u16);
    let reply = Reply::Wait { ms };
    frames::encode(&ReplyFrame { id: 0, reply }, &mut frame);
    frame
}

/// One for each node.
#[derive(Default)]
pub struct Pacer {
    pub sounder: Sounder,
    sessions: usize,
    /// When a pause that began now would end.
    booked: Duration,
    /// When a datagram was last late.
    behind_at: Duration,
    /// When the node may last have lost a datagram without reading it.
    deaf_at: Option<Duration>,
    /// Whether datagrams queued at the last look, and at any since the last tick.
    is_full: bool,
    was_full: bool,
    /// In a tick.
    calls: f32,
    unspent: f32,
    /// In this pass, if that is fewer than usual.
    most_calls: Option<f32>,
    /// For so long that clients have fallen quiet and are dialling, and no pass has ended since.
    was_silent: bool,
    /// In this pass.
    has_passed_over: bool,
}

/// What a node remembers of one session, to know whether it owes it a call.
#[derive(Clone, Copy, Default)]
pub struct Place {
    told_at: Duration,
    waits_until: Duration,
    /// The waits of its last two datagrams that were not in the queue together, and when the last was answered.
    waits: ([Duration; 2], Duration),
}

/// How a datagram found its node.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub waited: Duration,
    own: Duration,
    aim: Duration,
    share: f32,
    was_stalled: bool,
}

impl Arrival {
    /// It has `waited` in the node, and the `network`'s wait is [the sounder's](Sounder::wait).
    pub fn new(waited: Duration, network: Duration, sieve: &Sieve) -> Self {
        let (aim, share) = (sieve.aim(), sieve.share());
        Self {
            own: waited,
            waited: waited.max(network.mul_f32(aim.div_duration_f32(QUEUE))),
            aim,
            share,
            was_stalled: sieve.was_stalled_for(waited) && sieve.is_open(),
        }
    }

    /// Pauses begin at half of the [sieve's](Sieve) aim, so that it closes only on clients that don't keep them.
    pub fn is_late(self) -> bool {
        self.waited >= self.aim / 2 && !self.was_stalled
    }
}

impl Pacer {
    /// For the answer to a datagram that [is late](Arrival::is_late). Pauses lengthen for as long as datagrams
    /// are late, the faster the later they are, and shorten with time.
    pub fn pause(&mut self, now: Duration, arrival: Arrival) -> Option<Duration> {
        let Arrival {
            waited, aim, share, ..
        } = arrival;
        let since = now.saturating_sub(std::mem::replace(&mut self.behind_at, now));
        let growth = waited.div_duration_f32(aim / 2).min(MOST_GROWTH);
        let growth = growth.min(crate::knob!("NG", 4)).max(arrival.own.div_duration_f32(aim / 2).min(MOST_GROWTH));
        let added = since.min(aim).mul_f32(growth);
        self.booked = (self.booked.max(now) + added).min(now + LONGEST_PAUSE);
        if let Some(rate) = self.sounder.capacity(now).filter(|_| crate::on!("CAP")) {
            let round = Duration::from_secs_f32(self.sessions as f32 / rate);
            self.booked = self.booked.min(now + round.mul_f32(crate::knob!("CAP", 0)));
        }
        // Those that the sieve keeps out can't be told, so those that it lets in make room for them.
        let pause = (self.line(now).div_f32(share) + self.sounder.standing().saturating_sub(QUEUE).mul_f32(crate::knob!("PG", 0))).min(LONGEST_PAUSE);
        Some(pause).filter(|pause| *pause >= LEAST_PAUSE)
    }

    pub fn wants_sounding(&mut self, sessions: usize, now: Duration) -> bool {
        self.sessions = sessions;
        (self.sounder).is_due(sessions, now < self.behind_at + QUEUE, now)
    }

    /// How long a pause would be now.
    pub fn line(&self, now: Duration) -> Duration {
        self.booked.saturating_sub(now)
    }

    /// As opposed to clearing a burst, or the backlog of a stall.
    pub fn is_past_capacity(&self, now: Duration) -> bool {
        self.line(now) >= LONG_PAUSE
    }

    /// How long datagrams wait, or would if no client kept a pause or waited for its call.
    pub fn backlog(&self, now: Duration, sieve: &Sieve) -> Duration {
        let is_awaited = self.is_past_capacity(now) || self.was_silent;
        let is_jammed = self.sounder.wait() >= QUEUE / 2;
        sieve
            .backlog()
            .max(QUEUE * (is_awaited || is_jammed).into())
    }

    /// After each look for datagrams, with how long they were in the kernel. Returns whether some may have been lost.
    pub fn note(&mut self, now: Duration, waited: Duration, sieve: &Sieve) -> bool {
        self.is_full =
            waited >= sieve.aim() / 4 || !sieve.is_open() || self.sounder.wait() >= QUEUE / 4;
        self.was_full |= self.is_full;
        // The aim is at most a third of what the kernel's buffer holds.
        let may_have_lost = waited >= 3 * sieve.aim() || !sieve.is_open();
        if may_have_lost {
            self.lost(now, waited);
        }
        may_have_lost
    }

    /// Each [`PULSE`], with the time since the last. Returns as [`Self::note`] does: when a whole machine stops,
    /// datagrams are lost before its kernel dates them.
    pub fn pulse(&mut self, now: Duration, passed: Duration) -> bool {
        let was_stopped = passed >= 2 * PULSE;
        if was_stopped {
            self.lost(now, passed);
        }
        was_stopped
    }

    fn lost(&mut self, now: Duration, silence: Duration) {
        self.was_silent |= silence >= LONG_PAUSE;
        (self.deaf_at, self.most_calls) = (Some(now), None);
    }

    /// The node can't tell who has asked in vain, so each of its sessions that it has not answered since gets a call.
    pub fn serves_again(&mut self, sessions: usize, now: Duration) {
        let calls = sessions as f32 * TICK.div_duration_f32(AFTER_AN_OUTAGE.0);
        (self.deaf_at, self.most_calls) = (Some(now), Some(calls.max(AFTER_AN_OUTAGE.1)));
    }

    pub fn owes(&self, place: Place, now: Duration) -> bool {
        place.waits(now) || self.deaf_at >= Some(place.told_at)
    }

    /// How many sessions it may call in this [`TICK`]. There is no telling how much room an empty queue
    /// means, so the number grows until one forms.
    pub fn tick(&mut self, now: Duration) -> usize {
        // After a long pause a client answers a call with its next request, so a queue is slower to show.
        let growth = match self.is_past_capacity(now) {
            // One in its network shows later still.
            true if self.sounder.is_jammed() => 1.03,
            true => 1.07,
            false => 1.5,
        };
        if std::mem::replace(&mut self.was_full, self.is_full) {
            self.calls /= growth * growth;
            return 0;
        }
        self.calls = (self.calls * growth).clamp(CALLS.0, self.most_calls.unwrap_or(CALLS.1));
        self.unspent = self.unspent.fract() + self.calls;
        self.unspent as usize
    }

    /// For a session that is not called, since its own app has a queue. The reader sees no such queue.
    pub fn pass_over(&mut self) {
        (self.has_passed_over, self.calls) = (true, 0.0);
    }

    /// If it has called every session that waited, their pauses were too long.
    pub fn pass_ended(&mut self, now: Duration) {
        (self.calls, self.most_calls, self.was_silent) = (0.0, None, false);
        if !std::mem::take(&mut self.has_passed_over) {
            self.booked = now + self.line(now) / 2;
        }
    }
}

impl Place {
    /// The queue to state in the answer to a datagram: only what *stands*. One long wait is likelier a hiccup that is over.
    pub fn queue(&mut self, now: Duration, arrival: Arrival, sounder: &Sounder) -> Duration {
        if crate::on!("RAW") { return arrival.waited.max(sounder.standing()); }
        let ([_, last], answered) = self.waits;
        if now >= answered + arrival.waited {
            self.waits = ([last, arrival.waited], now);
        }
        self.waits.0[0].min(arrival.waited).max(sounder.standing())
    }

    pub fn waits(self, now: Duration) -> bool {
        self.waits_until > now + crate::knob_ms!("NOCALL", 10)
    }

    /// The session was answered or called, and told this pause.
    pub fn told(&mut self, now: Duration, pause: Duration) {
        (self.told_at, self.waits_until) = (now, now + pause);
    }

    /// It was answered with no word of a pause, so one that it is keeping goes on.
    pub fn answered(&mut self, now: Duration) {
        self.told_at = now;
    }

    /// Its datagram was dropped.
    pub fn dropped(&mut self, now: Duration) {
        self.waits_until = now + LONGEST_PAUSE;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Its reader has kept up for a second.
    fn sieve() -> Sieve {
        let mut sieve = Sieve::new((1, 1));
        for ms in 0..=1000 {
            sieve.note(MS * ms, Duration::ZERO, QUEUE);
        }
        sieve
    }

    #[test]
    fn pauses_grow_while_a_queue_stands_and_not_for_what_a_stall_left() {
        let (mut pacer, mut sieve) = (Pacer::default(), sieve());
        let late = Arrival::new(QUEUE, Duration::ZERO, &sieve);
        assert!(late.is_late() && !Arrival::new(QUEUE / 4, Duration::ZERO, &sieve).is_late());
        let pauses = Vec::from_iter((1000..3000).filter_map(|ms| pacer.pause(MS * ms, late)));
        assert!(pauses[10] < MS * 100 && pauses[1999] > MS * 2000);
        assert!(pacer.is_past_capacity(MS * 3000) && !pacer.is_past_capacity(MS * 5000));

        sieve.note(MS * 4000, MS * 2900, QUEUE);
        assert!(!Arrival::new(MS * 2900, Duration::ZERO, &sieve).is_late());
    }

    #[test]
    fn a_queue_in_one_apps_line_neither_shortens_pauses_nor_saves_up_calls() {
        let (mut pacer, now) = (Pacer::default(), MS * 3000);
        let late = Arrival::new(QUEUE, Duration::ZERO, &sieve());
        (1000..3000).for_each(|ms| _ = pacer.pause(MS * ms, late));
        let line = pacer.line(now);
        assert!((0..50).map(|_| pacer.tick(now)).max() > Some(20));
        pacer.pass_over();
        assert_eq!(pacer.tick(now), 2);
        pacer.pass_ended(now);
        assert_eq!(pacer.line(now), line);
        pacer.pass_ended(now);
        assert_eq!(pacer.line(now), line / 2);
    }

    #[test]
    fn a_machine_that_was_stopped_calls_its_sessions_before_it_has_time_for_dials() {
        let (mut pacer, sieve, place) = (Pacer::default(), sieve(), Place::default());
        assert!(!pacer.pulse(MS * 1000, PULSE) && !pacer.owes(place, MS * 1000));
        assert!(pacer.pulse(MS * 4000, MS * 3000) && pacer.owes(place, MS * 4000));
        assert_eq!(pacer.backlog(MS * 4000, &sieve), QUEUE);
        pacer.pass_ended(MS * 4200);
        assert_eq!(pacer.backlog(MS * 4200, &sieve), Duration::ZERO);
    }

    #[test]
    fn the_calls_after_an_outage_take_about_a_second() {
        let mut pacer = Pacer::default();
        pacer.serves_again(5000, MS);
        assert!(pacer.owes(Place::default(), MS));
        let calls: usize = (0..100).map(|_| pacer.tick(MS)).sum();
        assert!((4500..=5000).contains(&calls), "{calls}");
    }

    #[test]
    fn after_a_loss_each_session_is_owed_one_call_which_waits_for_room() {
        let (mut pacer, sieve, mut place) = (Pacer::default(), sieve(), Place::default());
        place.answered(MS);
        assert!(!pacer.owes(place, MS * 2));
        assert!(pacer.note(MS * 3000, MS * 2000, &sieve));
        assert!(pacer.owes(place, MS * 3001));
        assert_eq!([(); 3].map(|()| pacer.tick(MS * 3010)), [0; 3]);

        pacer.note(MS * 3020, Duration::ZERO, &sieve);
        assert_eq!([(); 3].map(|()| pacer.tick(MS * 3030)), [0, 2, 3]);
        place.told(MS * 3030, Duration::ZERO);
        assert!(!pacer.owes(place, MS * 3040));
    }
}
