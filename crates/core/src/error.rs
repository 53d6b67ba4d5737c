//! The errors that clients see, through every interface.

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
