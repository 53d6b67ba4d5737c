//! A replica's timer, which the key nodes' reports keep going too, so that a lone replica has one.

use std::{collections::BTreeMap, time::Duration};

use kedge_consensus::Steady;
use kedge_core::ids::IncarnationId;

/// The most that one message can move a stopped clock: a little over the gap between reports.
const MAX_BORROWED_STEP: Duration = Duration::from_millis(500);

/// A driver reads its clock once for a batch of inputs, which may be seconds of backlog. So the clock
/// counts as stopped only after this many batches with one reading.
const STOPPED_AFTER_BATCHES: u32 = 4;

/// Never falls. While the host's clock stands still, it follows those of nodes and other replicas.
/// While that crawls, it keeps up as the consensus group's timers do.
#[derive(Default)]
pub(crate) struct Timer {
    steady: Steady,
    /// With a witness in them, since the reading last changed.
    batches: u32,
    batch_is_counted: bool,
    /// For each sender since the reading last changed: its clock, and our time by that clock.
    witnesses: BTreeMap<IncarnationId, (u64, Duration)>,
    made_up: Duration,
}

impl Timer {
    pub fn now(&self) -> Duration {
        self.steady.now()
    }

    pub fn reading(&self) -> Duration {
        self.steady.reading()
    }

    pub fn read(&mut self, reading: Duration) {
        if self.steady.read(reading) {
            self.batches = 0;
            self.witnesses.clear();
        }
    }

    /// Takes [`kedge_consensus::Replica::time_made_up`].
    pub fn keep_up(&mut self, made_up: Duration) {
        let step = made_up - std::mem::replace(&mut self.made_up, made_up);
        self.steady.advance_to(self.now() + step);
    }

    pub fn end_batch(&mut self) {
        self.batch_is_counted = false;
    }

    /// `sender` must hold a slot, which bounds the witnesses.
    pub fn witness(&mut self, sender: IncarnationId, clock_ms: u64) {
        if self.batches < STOPPED_AFTER_BATCHES {
            self.batches += u32::from(!std::mem::replace(&mut self.batch_is_counted, true));
            return;
        }
        let (last_ms, ours) = self
            .witnesses
            .entry(sender)
            .or_insert((clock_ms, self.steady.now()));
        *ours += Duration::from_millis(clock_ms.saturating_sub(*last_ms)).min(MAX_BORROWED_STEP);
        *last_ms = clock_ms;
        self.steady.advance_to(*ours);
    }
}
