//! Whether a joiner may call itself ready before it has the data.
//!
//! A rolling replacement stops an old node for each new one that is ready. So a joiner is ready only if the
//! cluster could lose one member for it, and one for each joiner before it, and still have both its majorities,
//! with members in two regions.

use std::{collections::BTreeMap, sync::atomic::Ordering::SeqCst};

use kedge_core::{
    seats::{Seat, Seats},
    view::{SPANNED_FROM, SlotState, View},
};

use crate::{message::HEARD_FOR, node::Node};

impl Node {
    /// The verdict stands until the join ends, since the member that it allowed to stop may then be gone.
    pub(super) fn review_spare(&self) {
        let (cx, heard) = (&self.cx, &self.relay.route().heard);
        // A member that was stopped to make way for this one passes for heard a little longer.
        let is_settled = cx.now >= 3 * HEARD_FOR && !self.join.is_idle();
        let is_spare = cx.seat.filter(|_| !cx.is_member()).is_some_and(|seat| {
            cx.gate.is_spare() || (is_settled && can_spare_a_member_for(seat, heard, &cx.view))
        });
        if is_spare != cx.gate.is_spare() {
            cx.gate.is_spare.store(is_spare, SeqCst);
        }
    }
}

/// `heard` has the seats whose acks reach the sequencer.
fn can_spare_a_member_for(joiner: Seat, heard: &Seats, view: &View) -> bool {
    let turn = |seat| Some((view.incarnation(seat)?.since_epoch, seat));
    let joiners = (view.slots.iter()).filter(|(_, slot)| slot.state != SlotState::Member);
    let stops = joiners
        .filter(|(seat, _)| turn(**seat) <= turn(joiner))
        .count();
    let keep_majority = |counts: fn(SlotState) -> bool| {
        let all = view.slots.iter().filter(|(_, slot)| counts(slot.state));
        let staying = (all.clone()).filter(|(seat, slot)| heard.contains(**seat) && !slot.leaving);
        // † Otherwise a roll could stop the last nodes that have the data.
        2 * staying.count().saturating_sub(stops) > all.count()
    };
    keep_majority(|it| it == SlotState::Member)
        && keep_majority(|it| it != SlotState::Trial)
        && keeps_two_regions(stops, heard, view)
}

/// Whichever members are stopped. A joiner does not count, since only a stored block makes it a member.
fn keeps_two_regions(stops: usize, heard: &Seats, view: &View) -> bool {
    let mut staying = BTreeMap::<&str, usize>::new();
    for (seat, slot) in (view.slots.iter()).filter(|(_, it)| it.state == SlotState::Member) {
        *staying.entry(&slot.region).or_default() +=
            usize::from(heard.contains(*seat) && !slot.leaving);
    }
    let all: usize = staying.values().sum();
    staying.len() < SPANNED_FROM || staying.values().all(|within| all - within > stops)
}
