//! The threads that take large messages off a protocol's thread, and which messages those are.
//!
//! A hand-over costs more than it saves: it wakes threads, and moves the bytes between caches. So it is for a thread
//! that is short of time, and for a message that would hold up any. See journal/fewer-blocks-and-hand-overs.md.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use tokio::runtime::Handle;

/// Less holds up a thread for under half a millisecond.
pub(crate) const LARGE_BYTES: usize = 256 << 10;

pub(crate) struct Senders {
    pub threads: Handle,
    /// The least bytes that they take from a thread with time to spare.
    usual_least: usize,
    busy_least: usize,
    is_busy: AtomicBool,
}

impl Senders {
    pub fn new(threads: Handle, usual_least: usize, busy_least: usize) -> Self {
        Self {
            threads,
            usual_least,
            busy_least,
            is_busy: false.into(),
        }
    }

    pub fn least(&self) -> usize {
        match self.is_busy.load(Relaxed) {
            true => self.busy_least,
            false => self.usual_least,
        }
    }

    /// Busy from half of its time. The senders' help must not end that, so it lasts down to a quarter.
    pub fn note_load(&self, worked: Duration, passed: Duration) {
        let parts = if self.is_busy.load(Relaxed) { 4 } else { 2 };
        self.is_busy.store(worked * parts > passed, Relaxed);
    }
}

#[tokio::test]
async fn only_a_busy_thread_hands_over_its_usual_messages() {
    let senders = Senders::new(Handle::current(), LARGE_BYTES, 0);
    let hands_over = [10, 40, 60, 40, 20, 40].map(|ms| {
        senders.note_load(Duration::from_millis(ms), Duration::from_millis(100));
        senders.least() == 0
    });
    assert_eq!(hands_over, [false, false, true, true, false, false]);
}
