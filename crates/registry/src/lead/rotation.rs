//! When to anchor a new generation.

use std::time::Duration;

use kedge_core::view::SlotState;

use crate::{lead::context::Context, state::Command};

/// A node that lacks the newest generation refuses those who ask for it, so the slow get this long.
const LINGER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Rotation {
    /// The generation that a majority has, and since when.
    ready: Option<(u32, Duration)>,
    /// A version by which its seed was written.
    written_by: u64,
}

impl Rotation {
    pub fn review(&mut self, cx: &Context) -> Option<Command> {
        let view = &cx.state().view;
        let number = view.policy.generations.pending(view.era)?.number;
        let members = cx.census.seated.values();
        let members = members.filter(|it| it.slot.state == SlotState::Member);
        let said = Vec::from_iter(members.filter_map(|it| Some(it.live_report(cx.now)?.seed)));
        let holders = |seed| said.iter().filter(|it| **it == Some(seed)).count();
        let all = cx.state().count(|slot| slot.state == SlotState::Member);
        // † One node's word could be for a block that a rolled-back registry has replaced.
        let is_held = |seed: &_| 2 * holders(*seed) > all;
        let seed = said
            .iter()
            .flatten()
            .copied()
            .filter(is_held)
            .find(|it| it.0 == number)?;
        self.ready.take_if(|it| it.0 != number);
        let state = cx.state();
        if self.ready.is_none() {
            self.written_by = state.descent.version.least();
        }
        let (_, since) = *self.ready.get_or_insert((number, cx.now));
        // A rollback must not lose its seed unnoticed, once clients have keys from it.
        let is_witnessed =
            state.witnesses().is_empty() || cx.witnessing.version(state) >= self.written_by;
        (is_witnessed && (holders(seed) == said.len() || cx.since(since) >= LINGER))
            .then_some(Command::Generation(number, seed.1))
    }
}
