//! A process that its host lets run only part of the time, and the lag that its driver would measure.

use std::time::Duration;

use kedge_core::lag::{LagMeter, PROBE_PERIOD};

#[derive(Default)]
pub(crate) struct Cpu {
    /// It runs for the first time in every period of the second.
    pub throttle: Option<(Duration, Duration)>,
    meter: LagMeter,
    probe_at: Option<Duration>,
    probes: u32,
}

impl Cpu {
    /// How long from `at` until it runs.
    pub fn wait(&self, at: Duration) -> Duration {
        self.throttle.map_or(Duration::ZERO, |(slice, period)| {
            let phase = Duration::from_nanos((at.as_nanos() % period.as_nanos()) as u64);
            (period - phase) * u32::from(phase >= slice)
        })
    }

    /// Makes up the probes since the last call, so that they need no events. `sync` is the disk's mean.
    pub fn lag(&mut self, sync: Duration, now: Duration) -> Duration {
        let mut due = self.probe_at.unwrap_or(now);
        while due <= now {
            let woken = due + self.wait(due);
            self.meter.on_sync_began(woken);
            self.meter
                .on_sync_ended(woken + sync + self.wait(woken + sync));
            self.meter.on_wake(woken - due, woken);
            self.probes = (self.probes + 37) % 100;
            due = woken + PROBE_PERIOD * (50 + self.probes) / 100;
        }
        self.probe_at = Some(due);
        self.meter.lag()
    }
}
