//! Stores the audit trails that [passing nodes](super::handing) hand to this one.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant, SystemTime},
};

use kedge_audit::{Handed, Taken, Tie};
use kedge_core::{
    format::Format,
    ids::{IncarnationId, NodeId},
    stewards::{Declined, Handover, Piece},
    view::{Slot, View},
};
use kedge_net::{Lane, Network};
use kedge_node::{Envelope, Gate, Message};
use kedge_store::Disk;
use parking_lot::{Condvar, Mutex};

/// Several times the most nodes that are ever there at once.
const MAX_SENDERS: usize = 16_384;
const WAITING_OFFERS: usize = 8192;
const WAITING_BYTES: usize = 64 << 20;
const WARN_EVERY: Duration = Duration::from_secs(60);

pub(super) struct Steward {
    pub gate: Arc<Gate>,
    pub handed: Arc<Handed>,
    pub tie: Arc<Tie>,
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
pub(super) struct Offers {
    /// With their pieces' bytes.
    waiting: Mutex<(Vec<Offer>, usize)>,
    has_some: Condvar,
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

impl Offer {
    fn bytes(&self) -> usize {
        self.pieces.iter().map(|it| it.bytes.len()).sum()
    }
}

impl Offers {
    pub fn add(&self, mut offer: Offer) {
        let (offers, bytes) = &mut *self.waiting.lock();
        // Its answer then tells the sender to slow down.
        if *bytes + offer.bytes() > WAITING_BYTES {
            offer.pieces.clear();
        }
        if offers.len() < WAITING_OFFERS {
            *bytes += offer.bytes();
            offers.push(offer);
            self.has_some.notify_one();
        }
    }

    fn take_all(&self) -> Vec<Offer> {
        let mut waiting = self.waiting.lock();
        self.has_some.wait_while(&mut waiting, |it| it.0.is_empty());
        std::mem::take(&mut *waiting).0
    }
}

impl Steward {
    /// The slower its disk, the more offers it takes at once.
    pub fn run(&self, offers: &Offers) {
        let (mut senders, mut warned) = (HashMap::<_, Arc<Slot>>::new(), None);
        loop {
            let offers = offers.take_all();
            let Some(view) = self.gate.standing().view.clone() else {
                continue;
            };
            if senders.len() >= MAX_SENDERS {
                senders.clear();
            }
            let seat = |it: &Offer| Some((it.from, view.slots[&view.seat_of(&it.from)?].clone()));
            senders.extend(offers.iter().filter_map(seat));
            let _storing = self.closing.storing.lock();
            let mut accepted = Vec::new();
            for offer in &offers {
                // One that was removed while it ran still has its last records to give.
                let sender = senders.get(&offer.from).filter(|it| !view.is_banned(it));
                match self.accept(offer, sender.map(|it| it.node)) {
                    Ok(node) => accepted.push((offer, node)),
                    Err(why) => self.answer(&view, offer, Err(why)),
                }
            }
            let pieces = Vec::from_iter(accepted.iter().map(|(it, node)| (*node, &it.pieces[..])));
            let taken = (self.handed).take(&pieces, self.disk.free_bytes(), SystemTime::now());
            for ((offer, _), taken) in accepted.into_iter().zip(taken) {
                if let Err(error) = &taken
                    && warned.is_none_or(|it: Instant| it.elapsed() > WARN_EVERY)
                {
                    tracing::warn!(%error, "cannot keep other nodes' audit trails; check the disk, and run `kedge audit export`");
                    warned = Some(Instant::now());
                }
                self.answer(&view, offer, taken.map_err(|_| Declined::Disk));
            }
        }
    }

    fn accept(&self, offer: &Offer, sender: Option<NodeId>) -> Result<NodeId, Declined> {
        let sender = sender.ok_or(Declined::Stranger)?;
        // Its own last hand-over must have all that it has taken.
        if self.closing.is_closed.load(SeqCst) {
            return Err(Declined::Stopping);
        }
        match self.is_passing && !offer.insists {
            true => Err(Declined::Passing),
            false => Ok(sender),
        }
    }

    fn answer(&self, view: &View, offer: &Offer, taken: Result<Taken, Declined>) {
        let (held, differing) = match taken {
            Ok(it) => (Ok(it.lengths), it.differing),
            Err(why) => (Err(why), Vec::new()),
        };
        let may_vouch = held.is_ok() && view.format >= Format::V8;
        let answer = Handover::Held {
            id: offer.id,
            held,
            differing,
            recorded: Vec::from_iter(may_vouch.then(|| self.tie.recorded()).into_iter().flatten()),
        };
        (self.network).reply_on(Lane::Bulk, offer.from, enveloped(view, answer));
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
