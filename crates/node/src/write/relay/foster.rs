//! Getting around a cut between this node and its parent, or the sequencer, through a peer that
//! has a way: a *foster*. It passes its wards' acks and forwards up, and the news down.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kedge_core::{ids::IncarnationId, log::Block, seats::Seats, timing::TREE_QUIET_AFTER};

use crate::{
    context::Context,
    message::{Forwarded, Message, Route, Spread},
    write::sequencer::Inbox,
};

/// Just over that pause.
const SURE_FOR: Duration = Duration::from_millis(230);
/// Of fosters in a row. It also ends any loop that stale answers have made.
pub(crate) const MAX_DETOURS: u8 = 6;
/// As many as a relay has children.
const MAX_WARDS: usize = 4;
/// A ward, or a foster, that has been silent for this long is dropped.
const PATIENCE: Duration = Duration::from_millis(600);
/// Twice what it takes to find a foster.
const RECENT_FOR: Duration = Duration::from_millis(1500);
const MAX_RECENT_BYTES: usize = 8 << 20;
/// Fewer recent bytes hold up no ping, and more may for this long.
const QUEUES: (usize, Duration) = (256 << 10, Duration::from_secs(30));
/// How long forwards keep to the detour before the direct way is tried again.
const DETOUR_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Fostering {
    /// When news last came from a parent in the tree, and when it last called this node prompt.
    fed_at: Duration,
    prompt_at: Duration,
    /// When forwards last went unanswered although news kept coming.
    ignored_at: Option<Duration>,
    foster: Option<Foster>,
    /// Those who want the news, when they last said so, and after which height.
    wards: BTreeMap<IncarnationId, (Duration, u64)>,
    /// The last news, and the blocks that a new ward may have missed, with when each came.
    news: Option<Spread>,
    recent: VecDeque<(Duration, Block)>,
    recent_bytes: usize,
    queues_until: Duration,
}

struct Foster {
    id: IncarnationId,
    detours: u8,
    answered_at: Duration,
}

impl Fostering {
    pub fn on_tree_news(&mut self, is_prompt: bool, now: Duration) {
        self.fed_at = now;
        if is_prompt {
            self.prompt_at = now;
        }
    }

    pub fn end_detour(&mut self) {
        self.ignored_at = None;
    }

    pub fn on_ignored(&mut self, now: Duration) {
        self.ignored_at = Some(now);
    }

    pub fn is_orphan(&self, now: Duration) -> bool {
        now >= self.fed_at + TREE_QUIET_AFTER
    }

    /// Whether this node's own forwards go the way of its acks. Being slow is no reason for that.
    pub fn detours_forwards(&self, now: Duration) -> bool {
        (self.foster.is_some() && self.is_orphan(now))
            || self.ignored_at.is_some_and(|at| now < at + DETOUR_FOR)
    }

    pub fn needs_foster(&self, now: Duration) -> bool {
        now >= self.prompt_at + TREE_QUIET_AFTER
    }

    /// Whether this node has lately passed on enough blocks to fill a link.
    pub fn may_have_queues(&self, now: Duration) -> bool {
        now < self.queues_until
    }

    pub fn foster(&self) -> Option<IncarnationId> {
        self.foster.as_ref().map(|it| it.id)
    }

    /// Passes news on to the wards.
    pub fn spread(&mut self, spread: &Spread, cx: &mut Context) {
        let detours = spread.route.detours + 1;
        if detours > MAX_DETOURS {
            return;
        }
        let route = Route {
            below: Seats::default(),
            detours,
            ..spread.route.clone()
        };
        let news = self.news.insert(Spread {
            route,
            block: None,
            ..*spread
        });
        for ward in self.wards.keys() {
            let block = spread.block.clone();
            cx.send_to(
                ward,
                Message::Spread(Spread {
                    block,
                    ..news.clone()
                }),
            );
        }
        if let Some(block) = &spread.block {
            self.recent_bytes += block.bytes().len();
            self.recent.push_back((cx.now, block.clone()));
            if self.recent_bytes >= QUEUES.0 {
                self.queues_until = cx.now + QUEUES.1;
            }
        }
    }

    /// Sends a ward that is new, or has got no further, what it has missed. Those blocks came down the
    /// tree under this view or an older one, so the ward could have had them that way.
    fn adopt(&mut self, ward: IncarnationId, height: u64, before: Option<u64>, cx: &mut Context) {
        self.wards.insert(ward, (cx.now, height));
        let blocks = self.recent.iter().map(|(_, block)| block);
        let continues = blocks
            .clone()
            .any(|block| block.head().height == height + 1);
        if let Some(news) = self
            .news
            .as_ref()
            .filter(|_| continues && before.is_none_or(|it| it == height))
        {
            for block in blocks.filter(|block| block.head().height > height) {
                let block = Some(block.clone());
                cx.send_to(
                    &ward,
                    Message::Spread(Spread {
                        block,
                        ..news.clone()
                    }),
                );
            }
        }
    }

    /// How many fosters are between this node and the tree, if it can take this peer as a ward.
    pub fn offer(
        &mut self,
        to: IncarnationId,
        wants_news: Option<u64>,
        cx: &mut Context,
    ) -> Option<u8> {
        let (now, before) = (cx.now, self.wards.remove(&to).map(|(_, height)| height));
        let detours = match &self.foster {
            // A peer behind the same cut may be just about to notice it.
            _ if now < self.prompt_at + SURE_FOR => 0,
            Some(foster) if foster.id != to => foster.detours + 1,
            _ => return None,
        };
        let has_room = detours < MAX_DETOURS && self.wards.len() < MAX_WARDS;
        if let Some(height) = wants_news.filter(|_| has_room) {
            self.adopt(to, height, before, cx);
        }
        has_room.then_some(detours)
    }

    /// Returns whether the peer has just become the foster.
    pub fn on_offer(&mut self, from: IncarnationId, detours: Option<u8>, now: Duration) -> bool {
        let was_foster = self.foster.take_if(|it| it.id == from).is_some();
        if self.foster.is_some() || !self.needs_foster(now) {
            return false;
        }
        self.foster = detours.map(|detours| Foster {
            id: from,
            detours,
            answered_at: now,
        });
        self.foster.is_some() && !was_foster
    }

    pub fn advance(&mut self, cx: &Context) {
        let is_needed = self.needs_foster(cx.now);
        self.foster
            .take_if(|it| !is_needed || cx.now >= it.answered_at + PATIENCE);
        self.wards.retain(|_, (at, _)| cx.now < *at + PATIENCE);
        while let Some((_, block)) = self.recent.pop_front_if(|(at, _)| {
            cx.now >= *at + RECENT_FOR || self.recent_bytes > MAX_RECENT_BYTES
        }) {
            self.recent_bytes -= block.bytes().len();
        }
    }
}

/// The way to a term's sequencer.
pub(crate) struct Uplink {
    pub term: u64,
    pub sequencer: IncarnationId,
    pub carrier: Option<IncarnationId>,
    /// How many nodes have passed the writes on.
    pub hops: u8,
}

impl Uplink {
    pub fn is_detour(&self, cx: &Context) -> bool {
        self.sequencer != cx.me && self.carrier.is_some_and(|it| it != self.sequencer)
    }

    pub fn send(&self, writes: Vec<Forwarded>, inbox: &mut Inbox, cx: &mut Context) {
        let (term, hops) = (self.term, self.hops + 1);
        match self.carrier.as_ref().filter(|it| **it != self.sequencer) {
            _ if self.sequencer == cx.me => inbox.add(term, writes),
            Some(carrier) => cx.send_to(carrier, Message::FosteredForward { term, writes, hops }),
            None => cx.send_to(&self.sequencer, Message::Forward { term, writes }),
        }
    }
}
