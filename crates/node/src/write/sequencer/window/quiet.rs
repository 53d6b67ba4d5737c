//! The *quiet wait*: how long a block takes to land with no queue before it.
//!
//! It rises when the way gets longer, as when the nearest region is cut off. In a queue, a block waits in
//! proportion to the bytes that are in flight with it. On a longer way, it waits as long however few those are.

use std::time::Duration;

use kedge_core::timing::MAX_BLOCK_WAIT;

/// Beyond half of the quiet wait again. Inside one region, it is what filling the blocks takes.
const SLACK: Duration = Duration::from_millis(30);

pub(super) struct QuietWait {
    wait: Duration,
    /// Of the blocks that were late although the window was mostly unused, the one that waited longest for
    /// each byte in flight. `None` once a block has been on time, or a round has shown a queue.
    suspect: Option<Landing>,
}

#[derive(Clone, Copy)]
pub(super) struct Landing {
    pub wait: Duration,
    /// The bytes in flight when it was sent, its own too.
    pub flight: usize,
    /// Whether those were a small part of the window. A flood's blocks, which vary by chance, prove nothing.
    pub was_light: bool,
}

impl QuietWait {
    pub fn new() -> Self {
        Self {
            wait: MAX_BLOCK_WAIT,
            suspect: None,
        }
    }

    /// The wait above which the window shrinks. However long the way is, it leaves some room to grow.
    pub fn target(&self) -> Duration {
        MAX_BLOCK_WAIT.clamp(self.wait * 9 / 8, self.wait * 3 / 2 + SLACK)
    }

    pub fn on_landed(&mut self, landing: Landing) {
        let is_slower = self.suspect.is_none_or(|it| landing.rate() < it.rate());
        if landing.wait <= self.wait + SLACK {
            self.suspect = None;
        } else if landing.was_light && is_slower {
            self.suspect = Some(landing);
        }
    }

    /// `last` has ended a round. `is_least` says that too little was in flight to make a queue.
    pub fn on_round(&mut self, least_wait: Duration, last: Landing, is_least: bool) {
        // A third more bytes would have waited a third longer in a queue.
        let tested = self.suspect.take_if(|it| 3 * last.flight >= 4 * it.flight);
        let is_flat = tested.is_some_and(|it| last.wait.abs_diff(it.wait) <= it.wait / 8);
        if is_least || is_flat || least_wait < self.wait {
            self.wait = least_wait;
        }
    }
}

impl Landing {
    fn rate(&self) -> f64 {
        self.flight as f64 / self.wait.as_secs_f64()
    }
}
