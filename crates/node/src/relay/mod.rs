//! Blocks go down the relay tree, and acks merge on the way up.

mod tree;

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    ids::IncarnationId,
    log::Head,
    seats::{Seat, Seats},
};

use crate::{
    context::Context,
    message::{AckGroup, Message, Route, Spread},
};

/// How long a relay keeps acks back for the rest of its subtree.
const HOLD: Duration = Duration::from_millis(5);

/// "I durably hold every block through `head`", and with `whole`, the state that they start from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ack {
    pub head: Head,
    pub whole: bool,
}

#[derive(Default)]
pub(crate) struct Relay {
    term: u64,
    parent: Option<IncarnationId>,
    route: Route,
    /// From `route`; `None` when that or the view has changed.
    children: Option<Vec<(Seat, Seats)>>,
    /// Not yet passed up. Each is from the process that has the seat in the present view.
    acks: BTreeMap<Seat, Ack>,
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

    /// Passes news down. The sequencer has no parent.
    pub fn spread(&mut self, parent: Option<IncarnationId>, spread: &Spread, cx: &mut Context) {
        if spread.term != self.term {
            self.term = spread.term;
            self.acks.clear();
        }
        self.parent = parent;
        if spread.route != self.route {
            self.route = spread.route.clone();
            self.children = None;
        }
        let children = self
            .children
            .get_or_insert_with(|| tree::split(&self.route, &cx.region, &cx.view));
        for (child, below) in children {
            let route = Route {
                below: below.clone(),
                ..self.route.clone()
            };
            cx.send(
                *child,
                Message::Spread(Spread {
                    term: spread.term,
                    block: spread.block.clone(),
                    anchored: spread.anchored,
                    stored: spread.stored,
                    route,
                }),
            );
        }
    }

    pub fn on_ack(&mut self, seat: Seat, ack: Ack) {
        let held = self.acks.entry(seat).or_insert(ack);
        if ack.head.height >= held.head.height {
            *held = ack;
        }
    }

    pub fn on_view(&mut self, old_epoch: u64, cx: &Context) {
        self.children = None;
        // † An ack dies with the process that made it.
        self.acks
            .retain(|&seat, _| cx.view.seated_since(seat, old_epoch));
    }

    pub fn advance(&mut self, cx: &mut Context) {
        let Some(parent) = self.parent.filter(|_| !self.acks.is_empty()) else {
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
        let mut groups = BTreeMap::new();
        for (seat, Ack { head, whole }) in std::mem::take(&mut self.acks) {
            let group = groups.entry(head).or_insert_with(|| AckGroup {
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
        cx.send_to(
            &parent,
            Message::Acks {
                term: self.term,
                groups: groups.into_values().collect(),
            },
        );
    }
}

impl AckGroup {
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
