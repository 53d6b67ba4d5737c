//! What a node says that it has stored, and sets of such words.

use std::collections::{BTreeMap, BTreeSet};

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
    /// The digest of the values that a whole state goes on without.
    pub lost: Option<u64>,
}

/// By their seats in this view.
pub(crate) fn storers<'a>(acks: impl Iterator<Item = (&'a Seat, &'a Ack)>, view: &View) -> Storers {
    let mut storers = Storers {
        epoch: view.epoch,
        ..Storers::default()
    };
    let mut digests = BTreeSet::new();
    for (&seat, ack) in acks {
        storers.lacking.extend(ack.lost.map(|_| seat));
        digests.extend(ack.lost);
        if ack.whole {
            &mut storers.whole
        } else {
            &mut storers.tail
        }
        .insert(seat);
    }
    storers.lack_the_same = digests.len() == 1;
    storers
}

pub(super) fn keep_newer(acks: &mut BTreeMap<Seat, Ack>, seat: Seat, ack: Ack) {
    let held = acks.entry(seat).or_insert(ack);
    if ack.head.height >= held.head.height {
        *held = ack;
    }
}
