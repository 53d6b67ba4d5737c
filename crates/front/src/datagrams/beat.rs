//! Batches for a crowd. Its clients ask one request at a time, so alone each request that needs
//! the registry would wake it, and each write would be a block.

use std::time::{Duration, UNIX_EPOCH};

use kedge_service::Lane;
use tokio::time::sleep;

/// With fewer sessions there is little to share, and nobody waits.
const CROWD: usize = 256;
/// Such requests have 2 s, and leave together this often. A round across regions is as rare.
const BEAT_US: u128 = 8000;

pub fn is_crowd(lane: &Lane) -> bool {
    lane.service.sessions() >= CROWD
}

/// By the wall clock, so that nodes whose clocks agree share the registry's rounds and blocks too.
pub async fn next() {
    let past_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() % BEAT_US;
    sleep(Duration::from_micros((BEAT_US - past_us) as u64)).await;
}
