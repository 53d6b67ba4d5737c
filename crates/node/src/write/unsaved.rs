//! The applied blocks that no majority may have stored yet, since the registry carries them.
//!
//! A named key's seed in such a block is not used. Reads wait for it instead of going without, since another
//! node may have acknowledged its rotation by now.

use std::collections::VecDeque;

use kedge_core::log::{Block, Header, Space};
use kedge_store::Store;

#[derive(Default)]
pub(crate) struct Unsaved {
    blocks: VecDeque<Applied>,
    /// No named key has changed at a later version.
    pub keys_version: u64,
}

struct Applied {
    term: u64,
    height: u64,
    version: u64,
    may_bring_seed: bool,
}

impl Unsaved {
    /// For a state that was opened or jumped to, whose last blocks this node has not seen.
    pub fn start_at(&mut self, header: &Header, store: &mut Store) {
        store.set_saved(None);
        self.blocks.clear();
        self.keys_version = header.version;
        self.push(header, true);
    }

    pub fn on_applied(&mut self, block: &Block) {
        let mut of_keys = block
            .entries()
            .filter(|it| it.key().1 == Space::Key)
            .peekable();
        if of_keys.peek().is_some() {
            self.keys_version = block.header().version;
        }
        self.push(block.header(), of_keys.any(|it| it.brought().is_some()));
    }

    /// `stored` is the newest term, and the height in its chain that a majority has stored.
    pub fn on_stored(&mut self, (term, height): (u64, u64), store: &mut Store) {
        let is_stored = |it: &mut Applied| it.term <= term && it.height <= height;
        if let Some(last) = std::iter::from_fn(|| self.blocks.pop_front_if(is_stored)).last() {
            store.set_saved(Some(last.version));
        }
    }

    /// Reads whose confirmed head is higher must wait.
    pub fn readable_height(&self, applied: u64) -> Option<u64> {
        let first = self.blocks.iter().find(|it| it.may_bring_seed);
        first.map_or(Some(applied), |it| it.height.checked_sub(1))
    }

    fn push(&mut self, header: &Header, may_bring_seed: bool) {
        self.blocks.push_back(Applied {
            term: header.term,
            height: header.height,
            version: header.version,
            may_bring_seed,
        });
    }
}
