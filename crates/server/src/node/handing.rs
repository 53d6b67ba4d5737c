//! A *passing* node, an issuer's or one that leaves at its stop, may go with its disk. So it hands its audit
//! trail to a [steward](super::steward) as it grows, and stops only once that has all of it.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use kedge_audit::{Delivery, FIRST_PIECE_BYTES, Outbox};
use kedge_core::{
    audit::{Declined, Handover, Piece},
    format::Format,
    ids::{Hash, IncarnationId, NodeId},
    status::Refusal,
    view::{Incarnation, Slot, SlotState, View},
};
use kedge_net::{Lane, Network};
use kedge_node::Gate;
use tokio::{sync::watch, time::timeout};

use super::steward::{Closing, Offer, Steward, enveloped};

/// As often as batches are sealed.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const MOST_BYTES: u64 = 1 << 20;
/// For an answer, and besides that a millisecond for so many bytes.
const PATIENCE: Duration = Duration::from_secs(2);
const BYTES_A_MS: u64 = 128;
/// A steward that has failed comes last for this long.
const DOUBTED_FOR: Duration = Duration::from_secs(30);
/// At a stop, since a steward last took anything.
const LAST_PATIENCE: Duration = Duration::from_secs(10);
/// Each sender has one offer on its way.
const WAITING_OFFERS: usize = 64;
const LEAST_STEWARDS: u16 = 3;

type Answer = (IncarnationId, u64, Result<Vec<u64>, Declined>);

/// Where the peers' messages go. One that finds no room is sent again.
#[derive(Clone)]
pub(super) struct Mail {
    offers: mpsc::SyncSender<Offer>,
    answers: mpsc::SyncSender<Answer>,
}

pub(super) struct Mailboxes(mpsc::Receiver<Offer>, mpsc::Receiver<Answer>);

pub(super) struct Handing {
    closing: Arc<Closing>,
    /// Only at a passing node. It changes with each piece of the last hand-over, and has a value once that is over.
    outcome: Option<watch::Receiver<Option<bool>>>,
}

struct Sender {
    gate: Arc<Gate>,
    region: String,
    network: Network,
    outbox: Outbox,
    answers: mpsc::Receiver<Answer>,
    last_id: u64,
    stewards: HashMap<IncarnationId, Known>,
}

#[derive(Default, Clone, Copy)]
struct Known {
    is_passing: bool,
    failed_at: Option<Instant>,
    is_out: bool,
}

enum Step {
    /// Nothing is due.
    Done,
    Taken,
    Failed,
    NoSteward,
}

impl Mail {
    pub fn new() -> (Self, Mailboxes) {
        let (offers, to_keep) = mpsc::sync_channel(WAITING_OFFERS);
        let (answers, answered) = mpsc::sync_channel(WAITING_OFFERS);
        (Self { offers, answers }, Mailboxes(to_keep, answered))
    }

    pub fn receive(&self, from: IncarnationId, message: Handover) {
        match message {
            Handover::Pieces {
                id,
                insists,
                pieces,
            } => {
                let offer = Offer {
                    from,
                    id,
                    insists,
                    pieces,
                };
                _ = self.offers.try_send(offer);
            }
            Handover::Held { id, held } => _ = self.answers.try_send((from, id, held)),
        }
    }
}

impl Handing {
    pub fn start(
        steward: Steward,
        outbox: Outbox,
        region: String,
        Mailboxes(offers, answers): Mailboxes,
    ) -> io::Result<Self> {
        let (closing, (tell, outcome)) = (steward.closing.clone(), watch::channel(None));
        let outcome = steward.is_passing.then_some(outcome);
        if steward.is_passing {
            let mut sender = Sender {
                gate: steward.gate.clone(),
                region,
                network: steward.network.clone(),
                outbox,
                answers,
                last_id: 0,
                stewards: HashMap::new(),
            };
            let closing = closing.clone();
            spawn("audit-hand", move || sender.run(&closing, &tell))?;
        }
        spawn("audit-keep", move || steward.run(&offers))?;
        Ok(Self { closing, outcome })
    }

    pub fn is_passing(&self) -> bool {
        self.outcome.is_some()
    }

    /// Once the trail is closed and on the disk. False if this disk still has the only copy of something.
    pub async fn finish(self) -> bool {
        self.closing.close();
        let Some(mut outcome) = self.outcome else {
            return true;
        };
        while let Ok(Ok(())) = timeout(LAST_PATIENCE, outcome.changed()).await {}
        *outcome.borrow() == Some(true)
    }
}

fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let thread = thread::Builder::new().name(name.into());
    let behind_the_links = || {
        kedge_front::yield_to_links();
        run();
    };
    thread.spawn(behind_the_links).map(drop)
}

impl Sender {
    fn run(&mut self, closing: &Closing, progress: &watch::Sender<Option<bool>>) {
        while !closing.has_closed() {
            if !matches!(self.step(false), Step::Taken) {
                thread::sleep(LOOK_EVERY);
            }
        }
        let is_handed = loop {
            match self.step(true) {
                Step::Done => break true,
                Step::NoSteward => break self.outbox.is_empty().unwrap_or(false),
                Step::Taken => _ = progress.send(None),
                Step::Failed => thread::sleep(LOOK_EVERY / 10),
            }
        };
        _ = progress.send(Some(is_handed));
    }

    fn step(&mut self, is_last: bool) -> Step {
        let standing = self.gate.standing();
        let (view, has_left) = (
            standing.view.clone(),
            standing.refusal().is_some_and(Refusal::is_final),
        );
        drop(standing);
        let Some(view) = view.filter(|it| it.format >= Format::V7) else {
            return Step::Done;
        };
        self.stewards.retain(|it, _| view.seat_of(it).is_some());
        self.outbox.keep_to(|it| view.seat_of(it).is_some());
        let Some((node, process, insists)) = self.choose(&view) else {
            return Step::NoSteward;
        };
        let delivery = Delivery {
            steward: (process.id, node),
            is_last,
            is_present: &|it| view.seat_of_node(it).is_some(),
            // A node takes only small messages from a process without a slot.
            most_bytes: if has_left {
                FIRST_PIECE_BYTES
            } else {
                MOST_BYTES
            },
        };
        let pieces = match self.outbox.due(&delivery) {
            Ok(pieces) if pieces.is_empty() => return Step::Done,
            Ok(pieces) => pieces,
            Err(_) => return Step::Failed,
        };
        let answer = self.offer(&view, process, insists, pieces.clone());
        let known = self.stewards.entry(process.id).or_default();
        match answer {
            Some(Ok(lengths)) if lengths.len() == pieces.len() => {
                self.outbox.note_held(process.id, pieces, lengths);
                return Step::Taken;
            }
            Some(Err(Declined::Passing)) => {
                known.is_passing = true;
                return Step::Taken;
            }
            Some(Err(Declined::Stopping)) => known.is_out = true,
            Some(Err(Declined::Stranger)) if has_left => known.is_out = true,
            _ => known.failed_at = Some(Instant::now()),
        }
        Step::Failed
    }

    /// A member that stays, in this region if it can. Also returns whether that one is passing all the same.
    fn choose<'a>(&self, view: &'a View) -> Option<(NodeId, &'a Incarnation, bool)> {
        let me = self.gate.node;
        let is_fit = |it: &Slot| {
            it.node != me && it.state == SlotState::Member && !it.leaving && !it.is_silent
        };
        let fit = view.slots.iter().filter(|it| is_fit(it.1));
        let ranked = fit.filter_map(|(&seat, slot)| {
            let process = slot.incarnation.as_ref()?;
            let known = self.stewards.get(&process.id).copied().unwrap_or_default();
            let is_passing = known.is_passing || slot.issuer.is_some();
            // The lowest seats were taken first, and autoscalers mostly end their newest machines.
            let is_spare = is_passing && seat >= view.policy.min_nodes.max(LEAST_STEWARDS);
            let rank = (
                known.failed_at.filter(|it| it.elapsed() < DOUBTED_FOR),
                (is_passing, is_spare, slot.region != self.region),
                Hash::of("kedge steward", &(me, slot.node)),
            );
            (!known.is_out).then_some((rank, (slot.node, process, is_passing)))
        });
        ranked.min_by_key(|it| it.0).map(|it| it.1)
    }

    fn offer(
        &mut self,
        view: &View,
        to: &Incarnation,
        insists: bool,
        pieces: Vec<Piece>,
    ) -> Option<Result<Vec<u64>, Declined>> {
        let bytes: u64 = pieces.iter().map(|it| it.bytes.len() as u64).sum();
        let until = Instant::now() + PATIENCE + Duration::from_millis(bytes / BYTES_A_MS);
        self.last_id += 1;
        let offer = Handover::Pieces {
            id: self.last_id,
            insists,
            pieces,
        };
        (self.network).send(to.id, &to.peer_address, Lane::Bulk, enveloped(view, offer));
        loop {
            let left = until.checked_duration_since(Instant::now())?;
            let (from, id, held) = self.answers.recv_timeout(left).ok()?;
            if (from, id) == (to.id, self.last_id) {
                return Some(held);
            }
        }
    }
}
