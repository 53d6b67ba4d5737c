//! Whether a library client uses a connection, or only keeps it warm.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A client renews its lease more often than this, on a connection that it uses.
const QUIET_SECONDS: u64 = 3;

/// Holds the lane's last second in which the connection counts as used.
pub struct Usage(AtomicU64);

impl Default for Usage {
    /// Only the library keeps spares.
    fn default() -> Self {
        Self(u64::MAX.into())
    }
}

impl Usage {
    pub fn is_spare(&self, now: u64) -> bool {
        now > self.0.load(Relaxed)
    }

    /// After anything but a ping. `is_waiting` if a request or a watch is still open.
    pub(super) fn note(&self, now: u64, is_waiting: bool) {
        let until = if is_waiting {
            u64::MAX
        } else {
            now + QUIET_SECONDS
        };
        self.0.store(until, Relaxed);
    }
}
