//! How a node sets the pace of its sessions.
//!
//! A packet has cost the node's machine most of its price before the node can drop it, so past capacity
//! only clients that send less can help. A node that is behind adds a *pause* to its answers. The client
//! gathers its requests until the pause is over, and sends them in one datagram. A node that finds room
//! sooner *calls back* the sessions that wait, and those whose datagrams it may have lost. Both are a
//! [`Reply::Wait`](crate::frames::Reply::Wait).
//!
//! Times are on any one clock.

use std::time::Duration;

use super::sieve::Sieve;

/// A client takes a longer pause for this one. It then still renews its lease before that lapses.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(6);
/// How often a node that owes calls looks for room.
pub const TICK: Duration = Duration::from_millis(10);
/// Between two passes through all sessions, which bounds the time that passes take.
pub const BETWEEN_PASSES: Duration = Duration::from_millis(100);
/// A shorter pause would gather nothing.
const LEAST_PAUSE: Duration = Duration::from_millis(10);
/// The fastest that the end of the pause moves, as a multiple of real time.
const MOST_GROWTH: f32 = 4.0;
/// Calls in one tick.
const CALLS: (f32, f32) = (2.0, 1024.0);

/// One for each node.
#[derive(Default)]
pub struct Pacer {
    /// When a pause that began now would end.
    booked: Duration,
    /// When a datagram was last late.
    behind_at: Duration,
    /// When the node may last have lost a datagram without reading it.
    deaf_at: Option<Duration>,
    /// Whether datagrams queued at the last look, and at any since the last tick.
    is_full: bool,
    was_full: bool,
    calls: f32,
}

/// What a node remembers of one session, to know whether it owes it a call.
#[derive(Clone, Copy, Default)]
pub struct Place {
    told_at: Duration,
    waits_until: Duration,
}

impl Pacer {
    /// `aim` is the [sieve's](Sieve::aim). Pauses begin at half of it, so that the sieve
    /// closes only on clients that don't keep them.
    pub fn is_late(waited: Duration, aim: Duration) -> bool {
        waited >= aim / 2
    }

    /// For the answer to a datagram that [is late](Self::is_late). Pauses lengthen for as long as datagrams
    /// are late, the faster the later they are, and shorten with time.
    pub fn pause(&mut self, now: Duration, waited: Duration, aim: Duration) -> Option<Duration> {
        let since = now.saturating_sub(std::mem::replace(&mut self.behind_at, now));
        let growth = waited.div_duration_f32(aim / 2).min(MOST_GROWTH);
        let added = since.min(aim).mul_f32(growth);
        self.booked = (self.booked.max(now) + added).min(now + LONGEST_PAUSE);
        Some(self.booked - now).filter(|pause| *pause >= LEAST_PAUSE)
    }

    /// How long a pause would be now.
    pub fn line(&self, now: Duration) -> Duration {
        self.booked.saturating_sub(now)
    }

    /// After each look for datagrams, with how long they were in the kernel. Returns whether some may have been lost.
    pub fn note(&mut self, now: Duration, waited: Duration, sieve: &Sieve) -> bool {
        self.is_full = waited >= sieve.aim() / 4 || !sieve.is_open();
        self.was_full |= self.is_full;
        // The aim is at most a third of what the kernel's buffer holds.
        let may_have_lost = waited >= 3 * sieve.aim() || !sieve.is_open();
        if may_have_lost {
            self.owe_all(now);
        }
        may_have_lost
    }

    /// The node can't tell who has asked in vain, so each session that it has not answered since gets a call.
    pub fn owe_all(&mut self, now: Duration) {
        self.deaf_at = Some(now);
    }

    pub fn owes(&self, place: Place, now: Duration) -> bool {
        place.waits_until > now + TICK || self.deaf_at >= Some(place.told_at)
    }

    /// How many sessions it may call in this [`TICK`]. There is no telling how much room an empty queue
    /// means, so the number grows until one forms.
    pub fn tick(&mut self) -> usize {
        if std::mem::replace(&mut self.was_full, self.is_full) {
            self.calls /= 2.0;
            return 0;
        }
        self.calls = (self.calls * 1.5).clamp(CALLS.0, CALLS.1);
        self.calls as usize
    }

    /// After a pass that has called every session that waited.
    pub fn pass_ended(&mut self, now: Duration) {
        (self.booked, self.calls) = (now + self.line(now) / 2, 0.0);
    }
}

impl Place {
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
