//! The batches of changes that led to the present view, for nodes that are a little behind.

use std::{collections::VecDeque, sync::Arc};

use kedge_core::{view::Change, wire};

/// Ten seconds and more of a thousand orders a second. A node that is further behind gets the whole view.
const MAX_BATCHES: usize = 16_384;
const MAX_BYTES: usize = 16 << 20;

#[derive(Clone, Default)]
pub(crate) struct History {
    /// Newest last, each with the bytes of all before it.
    batches: VecDeque<(usize, Arc<Vec<Change>>)>,
    bytes: usize,
}

impl History {
    pub fn push(&mut self, batch: Vec<Change>) {
        let before = self.bytes;
        self.bytes += wire::encode(&batch).len();
        self.batches.push_back((before, Arc::new(batch)));
        while let Some(&(oldest, _)) = self.batches.front()
            && (self.batches.len() > MAX_BATCHES || self.bytes - oldest > MAX_BYTES)
        {
            self.batches.pop_front();
        }
    }

    pub fn clear(&mut self) {
        self.batches.clear();
    }

    /// The newest `count` batches and their bytes, if all are kept.
    pub fn newest(&self, count: u64) -> Option<(Vec<Arc<Vec<Change>>>, usize)> {
        let first = self.batches.len().checked_sub(count.try_into().ok()?)?;
        let batches = self.batches.range(first..).map(|(_, it)| it.clone());
        Some((batches.collect(), self.bytes - self.batches.get(first)?.0))
    }
}
