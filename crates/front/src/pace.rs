//! Sharing a saturated thread between apps.
//!
//! A thread's run queue is first come, first served, so one app's storm would delay all. When the
//! queue grows, apps that use more than an equal part are made to wait outside it, just long enough
//! to keep it short. That wastes nothing, whereas refusing a small request costs as much as
//! answering it. Only when waiting is not enough is a part of their work refused.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const PROBE: Duration = Duration::from_millis(20);
const IDLE_PROBE: Duration = Duration::from_millis(200);
/// Microseconds of recent work under which the thread is too idle to need frequent probes.
const IDLE_WORK: u64 = 4_000;
/// A run queue this long keeps the thread busy, and leaves modest apps on time.
const TARGET_LAG_US: u64 = 10_000;
/// Leaves a derive time for a confirm within its 250 ms.
const MAX_WAIT_US: u64 = 100_000;
/// Pressure past the longest wait turns into refusals: all but a tenth, at this much more.
const REFUSAL_RANGE_US: u64 = 100_000;
const MAX_PRESSURE_US: u64 = MAX_WAIT_US + REFUSAL_RANGE_US * 9 / 10;

#[derive(Default)]
pub struct Pace {
    /// For each app, its recent work in microseconds, which fades at each probe.
    meters: Mutex<Vec<Weak<AtomicU64>>>,
    equal_part: AtomicU64,
    pressure_us: AtomicU64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Turn {
    Now,
    After(Duration),
    /// Refuse it if that saves work, or else wait this long.
    Excess(Duration),
}

impl Pace {
    pub fn meter(&self) -> Arc<AtomicU64> {
        let meter = Arc::default();
        self.meters.lock().push(Arc::downgrade(&meter));
        meter
    }

    pub fn turn(&self, meter: &AtomicU64) -> Turn {
        let pressure = self.pressure_us.load(Relaxed);
        if pressure == 0 || meter.load(Relaxed) < self.equal_part.load(Relaxed) {
            return Turn::Now;
        }
        let wait = Duration::from_micros(pressure.min(MAX_WAIT_US));
        match pressure.checked_sub(MAX_WAIT_US) {
            Some(excess) if rand::random_range(0..REFUSAL_RANGE_US) < excess => Turn::Excess(wait),
            _ => Turn::After(wait),
        }
    }

    pub fn pressure(&self) -> Duration {
        Duration::from_micros(self.pressure_us.load(Relaxed))
    }

    /// A timer's lateness is the length of the run queue.
    pub async fn run(&self) {
        let mut period = PROBE;
        loop {
            let due = Instant::now() + period;
            sleep_until(due).await;
            period = if self.adjust(due.elapsed()) {
                PROBE
            } else {
                IDLE_PROBE
            };
        }
    }

    /// Returns whether the thread is busy.
    fn adjust(&self, lag: Duration) -> bool {
        let (mut work, mut apps) = (0, 0);
        self.meters.lock().retain(|meter| {
            let Some(meter) = meter.upgrade() else {
                return false;
            };
            let faded = meter.load(Relaxed) * 3 / 4;
            meter.store(faded, Relaxed);
            work += faded;
            apps += u64::from(faded > 0);
            true
        });
        self.equal_part.store(work / apps.max(1), Relaxed);
        // Lag with little work is a paused process or a busy machine, which waiting would not mend.
        let busy = work > IDLE_WORK;
        let lag = (lag.as_micros() as u64).min(4 * TARGET_LAG_US);
        let pressure = (self.pressure_us.load(Relaxed) + lag / 4).saturating_sub(TARGET_LAG_US / 4);
        let pressure = if busy {
            pressure.min(MAX_PRESSURE_US)
        } else {
            0
        };
        self.pressure_us.store(pressure, Relaxed);
        busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_heavy_app_waits_and_only_while_the_thread_lags() {
        let pace = Pace::default();
        let (heavy, light) = (pace.meter(), pace.meter());
        let run = |probes, lag_ms| {
            for _ in 0..probes {
                heavy.fetch_add(19_000, Relaxed);
                light.fetch_add(1_000, Relaxed);
                pace.adjust(Duration::from_millis(lag_ms));
            }
        };
        run(10, 1);
        assert_eq!(pace.turn(&heavy), Turn::Now);
        run(3, 30);
        assert_eq!(pace.turn(&heavy), Turn::After(Duration::from_millis(15)));
        run(100, 30);
        assert!((0..100).any(|_| matches!(pace.turn(&heavy), Turn::Excess(_))));
        assert_eq!(pace.turn(&light), Turn::Now);
        run(100, 1);
        assert_eq!(pace.turn(&heavy), Turn::Now);
    }
}
