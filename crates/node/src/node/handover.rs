//! Giving a [tail](crate::write::tail) to another member through the registry, and taking one.
//!
//! The taker stores the blocks as they are, so it then tells of that tail as of its own, and may lead with it.

use std::time::Duration;

use kedge_core::{
    handover::{Handover, Parcel},
    ids::{Hash, IncarnationId},
    session::ToRegistry,
};

use super::Node;

/// One parcel travels at a time, so quorum checks never wait behind much more than this.
const PARCEL_BYTES: usize = 256 << 10;
/// Each unanswered question doubles the wait, since the cause may be a narrow link.
const FIRST_PATIENCE: Duration = Duration::from_millis(500);
const MAX_DOUBLINGS: u32 = 5;

pub(super) struct Taking {
    holder: IncarnationId,
    /// The last block that it has.
    after: Hash,
    unanswered: u32,
    next_ask: Duration,
}

impl Node {
    pub(super) fn on_handover(&mut self, slot: u8, from: IncarnationId, message: Handover) {
        if !self.may_vote() || !self.disk.is_checked() {
            return;
        }
        match message {
            Handover::Offer => {
                if (self.succession.taking.as_ref()).is_none_or(|it| it.holder != from) {
                    tracing::info!(holder = ?from, "taking stored writes through the registry");
                    self.succession.taking = Some(Taking {
                        holder: from,
                        after: self.tail().last_hash(),
                        unanswered: 0,
                        next_ask: Duration::ZERO,
                    });
                }
                self.ask_for_tail(slot);
            }
            Handover::Want { after } => self.give_tail(slot, from, after),
            Handover::Blocks { after, parcel } => {
                self.take_tail(from, after, &parcel);
                self.ask_for_tail(slot);
            }
        }
    }

    fn ask_for_tail(&mut self, slot: u8) {
        let now = self.cx.now;
        if let Some(it) = (self.succession.taking.as_mut()).filter(|it| now >= it.next_ask) {
            it.next_ask = now + FIRST_PATIENCE * (1 << it.unanswered.min(MAX_DOUBLINGS));
            it.unanswered += 1;
            let want = Handover::Want { after: it.after };
            (self.cx).tell_registry(slot, ToRegistry::Handover(it.holder, want));
        }
    }

    fn give_tail(&mut self, slot: u8, to: IncarnationId, after: Hash) {
        let (tail, view) = (self.tail(), self.cx.view.clone());
        let blocks = tail.after(after, PARCEL_BYTES);
        let taker = view.seat_of(&to).and_then(|it| view.incarnation(it));
        if let Some(taker) = taker.filter(|_| !blocks.is_empty())
            && let Some(parcel) = Parcel::seal(blocks, &taker.seal_key, &mut self.cx.rng)
        {
            let answer = Handover::Blocks { after, parcel };
            (self.cx).tell_registry(slot, ToRegistry::Handover(to, answer));
        }
    }

    fn take_tail(&mut self, from: IncarnationId, after: Hash, parcel: &Parcel) {
        let taking = self.succession.taking.as_mut();
        if let Some(taking) = taking.filter(|it| (it.holder, it.after) == (from, after))
            && let Some(ledger) = self.disk.checked_mut().filter(|it| it.store.has_room())
            && let Some(blocks) = parcel.open(&self.setup.unseal_key)
            && let Some(last) = blocks.last()
        {
            blocks.iter().for_each(|it| ledger.store.append(it));
            (taking.after, taking.unanswered) = (last.head().hash, 0);
            taking.next_ask = Duration::ZERO;
        }
    }
}
