//! One thread's records, from when they are made until they are on disk.

use std::{
    collections::HashMap,
    mem,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    thread::Thread,
};

use kedge_core::wire;
use parking_lot::Mutex;
use rangemap::RangeSet;

use crate::{Record, reach::Reach, record::Account};

/// Ten minutes of a busy node's records.
pub const CAPACITY: usize = 16 << 20;
/// So that a flood fills the log only if the disk is slower than the flood.
const SEAL_EARLY_BYTES: usize = 1 << 20;
/// In cluster time, which moves about once a second.
const SEALED_WITHIN_MS: u64 = 2000;

#[derive(Default)]
pub struct Log {
    pub(crate) made: AtomicU64,
    /// Gathered, or sealed and not yet written.
    pub(crate) unwritten_bytes: AtomicUsize,
    pub(crate) sealer: OnceLock<Thread>,
    /// The time of the oldest record that no reported head covers, or 0.
    unsealed_since_ms: AtomicU64,
    /// Whether this boot has reported a head.
    pub(crate) has_begun: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    gathered: Gathered,
    /// What each account has added since the log became half full.
    taken: HashMap<Account, usize>,
}

#[derive(Default)]
pub(crate) struct Gathered {
    pub bytes: Vec<u8>,
    pub records: u64,
    pub dropped: u64,
    /// As [`Log::unsealed_since_ms`], of these.
    since_ms: u64,
    /// Of the dropped ones too.
    pub reach: Reach,
    /// Those that its records from blocks account for.
    pub versions: RangeSet<u64>,
}

impl Log {
    /// Never waits for the disk. While that is behind, the largest accounts' records are dropped.
    pub fn record(&self, record: &Record<'_>) {
        self.made.fetch_add(1, Relaxed);
        let State { gathered, taken } = &mut *self.state.lock();
        gathered.reach.extend(Reach::of(record));
        if gathered.since_ms == 0 {
            gathered.since_ms = record.time_ms.max(1);
            _ = (self.unsealed_since_ms).compare_exchange(0, gathered.since_ms, Relaxed, Relaxed);
        }
        let start = gathered.bytes.len();
        gathered.bytes = wire::encode_onto(record, mem::take(&mut gathered.bytes));
        let bytes = gathered.bytes.len() - start;
        if self.is_half_full() {
            let free = CAPACITY.saturating_sub(self.unwritten_bytes.load(Relaxed));
            let taken = taken.entry(record.account()).or_default();
            // † No account takes more than it leaves free, so there is room for a modest one.
            if *taken + bytes > free {
                gathered.bytes.truncate(start);
                gathered.dropped += 1;
                return;
            }
            *taken += bytes;
        } else if !taken.is_empty() {
            *taken = HashMap::new();
        }
        gathered.records += 1;
        (gathered.versions).extend(Some(record.versions()).filter(|it| !it.is_empty()));
        self.unwritten_bytes.fetch_add(bytes, Relaxed);
        if (start + 1..=start + bytes).contains(&SEAL_EARLY_BYTES) {
            self.sealer.get().inspect(|sealer| sealer.unpark());
        }
    }

    /// Whether a record should have been sealed by this cluster time. If so, it wakes the sealer, whose clock may stand still.
    pub fn is_overdue(&self, time_ms: u64) -> bool {
        let since_ms = self.unsealed_since_ms.load(Relaxed);
        // † Or a host could stall the sealer, and hide any length of reads by a kill.
        let is_late = since_ms > 0 && time_ms.abs_diff(since_ms) > SEALED_WITHIN_MS;
        // † So that a boot's first read follows a report of its chain, at any format.
        let is_late = is_late || (time_ms > 0 && !self.has_begun.load(Relaxed));
        is_late && self.sealer.get().inspect(|it| it.unpark()).is_some()
    }

    /// Once all that was taken is in a reported head.
    pub(crate) fn note_sealed(&self) {
        let state = self.state.lock();
        self.unsealed_since_ms
            .store(state.gathered.since_ms, Relaxed);
    }

    pub(crate) fn is_half_full(&self) -> bool {
        self.unwritten_bytes.load(Relaxed) > CAPACITY / 2
    }

    pub(crate) fn take(&self) -> Gathered {
        mem::take(&mut self.state.lock().gathered)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Event;

    #[test]
    fn floods_before_a_stuck_disk_leave_room_for_a_modest_app() {
        let (log, name) = (Log::default(), "n".repeat(500));
        let record = |app| Record {
            time_ms: 1,
            app,
            instance: "web",
            request_id: "",
            event: Event::List { prefix: &name },
        };
        for app in ["first", "second", "third"] {
            (0..CAPACITY / 400).for_each(|_| log.record(&record(app)));
            assert!(log.take().dropped > 0);
        }
        (0..100).for_each(|_| log.record(&record("modest")));
        assert_eq!(log.take().records, 100);
        assert!(log.unwritten_bytes.load(Relaxed) <= CAPACITY);
    }
}
