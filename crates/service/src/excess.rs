//! How long an app's refused requests should wait, so that they don't all come back to be refused again.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

/// Clients that don't wait are counted again and again, and must not keep those that do away for long.
pub(crate) const LONGEST_WAIT_S: u32 = 10;

/// One app's requests of one kind, on one thread.
#[derive(Default)]
pub(crate) struct Excess {
    answered: AtomicU32,
    refused: AtomicU32,
    wait_s: AtomicU32,
}

impl Excess {
    pub fn count(&self, is_refused: bool) {
        let count = if is_refused {
            &self.refused
        } else {
            &self.answered
        };
        // Only its own thread counts, so this needs no locked instruction.
        count.store(count.load(Relaxed).saturating_add(1), Relaxed);
    }

    /// Once a second.
    pub fn settle(&self) {
        let [answered, refused] = [&self.answered, &self.refused].map(|it| it.swap(0, Relaxed));
        // With no answers there is no pace to go by.
        let wait_s = if answered == 0 {
            0
        } else {
            refused.div_ceil(answered)
        };
        self.wait_s.store(wait_s, Relaxed);
    }

    /// What the last second's refused requests would take, at the pace of its answers.
    pub fn wait(&self) -> Duration {
        Duration::from_secs(self.wait_s.load(Relaxed).clamp(1, LONGEST_WAIT_S).into())
    }
}

#[test]
fn the_wait_is_what_the_refused_would_take_and_ends_with_the_overload() {
    let excess = Excess::default();
    let second = |(answered, refused)| {
        (0..answered + refused).for_each(|it| excess.count(it < refused));
        excess.settle();
        excess.wait().as_secs()
    };
    let seconds = [(100, 5), (100, 350), (10, 5000), (100, 0), (0, 7)];
    assert_eq!(seconds.map(second), [1, 4, 10, 1, 1]);
}
