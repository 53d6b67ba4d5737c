//! Blocks go down the relay tree, and acks merge on the way up.

mod contacts;
mod foster;
mod tree;

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    ids::IncarnationId,
    log::Head,
    seats::{Seat, Seats},
};

pub(crate) use self::foster::{QUIET, Uplink};
use self::{
    contacts::Contacts,
    foster::{Fostering, MAX_DETOURS},
};
use crate::{
    context::Context,
    message::{AckGroup, Message, Route, Spread},
};

/// How long a relay keeps acks back for the rest of its subtree.
const HOLD: Duration = Duration::from_millis(5);
/// Past every foster, and up the tallest tree. What has gone further is going round.
pub(crate) const MAX_HOPS: u8 = 2 * MAX_DETOURS;

/// "I durably hold every block through `head`", and with `whole`, the state that they start from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ack {
    pub head: Head,
    pub whole: bool,
}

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
    /// Not yet passed up. Each is from the process that has the seat in the present view.
    acks: BTreeMap<Seat, Ack>,
    /// By their hops.
    fostered: BTreeMap<u8, BTreeMap<Seat, Ack>>,
    held_since: Option<Duration>,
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
            self.fostering.on_term();
        }
        let news = |route| {
            Message::Spread(Spread {
                route,
                block: spread.block.clone(),
                ..*spread
            })
        };
        self.fostering.spread(spread, cx);
        if spread.route.detours > 0 {
            return;
        }
        let is_prompt = cx
            .seat
            .is_some_and(|seat| spread.route.prompt.contains(seat));
        self.fostering
            .on_tree_news(is_prompt || parent.is_none(), cx.now);
        self.parent = parent;
        if spread.route != self.route {
            self.route = spread.route.clone();
            self.children = None;
        }
        let children = self.children.get_or_insert_with(|| {
            let warm = self.warm.get_or_insert_with(|| self.contacts.warm(cx));
            tree::split(&self.route, warm, &cx.region, &cx.view)
        });
        for (child, below) in children {
            let below = below.clone();
            cx.send(
                *child,
                news(Route {
                    below,
                    ..self.route.clone()
                }),
            );
        }
    }

    pub fn on_ack(&mut self, seat: Seat, ack: Ack, way: Way) {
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
        for acks in self.fostered.values_mut().chain([&mut self.acks]) {
            acks.retain(|&seat, _| cx.view.seated_since(seat, old_epoch));
        }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        self.fostering.advance(cx);
        let (term, foster) = (self.term, self.fostering.foster());
        let Some(way_up) = self
            .way_up()
            .filter(|_| self.acks.len() + self.fostered.len() > 0)
        else {
            self.held_since = None;
            return;
        };
        let mut awaited = self
            .route
            .below
            .iter()
            .chain(cx.seat)
            .filter(|&seat| self.route.prompt.contains(seat));
        let complete = awaited.all(|seat| self.acks.contains_key(&seat));
        if !complete && !cx.due(*self.held_since.get_or_insert(cx.now) + HOLD) {
            return;
        }
        self.held_since = None;
        let acks = std::mem::take(&mut self.acks);
        if let Some(parent) = self.parent.filter(|_| !acks.is_empty()) {
            let groups = AckGroup::of(&acks);
            cx.send_to(&parent, Message::Acks { term, groups });
        }
        if foster.is_some() && !acks.is_empty() {
            self.fostered.insert(0, acks);
        }
        for (hops, acks) in std::mem::take(&mut self.fostered) {
            let groups = AckGroup::of(&acks);
            cx.send_to(&way_up, Message::FosteredAcks { term, groups, hops });
        }
    }
}

fn keep_newer(acks: &mut BTreeMap<Seat, Ack>, seat: Seat, ack: Ack) {
    let held = acks.entry(seat).or_insert(ack);
    if ack.head.height >= held.head.height {
        *held = ack;
    }
}

impl AckGroup {
    pub(crate) fn of(acks: &BTreeMap<Seat, Ack>) -> Vec<Self> {
        let mut groups = BTreeMap::new();
        for (&seat, &Ack { head, whole }) in acks {
            let group = groups.entry(head).or_insert_with(|| Self {
                head,
                whole: Seats::default(),
                tail: Seats::default(),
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
