//! What every part of the node works with: the time, randomness, the view, and the way out.

use std::{
    collections::{HashMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use kedge_core::{
    crypto::SecretKey,
    format::Format,
    ids::{ClusterId, IncarnationId},
    lag::Starved,
    seats::{Seat, Seats},
    session::ToRegistry,
    view::{SlotState, View},
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::{
    Clock, Counters, Envelope, Gate, Job, Output, Reply, Setup, job::Work, message::Message,
    pauses::Pauses, proofs::Proofs,
};

/// A far stripe's cold link.
const REORDERING: Duration = Duration::from_millis(500);
/// By then every node has sent what waited for a new term.
const BACKLOG_FOR: Duration = Duration::from_secs(1);

pub(crate) struct Context {
    pub now: Duration,
    pub unix_ms: u64,
    pub pauses: Pauses,
    pub rng: ChaCha20Rng,
    /// Random at each boot, and never stored. Named keys' seeds come from it.
    pub fresh: SecretKey,
    pub cluster: ClusterId,
    /// At which the cluster began.
    pub first_format: Format,
    pub me: IncarnationId,
    pub region: String,
    pub gate: Arc<Gate>,
    /// At epoch 0, and empty, until the first confirm.
    pub view: Arc<View>,
    pub proofs: Proofs,
    /// This process's own, while it is in the view.
    pub seat: Option<Seat>,
    seats: HashMap<IncarnationId, Seat>,
    /// As the last confirm had it.
    pub starved: Starved,
    /// When a block last came by a stripe. Those overtake each other.
    pub striped_at: Option<Duration>,
    /// When it learned of the present term.
    pub term_at: Duration,
    pub follows_a_calm_term: bool,
    pub outputs: VecDeque<Output>,
    pub wake: Duration,
    /// How many have been started, and have not finished.
    pub jobs: usize,
    /// While it is set, the jobs that write under the disk's keys wait here.
    held: Option<Vec<Job>>,
}

impl Context {
    pub fn new(setup: &Setup) -> Self {
        Self {
            now: Duration::ZERO,
            unix_ms: 0,
            pauses: Pauses::default(),
            rng: ChaCha20Rng::from_seed(*setup.seed.subkey("kedge node rng", &[]).expose()),
            fresh: setup.seed.subkey("kedge named keys", &[]),
            cluster: setup.root.cluster(),
            first_format: setup.root.charter.format,
            me: IncarnationId::of_tls_key(&setup.tls_key),
            region: setup.region.clone(),
            gate: Arc::new(Gate::new(setup.node)),
            view: Arc::new(View {
                epoch: 0,
                ..View::first(&setup.root)
            }),
            proofs: Proofs::default(),
            seat: None,
            seats: HashMap::new(),
            starved: Starved::default(),
            striped_at: None,
            term_at: Duration::ZERO,
            follows_a_calm_term: false,
            outputs: VecDeque::new(),
            wake: Duration::ZERO,
            jobs: 0,
            held: None,
        }
    }

    pub fn set_clock(&mut self, clock: Clock) {
        self.pauses.on_clock(self.now, clock.since_boot);
        self.now = self.now.max(clock.since_boot);
        self.unix_ms = clock.unix_ms;
    }

    /// False at a format that has no word for it.
    pub fn was_paused(&self) -> bool {
        self.pauses.was_paused()
    }

    /// Whether `deadline` has come. If not, the node wakes for it.
    pub fn due(&mut self, deadline: Duration) -> bool {
        if deadline > self.now {
            self.wake = self.wake.min(deadline);
        }
        deadline <= self.now
    }

    /// Whether `next` has come. If so, it moves on by `period`.
    pub fn every(&mut self, next: &mut Duration, period: Duration) -> bool {
        let due = self.due(*next);
        if due {
            *next = self.now + period;
            self.due(*next);
        }
        due
    }

    /// Moves to a newer view, cuts off those who are not in it, and returns the old one.
    pub fn set_view(&mut self, view: Arc<View>) -> Arc<View> {
        self.seats = view
            .incarnations()
            .map(|(seat, _, process)| (process.id, seat))
            .collect();
        self.seat = self.seat_of(&self.me);
        let old = std::mem::replace(&mut self.view, view);
        for (_, _, process) in old.incarnations() {
            if process.id != self.me && !self.seats.contains_key(&process.id) {
                self.outputs.push_back(Output::Disconnect(process.id));
            }
        }
        old
    }

    /// A starved node sends its clients elsewhere only while at least half of its region's members can take them.
    pub fn set_starved(&mut self, starved: Starved, prompt: &Seats) {
        let is_spared = self.seat.is_some_and(|it| starved.nodes.contains(it)) && {
            let slots = self.view.slots.iter();
            let near =
                slots.filter(|(_, it)| it.region == self.region && it.state == SlotState::Member);
            let is_well = |seat| prompt.contains(seat) && !starved.nodes.contains(seat);
            2 * near.clone().filter(|(seat, _)| is_well(**seat)).count() >= near.count()
        };
        self.gate.is_starved.store(is_spared, Relaxed);
        self.starved = starved;
    }

    pub fn seat_of(&self, process: &IncarnationId) -> Option<Seat> {
        self.seats.get(process).copied()
    }

    /// How much longer than usual a gap in the blocks may take to close by itself.
    pub fn reordering(&self) -> Duration {
        let is_striped = self
            .striped_at
            .is_some_and(|at| self.now < at + 2 * REORDERING);
        REORDERING * u32::from(is_striped)
    }

    pub fn is_member(&self) -> bool {
        self.seat
            .is_some_and(|seat| self.view.slots[&seat].state == SlotState::Member)
    }

    /// † The only way to a peer, so nothing goes to a process outside the view.
    pub fn send(&mut self, seat: Seat, message: Message) {
        let is_early = self.follows_a_calm_term
            && self.now < self.term_at + BACKLOG_FOR
            && match &message {
                Message::Spread(spread) => spread.route.detours == 0,
                Message::Forward { .. } | Message::FosteredForward { .. } => true,
                _ => false,
            };
        if let Some(peer) = self.view.incarnation(seat) {
            let envelope = Envelope {
                era: self.view.era,
                epoch: self.view.epoch,
                message,
            };
            self.outputs.push_back(Output::Peer {
                to: peer.id,
                address: peer.peer_address.clone(),
                envelope,
                is_backlog: is_early && self.view.slots[&seat].region != self.region,
            });
        }
    }

    pub fn send_to(&mut self, process: &IncarnationId, message: Message) {
        if let Some(seat) = self.seat_of(process) {
            self.send(seat, message);
        }
    }

    pub fn tell_registry(&mut self, slot: u8, message: ToRegistry) {
        self.outputs.push_back(Output::Registry { slot, message });
    }

    pub fn reply(&mut self, reply: Reply) {
        self.outputs.push_back(Output::Reply(reply));
    }

    pub fn start(&mut self, work: Work) {
        self.jobs += 1;
        match self.held.as_mut().filter(|_| work.uses_disk_keys()) {
            Some(held) => held.push(Job(work)),
            None => self.outputs.push_back(Output::Job(Job(work))),
        }
    }

    pub fn hold_writes(&mut self, holds: bool) {
        let held = self.held.take().unwrap_or_default();
        match holds {
            true => self.held = Some(held),
            false => self.outputs.extend(held.into_iter().map(Output::Job)),
        }
    }

    pub fn fresh_seed(&mut self) -> SecretKey {
        SecretKey::random(&mut self.rng)
    }

    pub fn count(&self, counter: fn(&Counters) -> &AtomicU64, amount: u64) {
        counter(&self.gate.counters).fetch_add(amount, Relaxed);
    }
}
