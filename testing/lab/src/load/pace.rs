//! Sleeps to the microsecond. Tokio's timers round up to milliseconds, which would show in every wait.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::unix::AsyncFd;

use crate::record::{self, Micros};

/// The schedule runs ahead of the clients' own tasks, so this often it goes to the back of their queue.
/// Otherwise a thread that is seconds behind with answers would still send on time, and blame the cluster.
const QUEUES_EVERY: Micros = 10_000;

pub struct Pacer {
    timer: AsyncFd<OwnedFd>,
    queued: Micros,
}

impl Pacer {
    #[expect(
        deprecated,
        reason = "an OwnedFd is sound here, and the replacement is unsafe"
    )]
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = AsyncFd::new(timerfd_create(TimerfdClockId::Realtime, flags)?)?;
        Ok(Self { timer, queued: 0 })
    }

    pub async fn sleep_until(&mut self, time: Micros) -> io::Result<()> {
        // All that fell due meanwhile goes at once, so the lag is no longer than that queue.
        if time >= self.queued + QUEUES_EVERY {
            tokio::spawn(async {}).await?;
            self.queued = record::now();
        }
        if record::now() >= time {
            // Lets requests that were started run, however far behind the schedule is.
            tokio::task::coop::consume_budget().await;
            return Ok(());
        }
        let alarm = Itimerspec {
            it_interval: Timespec::default(),
            it_value: Duration::from_micros(time)
                .try_into()
                .map_err(io::Error::other)?,
        };
        timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &alarm)?;
        while record::now() < time {
            self.timer.readable().await?.clear_ready();
        }
        Ok(())
    }
}
