//! Writes that this node has stored, and that a registry which started cold does not know to be anchored.
//!
//! They may have been acknowledged just before its disks went back a moment, with no disk's mark to show it.
//! So the new branch begins by repeating them, and their holders acknowledge no chain that lacks them.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    branches::{Branch, Cause, TermEnd},
    log::{Block, Header},
    session::ToRegistry,
    wire,
};
use kedge_store::Store;

use super::Node;

const RETRY: Duration = Duration::from_millis(200);
/// In each term. The registry has then had time to name this node, and has reason not to.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Leftovers {
    /// The first epoch of the branch for which it has looked.
    branch: u64,
    /// From the branch's first head, through the last that has a write.
    blocks: Vec<Block>,
    /// The present term, and since when this node has known it.
    term: (u64, Duration),
    next_claim: Duration,
}

impl Leftovers {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// The same writes, as the first blocks of a new term.
    pub fn repeated(&self, base: &Header, term: u64, floor: u64) -> Vec<Block> {
        let mut parent = base.head().hash;
        let follows = (self.blocks.first()).is_some_and(|it| it.header().parent == parent);
        let repeat = |old: &Block| {
            let header = Header {
                parent,
                term,
                floor,
                ..old.header().clone()
            };
            parent = header.head().hash;
            let body = &old.bytes()[wire::encode(old.header()).len()..];
            Block::decode([&wire::encode(&header), body].concat().into()).ok()
        };
        let blocks = self.blocks.iter().filter(|_| follows);
        blocks.map_while(repeat).collect()
    }
}

impl Node {
    pub(super) fn review_leftovers(&mut self) {
        let (view, stamp, it) = (&self.cx.view, &self.knowledge.stamp, &mut self.leftovers);
        // The cold starts since the last block that was anchored.
        let branches = view.branches.0.iter().rev();
        let is_unproven =
            |it: &&Branch| it.cause == Cause::ColdStart && it.after.head == stamp.head;
        let first = branches.take_while(is_unproven).last();
        let ledger = self.ledger.as_ref();
        let Some((first, ledger)) = first.zip(ledger).filter(|_| !self.role.is_fenced()) else {
            *it = Leftovers::default();
            return;
        };
        if std::mem::replace(&mut it.branch, view.branches.since_epoch()) != it.branch {
            let is_of_this_history = |it: &Header| !view.branches.disowns(it.floor);
            it.blocks = left_above(first, &ledger.store, is_of_this_history);
        }
        if it.term.0 != stamp.term {
            it.term = (stamp.term, self.cx.now);
        }
        if let Some(last) = it.blocks.last().map(Block::header)
            && self.cx.every(&mut it.next_claim, RETRY)
        {
            let (term, height) = (last.term, last.height);
            let claim = ToRegistry::Leftovers(TermEnd { term, height });
            self.cx
                .tell_registry(self.replicas.best(self.cx.now), claim);
        }
    }

    /// † A majority has stored each acknowledged write, so no chain without it is anchored.
    pub(super) fn holds_out_for_leftovers(&self) -> bool {
        let (it, ledger) = (&self.leftovers, self.ledger.as_ref());
        let Some((last, ledger)) = it.blocks.last().map(Block::header).zip(ledger) else {
            return false;
        };
        let repeats = |block: &Block| {
            let new = block.header();
            (new.term, new.height, new.body) == (it.term.0, last.height, last.body)
        };
        self.cx.now < it.term.1 + PATIENCE && !ledger.chain_to(ledger.tip()).iter().any(repeats)
    }
}

/// The longest chain of the latest term above the head that the branch began with.
fn left_above(branch: &Branch, store: &Store, counts: impl Fn(&Header) -> bool) -> Vec<Block> {
    // † An earlier term's end may have promised that its blocks would never apply.
    let terms = branch.after.term..branch.term;
    let stored = store.stored_headers().into_iter();
    let stored = stored.filter(|it| terms.contains(&it.term) && counts(it));
    let stored = BTreeMap::from_iter(stored.map(|it| ((it.height, it.term), it)));
    let mut chains = BTreeMap::from([(branch.after.head.hash, None)]);
    for header in stored.values() {
        if chains.contains_key(&header.parent) {
            chains.insert(header.head().hash, Some(header));
        }
    }
    let tip = (chains.values().flatten()).max_by_key(|it| (it.term, it.height));
    let headers = std::iter::successors(tip.copied(), |it| chains[&it.parent]);
    let headers = Vec::from_iter(headers).into_iter().rev();
    let mut blocks = Vec::from_iter(headers.map_while(|it| store.block(&it.head().hash)));
    let last_write = blocks.iter().rposition(|it| it.entries().len() > 0);
    blocks.truncate(last_write.map_or(0, |it| it + 1));
    blocks
}
