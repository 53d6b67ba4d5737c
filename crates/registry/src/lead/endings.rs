//! Gathers the tokens that their holders end, so that they make few epochs.

use std::{collections::BTreeSet, time::Duration};

use kedge_core::{ended::Ending, format::Format};

use super::Context;
use crate::state::Command;

/// A caller that ends one token after another waits this long for each.
const EVERY: Duration = Duration::from_millis(250);
/// The rest are asked for again.
const MAX_AT_ONCE: usize = 512;

#[derive(Default)]
pub(super) struct Endings {
    waiting: BTreeSet<Ending>,
    next_at: Duration,
}

impl Endings {
    pub fn add(&mut self, token: Ending, cx: &Context) {
        let view = &cx.state().view;
        let is_news = view.token_series() == Some(token.series) && !view.ended_tokens.has(&token);
        if is_news && view.has_room_to_end(&token) && self.waiting.len() < MAX_AT_ONCE {
            self.waiting.insert(token);
        }
    }

    pub fn review(&mut self, cx: &Context) -> Option<Command> {
        let state = cx.state();
        let is_due = !self.waiting.is_empty() || state.view.ended_tokens.has_lapses(state.time_ms);
        let (at, unshown) = &state.witnessed.endings;
        // † Their holders are answered once the view shows them, and no rollback may undo that unnoticed.
        let are_witnessed = state.witnesses().is_empty() || cx.witnessing.cover.news(state) >= *at;
        if state.view.format < Format::V7 || state.awaits_witnesses() {
            return None;
        }
        if !unshown.is_empty() {
            return are_witnessed.then(|| Command::EndTokens(Vec::new()));
        }
        if !is_due || cx.now < self.next_at {
            return None;
        }
        self.next_at = cx.now + EVERY;
        let tokens = std::mem::take(&mut self.waiting);
        Some(Command::EndTokens(tokens.into_iter().collect()))
    }
}
