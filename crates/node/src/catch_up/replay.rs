//! Fetching a long stretch of anchored blocks, as runs of heights from many peers at once.
//!
//! Runs are taken in lowest first, through the ledger like any block. So the node stays whole
//! throughout, and its watches and receipts miss nothing.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::log::{Block, Head};

use super::peers::Peers;
use crate::{
    context::Context,
    message::{Ask, RUN_BYTES},
    write::ledger::Ledger,
};

/// The run that all others wait for is asked of a second peer after this long.
const OVERDUE: Duration = Duration::from_secs(1);
/// After this many runs, the node's other work gets a turn.
const RUNS_AT_ONCE: usize = 2;

pub(super) struct Replay {
    /// The highest height that was known to be anchored at the start.
    last: u64,
    /// How many blocks make a run, by the sizes seen last.
    stride: u64,
    most: u64,
    /// By first height.
    arrived: BTreeMap<u64, Vec<Block>>,
    /// The height that the ledger has been given, and when.
    given: (u64, Duration),
}

impl Replay {
    /// Starts one if these anchored blocks, which continue the ledger's chain, leave a long way to go.
    pub fn after(blocks: &[Block], anchored: Head, ledger: &Ledger, cx: &Context) -> Option<Self> {
        let last = ledger.highest_anchored()?;
        let most = ledger.store.run_blocks();
        let is_far = last > anchored.height + most / 2 && blocks.last()?.head() == anchored;
        if !is_far {
            return None;
        }
        tracing::info!(from = anchored.height, to = last, "replaying blocks");
        Some(Self {
            last,
            stride: stride_for(blocks, most),
            most,
            arrived: BTreeMap::new(),
            given: (anchored.height, cx.now),
        })
    }

    pub fn on_run(&mut self, first: u64, blocks: Vec<Block>) {
        if (blocks.iter().zip(first..)).all(|(block, height)| block.head().height == height) {
            self.stride = self.stride.midpoint(stride_for(&blocks, self.most));
            self.arrived.entry(first).or_insert(blocks);
        }
    }

    /// Returns false once it is over. If it has failed, an ordinary question finds out why.
    pub fn advance(&mut self, ledger: &mut Ledger, peers: &mut Peers, cx: &mut Context) -> bool {
        let applied = ledger.applied().height;
        if applied < self.given.0 || applied >= self.last || cx.due(self.given.1 + peers.patience())
        {
            return false;
        }
        self.given.0 = applied;
        for _ in 0..RUNS_AT_ONCE {
            self.give_run(ledger, cx);
        }
        self.ask(peers, cx);
        !(self.given.0 == applied && peers.are_exhausted(cx))
    }

    /// Whether its peers may be out of reach, so that others should be tried beside them.
    pub fn is_stalled(&self, peers: &Peers, cx: &mut Context) -> bool {
        cx.due(self.given.1 + peers.wait(OVERDUE))
    }

    fn give_run(&mut self, ledger: &mut Ledger, cx: &mut Context) {
        let next = self.arrived.first_entry();
        let next = next.filter(|it| *it.key() <= self.given.0 + 1 && ledger.store.has_room());
        let Some(blocks) = next.map(|it| it.remove()) else {
            return;
        };
        cx.due(cx.now + Duration::from_micros(1));
        if let Some(last) = blocks
            .last()
            .map(Block::head)
            .filter(|it| it.height > self.given.0)
        {
            blocks.into_iter().for_each(|block| ledger.add(block));
            ledger.learn(last);
            self.given = (last.height, cx.now);
        }
    }

    /// Asks for the lowest heights that have neither come nor been asked for.
    fn ask(&self, peers: &mut Peers, cx: &mut Context) {
        let needed = self.given.0 + 1;
        let mut covered: Vec<_> = (self.arrived.iter())
            .map(|(&first, blocks)| (first, first + blocks.len() as u64))
            .collect();
        let mut slow = Vec::new();
        for asked in peers.asked() {
            if let Ask::Run { first, last } = asked.ask {
                match (first..=last).contains(&needed) && cx.due(asked.at + peers.wait(OVERDUE)) {
                    true => slow.push(asked.peer),
                    false => covered.push((first, last + 1)),
                }
            }
        }
        (slow.into_iter()).for_each(|peer| peers.rest(peer, cx.now + OVERDUE));
        covered.sort_unstable();
        let mut first = needed;
        for (start, end) in covered.into_iter().chain([(self.last + 1, 0)]) {
            while first < start.min(self.last + 1) {
                let may_ask = first == needed || peers.has_room(self.arrived.len() * RUN_BYTES);
                let Some(peer) = may_ask.then(|| peers.pick_for_bulk(false, cx)).flatten() else {
                    return;
                };
                let last = start.min(first + self.stride) - 1;
                peers.ask(peer, Ask::Run { first, last }, cx);
                first = last + 1;
            }
            first = first.max(end);
        }
    }
}

/// A little short, so that a source seldom has to cut a run.
fn stride_for(blocks: &[Block], most: u64) -> u64 {
    let bytes: usize = blocks.iter().map(|block| block.bytes().len()).sum();
    let fitting = (RUN_BYTES * 3 / 4 * blocks.len()).checked_div(bytes);
    (fitting.unwrap_or(1) as u64).clamp(1, most)
}
