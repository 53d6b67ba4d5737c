//! What a host says the time is.

use std::time::Duration;

/// It drives retries and time-outs, and decides no promise.
#[derive(Debug, Clone, Copy, Default)]
pub struct Clock {
    pub since_boot: Duration,
    /// One vote for the cluster's time.
    pub unix_ms: u64,
}
