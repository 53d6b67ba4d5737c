//! Saving which values are written off.
//!
//! A few are listed in the log, which goes on when the disk is full. More take a checkpoint.

use crate::{Store, frame::Frame};

/// Losses are counted as in [`State::losses`](crate::state::State::losses).
#[derive(Default)]
pub(super) struct Losses {
    /// A start would know of these, once the log is durable up to `position`.
    saved: u64,
    position: u64,
    /// Those that a checkpoint has, if it is of this order or a higher one.
    checkpointed: Option<(u64, u64)>,
}

impl Store {
    /// † A start checks only a sample of the values, and would vouch for these without saying that it lacks them.
    pub(crate) fn has_unsaved_losses(&self) -> bool {
        let state = self.shared.state.read();
        let Losses {
            saved, position, ..
        } = self.maintenance.losses;
        state.lost_values() > 0 && (state.losses != saved || !self.log.is_durable(position))
    }

    pub(crate) fn on_losses_saved(&mut self) {
        self.maintenance.losses.saved = self.shared.state.read().losses;
    }

    pub(crate) fn save_losses(&mut self) {
        let losses = self.shared.state.read().losses;
        if !self.has_lost_values() || losses == self.maintenance.losses.saved {
            return;
        }
        let begun = (self.maintenance.losses.checkpointed).filter(|(_, of)| *of == losses);
        if begun.is_some_and(|(order, _)| self.maintenance.checkpoints.order() >= order) {
            self.on_losses_saved();
        } else if self.missing_values() <= self.shared.tuning.batch_items as u64 {
            let missing = self.shared.state.read().index.missing();
            self.log.append(Frame::Values(missing).alone());
            self.maintenance.losses.position = self.log.require_all();
            self.on_losses_saved();
        } else if begun.is_none() {
            self.maintenance.losses.checkpointed = Some((self.start_checkpoint(), losses));
        }
    }
}
