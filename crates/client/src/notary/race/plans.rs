//! What a race would do next, and when, if it heard nothing more. Nothing here changes it.

use std::time::Duration;

use kedge_core::{
    frames::datagram::opening::Fitness, limits::DEADLINE, timing::LONGEST_ROUND_TRIP,
};
use tokio::time::Instant;

use super::{Act, Beacon, Race};
use crate::{
    driver::HEAD_START,
    notary::way::{Means, Stage, Way},
};

/// A busy node at home has answered by the first. Hellos after the second would be too late anyway.
const HURRY: (Duration, Duration) = (Duration::from_millis(15), Duration::from_millis(50));
/// After its tap. A busy node's kernel takes a dial sooner than the node answers a tap, and the client would shake hands twice.
const FIRST_DIAL: Duration = Duration::from_millis(20);
const TAP_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How long a way waits for each mark that it has more than one that may yet answer, and the most marks that count.
const GRACE: (Duration, u32) = (LONGEST_ROUND_TRIP.saturating_mul(2), 4);
/// Before a seed is dialled again, which doubles, and how often in a try.
const REDIALS: (Duration, u32) = (LONGEST_ROUND_TRIP.saturating_mul(2), 3);
/// Before the try's end. What began later would be cut short, and have used up a probe.
const LAST_CALL: Duration = Duration::from_secs(1);

type Plan = Option<(Instant, Act)>;

impl Race<'_> {
    /// Of those that are due, the one that is furthest on.
    pub(super) fn plan(&self, now: Instant) -> (Instant, Act) {
        let end = self.began + DEADLINE;
        let is_over = self.ways_at(Stage::Over).count() == 2 * self.nodes.len();
        if now >= end || is_over && self.beacon == Beacon::Over {
            return (now, Act::GiveUp);
        }
        let plans = [
            self.plea(),
            self.handshake(Means::Opening, now),
            self.handshake(Means::Stream, now),
            self.tap_or_dial(Means::Opening, now),
            self.hurry(now),
            self.tap_or_dial(Means::Stream, now),
            self.tap_again(),
            self.redial(now),
            self.query(),
            Some((end, Act::GiveUp)),
        ];
        let plans = plans.into_iter().flatten();
        (plans.min_by_key(|it| it.0.max(now))).expect("it always has an end")
    }

    /// Those at this stage that may go on. Copies of a plea would only lengthen the replicas' queues, so one holds up all ways but better ones.
    fn unheld(&self, stage: Stage) -> impl Iterator<Item = Way> + Clone {
        let to_beat = self.ways_at(Stage::Pleading).map(|it| self.marks(it)).min();
        (self.ways_at(stage)).filter(move |it| to_beat.is_none_or(|marks| self.marks(*it) < marks))
    }

    fn plea(&self) -> Plan {
        let plan = |way: Way| {
            let at = match way.means {
                Means::Opening => self.state(way).since.max(self.streams_lead_until),
                Means::Stream => self.state(way).since,
            };
            (at, Act::Plead(way, self.verdict_patience))
        };
        self.unheld(Stage::Shaken).map(plan).min_by_key(|it| it.0)
    }

    fn handshake(&self, means: Means, now: Instant) -> Plan {
        let way = self.best_reached(means)?;
        let hopes = self
            .ways_at(Stage::Untried)
            .chain(self.ways_at(Stage::Reaching));
        let hopes = hopes.filter(|it| self.address(it.node) != self.address(way.node));
        let fewest = hopes.map(|it| self.marks(it)).min().unwrap_or(u32::MAX);
        // † Or near nodes that can carry no plea would take every try from a far one that can.
        let grace = GRACE.0 * self.marks(way).saturating_sub(fewest).min(GRACE.1);
        let at = self.turn(means, now)?.max(self.state(way).since + grace);
        Some((at, Act::ShakeHands(way)))
    }

    fn best_reached(&self, means: Means) -> Option<Way> {
        let reached = self.unheld(Stage::Reached).filter(|it| it.means == means);
        reached.min_by_key(|it| (self.marks(*it), self.state(*it).since))
    }

    /// What speaks against it. A node that says that it is cut off is asked last, since only a handshake can say why a login fails.
    fn marks(&self, way: Way) -> u32 {
        let is_cut_off = self.nodes[way.node].fitness() == Some(Fitness::CutOff);
        self.state(way).past.failures + u32::from(is_cut_off)
    }

    /// Until when the handshakes that have begun hold up any by this means.
    fn held_until(&self, means: Means) -> Instant {
        let holds = self
            .ways_at(Stage::Shaking)
            .map(|it| self.state(it).holds[means]);
        match means {
            Means::Opening => holds.fold(self.streams_lead_until, Instant::max),
            Means::Stream => holds.fold(self.began, Instant::max),
        }
    }

    /// When a handshake by this means could begin, if in this try.
    fn turn(&self, means: Means, now: Instant) -> Option<Instant> {
        let at = self.held_until(means).max(now);
        match self.record.credit[means].probe_at() {
            Some(probe_at) => self.in_time(at.max(probe_at)),
            None => Some(at),
        }
    }

    fn in_time(&self, at: Instant) -> Option<Instant> {
        Some(at).filter(|at| *at + LAST_CALL <= self.began + DEADLINE)
    }

    fn tap_or_dial(&self, means: Means, now: Instant) -> Plan {
        let (turn, pace) = (self.turn(means, now)?, &self.paces[means]);
        // None is needed beside one as good that only waits for its turn.
        let rivals = Means::BOTH.into_iter();
        let rivals = rivals.filter(|it| *it == means || self.turn(*it, now) == Some(now));
        let to_beat = rivals
            .filter_map(|it| Some(self.marks(self.best_reached(it)?)))
            .min();
        let untried = self.unheld(Stage::Untried).filter(|it| it.means == means);
        let untried = untried.filter(|it| to_beat.is_none_or(|marks| self.marks(*it) < marks));
        let plan = |way: Way, mut at: Instant| {
            if self.known_trip(way).is_none() {
                at = at.max(pace.silent_at);
            }
            let tap = self.state(way.twin());
            if means == Means::Stream && tap.stage == Stage::Reaching {
                at = at.max(tap.since + FIRST_DIAL);
            }
            let repeats = self.repeats(way);
            Some((self.in_time(at)?, Act::Reach { way, repeats }))
        };
        let at = turn.max(pace.next_at);
        let free = untried.clone().filter(|it| !self.needs_probe(*it));
        let free = free.min_by_key(|it| self.order(*it));
        let probe = self
            .record
            .probe(means)
            .and_then(|(probe_at, is_for_named)| {
                let is_out_of_turn = |it: &Way| self.nodes[it.node].named.is_some() != is_for_named;
                let silent = untried.filter(|it| self.needs_probe(*it));
                let way =
                    silent.min_by_key(|it| (is_out_of_turn(it), self.state(*it).past.tried))?;
                plan(way, at.max(probe_at))
            });
        let plans = free.and_then(|way| plan(way, at)).into_iter().chain(probe);
        plans.min_by_key(|it| it.0)
    }

    /// Least first. A node that is known to be there goes before one that may be gone.
    fn order(&self, way: Way) -> impl Ord {
        let (node, past) = (&self.nodes[way.node], self.state(way).past);
        let has_work = self.state(way.twin()).stage == Stage::Shaking;
        (
            self.known_trip(way)
                .map_or((true, false), |_| (false, has_work)),
            (!past.is_prompt, self.known_trip(way)),
            // † Or gone seeds would use up the try.
            node.named.unwrap_or(usize::MAX),
            past.tried,
        )
    }

    /// A crowd's repeats alone can fill the nodes that ignore them. So of the silent ones, only one seed's dial does, and one named node's.
    fn repeats(&self, way: Way) -> bool {
        let is_named = |way: Way| self.nodes[way.node].named.is_some();
        let is_alike = |it: Way| it.means == way.means && is_named(it) == is_named(way);
        self.known_trip(way).is_some()
            || !self.needs_probe(way) && !self.ways_at(Stage::Reaching).any(is_alike)
    }

    fn silent_taps(&self) -> impl Iterator<Item = Way> {
        self.unheld(Stage::Reaching)
            .filter(|it| it.means == Means::Opening)
    }

    fn hurry(&self, now: Instant) -> Plan {
        let way = self
            .silent_taps()
            .find(|it| !self.nodes[it.node].is_hurried)?;
        let may_hurry = self.hurries > 0 && now < self.began + HURRY.1;
        may_hurry.then_some((self.began + HURRY.0, Act::Hurry(way.node)))
    }

    fn tap_again(&self) -> Plan {
        let is_owed = |it: &Way| !self.nodes[it.node].is_tapped_again && !self.needs_probe(*it);
        let way = self
            .silent_taps()
            .filter(is_owed)
            .min_by_key(|it| self.state(*it).since)?;
        let at = (self.state(way).since + TAP_AGAIN_AFTER).max(self.held_until(Means::Opening));
        Some((at, Act::TapAgain(way.node)))
    }

    /// Once every other dial has been made, and nothing better is at hand. A seed that has taken a connection goes first.
    fn redial(&self, now: Instant) -> Plan {
        let is_left = |it: &Way| it.means == Means::Stream && !self.needs_probe(*it);
        let at_hand = [Stage::Reached, Stage::Shaken, Stage::Pleading];
        if self.redials >= REDIALS.1
            || self.ways_at(Stage::Untried).any(|it| is_left(&it))
            || at_hand.iter().any(|it| self.ways_at(*it).next().is_some())
        {
            return None;
        }
        let seeds = (0..self.nodes.len()).map(|node| Way {
            node,
            means: Means::Stream,
        });
        let seeds = seeds
            .filter(is_left)
            .filter(|it| self.nodes[it.node].named.is_none() && !self.nodes[it.node].is_full());
        let dialled = |way: &Way| self.record.past(self.address(way.node))[way.means].tried;
        let seed = seeds.min_by_key(|it| (self.state(*it).round_trip.is_zero(), dialled(it)))?;
        let last = self
            .state(seed)
            .since
            .max(dialled(&seed).unwrap_or(self.began));
        let at = (last + REDIALS.0 * (1 << self.redials)).max(self.turn(Means::Stream, now)?);
        Some((self.in_time(at)?, Act::DialAgain(seed.node)))
    }

    fn query(&self) -> Plan {
        let late_at = self.lags_until.unwrap_or(self.began + 3 * HEAD_START);
        let at = match self.has_trouble {
            true => self.began,
            false => late_at.max(self.held_until(Means::Stream)),
        };
        let is_pleading = self.ways_at(Stage::Pleading).next().is_some();
        (self.beacon == Beacon::Unasked && !is_pleading).then_some((at, Act::AskBeacon))
    }
}
