//! Batches for a crowd. Its clients ask one request at a time, so alone each would wake the thread, each
//! that needs the registry would wake that too, and each write would be a block. They wait for a *beat* instead.
//!
//! Beats go by the wall clock. So nodes whose clocks agree share the registry's rounds and
//! blocks, and a thread wakes once for the beats that coincide.
//!
//! Invariant: a beat comes whatever clock the process is shown, since the kernel counts down to it.

use std::{
    io,
    os::fd::OwnedFd,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};

use kedge_core::{frames::datagram::CROWD, timing::RENEWAL_BEAT};
use kedge_service::{
    Lane,
    turns::{self, Step},
};
use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::{io::unix::AsyncFd, sync::Notify, time::Instant};

use crate::framed::Answers;

/// With fewer, and unless the thread is busy, only renewals wait, which no caller notices.
const THRONG: usize = 3000;

/// Renewals leave once in a *bar*, which begins with a beat of every kind.
const BAR: Duration = RENEWAL_BEAT;
/// Callers' datagrams a second from which a thread is busy. Renewals and pings don't count, so that a lone request
/// among idle clients keeps the short beats.
const BUSY_RATE: f32 = 2500.0;
/// From here a millisecond fills a batch, and a longer wait could overflow a small socket buffer.
const FULL_RATE: f32 = 32_000.0;
const COUNTED_OVER: Duration = Duration::from_millis(250);
/// About how long a busy thread works after a glance.
const GLANCE_WORK: Duration = Duration::from_micros(1500);

/// How many beats of each kind a bar has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Tempo {
    glances: u32,
    reads: u32,
    writes: u32,
}

impl Tempo {
    const QUIET: Self = Self {
        glances: 64,
        reads: 16,
        writes: 4,
    };
    /// Adds under 1 ms to a median derive, and under a tenth to a read or a write across regions. See
    /// journal/a-fleets-request.md.
    const BUSY: Self = Self {
        glances: 28,
        reads: 4,
        writes: 3,
    };
    const FULL: Self = Self {
        glances: Self::QUIET.glances,
        ..Self::BUSY
    };
}

pub struct Beats {
    /// For a look at the socket.
    pub glance: Arc<Beat>,
    reads: Arc<Beat>,
    /// A block costs every server a sync.
    writes: Arc<Beat>,
    /// A lease costs the registry a signature.
    renewals: Arc<Beat>,
    load: Mutex<Load>,
}

struct Load {
    since: Instant,
    datagrams: u32,
    tempo: Tempo,
}

pub struct Beat {
    in_a_bar: AtomicU32,
    glances_in_a_bar: AtomicU32,
    /// How much sooner it comes here.
    lead_us: AtomicU32,
    wanted: Notify,
    struck: Notify,
}

pub fn is_crowd(lane: &Lane) -> bool {
    lane.service.sessions() >= CROWD
}

impl Beats {
    pub fn start() -> io::Result<Self> {
        Ok(Self {
            glance: Beat::start(Tempo::QUIET.glances)?,
            reads: Beat::start(Tempo::QUIET.reads)?,
            writes: Beat::start(Tempo::QUIET.writes)?,
            renewals: Beat::start(1)?,
            load: Load::new(Instant::now()).into(),
        })
    }

    /// Counts a datagram, and returns the beat at which its requests for the registry should leave, if any.
    pub fn of(&self, answers: &Answers<'_>, lane: &Lane) -> Option<&Beat> {
        let (beat, fewest, is_callers) = match (answers.has_read, answers.has_write) {
            (true, _) => (&self.reads, THRONG, true),
            (false, true) => (&self.writes, THRONG, true),
            (false, false) => (&self.renewals, CROWD, answers.pending.is_empty()),
        };
        let is_busy = self.count(is_callers && answers.was_used) != Tempo::QUIET && is_crowd(lane);
        let mut lead = Duration::ZERO;
        if answers.has_write && !answers.has_read && kedge_core::switch(2) {
            lead = Some(lane.service.gate.distances.to_leader() / 2).filter(|it| *it > GLANCE_WORK).unwrap_or_default();
            beat.lead_us.store(lead.as_micros() as u32, Relaxed);
        }
        let waits = || match is_busy {
            // What the glance at this beat has read had come before it.
            true => !lead.is_zero() || beat.phase().0 >= GLANCE_WORK,
            false => lane.service.sessions() >= fewest,
        };
        if is_busy {
            turns::forgo_haste();
        }
        (!answers.pending.is_empty() && waits()).then_some(beat)
    }

    pub(super) fn count(&self, is_callers: bool) -> Tempo {
        let mut load = self.load.lock();
        if let Some(mut tempo) = load.count(is_callers, Step::current().began) {
            if tempo == Tempo::BUSY && kedge_core::switch(6) {
                tempo.glances = 14;
            }
            if tempo != Tempo::QUIET && kedge_core::switch(7) {
                tempo.reads = 7;
            }
            for (beat, in_a_bar) in [
                (&self.glance, tempo.glances),
                (&self.reads, if kedge_core::switch(3) && tempo != Tempo::QUIET { 14 } else { tempo.reads }),
                (&self.writes, tempo.writes),
            ] {
                beat.in_a_bar.store(in_a_bar, Relaxed);
                beat.glances_in_a_bar.store(tempo.glances, Relaxed);
            }
        }
        load.tempo
    }
}

impl Load {
    fn new(since: Instant) -> Self {
        Self {
            since,
            datagrams: 0,
            tempo: Tempo::QUIET,
        }
    }

    /// Returns the tempo whenever it has measured the rate again.
    fn count(&mut self, is_callers: bool, now: Instant) -> Option<Tempo> {
        self.datagrams += u32::from(is_callers);
        let passed = now.saturating_duration_since(self.since);
        // A clock that stands still must not overflow the count.
        if passed < COUNTED_OVER && self.datagrams < FULL_RATE as u32 {
            return None;
        }
        self.tempo = match self.datagrams as f32 / passed.as_secs_f32() {
            1500.0..BUSY_RATE if kedge_core::switch(1) => Tempo::BUSY,
            ..BUSY_RATE => Tempo::QUIET,
            BUSY_RATE..FULL_RATE => Tempo::BUSY,
            _ => Tempo::FULL,
        };
        (self.since, self.datagrams) = (now, 0);
        Some(self.tempo)
    }
}

impl Beat {
    pub fn of_busy_reads() -> io::Result<Arc<Self>> {
        Self::start(Tempo::BUSY.reads)
    }

    pub fn start(in_a_bar: u32) -> io::Result<Arc<Self>> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        #[expect(
            deprecated,
            reason = "an OwnedFd is sound here, and the replacement is unsafe"
        )]
        let timer = AsyncFd::new(timerfd_create(TimerfdClockId::Monotonic, flags)?)?;
        let beat = Arc::new(Self {
            in_a_bar: in_a_bar.into(),
            glances_in_a_bar: in_a_bar.into(),
            lead_us: AtomicU32::new(0),
            wanted: Notify::new(),
            struck: Notify::new(),
        });
        tokio::spawn(beat.clone().keep(timer));
        Ok(beat)
    }

    pub async fn next(&self) {
        let struck = self.struck.notified();
        self.wanted.notify_one();
        struck.await;
        // Or the first app to wake would send the round off without the rest.
        turns::forgo_haste();
    }

    fn phase(&self) -> (Duration, Duration) {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        phase(
            now + Duration::from_micros(self.lead_us.load(Relaxed).into()),
            self.in_a_bar.load(Relaxed),
            self.glances_in_a_bar.load(Relaxed),
        )
    }

    async fn keep(self: Arc<Self>, timer: AsyncFd<OwnedFd>) {
        loop {
            self.wanted.notified().await;
            let tv_nsec = self.phase().1.subsec_nanos().into();
            let alarm = Itimerspec {
                it_interval: Timespec::default(),
                it_value: Timespec { tv_sec: 0, tv_nsec },
            };
            // Setting it also clears its last expiry, so it is never read.
            timerfd_settime(&timer, TimerfdTimerFlags::empty(), &alarm)
                .expect("it is under a second");
            if let Ok(mut rung) = timer.readable().await {
                rung.clear_ready();
            }
            self.struck.notify_waiters();
        }
    }
}

/// The time since the last beat, and until the next. That is never zero, which would turn a timer off.
/// Each beat comes with a glance, so their gaps may differ by one of those.
fn phase(now: Duration, in_a_bar: u32, glances: u32) -> (Duration, Duration) {
    let (bar_ns, now_ns) = (BAR.as_nanos() as u64, now.as_nanos() as u64);
    let (beats, glances) = (u64::from(in_a_bar), u64::from(glances));
    let (glance_ns, now_ns) = (bar_ns.div_ceil(glances), now_ns % bar_ns);
    let last = now_ns / glance_ns * beats / glances;
    let time_ns = |beat: u64| (beat * glances).div_ceil(beats) * glance_ns;
    [now_ns - time_ns(last), time_ns(last + 1) - now_ns]
        .map(Duration::from_nanos)
        .into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a second at these rates.
    fn tempo_after(load: &mut Load, callers: u32, renewals: u32) -> Tempo {
        let (began, all) = (load.since, callers + renewals);
        for number in 1..=all {
            let is_callers = number * callers / all > (number - 1) * callers / all;
            load.count(is_callers, began + Duration::from_secs(1) * number / all);
        }
        load.tempo
    }

    #[test]
    fn beats_lengthen_only_while_callers_keep_the_thread_busy() {
        let mut load = Load::new(Instant::now());
        assert_eq!(tempo_after(&mut load, 1, 10_000), Tempo::QUIET);
        assert_eq!(tempo_after(&mut load, 5000, 1000), Tempo::BUSY);
        assert_eq!(tempo_after(&mut load, 50_000, 0), Tempo::FULL);
        let much_later = load.since + Duration::from_secs(10);
        assert_eq!(load.count(true, much_later), Some(Tempo::QUIET));
    }

    #[test]
    fn every_beat_comes_with_a_glance_and_with_the_bar_at_any_tempo() {
        let bar = Duration::from_secs(1_800_000_000);
        for Tempo {
            glances,
            reads,
            writes,
        } in [Tempo::QUIET, Tempo::BUSY, Tempo::FULL]
        {
            for in_a_bar in [glances, reads, writes] {
                let mut now = bar;
                for _ in 0..in_a_bar {
                    let gap = phase(now, in_a_bar, glances).1;
                    assert!(gap.abs_diff(BAR / in_a_bar) < BAR / glances);
                    now += gap;
                    assert!(phase(now, glances, glances).0 < Duration::from_micros(1));
                }
                assert!(now > bar && phase(now, 1, 1).0 < Duration::from_micros(1));
            }
        }
    }
}
