//! Emptying the segments that hold the most garbage, and removing the empty ones.

use std::sync::Arc;

use super::jobs::{Sweep, Task};
use crate::{Store, file::DataFile, index::PackedKey, state::State};

/// A round walks the whole index, so it takes on an eighth of the log at once.
const ROUND_DIVISOR: u64 = 8;

/// Restarts leave tiny segments, and each is held open.
const MAX_TINY_SEGMENTS: usize = 16;

/// The ballast's core is lent only for a segment that frees this many times what it takes.
const LOAN_RETURN: u64 = 4;

/// On the ballast, a segment is emptied once this part of it is garbage.
const FILLED_DIVISOR: u64 = 8;

/// On a short disk, a step moves this part of the slack: half of a small disk's ballast.
const SHORT_STEP_DIVISOR: u64 = 32;

#[derive(Default)]
pub(super) struct Compaction {
    /// The segments being emptied, and where in the index that goes on.
    round: Option<(Vec<u32>, PackedKey)>,
    /// Empty segments, and the position up to which the log must be durable before they can go.
    retiring: Option<(Vec<u32>, u64)>,
    /// The log's position after the last step.
    moved_through: u64,
    pub moved_bytes: u64,
}

impl Store {
    pub(super) fn compaction_task(&mut self) -> Option<Task> {
        let tuning = &self.shared.tuning;
        let mut step = tuning.batch();
        // A lost segment's values are on no disk, so they move whatever that takes.
        let is_repair = !self.maintenance.lost.is_empty();
        // Blocks wait behind moved values. If the last room goes, the ballast must hold those too.
        if !is_repair && self.would_be_short(tuning.slack_bytes) {
            if !self
                .log
                .is_durable(self.maintenance.compaction.moved_through)
            {
                return None;
            }
            step.bytes = (tuning.slack_bytes / SHORT_STEP_DIVISOR) as usize;
        }
        if self.is_disk_behind() || !self.may_remove_files() {
            return None;
        }
        if !is_repair && let Some((segments, start)) = self.maintenance.compaction.round.take() {
            // Something else may have taken its room since it began.
            let (mut fits, state) = (self.room_to_move(), self.shared.state.read());
            let rest = segments.iter().filter_map(|id| state.segments.get(id));
            let rest = Vec::from_iter(rest.filter(|it| fits(&state, it)).map(|it| it.id));
            self.maintenance.compaction.round = (!rest.is_empty()).then_some((rest, start));
        }
        if self.maintenance.compaction.round.is_none() {
            if self.awaits_retirement() {
                return None;
            }
            self.maintenance.compaction.round = Some((self.segments_to_empty()?, Vec::new()));
        }
        let (segments, start) = self.maintenance.compaction.round.clone()?;
        Some(Task::Compact {
            start,
            segments,
            step,
        })
    }

    /// Says of each segment in turn whether its values fit beside those of the ones before it.
    fn room_to_move(&self) -> impl FnMut(&State, &DataFile) -> bool + use<> {
        let (mut free, mut taken) = (self.free_bytes(), 0);
        if self.shared.ballast.is_in_use() {
            // The rest is for the next checkpoint.
            free = free.min(self.needs().segments);
        }
        let loan = (self.shared.ballast.loan()).saturating_sub(self.log.unsynced_bytes());
        move |state, segment| {
            let bytes = used(state, segment.id);
            let is_worth_a_loan = LOAN_RETURN * bytes <= segment.size();
            // † Moved values that can't be written would hold up every later block, for good.
            let fits = taken + bytes <= free.saturating_add(u64::from(is_worth_a_loan) * loan);
            taken += u64::from(fits) * bytes;
            fits
        }
    }

    /// Whether upkeep that takes room must wait, since there is little and the next sync frees some.
    pub(super) fn awaits_retirement(&self) -> bool {
        let retiring = self.maintenance.compaction.retiring.as_ref();
        retiring.is_some_and(|it| !self.log.is_durable(it.1))
            && self.maintenance.checkpoints.is_sound()
            && self.may_remove_files()
            && self.would_be_short(self.shared.tuning.slack_bytes)
    }

    pub(super) fn compacted(&mut self, sweep: Sweep) {
        self.doubt_values(sweep.damaged);
        if !sweep.read.is_empty() {
            self.maintenance.compaction.moved_bytes += self.write_values(sweep.read, &sweep.values);
            self.maintenance.compaction.moved_through = self.log.appended_bytes();
        }
        let round = &mut self.maintenance.compaction.round;
        *round = round.take().map(|(segments, _)| segments).zip(sweep.next);
    }

    /// A segment goes only when the frames that emptied it are durable.
    pub(super) fn retire_segments(&mut self) {
        if !self.maintenance.checkpoints.is_sound() || !self.may_remove_files() {
            return;
        }
        let retiring = &mut self.maintenance.compaction.retiring;
        if let Some((mut ids, _)) = retiring.take_if(|it| self.log.is_durable(it.1)) {
            let state = self.shared.state.read();
            ids.retain(|id| used(&state, *id) == 0 && !self.may_have_missing(&state, *id));
            drop(state);
            self.shared.seeds.clear();
            for id in ids {
                self.maintenance.lost.remove(&id);
                if let Some(segment) = self.shared.state.write().segments.remove(&id) {
                    self.maintenance
                        .discard(segment.name.clone(), Some(segment));
                }
            }
        }
        if self.maintenance.compaction.retiring.is_none() {
            let state = self.shared.state.read();
            let old = self
                .old_segments(&state)
                .into_iter()
                .map(|segment| segment.id);
            let empty: Vec<u32> = old.filter(|id| used(&state, *id) == 0).collect();
            self.maintenance.compaction.retiring =
                (!empty.is_empty()).then(|| (empty, self.log.require_all()));
        }
    }

    /// Only a checkpoint lets it be collected.
    pub(super) fn replayed_garbage(&self) -> u64 {
        let (state, from) = (
            self.shared.state.read(),
            self.maintenance.checkpoints.order(),
        );
        let replayed = state.segments.values().filter(|it| it.order >= from);
        let garbage = |it: &Arc<DataFile>| it.durable().saturating_sub(used(&state, it.id));
        replayed.map(garbage).sum()
    }

    fn segments_to_empty(&self) -> Option<Vec<u32>> {
        let (allowance, mut fits) = (self.allowance(), self.room_to_move());
        let state = self.shared.state.read();
        let lost: Vec<u32> = self
            .maintenance
            .lost
            .iter()
            .copied()
            .filter(|id| used(&state, *id) > 0)
            .collect();
        if !lost.is_empty() {
            return Some(lost);
        }
        // Each file counts for a little more than its size, so that tiny ones are merged too.
        let tiny = self.shared.tuning.slack_bytes / 64;
        let cost = |segment: &DataFile| segment.size() + tiny;
        let mut old = self.old_segments(&state);
        old.retain(|segment| used(&state, segment.id) > 0);
        let garbage: u64 = old
            .iter()
            .map(|segment| cost(segment).saturating_sub(used(&state, segment.id)))
            .sum();
        let in_use: u64 = state.index.totals().by_segment.values().sum();
        // The emptier a segment has become, the less there is to move. A disk with little room allows less.
        let usual = self.shared.tuning.slack_bytes.max(in_use);
        if garbage <= usual.min(allowance.garbage) {
            let has_many = old.iter().filter(|it| it.size() < tiny).count() > MAX_TINY_SEGMENTS;
            let due = &self.maintenance.turnover.due;
            let is_needed = |it: &DataFile| {
                self.shared.ballast.is_in_use()
                    && used(&state, it.id) < it.size() - it.size() / FILLED_DIVISOR
            };
            old.retain(|it| {
                due.contains(&it.id) || (has_many && it.size() < tiny) || is_needed(it)
            });
        }
        old.sort_by_key(|segment| {
            (
                !self.maintenance.turnover.due.contains(&segment.id),
                used(&state, segment.id) * 1000 / cost(segment),
                segment.order,
            )
        });
        let usual = self.shared.tuning.slack_bytes.max(in_use / ROUND_DIVISOR);
        let mut left = usual.min(allowance.round);
        old.retain(|segment| fits(&state, segment));
        let is_taken_on = |segment: &&Arc<DataFile>| {
            let had_room = left > 0;
            left = left.saturating_sub(cost(segment));
            had_room
        };
        let chosen = Vec::from_iter(old.into_iter().take_while(is_taken_on).map(|it| it.id));
        (!chosen.is_empty()).then_some(chosen)
    }

    /// Those that neither a restart, the history nor the search for missing values needs.
    fn old_segments<'a>(&self, state: &'a State) -> Vec<&'a Arc<DataFile>> {
        let replayed_from = self.maintenance.checkpoints.order();
        let mut old: Vec<_> = state
            .segments
            .values()
            .filter(|segment| segment.order < replayed_from && !self.copy.is_filling(segment.id))
            .filter(|segment| !self.may_have_missing(state, segment.id))
            .collect();
        if !old.is_empty() {
            let history = self.chain.history.segments();
            old.retain(|segment| {
                !history.contains(&segment.id) || self.maintenance.lost.contains(&segment.id)
            });
        }
        old
    }
}

fn used(state: &State, segment: u32) -> u64 {
    state
        .index
        .totals()
        .by_segment
        .get(&segment)
        .copied()
        .unwrap_or(0)
}
