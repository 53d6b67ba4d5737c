//! The applied blocks that the store still has, to be read on any thread.

use std::sync::Arc;

use kedge_core::log::Block;

use crate::{Store, index::Place, state::Shared, tuning::Room};

/// Reads them from disk, newest first, and skips those that are damaged or have gone since.
pub struct PastBlocks {
    shared: Arc<Shared>,
    places: std::vec::IntoIter<Place>,
}

impl Store {
    pub fn past_blocks(&self) -> PastBlocks {
        let extents = (0..).map_while(|depth| self.chain.history.at_depth(depth));
        PastBlocks {
            shared: self.shared.clone(),
            places: Vec::from_iter(extents.map(|extent| extent.place)).into_iter(),
        }
    }
}

/// Consecutive applied blocks, which it reads from disk, lowest first. It ends at one that is damaged or has gone.
pub struct Run(PastBlocks);

impl Store {
    pub fn run_blocks(&self) -> u64 {
        self.shared.tuning.run_blocks
    }

    /// From height `first` through `last`, or until they have about `bytes` or are a full run. Empty unless the history has `first`.
    pub fn run(&self, first: u64, last: u64, bytes: usize) -> Run {
        let extent =
            |height| (self.chain.history).at_depth(self.applied.height.checked_sub(height)?);
        let mut room = Room {
            items: usize::MAX,
            bytes,
        };
        let extents = (first..=last)
            .take(self.run_blocks() as usize)
            .map_while(extent);
        let places = extents.take_while(|it| room.take(1, it.len as usize));
        Run(PastBlocks {
            shared: self.shared.clone(),
            places: Vec::from_iter(places.map(|extent| extent.place)).into_iter(),
        })
    }
}

impl Run {
    pub fn is_empty(&self) -> bool {
        self.0.places.as_slice().is_empty()
    }

    pub fn read(self) -> impl Iterator<Item = Block> {
        let PastBlocks { shared, places } = self.0;
        places.map_while(move |place| shared.read_block(place))
    }
}

impl Iterator for PastBlocks {
    type Item = Block;

    fn next(&mut self) -> Option<Block> {
        self.places.find_map(|place| self.shared.read_block(place))
    }
}
