//! One try of an errand, without I/O: which [way](super::way) is to take its next step, and when.
//!
//! Nodes are tapped in turn, and dialled if no tap is answered at once, since UDP may be blocked. The first to answer
//! shakes hands, and the first to do that carries the plea. A step that is late lets the next way go beside it.
//!
//! Invariants: no step is called off or taken twice, so a try has one handshake at most for each way. The client's own
//! lag starts no early hello, dial or query. They would add to it, and the answer is probably there.

mod plans;

use std::time::Duration;

use kedge_core::{beacon::MAX_NODES, frames::datagram::opening::Fitness, limits::DEADLINE};
use tokio::time::Instant;

use super::{
    record::{Past, Record},
    way::{Means, PerMeans, Stage, Way},
};
use crate::driver::{HEAD_START, SILENCE};

/// A task that wakes so late has a busy thread, or has been stopped.
pub(super) const LAG: Duration = Duration::from_millis(10);
/// An answer passes through so many tasks, each of which lags too.
const LAGS: u32 = 4;
/// Of so many nodes, one is probably at home. So many may hang because their region is frozen.
const AT_ONCE: usize = 3;
/// Before the next so many are tapped: the shortest round trip inside a region.
const NEARBY: Duration = Duration::from_millis(2);
/// So many taps, or dials, can be unanswered before the rest slow down. It is the seeds that `ca profile` writes.
const BURST: usize = 9;
/// Between further taps, and dials. Dials take twice that once a replica has answered, since the nodes' network may be full.
const SLOWLY: PerMeans<Duration> =
    PerMeans([Duration::from_millis(30), Duration::from_millis(125)]);
/// Addresses beyond so many get only probes.
const MOST_SEEDS: usize = 32;
/// A later answer has probably been in a queue.
const PROMPT: Duration = Duration::from_millis(500);
/// How long a handshake has before another begins beside it, besides three round trips, which also cover the client's lag.
const HANDSHAKE_PATIENCE: Duration = Duration::from_millis(50);
/// How long the registry's verdict has before its node is doubted, besides what the handshake took.
const VERDICT_PATIENCE: Duration = Duration::from_millis(200);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Act {
    /// Tap or dial. Unless it `repeats`, TCP must send its request only once.
    Reach {
        way: Way,
        repeats: bool,
    },
    /// Send this node its hello without waiting for the tap's answer. A new client far from any has no time for a trip that only chooses one.
    Hurry(usize),
    TapAgain(usize),
    /// This seed may be a balancer, which leads to another node each time. Its caller is told to `Reach` that.
    DialAgain(usize),
    ShakeHands(Way),
    /// With the patience for its verdict.
    Plead(Way, Duration),
    AskBeacon,
    GiveUp,
}

/// How a way's step has ended.
#[derive(Debug, Clone, Copy)]
pub(super) enum News {
    /// With the round trip.
    Reached(Fitness, Duration),
    /// With how long that took.
    Shaken(Duration),
    Doubted,
    /// It says nothing of the node's other way.
    Broke,
    /// The node's own word, that it can't carry the plea.
    TurnedAway,
    /// Every node would carry the plea to the same replicas.
    RegistryIsFull,
    Ruled,
}

pub(super) struct Race<'a> {
    record: &'a mut Record,
    nodes: Vec<Node>,
    began: Instant,
    /// Whether it may go every way, or only those that were prompt.
    is_free: bool,
    paces: PerMeans<Pace>,
    /// How many more hellos may leave early.
    hurries: usize,
    redials: u32,
    beacon: Beacon,
    has_trouble: bool,
    /// After an opening has failed, the next would probably fail too. So until then, a stream goes first.
    streams_lead_until: Instant,
    handshakes: PerMeans<usize>,
    verdict_patience: Duration,
    /// When it last asked to be woken.
    due: Option<Instant>,
    /// Once it has woken late: until when that excuses the nodes.
    lags_until: Option<Instant>,
}

struct Node {
    address: String,
    /// Its place among those that a replica has named.
    named: Option<usize>,
    /// Whether it needs no probe.
    is_free: bool,
    /// What its tap has brought, and how soon. A machine that refuses says nothing.
    answer: Option<(Option<Fitness>, Duration)>,
    is_hurried: bool,
    is_tapped_again: bool,
    ways: PerMeans<State>,
}

#[derive(Clone, Copy)]
struct State {
    stage: Stage,
    since: Instant,
    round_trip: Duration,
    /// While it shakes hands, no other way of each means begins before then.
    holds: PerMeans<Instant>,
    /// As the try began.
    past: Past,
}

/// Of taps, or of dials.
struct Pace {
    next_at: Instant,
    /// Likewise, but only for nodes that have not answered.
    silent_at: Instant,
    /// How many more of those may follow quickly.
    burst: usize,
}

#[derive(PartialEq, Eq)]
enum Beacon {
    Unasked,
    Asked,
    Over,
}

impl<'a> Race<'a> {
    pub fn new(
        record: &'a mut Record,
        addresses: Vec<String>,
        (has_replicas, hurries): (bool, bool),
        now: Instant,
    ) -> Self {
        let hurries = MAX_NODES * usize::from(hurries && !record.is_repeat());
        let is_free = record.begin(now, now + DEADLINE);
        let pace = |_| Pace {
            next_at: now,
            silent_at: now,
            burst: BURST,
        };
        let mut race = Self {
            nodes: Vec::new(),
            began: now,
            is_free,
            paces: PerMeans(Means::BOTH.map(pace)),
            hurries,
            redials: 0,
            beacon: match has_replicas {
                true => Beacon::Unasked,
                false => Beacon::Over,
            },
            has_trouble: addresses.is_empty(),
            streams_lead_until: now,
            handshakes: PerMeans::default(),
            verdict_patience: VERDICT_PATIENCE,
            due: None,
            lags_until: None,
            record,
        };
        for (place, address) in addresses.into_iter().enumerate() {
            race.node_at(address).is_free |= is_free && place < MOST_SEEDS;
        }
        race.name(race.record.named.clone(), is_free);
        race
    }

    pub fn address(&self, node: usize) -> &str {
        &self.nodes[node].address
    }

    pub fn has_lagged(&self) -> bool {
        self.lags_until.is_some()
    }

    /// Fails with when to ask again, unless there is news before then.
    pub fn next(&mut self, now: Instant) -> Result<Act, Instant> {
        self.note_lag(now);
        let (at, act) = self.plan(now);
        if at > now {
            self.due = Some(at);
            return Err(at);
        }
        match act {
            Act::Reach { way, .. } => self.reach(way, now),
            Act::Hurry(node) => {
                self.nodes[node].is_hurried = true;
                self.hurries -= 1;
            }
            Act::TapAgain(node) => self.nodes[node].is_tapped_again = true,
            Act::DialAgain(seed) => return Ok(self.dial_again(seed, now)),
            Act::ShakeHands(way) => self.shake_hands(way, now),
            Act::Plead(way, _) => {
                self.advance(way, Stage::Pleading, now);
                self.past(way).failures += 1;
            }
            Act::AskBeacon => self.beacon = Beacon::Asked,
            Act::GiveUp => {}
        }
        Ok(act)
    }

    pub fn hear(&mut self, way: Way, news: News, now: Instant) {
        self.note_lag(now);
        let stage = self.state(way).stage;
        match news {
            _ if stage == Stage::Over => {}
            News::Reached(fitness, round_trip) => self.reached(way, fitness, round_trip, now),
            News::Shaken(took) => {
                self.advance(way, Stage::Shaken, now);
                self.past(way).failures -= 1;
                if took < PROMPT {
                    self.record.heard();
                }
            }
            News::Doubted => {
                self.verdict_patience = DEADLINE.min(2 * self.verdict_patience);
                self.leave(way, Stage::Doubted, now);
            }
            News::Broke if stage == Stage::Reaching => {
                self.answered(way, None, now - self.state(way).since, now);
                self.paces[way.means].burst += 1;
                self.paces[way.means].silent_at = now;
                self.leave(way, Stage::Over, now);
            }
            News::Broke => self.leave(way, Stage::Over, now),
            News::TurnedAway => self.turned_away(way, now),
            News::RegistryIsFull => {
                self.turned_away(way, now);
                (self.record.credit.0.iter_mut()).for_each(|it| it.registry_is_full(now));
            }
            News::Ruled => self.past(way).failures = 0,
        }
    }

    /// The beacon's nodes go next. The first that it names have credit of their own, since the seeds may have used all up.
    pub fn directed(&mut self, addresses: Vec<String>) {
        self.beacon = Beacon::Over;
        if addresses.is_empty() {
            return;
        }
        let is_first = std::mem::replace(&mut self.record.named, addresses.clone()).is_empty();
        if is_first {
            (self.record.credit.0.iter_mut()).for_each(|it| it.directed(AT_ONCE));
        }
        self.name(addresses, self.is_free || is_first);
        for (means, burst) in [(Means::Opening, MAX_NODES), (Means::Stream, AT_ONCE)] {
            if self.nodes.iter().all(|it| !it.is_full()) {
                (self.paces[means].burst, self.paces[means].silent_at) = (burst, self.began);
            }
        }
    }

    fn name(&mut self, addresses: Vec<String>, is_free: bool) {
        self.nodes.iter_mut().for_each(|it| it.named = None);
        for (place, address) in addresses.into_iter().take(MAX_NODES).enumerate() {
            let node = self.node_at(address);
            node.named = Some(place);
            node.is_free |= is_free;
        }
    }

    fn node_at(&mut self, address: String) -> &mut Node {
        let known = self.nodes.iter().position(|it| it.address == address);
        let index = known.unwrap_or_else(|| self.add(address));
        &mut self.nodes[index]
    }

    fn add(&mut self, address: String) -> usize {
        let state = |past| State {
            stage: Stage::Untried,
            since: self.began,
            round_trip: Duration::ZERO,
            holds: PerMeans([self.began; 2]),
            past,
        };
        self.nodes.push(Node {
            ways: PerMeans(self.record.past(&address).0.map(state)),
            address,
            named: None,
            is_free: false,
            answer: None,
            is_hurried: false,
            is_tapped_again: false,
        });
        self.nodes.len() - 1
    }

    /// It counts as another node, which has only a stream.
    fn dial_again(&mut self, seed: usize, now: Instant) -> Act {
        let node = self.add(self.nodes[seed].address.clone());
        let (way, repeats) = (
            Way {
                node,
                means: Means::Stream,
            },
            false,
        );
        self.nodes[node].is_free = true;
        self.nodes[node].ways[way.means].past = self.nodes[seed].ways[way.means].past;
        self.advance(way.twin(), Stage::Over, now);
        self.reach(way, now);
        self.redials += 1;
        Act::Reach { way, repeats }
    }

    fn state(&self, way: Way) -> &State {
        &self.nodes[way.node].ways[way.means]
    }

    fn past(&mut self, way: Way) -> &mut Past {
        self.record.note(&self.nodes[way.node].address, way.means)
    }

    fn ways_at(&self, stage: Stage) -> impl Iterator<Item = Way> + Clone {
        let ways =
            (0..self.nodes.len()).flat_map(|node| Means::BOTH.map(|means| Way { node, means }));
        ways.filter(move |it| self.state(*it).stage == stage)
    }

    /// The only place where a stage changes.
    fn advance(&mut self, way: Way, stage: Stage, now: Instant) -> &mut State {
        let state = &mut self.nodes[way.node].ways[way.means];
        if stage > state.stage {
            (state.stage, state.since) = (stage, now);
        }
        state
    }

    /// How soon its node has answered a tap, if this is a dial and it has.
    fn known_trip(&self, way: Way) -> Option<Duration> {
        let answer = self.nodes[way.node].answer;
        answer.filter(|_| way.means == Means::Stream).map(|it| it.1)
    }

    fn needs_probe(&self, way: Way) -> bool {
        let is_known = self.state(way).past.is_prompt || self.known_trip(way).is_some();
        !self.nodes[way.node].is_free && !is_known
    }

    fn reach(&mut self, way: Way, now: Instant) {
        if self.needs_probe(way) {
            let is_named = self.nodes[way.node].named.is_some();
            self.record.probed(way.means, is_named, now);
        }
        self.advance(way, Stage::Reaching, now);
        let past = self.past(way);
        (past.tried, past.is_prompt) = (Some(now), false);
        let out = self
            .ways_at(Stage::Reaching)
            .filter(|it| it.means == way.means);
        let (known_trip, out) = (self.known_trip(way), out.count());
        let is_wary = way.means == Means::Stream && !self.record.named.is_empty();
        if let Some(trip) = known_trip.filter(|_| now < self.streams_lead_until) {
            self.let_streams_lead(trip, now);
        }
        let pace = &mut self.paces[way.means];
        pace.next_at = match way.means {
            Means::Opening => now + NEARBY * u32::from(out.is_multiple_of(AT_ONCE)),
            Means::Stream => now + HEAD_START + known_trip.unwrap_or_default().min(PROMPT),
        };
        if known_trip.is_none() {
            pace.burst = pace.burst.saturating_sub(1);
            if pace.burst == 0 {
                pace.silent_at = now + SLOWLY[way.means] * (1 + u32::from(is_wary));
            }
        }
    }

    fn answered(&mut self, way: Way, fitness: Option<Fitness>, took: Duration, now: Instant) {
        self.past(way).is_prompt = took < PROMPT && fitness != Some(Fitness::Full);
        self.paces[way.means].next_at = now;
        if way.means == Means::Opening {
            self.nodes[way.node].answer = Some((fitness, took));
            self.record.has_met_a_jam |=
                fitness == Some(Fitness::Full) || fitness.is_some() && took >= PROMPT;
        }
    }

    fn reached(&mut self, way: Way, fitness: Fitness, round_trip: Duration, now: Instant) {
        self.answered(way, Some(fitness), round_trip, now);
        if fitness != Fitness::Full {
            self.advance(way, Stage::Reached, now).round_trip = round_trip;
            return;
        }
        self.turned_away(way, now);
        // The silent ones are probably behind full networks too, where each dial costs several packets.
        let dials = &mut self.paces[Means::Stream];
        (dials.burst, dials.silent_at) = (0, now + SILENCE);
    }

    fn shake_hands(&mut self, way: Way, now: Instant) {
        // † Or a client whose handshakes all fail would keep the nodes busy with them.
        self.record.credit[way.means].spend(now);
        self.past(way).failures += 1;
        self.handshakes[way.means] += 1;
        self.hurries *= usize::from(way.means == Means::Stream);
        let hanging = self.ways_at(Stage::Shaking).skip(AT_ONCE - 1);
        let patience = hanging.fold(HANDSHAKE_PATIENCE, |it, _| DEADLINE.min(2 * it));
        let patience = patience + (3 * self.state(way).round_trip).min(SILENCE);
        let turns = match way.means {
            // After two, datagrams of full size may be lost, so streams get every other turn.
            Means::Opening => self.handshakes[Means::Opening].min(2) as u32,
            // A frozen node's machine takes connections, so one of those holds up no opening.
            Means::Stream => u32::from(self.nodes[way.node].fitness().is_some()),
        };
        let holds = PerMeans([now + turns * patience, now + patience]);
        self.advance(way, Stage::Shaking, now).holds = holds;
    }

    fn leave(&mut self, way: Way, stage: Stage, now: Instant) {
        let state = *self.state(way);
        if way.means == Means::Opening && (Stage::Shaking..Stage::Doubted).contains(&state.stage) {
            // † Or openings that each fail at their end would take every turn.
            self.let_streams_lead(state.round_trip, now);
        }
        self.advance(way, stage, now);
        self.has_trouble = true;
    }

    fn let_streams_lead(&mut self, round_trip: Duration, now: Instant) {
        let until = now + HANDSHAKE_PATIENCE + (3 * round_trip).min(SILENCE);
        self.streams_lead_until = self.streams_lead_until.max(until);
    }

    /// It would say the same by its other way.
    fn turned_away(&mut self, way: Way, now: Instant) {
        let twin = way.twin();
        if self.state(way).stage >= Stage::Shaking {
            self.record.credit[twin.means].spend(now);
            self.past(twin).failures += 1;
        }
        if self.state(twin).stage < Stage::Shaking {
            self.advance(twin, Stage::Over, now);
        }
        self.advance(way, Stage::Over, now);
        self.has_trouble = true;
    }

    /// It counts only once, since UDP may be blocked all the same.
    fn note_lag(&mut self, now: Instant) {
        let lag = now - self.due.take().unwrap_or(now);
        if lag >= LAG && self.lags_until.is_none() {
            let until = now + (LAGS * lag).min(SILENCE);
            (self.lags_until, self.hurries) = (Some(until), 0);
            for (means, at) in [
                (Means::Opening, now + lag.min(SILENCE)),
                (Means::Stream, until),
            ] {
                self.paces[means].silent_at = self.paces[means].silent_at.max(at);
            }
        }
    }
}

impl Node {
    fn fitness(&self) -> Option<Fitness> {
        self.answer?.0
    }

    fn is_full(&self) -> bool {
        self.fitness() == Some(Fitness::Full)
    }
}

#[cfg(test)]
mod tests;
