//! Waits for a condition, so that tests need not guess how long things take.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};

/// Long enough for a loaded two-core machine; a passing test never waits this long.
pub const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(50);

pub fn until(what: &str, mut holds: impl FnMut() -> bool) -> Result<()> {
    for_ok(what, || {
        if holds() {
            Ok(())
        } else {
            bail!("it never did")
        }
    })
}

/// Repeats `attempt` until it succeeds, or fails with its last error after [`PATIENCE`].
pub fn for_ok<T>(what: &str, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return Ok(value),
            Err(error) if start.elapsed() > PATIENCE => {
                return Err(error.context(format!("waited {PATIENCE:?} until {what}")));
            }
            Err(_) => std::thread::sleep(POLL),
        }
    }
}
