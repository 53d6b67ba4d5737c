//! A write is answered only once a key node's disk says that its block was anchored.
//!
//! The registry's disks may go back, and a block that is merely stored looks like one that a failover dropped.

use std::{collections::VecDeque, time::Duration};

use kedge_store::Store;

use crate::context::Context;

/// By then the others have heard of the anchor too, and mark it with the next block that they store.
const SLOW_DISK: Duration = Duration::from_millis(100);

/// The applied blocks that may answer this node's clients, and are not yet known to be marked. Lowest first.
#[derive(Default)]
pub(super) struct Marks(VecDeque<Unmarked>);

struct Unmarked {
    height: u64,
    /// Of the mark, in the store's log.
    position: u64,
    applied_at: Duration,
    /// The highest block that this node had when its disk proved slow.
    tip: Option<u64>,
}

impl Marks {
    /// For the block that the store has just applied, or an earlier one.
    pub fn require(&mut self, height: u64, store: &mut Store, now: Duration) {
        self.0.push_back(Unmarked {
            height,
            position: store.require_applied(),
            applied_at: now,
            tip: None,
        });
    }

    /// † Lowers the height that a majority has `stored` to that up to which writes may be answered.
    pub fn limit(&mut self, stored: u64, store: &Store, tip: u64, cx: &mut Context) -> u64 {
        for it in self.0.iter_mut().rev().take_while(|it| it.tip.is_none()) {
            it.tip = cx.due(it.applied_at + SLOW_DISK).then_some(tip);
        }
        let is_marked = |it: &mut Unmarked| {
            store.is_durable(it.position) || it.tip.is_some_and(|tip| tip < stored)
        };
        while self.0.pop_front_if(is_marked).is_some() {}
        (self.0.front()).map_or(stored, |it| stored.min(it.height - 1))
    }
}
