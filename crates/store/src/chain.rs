//! The blocks that are stored but not applied, and where the recently applied ones lie.

mod history;

use std::collections::{BTreeMap, BTreeSet};

use kedge_core::{
    ids::Hash,
    log::{Block, Head, Header},
};

use crate::{
    Tuning,
    frame::{self, Change, Frame},
    index::Place,
    state::State,
};

pub use history::{Extent, History};

const HISTORY_DIVISOR: u64 = 8;

#[derive(Default)]
pub struct Chain {
    stored: BTreeMap<Hash, Stored>,
    heads: BTreeSet<Head>,
    /// How many of them are not whole.
    damaged: usize,
    pub history: History,
}

pub struct Stored {
    pub header: Header,
    /// Only a replay fills this in.
    pub changes: Vec<Change>,
    /// Of each put's value.
    pub places: Vec<Place>,
    pub extent: Extent,
    /// `None` during a replay, which applies most blocks without needing them whole, and after it if a value is damaged.
    pub block: Option<Block>,
}

impl Chain {
    pub fn get(&self, hash: &Hash) -> Option<&Stored> {
        self.stored.get(hash)
    }

    /// Lowest first.
    pub fn all(&self) -> impl Iterator<Item = &Stored> {
        self.heads.iter().map(|head| &self.stored[&head.hash])
    }

    /// Takes in a block's frame, which the log has at `extent` with its values at `places`.
    pub fn add(&mut self, frame: Frame, extent: Extent, places: Vec<Place>) {
        if let Frame::Block {
            header, changes, ..
        } = frame
        {
            self.insert(Stored {
                header,
                changes,
                places,
                extent,
                block: None,
            });
        }
    }

    pub fn insert(&mut self, stored: Stored) {
        let head = stored
            .block
            .as_ref()
            .map_or_else(|| stored.header.head(), Block::head);
        self.remove(&head.hash);
        self.damaged += usize::from(stored.block.is_none());
        self.heads.insert(head);
        self.stored.insert(head.hash, stored);
    }

    pub fn has_damaged(&self) -> bool {
        self.damaged > 0
    }

    /// Takes out those that `is_taken` picks.
    pub fn take(&mut self, is_taken: impl Fn(&Stored) -> bool) -> Vec<Stored> {
        let taken = self.stored.iter().filter(|(_, it)| is_taken(it));
        let hashes = Vec::from_iter(taken.map(|(hash, _)| *hash));
        hashes.iter().filter_map(|it| self.remove(it)).collect()
    }

    /// Moves the state to an anchored header, applying whichever of its ancestors are stored.
    /// Returns those, so that they are freed after the caller has unlocked the state.
    pub fn advance(&mut self, state: &mut State, header: &Header, tuning: &Tuning) -> Vec<Stored> {
        let (head, values) = (header.head(), state.index.totals().value_bytes);
        let path = self.take_path(state.head, head, values, tuning);
        let mut before = (state.head.hash, state.applied.digest);
        for stored in &path {
            let Some(block) = &stored.block else {
                frame::apply_changes(&mut state.index, &stored.changes, &stored.places);
                continue;
            };
            let is_exact = before == (stored.header.parent, state.index.totals().digest);
            frame::apply_block(&mut state.index, block, &stored.places, is_exact);
            before = (block.head().hash, stored.header.digest);
        }
        (state.applied, state.head) = (header.clone(), head);
        path
    }

    /// The stored ancestors of an anchored head, lowest first, which the caller must apply.
    pub fn take_path(&mut self, from: Head, to: Head, values: u64, tuning: &Tuning) -> Vec<Stored> {
        let (mut path, mut base) = (Vec::new(), to.hash);
        while let Some(stored) = self.remove(&base) {
            base = stored.header.parent;
            path.push(stored);
        }
        if base != from.hash {
            self.history = History::default();
        }
        path.reverse();
        for stored in &path {
            self.history
                .push(stored.extent, tuning, values / HISTORY_DIVISOR);
        }
        self.drop_excluded(to);
        path
    }

    // † A block goes only when an anchored head excludes or covers it.
    fn drop_excluded(&mut self, anchored: Head) {
        let (mut excluded, mut highest) = (BTreeSet::new(), anchored.height);
        for head in &self.heads {
            if head.height > highest + 1 {
                break;
            }
            let parent = &self.stored[&head.hash].header.parent;
            let is_excluded = match head.height.saturating_sub(anchored.height) {
                0 => true,
                1 => *parent != anchored.hash,
                _ => excluded.contains(parent),
            };
            if is_excluded {
                excluded.insert(head.hash);
                highest = highest.max(head.height);
            }
        }
        excluded.iter().for_each(|hash| drop(self.remove(hash)));
    }

    fn remove(&mut self, hash: &Hash) -> Option<Stored> {
        let stored = self.stored.remove(hash)?;
        self.damaged -= usize::from(stored.block.is_none());
        self.heads.remove(&Head {
            height: stored.header.height,
            hash: *hash,
        });
        Some(stored)
    }
}
