//! Time in which a client thread did not run, as under a CPU limit or while its machine swaps.
//!
//! A request that comes meanwhile waits in the kernel, and then seems to be answered at once. So
//! lateness is not enough to tell: the thread also watches how long its own sleeps take.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The lanes' tick is a second, within which whole stalls would go unseen.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A derive that came as it began is late.
const STALL: Duration = Duration::from_millis(300);
const WINDOW: Duration = Duration::from_secs(10);

/// When each ended, and how long it was.
#[derive(Default)]
pub(crate) struct Stalls(VecDeque<(Instant, Duration)>);

pub(crate) async fn watch(stalls: Arc<Mutex<Stalls>>) {
    loop {
        let before = Instant::now();
        sleep(LOOK_EVERY).await;
        stalls.lock().note(before, Instant::now());
    }
}

impl Stalls {
    fn note(&mut self, before: Instant, now: Instant) {
        self.0.retain(|(ended, _)| now < *ended + WINDOW);
        if now >= before + STALL {
            self.0.push_back((now, now - before));
        }
    }

    /// Of the last ten seconds. A single pause, or a jump of the clock, is over and counts for nothing.
    pub fn percent(&self) -> u8 {
        let lost: Duration = self.0.iter().map(|(_, length)| *length).sum();
        let percent = 100 * lost.min(WINDOW).as_millis() / WINDOW.as_millis();
        if self.0.len() > 1 { percent as u8 } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalls_count_once_they_repeat_and_until_they_are_old() {
        let (mut stalls, mut now) = (Stalls::default(), Instant::now());
        let mut after = |ms| {
            let before = now;
            now += Duration::from_millis(ms);
            stalls.note(before, now);
            stalls.percent()
        };
        assert_eq!(
            [100, 3000, 250, 1000, 100].map(&mut after),
            [0, 0, 0, 40, 40]
        );
        assert_eq!([100; 100].map(after).last(), Some(&0));
    }
}
