//! A block's writes are answered, and shown to readers, only once this node's disk *marks* it as anchored.
//!
//! The registry's disks may go back, and a block that is merely stored looks like one that a failover dropped.

use std::{collections::VecDeque, time::Duration};

use kedge_core::{log::Block, timing::CONFIRM_PATIENCE};
use kedge_store::Store;

use crate::context::Context;

/// By then the others have heard of the anchor too, and mark it with the next block that they store.
const SLOW_DISK: Duration = Duration::from_millis(100);
/// While changes come closer together than this, a mark that no write or read waits for is held as long as the last gap.
/// It then shares the next block's sync, which it would otherwise delay.
const LONGEST_HOLD: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Marks {
    /// Oldest first.
    awaited: VecDeque<Awaited>,
    /// Of the state that the store has applied, or is about to. `None` without a store.
    version: Option<u64>,
    /// The last change whose sync has been asked for.
    required: u64,
    announced_at: Duration,
}

struct Awaited {
    /// The lowest block that waits for it.
    height: u64,
    /// Its number among the gate's unmarked changes, and the version after it.
    change: u64,
    version: u64,
    /// Of the mark in the store's log, once the block is applied.
    position: Option<u64>,
    sync_at: Duration,
    applied_at: Duration,
    /// The highest block that this node had when its disk proved slow.
    tip: Option<u64>,
}

impl Marks {
    /// For a block that is about to be applied. An idle cluster's blocks cost no second sync.
    pub fn announce(&mut self, block: &Block, has_writers: bool, cx: &Context) {
        let header = block.header();
        if self.version != Some(header.version) || (has_writers && !block.receipts().is_empty()) {
            let change = cx.gate.unmarked.change(block.entries().map(|it| it.key()));
            let gap = cx
                .now
                .saturating_sub(std::mem::replace(&mut self.announced_at, cx.now));
            let hold = Some(gap)
                .filter(|it| *it < LONGEST_HOLD)
                .unwrap_or_default();
            let hold = (hold * crate::switch!("K_HOLD", 1) as u32).min(LONGEST_HOLD);
            self.push(header.height, change, header.version, hold, cx);
        }
    }

    /// For a state that was opened or jumped to.
    pub fn start_at(&mut self, store: &Store, cx: &Context) {
        self.push(
            1,
            cx.gate.unmarked.change_all(),
            store.applied().version,
            Duration::ZERO,
            cx,
        );
    }

    pub fn on_closed(&mut self, cx: &Context) {
        if self.version.take().is_some() {
            self.awaited.clear();
            cx.gate.unmarked.abandon();
        }
    }

    /// `stored` is the height that a majority has stored, and `tip` that of this node's highest block.
    pub fn advance(
        &mut self,
        store: &mut Store,
        stored: u64,
        tip: u64,
        has_requests: bool,
        cx: &mut Context,
    ) {
        for it in self
            .awaited
            .iter_mut()
            .rev()
            .take_while(|it| it.tip.is_none())
        {
            it.position.get_or_insert_with(|| store.position());
            it.tip = cx.due(it.applied_at + SLOW_DISK).then_some(tip);
        }
        let is_marked = |it: &mut Awaited| {
            it.position.is_some_and(|it| store.is_durable(it))
                || it.tip.is_some_and(|tip| tip < stored)
        };
        if let Some(last) = std::iter::from_fn(|| self.awaited.pop_front_if(is_marked)).last() {
            cx.gate.unmarked.on_marked(last.change, last.version);
        }
        let held = self
            .awaited
            .partition_point(|it| it.change <= self.required);
        if let Some((first, last)) = self.awaited.get(held).zip(self.awaited.back())
            && (has_requests || cx.due(first.sync_at))
        {
            store.require_applied();
            self.required = last.change;
        }
        if self
            .awaited
            .front()
            .is_some_and(|it| cx.due(it.applied_at + CONFIRM_PATIENCE))
        {
            cx.gate.unmarked.on_stuck();
        }
    }

    /// † Lowers the height that a majority has `stored` to that up to which writes may be answered.
    pub fn limit(&self, stored: u64) -> u64 {
        (self.awaited.front()).map_or(stored, |it| stored.min(it.height - 1))
    }

    fn push(&mut self, height: u64, change: u64, version: u64, hold: Duration, cx: &Context) {
        self.version = Some(version);
        self.awaited.push_back(Awaited {
            height,
            change,
            version,
            position: None,
            sync_at: cx.now + hold,
            applied_at: cx.now,
            tip: None,
        });
    }
}
