//! Where on disk the applied blocks lie that are still kept.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{Tuning, index::Place};

/// Beyond those that its bytes need. Each boot begins one, and each is held open.
const SPARE_SEGMENTS: usize = 16;

/// Where a frame lies, with its values.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Extent {
    pub place: Place,
    pub len: u32,
}

/// An unbroken run of blocks that ends with the applied one.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "(VecDeque<Extent>, u64)")]
pub struct History {
    blocks: VecDeque<Extent>,
    bytes: u64,
    /// How many of the blocks each segment has.
    #[serde(skip)]
    by_segment: BTreeMap<u32, usize>,
}

impl From<(VecDeque<Extent>, u64)> for History {
    fn from((blocks, _): (VecDeque<Extent>, u64)) -> Self {
        let mut history = Self::default();
        blocks.into_iter().for_each(|it| history.add(it));
        history
    }
}

impl History {
    /// The applied block has depth 0, its parent 1.
    pub fn at_depth(&self, depth: u64) -> Option<Extent> {
        self.blocks.iter().nth_back(depth.try_into().ok()?).copied()
    }

    pub fn segments(&self) -> BTreeSet<u32> {
        self.by_segment.keys().copied().collect()
    }

    /// Forgets the oldest blocks, until the rest take at most this much.
    pub fn trim(&mut self, bytes: u64) {
        while self.bytes > bytes {
            self.pop();
        }
    }

    /// Forgets the oldest blocks, until none is in these segments.
    pub fn leave(&mut self, segments: &[u32]) {
        while segments.iter().any(|id| self.by_segment.contains_key(id)) {
            self.pop();
        }
    }

    pub(super) fn push(&mut self, extent: Extent, tuning: &Tuning, share: u64) {
        self.add(extent);
        self.trim(tuning.history_bytes.max(share));
        let most_segments = SPARE_SEGMENTS + 2 * (self.bytes / tuning.segment_bytes) as usize;
        while self.blocks.len() > tuning.history_blocks || self.by_segment.len() > most_segments {
            self.pop();
        }
    }

    fn pop(&mut self) {
        let Some(Extent { place, len }) = self.blocks.pop_front() else {
            return;
        };
        self.bytes -= u64::from(len);
        let count = self.by_segment.entry(place.segment).or_default();
        *count -= 1;
        if *count == 0 {
            self.by_segment.remove(&place.segment);
        }
    }

    fn add(&mut self, extent: Extent) {
        self.blocks.push_back(extent);
        self.bytes += u64::from(extent.len);
        *self.by_segment.entry(extent.place.segment).or_default() += 1;
    }
}
