//! The id by which a client follows one request, and where a node spent that request's time.

use std::{str::FromStr, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use strum::{EnumCount, VariantNames};

use crate::error::{Code, Error};

const MAX_ID_BYTES: usize = 128;

/// A client's own name for a request: 1 to 128 printable ASCII characters. Nothing is decided by it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RequestId(Arc<str>);

impl RequestId {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for RequestId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let fits = (1..=MAX_ID_BYTES).contains(&text.len());
        if !fits || !text.bytes().all(|it| matches!(it, b' '..=b'~')) {
            let why = "a request's id is 1 to 128 printable ASCII characters";
            return Err(Error::new(Code::Invalid, why));
        }
        Ok(Self(text.into()))
    }
}

#[derive(Debug, Clone, Copy, EnumCount, VariantNames)]
#[strum(serialize_all = "lowercase")]
pub enum Phase {
    /// Ready to go on, and waiting for its app's turn on the thread.
    Queue,
    Quorum,
    Body,
    Commit,
    Disk,
    Peer,
    /// All else.
    Work,
}

/// Microseconds, by [`Phase`].
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Spent([u32; Phase::COUNT]);

impl Spent {
    pub fn add(&mut self, phase: Phase, time: Duration) {
        let sum = &mut self.0[phase as usize];
        *sum = sum.saturating_add(time.as_micros().try_into().unwrap_or(u32::MAX));
    }

    /// The name and the milliseconds of each phase that took any.
    pub fn phases(self) -> impl Iterator<Item = (&'static str, f64)> {
        let all = Phase::VARIANTS.iter().zip(self.0);
        all.filter(|it| it.1 > 0)
            .map(|(name, us)| (*name, f64::from(us) / 1e3))
    }
}
