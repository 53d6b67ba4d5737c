//! The sequencer of one term: it makes blocks of forwarded writes, and gets them anchored.
//!
//! † A term's blocks are one chain, which starts at the head that came with the term. So a process
//! starts a term at most once, and only with that head applied.

mod anchoring;
mod batch;
mod draft;
mod inbox;
mod linger;
mod packing;
mod recall;
mod tally;
mod weight;
mod window;

use std::{collections::VecDeque, time::Duration};

use anchoring::{Anchoring, is_far};
pub(crate) use batch::{Batch, PackedBatch};
use draft::Draft;
pub(crate) use draft::{Facts, write_key};
pub(crate) use inbox::Inbox;
use kedge_core::{
    derive::MasterSecret,
    generations::TERM_GAP,
    log::{Block, Head, Header},
    seats::{Seat, Seats},
    session::Stamp,
    timing::IDLE_BLOCK_PERIOD,
    write::Receipt,
};
use linger::Linger;
use packing::Packing;
pub(crate) use recall::{RecallJob, Recalled};
use tally::{FAR, Tally, spans_regions};
use weight::Weight;
use window::Window;
pub(crate) use window::{MAX_FLIGHT_BLOCKS, MAX_FLIGHT_BYTES};

use crate::{
    context::Context,
    job::Work,
    message::{Message, Route, Spread},
    replicas::Replicas,
    write::{
        receipts::Receipts,
        relay::{Ack, Relay, Way},
    },
};

/// Each block costs every node a sync, so blocks are further apart in a larger cluster.
const SPACING_PER_NODE: Duration = Duration::from_micros(100);
/// Each node beyond so many adds only this, since a write's wait for its block then begins to show.
const FURTHER_SPACING: (u32, Duration) = (30, Duration::from_micros(60));
/// With one block being synced and one waiting, a third would only join the second's sync.
const BUSY_SPACING: Duration = Duration::from_millis(2);
/// Each relay has a block whole before it passes it on, so a larger one waits longer than it saves.
/// Under a heavy load the machines' time counts for more.
const QUICK_BLOCK_BYTES: usize = 16 << 10;
/// A client's revocation is done only once a block made under it is anchored.
const NEWS_PERIOD: Duration = Duration::from_millis(10);

pub(crate) struct Sequencer {
    pub term: u64,
    draft: Draft,
    /// What it has yet to send of the [tail](crate::write::tail) that it began with.
    tail: VecDeque<Block>,
    /// The tail's last copies, which follow the block that takes them up. They are no part of the flight.
    newest_copies: VecDeque<Block>,
    /// Where the tail ends, until it is applied. Only then can any write be decided.
    tail_end: Option<u64>,
    linger: Linger,
    packing: Packing,
    tally: Tally,
    anchoring: Anchoring,
    /// The blocks that are not yet both anchored and recorded as stored.
    flight: VecDeque<Block>,
    window: Window,
    weight: Weight,
    /// The last block again, for a tree that is not yet ready.
    copy: Option<Spread>,
    /// The newest of its blocks that is anchored, and the height of the newest that this node has applied.
    anchored: Head,
    applied: u64,
    /// The heights of blocks whose results some node waits to hear of.
    awaited: VecDeque<u64>,
    made_at: Option<Duration>,
    /// Of the last block.
    floor: u64,
    /// When lifetimes are next swept, unless cluster time moves from the second figure before then.
    next_sweep: (Duration, u64),
    /// When a block last went out, or left the flight.
    stirred_at: Duration,
}

impl Sequencer {
    pub fn new(
        stamp: &Stamp,
        base: &Header,
        secret: &MasterSecret,
        receipts: &Receipts,
        prompt: Seats,
        heavy_rate: u32,
        cx: &Context,
    ) -> Self {
        tracing::info!(term = stamp.term, height = base.height, "sequencing");
        cx.count(|counters| &counters.terms_sequenced, 1);
        Self {
            term: stamp.term,
            draft: draft_from(base, stamp.term, secret, receipts, cx),
            tail: VecDeque::new(),
            newest_copies: VecDeque::new(),
            tail_end: None,
            linger: Linger::default(),
            packing: Packing::new(base),
            tally: Tally::new(prompt, cx),
            anchoring: Anchoring::new(stamp, secret.carry_key()),
            flight: VecDeque::new(),
            window: Window::new(cx.now),
            weight: Weight::new(heavy_rate),
            copy: None,
            anchored: base.head(),
            applied: base.height,
            awaited: VecDeque::new(),
            made_at: None,
            floor: 0,
            next_sweep: (Duration::ZERO, 0),
            stirred_at: cx.now,
        }
    }

    pub fn begin_with(&mut self, (tail, newest_copies): (Vec<Block>, Vec<Block>)) {
        self.newest_copies = newest_copies.into();
        if let Some(end) = tail.last().map(|it| it.head().height) {
            tracing::info!(
                end,
                "proposing again the blocks that were stored before the cold start"
            );
            (self.tail, self.tail_end) = (tail.into(), Some(end));
            self.anchoring.least = end;
        }
    }

    pub fn has_applied_its_tail(&self) -> bool {
        self.tail_end == Some(self.applied)
    }

    pub fn go_on_from(
        &mut self,
        base: &Header,
        secret: &MasterSecret,
        receipts: &Receipts,
        cx: &Context,
    ) {
        self.draft = draft_from(base, self.term, secret, receipts, cx);
        (self.packing, self.tail_end) = (Packing::new(base), None);
    }

    pub fn is_drained(&self) -> bool {
        self.packing.is_empty() && self.flight.is_empty() && self.awaited.is_empty()
    }

    pub fn on_ack(&mut self, seat: Seat, ack: Ack, way: Way) {
        self.tally.on_ack(seat, ack, way);
    }

    pub fn on_wanted(&mut self, seat: Seat, now: Duration) {
        self.window.on_wanted(seat, now);
    }

    pub fn heard_since(&self, since: Duration) -> impl Iterator<Item = Seat> {
        self.tally.heard_since(since)
    }

    pub fn has_lost_its_links(&mut self, cx: &Context) -> bool {
        self.tally.has_lost_its_links(&cx.view, cx.now)
    }

    pub fn on_view(&mut self, old_epoch: u64, cx: &Context) {
        self.tally.on_view(old_epoch, cx);
    }

    pub fn on_applied(&mut self, block: &Block) {
        self.draft.on_applied(block);
        (self.anchored, self.applied) = (self.anchored.max(block.head()), block.head().height);
        self.anchoring
            .lifetimes
            .pop_front_if(|(height, _)| *height == block.head().height);
    }

    pub fn on_recalled(&mut self, recalled: Recalled, inbox: &mut Inbox) {
        inbox.put_back(self.term, self.draft.recall.on_recalled(recalled));
    }

    pub fn on_packed(&mut self, batch: PackedBatch) {
        // † The job may be from a term that this process has since given up.
        if batch.term == self.term {
            self.packing.on_packed(batch);
        }
    }

    pub fn forget(&mut self, receipt: &Receipt) {
        self.draft.forget(receipt);
    }

    /// Word that `head` is anchored, if some node waits for it.
    pub fn announce(&mut self, head: Head) -> Option<Spread> {
        if head <= self.anchored || !self.flight.iter().any(|block| block.head() == head) {
            return None;
        }
        self.anchored = head;
        self.verdict()
    }

    /// The next thing to send down the tree. Without an inbox, it only finishes what it began.
    pub fn next_spread(
        &mut self,
        inbox: Option<&mut Inbox>,
        facts: &Facts<'_>,
        cx: &mut Context,
    ) -> Option<Spread> {
        if self.copy.is_some() {
            return self.copy.take();
        }
        if let Some(copy) = self.newest_copies.pop_front_if(|_| self.tail.is_empty()) {
            return Some(self.news(Some(copy), 0));
        }
        let landed = self.anchoring.recorded.min(self.applied);
        while let Some(block) = self
            .flight
            .pop_front_if(|block| block.head().height <= landed)
        {
            self.window.on_landed(block.bytes().len(), cx.now);
            self.stirred_at = cx.now;
        }
        self.tally.review(landed, &cx.view, cx.now);
        self.tally.route.shaky.extend(cx.starved.nodes.iter());
        let (mut block, may_draft) = (self.next_block(cx), self.tail_end.is_none());
        if let Some(inbox) = inbox.filter(|_| block.is_none() && may_draft) {
            self.decide(inbox, facts, cx);
            block = self.next_block(cx);
        }
        if block.is_none()
            && self.packing.is_empty()
            && !self.flight.is_empty()
            && cx.due(self.stirred_at + self.tally.lateness())
        {
            // Those who missed blocks learn of the gap from this one, and fetch the rest. It is
            // empty, since the cause may as well be load.
            block = (self.flight.back().filter(|it| it.is_empty() || !may_draft)).cloned();
            if block.is_none() {
                self.finish_batch(facts, cx);
                block = self.next_block(cx);
            }
        }
        let Some(block) = block else {
            return self.verdict();
        };
        self.stirred_at = cx.now;
        let (tree, copy) = self.weight.trees(&block);
        self.copy = copy.map(|tree| self.news(Some(block.clone()), tree));
        Some(self.news(Some(block), tree))
    }

    fn verdict(&mut self) -> Option<Spread> {
        self.has_news().then(|| self.news(None, 0))
    }

    fn news(&mut self, block: Option<Block>, stripe: u8) -> Spread {
        // Verdicts keep to the usual tree, which keeps up the way for acks.
        let told = if stripe == 0 { self.settled() } else { 0 };
        self.awaited.retain(|&height| height > told);
        Spread {
            term: self.term,
            block,
            anchored: self.anchored,
            stored: self.anchoring.stored,
            route: Route {
                stripe,
                ..self.tally.route.clone()
            },
        }
    }

    /// The height up to which results may be released.
    fn settled(&self) -> u64 {
        self.anchoring.stored.min(self.anchored.height)
    }

    fn has_news(&self) -> bool {
        self.awaited
            .front()
            .is_some_and(|&height| height <= self.settled())
    }

    fn decide(&mut self, inbox: &mut Inbox, facts: &Facts<'_>, cx: &mut Context) {
        let underway = self.flight.len() + self.packing.len();
        if underway >= MAX_FLIGHT_BLOCKS || self.window.is_shut() || self.packing.is_full() {
            return;
        }
        // The next term leaps over twice as many, and no block has the other half.
        if self.draft.unapplied_versions(facts) >= TERM_GAP / 2 {
            return;
        }
        // Empty blocks show that a majority is there. They go on while earlier ones are on their
        // way, but stop when anchors do.
        let period = match self.floor < cx.view.epoch {
            true => NEWS_PERIOD,
            false => IDLE_BLOCK_PERIOD,
        };
        let is_beat_due = self
            .made_at
            .is_none_or(|at| underway < 3 && cx.due(at + period));
        // † Whoever stores a write must know an anchor of its branch, or a rollback could pass it off as a stray copy.
        if cx
            .view
            .branches
            .on_probation(self.anchored.height)
            .is_some()
        {
            if is_beat_due {
                self.finish_batch(facts, cx);
            }
            return;
        }
        let nodes = cx.view.slots.len() as u32;
        let further = nodes.saturating_sub(FURTHER_SPACING.0);
        let mut spacing = SPACING_PER_NODE * (nodes - further) + FURTHER_SPACING.1 * further;
        if inbox.bytes() >= QUICK_BLOCK_BYTES && !self.weight.is_heavy {
            spacing = spacing.min(BUSY_SPACING.max(spacing / 3));
        }
        let height = self.draft.height();
        if height > self.anchoring.stored + 1 {
            spacing = spacing.max(BUSY_SPACING);
        }
        // Within a region, storing is mostly a sync, for whose end the next block would wait at every node.
        if height > self.anchoring.stored && !spans_regions(cx) {
            spacing = spacing.max(self.tally.quorum_wait().min(FAR));
        }
        self.linger.note(inbox.arrivals, cx.now);
        let is_work_due = inbox.has(self.term)
            && self.linger.until().is_none_or(|until| cx.due(until))
            && (underway == 0
                || height <= self.settled()
                || inbox.bytes() >= self.window.block_bytes()
                || self.made_at.is_none_or(|at| cx.due(at + spacing)));
        let has_waited = self.draft.has_gathered_write(cx) || self.draft.has_reserved_write(facts);
        if !is_beat_due && !is_work_due && !has_waited {
            return;
        }
        self.draft.note_mounts(facts);
        // A host that holds this clock still does not hold back expiries.
        if cx.now >= self.next_sweep.0 || facts.time_ms != self.next_sweep.1 {
            self.next_sweep = (cx.now + IDLE_BLOCK_PERIOD / 2, facts.time_ms);
            self.draft.sweep(facts);
            self.draft.rotate_due(facts, &mut cx.rng);
            self.draft.mint(cx.view.era, facts, &mut cx.rng);
        }
        while self.draft.bytes < self.window.block_bytes() && self.draft.has_reserved_write(facts) {
            self.draft.take_reserved_write(facts);
        }
        while self.draft.bytes < self.window.block_bytes() {
            if self.draft.take_gathered_write(facts) {
                continue;
            }
            let Some(write) = inbox.take(self.term, self.window.barred()) else {
                break;
            };
            if let Some(job) = &write.job {
                self.window.on_taken(&job.caller.app, write.weight());
            }
            self.draft.take(write, facts);
        }
        if let Some(job) = self.draft.recall.job(|| facts.store.reader()) {
            cx.start(Work::Recall(job));
        }
        if self.draft.is_empty() && !is_beat_due {
            self.draft.bytes = 0;
            return;
        }
        self.finish_batch(facts, cx);
        if let Some(from_ms) = self.draft.take_lifetimes_from_ms() {
            let lifetimes = &mut self.anchoring.lifetimes;
            lifetimes.push_back((self.draft.height(), from_ms));
        }
        // The next batch, or the timer for it, must not wait for this one's job.
        if !self.packing.is_empty() {
            cx.wake = cx.now;
        }
    }

    fn finish_batch(&mut self, facts: &Facts<'_>, cx: &mut Context) {
        let is_large = self.draft.bytes >= facts.large_batch_bytes;
        let batch = self.draft.finish(self.term, cx.view.epoch);
        (self.made_at, self.floor) = (Some(cx.now), cx.view.epoch);
        self.packing.add(batch, is_large, cx);
    }

    fn next_block(&mut self, cx: &Context) -> Option<Block> {
        let block = (self.tail.pop_front()).or_else(|| self.packing.next_block())?;
        self.tally.on_sent(block.head(), cx.now);
        self.tally.route.credit = self.window.credit(cx.now);
        self.window.on_sent(block.bytes().len(), cx.now);
        let may_stripe = is_far(&self.tally, cx);
        let round_trip = may_stripe.then(|| self.tally.quorum_wait());
        let is_held = self.window.is_holding_back();
        (self.weight).on_block(block.bytes().len(), is_held, round_trip, cx.now);
        self.flight.push_back(block.clone());
        self.awaited
            .extend((!block.is_empty()).then_some(block.head().height));
        Some(block)
    }

    /// Tells the far regions who has stored a block here, while that can settle a write there.
    pub fn tell_hubs(&mut self, relay: &Relay, cx: &mut Context) {
        let is_of_use = !self.awaited.is_empty();
        let acks = self.tally.take_home_acks(cx);
        if let Some(groups) = acks.filter(|_| is_of_use) {
            for hub in relay.hubs(cx) {
                let (term, groups) = (self.term, groups.clone());
                cx.send(hub, Message::HomeAcks { term, groups });
            }
        }
    }

    pub fn on_stamp(&mut self, stamp: &Stamp, now: Duration) {
        self.anchoring.on_stamp(stamp, now);
    }

    pub fn tell_registry(&mut self, stamp: &Stamp, replicas: &Replicas, cx: &mut Context) {
        self.anchoring
            .anchor(&self.flight, &mut self.tally, stamp, replicas, cx);
        self.carry(stamp, cx);
        if self.has_news() {
            cx.wake = cx.now;
        }
    }

    pub fn carry(&mut self, stamp: &Stamp, cx: &mut Context) {
        // Inside a region, carrying costs every replica a sync, to save far less than a volley has waited.
        let is_worth_it = !self.linger.sees_volleys() || is_far(&self.tally, cx);
        if is_worth_it && !self.weight.is_heavy && self.tail_end.is_none() {
            (self.anchoring).carry(&self.flight, &self.tally, stamp.leader, cx);
        }
    }
}

fn draft_from(
    base: &Header,
    term: u64,
    secret: &MasterSecret,
    receipts: &Receipts,
    cx: &Context,
) -> Draft {
    let (key, fresh) = (secret.digest_key(), cx.fresh.clone());
    Draft::new(base, term, &cx.view, key, fresh, receipts)
}
