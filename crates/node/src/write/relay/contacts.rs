//! The few peers that this node pings, to learn whom it can reach when the tree fails it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_core::{
    ids::IncarnationId,
    seats::{Seat, Seats},
};

use super::tree::rank;
use crate::context::Context;

/// Two in each of three regions, whatever the cluster's size.
const COUNT: usize = 6;
/// A far link's two handshakes and a ping. An answer counts for as long.
const PATIENCE: Duration = Duration::from_millis(700);

/// A peer that has answered no ping for this long is reported.
const UNHEARD_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Contacts {
    peers: BTreeMap<IncarnationId, Contact>,
    /// How many have been taken from the order since the last reset.
    taken: usize,
    /// When a far peer that has since made way for others was last asked, and answered.
    far_leaver_at: Option<Duration>,
    /// When the first ping that each still owes was sent. It outlasts a reset.
    owed: BTreeMap<IncarnationId, Duration>,
    /// A time before the last proof that each has told of. It outlasts a reset too.
    proven_after: BTreeMap<IncarnationId, Duration>,
}

#[derive(Default)]
struct Contact {
    /// When the oldest ping that it still owes an answer was sent.
    owes_since: Option<Duration>,
    /// When the last ping that it answered was sent, and the anchors that it had seen by then.
    answered: Option<(Duration, u64)>,
}

impl Contacts {
    /// Goes back to the first few, whose links stay warm.
    pub fn reset(&mut self) {
        self.owed.retain(|id, _| self.peers.contains_key(id));
        (self.peers, self.taken) = Default::default();
    }

    pub fn unheard(&self, cx: &Context) -> Seats {
        let overdue = (self.owed.iter()).filter(|(_, at)| cx.now >= **at + UNHEARD_AFTER);
        overdue.filter_map(|(id, _)| cx.seat_of(id)).collect()
    }

    /// Whether one cut link could cost the majority, or one may be cut.
    pub fn need_watching(&self, cx: &Context) -> bool {
        cx.view.slots.len() <= COUNT + 1 || !self.unheard(cx).is_empty()
    }

    /// Replaces those that are silent, and returns whom to ping now. With `explores`, one that
    /// answers goes too, since a few nodes might know only each other.
    pub fn call(&mut self, explores: bool, cx: &Context) -> Vec<IncarnationId> {
        let is_silent = |it: &Contact| it.owes_since.is_some_and(|at| cx.now >= at + PATIENCE);
        (self.peers).retain(|id, it| cx.seat_of(id).is_some() && !is_silent(it));
        if explores && self.peers.values().all(|it| it.owes_since.is_none()) {
            let turn = self.taken.checked_rem(self.peers.len());
            let leaver = turn.and_then(|turn| self.peers.keys().nth(turn).copied());
            let is_far = |id: &IncarnationId| {
                cx.seat_of(id)
                    .is_some_and(|it| cx.view.slots[&it].region != cx.region)
            };
            let answered = leaver
                .filter(is_far)
                .and_then(|id| self.peers[&id].answered);
            self.far_leaver_at = self.far_leaver_at.max(answered.map(|(at, _)| at));
            self.peers.retain(|id, _| Some(*id) != leaver);
        }
        // Replacing the silent takes so long that a node with bad luck would think its region cut off.
        let is_far = |seat| cx.view.slots[&seat].region != cx.region;
        let is_lonely = explores && !self.answered(Duration::ZERO, cx).iter().any(is_far);
        let count = if is_lonely { 2 * COUNT } else { COUNT };
        if self.peers.len() < count {
            let order = order(cx);
            for _ in 0..order.len() {
                if self.peers.len() < count {
                    self.peers
                        .entry(order[self.taken % order.len()])
                        .or_default();
                    self.taken += 1;
                }
            }
        }
        self.owed.retain(|id, _| cx.seat_of(id).is_some());
        self.proven_after.retain(|id, _| cx.seat_of(id).is_some());
        for (id, contact) in &mut self.peers {
            self.owed.entry(*id).or_insert(cx.now);
            contact.owes_since.get_or_insert(cx.now);
        }
        self.peers.keys().copied().collect()
    }

    /// If the peer has a new proof of a majority, returns a time before it heard any part of that.
    pub fn on_answer(
        &mut self,
        from: &IncarnationId,
        asked_at: Duration,
        anchors: u64,
    ) -> Option<Duration> {
        self.owed.remove(from);
        let contact = self.peers.get_mut(from)?;
        contact.owes_since = None;
        // † An answer that was overtaken tells of anchors from before the ping that overtook it.
        if contact.answered.is_some_and(|(last, _)| asked_at <= last) {
            return None;
        }
        let (at, before) = contact.answered.replace((asked_at, anchors))?;
        let at = (anchors > before).then_some(at)?;
        // † Half of a proof may be old, and only the peer's clock would tell. Both halves came after its last proof.
        self.proven_after.insert(*from, at)
    }

    /// Those who have answered a recent ping that was sent at or after `since`.
    pub fn answered(&self, since: Duration, cx: &Context) -> Seats {
        let since = since.max(cx.now.saturating_sub(PATIENCE));
        self.seats(|it| it.answered.is_some_and(|(at, _)| at >= since), cx)
    }

    /// Whether a peer in another region has, also one that is no longer pinged.
    pub fn has_far_answer(&self, since: Duration, cx: &Context) -> bool {
        let is_far = |seat| cx.view.slots[&seat].region != cx.region;
        self.far_leaver_at >= Some(since.max(cx.now.saturating_sub(PATIENCE)))
            || self.answered(since, cx).iter().any(is_far)
    }

    /// Those to whom a link is probably open.
    pub fn warm(&self, cx: &Context) -> Seats {
        self.seats(|it| it.answered.is_some(), cx)
    }

    /// Those, and in each region that has none, the ones that are being dialled. A new boot has had no time to answer.
    pub fn warmest(&self, cx: &Context) -> Seats {
        let (mut warm, region) = (self.warm(cx), |seat| &cx.view.slots[&seat].region);
        let regions = BTreeSet::from_iter(warm.iter().map(region));
        let called = self.seats(|_| true, cx);
        warm.extend(called.iter().filter(|&it| !regions.contains(region(it))));
        warm
    }

    fn seats(&self, counts: impl Fn(&Contact) -> bool, cx: &Context) -> Seats {
        let peers = self.peers.iter().filter(|(_, it)| counts(it));
        peers.filter_map(|(id, _)| cx.seat_of(id)).collect()
    }
}

/// All other processes, with the regions taking turns. Each node has an order of its own.
fn order(cx: &Context) -> Vec<IncarnationId> {
    let salt = u32::from(cx.seat.unwrap_or(0)) + 1;
    let mut others: Vec<_> = cx.view.incarnations().collect();
    others.retain(|(.., process)| process.id != cx.me);
    others.sort_by_cached_key(|&(seat, ..)| rank(seat, salt));
    let mut turns = BTreeMap::<&str, Seat>::new();
    others.sort_by_cached_key(|(_, slot, _)| {
        *turns
            .entry(&slot.region)
            .and_modify(|turn| *turn += 1)
            .or_default()
    });
    others.iter().map(|(.., process)| process.id).collect()
}
