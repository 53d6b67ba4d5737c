//! A busy agent naps before it waits, so that one wake finds many requests.
//!
//! Waking a thread costs both sides more than a derive does. A lone caller must not pay for that
//! saving, so naps need both many requests and many callers.

use std::{
    cell::RefCell,
    time::{Duration, Instant},
};

/// The kernel adds about as much again.
const NAP: Duration = Duration::from_micros(50);
const WINDOW: Duration = Duration::from_millis(2);
/// In a window, and at one time. With fewer, a nap would gather too few.
const BUSY_REQUESTS: u32 = 40;
const BUSY_CALLERS: u32 = 16;

thread_local! {
    static LOAD: RefCell<Load> = RefCell::new(Load::new(Instant::now()));
}

struct Load {
    since: Instant,
    requests: u32,
    open: u32,
    most_open: u32,
    was_busy: bool,
}

/// Counts one request for as long as it lives.
pub(crate) struct Request(());

/// For the `on_thread_park` of a runtime with one thread.
pub fn nap_if_busy() {
    if LOAD.with_borrow_mut(|load| load.is_busy(Instant::now())) {
        std::thread::sleep(NAP);
    }
}

impl Request {
    pub fn begin() -> Self {
        LOAD.with_borrow_mut(Load::begin);
        Self(())
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        LOAD.with_borrow_mut(|load| load.open = load.open.saturating_sub(1));
    }
}

impl Load {
    fn new(since: Instant) -> Self {
        Self {
            since,
            requests: 0,
            open: 0,
            most_open: 0,
            was_busy: false,
        }
    }

    fn begin(&mut self) {
        (self.requests, self.open) = (self.requests.saturating_add(1), self.open + 1);
        self.most_open = self.most_open.max(self.open);
    }

    /// By the last whole window.
    fn is_busy(&mut self, now: Instant) -> bool {
        let windows = (now - self.since).div_duration_f32(WINDOW);
        if windows >= 1.0 {
            let has_many = self.requests as f32 >= BUSY_REQUESTS as f32 * windows;
            self.was_busy = has_many && self.most_open >= BUSY_CALLERS;
            (self.since, self.requests, self.most_open) = (now, 0, self.open);
        }
        self.was_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_requests_from_many_callers_earn_a_nap() {
        let is_busy = |requests, callers: u32, time| {
            let mut load = Load::new(Instant::now());
            for _ in 0..requests {
                load.open = load.open.min(callers - 1);
                load.begin();
            }
            load.is_busy(load.since + time)
        };
        assert!(is_busy(100, 64, WINDOW));
        assert!(!is_busy(100, 4, WINDOW));
        assert!(!is_busy(100, 64, 10 * WINDOW));
    }
}
