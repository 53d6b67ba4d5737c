//! The applied blocks that no majority may have stored yet, since the registry carries them.
//!
//! A named key's seed in such a block is not used. What needs it waits instead of going without, since another
//! node may have acknowledged its rotation by now. All else is read as ever.

use std::{collections::VecDeque, time::Duration};

use kedge_core::{
    log::{Block, Header, Space},
    timing::CONFIRM_PATIENCE,
};
use kedge_store::Store;

#[derive(Default)]
pub(crate) struct Unsaved {
    blocks: VecDeque<Applied>,
    /// No named key has changed at a later version.
    pub keys_version: u64,
    /// A majority has stored every write up to this version.
    saved: u64,
    /// The stored height whose block it last looked for among those before `blocks`.
    looked_at: Option<(u64, u64)>,
    /// While named keys are ahead of `saved`: since when, without news.
    waits_since: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Applied {
    term: u64,
    height: u64,
    version: u64,
    /// Whether the state was opened at it, or jumped there.
    is_first: bool,
}

impl Unsaved {
    /// For a state that was opened or jumped to, whose last blocks this node has not seen.
    pub fn start_at(&mut self, header: &Header) {
        let first = Applied {
            is_first: true,
            ..Applied::of(header)
        };
        *self = Self {
            blocks: [first].into(),
            keys_version: header.version,
            ..Self::default()
        };
    }

    pub fn on_applied(&mut self, block: &Block) {
        if block.entries().any(|it| it.key().1 == Space::Key) {
            self.keys_version = block.header().version;
        }
        self.blocks.push_back(Applied::of(block.header()));
    }

    /// `stored` is the newest term, and the height in its chain that a majority has stored.
    pub fn on_stored(&mut self, stored: (u64, u64), store: &Store, now: Duration) {
        let (term, height) = stored;
        // † What a seed has sealed or signed must not outlive it, so a majority must have stored it.
        let is_stored = |it: &mut Applied| it.term <= term && it.height <= height;
        let mut last = std::iter::from_fn(|| self.blocks.pop_front_if(is_stored)).last();
        // A restart while no majority can store must not hold back the keys that one has.
        if self.blocks.front().is_some_and(|it| it.is_first)
            && self.looked_at.replace(stored) != Some(stored)
        {
            let earlier = store.applied_block(height);
            last = (earlier.map(|it| Applied::of(it.header()))).take_if(is_stored);
        }
        if let Some(last) = last.filter(|it| it.version > self.saved) {
            (self.saved, self.waits_since) = (last.version, None);
        }
        let waits = self.saved < self.keys_version;
        self.waits_since = waits.then(|| self.waits_since.unwrap_or(now));
    }

    /// The version up to which seeds are stored by a majority. It stands still while no key changes.
    pub fn seeds_version(&self) -> u64 {
        self.saved.min(self.keys_version)
    }

    /// Whether a later seed is not worth waiting for.
    pub fn is_stuck(&self, now: Duration) -> bool {
        (self.waits_since).is_some_and(|since| now >= since + CONFIRM_PATIENCE)
    }
}

impl Applied {
    fn of(header: &Header) -> Self {
        Self {
            term: header.term,
            height: header.height,
            version: header.version,
            is_first: false,
        }
    }
}
