//! Saving which values are written off.
//!
//! The log lists them, since it goes on when the disk is full, and earlier releases pass over such a list.

use crate::{Store, frame::Frame};

/// Losses are counted as in [`State::losses`](crate::state::State::losses).
#[derive(Default)]
pub(super) struct Losses {
    /// A start would know of these, once the log is durable up to `position`.
    saved: u64,
    position: u64,
    /// If the list has only some, how many were missing then.
    listed_among: Option<u64>,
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
        let (it, losses) = (&self.maintenance.losses, self.shared.state.read().losses);
        // While any on the list is missing, a start knows of a loss, and its scrub finds the others.
        let fewer = self.missing_values() + self.shared.tuning.batch_items as u64 / 2;
        let is_thin =
            it.listed_among.is_some_and(|it| it > fewer) && !self.maintenance.retry.has_found;
        if self.has_lost_values() && (losses != it.saved || is_thin) {
            self.list_doubts();
            self.maintenance.losses.position = self.log.require_all();
            self.on_losses_saved();
        }
    }

    /// A checkpoint has every place as if it were sound.
    pub(super) fn list_doubts(&mut self) {
        let limit = self.shared.tuning.batch_items;
        let doubted = self.shared.state.read().index.doubted(limit);
        self.maintenance.losses.listed_among =
            (doubted.len() >= limit).then(|| self.missing_values());
        if !doubted.is_empty() {
            self.log.append(Frame::Values(doubted).alone());
        }
    }
}
