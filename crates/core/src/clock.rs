//! What a host says the time is, and what the registry can tell of it.
//!
//! Lifetimes end by cluster time, which hosts can mislead. A client's clock may veto an answer that rests on a
//! lifetime, but never decides one: a slow client could then read what has expired, and a fast one steal a lock.

mod text;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::text::*;
use crate::error::{Code, Error, Reason};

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

/// A client's clock this close to cluster time vetoes nothing.
pub const CLIENT_CLOCK_SLACK_MS: u64 = 60_000;

/// What a client's clock showed when it made a request.
#[derive(Debug, Clone, Copy)]
pub struct ClientClock {
    pub told_ms: u64,
    /// How much later the request may rightly be decided.
    pub good_for_ms: u64,
}

impl ClientClock {
    pub fn at(told_ms: u64) -> Self {
        let good_for_ms = CLIENT_CLOCK_SLACK_MS;
        Self {
            told_ms,
            good_for_ms,
        }
    }

    pub fn is_behind(self, time_ms: u64) -> bool {
        time_ms > self.told_ms + self.good_for_ms
    }

    pub fn is_ahead(self, time_ms: u64) -> bool {
        self.told_ms > time_ms + CLIENT_CLOCK_SLACK_MS
    }

    /// Whether it vetoes the cluster's word, given at `time_ms`, on whether a lifetime has ended.
    pub fn disputes(self, end_ms: u64, has_ended: bool, time_ms: u64) -> bool {
        match has_ended {
            // Just after cluster time is set back, a secret can be hidden although its end is ahead.
            true => end_ms > self.told_ms && self.is_behind(time_ms.max(end_ms)),
            false => end_ms <= self.told_ms && self.is_ahead(time_ms),
        }
    }

    pub fn veto(self, time_ms: u64) -> Error {
        let seconds = self.told_ms.abs_diff(time_ms) / 1000;
        let side = if self.told_ms < time_ms {
            "before"
        } else {
            "after"
        };
        let why = format!(
            "the answer depends on a lifetime, and this request is dated {seconds} s {side} cluster time; \
             check this machine's clock and send it with a new date, or ask an admin to run `kedge time show`"
        );
        let error = Error::new(Code::Unavailable, why);
        match self.is_behind(time_ms) || self.is_ahead(time_ms) {
            true => error.because(Reason::ClocksDisagree),
            // The secret is about to be brought back, so a retry will do.
            false => in_doubt("whether a secret's lifetime has ended"),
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
