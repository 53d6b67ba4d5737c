//! Taking back the records of writes that a recovery gave up.
//!
//! Where no peer has every record, the higher version of two wins. That is right only within one history.

use kedge_core::log::Record;

use crate::{Store, frame::Change};

impl Store {
    /// Call it just before a [copy](Self::begin_copy) from a history that has only the writes up to `shared`.
    /// The store is then like one that is behind, and has lost some records.
    pub fn give_up_above(&mut self, shared: u64) {
        let mut changes = Vec::new();
        self.shared.state.read().index.scan(&[], |key, entry| {
            changes.extend((entry.held.version > shared).then(|| undo(entry.record(key), shared)));
            true
        });
        self.merge_in_batches(changes);
    }
}

fn undo(record: Record, shared: u64) -> Change {
    let oldest = record.values().map(|it| it.version).min();
    match oldest.filter(|it| *it <= shared) {
        // † This may be the only disk with that value. The right record is no older than it, and so wins.
        Some(oldest) => Change::Put(Record {
            version: oldest.saturating_sub(1),
            ..record
        }),
        None => Change::Delete(record.key, 0),
    }
}
