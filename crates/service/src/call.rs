//! When a request arrived, and under which lease.

use kedge_core::{
    error::{Code, Error},
    limits::DEADLINE,
};
use tokio::time::Instant;

use crate::turns::Step;

/// What any request comes with.
#[derive(Clone, Copy)]
pub struct Call {
    pub arrived: Instant,
    /// The epoch of the client's lease, or 0.
    pub lease: u64,
    /// When a plain client made it, in seconds by that client's clock.
    pub stamp: Option<u32>,
}

impl Call {
    /// For a request that has just been read.
    pub fn new(lease: u64) -> Self {
        let arrived = Step::current().woken;
        Self {
            arrived,
            lease,
            stamp: None,
        }
    }

    pub fn stamped(stamp: Option<u32>) -> Self {
        Self {
            stamp,
            ..Self::new(0)
        }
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
