//! The admins' correction of cluster time, which is the only way back.

use kedge_core::policy::PolicyChange;
use serde::{Deserialize, Serialize};

use super::State;
use crate::admin::SetTime;

/// Time must have room to move on after the smallest correction.
const LEAST_ROOM_MS: u64 = 10_000;
/// A smaller step is within the usual lag of cluster time, and no date follows it back.
const LEAST_NOTED_MS: u64 = 2000;
const MOST_NOTED: usize = 32;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Corrections {
    pub count: u32,
    /// Until time next moves, anything later than this comes from the clocks that were wrong.
    disowned_above_ms: Option<u64>,
}

impl Corrections {
    pub fn disowns(&self, time_ms: u64) -> bool {
        self.disowned_above_ms.is_some_and(|above| time_ms > above)
    }

    /// As far as one move can go. The next is free.
    pub fn first_move_towards(&self, time_ms: u64) -> u64 {
        time_ms.min(self.disowned_above_ms.unwrap_or(u64::MAX))
    }
}

impl State {
    pub(super) fn move_time(&mut self, time_ms: u64) {
        if time_ms >= self.time_ms && !self.corrections.disowns(time_ms) {
            (self.time_ms, self.corrections.disowned_above_ms) = (time_ms, None);
        }
    }

    pub(super) fn set_time(&mut self, order: SetTime) {
        // † Hosts can hold an order back, so it takes off no more than the error that the admins saw.
        let error_ms = order.cluster_ms.saturating_sub(order.clock_ms);
        let time_ms = self.time_ms.saturating_sub(error_ms).max(order.clock_ms);
        let room_ms = |back_ms: u64| LEAST_ROOM_MS.max(back_ms / 2);
        self.corrections = Corrections {
            count: self.corrections.count.wrapping_add(1),
            disowned_above_ms: (time_ms < self.time_ms)
                .then(|| time_ms + room_ms(self.time_ms - time_ms)),
        };
        if time_ms.abs_diff(self.time_ms) >= LEAST_NOTED_MS {
            self.note_correction(time_ms);
        }
        self.time_ms = time_ms;
    }

    fn note_correction(&mut self, to_ms: u64) {
        let (early_ms, late_ms) = (to_ms.min(self.time_ms), to_ms.max(self.time_ms));
        // The last dates before it may be a little ahead of the time.
        let seconds = |ms: u64| u32::try_from(ms / 1000).unwrap_or(u32::MAX);
        let mut all = self.view.policy.time_corrections.clone();
        all.push((seconds(early_ms), seconds(late_ms + LEAST_NOTED_MS)));
        if all.len() > MOST_NOTED {
            // The two that end first become one, so none is forgotten.
            all.sort_by_key(|it| it.1);
            let first = all.remove(0);
            all[0].0 = all[0].0.max(first.0);
        }
        self.set(PolicyChange::TimeCorrections(all));
        self.set(PolicyChange::CorrectedAtHeight(self.head.height));
    }
}
