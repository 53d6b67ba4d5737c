//! Whether this process has stood still for so long that the others may have gone on without it.
//!
//! A host can hide a pause by stopping the clock, so this only ever makes the registry wait.

use std::time::Duration;

use kedge_core::timing::PAUSED_AFTER;

pub(crate) struct Pauses {
    /// When the last one ended, until a registry that is not in doubt has confirmed this process since.
    woke_at: Option<Duration>,
}

impl Default for Pauses {
    /// † A leader without a quorum can put a new boot's seat in its log, and commit that after any length of time.
    fn default() -> Self {
        let woke_at = Some(Duration::ZERO);
        Self { woke_at }
    }
}

impl Pauses {
    pub fn on_clock(&mut self, before: Duration, now: Duration) {
        if now >= before + PAUSED_AFTER {
            self.woke_at = Some(now);
        }
    }

    /// The machine slept, and its monotonic clock left that out.
    pub fn on_sleep(&mut self, now: Duration, slept: Duration) {
        if slept >= PAUSED_AFTER {
            self.woke_at = Some(now);
        }
    }

    /// The others have gone on without it, even if old disks give it that slot back.
    pub fn on_slot_lost(&mut self, now: Duration) {
        self.woke_at = Some(now);
    }

    pub fn on_confirmed(&mut self, round_started_at: Duration) {
        self.woke_at.take_if(|at| *at < round_started_at);
    }

    pub fn was_paused(&self) -> bool {
        self.woke_at.is_some()
    }
}
