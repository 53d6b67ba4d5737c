//! One secret as a sequential object, and the search (by porcupine) for an order in which its answers make sense.
//!
//! Two things keep the search short. Steps whose order is forced, or does not matter, queue in a *lane* and are taken
//! in turn. Writes of unknown outcome that nobody saw are not steps: they happen only when an answer needs one.

use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation};
use serde::{Deserialize, Serialize};

pub type Micros = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Condition {
    None,
    Absent,
    Version(u64),
}

#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub call: Micros,
    pub ret: Micros,
    pub effect: Effect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    Write {
        version: u64,
        deletes: bool,
        condition: Condition,
    },
    Saw(u64),
    SawPrevious(u64),
    Absent,
    Present,
    NoPrevious,
    NotVersion(u64),
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Illegal(String),
    /// The search ran out of time.
    Undecided,
}

const SEARCH_LIMIT: Duration = Duration::from_secs(20);
/// Up to this many steps cannot take long, and skip the thread that a time limit costs.
const SHORT_HISTORY: usize = 16;

/// `steps` has the writes and their readers in version order, then the rest by call time.
/// With `midway`, the first step is a write and nothing is known about the state before it.
pub fn search(
    steps: &[Step],
    midway: bool,
    unseen_puts: &[Micros],
    unseen_deletes: &[Micros],
) -> Result<(), Verdict> {
    let mut turns = [0; LANES];
    let operation = |(index, step): (usize, &Step)| {
        let place = step.effect.lane().map(|lane| {
            turns[lane] += 1;
            (lane, turns[lane] - 1)
        });
        let op = Move {
            effect: step.effect,
            place,
            opens_window: midway && index == 0,
            unseen_put: unseen_puts.first().is_some_and(|&call| call <= step.ret),
            unseen_deletes: unseen_deletes.partition_point(|&call| call <= step.ret),
        };
        Operation {
            client_id: None,
            call_time: step.call as i64,
            return_time: step.ret as i64,
            op,
            metadata: None,
        }
    };
    let history: Vec<Operation<Secret>> = steps.iter().enumerate().map(operation).collect();
    let legal = if history.len() <= SHORT_HISTORY {
        porcupine_rs::check_operations(&history)
    } else {
        match porcupine_rs::check_operations_timeout(&history, SEARCH_LIMIT) {
            CheckResult::Unknown => return Err(Verdict::Undecided),
            result => result == CheckResult::Ok,
        }
    };
    if legal {
        return Ok(());
    }
    let calls = || steps.iter().map(|step| step.call);
    let (from, to) = (calls().min().unwrap_or(0), calls().max().unwrap_or(0));
    Err(Verdict::Illegal(format!(
        "no order explains the answers to requests made from {from} to {to}"
    )))
}

const LANES: usize = 4;

#[derive(Clone)]
struct Secret;

#[derive(Clone, Debug)]
struct Move {
    effect: Effect,
    /// The lane, and the turn in it.
    place: Option<(usize, u32)>,
    opens_window: bool,
    unseen_put: bool,
    unseen_deletes: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Slot {
    #[default]
    Empty,
    At(u64),
    /// Changed by a write that nobody saw.
    Unseen,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    current: Slot,
    previous: Slot,
    turns: [u32; LANES],
    unseen_deletes_used: usize,
}

impl Effect {
    fn lane(self) -> Option<usize> {
        match self {
            Self::Write { .. } | Self::Saw(_) => Some(0),
            Self::Absent => Some(1),
            Self::Present => Some(2),
            Self::NoPrevious => Some(3),
            Self::SawPrevious(_) | Self::NotVersion(_) => None,
        }
    }
}

impl State {
    fn after(mut self, step: &Move) -> Option<Self> {
        if let Some((lane, turn)) = step.place {
            (self.turns[lane] == turn).then_some(())?;
            self.turns[lane] += 1;
        }
        let unseen_delete = step.unseen_deletes > 0;
        match step.effect {
            Effect::Write {
                version,
                deletes,
                condition,
            } => {
                let before = match condition {
                    _ if step.opens_window => Self {
                        current: Slot::Unseen,
                        ..self
                    },
                    Condition::None => self,
                    Condition::Absent => self.emptied(step)?,
                    Condition::Version(wanted) => {
                        (self.current == Slot::At(wanted)).then_some(self)?
                    }
                };
                let (current, previous) = if deletes {
                    (Slot::Empty, Slot::Empty)
                } else {
                    (Slot::At(version), before.current)
                };
                Some(Self {
                    current,
                    previous,
                    ..before
                })
            }
            Effect::Saw(version) => (self.current == Slot::At(version)).then_some(self),
            Effect::SawPrevious(version) if self.current == Slot::At(version) => {
                self.overwritten(step.unseen_put)
            }
            Effect::SawPrevious(version) => [Slot::At(version), Slot::Unseen]
                .contains(&self.previous)
                .then_some(self),
            Effect::Absent => self.emptied(step),
            Effect::Present if self.current == Slot::Empty => self.overwritten(step.unseen_put),
            Effect::NotVersion(version) if self.current == Slot::At(version) => {
                self.overwritten(step.unseen_put || unseen_delete)
            }
            Effect::Present | Effect::NotVersion(_) => Some(self),
            Effect::NoPrevious => {
                (unseen_delete || !matches!(self.previous, Slot::At(_))).then_some(self)
            }
        }
    }

    /// This state with the secret absent, using up an unseen delete if it takes one.
    fn emptied(self, step: &Move) -> Option<Self> {
        let used = self.unseen_deletes_used + usize::from(self.current != Slot::Empty);
        let possible = self.current == Slot::Empty || used <= step.unseen_deletes;
        possible.then_some(Self {
            current: Slot::Empty,
            previous: Slot::Empty,
            unseen_deletes_used: used,
            ..self
        })
    }

    fn overwritten(self, possible: bool) -> Option<Self> {
        possible.then_some(Self {
            current: Slot::Unseen,
            previous: self.current,
            ..self
        })
    }
}

impl Model for Secret {
    type State = State;
    type Op = Move;
    type Metadata = ();

    fn init() -> State {
        State::default()
    }

    fn step(state: &State, step: &Move) -> (bool, State) {
        state
            .after(step)
            .map_or((false, *state), |next| (true, next))
    }
}
