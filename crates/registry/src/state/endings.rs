//! The tokens that their holders end. A holder is answered once the view shows that, so the witnesses hear of it first.

use kedge_core::{
    branches::LEAPS,
    ended::{Ending, Endings, Lull},
    format::Format,
    view::Change,
};

use super::State;

/// In epochs. A recovery knows a lease's branch by how near their epochs are, so a lease's must not stay far behind.
const LONGEST_LULL: u64 = LEAPS.start / 64;

impl State {
    /// Whether tokens can end now without a decisive epoch.
    pub(super) fn may_lull(&self) -> bool {
        let view = &self.view;
        view.format >= Format::V8 && view.epoch - view.decisive_epoch() < LONGEST_LULL
    }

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
            let (first, last) = (self.view.decisive_epoch(), self.view.epoch + 1);
            let lull = self.may_lull().then_some(Lull { first, last });
            self.change(Change::EndTokens(Endings {
                series: self.view.token_series().unwrap_or_default(),
                time_ms: self.time_ms,
                tokens,
                share: self.view.share_of_endings(),
                lull: lull.unwrap_or_default(),
            }));
            // No other change may share an epoch of the lull.
            if lull.is_some() {
                self.next_epoch();
            }
        }
    }
}
