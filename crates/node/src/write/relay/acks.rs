//! What a node says that it has stored, and sets of such words.

use std::collections::BTreeMap;

use kedge_core::{
    log::Head,
    seats::Seat,
    view::{Storers, View},
};

/// "I durably hold every block through `head`", and with `whole`, the state that they start from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ack {
    pub head: Head,
    pub whole: bool,
}

/// By their seats in this view.
pub(crate) fn storers<'a>(acks: impl Iterator<Item = (&'a Seat, &'a Ack)>, view: &View) -> Storers {
    let mut storers = Storers {
        epoch: view.epoch,
        ..Storers::default()
    };
    for (&seat, ack) in acks {
        if ack.whole {
            &mut storers.whole
        } else {
            &mut storers.tail
        }
        .insert(seat);
    }
    storers
}

pub(super) fn keep_newer(acks: &mut BTreeMap<Seat, Ack>, seat: Seat, ack: Ack) {
    let held = acks.entry(seat).or_insert(ack);
    if ack.head.height >= held.head.height {
        *held = ack;
    }
}
