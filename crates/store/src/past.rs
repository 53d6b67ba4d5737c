//! The applied blocks that the store still has, to be read on any thread.

use std::sync::Arc;

use kedge_core::log::Block;

use crate::{Store, index::Place, state::Shared};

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

impl Iterator for PastBlocks {
    type Item = Block;

    fn next(&mut self) -> Option<Block> {
        self.places.find_map(|place| self.shared.read_block(place))
    }
}
