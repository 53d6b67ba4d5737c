//! What a host says the time is, and what the registry can tell of it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::error::{Code, Error};

/// Cluster time that is at most this far behind the replicas' clocks is current.
pub const MAX_TIME_GAP_MS: u64 = 1500;

/// It drives retries and time-outs, and decides no promise.
#[derive(Debug, Clone, Copy, Default)]
pub struct Clock {
    pub since_boot: Duration,
    /// One vote for the cluster's time.
    pub unix_ms: u64,
}

/// Where the present lies, while cluster time is not known to be current. What ends within it is
/// neither served nor called ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

impl Span {
    /// Whether the servers' clocks disagree, so that they can date nothing.
    pub fn is_wide(self) -> bool {
        self.latest_ms.saturating_sub(self.earliest_ms) > MAX_TIME_GAP_MS
    }

    /// The date of a write. Where the servers can't tell it, only its writer's clock can.
    pub fn date_ms(self, writers_clock_ms: Option<u64>) -> Option<u64> {
        match self.is_wide() {
            true => Some((writers_clock_ms?.min(self.latest_ms)).max(self.earliest_ms)),
            false => Some(self.earliest_ms),
        }
    }
}

/// The refusal of a request that turns on `what`.
pub fn in_doubt(what: &str) -> Error {
    let why = format!(
        "the cluster is not sure of the time, and so can't tell {what}; \
         try again, and if it lasts ask an admin to run `kedge time show`"
    );
    Error::new(Code::Unavailable, why)
}
