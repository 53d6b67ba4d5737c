//! A seeded random mix of requests and admins' orders on real processes, against a reference model.
//!
//! What an order reports, what `app can` says, and what a client gets through any interface must
//! all agree with the model. To add a request, implement [`Request`] and list it in `requests`. To
//! add an order, extend `orders::Order`.
//!
//! `KEDGE_MODEL_SEEDS=100..120` runs other seeds, and `KEDGE_MODEL_STEPS` more steps.

mod data;
mod orders;
mod people;
mod requests;
mod rights;
mod ways;

use std::{
    collections::HashMap,
    env, thread,
    time::{Duration, Instant},
};

use kedge_core::{error::Code, policy::Right};
use rand::{RngExt as _, SeedableRng as _, rngs::StdRng, seq::IndexedRandom as _};
use serde_json::Value;

use self::{
    data::Data,
    orders::Order,
    people::People,
    requests::{Get, History, Request},
    rights::{Rights, Standing},
    ways::{Way, Ways},
};
use crate::{common::Cluster, http::plain::Plain};

/// How long a client that has been let in again may still be refused. Never the other way round.
const READMISSION: Duration = Duration::from_secs(30);

/// In the same form from every interface.
type Answer = Result<Value, Code>;

#[derive(Default)]
struct Model {
    rights: Rights,
    data: Data,
}

struct Dice(StdRng);

impl Dice {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.0).unwrap().clone()
    }

    fn one_in(&mut self, chances: u32) -> bool {
        self.0.random_ratio(1, chances)
    }

    fn below(&mut self, end: usize) -> usize {
        self.0.random_range(0..end)
    }

    fn several<T>(&mut self, most: usize, draw: impl Fn(&mut Self) -> T) -> Vec<T> {
        (0..=self.below(most)).map(|_| draw(self)).collect()
    }
}

struct Run<'a> {
    cluster: &'a Cluster,
    people: People,
    ways: Ways<'a>,
    model: Model,
    dice: Dice,
    /// When each person's standing last changed.
    disturbed: HashMap<usize, Instant>,
    /// How many requests were served, and how many forbidden.
    tally: [usize; 2],
}

impl Run<'_> {
    fn order(&mut self, order: &Order) {
        let before = self.standings();
        let ran = order.give(self.cluster, &self.people);
        println!("{order:?} -> {:?} {}", ran.code, ran.stderr.trim());
        let mut rights = self.model.rights.clone();
        order.apply(&mut rights, &self.people);
        let changes = rights != self.model.rights;
        if ran.code != Some(0) {
            let may_be = !changes || order.may_be_refused(&self.model.rights, &self.people);
            return assert!(ran.code == Some(1) && may_be, "refused: {ran:?}");
        }
        assert_eq!(ran.json()["changed"], changes, "{}", ran.text());
        let data = &mut self.model.data;
        let newest = data.versions.iter().max().copied().unwrap_or(0);
        (rights.shares.keys()).for_each(|it| _ = data.mounts.entry(*it).or_insert(newest));
        self.model.rights = rights;
        self.settle();
        let after = self.standings();
        let touched = (0..after.len()).filter(|&who| before[who] != after[who]);
        let mut asked = Vec::from_iter(touched);
        (self.disturbed).extend(asked.iter().map(|&who| (who, Instant::now())));
        asked.push(self.dice.below(after.len()));
        for who in asked {
            self.request(who, true);
        }
    }

    /// A leased request waits for no confirm, so each node is made to learn of a change.
    fn settle(&self) {
        for node in 0..self.cluster.manifest.nodes.len() {
            Plain::new(self.cluster, "demo", node).list("");
        }
    }

    fn request(&mut self, who: usize, asks_can: bool) {
        let standing = self.standings().swap_remove(who);
        let request = requests::draw(&mut self.dice, &self.model, standing.as_ref());
        let mut is_allowed = standing.is_some();
        for (right, name) in request.needs() {
            let may = (standing.as_ref()).is_some_and(|it| self.model.rights.may(it, right, &name));
            if asks_can {
                self.check_can(who, standing.as_ref(), (right, &name), may);
            }
            is_allowed &= may;
        }
        is_allowed &=
            !(standing.as_ref()).is_some_and(|it| request.is_barred_by_state(&self.model, it));
        let got = self.ask(who, &*request, is_allowed, &Way::ALL);
        self.tally[usize::from(!is_allowed)] += 1;
        let Some(standing) = standing.filter(|_| is_allowed) else {
            return assert_eq!(got, Err(Code::Forbidden));
        };
        assert_eq!(got, request.apply(&mut self.model, &standing, &got));
        if std::mem::take(&mut self.model.data.has_changed_a_key) {
            self.settle();
        }
        // Only the cluster knows which versions and times it gave.
        for name in self.model.data.take_written() {
            let history = History(name.clone());
            let got = self.ask(who, &history, true, &[Way::Http1]);
            self.model.data.learn(standing.app, &name, &got);
            assert_eq!(got, history.apply(&mut self.model, &standing, &got));
            let get = Get::current(name);
            let got = self.ask(who, &get, true, &[Way::Http2]);
            assert_eq!(got, get.apply(&mut self.model, &standing, &got));
        }
    }

    /// Through one of `ways` that has this request.
    fn ask(&mut self, who: usize, request: &dyn Request, is_allowed: bool, ways: &[Way]) -> Answer {
        let (person, began) = (&self.people.all[who], Instant::now());
        let (mut way, mut may_doubt) = (self.dice.pick(ways), true);
        loop {
            let Some(got) = self.ways.ask(person, way, request) else {
                way = self.dice.pick(ways);
                continue;
            };
            let (name, waited) = (&person.label, began.elapsed());
            println!("{name} {way:?} {request:?} -> {got:?} after {waited:.0?}");
            may_doubt &= matches!(way, Way::Library | Way::Agent | Way::Vault);
            let is_readmitted =
                (self.disturbed.get(&who)).is_some_and(|at| at.elapsed() < READMISSION);
            match got {
                Err(Code::Forbidden) if is_allowed && is_readmitted => {
                    self.ways.hang_up(person, way)
                }
                // A running library can lose one old connection with the write unanswered, and be refused on another.
                // The model would notice a write that had applied.
                Err(Code::OutcomeUnknown) if is_allowed && is_readmitted && may_doubt => {
                    may_doubt = false
                }
                // A node may hang up on a client that it has barred. The model would notice the write later.
                Err(Code::OutcomeUnknown) if self.model.rights.standing(person).is_none() => {
                    return Err(Code::Forbidden);
                }
                // It was certainly not applied.
                Err(Code::Unavailable | Code::Overloaded) if waited < READMISSION => {}
                got => return got,
            }
            thread::sleep(Duration::from_millis(100));
        }
    }

    fn check_can(
        &mut self,
        who: usize,
        standing: Option<&Standing>,
        asked: (Right, &str),
        may: bool,
    ) {
        let person = &self.people.all[who];
        let app = self.model.rights.app_of(person).unwrap_or(rights::APPS[0]);
        // Only a certificate shows which CA a URI is from.
        let client = match person.issuers.is_empty() && self.dice.one_in(2) {
            true => ["--instance", &person.instance],
            false => ["--certificate", person.pem.to_str().unwrap()],
        };
        let can = ["app", "can", app, &asked.0.to_string(), asked.1];
        let ran = self.cluster.admin(&[&can[..], &client].concat());
        let expected = if may { 0 } else { 7 };
        assert_eq!(
            ran.code,
            Some(expected),
            "{standing:?}: {} {}{}",
            ran.command,
            ran.text(),
            ran.stderr
        );
    }

    fn standings(&self) -> Vec<Option<Standing>> {
        let all = self.people.all.iter();
        all.map(|it| self.model.rights.standing(it)).collect()
    }
}

fn run(seed: u64, steps: usize) {
    println!("seed {seed}");
    let cluster = Cluster::start();
    let mut run = Run {
        people: People::enrol(&cluster),
        ways: Ways::new(&cluster),
        model: Model::default(),
        dice: Dice(StdRng::seed_from_u64(seed)),
        disturbed: HashMap::new(),
        tally: [0; 2],
        cluster: &cluster,
    };
    for step in 0..steps {
        // A few requests come first, so that some names are an app's own before they are shared.
        if (step > 20 && run.dice.one_in(10)) || (60..70).contains(&step) {
            let order = Order::draw(&mut run.dice, &run.model.rights, &run.people);
            run.order(&order);
            continue;
        }
        // Most requests come from those who can make something happen.
        let standings = run.standings();
        let mut tries = (0..4).map(|_| run.dice.below(standings.len()));
        let (any, able) = (tries.next(), tries.find(|&who| standings[who].is_some()));
        let asks_can = run.dice.one_in(10);
        run.request(able.or(any).unwrap(), asks_can);
    }
    println!("served and forbidden: {:?}", run.tally);
    assert!(run.tally.iter().all(|it| *it > steps / 10));
}

#[test]
fn orders_explanations_and_answers_agree_with_the_model() {
    let seeds = env::var("KEDGE_MODEL_SEEDS").unwrap_or("1..3".into());
    let steps = env::var("KEDGE_MODEL_STEPS").map_or(500, |it| it.parse().unwrap());
    let (first, end) = seeds
        .split_once("..")
        .expect("seeds are given as FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        run(seed, steps);
    }
}
