//! When to say that epochs were committed. While blocks are stored, their anchors say so at no cost.

use std::time::Duration;

use crate::{lead::context::Context, state::Command};

/// A sequencer hears of an epoch and has a block anchored well within this time.
const WAIT_FOR_AN_ANCHOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Settling {
    unsure_since: Option<Duration>,
}

impl Settling {
    pub fn review(&mut self, cx: &Context) -> Option<Command> {
        let state = cx.state();
        if !state.has_unsure_epochs() || !state.view.secret.is_anchored() {
            self.unsure_since = None;
            return None;
        }
        let since = *self.unsure_since.get_or_insert(cx.now);
        // A recovery may follow such an order at once, and knows who signed it only if its epoch is sure.
        let is_due = state.has_words() || cx.since(since) >= WAIT_FOR_AN_ANCHOR;
        self.unsure_since.take_if(|_| is_due)?;
        Some(Command::SettleEpochs(state.view.epoch))
    }
}
