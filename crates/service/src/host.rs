//! What the service takes from its machine, so that a simulator can stand in for that.
//! Time-outs follow the clock of the Tokio runtime on which a lane runs.

use std::time::SystemTime;

pub trait Host: Send + Sync {
    /// The wall clock. It only tells a node that it has been paused.
    fn unix_ms(&self) -> u64;
    /// Starts work that may block, without holding up the caller's thread.
    fn run_aside(&self, work: Box<dyn FnOnce() + Send>);
}

pub struct ThisMachine;

impl Host for ThisMachine {
    fn unix_ms(&self) -> u64 {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed();
        since_epoch.unwrap_or_default().as_millis() as u64
    }

    fn run_aside(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(work);
    }
}
