//! Stores the audit trails that [passing nodes](super::handing) hand to this one.

use std::{
    collections::HashMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc,
    },
};

use kedge_audit::Handed;
use kedge_core::{
    audit::{Declined, Handover, Piece},
    ids::IncarnationId,
    view::{Slot, View},
};
use kedge_net::{Lane, Network};
use kedge_node::{Envelope, Gate, Message};
use kedge_store::Disk;
use parking_lot::Mutex;

/// Several times the most nodes that are ever there at once.
const MAX_SENDERS: usize = 16_384;

pub(super) struct Steward {
    pub gate: Arc<Gate>,
    pub handed: Arc<Handed>,
    pub disk: Arc<dyn Disk>,
    pub network: Network,
    pub is_passing: bool,
    pub closing: Arc<Closing>,
}

pub(super) struct Offer {
    pub from: IncarnationId,
    pub id: u64,
    pub insists: bool,
    pub pieces: Vec<Piece>,
}

#[derive(Default)]
pub(super) struct Closing {
    is_closed: AtomicBool,
    /// Held while pieces are being stored.
    storing: Mutex<()>,
}

impl Closing {
    /// Waits for no disk.
    pub fn close(&self) {
        self.is_closed.store(true, SeqCst);
    }

    /// If so, all that the steward will ever have taken is on its disk.
    pub fn has_closed(&self) -> bool {
        let is_closed = self.is_closed.load(SeqCst);
        drop(self.storing.lock());
        is_closed
    }
}

impl Steward {
    pub fn run(&self, offers: &mpsc::Receiver<Offer>) {
        let (mut senders, mut last_error) = (HashMap::<_, Arc<Slot>>::new(), None);
        for offer in offers {
            let Some(view) = self.gate.standing().view.clone() else {
                continue;
            };
            if senders.len() >= MAX_SENDERS {
                senders.clear();
            }
            senders.extend(
                (view.seat_of(&offer.from)).map(|it| (offer.from, view.slots[&it].clone())),
            );
            // One that was removed while it ran still has its last records to give.
            let held = match senders
                .get(&offer.from)
                .is_some_and(|it| !view.is_banned(it))
            {
                true => self.take(&offer, &mut last_error),
                false => Err(Declined::Stranger),
            };
            let answer = Handover::Held { id: offer.id, held };
            (self.network).reply_on(Lane::Bulk, offer.from, enveloped(&view, answer));
        }
    }

    fn take(
        &self,
        offer: &Offer,
        last_error: &mut Option<io::ErrorKind>,
    ) -> Result<Vec<u64>, Declined> {
        let _storing = self.closing.storing.lock();
        // Its own last hand-over must have all that it has taken.
        if self.closing.is_closed.load(SeqCst) {
            return Err(Declined::Stopping);
        }
        if self.is_passing && !offer.insists {
            return Err(Declined::Passing);
        }
        let taken = self.handed.take(&offer.pieces, self.disk.free_bytes());
        let earlier = std::mem::replace(last_error, taken.as_ref().err().map(io::Error::kind));
        taken.map_err(|error| {
            if earlier != *last_error {
                tracing::warn!(%error, "cannot keep other nodes' audit trails; check the disk");
            }
            Declined::Disk
        })
    }
}

pub(super) fn enveloped(view: &View, handover: Handover) -> bytes::Bytes {
    let envelope = Envelope {
        era: view.era,
        epoch: view.epoch,
        message: Message::Trail(handover),
    };
    envelope.encode().into()
}
