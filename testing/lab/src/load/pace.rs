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

pub struct Pacer(AsyncFd<OwnedFd>);

impl Pacer {
    #[expect(
        deprecated,
        reason = "an OwnedFd is sound here, and the replacement is unsafe"
    )]
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        Ok(Self(AsyncFd::new(timerfd_create(
            TimerfdClockId::Realtime,
            flags,
        )?)?))
    }

    pub async fn sleep_until(&self, time: Micros) -> io::Result<()> {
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
        timerfd_settime(&self.0, TimerfdTimerFlags::ABSTIME, &alarm)?;
        while record::now() < time {
            self.0.readable().await?.clear_ready();
        }
        Ok(())
    }
}
