//! When a client's revocation holds for writes too.
//!
//! Hosts can keep the new view from the sequencer, which judges writers by its own. A new term for
//! each revocation would settle that, at the price of every write in flight. So the term goes on,
//! and the order is only called done once no block that an older view judged can still be anchored.

use super::State;

impl State {
    /// Whether every block that is anchored from now on had its writers judged by `epoch` or later.
    pub fn is_judged(&self, epoch: u64) -> bool {
        // † A cold start would still take up the blocks of a term whose end is unsure.
        let unsure = self.descent.unsure_end.filter(|_| self.is_open());
        self.is_term_judged(epoch) && unsure.is_none_or(|it| it.judged >= epoch)
    }

    /// The same, of the present term's.
    pub fn is_term_judged(&self, epoch: u64) -> bool {
        // † Floors only rise along a term's chain, and a new term begins with the view of its time.
        self.sequencer.is_none() || self.judged >= epoch
    }

    /// Called with the floor of a block that was anchored, or with the epoch when a term begins.
    pub(super) fn judge_by(&mut self, epoch: u64) {
        self.judged = self.judged.max(epoch);
    }
}
