//! Batches for a crowd. Its clients ask one request at a time, so alone each would wake the thread, each
//! that needs the registry would wake that too, and each write would be a block.
//!
//! Invariant: a beat comes whatever clock the process is shown, since the kernel counts down to it.

use std::{io, os::fd::OwnedFd, sync::Arc, time::UNIX_EPOCH};

use kedge_service::Lane;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::{io::unix::AsyncFd, sync::Notify};

use crate::framed::Answers;

/// With fewer sessions there is little to share, and nobody waits.
const CROWD: usize = 256;
/// With fewer only renewals wait, which no caller notices.
const THRONG: usize = 3000;

pub struct Beats {
    /// For a look at the socket.
    pub glance: Arc<Beat>,
    reads: Arc<Beat>,
    /// For writes and renewals. A block costs every server a sync, and a lease the registry a signature.
    slow: Arc<Beat>,
}

#[derive(Default)]
pub struct Beat {
    wanted: Notify,
    struck: Notify,
}

pub fn is_crowd(lane: &Lane) -> bool {
    lane.service.sessions() >= CROWD
}

impl Beats {
    pub fn start() -> io::Result<Self> {
        Ok(Self {
            glance: Beat::start(1)?,
            reads: Beat::start(4)?,
            slow: Beat::start(16)?,
        })
    }

    /// The one at which its requests for the registry should leave, if any.
    pub fn of(&self, answers: &Answers<'_>, lane: &Lane) -> Option<&Beat> {
        let (beat, fewest) = match (answers.has_read, answers.has_write) {
            (true, _) => (&self.reads, THRONG),
            (false, true) => (&self.slow, THRONG),
            (false, false) => (&self.slow, CROWD),
        };
        (!answers.pending.is_empty() && lane.service.sessions() >= fewest).then_some(beat)
    }
}

impl Beat {
    fn start(period_ms: i64) -> io::Result<Arc<Self>> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        #[expect(
            deprecated,
            reason = "an OwnedFd is sound here, and the replacement is unsafe"
        )]
        let timer = AsyncFd::new(timerfd_create(TimerfdClockId::Monotonic, flags)?)?;
        let beat = Arc::<Self>::default();
        tokio::spawn(beat.clone().keep(timer, period_ms * 1_000_000));
        Ok(beat)
    }

    pub async fn next(&self) {
        let struck = self.struck.notified();
        self.wanted.notify_one();
        struck.await;
    }

    /// By the wall clock, so that nodes whose clocks agree share the registry's rounds and blocks too.
    async fn keep(self: Arc<Self>, timer: AsyncFd<OwnedFd>, period_ns: i64) {
        loop {
            self.wanted.notified().await;
            let now = UNIX_EPOCH.elapsed().unwrap_or_default();
            let tv_nsec = period_ns - (now.as_nanos() % period_ns as u128) as i64;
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
