//! Telling the registry of this term's blocks: who has stored them, and while they are few the blocks
//! themselves, which saves a write one round trip and one sync.

use std::{collections::VecDeque, time::Duration};

use kedge_core::{
    carry::{CarryKey, MAX_CARRIED_BYTES},
    format::Format,
    log::{Block, Head},
    session::{Anchor, Stamp, ToRegistry},
};

use super::tally::{FAR, Tally, spans_regions};
use crate::{context::Context, replicas::Replicas};

const RETRY: Duration = Duration::from_millis(200);
const MAX_NEAR_BYTES: usize = 4 << 10;
/// How long the anchor of a carried block waits to share the registry's sync with the next block.
const HOLD: Duration = Duration::from_millis(3);

pub(super) struct Anchoring {
    term: u64,
    base: Head,
    key: CarryKey,
    /// † No lower block is anchored alone. That would end the probation, and with it any claim of the tail's rest.
    pub least: u64,
    /// The height that the registry knows a majority to have stored.
    pub recorded: u64,
    /// The height that this node knows a majority to have stored.
    pub stored: u64,
    /// The height last sent in an anchor, and since when the registry has not moved towards it.
    requested: Option<(u64, Duration)>,
    /// The height last sent to be carried, and when this run of carried blocks began.
    carried: (u64, Duration),
    /// The height that the leader was last told to be on this node's disk.
    synced: u64,
    /// The last block that may hold a new generation's seed.
    seeded: u64,
    /// An anchor that no client waits for, with its deadline.
    held: Option<(ToRegistry, Duration)>,
    /// The height of each unanchored block that has lifetimes, and the time from which they count.
    pub lifetimes: VecDeque<(u64, u64)>,
}

impl Anchoring {
    pub fn new(stamp: &Stamp, key: CarryKey) -> Self {
        Self {
            term: stamp.term,
            base: stamp.head,
            key,
            least: 0,
            recorded: stamp.stored,
            stored: stamp.stored,
            requested: None,
            synced: 0,
            seeded: 0,
            held: None,
            lifetimes: VecDeque::new(),
            carried: (stamp.head.height, Duration::ZERO),
        }
    }

    pub fn on_stamp(&mut self, stamp: &Stamp, now: Duration) {
        if stamp.stored <= self.recorded {
            return;
        }
        self.recorded = stamp.stored;
        self.requested = self
            .requested
            .filter(|(height, _)| *height > stamp.stored)
            .map(|(height, _)| (height, now));
        // The registry holds nothing, so the chain may have broken at a lost message.
        if stamp.head.height == stamp.stored && now >= self.carried.1 + RETRY {
            self.carried = (stamp.stored, now);
        }
    }

    pub fn anchor(
        &mut self,
        flight: &VecDeque<Block>,
        tally: &mut Tally,
        stamp: &Stamp,
        replicas: &Replicas,
        cx: &mut Context,
    ) {
        let leader = stamp.leader;
        if let Some((anchor, _)) = self.held.take_if(|(_, until)| cx.due(*until)) {
            cx.tell_registry(leader, anchor);
        }
        self.tell_of_own_disk(tally, leader, cx);
        let is_retry = self
            .requested
            .take_if(|(_, since)| cx.due(*since + RETRY))
            .is_some();
        if !std::mem::take(&mut tally.changed) && !is_retry {
            return;
        }
        let (above, since) = self.requested.unwrap_or((self.recorded, cx.now));
        let above = above.max(self.least.saturating_sub(1));
        let Some((head, storers)) = tally.choose(above, &cx.view, cx.now) else {
            return;
        };
        (self.requested, self.stored) = (Some((head.height, since)), self.stored.max(head.height));
        cx.due(since + RETRY);
        let block = flight.get(flight.partition_point(|it| it.head().height < head.height));
        let idle = block.filter(|it| it.entries().len() == 0);
        let anchor = ToRegistry::Anchor(Anchor {
            version: block.map(|it| it.header().version),
            term: self.term,
            base: self.base,
            head,
            known_height: stamp.head.height,
            storers,
            // † The block's own: the sequencer's view may be newer than what judged its writers.
            floor: block.map_or(0, |it| it.header().floor),
            lifetimes_from_ms: self.lifetimes_from_ms(head.height),
            idle: idle.map(|it| it.header().clone().into()),
        });
        let held = self.held.take();
        if !is_retry && head.height <= self.carried.0 {
            let until = held.map_or(cx.now + HOLD, |(_, until)| until);
            cx.due(until);
            self.held = Some((anchor, until));
            return;
        }
        let nearest = replicas.best(cx.now);
        if is_retry && nearest != leader {
            cx.tell_registry(nearest, anchor.clone());
        }
        cx.tell_registry(leader, anchor);
    }

    /// The leader tells the witnesses of a carried block once a second disk has it.
    fn tell_of_own_disk(&mut self, tally: &Tally, leader: u8, cx: &mut Context) {
        let is_wanted =
            cx.view.format >= Format::V8 && !cx.view.policy.custody.witnesses.is_empty();
        let own = (cx.seat.filter(|_| is_wanted)).and_then(|it| tally.height_of(it));
        let height = own.unwrap_or(0).min(self.carried.0);
        if height > self.synced.max(self.recorded) {
            let term = self.term;
            self.synced = height;
            cx.tell_registry(leader, ToRegistry::Synced { term, height });
        }
    }

    /// Sends every block that the registry has not heard of, up to the last write, or none: it takes only a whole chain.
    pub fn carry(&mut self, flight: &VecDeque<Block>, tally: &Tally, leader: u8, cx: &mut Context) {
        let above = |height: u64| {
            flight.range(flight.partition_point(|block| block.head().height <= height)..)
        };
        if cx.view.policy.generations.pending(cx.view.era).is_some() {
            self.seeded = flight.back().map_or(self.seeded, |it| it.head().height);
        }
        // † The registry's copy is sealed under generation 0, which a rotation takes to be stolen.
        if self.stored < self.seeded {
            return;
        }
        let unsent = above(self.carried.0.max(self.stored));
        let is_worth_it = |block: &Block| match cx.view.policy.custody.witnesses.is_empty() {
            true => !block.is_empty(),
            // † They hear only of new versions. A recovery would not wait for this block, and its holder would object.
            false => block.entries().len() > 0,
        };
        let Some(end) = unsent.clone().rposition(is_worth_it) else {
            return;
        };
        let unsent = unsent.take(end + 1);
        // Half, since the registry lets go of blocks a little after this node does.
        let bytes: usize = above(self.stored).map(|block| block.bytes().len()).sum();
        let limit = if is_far(tally, cx) {
            MAX_CARRIED_BYTES / 2
        } else {
            MAX_NEAR_BYTES
        };
        // While nothing is stored, each carried block is one more that readers must fetch.
        if bytes > limit || tally.is_overdue(self.stored + 1, cx.now) {
            return;
        }
        if let Some((anchor, _)) = self.held.take() {
            cx.tell_registry(leader, anchor);
        }
        let last = unsent.clone().next_back();
        let version = last.map(|block| block.header().version);
        let blocks: Vec<_> = unsent.map(|block| self.key.seal(block)).collect();
        self.carried.0 = blocks
            .last()
            .map_or(self.carried.0, |block| block.head.height);
        cx.count(|counters| &counters.blocks_carried, blocks.len() as u64);
        cx.tell_registry(
            leader,
            ToRegistry::Carry {
                term: self.term,
                blocks,
                lifetimes_from_ms: self.lifetimes_from_ms(self.carried.0),
                version,
            },
        );
    }

    fn lifetimes_from_ms(&self, through: u64) -> Option<u64> {
        let covered = self
            .lifetimes
            .iter()
            .take_while(|(height, _)| *height <= through);
        covered.map(|&(_, from_ms)| from_ms).min()
    }
}

pub(super) fn is_far(tally: &Tally, cx: &Context) -> bool {
    tally.quorum_wait() >= FAR && spans_regions(cx)
}
