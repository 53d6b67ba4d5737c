//! The errors that clients see, through every interface.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub code: Code,
    /// The cause and the next step. Never a secret's name or value.
    pub message: String,
    /// Release 0.4.0 can't read it, so it travels only where an interface adds it: in
    /// [`Reply::Refused`](crate::frames::Reply::Refused), and in the JSON of an HTTP error.
    #[serde(skip)]
    pub reason: Option<Reason>,
    /// It never travels: a client checks its own batch, and a node's [`Outcome`](crate::write::Outcome) has the place.
    #[serde(skip)]
    pub part: Option<Box<FailedPart>>,
}

/// The put or delete that a batch has failed for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FailedPart {
    /// Counts from 0.
    pub place: usize,
    /// The message that it would have got alone.
    pub why: String,
}

/// What a client must know besides the code, to choose its next step without reading the message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// The lease is from before the registry's last cold start. Renew it, and try again.
    StaleLease,
    /// The certificate now means another caller than at the handshake. Try a new connection.
    Reconnect,
    /// No running node has the value, so a retry helps only once a disk that has it returns.
    LostValue,
    /// The app is past one of its rates for this long.
    PastRate { wait_s: u16 },
    /// The client's clock and cluster time are too far apart to agree on a lifetime. Every node would say the same.
    ClocksDisagree,
    /// The read would have to wait for the disk. No client sees this, since the node repeats it on another thread.
    NotCached,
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
    pub fn lost_record() -> Self {
        Self::new(Code::Unavailable, LOST_RECORD).because(Reason::LostValue)
    }

    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self {
            code,
            message: message.into(),
            reason: None,
            part: None,
        }
    }

    pub fn because(mut self, reason: Reason) -> Self {
        self.reason = Some(reason);
        self
    }

    /// How long to wait after this error, if it is [`Code::Overloaded`].
    pub fn retry_after(&self) -> Option<Duration> {
        self.code.retry_after(self.reason)
    }

    /// For an app that is past a rate for this long.
    pub fn past_rate(why: &str, wait: Duration) -> Self {
        let wait_s = wait.as_secs() + 1;
        Self::new(Code::Overloaded, format!("{why}{TRY_IN}{wait_s} s"))
            .because(Reason::past_rate(wait_s))
    }

    pub fn stale_lease() -> Self {
        Self::new(Code::Unavailable, LEASE_IS_STALE).because(Reason::StaleLease)
    }
}

impl Reason {
    fn past_rate(wait_s: u64) -> Self {
        let wait_s = wait_s.try_into().unwrap_or(u16::MAX);
        Self::PastRate { wait_s }
    }

    /// As HTTP's JSON has it.
    pub fn name(self) -> &'static str {
        match self {
            Self::StaleLease => "stale_lease",
            Self::Reconnect => "reconnect",
            Self::LostValue => "lost_value",
            Self::PastRate { .. } => "past_rate",
            Self::ClocksDisagree => "clocks_disagree",
            Self::NotCached => "not_cached",
        }
    }
}

// Clients of release 0.4.0 look for these words, so they must stay as they are.
pub const LEASE_IS_STALE: &str = "the registry has restarted since this client's lease; renew it";
pub const LOST_VALUE: &str = "no node that is running has the stored value";
pub const LOST_RECORD: &str = "no node that is running has all of this app's records, so none of them can be trusted; ask an admin to run `kedge status`";
const TRY_IN: &str = ", or try again in ";

impl Code {
    /// How long to wait after an error with this code and reason, if it is [`Self::Overloaded`].
    pub fn retry_after(self, reason: Option<Reason>) -> Option<Duration> {
        let wait_s = match reason {
            Some(Reason::PastRate { wait_s }) => wait_s,
            _ => 1,
        };
        (self == Self::Overloaded).then(|| Duration::from_secs(wait_s.into()))
    }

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
