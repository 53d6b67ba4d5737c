//! Early commits: a follower counts the acks itself, and so knows of a commit before the leader does.
//!
//! Raft's commit rule is unchanged. The danger is a confirm that starts after a follower has told a client, and
//! takes its head from a leader that does not know yet, or from that leader's successor.
//!
//! Three voters, and a learner whose own copy counts for nothing. Every ack and offer ever sent can still arrive.

use stateright::{Model, Property};

use crate::set::Set;
use crate::{Case, Rules};

const ONE_LOG: &str = "no replica applies an entry that another contradicts";
const FRESH: &str = "a confirm has everything that any replica had applied before it";
const AHEAD: &str = "a follower has applied what the leader has not";
const INHERITED: &str = "a confirm waits across a change of leader";

const VOTERS: u8 = 3;
const REPLICAS: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A confirm waits for the fate of all that the leader has offered.
    AwaitOffered,
    /// A follower applies early only what the leader has offered.
    OnlyOffered,
    /// Only acks from the offer's term count.
    AcksOfTerm,
    /// The follower's own entry is from the offer's term.
    EntryOfTerm,
}

#[derive(Clone)]
struct Early {
    terms: usize,
    writes: u8,
    rules: Rules<Rule>,
}

#[derive(Clone, PartialEq, Hash)]
struct State {
    replicas: Vec<Replica>,
    terms: Vec<Term>,
    writes: u8,
    round: Option<Round>,
    /// Whether an applied entry has been replaced.
    is_overwritten: bool,
}

/// A log is the term of each entry.
#[derive(Clone, Default, PartialEq, Hash)]
struct Replica {
    term: usize,
    log: Vec<usize>,
    applied: usize,
}

#[derive(Clone, PartialEq, Hash)]
struct Term {
    leader: u8,
    log: Vec<usize>,
    /// How much of that log each voter has acknowledged.
    acks: [usize; VOTERS as usize],
    offered: usize,
    /// How much the leader has applied.
    committed: usize,
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct Round {
    /// The most that any replica had applied when the round started.
    due: usize,
    term: usize,
    agreeing: Set,
    /// What the leader had applied and offered when it answered.
    answer: Option<(usize, usize)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Propose,
    Elect {
        leader: u8,
        voter: u8,
    },
    /// The next entry of that term's log reaches the replica's disk, and it says so to all.
    Store {
        replica: u8,
        term: usize,
    },
    Offer {
        term: usize,
    },
    Commit {
        term: usize,
    },
    Learn {
        replica: u8,
        term: usize,
        through: usize,
    },
    Ask {
        term: usize,
    },
    Witness {
        voter: u8,
    },
}

pub fn cases() -> Vec<Case> {
    let model = |terms, writes| {
        move |rules| Early {
            terms,
            writes,
            rules,
        }
    };
    let needs = |rule, invariant| Case::needs("early", rule, invariant, model(2, 1));
    vec![
        Case::safe(
            "early/two-leaders",
            model(2, 1)(Rules::all()),
            &[AHEAD, INHERITED],
        ),
        Case::safe(
            "early/two-writes",
            model(2, 2)(Rules::all()),
            &[AHEAD, INHERITED],
        )
        .large(),
        needs(Rule::AwaitOffered, FRESH),
        needs(Rule::OnlyOffered, FRESH),
        needs(Rule::AcksOfTerm, ONE_LOG),
        needs(Rule::EntryOfTerm, ONE_LOG),
    ]
}

impl State {
    fn replica(&self, replica: u8) -> &Replica {
        &self.replicas[usize::from(replica)]
    }

    fn is_led(&self, term: usize) -> bool {
        self.replica(self.terms[term].leader).term == term
    }

    fn most_applied(&self) -> usize {
        self.replicas.iter().map(|it| it.applied).max().unwrap_or(0)
    }
}

impl Replica {
    fn rank(&self, length: usize) -> (Option<usize>, usize) {
        (self.log[..length].last().copied(), length)
    }
}

impl Term {
    /// The most that a majority has acknowledged.
    fn stored(mut acks: [usize; VOTERS as usize]) -> usize {
        acks.sort_unstable();
        acks[1]
    }
}

impl Early {
    /// The furthest that this replica may apply on the word of this term.
    fn learnable(&self, state: &State, replica: u8, number: usize) -> Option<usize> {
        let (term, own) = (&state.terms[number], state.replica(replica));
        let acks = std::array::from_fn(|voter| match self.rules.on(Rule::AcksOfTerm) {
            true => term.acks[voter],
            false => state
                .terms
                .iter()
                .map(|it| it.acks[voter])
                .max()
                .unwrap_or(0),
        });
        let offered = match self.rules.on(Rule::OnlyOffered) {
            true => term.offered,
            false => term.log.len(),
        };
        let through = Term::stored(acks)
            .min(offered)
            .max(term.committed)
            .min(own.log.len());
        let is_of_term = |log: &[usize]| log[..through].last() == Some(&number);
        let is_own = is_of_term(&own.log) || !self.rules.on(Rule::EntryOfTerm);
        (through > own.applied && is_of_term(&term.log) && is_own).then_some(through)
    }

    /// The head that each replica would give, were the round its own and could it answer now.
    fn answers<'a>(
        &self,
        state: &'a State,
    ) -> impl Iterator<Item = (usize, &'a Replica)> + use<'a> {
        let awaits = self.rules.on(Rule::AwaitOffered);
        let round = state
            .round
            .filter(|it| it.agreeing.is_majority_of(Set::below(VOTERS)));
        state.replicas.iter().filter_map(move |asker| {
            let (term, (committed, offered)) = (round?.term, round?.answer?);
            if offered <= committed || !awaits {
                return Some((committed, asker));
            }
            (asker.rank(asker.applied) >= (Some(term), offered)).then_some((asker.applied, asker))
        })
    }
}

impl Model for Early {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let first = Replica {
            term: 0,
            log: vec![0],
            applied: 1,
        };
        vec![State {
            replicas: vec![first; REPLICAS.into()],
            terms: vec![Term {
                leader: 0,
                log: vec![0],
                acks: [1; 3],
                offered: 0,
                committed: 1,
            }],
            writes: 0,
            round: None,
            is_overwritten: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let newest = state.terms.len() - 1;
        if state.writes < self.writes {
            steps.push(Step::Propose);
        }
        let rank = |it: u8| state.replica(it).rank(state.replica(it).log.len());
        for (leader, voter) in (0..VOTERS).flat_map(|a| (0..VOTERS).map(move |b| (a, b))) {
            if newest + 1 < self.terms && leader != voter && rank(leader) >= rank(voter) {
                steps.push(Step::Elect { leader, voter });
            }
        }
        for (term, held) in state.terms.iter().enumerate() {
            for replica in 0..REPLICAS {
                let own = state.replica(replica);
                let ack = held.acks.get(usize::from(replica));
                let is_owed =
                    ack.map_or(!own.log.starts_with(&held.log), |it| *it < held.log.len());
                if own.term <= term && is_owed {
                    steps.push(Step::Store { replica, term });
                }
                if let Some(through) = self
                    .learnable(state, replica, term)
                    .filter(|_| replica != held.leader)
                {
                    steps.push(Step::Learn {
                        replica,
                        term,
                        through,
                    });
                }
            }
            if state.is_led(term) {
                steps.extend([Step::Offer { term }, Step::Commit { term }]);
            }
            // Any other leader's head is fresh whatever the rule.
            if state.round.is_none() && state.is_led(term) && held.committed < state.most_applied()
            {
                steps.push(Step::Ask { term });
            }
        }
        if let Some(round) = state.round {
            let silent = (0..VOTERS)
                .filter(|&it| !round.agreeing.has(it) && state.replica(it).term == round.term);
            steps.extend(silent.map(|voter| Step::Witness { voter }));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let newest = state.terms.len() - 1;
        match step {
            Step::Propose => {
                let term = &mut state.terms[newest];
                term.log.push(newest);
                state.replicas[usize::from(term.leader)].log.push(newest);
                state.writes += 1;
            }
            Step::Elect { leader, voter } => {
                state.replicas[usize::from(voter)].term = newest + 1;
                let own = &mut state.replicas[usize::from(leader)];
                own.term = newest + 1;
                own.log.push(own.term);
                state.terms.push(Term {
                    leader,
                    log: own.log.clone(),
                    acks: [0; 3],
                    offered: 0,
                    committed: 0,
                });
            }
            Step::Store { replica, term } => {
                let (own, held) = (
                    &mut state.replicas[usize::from(replica)],
                    &mut state.terms[term],
                );
                let shared = own
                    .log
                    .iter()
                    .zip(&held.log)
                    .take_while(|(a, b)| a == b)
                    .count();
                let through = held.log.len().min(shared + 1);
                if shared < through {
                    state.is_overwritten |= own.applied > shared;
                    (own.log, own.applied) = (held.log[..through].into(), own.applied.min(shared));
                }
                own.term = term;
                if let Some(ack) = held.acks.get_mut(usize::from(replica)) {
                    *ack = through;
                }
            }
            Step::Offer { term } => {
                let held = &mut state.terms[term];
                held.offered = held.acks[usize::from(held.leader)];
                // It answers no confirm before that.
                (held.committed > 0).then_some(())?;
            }
            Step::Commit { term } => {
                let held = &mut state.terms[term];
                held.committed = Term::stored(held.acks);
                (held.log[..held.committed].last() == Some(&term)).then_some(())?;
                let own = &mut state.replicas[usize::from(held.leader)];
                own.applied = own.applied.max(held.committed);
            }
            Step::Learn {
                replica, through, ..
            } => state.replicas[usize::from(replica)].applied = through,
            Step::Ask { term } => {
                let (due, agreeing) = (state.most_applied(), Set::default());
                state.round = Some(Round {
                    due,
                    term,
                    agreeing,
                    answer: None,
                });
            }
            Step::Witness { voter } => {
                let round = state.round.as_mut()?;
                let held = &state.terms[round.term];
                round.agreeing = round.agreeing.with(voter);
                if voter == held.leader && held.committed > 0 {
                    round.answer = Some((held.committed, held.offered));
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LOG, |_, state: &State| {
                let applied = || state.replicas.iter().map(|it| &it.log[..it.applied]);
                !state.is_overwritten
                    && applied().all(|a| applied().all(|b| a.starts_with(b) || b.starts_with(a)))
            }),
            Property::always(FRESH, |model: &Self, state: &State| {
                model
                    .answers(state)
                    .all(|(head, _)| state.round.is_some_and(|it| head >= it.due))
            }),
            Property::sometimes(AHEAD, |_, state: &State| {
                state
                    .terms
                    .iter()
                    .all(|it| it.committed < state.most_applied())
            }),
            Property::sometimes(INHERITED, |model: &Self, state: &State| {
                model.answers(state).any(|(head, asker)| {
                    let round = state.round.expect("it has answers");
                    round
                        .answer
                        .is_some_and(|(committed, _)| committed < round.due)
                        && asker.rank(head).0 > Some(round.term)
                })
            }),
        ]
    }
}
