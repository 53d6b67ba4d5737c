//! The errors that clients see, through every interface.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub code: Code,
    /// The cause and the next step. Never a secret's name or value.
    pub message: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    Invalid,
    Forbidden,
    NotFound,
    IdempotencyKeyReused,
    /// A watch starts before the changes that this node remembers.
    TooOld,
    VersionMismatch,
    TooLarge,
    Overloaded,
    QuotaExceeded,
    /// Certainly not applied; another node may do better.
    Unavailable,
    /// A write may have been applied.
    OutcomeUnknown,
}

impl Error {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self {
            code,
            message: message.into(),
        }
    }

    /// For an app that is past a rate for this long.
    pub fn past_rate(why: &str, wait: Duration) -> Self {
        let message = format!("{why}{TRY_IN}{} s", wait.as_secs() + 1);
        Self::new(Code::Overloaded, message)
    }
}

/// Only the message tells this, since its code is [`Code::Unavailable`]: a disk that has it may return.
pub const LOST_VALUE: &str = "no node that is running has the stored value";

// The wait travels in the message, where people read it and clients of any release can decode it.
const TRY_IN: &str = ", or try again in ";

/// How long to wait after this error, if it is [`Code::Overloaded`].
pub fn retry_after(code: Code, message: &str) -> Option<Duration> {
    if code != Code::Overloaded {
        return None;
    }
    let stated = message.rsplit_once(TRY_IN);
    let stated = stated.and_then(|(_, wait)| wait.strip_suffix(" s")?.parse::<u32>().ok());
    Some(Duration::from_secs(stated.unwrap_or(1).into()))
}

impl Code {
    pub fn http_status(self) -> u16 {
        match self {
            Self::Invalid => 400,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::IdempotencyKeyReused => 409,
            Self::TooOld => 410,
            Self::VersionMismatch => 412,
            Self::TooLarge => 413,
            Self::Overloaded | Self::QuotaExceeded => 429,
            Self::Unavailable => 503,
            Self::OutcomeUnknown => 504,
        }
    }
}
