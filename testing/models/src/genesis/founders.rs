//! A secret has one set of founders, which the [roll call's model](crate::roll::whom) rests on.
//!
//! A leader can begin from any state that a log has ever had, committed or not, and earlier leaders run on. That covers
//! elections, cold starts, rollbacks and rival groups. Any nodes can hold any secret, since they too may be on old disks.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{Case, Rules, set::Set};

const ONE_SET: &str = "no secret is anchored with two sets of founders";
const FINISHED: &str = "a leader that began with another's claim anchors a secret";

const NODES: u8 = 3;
const LEADERS: usize = 3;
const MESSAGES: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    OnlyItsLeaderAnchors,
    EachClaimIsSentOnce,
}

#[derive(Clone)]
struct Founders(Rules<Rule>);

pub fn cases() -> Vec<Case> {
    let needs = |rule| Case::needs("founders", rule, ONE_SET, Founders);
    vec![
        Case::safe("founders/any-disks", Founders(Rules::all()), &[FINISHED]),
        needs(Rule::OnlyItsLeaderAnchors),
        needs(Rule::EachClaimIsSentOnce),
    ]
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Log {
    Unclaimed,
    Claimed(u8),
    Anchored(u8, Set),
}

#[derive(Clone, Copy, Hash, PartialEq)]
struct Leader {
    log: Log,
    own: Option<u8>,
    has_inherited: bool,
}

#[derive(Clone, Hash, PartialEq)]
struct State {
    disks: BTreeSet<Log>,
    leaders: Vec<Leader>,
    /// Links deliver each message at most once.
    delivered: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Lead(Log),
    Propose(usize, Log),
}

impl Model for Founders {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            disks: [Log::Unclaimed].into(),
            leaders: Vec::new(),
            delivered: 0,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.leaders.len() < LEADERS {
            steps.extend(state.disks.iter().copied().map(Step::Lead));
        }
        for (number, leader) in state.leaders.iter().enumerate() {
            let next = self.proposals(state, leader).into_iter();
            steps.extend(next.map(|log| Step::Propose(number, log)));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Lead(log) => state.leaders.push(Leader {
                log,
                own: None,
                has_inherited: matches!(log, Log::Claimed(_)),
            }),
            Step::Propose(number, log) => {
                state.leaders[number].log = log;
                state.disks.insert(log);
                if let Log::Claimed(secret) = log {
                    state.leaders[number].own = Some(secret);
                    state.delivered += 1;
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_SET, |_, state| {
                let mut secrets = BTreeSet::new();
                (state.disks.iter()).all(|it| match it {
                    Log::Anchored(secret, _) => secrets.insert(secret),
                    Log::Unclaimed | Log::Claimed(_) => true,
                })
            }),
            Property::<Self>::sometimes(FINISHED, |_, state| {
                let mut heirs = state.leaders.iter().filter(|it| it.has_inherited);
                heirs.any(|it| matches!(it.log, Log::Anchored(..)))
            }),
        ]
    }
}

impl Founders {
    fn proposals(&self, state: &State, leader: &Leader) -> Vec<Log> {
        match leader.log {
            Log::Unclaimed if state.delivered < MESSAGES => {
                let repeats =
                    (0..state.delivered).filter(|_| !self.0.on(Rule::EachClaimIsSentOnce));
                repeats.chain([state.delivered]).map(Log::Claimed).collect()
            }
            Log::Claimed(secret) => {
                let may_anchor =
                    leader.own == Some(secret) || !self.0.on(Rule::OnlyItsLeaderAnchors);
                let all = Set::below(NODES);
                let founders = all
                    .subsets()
                    .filter(|it| may_anchor && it.is_majority_of(all));
                let anchors = founders.map(|it| Log::Anchored(secret, it));
                anchors.chain([Log::Unclaimed]).collect()
            }
            Log::Unclaimed | Log::Anchored(..) => Vec::new(),
        }
    }
}
