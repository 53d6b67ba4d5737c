//! Taking up a term, and handing it over at a planned stop.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kedge_core::{
    format::Format, ids::IncarnationId, log::Block, seats::Seats, session::ToRegistry, view::Slot,
};

use super::{Node, handover::Taking, role::Role};
use crate::{
    Output, Spread,
    join::secret::Secret,
    serve::gate::Resignation,
    write::{
        ledger::Ledger,
        sequencer::{Facts, Sequencer},
        tail::{self, Tail},
    },
};

const RETRY: Duration = Duration::from_millis(200);
/// How long a stopping sequencer waits for its blocks in flight.
const DRAIN: Duration = Duration::from_millis(600);
const STOP_PATIENCE: Duration = Duration::from_secs(5);
/// Since a majority last stored a block. A leaver that is refused while they do is one that the majority needs.
const LEAVE_PATIENCE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Succession {
    /// The last term that this process began or gave up.
    spent_term: u64,
    /// The sequencer of the term before this one, and so probably dead.
    pub predecessor: Option<IncarnationId>,
    next_resignation: Duration,
    pub next_fetch: Duration,
    /// The last term for whose sequencer it has copied its own tail.
    copied_term: u64,
    pub taking: Option<Taking>,
}

pub(super) struct Stop {
    leave: bool,
    since: Duration,
    /// The height that a majority has stored, and since when this node has known that.
    stored: (u64, Duration),
    next_request: Duration,
    done: bool,
}

impl Stop {
    pub fn new(leave: bool, since: Duration) -> Self {
        Self {
            leave,
            since,
            stored: (0, since),
            next_request: since,
            done: false,
        }
    }
}

impl Node {
    /// Tells of a new anchor before this node applies its blocks, since other nodes' clients wait for that word.
    pub(super) fn announce(&mut self) -> bool {
        let head = self.knowledge.stamp.head;
        let news = match self.role.sequencer_mut() {
            Some(sequencer) => sequencer.announce(head).map(|spread| (None, spread)),
            None if self.relay.term() < self.knowledge.stamp.term => None,
            None => {
                (self.relay.verdict(head, &self.cx)).map(|(parent, spread)| (Some(parent), spread))
            }
        };
        let Some((parent, spread)) = news else {
            return false;
        };
        self.on_spread(parent, spread);
        self.cx.outputs.push_back(Output::Flush);
        true
    }

    pub(super) fn sequence(&mut self) {
        let stamp = self.knowledge.stamp;
        self.copy_the_tail();
        if stamp.sequencer != Some(self.cx.me) || stamp.term < self.relay.term() {
            return;
        }
        let is_ill_linked =
            (self.role.sequencer_mut()).is_some_and(|it| it.has_lost_its_links(&self.cx));
        let is_drained = |stop: &Stop| {
            self.role.sequencer().is_none_or(Sequencer::is_drained)
                || self.cx.now >= stop.since + DRAIN
        };
        let reasons = [
            (self.sequencing_height().is_none(), Resignation::Unfit),
            (is_ill_linked, Resignation::LostLinks),
            (
                self.stop.as_ref().is_some_and(is_drained),
                Resignation::Stopping,
            ),
        ];
        if let Some((_, reason)) = reasons.into_iter().find(|(holds, _)| *holds) {
            if self.role.sequencer().is_some() || self.succession.spent_term != stamp.term {
                tracing::info!(term = stamp.term, ?reason, "resigning");
                self.cx.gate.counters.resignations[reason as usize].fetch_add(1, Relaxed);
            }
            self.role.step_down();
            self.succession.spent_term = stamp.term;
        } else if self.succession.spent_term < stamp.term {
            self.begin_term();
        }
        if self.role.sequencer().is_none()
            && self.succession.spent_term == stamp.term
            && self.cx.every(&mut self.succession.next_resignation, RETRY)
        {
            self.cx.tell_registry(
                self.replicas.best(self.cx.now),
                ToRegistry::Resign { term: stamp.term },
            );
        }
        self.go_on_from_the_tail();
        let view = self.cx.view.clone();
        while let Some((sequencer, ledger)) = self.role.sequencer_mut().zip(self.disk.ledger()) {
            let facts = Facts {
                store: &ledger.store,
                policy: &view.policy,
                first_format: self.cx.first_format,
                disk_room: self.gauges.room(&ledger.store),
                receipts_since: self.receipts.since(),
                large_batch_bytes: self.tuning.large_batch_bytes,
                time_ms: stamp.time_ms,
                now: (self.knowledge.time).now(stamp.time_ms, self.cx.now, self.cx.unix_ms),
            };
            let inbox = self.stop.is_none().then_some(&mut self.inbox);
            let Some(spread) = sequencer.next_spread(inbox, &facts, &mut self.cx) else {
                break;
            };
            // The way through the registry has more hops than the tree, so it starts first.
            sequencer.carry(&stamp, &mut self.cx);
            // Far regions send their backlog up the new tree, so word of it must not wait behind the first block.
            let is_far = |slot: &Arc<Slot>| slot.region != self.cx.region;
            if self.relay.term() < spread.term
                && spread.block.as_ref().is_some_and(|it| !it.is_empty())
                && view.slots.values().any(is_far)
            {
                self.on_spread(
                    None,
                    Spread {
                        block: None,
                        ..spread.clone()
                    },
                );
            }
            self.on_spread(None, spread);
        }
    }

    /// The applied height, if this node is fit to be the sequencer.
    pub(super) fn sequencing_height(&self) -> Option<u64> {
        let ledger = self
            .disk
            .ledger()
            .filter(|ledger| ledger.store.is_whole() && ledger.disk_error().is_none())?;
        ledger.height().filter(|_| self.may_vote())
    }

    fn begin_term(&mut self) {
        let stamp = self.knowledge.stamp;
        // † No write is judged by a view from before its term.
        if self.cx.view.epoch < self.knowledge.term_epoch {
            return;
        }
        // † Only this process can move the head in its term, so this is the head that came with it.
        let Some(ledger) = self
            .disk
            .ledger()
            .filter(|ledger| ledger.applied() == stamp.head)
        else {
            return;
        };
        let Some(secret) = self.secret.as_ref().and_then(Secret::anchored) else {
            return;
        };
        let (known, failed) = (
            self.reaching
                .majority(self.cx.now)
                .unwrap_or(self.relay.prompt()),
            self.succession
                .predecessor
                .and_then(|old| self.cx.seat_of(&old)),
        );
        let heard = self.cx.view.slots.iter().filter(|(_, it)| !it.is_silent);
        let seats = heard.map(|(&seat, _)| seat);
        let prompt: Seats = seats
            .filter(|&seat| (known.is_empty() || known.contains(seat)) && Some(seat) != failed)
            .collect();
        self.succession.spent_term = stamp.term;
        let mut sequencer = Box::new(Sequencer::new(
            &stamp,
            ledger.store.applied(),
            &secret,
            &self.receipts,
            prompt,
            self.tuning.heavy_rate,
            &self.cx,
        ));
        sequencer.begin_with(self.first_blocks(stamp.term));
        self.role = Role::Sequencer(sequencer);
    }

    pub(super) fn tail(&self) -> Tail {
        // † Release 0.6.0 lets reads begin without some members' word. Once they have, no tail may apply.
        let is_void = self.cx.view.format < Format::V7 && self.reaching.has_reached();
        let of = |it: &Ledger| Tail::of(&it.store, &self.cx.view, &self.knowledge.stamp);
        (self.disk.ledger().filter(|_| !is_void).map(of)).unwrap_or_default()
    }

    /// Those that propose its tail again, if it has one, and the copies to send after them.
    fn first_blocks(&mut self, term: u64) -> (Vec<Block>, Vec<Block>) {
        let (tail, view) = (self.tail(), &self.cx.view);
        match self.disk.ledger_mut() {
            // Only their word gets it a term, and by that the registry has every acknowledged write.
            _ if view.policy.custody.witnesses.are_in_force() => (Vec::new(), Vec::new()),
            Some(ledger) if view.format >= Format::V7 => {
                let copies = tail.copy_into(ledger, view);
                let cap = copies.last().map(|it| tail::cap(it, term, view.epoch));
                (Vec::from_iter(cap), tail::newest(copies))
            }
            Some(ledger) => (tail.in_term(term, view.epoch, &ledger.store), Vec::new()),
            None => Default::default(),
        }
    }

    /// Once a sequencer's block shows a gap, and not before: a recovery would take copies for a later term's writes.
    fn copy_the_tail(&mut self) {
        let stamp = self.knowledge.stamp;
        let has_gap = |it: &Ledger| it.applied() == stamp.head && it.has_gap();
        if self.succession.copied_term < stamp.term
            && self.relay.term() == stamp.term
            && self.cx.view.format >= Format::V7
            && self.cx.view.branches.on_probation(stamp.stored).is_some()
            && self.may_vote()
            && self.disk.ledger().is_some_and(has_gap)
        {
            let tail = self.tail();
            if let Some(ledger) = self.disk.checked_mut() {
                self.succession.copied_term = stamp.term;
                tail.copy_into(ledger, &self.cx.view);
            }
        }
    }

    fn go_on_from_the_tail(&mut self) {
        if let Some(sequencer) = self
            .role
            .sequencer_mut()
            .filter(|it| it.has_applied_its_tail())
            && let Some(ledger) = self.disk.ledger()
            && let Some(secret) = self.secret.as_ref().and_then(Secret::anchored)
        {
            sequencer.go_on_from(ledger.store.applied(), &secret, &self.receipts, &self.cx);
        }
    }

    pub(super) fn wind_down(&mut self) {
        let is_over = self.enrolment.refusal().is_some();
        let is_named = self.knowledge.stamp.sequencer == Some(self.cx.me);
        let Some(stop) = self.stop.as_mut().filter(|stop| !stop.done) else {
            return;
        };
        let is_idle = !is_named && self.forwards.is_empty();
        let view = &self.cx.view;
        let is_leaving = self.cx.seat.is_some_and(|it| view.slots[&it].leaving);
        let may_leave = stop.leave
            && match self.cx.is_member() {
                true => is_leaving || view.has_spare_member(),
                false => view.slots.len() > view.policy.min_nodes.into(),
            };
        if stop.stored.0 != self.knowledge.stamp.stored {
            stop.stored = (self.knowledge.stamp.stored, self.cx.now);
        }
        if is_idle && may_leave && !is_over && self.cx.every(&mut stop.next_request, 2 * RETRY) {
            self.cx
                .tell_registry(self.replicas.best(self.cx.now), ToRegistry::Leave);
        }
        let deadline = match may_leave {
            true => stop.stored.1 + LEAVE_PATIENCE,
            false => stop.since + STOP_PATIENCE,
        };
        if is_over || (is_idle && !may_leave) || self.cx.due(deadline) {
            stop.done = true;
            self.admission.refuse(Duration::MAX, &mut self.cx);
            self.forwards.abandon(&mut self.cx);
            self.cx.outputs.push_back(Output::Stopped);
        }
    }
}
