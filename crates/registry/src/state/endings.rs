//! The tokens that their holders end. A holder is answered once the view shows that, so the witnesses hear of it first.

use kedge_core::{
    ended::{Ending, Endings},
    view::Change,
};

use super::State;

impl State {
    /// With witnesses, these wait for the next call, and the view shows those that waited for this one.
    pub(super) fn end_tokens(&mut self, mut tokens: Vec<Ending>) {
        let (index, has_witnesses) = (self.position.index, !self.witnesses().is_empty());
        let (at, waiting) = &mut self.witnessed.endings;
        if has_witnesses {
            std::mem::swap(waiting, &mut tokens);
            if !waiting.is_empty() {
                (*at, self.witnessed.news) = (index, index);
            }
        } else {
            tokens.append(waiting);
        }
        if !tokens.is_empty() || self.view.ended_tokens.has_lapses(self.time_ms) {
            self.change(Change::EndTokens(Endings {
                series: self.view.token_series().unwrap_or_default(),
                time_ms: self.time_ms,
                tokens,
            }));
        }
    }
}
