//! The thread of a [passing node](super::handing) that chooses a steward, and sends it what the outbox says.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use kedge_audit::{Delivery, Outbox, Sent, Taken, Tie};
use kedge_core::{
    format::Format,
    ids::{Hash, IncarnationId, NodeId},
    status::Refusal,
    stewards::{Declined, Handover, Piece},
    view::{Incarnation, Slot, SlotState, View},
};
use kedge_net::{Lane, Network};
use kedge_node::Gate;
use tokio::sync::watch;

use super::{
    pace::Pace,
    steward::{Closing, Steward, enveloped},
};

/// As often as batches are sealed.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const OFFER_BYTES: u64 = 1 << 20;
/// A node takes only small messages from a process without a slot.
const STRANGERS_OFFER_BYTES: u64 = 64 << 10;
const OFFER_PIECES: usize = 16;
/// A steward that has failed comes last for this long, and until it has answered.
const DOUBTED_FOR: Duration = Duration::from_secs(30);
/// At a stop, so that several stewards are tried in the time that it waits.
const LAST_ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// If all the others have failed too.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Longer, so that one which only stands in is sent no older file.
const REVIEW_EVERY: Duration = Duration::from_secs(40);
/// For late answers.
const REMEMBERED_OFFERS: usize = 1024;
const LEAST_STEWARDS: u16 = 3;

/// `None` says that a steward has taken something.
type Outcome = watch::Sender<Option<bool>>;

pub(super) struct Answer {
    pub from: IncarnationId,
    pub id: u64,
    pub at: Instant,
    pub taken: Result<Taken, Declined>,
    pub recorded: Vec<Range<u64>>,
}

pub(super) struct Sender {
    gate: Arc<Gate>,
    tie: Arc<Tie>,
    region: String,
    network: Network,
    outbox: Outbox,
    answers: mpsc::Receiver<Answer>,
    last_id: u64,
    unanswered: BTreeMap<u64, (IncarnationId, Instant, Vec<Sent>)>,
    stewards: HashMap<IncarnationId, Known>,
    /// The steward of the last step, and when it was chosen or last reviewed.
    chosen: Option<(Choice, Instant)>,
    /// During the last hand-over.
    outcome: Option<Outcome>,
    /// A passing node has all, for want of better.
    has_stand_in: bool,
}

#[derive(Default, Clone, Copy)]
struct Known {
    is_passing: bool,
    failed_at: Option<Instant>,
    /// When it was last asked, if it has not answered since it failed.
    unheard_since: Option<Instant>,
    is_out: bool,
    pace: Pace,
}

#[derive(Clone)]
struct Choice {
    node: NodeId,
    process: Incarnation,
    is_passing: bool,
}

#[derive(PartialEq)]
enum Step {
    /// Nothing is due.
    Done,
    Taken,
    Failed,
    NoSteward,
}

impl Known {
    fn doubted_since(&self, now: Instant) -> Option<Instant> {
        (self.failed_at).filter(|it| now - *it < DOUBTED_FOR || self.unheard_since.is_some())
    }
}

impl Sender {
    pub fn new(
        own: &Steward,
        region: String,
        outbox: Outbox,
        answers: mpsc::Receiver<Answer>,
    ) -> Self {
        Self {
            gate: own.gate.clone(),
            tie: own.tie.clone(),
            region,
            network: own.network.clone(),
            outbox,
            answers,
            last_id: 0,
            unanswered: BTreeMap::new(),
            stewards: HashMap::new(),
            chosen: None,
            outcome: None,
            has_stand_in: false,
        }
    }

    pub fn run(&mut self, closing: &Closing, asked: &mpsc::Receiver<Outcome>) {
        while !closing.has_closed() {
            if self.step(Some(closing)) != Step::Taken {
                thread::sleep(LOOK_EVERY);
            }
        }
        self.outbox.begin_last();
        self.unanswered.clear();
        let mut is_handed = false;
        for outcome in asked {
            self.outcome = Some(outcome);
            self.has_stand_in = false;
            is_handed = (is_handed && !self.has_lost_some()) || self.hand_over();
            (self.outcome.take()).inspect(|it| _ = it.send(Some(is_handed)));
        }
    }

    fn hand_over(&mut self) -> bool {
        loop {
            match self.step(None) {
                // † That one's disk may go next, and it hands nothing on if it is killed.
                Step::Done if self.has_passed_over_a_permanent_member() => self.has_stand_in = true,
                Step::Done => return true,
                Step::NoSteward => return self.outbox.is_empty().unwrap_or(false),
                Step::Taken => {}
                Step::Failed => thread::sleep(LOOK_EVERY / 10),
            }
        }
    }

    fn has_passed_over_a_permanent_member(&self) -> bool {
        let view = self.gate.standing().view.clone();
        self.chosen.as_ref().is_some_and(|it| it.0.is_passing)
            && view.is_some_and(|it| self.may_any_stay(&it))
            && !self.outbox.is_empty().unwrap_or(false)
    }

    /// Only its own word says that a member leaves at its stop.
    fn may_any_stay(&self, view: &View) -> bool {
        view.slots.values().any(|it| {
            let known = (it.incarnation.as_ref()).and_then(|it| self.stewards.get(&it.id));
            let is_passing = it.issuer.is_some() || known.is_some_and(|it| it.is_passing);
            it.node != self.gate.node && it.state == SlotState::Member && !it.leaving && !is_passing
        })
    }

    /// Asks the steward that had all. One that is silent or stopping still has its disk, or hands that on.
    fn has_lost_some(&mut self) -> bool {
        let view = self.gate.standing().view.clone();
        let Some(((choice, _), view)) = self.chosen.clone().zip(view) else {
            return false;
        };
        self.outbox.review(choice.process.id);
        loop {
            match self.due(&view, &choice) {
                Ok(pieces) if pieces.is_empty() => return false,
                Ok(pieces) if pieces.iter().all(Outbox::only_asks) => {
                    if self.offer(&view, &choice, pieces, None) != Step::Taken {
                        return false;
                    }
                }
                _ => return true,
            }
        }
    }

    /// `closing` is given until the last hand-over.
    fn step(&mut self, closing: Option<&Closing>) -> Step {
        while let Ok(late) = self.answers.try_recv() {
            self.hear(late);
        }
        let Some(view) = self.gate.standing().view.clone() else {
            // † Its disk may have the records of earlier boots.
            return match self.outbox.is_empty().unwrap_or(false) {
                true => Step::Done,
                false => Step::Failed,
            };
        };
        if view.format < Format::V7 {
            return Step::Done;
        }
        self.stewards.retain(|it, _| view.seat_of(it).is_some());
        self.outbox.keep_to(|it| view.seat_of(it).is_some());
        self.outbox.note_thinned(self.tie.take_thinned());
        self.call_the_unheard(&view);
        let choice = self.choose(&view);
        // Where all may go, the likeliest stewards record every write at once.
        let is_spare = (view.seat_of_node(&self.gate.node)).is_none_or(|it| is_spare(&view, it));
        let may_rely = choice.as_ref().is_some_and(|it| is_spare || !it.is_passing);
        (self.tie).set_withholding(may_rely && view.format >= Format::V8);
        let Some(choice) = choice else {
            self.chosen = None;
            return Step::NoSteward;
        };
        let id = choice.process.id;
        let failed_at = self.stewards.get(&id).and_then(|it| it.failed_at);
        if failed_at.is_some_and(|it| it.elapsed() < RETRY_AFTER) {
            return Step::Failed;
        }
        let earlier = self.chosen.take().filter(|it| it.0.process.id == id);
        let mut since = earlier.map_or_else(Instant::now, |it| it.1);
        // A steward of 0.7.0 would drop its oldest copy for each one that it gets again.
        if since.elapsed() > REVIEW_EVERY && closing.is_some() && view.format >= Format::V8 {
            self.outbox.review(id);
            since = Instant::now();
        }
        self.chosen = Some((choice.clone(), since));
        match (self.due(&view, &choice), closing) {
            (Ok(pieces), _) if !pieces.is_empty() => self.offer(&view, &choice, pieces, closing),
            (Err(error), None) => {
                let failed_at = &mut self.stewards.entry(id).or_default().failed_at;
                if (failed_at.replace(Instant::now())).is_none() {
                    tracing::warn!(%error, "cannot hand all of its audit trail to node {}", choice.node);
                }
                Step::Failed
            }
            (_, Some(_)) if self.tie.awaits_a_steward() => {
                self.offer(&view, &choice, Vec::new(), closing);
                Step::Done
            }
            _ => Step::Done,
        }
    }

    fn due(&mut self, view: &View, to: &Choice) -> std::io::Result<Vec<Piece>> {
        let piece_bytes = self.offer_bytes();
        self.outbox.due(&Delivery {
            steward: (to.process.id, to.node),
            format: view.format,
            is_present: &|it| view.seat_of_node(it).is_some(),
            piece_bytes,
            most_bytes: self.stewards.entry(to.process.id).or_default().pace.bytes,
        })
    }

    fn has_left(&self) -> bool {
        (self.gate.standing().refusal()).is_some_and(Refusal::is_final)
    }

    fn offer_bytes(&self) -> u64 {
        match self.has_left() {
            true => STRANGERS_OFFER_BYTES,
            false => OFFER_BYTES,
        }
    }

    /// A member that stays, in this region if it can.
    fn choose(&self, view: &View) -> Option<Choice> {
        let me = self.gate.node;
        let needs_better = self.has_stand_in && self.may_any_stay(view);
        let is_fit = |it: &Slot| {
            it.node != me && it.state == SlotState::Member && !it.leaving && !it.is_silent
        };
        let fit = view.slots.iter().filter(|it| is_fit(it.1));
        let ranked = fit.filter_map(|(&seat, slot)| {
            let process = slot.incarnation.as_ref()?;
            let known = self.stewards.get(&process.id).copied().unwrap_or_default();
            let is_passing = known.is_passing || slot.issuer.is_some();
            let rank = (
                known.doubted_since(Instant::now()),
                (is_passing, is_passing && is_spare(view, seat)),
                slot.region != self.region,
                Hash::of("kedge steward", &(me, slot.node)),
            );
            let is_out = known.is_out || (is_passing && needs_better);
            (!is_out).then_some((rank, slot.node, process, is_passing))
        });
        let (_, node, process, is_passing) = ranked.min_by_key(|it| it.0)?;
        Some(Choice {
            node,
            process: process.clone(),
            is_passing,
        })
    }

    /// Sends them all at once, in as many offers as that takes, and waits for the last one's answer.
    fn offer(
        &mut self,
        view: &View,
        to: &Choice,
        pieces: Vec<Piece>,
        closing: Option<&Closing>,
    ) -> Step {
        let (id, began, first_id) = (to.process.id, Instant::now(), self.last_id + 1);
        let bytes = pieces.iter().map(|it| Sent::of(it).weight()).sum();
        for pieces in in_offers(pieces, self.offer_bytes()) {
            self.send(view, &to.process, to.is_passing, pieces);
        }
        let (mut heard, mut is_taken) = (began, true);
        while self.unanswered.contains_key(&self.last_id) {
            let known = self.stewards.entry(id).or_default();
            let most = closing.map_or(LAST_ANSWER_WITHIN, |_| Duration::MAX);
            if heard.elapsed() > known.pace.patience.min(most) {
                known.pace.slow_down();
                known.failed_at = Some(Instant::now());
                known.unheard_since = known.failed_at;
                return Step::Failed;
            }
            // The last hand-over has no use for this answer.
            if closing.is_some_and(Closing::has_closed) {
                return Step::Taken;
            }
            if let Ok(answer) = self.answers.recv_timeout(LOOK_EVERY / 5) {
                let (is_due, is_from_it) = (answer.id >= first_id, answer.from == id);
                heard = if is_from_it { answer.at } else { heard };
                is_taken &= self.hear(answer) || !is_due;
            }
        }
        if is_taken {
            let pace = &mut self.stewards.entry(id).or_default().pace;
            pace.note_taken(bytes, began.elapsed());
        }
        // One that has only just said that it is passing is no reason to wait.
        let has_turned_out_passing = !to.is_passing && self.stewards[&id].is_passing;
        match is_taken || has_turned_out_passing {
            true => Step::Taken,
            false => Step::Failed,
        }
    }

    fn send(&mut self, view: &View, to: &Incarnation, insists: bool, pieces: Vec<Piece>) {
        self.last_id += 1;
        let sent = pieces.iter().map(Sent::of).collect();
        (self.unanswered).insert(self.last_id, (to.id, Instant::now(), sent));
        if self.unanswered.len() > REMEMBERED_OFFERS {
            self.unanswered.pop_first();
        }
        let offer = Handover::Pieces {
            id: self.last_id,
            insists,
            pieces,
        };
        (self.network).send(to.id, &to.peer_address, Lane::Bulk, enveloped(view, offer));
    }

    /// Asks those that have not answered whether they are back, and waits for none.
    fn call_the_unheard(&mut self, view: &View) {
        for process in view.slots.values().flat_map(|it| &it.incarnation) {
            let since =
                (self.stewards.get_mut(&process.id)).and_then(|it| it.unheard_since.as_mut());
            if let Some(since) = since.filter(|it| it.elapsed() > DOUBTED_FOR) {
                *since = Instant::now();
                self.send(view, process, false, Vec::new());
            }
        }
    }

    /// Returns whether the steward has taken that offer.
    fn hear(&mut self, answer: Answer) -> bool {
        (self.stewards.entry(answer.from)).and_modify(|it| it.unheard_since = None);
        let is_its = (self.unanswered.get(&answer.id)).is_some_and(|it| it.0 == answer.from);
        let Some((_, sent_at, sent)) = is_its.then(|| self.unanswered.remove(&answer.id)).flatten()
        else {
            return false;
        };
        let has_left = self.has_left();
        let known = self.stewards.entry(answer.from).or_default();
        known.pace.note_answer(answer.at.duration_since(sent_at));
        self.tie.note_vouched(answer.recorded);
        match answer.taken {
            Ok(taken) if taken.lengths.len() == sent.len() => {
                let keys = self.gate.audit_keys();
                if self.outbox.note_taken(answer.from, sent, &taken, &keys) {
                    self.outcome.as_ref().inspect(|it| _ = it.send(None));
                }
                return true;
            }
            Ok(_) => known.pace.slow_down(),
            Err(Declined::Passing) => known.is_passing = true,
            Err(Declined::Stopping) => (known.is_passing, known.is_out) = (true, true),
            Err(Declined::Stranger) if has_left => known.is_out = true,
            Err(Declined::Stranger | Declined::Disk) => {
                known.failed_at = Some(Instant::now());
                known.pace.slow_down();
            }
        }
        false
    }
}

/// The lowest seats were taken first, and autoscalers mostly end their newest machines.
fn is_spare(view: &View, seat: u16) -> bool {
    seat >= view.policy.min_nodes.max(LEAST_STEWARDS)
}

/// At least one.
fn in_offers(pieces: Vec<Piece>, most_bytes: u64) -> Vec<Vec<Piece>> {
    let (mut offers, mut last, mut bytes) = (Vec::new(), Vec::new(), 0);
    for piece in pieces {
        bytes += piece.bytes.len() as u64;
        if !last.is_empty() && (bytes > most_bytes || last.len() == OFFER_PIECES) {
            offers.push(std::mem::take(&mut last));
            bytes = piece.bytes.len() as u64;
        }
        last.push(piece);
    }
    offers.push(last);
    offers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steward_that_was_silent_comes_last_until_it_has_answered() {
        let failed_at = Some(Instant::now());
        let later = Instant::now() + 10 * DOUBTED_FOR;
        for (unheard_since, doubted) in [(failed_at, failed_at), (None, None)] {
            let known = Known {
                failed_at,
                unheard_since,
                ..Known::default()
            };
            assert_eq!(known.doubted_since(Instant::now()), failed_at);
            assert_eq!(known.doubted_since(later), doubted);
        }
    }
}
