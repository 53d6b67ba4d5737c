//! Stands in for an errand's sockets and timers, and for the pauses between its tries.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use kedge_core::{frames::datagram::opening::Fitness, hello::Hello};
use rand::{CryptoRng, SeedableRng, rngs::StdRng};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::Instant;

use super::ms;
use crate::{
    driver::SILENCE,
    notary::{
        race::{Act, News, Race},
        record::Record,
        way::{Means, Way},
    },
    surroundings::{self, Dialled, Surroundings, jittered},
};

/// Longer than any patience at first.
const LATE: Duration = ms(700);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Reach,
    Handshake,
    Plea,
}

/// Of one way, in every try.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Sound,
    Lost(Step),
    /// The first tap of each try is.
    LostOnce,
    Late(Step),
    /// Refused, or so damaged that it fails its check.
    Broken(Step),
    TurnsAway(Step),
    /// In answer to a tap. One that is cut off turns the plea away.
    Says(Fitness),
}

#[derive(Debug, Clone, Copy)]
pub struct Node {
    pub fates: [Fate; 2],
    pub round_trip: Duration,
}

#[derive(Debug, Default)]
pub struct Network {
    pub nodes: Vec<Node>,
    /// The first so many are.
    pub seeds: usize,
    /// By the beacon, if it answers.
    pub named: Option<Vec<usize>>,
    /// The first seed is a balancer, and these are the fates of its first connections.
    pub balanced: Vec<Fate>,
    /// At first, no node hears anything.
    pub cut_for: Duration,
    /// Of each of the client's wakes.
    pub lag: Duration,
    pub seed: u64,
}

#[derive(Debug, Default)]
pub struct Outcome {
    pub took: Option<Duration>,
    pub acts: Vec<(Duration, Act)>,
    dials_of_the_first: usize,
}

enum Event {
    News(Way, News),
    Directions,
}

struct Dice(StdRng);

impl Surroundings for Dice {
    fn clock(&self) -> Duration {
        unreachable!("a race is told the time")
    }

    fn rng(&mut self) -> &mut dyn CryptoRng {
        &mut self.0
    }

    fn dial(&mut self, _: &str, _: Hello) -> Dialled {
        unreachable!("a race does no I/O")
    }
}

impl Node {
    /// One that itself turns the client away is not tried by its other way.
    pub fn can_be_reached(&self) -> bool {
        let passes = |it: &Fate| matches!(it, Fate::Sound | Fate::Late(_) | Fate::LostOnce);
        let refuses = |it: &Fate| matches!(it, Fate::TurnsAway(_) | Fate::Says(_));
        self.fates.iter().any(passes) && !self.fates.iter().any(refuses)
    }

    /// What comes of an act, and after how long.
    fn answer(&self, means: Means, act: Act) -> Vec<(Duration, News)> {
        let fate = self.fates[means as usize];
        let step = match act {
            Act::Reach { .. } if fate == Fate::LostOnce => return vec![],
            Act::Reach { .. } => Step::Reach,
            Act::TapAgain(_) if fate == Fate::LostOnce => Step::Reach,
            Act::ShakeHands(_) => Step::Handshake,
            Act::Plead(..) => Step::Plea,
            _ => return vec![],
        };
        let took = self.round_trip + LATE * u32::from(fate == Fate::Late(step));
        let news = match (step, fate) {
            _ if fate == Fate::Lost(step) => None,
            _ if fate == Fate::Broken(step) => Some(News::Broke),
            _ if fate == Fate::TurnsAway(step) => Some(News::TurnedAway),
            (Step::Reach, Fate::Says(fitness)) => Some(News::Reached(fitness, took)),
            (Step::Reach, Fate::LostOnce) => Some(News::Reached(Fitness::Well, took + ms(1000))),
            (Step::Reach, _) => Some(News::Reached(Fitness::Well, took)),
            (Step::Handshake, _) => Some(News::Shaken(took)),
            (Step::Plea, Fate::Says(_)) => Some(News::TurnedAway),
            (Step::Plea, _) => Some(News::Ruled),
        };
        let mut answers = Vec::from_iter(news.map(|it| (took, it)));
        match (act, news, means) {
            (Act::ShakeHands(_), None, Means::Opening) => {
                answers.push((SILENCE + took, News::Broke))
            }
            (Act::Plead(..), None, Means::Opening) => answers.push((ms(2200) + took, News::Broke)),
            _ => {}
        }
        // At its latest, which is when the node answers every tap meanwhile.
        if let Act::Plead(_, patience) = act {
            answers.push((5 * (patience + self.round_trip), News::Doubted));
        }
        answers
    }
}

impl Outcome {
    /// The taps and the dials in this time.
    pub fn reaches(&self, span: Range<Duration>) -> [usize; 2] {
        Means::BOTH.map(|means| {
            let acts = self.acts.iter().filter(|it| span.contains(&it.0));
            acts.filter(|it| matches!(it.1, Act::Reach { way, .. } if way.means == means))
                .count()
        })
    }

    pub fn handshakes_begun(&self) -> usize {
        self.acts
            .iter()
            .filter(|it| matches!(it.1, Act::ShakeHands(_)))
            .count()
    }

    /// With the early hellos.
    pub fn handshakes(&self) -> usize {
        self.handshakes_begun()
            + self
                .acts
                .iter()
                .filter(|it| matches!(it.1, Act::Hurry(_)))
                .count()
    }
}

impl Network {
    /// Tries until the client is in, or for so long.
    pub fn run(&self, most: Duration) -> Outcome {
        surroundings::replace(Some(Box::new(Dice(StdRng::seed_from_u64(self.seed)))));
        let (mut record, mut outcome) = (Record::default(), Outcome::default());
        let (began, mut pause) = (Instant::now(), ms(200));
        let mut now = began;
        while now <= began + most && outcome.took.is_none() {
            pause = (2 * pause).min(ms(4000));
            let ended = self.try_once(&mut record, &mut outcome, began, now);
            now = ended.max(now + jittered(pause) * 2 / 3);
        }
        surroundings::replace(None);
        outcome.took.take_if(|it| *it > most);
        outcome.acts.retain(|it| it.0 <= most);
        outcome
    }

    /// Returns when it ended.
    fn try_once(
        &self,
        record: &mut Record,
        outcome: &mut Outcome,
        began: Instant,
        mut now: Instant,
    ) -> Instant {
        let seeds = Vec::from_iter((0..self.seeds).map(|it| it.to_string()));
        let mut race = Race::new(record, seeds, (self.named.is_some(), true), now);
        let mut turns = FxHashMap::default();
        let (mut events, mut taken) = (BTreeMap::new(), FxHashSet::default());
        loop {
            let act = match race.next(now) {
                Ok(act) => act,
                Err(due) => {
                    assert!(due > now);
                    now = events
                        .keys()
                        .next()
                        .map_or(due, |it: &(Instant, _, _)| it.0.min(due))
                        + self.lag;
                    while let Some(event) = events.first_entry().filter(|it| it.key().0 <= now) {
                        match event.remove() {
                            Event::News(_, News::Ruled) => {
                                outcome.took = Some(now - began);
                                return now;
                            }
                            Event::News(way, news) => race.hear(way, news, now),
                            Event::Directions => {
                                let named = self.named.iter().flatten().map(usize::to_string);
                                race.directed(named.collect());
                            }
                        }
                    }
                    continue;
                }
            };
            outcome.acts.push((now - began, act));
            let order = outcome.acts.len();
            let way = match act {
                Act::GiveUp => return now,
                Act::DialAgain(_) => unreachable!("the race makes that a dial of its own"),
                Act::AskBeacon => {
                    if self.named.as_ref().is_some_and(|it| !it.is_empty()) {
                        events.insert((now + ms(2), order, 0), Event::Directions);
                    }
                    continue;
                }
                Act::Reach { way, .. } | Act::ShakeHands(way) | Act::Plead(way, _) => way,
                Act::Hurry(node) | Act::TapAgain(node) => Way {
                    node,
                    means: Means::Opening,
                },
            };
            assert!(
                taken.insert((way, std::mem::discriminant(&act))),
                "twice: {act:?}"
            );
            let mut node = self.nodes[race.address(way.node).parse::<usize>().unwrap()];
            if way.means == Means::Stream && race.address(way.node) == "0" {
                let turn = *turns.entry(way).or_insert_with(|| {
                    outcome.dials_of_the_first += 1;
                    outcome.dials_of_the_first - 1
                });
                node.fates[1] = self.balanced.get(turn).copied().unwrap_or(node.fates[1]);
            }
            if now >= began + self.cut_for {
                for (place, (took, news)) in node.answer(way.means, act).into_iter().enumerate() {
                    events.insert((now + took, order, place), Event::News(way, news));
                }
            }
        }
    }
}
