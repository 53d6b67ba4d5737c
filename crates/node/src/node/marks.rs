//! A block's writes are answered, and shown to readers, only once a majority knows of it and this node's disk *marks*
//! it as anchored.
//!
//! The registry's disks may go back, and a block that is merely stored looks like one that a failover dropped.

use std::{collections::VecDeque, time::Duration};

use kedge_core::{
    log::{Block, Header},
    timing::CONFIRM_PATIENCE,
};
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
    /// The floor of the last block whose mark is on the disk.
    pub epoch: u64,
    /// A later floor, and the place of its mark in the store's log.
    next_epoch: Option<(u64, u64)>,
}

/// How far a majority has come in this term's chain.
#[derive(Clone, Copy)]
pub(super) struct Majority {
    pub term: u64,
    pub stored: u64,
    /// Stored, or remembered as anchored. Reads go by this.
    pub known: u64,
}

struct Awaited {
    /// The lowest block that waits for it.
    height: u64,
    /// The term and height of the last block that a majority must know of.
    last: (u64, u64),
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
            self.push(header.height, change, header, hold, cx);
        }
    }

    /// For a state that was opened or jumped to.
    pub fn start_at(&mut self, store: &Store, cx: &Context) {
        let header = store.applied();
        // After a recovery, no majority may ever reach the earlier ones' heights.
        (self.awaited.iter_mut()).for_each(|it| it.last = (header.term, header.height));
        self.push(1, cx.gate.unmarked.change_all(), header, Duration::ZERO, cx);
    }

    pub fn on_closed(&mut self, cx: &Context) {
        if self.version.take().is_some() {
            self.awaited.clear();
            (self.epoch, self.next_epoch) = (0, None);
            cx.gate.unmarked.abandon();
        }
    }

    /// `tip` is the height of this node's highest block.
    pub fn advance(
        &mut self,
        store: &mut Store,
        majority: Majority,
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
        // † First, or a process that wakes from a pause would send answers that it read before.
        if (self.awaited.front()).is_some_and(|it| cx.due(it.applied_at + CONFIRM_PATIENCE)) {
            cx.gate.unmarked.abandon();
        }
        let is_marked = |it: &mut Awaited| {
            // † The registry may only carry it. A roll call can do without a minority, and so without all who know of it.
            let is_known = it.last.0 <= majority.term && it.last.1 <= majority.known;
            let is_durable = it.position.is_some_and(|it| store.is_durable(it));
            is_known && (is_durable || it.tip.is_some_and(|tip| tip < majority.stored))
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
    }

    /// Returns whether [`Self::epoch`] has changed. The next block's sync takes the mark along, so this asks for none.
    pub fn follow_epoch(&mut self, store: &Store) -> bool {
        // † Only what is on the disk outlasts a power cut.
        let marked = self.next_epoch.take_if(|it| store.is_durable(it.1));
        self.epoch = marked.map_or(self.epoch, |it| it.0);
        if store.applied().floor != self.epoch {
            (self.next_epoch).get_or_insert((store.applied().floor, store.position()));
        }
        marked.is_some()
    }

    /// † Lowers the height that a majority has `stored` to that up to which writes may be answered.
    pub fn limit(&self, stored: u64) -> u64 {
        (self.awaited.front()).map_or(stored, |it| stored.min(it.height - 1))
    }

    fn push(&mut self, height: u64, change: u64, last: &Header, hold: Duration, cx: &Context) {
        self.version = Some(last.version);
        self.awaited.push_back(Awaited {
            height,
            last: (last.term, last.height),
            change,
            version: last.version,
            position: None,
            sync_at: cx.now + hold,
            applied_at: cx.now,
            tip: None,
        });
    }
}
