//! Repeating a bulk command's requests, for as long as their failures may pass.

use std::{cell::Cell, time::Duration};

use kedge_client::{Code, Error};
use tokio::time::Instant;

/// How often another writer may get in between a read and the write that rests on it.
pub const MAX_RACES: usize = 16;
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// How long nothing may succeed, besides the waits that nodes ask for. Outlasts the loss of a region.
const PERSISTENCE: Duration = Duration::from_secs(20);

pub struct Patience {
    /// When a request last succeeded, or the first wait asked for since then ends.
    hopeful_at: Cell<Instant>,
    has_waited: Cell<bool>,
}

impl Patience {
    pub fn new() -> Self {
        Self {
            hopeful_at: Cell::new(Instant::now()),
            has_waited: Cell::new(false),
        }
    }

    /// A request that waits behind others, as under a low rate, does not fail while they succeed.
    pub async fn persist<T, F>(&self, ask: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut pause = Duration::from_millis(20);
        loop {
            let error = match ask().await {
                Ok(answer) => {
                    self.hopeful_at.set(Instant::now());
                    self.has_waited.set(false);
                    return Ok(answer);
                }
                Err(error) => error,
            };
            let asked = error.retry_after();
            if let Some(wait) = asked.filter(|wait| *wait > LONGEST_PAUSE) {
                if !self.has_waited.replace(true) {
                    self.hopeful_at.set(Instant::now() + wait);
                }
                pause = wait;
            }
            let may_pass =
                asked.is_some() || matches!(error.code, Code::Unavailable | Code::OutcomeUnknown);
            if !may_pass || self.hopeful_at.get().elapsed() > PERSISTENCE {
                return Err(error);
            }
            tokio::time::sleep(pause).await;
            pause = (2 * pause).min(LONGEST_PAUSE);
        }
    }
}
