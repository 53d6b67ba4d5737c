//! Blocks go down the relay tree, and acks merge on the way up.

mod acks;
mod contacts;
mod foster;
mod hub;
mod tree;

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    ids::IncarnationId,
    log::Head,
    seats::{Seat, Seats},
    session::FOLLOW_FOR,
};

use self::{
    acks::keep_newer,
    foster::{Fostering, MAX_DETOURS},
    hub::Hub,
};
pub(crate) use self::{
    acks::{Ack, storers},
    contacts::Contacts,
    foster::Uplink,
    tree::STRIPES,
};
use crate::{
    context::Context,
    message::{AckGroup, Message, Route, Spread},
};

/// How long a relay keeps acks back for the rest of its subtree.
const HOLD: Duration = Duration::from_millis(5);
/// Past every foster, and up the tallest tree. What has gone further is going round.
pub(crate) const MAX_HOPS: u8 = 2 * MAX_DETOURS;

/// How an ack has come. A seat that needs a foster is no good as a relay.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Way {
    Tree,
    /// Through a foster, and this many nodes in all.
    Fostered(u8),
}

#[derive(Default)]
pub(crate) struct Relay {
    pub contacts: Contacts,
    pub fostering: Fostering,
    term: u64,
    parent: Option<IncarnationId>,
    route: Route,
    /// From `route`; `None` when that or the view has changed.
    children: Option<Vec<(Seat, Seats)>>,
    /// The contacts at the term's start, so that the children stay the same.
    warm: Option<Seats>,
    /// The highest block that this term's news has brought.
    height: u64,
    /// Not yet passed up. Each is from the process that has the seat in the present view.
    acks: BTreeMap<Seat, Ack>,
    /// By their hops.
    fostered: BTreeMap<u8, BTreeMap<Seat, Ack>>,
    held_since: Option<Duration>,
    /// Whether the acks in hand have just made a majority.
    is_enough: bool,
    /// While this node's parent is in another region.
    hub: Option<Hub>,
}

impl Relay {
    /// The term of the newest news.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// Who was prompt at the last news, which is a new sequencer's best guess.
    pub fn prompt(&self) -> &Seats {
        &self.route.prompt
    }

    pub fn route(&self) -> &Route {
        &self.route
    }

    /// Who is known to get this node's word to the sequencer.
    pub fn way_up(&self) -> Option<IncarnationId> {
        self.fostering.foster().or(self.parent)
    }

    /// Who takes this node's own forwards, unless the sequencer does.
    pub fn carrier(&self, now: Duration) -> Option<IncarnationId> {
        self.way_up()
            .filter(|_| self.fostering.detours_forwards(now))
    }

    /// Passes news down. The sequencer has no parent.
    pub fn spread(&mut self, parent: Option<IncarnationId>, spread: &Spread, cx: &mut Context) {
        if spread.term != self.term {
            (self.term, self.parent) = (spread.term, None);
            (self.children, self.warm) = (None, None);
            self.acks.clear();
            self.fostered.clear();
            self.fostering.end_detour();
            (self.hub, self.height) = (None, 0);
        }
        self.fostering.spread(spread, cx);
        self.height =
            (spread.block.iter()).fold(self.height, |it, block| it.max(block.head().height));
        if spread.route.detours > 0 {
            return;
        }
        let is_prompt = cx
            .seat
            .is_some_and(|seat| spread.route.prompt.contains(seat));
        self.fostering
            .on_tree_news(is_prompt || parent.is_none(), cx.now);
        let is_usual = spread.route.stripe == 0;
        if is_usual && (std::mem::replace(&mut self.parent, parent) != parent || self.hub.is_none())
        {
            let seat = parent.and_then(|it| cx.seat_of(&it));
            let is_far = seat.is_some_and(|it| cx.view.slots[&it].region != cx.region);
            self.hub = is_far.then(Hub::default);
        }
        // A tail's copies count only with the block on top of them.
        let block = (spread.block.as_ref()).filter(|it| it.header().term == spread.term);
        if let Some((hub, block)) = self.hub.as_mut().zip(block) {
            hub.on_block(block);
        }
        if !is_usual {
            // A region's forwards would be too much for its hub, and they wait long for other reasons.
            self.fostering.end_detour();
            cx.striped_at = Some(cx.now);
            let (route, region) = (&spread.route, &cx.region);
            let root = tree::stripe_root(route, region, &cx.view).filter(|_| parent.is_none());
            let split = || tree::split(route, &Seats::default(), region, &cx.view);
            let children = root.map_or_else(split, |root| vec![root]);
            return pass_down(&children, spread, cx);
        }
        if spread.route != self.route {
            self.route = spread.route.clone();
            self.children = None;
        }
        if self.hub.as_mut().is_some_and(|hub| !hub.on_spread(spread)) {
            return;
        }
        let children = self.children.get_or_insert_with(|| {
            let warm = self.warm.get_or_insert_with(|| self.contacts.warmest(cx));
            tree::split(&self.route, warm, &cx.region, &cx.view)
        });
        pass_down(children, spread, cx);
    }

    /// The children in other regions that count acks for themselves.
    pub fn hubs(&self, cx: &Context) -> Vec<Seat> {
        let children = self.children.iter().flatten().map(|&(seat, _)| seat);
        let is_far = |seat: &Seat| {
            cx.view
                .slots
                .get(seat)
                .is_some_and(|it| it.region != cx.region)
        };
        children
            .filter(is_far)
            .filter(|&seat| self.route.prompt.contains(seat))
            .collect()
    }

    /// An ack that is not for passing on.
    pub fn count_ack(&mut self, seat: Seat, ack: Ack) {
        self.hub.iter_mut().for_each(|hub| hub.on_ack(seat, ack));
    }

    /// As a hub: news for this region that the sequencer has yet to send, as if from the parent.
    pub fn verdict(&mut self, anchored: Head, cx: &Context) -> Option<(IncarnationId, Spread)> {
        let (hub, parent) = self.hub.as_mut().zip(self.parent)?;
        if hub.count(&cx.view) {
            // The sequencer needs no more acks than these either.
            self.is_enough = true;
        }
        // The route would pass for fresh word from the sequencer.
        let stored = hub
            .verdict(anchored)
            .filter(|_| !self.fostering.is_orphan(cx.now))?;
        let (term, route) = (self.term, self.route.clone());
        Some((
            parent,
            Spread {
                term,
                block: None,
                anchored,
                stored,
                route,
            },
        ))
    }

    /// Whether it is time for a hub to ask its replica again for word of each anchor.
    pub fn is_follow_due(&mut self, cx: &mut Context) -> bool {
        let is_prompt = !self.fostering.needs_foster(cx.now);
        (self.hub.as_mut())
            .is_some_and(|hub| is_prompt && cx.every(&mut hub.next_follow, FOLLOW_FOR / 3))
    }

    pub fn on_ack(&mut self, seat: Seat, ack: Ack, way: Way) {
        self.count_ack(seat, ack);
        match way {
            Way::Tree => keep_newer(&mut self.acks, seat, ack),
            Way::Fostered(MAX_HOPS..) => {}
            Way::Fostered(hops) => {
                keep_newer(self.fostered.entry(hops + 1).or_default(), seat, ack)
            }
        }
    }

    pub fn on_view(&mut self, old_epoch: u64, cx: &Context) {
        self.children = None;
        // † An ack dies with the process that made it.
        for acks in self
            .fostered
            .values_mut()
            .chain([&mut self.acks])
            .chain(self.hub.as_mut().map(Hub::acks_mut))
        {
            acks.retain(|&seat, _| cx.view.seated_since(seat, old_epoch));
        }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        self.fostering.advance(cx);
        let (term, foster) = (self.term, self.fostering.foster());
        // Acks for blocks that came by way of the registry would keep a sequencer that reaches nobody in office.
        let (height, is_strict) = (self.height, foster.is_none());
        let may_pass = |ack: &Ack| !is_strict || ack.head.height <= height;
        let has_any = self.acks.values().any(may_pass) || !self.fostered.is_empty();
        let Some(way_up) = self.way_up().filter(|_| has_any) else {
            self.held_since = None;
            return;
        };
        let mut awaited = self
            .route
            .below
            .iter()
            .chain(cx.seat)
            .filter(|&seat| self.route.prompt.contains(seat));
        let complete = std::mem::take(&mut self.is_enough)
            || awaited.all(|seat| self.acks.contains_key(&seat));
        if !complete && !cx.due(*self.held_since.get_or_insert(cx.now) + HOLD) {
            return;
        }
        self.held_since = None;
        let acks: BTreeMap<_, _> = self.acks.extract_if(.., |_, ack| may_pass(ack)).collect();
        if let Some(parent) = self.parent.filter(|_| !acks.is_empty()) {
            let groups = AckGroup::of(&acks);
            cx.send_to(&parent, Message::Acks { term, groups });
        }
        // A foster that is also the parent has them already.
        if foster.is_some() && foster != self.parent && !acks.is_empty() {
            self.fostered.insert(0, acks);
        }
        for (hops, acks) in std::mem::take(&mut self.fostered) {
            let groups = AckGroup::of(&acks);
            cx.send_to(&way_up, Message::FosteredAcks { term, groups, hops });
        }
    }
}

fn pass_down(children: &[(Seat, Seats)], spread: &Spread, cx: &mut Context) {
    for (child, below) in children {
        let mut news = spread.clone();
        news.route.below = below.clone();
        cx.send(*child, Message::Spread(news));
    }
}

impl AckGroup {
    pub(crate) fn of(acks: &BTreeMap<Seat, Ack>) -> Vec<Self> {
        let mut groups = BTreeMap::new();
        for (&seat, &Ack { head, whole, lost }) in acks {
            let group = groups.entry((head, lost)).or_insert_with(|| Self {
                head,
                whole: Seats::default(),
                tail: Seats::default(),
                lost,
            });
            if whole {
                &mut group.whole
            } else {
                &mut group.tail
            }
            .insert(seat);
        }
        groups.into_values().collect()
    }

    pub(crate) fn acks(&self) -> impl Iterator<Item = (Seat, Ack)> + '_ {
        let graded = |whole| {
            move |seat| {
                (
                    seat,
                    Ack {
                        head: self.head,
                        whole,
                        lost: self.lost,
                    },
                )
            }
        };
        self.tail
            .iter()
            .map(graded(false))
            .chain(self.whole.iter().map(graded(true)))
    }
}
