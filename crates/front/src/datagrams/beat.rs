//! Batches for a crowd. Its clients ask one request at a time, so alone each request would wake a
//! thread, and each read, lease or write would wake the node and the registry too.

use std::time::Duration;

use kedge_service::{Lane, turns::Step};
use tokio::time::{Instant, sleep, sleep_until};

/// With fewer sessions there is little to share, and nobody waits.
const CROWD: usize = 256;
/// Requests that need the registry have 2 s, and leave together this often. A round across regions is as rare.
const BEAT: Duration = Duration::from_millis(8);
/// Datagrams a second from which a glance each millisecond clearly wakes a thread less often than they would.
const STEADY_RATE: f32 = 2000.0;
const COUNTED_OVER: Duration = Duration::from_millis(50);

/// All threads keep the same.
#[derive(Clone, Copy)]
pub struct Beat(Instant);

/// What one thread has read lately.
pub struct Traffic {
    since: Instant,
    datagrams: usize,
    is_steady: bool,
}

impl Beat {
    pub fn new() -> Self {
        Self(Instant::now())
    }

    /// Waits for the next round's time, in a crowd.
    pub async fn round(self, lane: &Lane) {
        if is_crowd(lane) {
            let beats = self.0.elapsed().div_duration_f64(BEAT).ceil();
            sleep_until(self.0 + BEAT.mul_f64(beats)).await;
        }
    }

    /// Timers round up, so this ends at their next tick.
    pub async fn glance(self) {
        sleep(Duration::from_nanos(1)).await;
    }
}

impl Traffic {
    pub fn new() -> Self {
        Self {
            since: Instant::now(),
            datagrams: 0,
            is_steady: false,
        }
    }

    /// Counts these. Returns whether the thread had better glance at its socket than be woken by each.
    pub fn is_steady(&mut self, lane: &Lane, datagrams: usize) -> bool {
        let now = Step::current().began;
        let passed = now.saturating_duration_since(self.since);
        self.datagrams += datagrams;
        if passed >= COUNTED_OVER {
            let rate = self.datagrams as f32 / passed.as_secs_f32();
            (self.since, self.datagrams) = (now, 0);
            self.is_steady = rate >= STEADY_RATE && is_crowd(lane);
        }
        self.is_steady
    }
}

fn is_crowd(lane: &Lane) -> bool {
    lane.service.sessions() >= CROWD
}
