//! The writes that this node took from clients, until a receipt in an anchored block answers them.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kedge_core::{
    clock::{ClientClock, in_doubt},
    error::{Code, Error},
    ids::IncarnationId,
    limits::IDEMPOTENCY_WINDOW,
    log::Block,
    named::KeyRefusal,
    session::Stamp,
    timing::{CALM_TERM, RESEND_WRITE_AFTER, WRITE_PATIENCE},
    write::{Outcome, WriteId},
};
use rand::{Rng, seq::IteratorRandom};

use crate::{
    Reply,
    context::Context,
    message::{ClientWrite, Forwarded, Message},
    serve::rounds::Rounds,
    write::{
        admission::Room,
        intake::{NewWrite, never_sent},
        relay::{Relay, Uplink},
        sequencer::{Inbox, write_key},
    },
};

/// How long after a term's start the link to a far sequencer may still be shaking hands.
const COLD_FOR: Duration = Duration::from_millis(450);
/// After this long without a result, another way to the sequencer is sought.
const IGNORED_AFTER: Duration = Duration::from_millis(450);
/// A forward that waits this long in one term is reported to the registry.
const STALL: Duration = Duration::from_secs(1);
/// Or this long while others are being answered: that is a queue, which a new term would only lengthen.
const QUEUED_STALL: Duration = Duration::from_secs(3);
const SUSPICION_PAUSE: Duration = Duration::from_secs(2);
const SUSPICION_FANOUT: usize = 6;
const SWEEP_PERIOD: Duration = Duration::from_millis(50);
/// At a time, through other peers than the carrier. More than this go unanswered for load, which copies would add to.
const MAX_SCATTERED: usize = 8;
const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// A message costs the sequencer more than a write does. So new forwards gather until they are this share of
/// all that wait, which adds about as large a share to their wait, and nothing to a lone write's.
const GATHERED_DIVISOR: usize = 32;
/// Under a heavy load they always gather for this long.
const MAX_GATHERING: Duration = Duration::from_millis(10);

pub(crate) struct Forwards {
    next_ticket: u64,
    waiting: BTreeMap<u64, Waiting>,
    unsent: Vec<u64>,
    sent_at: Duration,
    /// Tickets to send again, each behind the round that it waits for.
    overdue: VecDeque<(u64, u64)>,
    /// Results from anchored blocks that a majority may not have stored yet, in the blocks' order.
    decided: VecDeque<Decided>,
    /// Where the waiting forwards went.
    term: u64,
    has_dialled: bool,
    /// The peer that they went through.
    carrier: Option<IncarnationId>,
    rerouted_at: Duration,
    next_sweep: Duration,
    /// The first sweep after a long gap. The sequencer may have been paused along with this node.
    woke_at: Duration,
    stalled: bool,
    decided_at: Duration,
    /// Whether the last forward to be decided had waited long since it was last sent.
    was_slow: bool,
    applied_at: Duration,
    next_suspicion: Duration,
}

struct Waiting {
    /// `None` for a probe.
    client: Option<Client>,
    floor: u64,
    /// Whether this node made the id, and so may replace it.
    own_id: bool,
    /// The term in which it last did. A refusal of so new an id is about the write's key.
    renewed_in: Option<u64>,
    deadline: Duration,
    /// When it was first sent in this term, and when it is to be sent again, unless it is overdue.
    sent: Option<(Duration, Option<Duration>)>,
    ever_sent: bool,
    is_decided: bool,
    /// This node skipped blocks that might hold its receipt.
    skipped: bool,
}

struct Client {
    token: u64,
    job: ClientWrite,
    room: Room,
}

struct Decided {
    term: u64,
    height: u64,
    /// The highest in its block.
    version: u64,
    ticket: u64,
    result: Result<Outcome, Error>,
}

impl Forwards {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            next_ticket: cx.rng.next_u64() >> 1,
            waiting: BTreeMap::new(),
            unsent: Vec::new(),
            sent_at: Duration::ZERO,
            overdue: VecDeque::new(),
            decided: VecDeque::new(),
            term: 0,
            has_dialled: false,
            carrier: None,
            rerouted_at: Duration::ZERO,
            next_sweep: Duration::ZERO,
            woke_at: Duration::ZERO,
            stalled: false,
            decided_at: Duration::ZERO,
            was_slow: false,

            applied_at: Duration::ZERO,
            next_suspicion: Duration::ZERO,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn stalled_term(&self) -> Option<u64> {
        self.stalled.then_some(self.term)
    }

    /// `height` is anchored.
    pub fn add(&mut self, new: NewWrite, room: Room, height: u64, cx: &mut Context) {
        let id = (new.id).unwrap_or_else(|| WriteId {
            call: new.write.call,
            ..WriteId::new(height, new.write.clock_ms, &mut cx.rng)
                .attempted_at(new.write.attempt_ms)
        });
        let job = ClientWrite {
            caller: new.caller,
            id,
            hashed: new.write.write,
        };
        let client = Client {
            token: new.token,
            job,
            room,
        };
        self.insert(Some(client), new.floor, new.id.is_none(), cx);
    }

    /// A peer's forwards stall. It takes a third of the members to end a term, so each tries one.
    pub fn on_suspect(&mut self, term: u64, cx: &mut Context) {
        if term == self.term && self.spread_suspicion(cx) {
            self.insert(None, 0, false, cx);
        }
    }

    /// Floods a fixed graph that reaches every seat in a few hops. Telling all of them directly would
    /// open a connection between every pair of nodes, just when the cluster is in trouble.
    fn spread_suspicion(&mut self, cx: &mut Context) -> bool {
        if cx.now < self.next_suspicion {
            return false;
        }
        self.next_suspicion = cx.now + SUSPICION_PAUSE;
        let seats: Vec<_> = cx.view.slots.keys().copied().collect();
        let own = seats
            .iter()
            .position(|&seat| Some(seat) == cx.seat)
            .unwrap_or(0);
        let next = seats
            .iter()
            .cycle()
            .skip(SUSPICION_FANOUT * own + 1)
            .take(SUSPICION_FANOUT.min(seats.len()));
        for &seat in next {
            if Some(seat) != cx.seat {
                cx.send(seat, Message::Suspect { term: self.term });
            }
        }
        true
    }

    fn insert(&mut self, client: Option<Client>, floor: u64, own_id: bool, cx: &Context) {
        let came = client.as_ref().map_or(cx.now, |it| it.room.came);
        let waiting = Waiting {
            client,
            floor,
            own_id,
            renewed_in: None,
            deadline: came + WRITE_PATIENCE,
            sent: None,
            ever_sent: false,
            is_decided: false,
            skipped: false,
        };
        self.waiting.insert(self.next_ticket, waiting);
        self.unsent.push(self.next_ticket);
        self.next_ticket += 1;
    }

    pub fn on_skipped_blocks(&mut self) {
        self.waiting
            .values_mut()
            .for_each(|waiting| waiting.skipped |= waiting.ever_sent);
    }

    /// † The only source of a write's result, a failed condition's too.
    pub fn on_applied(&mut self, block: &Block, cx: &mut Context) {
        self.applied_at = cx.now;
        for receipt in block.receipts() {
            let Some(waiting) = self
                .waiting
                .get_mut(&receipt.ticket)
                .filter(|waiting| !waiting.is_decided)
            else {
                continue;
            };
            let mut result = match receipt.outcome {
                Outcome::TimeInDoubt => Err(why_untimely(waiting.client.as_ref(), cx)),
                refused @ (Outcome::DisksFull
                | Outcome::OutOfVersions
                | Outcome::Restorable
                | Outcome::LostRecord
                | Outcome::KeyRefused(
                    KeyRefusal::OutOfNumbers | KeyRefusal::WaitTooShort(_),
                )) => refused.into_result().map(|_| refused),
                outcome => Ok(outcome),
            };
            if let Some(Client { job, .. }) = &mut waiting.client {
                if receipt.write != write_key(job.caller.app.id(), job.id.nonce) {
                    continue;
                }
                // † The id has since gone to a later term, whose sequencer may remember more.
                if receipt.outcome == Outcome::IdTooOld && block.header().term < self.term {
                    continue;
                }
                // † Once the log has passed its birth, a late copy of this forward may still apply.
                let is_early = job.id.birth >= block.head().height;
                if receipt.outcome == Outcome::IdTooOld && (waiting.skipped || is_early) {
                    result = Err(unknown());
                } else if receipt.outcome == Outcome::IdTooOld && is_outdated(job, cx) {
                    let why = "this write's date is over 15 minutes back, so nobody can tell whether an earlier attempt applied; read the secret, and check your clock";
                    result = Err(Error::new(Code::OutcomeUnknown, why));
                } else if receipt.outcome == Outcome::IdTooOld
                    && waiting.renewed_in == Some(block.header().term)
                {
                    let why = "nobody can tell any longer what became of the first write with this key; read the secret";
                    result = Err(Error::new(Code::OutcomeUnknown, why));
                } else if receipt.outcome == Outcome::IdTooOld && waiting.own_id {
                    waiting.renewed_in = Some(block.header().term);
                    job.id = WriteId {
                        call: job.id.call,
                        ..WriteId::new(block.head().height, job.id.clock_ms(), &mut cx.rng)
                            .attempted_at(job.id.attempt_ms())
                    };
                    self.unsent.push(receipt.ticket);
                    continue;
                }
            }
            (self.stalled, self.decided_at) = (false, cx.now);
            let sent_at = waiting
                .sent
                .and_then(|(_, again)| Some(again? - RESEND_WRITE_AFTER));
            self.was_slow = sent_at.is_none_or(|at| cx.now >= at + RESEND_WRITE_AFTER / 2);
            waiting.is_decided = true;
            let (term, height) = (block.header().term, block.head().height);
            self.decided.push_back(Decided {
                term,
                height,
                version: block.header().version,
                ticket: receipt.ticket,
                result,
            });
        }
    }

    /// † A result waits until a majority has stored its block, even if the registry carries that.
    pub fn release(&mut self, (term, height): (u64, u64), witnessed: u64, cx: &mut Context) {
        let is_stored = |decided: &Decided| decided.term <= term && decided.height <= height;
        // † And until the witnesses would notice its loss.
        let is_safe = |it: &mut Decided| is_stored(it) && it.version <= witnessed;
        while let Some(decided) = self.decided.pop_front_if(is_safe) {
            self.finish(decided.ticket, decided.result, cx);
        }
    }

    /// Answers all that wait, as at a time-out.
    pub fn abandon(&mut self, cx: &mut Context) {
        self.time_out(Duration::MAX, cx);
        self.decided.clear();
    }

    pub fn advance(
        &mut self,
        stamp: &Stamp,
        inbox: &mut Inbox,
        relay: &mut Relay,
        rounds: &mut Rounds,
        cx: &mut Context,
    ) {
        if stamp.term != self.term {
            (self.term, self.stalled) = (stamp.term, false);
            cx.follows_a_calm_term = cx.now >= cx.term_at + CALM_TERM;
            (cx.term_at, self.has_dialled) = (cx.now, false);
            self.waiting.retain(|_, waiting| waiting.client.is_some());
            self.waiting
                .values_mut()
                .for_each(|waiting| waiting.sent = None);
            self.unsent = self.waiting.keys().copied().collect();
            self.overdue.clear();
        }
        if cx.now >= self.next_sweep + STALL / 2 {
            self.woke_at = cx.now;
        }
        if !self.waiting.is_empty() && cx.every(&mut self.next_sweep, SWEEP_PERIOD) {
            self.sweep(rounds, cx);
            if self.is_ignored(cx.now)
                && cx.reordering().is_zero()
                && stamp.sequencer != Some(cx.me)
            {
                relay.fostering.on_ignored(cx.now);
                self.rerouted_at = cx.now;
            }
        }
        let carrier = relay.carrier(cx.now).filter(|_| relay.term() == stamp.term);
        self.reroute(carrier, rounds, cx.now);
        // † A host decides when a timer fires, so only a confirm says that the sequencer is not revoked by now.
        while let Some((_, ticket)) = self.overdue.pop_front_if(|(round, ticket)| {
            rounds.is_answered(*round) || !self.waiting.contains_key(ticket)
        }) {
            self.unsent.push(ticket);
        }
        self.stalled &= !self.waiting.is_empty();
        let Some(sequencer) = stamp.sequencer.filter(|it| cx.seat_of(it).is_some()) else {
            return;
        };
        // A new link across an ocean takes two round trips, and the new tree comes by links that are open.
        let is_far = cx
            .seat_of(&sequencer)
            .is_some_and(|it| cx.view.slots[&it].region != cx.region);
        let is_cold = is_far && cx.now < cx.term_at + COLD_FOR;
        if is_cold && !self.unsent.is_empty() {
            if !std::mem::replace(&mut self.has_dialled, true) {
                let ping = Message::Ping {
                    id: 0,
                    wants_news: None,
                };
                cx.send_to(&sequencer, ping);
            }
            if relay.term() < stamp.term && !cx.due(cx.term_at + COLD_FOR / 3) {
                return;
            }
        }
        let is_few = self.unsent.len() < self.waiting.len() / GATHERED_DIVISOR
            || cx.striped_at.is_some_and(|at| cx.now < at + SWEEP_PERIOD);
        if self.unsent.is_empty() || (is_few && !cx.due(self.sent_at + MAX_GATHERING)) {
            return;
        }
        self.sent_at = cx.now;
        let way = Uplink {
            term: stamp.term,
            sequencer,
            carrier: self.carrier.or(relay
                .way_up()
                .filter(|_| is_cold && relay.term() == stamp.term)),
            hops: 0,
        };
        let (mut writes, mut bytes, mut repeated) = (Vec::new(), 0, Vec::new());
        self.unsent.retain(|&ticket| {
            let Some(waiting) = self
                .waiting
                .get_mut(&ticket)
                .filter(|waiting| !waiting.is_decided)
            else {
                return false;
            };
            // † The sequencer of an older view may be one that the client knows to be revoked.
            if waiting.floor > cx.view.epoch {
                return true;
            }
            let is_repeated = waiting.sent.is_some();
            let first = waiting.sent.map_or(cx.now, |(first, _)| first);
            waiting.sent = Some((first, Some(cx.now + RESEND_WRITE_AFTER)));
            waiting.ever_sent = true;
            let write = Forwarded {
                ticket,
                job: waiting.client.as_ref().map(|client| client.job.clone()),
            };
            bytes += write.weight();
            if is_repeated && self.carrier.is_some() && repeated.len() < MAX_SCATTERED {
                repeated.push(write.clone());
            }
            writes.push(write);
            if bytes >= MAX_MESSAGE_BYTES {
                way.send(std::mem::take(&mut writes), inbox, cx);
                bytes = 0;
            }
            false
        });
        if !writes.is_empty() {
            way.send(writes, inbox, cx);
        }
        if !repeated.is_empty() {
            // A carrier may lose them every time, although it passes on acks.
            let contacts = relay.contacts.warm(cx);
            for seat in contacts.iter().sample(&mut cx.rng, 2) {
                let carrier = cx.view.incarnation(seat).map(|it| it.id);
                Uplink { carrier, ..way }.send(repeated.clone(), inbox, cx);
            }
        }
    }

    /// Whether blocks keep coming, and none of them answers this node.
    fn is_ignored(&self, now: Duration) -> bool {
        let undecided = self.waiting.values().filter(|waiting| !waiting.is_decided);
        let oldest = undecided.filter_map(|waiting| Some(waiting.sent?.0)).next();
        let since = oldest.map(|sent| sent.max(self.decided_at).max(self.rerouted_at));
        since.is_some_and(|since| {
            now >= since + IGNORED_AFTER && self.applied_at >= since + IGNORED_AFTER / 2
        })
    }

    /// What went the old way is probably lost.
    fn reroute(&mut self, carrier: Option<IncarnationId>, rounds: &mut Rounds, now: Duration) {
        if std::mem::replace(&mut self.carrier, carrier) == carrier || carrier.is_none() {
            return;
        }
        self.rerouted_at = now;
        for (&ticket, waiting) in &mut self.waiting {
            if waiting
                .sent
                .as_mut()
                .and_then(|(_, again)| again.take())
                .is_some()
            {
                self.overdue.push_back((rounds.want(), ticket));
            }
        }
    }

    fn sweep(&mut self, rounds: &mut Rounds, cx: &mut Context) {
        self.time_out(cx.now, cx);
        self.stalled = false;
        let is_moving = cx.now < self.decided_at + STALL;
        let limit = if is_moving { QUEUED_STALL } else { STALL };
        // A copy of a forward that only queues would lengthen the queue.
        let is_queue = is_moving && self.was_slow;
        let slack = if is_queue {
            RESEND_WRITE_AFTER
        } else {
            Duration::ZERO
        };
        for (&ticket, waiting) in self
            .waiting
            .iter_mut()
            .filter(|(_, waiting)| !waiting.is_decided)
        {
            let Some((first, again)) = &mut waiting.sent else {
                continue;
            };
            let since = self.woke_at.max(*first);
            self.stalled |= cx.now >= since + limit;

            if again.take_if(|at| cx.now >= *at + slack).is_some() {
                self.overdue.push_back((rounds.want(), ticket));
            }
        }
        if self.stalled {
            self.spread_suspicion(cx);
        }
    }

    fn time_out(&mut self, now: Duration, cx: &mut Context) {
        let late = self.waiting.iter().filter(|(_, it)| now >= it.deadline);
        for (ticket, was_sent) in Vec::from_iter(late.map(|(&ticket, it)| (ticket, it.ever_sent))) {
            let error = if was_sent { unknown() } else { never_sent() };
            self.finish(ticket, Err(error), cx);
        }
    }

    fn finish(&mut self, ticket: u64, result: Result<Outcome, Error>, cx: &mut Context) {
        let Some(Client { token, .. }) = self
            .waiting
            .remove(&ticket)
            .and_then(|waiting| waiting.client)
        else {
            return;
        };
        cx.reply(Reply::Written { token, result });
    }
}

/// The sequencer gives one outcome whether the servers' clocks disagree with each other, or with the writer's.
fn why_untimely(client: Option<&Client>, cx: &Context) -> Error {
    let clock_ms = client.and_then(|it| it.job.id.latest_clock_ms());
    match clock_ms.filter(|_| cx.gate.time_in_doubt().is_none()) {
        Some(clock_ms) => ClientClock::at(clock_ms).veto(cx.gate.time_ms()),
        None => in_doubt("whether this secret's lifetime has ended"),
    }
}

/// Whether its idempotency key may be forgotten, which no new id would mend.
fn is_outdated(job: &ClientWrite, cx: &Context) -> bool {
    let window_ms = IDEMPOTENCY_WINDOW.as_millis() as u64;
    job.hashed.write.idempotency_key.is_some()
        && (job.id.clock_ms()).is_some_and(|it| it + window_ms <= cx.gate.time_ms())
}

fn unknown() -> Error {
    let why = "the write was passed on, but no answer came; it may have been applied, or may yet be, so repeat it unchanged with the same Idempotency-Key";
    Error::new(Code::OutcomeUnknown, why)
}
