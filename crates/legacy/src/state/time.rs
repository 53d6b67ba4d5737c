//! The admins' correction of cluster time, which is the only way back.

use kedge_core::format::Format;
use serde::{Deserialize, Serialize};

use super::State;
use kedge_registry::admin::SetTime;

/// Time must have room to move on after the smallest correction.
const LEAST_ROOM_MS: u64 = 10_000;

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
}

impl State {
    pub(super) fn move_time(&mut self, time_ms: u64) {
        let falls = time_ms < self.time_ms && self.view.format >= Format::V2;
        if !falls && !self.corrections.disowns(time_ms) {
            (self.time_ms, self.corrections.disowned_above_ms) = (time_ms, None);
        }
    }

    pub(super) fn set_time(&mut self, order: SetTime) {
        let error_ms = order.cluster_ms.saturating_sub(order.clock_ms);
        let time_ms = self.time_ms.saturating_sub(error_ms).max(order.clock_ms);
        let room_ms = |back_ms: u64| LEAST_ROOM_MS.max(back_ms / 2);
        self.corrections = Corrections {
            count: self.corrections.count.wrapping_add(1),
            disowned_above_ms: (time_ms < self.time_ms)
                .then(|| time_ms + room_ms(self.time_ms - time_ms)),
        };
        self.time_ms = time_ms;
    }
}
