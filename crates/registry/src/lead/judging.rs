//! Ends a term whose sequencer does not take up a client's revocation.

use std::time::Duration;

use crate::{
    lead::context::Context,
    state::{Command, State},
};

/// Many times what a healthy sequencer takes, across regions and on slow disks.
const PATIENCE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Judging {
    /// The epoch that is waited for, and since when.
    awaited: Option<(u64, Duration)>,
}

impl Judging {
    pub fn review(&mut self, cx: &Context) -> Option<Command> {
        let state = cx.state();
        self.awaited
            .take_if(|(epoch, _)| state.is_term_judged(*epoch));
        let (epoch, since) = *self.awaited.get_or_insert((state.cut_off, cx.now));
        insist(state, epoch).filter(|_| cx.since(since) >= PATIENCE)
    }
}

/// A term begins only with the present view, so the same sequencer may go on if it can get that.
pub(super) fn insist(state: &State, epoch: u64) -> Option<Command> {
    (epoch <= state.cut_off && !state.is_term_judged(epoch)).then_some(Command::Term {
        after: state.term,
        sequencer: state.sequencer,
    })
}
