//! Batches for a crowd. Its clients ask one request at a time, so alone each request that needs
//! the registry would wake it, and each write would be a block.

use std::time::Duration;

use kedge_service::Lane;
use tokio::time::{Instant, sleep_until};

/// With fewer sessions there is little to share, and nobody waits.
const CROWD: usize = 256;
/// Requests that need the registry have 2 s, and leave together this often. A round across regions is as rare.
const BEAT: Duration = Duration::from_millis(8);

/// All threads keep the same.
#[derive(Clone, Copy)]
pub struct Beat(Instant);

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
}

pub fn is_crowd(lane: &Lane) -> bool {
    lane.service.sessions() >= CROWD
}
