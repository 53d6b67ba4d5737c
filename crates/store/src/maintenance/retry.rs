//! Reading values again where a read has failed. One that is still there needs no copy, and so no room.

use crate::{
    Store,
    index::{PackedKey, Placed},
    state::Shared,
    tuning::Room,
};

/// Between passes.
const REST_TICKS: u64 = 5;

#[derive(Default)]
pub(super) struct Retry {
    /// Where the pass goes on.
    next: PackedKey,
    /// The first tick at which the next step may run.
    due: u64,
    /// Whether any were read that the disk may still have as missing.
    pub has_found: bool,
}

pub(super) struct Retried {
    found: Vec<(PackedKey, Placed)>,
    /// `None` at the end of the index.
    next: Option<PackedKey>,
}

pub(super) fn run(shared: &Shared, start: &[u8], mut room: Room) -> Retried {
    let (state, mut doubted, mut next) = (shared.state.read(), Vec::new(), None);
    let unseen = state.index.scan_missing(start, room.items, |key, entry| {
        if room.is_used_up() {
            next = Some(key.to_vec());
            return false;
        }
        for placed in entry.placed_values().filter(|it| it.place.is_doubted()) {
            room.take(1, placed.value.len as usize);
            doubted.push((key.to_vec(), state.locate(placed)));
        }
        true
    });
    drop(state);
    let found = doubted
        .into_iter()
        .inspect(|_| shared.count_read())
        .filter(|(_, it)| it.read().is_some());
    Retried {
        found: found.map(|(key, it)| (key, it.placed)).collect(),
        next: next.or(unseen),
    }
}

impl Store {
    pub(super) fn next_retry(&self) -> Option<PackedKey> {
        let has_doubts = !self.shared.state.read().index.totals().doubted.is_empty();
        let retry = &self.maintenance.retry;
        ((has_doubts || retry.has_found) && self.maintenance.ticks >= retry.due)
            .then(|| retry.next.clone())
    }

    /// For an open, which can wait for the disk.
    pub(crate) fn retry_here(&mut self, room: Room) {
        if !self.shared.state.read().index.totals().doubted.is_empty() {
            self.retried(run(&self.shared, &[], room));
        }
    }

    pub(super) fn retried(&mut self, Retried { found, next }: Retried) {
        for of_key in found.chunk_by(|a, b| a.0 == b.0) {
            let (key, index) = (&of_key[0].0, &mut self.shared.state.write().index);
            let entry = index.get(key);
            // A peer's copy may have come meanwhile, and is on a better sector.
            let is_unmoved =
                |it: &Placed| entry.as_ref().and_then(|e| e.placed(it.value)) == Some(*it);
            let places = of_key.iter().map(|(_, it)| *it).filter(is_unmoved);
            index.place(key, &Vec::from_iter(places.map(Placed::undoubted)));
        }
        let (now, retry) = (self.maintenance.ticks, &mut self.maintenance.retry);
        retry.has_found |= !found.is_empty();
        retry.due = match next {
            Some(_) => now + u64::from(found.is_empty()),
            None => now + REST_TICKS,
        };
        // That leaves the log's list of them behind.
        if next.is_none() && std::mem::take(&mut retry.has_found) {
            self.maintenance.checkpoints.want();
        }
        retry.next = next.unwrap_or_default();
    }
}
