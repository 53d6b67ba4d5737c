//! The requests whose answers can depend on a lifetime, and how they carry the client's clock.
//! A write carries it in its [id](crate::write::WriteId).

use serde::{Deserialize, Serialize};

use super::{Request, Which};
use crate::query::Query;

/// Each is the [`Request`] of the same name.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Read<'a> {
    Get {
        name: &'a str,
        which: Which,
    },
    List {
        prefix: &'a str,
        after: Option<&'a str>,
        limit: u32,
    },
    Query(Query),
}

impl Request<'_> {
    /// A read becomes [`Self::Dated`]. Any other request stays as it is, and the clock is not read.
    pub fn dated(self, clock_ms: impl FnOnce() -> u64) -> Self {
        let read = match self {
            Self::Get { name, which } => Read::Get { name, which },
            Self::List {
                prefix,
                after,
                limit,
            } => Read::List {
                prefix,
                after,
                limit,
            },
            Self::Query(query) => Read::Query(query),
            other => return other,
        };
        let clock_s = seconds(clock_ms());
        Self::Dated { clock_s, read }
    }

    pub fn clock(clock_ms: u64) -> Self {
        let clock_s = seconds(clock_ms);
        Self::Clock { clock_s }
    }

    /// The reverse of [`Self::dated`], with the clock in milliseconds.
    pub fn undated(self) -> (Self, Option<u64>) {
        let Self::Dated { clock_s, read } = self else {
            return (self, None);
        };
        let request = match read {
            Read::Get { name, which } => Self::Get { name, which },
            Read::List {
                prefix,
                after,
                limit,
            } => Self::List {
                prefix,
                after,
                limit,
            },
            Read::Query(query) => Self::Query(query),
        };
        (request, Some(1000 * u64::from(clock_s)))
    }
}

fn seconds(clock_ms: u64) -> u32 {
    (clock_ms / 1000).try_into().unwrap_or(u32::MAX)
}
