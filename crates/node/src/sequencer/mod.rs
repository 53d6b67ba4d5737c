//! The sequencer of one term: it makes blocks of forwarded writes, and gets them anchored.
//!
//! † A term's blocks are one chain, which starts at the head that came with the term. So a process
//! starts a term at most once, and only with that head applied.

mod draft;
mod inbox;
mod tally;

use std::{collections::VecDeque, time::Duration};

use draft::Draft;
pub(crate) use draft::{Facts, write_key};
pub(crate) use inbox::Inbox;
use kedge_core::{
    log::{Block, DigestKey, Head, Header},
    seats::{Seat, Seats},
    session::{Anchor, ToRegistry},
    write::Receipt,
};
use tally::Tally;

use crate::{
    context::Context, message::Spread, receipts::Receipts, relay::Ack, replicas::Replicas,
};

/// Enough for 200 MB/s across regions.
pub(crate) const MAX_FLIGHT_BYTES: usize = 32 << 20;
pub(crate) const MAX_FLIGHT_BLOCKS: usize = 512;
/// Small enough that no block holds up a link for long.
const MAX_BLOCK_BYTES: usize = 1 << 20;
/// Each block costs every node a sync, so blocks are further apart in a larger cluster.
const SPACING_PER_NODE: Duration = Duration::from_micros(100);
const IDLE_PERIOD: Duration = Duration::from_millis(200);
const ANCHOR_RETRY: Duration = Duration::from_millis(200);

pub(crate) struct Sequencer {
    pub term: u64,
    base: Head,
    draft: Draft,
    tally: Tally,
    flight: VecDeque<Block>,
    flight_bytes: usize,
    anchored: Head,
    /// Whether some node waits to hear of `anchored`.
    has_news: bool,
    made_at: Option<Duration>,
    next_expiry: Duration,
    /// When a block last went out, or the head last moved.
    stirred_at: Duration,
    /// The height last sent to the registry, and since when the head has not moved towards it.
    requested: Option<(u64, Duration)>,
}

impl Sequencer {
    pub fn new(
        term: u64,
        base: &Header,
        digest_key: DigestKey,
        receipts: &Receipts,
        prompt: Seats,
        cx: &Context,
    ) -> Self {
        tracing::info!(term, height = base.height, "sequencing");
        cx.count(|counters| &counters.terms_sequenced, 1);
        Self {
            term,
            base: base.head(),
            draft: Draft::new(base, cx.view.era, digest_key, receipts),
            tally: Tally::new(prompt, cx),
            flight: VecDeque::new(),
            flight_bytes: 0,
            anchored: base.head(),
            has_news: false,
            made_at: None,
            next_expiry: Duration::ZERO,
            stirred_at: cx.now,
            requested: None,
        }
    }

    pub fn is_drained(&self) -> bool {
        self.flight.is_empty() && !self.has_news
    }

    pub fn on_ack(&mut self, seat: Seat, ack: Ack) {
        self.tally.on_ack(seat, ack);
    }

    pub fn on_view(&mut self, old_epoch: u64, cx: &Context) {
        self.tally.on_view(old_epoch, cx);
    }

    pub fn on_applied(&mut self, block: &Block, now: Duration) {
        self.draft.on_applied(block);
        self.flight_bytes -= self
            .flight
            .pop_front()
            .map_or(0, |block| block.bytes().len());
        self.has_news |= !block.receipts().is_empty() || !block.effects().is_empty();
        (self.anchored, self.stirred_at) = (block.head(), now);
        self.requested = self
            .requested
            .filter(|(height, _)| *height > self.anchored.height)
            .map(|(height, _)| (height, now));
    }

    pub fn forget(&mut self, receipt: &Receipt) {
        self.draft.forget(receipt);
    }

    /// The next thing to send down the tree. Without an inbox, it only finishes what it began.
    pub fn next_spread(
        &mut self,
        inbox: Option<&mut Inbox>,
        facts: &Facts<'_>,
        cx: &mut Context,
    ) -> Option<Spread> {
        self.tally.review(self.anchored.height, cx.now);
        let mut block = inbox.and_then(|inbox| self.next_block(inbox, facts, cx));
        if block.is_none()
            && !self.flight.is_empty()
            && cx.due(self.stirred_at + self.tally.lateness())
        {
            // Those who missed blocks learn of the gap from this one, and fetch the rest.
            block = self.flight.back().cloned();
        }
        if block.is_some() {
            self.stirred_at = cx.now;
        }
        let has_news = std::mem::take(&mut self.has_news);
        (block.is_some() || has_news).then(|| Spread {
            term: self.term,
            block,
            anchored: self.anchored,
            route: self.tally.route.clone(),
        })
    }

    fn next_block(
        &mut self,
        inbox: &mut Inbox,
        facts: &Facts<'_>,
        cx: &mut Context,
    ) -> Option<Block> {
        if self.flight.len() >= MAX_FLIGHT_BLOCKS || self.flight_bytes >= MAX_FLIGHT_BYTES {
            return None;
        }
        // Empty blocks show that a majority is there. They go on while earlier ones are on their
        // way, but stop when anchors do.
        let is_beat_due = self
            .made_at
            .is_none_or(|at| self.flight.len() < 3 && cx.due(at + IDLE_PERIOD));
        let spacing = SPACING_PER_NODE * cx.view.slots.len() as u32;
        let is_work_due = inbox.has(self.term)
            && (self.flight.is_empty()
                || inbox.bytes() >= MAX_BLOCK_BYTES
                || self.made_at.is_none_or(|at| cx.due(at + spacing)));
        if !is_beat_due && !is_work_due {
            return None;
        }
        if cx.now >= self.next_expiry {
            self.next_expiry = cx.now + IDLE_PERIOD / 2;
            self.draft.expire(facts);
        }
        while self.draft.bytes < MAX_BLOCK_BYTES
            && let Some(write) = inbox.take(self.term)
        {
            self.draft.take(&write, facts);
        }
        if self.draft.is_empty() && !is_beat_due {
            self.draft.bytes = 0;
            return None;
        }
        let block = self.draft.finish(self.term, cx.view.epoch);
        self.tally.on_sent(block.head(), cx.now);
        self.flight_bytes += block.bytes().len();
        self.flight.push_back(block.clone());
        self.made_at = Some(cx.now);
        Some(block)
    }

    pub fn anchor(&mut self, leader: u8, replicas: &Replicas, cx: &mut Context) {
        let is_retry = self
            .requested
            .is_some_and(|(_, since)| cx.due(since + ANCHOR_RETRY));
        if is_retry {
            self.requested = None;
        } else if !std::mem::take(&mut self.tally.changed) {
            return;
        }
        let above = self
            .requested
            .map_or(self.anchored.height, |(height, _)| height);
        let Some((head, storers)) = self.tally.choose(above, &cx.view, cx.now) else {
            return;
        };
        let since = self.requested.map_or(cx.now, |(_, since)| since);
        self.requested = Some((head.height, since));
        cx.due(since + ANCHOR_RETRY);
        let anchor = ToRegistry::Anchor(Anchor {
            term: self.term,
            base: self.base,
            head,
            storers,
        });
        let nearest = replicas.best(cx.now);
        if is_retry && nearest != leader {
            cx.tell_registry(nearest, anchor.clone());
        }
        cx.tell_registry(leader, anchor);
    }
}
