//! Rewriting the oldest segments in turn, so that no destroyed value stays on disk for more than a week.
//!
//! A value may also lie in a block that was written twice, or where it was before a move, and a restart would forget a
//! list of them. So every segment goes, whatever it holds.

use crate::{Store, file::DataFile};

/// An hour.
const PERIOD_TICKS: u64 = 36_000;
/// A segment's turn comes within this many periods, and two more.
const PERIODS: usize = 160;

#[derive(Default)]
pub(super) struct Turnover {
    /// To be emptied, however little garbage they have.
    pub due: Vec<u32>,
    periods: u64,
    /// Segments from this order on are too new, since peers may still want their blocks.
    recent_from: u64,
    /// By which the pace goes, so that it does not fall as the log shrinks.
    most_segments: usize,
}

impl Store {
    /// For a copy's segment that gets nothing more. What a failed write has left would stay in memory, and on disk uncounted.
    pub(crate) fn collect_if_torn(&mut self, segment: &DataFile) {
        if segment.durable() < segment.size() {
            self.maintenance.turnover.due.push(segment.id);
            self.maintenance.checkpoints.want_past(segment.order);
        }
    }

    pub(super) fn turn_over(&mut self) {
        let turnover = &mut self.maintenance.turnover;
        let periods = self.maintenance.ticks / PERIOD_TICKS;
        if std::mem::replace(&mut turnover.periods, periods) == periods {
            return;
        }
        let state = self.shared.state.read();
        let mut oldest = Vec::from_iter(state.segments.values().map(|it| (it.order, it.id)));
        drop(state);
        turnover.most_segments = turnover.most_segments.max(oldest.len());
        let recent_from = std::mem::replace(&mut turnover.recent_from, self.log.roll());
        oldest.retain(|(order, _)| *order < recent_from);
        oldest.sort_unstable();
        oldest.truncate(turnover.most_segments.div_ceil(PERIODS));
        turnover.due = oldest.iter().map(|(_, id)| *id).collect();
        self.chain.history.leave(&turnover.due);
        if let Some((order, _)) = oldest.last() {
            self.maintenance.checkpoints.want_past(*order);
        }
    }
}
