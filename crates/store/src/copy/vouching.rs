//! Seeing that peers have every value without a place, when there is no room to keep them.
//!
//! Any damaged segment may hold such a value's last copy, so all stay, and their repair needs twice their room.

use std::collections::BTreeSet;

use super::unpack::Values;
use crate::{Store, index::Place};

/// The versions of the values that peers have sent, and that were not kept.
#[derive(Default)]
pub(super) struct Vouched(pub BTreeSet<u64>);

impl Store {
    pub(super) fn needs_vouching(&self) -> bool {
        self.keeps_unreadable_segments() && self.awaits_room()
    }

    pub(super) fn vouch_for(&mut self, values: Values) {
        self.copy.is_resting &= values.is_empty();
        let vouched = &mut self.copy.vouched.0;
        vouched.extend(values.iter().map(|((_, it), _)| it.version));
        if self.copy.next_value.is_some() {
            return;
        }
        let (state, mut has_all) = (self.shared.state.read(), true);
        state.index.scan_missing(&[], usize::MAX, |_, entry| {
            let mut unplaced = entry
                .placed_values()
                .filter(|it| it.place == Place::MISSING);
            has_all = unplaced.all(|it| vouched.contains(&it.value.version));
            has_all
        });
        drop(state);
        // † What reads as damage may read right later, and a peer that gives some values may lack others.
        if has_all {
            vouched.clear();
            self.end_search();
        }
    }
}
