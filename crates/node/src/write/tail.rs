//! The blocks that this node has stored above the head of a registry that has started cold.
//!
//! They may have been in flight when it stopped, or it may have anchored them and gone back since. Nothing tells
//! which, and either way their writes may apply. So its first sequencer proposes them again, before any other.
//!
//! From format 7 it first *copies* them into the branch's first term, which no sequencer gets. Every node makes the
//! same copies, so those that have the blocks need none sent. The others get the newest unasked, fetch the rest, and keep what has landed however
//! many terms that takes. The sequencer's own first block is an empty one on top, whose anchor covers them all.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use kedge_core::{
    audit::WriteRecord,
    branches::are_near,
    ids::Hash,
    log::{Block, ERA_SHIFT, Header, Key, Space},
    session::{MAX_LIFETIME_LAG_MS, Stamp},
    timing::MAX_SEQUENCER_SLOW_FOR,
    view::View,
    wire,
};
use kedge_store::Store;

use crate::write::ledger::Ledger;

/// About what a busy cluster makes during one trip between regions.
const NEWEST_BLOCKS: usize = 32;
const NEWEST_BYTES: usize = 128 << 10;

/// One chain from the head, lowest first, whose last block has effects.
#[derive(Default)]
pub(crate) struct Tail(Vec<Block>);

impl Tail {
    pub fn of(store: &Store, view: &View, stamp: &Stamp) -> Self {
        let Some(first) = view.branches.on_probation(stamp.stored) else {
            return Self::default();
        };
        let starts = || view.branches.0.iter().filter(|it| it.epoch >= first.epoch);
        let is_copy = |block: &Header| starts().any(|it| it.term == block.term);
        // The cold start that ended a block's term, unless the registry is sure of an earlier end.
        let cut_short_by = |block: &Header| {
            let mut open = view.branches.open_terms(stamp.stored);
            let (start, _) = open.find(|(_, term)| *term <= block.term)?;
            (!are_near(start.term, block.term)).then_some(start)
        };
        let mut stored = store.stored_headers();
        // † A term that the registry saw end anchored nothing more, and revocations have relied on that.
        stored.retain(|it| cut_short_by(it).is_some() || is_copy(it));
        stored.retain(|it| it.version >> ERA_SHIFT <= view.era.into());
        stored.sort_by_key(|it| it.height);
        let mut joined = BTreeMap::new();
        for header in stored {
            if header.parent == stamp.head.hash || joined.contains_key(&header.parent) {
                let hash = header.head().hash;
                joined.extend(store.block(&hash).map(|block| (hash, block)));
            }
        }
        // By version, since a later term may have only a part of it. A handover must not change over to the copies.
        let written = joined.values().filter(|it| it.entries().len() > 0);
        let last = written.max_by_key(|it| (it.header().version, Reverse(it.header().term)));
        let chain = std::iter::successors(last, |it| joined.get(&it.header().parent));
        let mut chain = Vec::from_iter(chain.cloned());
        chain.reverse();
        let mut changed = BTreeSet::new();
        // † An older state may lack a renewal. A tail that it denied would come back after reads have begun.
        let can_judge = store.applied().head() == stamp.head;
        let late = (chain.iter().filter(|_| can_judge)).position(|it| {
            let stopped_ms = cut_short_by(it.header()).unwrap_or(first).stopped_ms;
            was_too_late(it, stopped_ms, store, &mut changed)
        });
        chain.truncate(late.unwrap_or(chain.len()));
        while chain.pop_if(|it| it.entries().len() == 0).is_some() {}
        Self(chain)
    }

    pub fn version(&self) -> Option<u64> {
        self.0.last().map(|it| it.header().version)
    }

    /// The default, if it is empty.
    pub fn last_hash(&self) -> Hash {
        self.0.last().map(|it| it.head().hash).unwrap_or_default()
    }

    /// The next blocks after that one, or else its first, until they reach `bytes`.
    pub fn after(&self, hash: Hash, bytes: usize) -> &[Block] {
        let known = self.0.iter().position(|it| it.head().hash == hash);
        let rest = &self.0[known.map_or(0, |it| it + 1)..];
        let mut taken = 0;
        let fits = |it: &&Block| {
            let before = taken;
            taken += it.bytes().len();
            before < bytes
        };
        &rest[..rest.iter().take_while(fits).count()]
    }

    /// The same writes, with their versions and receipts, in blocks of this term.
    pub fn in_term(self, term: u64, floor: u64, store: &Store) -> Vec<Block> {
        let mut blocks = Vec::<Block>::new();
        for old in self.0 {
            let header = Header {
                parent: blocks
                    .last()
                    .map_or(old.header().parent, |it| it.head().hash),
                term,
                floor,
                ..old.header().clone()
            };
            let make = || {
                let body = &old.bytes()[old.listing()[0].len()..];
                let bytes = [&wire::encode(&header)[..], body].concat();
                Block::decode(bytes.into()).expect("its body has been decoded before")
            };
            blocks.push(store.block(&header.head().hash).unwrap_or_else(make));
        }
        blocks
    }

    /// Gives the ledger its copies, and returns them. Each new term takes them from there, but not from the store.
    pub fn copy_into(self, ledger: &mut Ledger, view: &View) -> Vec<Block> {
        let Some(branch) = view.branches.last() else {
            return Vec::new();
        };
        // † With anything of the present term or view in them, each term would start from nothing.
        let copies = self.in_term(branch.term, branch.epoch, &ledger.store);
        copies.iter().for_each(|it| ledger.add(it.clone()));
        copies
    }
}

/// † Tails are compared by version, so one of a term that had truly ended could oust this term's acknowledged writes.
pub(crate) fn later_term(store: &Store, view: &View, stamp: &Stamp) -> Option<u64> {
    view.branches.first_unsure_term(stamp.stored)?;
    let on_the_head =
        (store.stored_headers().into_iter()).filter(|it| it.parent == stamp.head.hash);
    let terms = on_the_head.map(|it| it.term);
    (terms.filter(|it| view.branches.ends_a_doubt(*it, stamp.stored))).max()
}

/// The copies that other regions probably lack: they heard of the cold start while the originals were on their way.
pub(crate) fn newest(mut copies: Vec<Block>) -> Vec<Block> {
    let mut bytes = 0;
    let fits = |it: &&Block| {
        bytes += it.bytes().len();
        bytes <= NEWEST_BYTES
    };
    let count = copies
        .iter()
        .rev()
        .take(NEWEST_BLOCKS)
        .take_while(fits)
        .count();
    copies.split_off(copies.len() - count)
}

/// The empty block with which a sequencer takes up the copies.
pub(crate) fn cap(last: &Block, term: u64, floor: u64) -> Block {
    let header = Header {
        height: last.head().height + 1,
        parent: last.head().hash,
        term,
        floor,
        ..last.header().clone()
    };
    Block::new(header, Vec::new(), Vec::new())
}

/// † Whether the registry would no longer have anchored it when it stopped, so that reads may have relied on that.
/// `changed` has the keys of the blocks between the store's state and this one.
fn was_too_late(
    block: &Block,
    stopped_ms: u64,
    store: &Store,
    changed: &mut BTreeSet<Key>,
) -> bool {
    let is_old = |date_ms: u64| date_ms + (MAX_SEQUENCER_SLOW_FOR.as_millis() as u64) < stopped_ms;
    let has_ended = |key: &Key| {
        let end_ms = store
            .record(key)
            .filter(|it| !it.expired)
            .and_then(|it| it.expires_ms);
        end_ms.is_some_and(|it| it.saturating_add(MAX_LIFETIME_LAG_MS) < stopped_ms)
    };
    let mut firsts = (block.effects().iter())
        .filter(|it| it.key().space == Space::Secret && changed.insert(it.key().clone()));
    WriteRecord::all(block.audit()).any(|it| is_old(it.time_ms))
        || firsts.any(|it| it.record().is_some_and(|it| !it.expired) && has_ended(it.key()))
}
