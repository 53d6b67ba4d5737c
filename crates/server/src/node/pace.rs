//! How much a node has on its way to one steward, and how long it waits for that one's answers.

use std::time::Duration;

const LEAST_BYTES: u64 = 256 << 10;
const MOST_BYTES: u64 = 8 << 20;
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
const MOST_PATIENCE: Duration = Duration::from_secs(8);
/// What all senders' bytes together may add to a steward's time for an answer.
const QUEUE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub(super) struct Pace {
    pub bytes: u64,
    pub patience: Duration,
    /// For any bytes: a round trip and a sync.
    fastest: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            bytes: LEAST_BYTES,
            patience: LEAST_PATIENCE,
            fastest: MOST_PATIENCE,
        }
    }
}

impl Pace {
    /// For every answer, however late.
    pub fn note_answer(&mut self, took: Duration) {
        let wanted = took.min(MOST_PATIENCE) * 3;
        self.patience = (wanted.max(self.patience * 15 / 16)).clamp(LEAST_PATIENCE, MOST_PATIENCE);
    }

    /// Once all that was sent at one time is stored.
    pub fn note_taken(&mut self, bytes: u64, took: Duration) {
        if bytes == 0 {
            return;
        }
        self.fastest = took.min(self.fastest);
        if took > self.fastest + 2 * QUEUE {
            self.slow_down();
        } else if bytes >= self.bytes && took < self.fastest + QUEUE {
            self.bytes = MOST_BYTES.min(2 * self.bytes);
        }
    }

    pub fn slow_down(&mut self) {
        self.bytes = LEAST_BYTES.max(self.bytes / 2);
        // Its disk or the way there may have changed for good.
        self.fastest = MOST_PATIENCE.min(self.fastest + QUEUE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_far_or_slow_steward_gets_much_at_once_and_a_crowded_one_less() {
        for took in [1, 140, 3000].map(Duration::from_millis) {
            let mut pace = Pace::default();
            (0..5).for_each(|_| pace.note_taken(pace.bytes, took));
            assert_eq!(pace.bytes, MOST_BYTES);
            pace.note_taken(pace.bytes, took + 3 * QUEUE);
            assert_eq!(pace.bytes, MOST_BYTES / 2);
        }
    }

    #[test]
    fn after_a_late_answer_it_waits_longer_until_answers_are_quick_again() {
        let (mut pace, late) = (Pace::default(), Duration::from_millis(2500));
        pace.note_answer(late);
        assert_eq!(pace.patience, 3 * late);
        (0..30).for_each(|_| pace.note_answer(Duration::ZERO));
        assert_eq!(pace.patience, LEAST_PATIENCE);
    }
}
