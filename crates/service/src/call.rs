//! When a request arrived, under which lease, and what its client's clock showed.

use kedge_core::{
    error::{Code, Error},
    limits::DEADLINE,
};
use tokio::time::{Instant, timeout_at};

use crate::turns::Step;

/// What any request comes with.
#[derive(Clone, Copy)]
pub struct Call {
    pub arrived: Instant,
    /// The epoch of the client's lease, or 0.
    pub lease: u64,
    /// When a plain client made it, in seconds by that client's clock.
    pub stamp: Option<u32>,
    /// The client's wall clock, in Unix seconds, or 0 if it tells none.
    clock_s: u32,
}

impl Call {
    /// For a request that has just been read.
    pub fn new(lease: u64) -> Self {
        let arrived = Step::current().woken;
        Self {
            arrived,
            lease,
            stamp: None,
            clock_s: 0,
        }
    }

    pub fn stamped(stamp: Option<u32>) -> Self {
        Self {
            stamp,
            ..Self::new(0)
        }
    }

    /// With the client's clock, which may [veto](kedge_core::clock) an answer about a lifetime.
    pub fn dated(self, clock_ms: Option<u64>) -> Self {
        let clock_s = clock_ms.map_or(0, |ms| (ms / 1000).try_into().map_or(0, |s: u32| s.max(1)));
        Self { clock_s, ..self }
    }

    pub(crate) fn clock_ms(&self) -> Option<u64> {
        (self.clock_s > 0).then_some(1000 * u64::from(self.clock_s))
    }

    /// What the client's clock shows by now, if this node's timer is true.
    pub(crate) fn present_clock_ms(&self) -> Option<u64> {
        Some(self.clock_ms()? + self.arrived.elapsed().as_millis() as u64)
    }

    pub fn deadline(&self) -> Instant {
        self.arrived + DEADLINE
    }

    /// A confirm is newer than any lease that came before it, unless the registry has been rolled back.
    pub(crate) fn check_lease(&self, confirmed_epoch: u64) -> Result<(), Error> {
        if confirmed_epoch < self.lease {
            let why = "the registry is behind this client's lease; try another node";
            return Err(Error::new(Code::Unavailable, why));
        }
        Ok(())
    }
}

/// The node gives up on a mark only some seconds after its block, which may have come late in the request.
pub(crate) async fn in_time(
    mark: impl Future<Output = Result<(), Error>>,
    call: Call,
) -> Result<(), Error> {
    let why =
        "the request ran out of time before the latest writes were recorded; try another node";
    let late = |_| Err(Error::new(Code::Unavailable, why));
    timeout_at(call.deadline(), mark).await.unwrap_or_else(late)
}
