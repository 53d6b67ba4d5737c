//! The roll call: the answers that a registry gathers for [its rule](crate::roll_rule), before it lets anything be served.
//!
//! Silence is not consent. A member that is off may be the only one whose disk did not go back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_core::{
    ids::{IncarnationId, NodeId},
    session::Links,
    view::{Slot, SlotState, View},
};

use crate::{
    roll_rule::{self, Call, Occasion, Roster, Verdict},
    state::State,
};

/// A member's word that it remembers nothing which the registry lacks.
#[derive(Clone, Copy, Default)]
pub(crate) struct Answer {
    /// The process that gave it, unless that has been paused.
    pub unbroken: Option<IncarnationId>,
}

/// What a member has last said of the blocks above the head.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Log {
    /// Its store is not open, or not checked. It may know that its log has no higher version.
    Unread {
        at_most: Option<u64>,
    },
    Read {
        tail_version: Option<u64>,
    },
}

impl Log {
    fn of(links: &Links) -> Self {
        match (links.is_unchecked, links.tail_version) {
            (true, at_most) => Self::Unread { at_most },
            (false, tail_version) => Self::Read { tail_version },
        }
    }

    pub fn tail_version(self) -> Option<u64> {
        match self {
            Self::Read { tail_version } => tail_version,
            Self::Unread { .. } => None,
        }
    }

    pub fn has_none_above(self, version: u64) -> bool {
        match self {
            Self::Read { tail_version } => tail_version <= Some(version),
            Self::Unread { at_most } => at_most.is_some_and(|it| it <= version),
        }
    }
}

struct Heard {
    answer: Answer,
    log: Log,
    /// The last word of the unbroken process. A later boot may have another disk.
    unbroken_log: Log,
}

/// The answers on the registry's present branch. None is on a disk.
#[derive(Default)]
pub(crate) struct Roll {
    branch: u64,
    epoch: u64,
    answers: BTreeMap<NodeId, Heard>,
    /// The epoch of each one's last answer, which shows what process gave it.
    answered_in: BTreeMap<NodeId, u64>,
    /// When this replica first found that enough had answered.
    pub ended_at: Option<Duration>,
    /// And that enough had opened their stores.
    pub opened_at: Option<Duration>,
    /// Those that have told of a tail at any time. Others may have taken it since, and be yet to say so.
    holders: BTreeSet<NodeId>,
    /// The highest that any has [told of](Links::later_term).
    pub later_term: Option<u64>,
}

impl Roll {
    pub fn follow(&mut self, view: &View) {
        self.epoch = view.epoch;
        let branch = view.branches.since_epoch();
        if std::mem::replace(&mut self.branch, branch) != branch {
            self.answers.clear();
            self.answered_in.clear();
            self.holders.clear();
            self.later_term = None;
            (self.ended_at, self.opened_at) = (None, None);
        }
    }

    /// From a node that has checked its memory and its log against the view of this epoch.
    pub fn record(&mut self, node: NodeId, process: IncarnationId, links: &Links) {
        let (epoch, log) = (links.epoch, Log::of(links));
        if (self.branch..=self.epoch).contains(&epoch) {
            self.answered_in.insert(node, epoch);
            self.later_term = self.later_term.max(links.later_term);
            let known = self.answers.entry(node).or_insert(Heard {
                answer: Answer::default(),
                log,
                unbroken_log: log,
            });
            let unbroken = (known.answer.unbroken).or((!links.was_paused).then_some(process));
            (known.answer.unbroken, known.log) = (unbroken, log);
            // † Only the process that has run on can say that its node never stored a write.
            if unbroken == Some(process) {
                known.unbroken_log = log;
            }
            if log.tail_version().is_some() {
                self.holders.insert(node);
            }
        }
    }

    pub fn has_answered(&self, node: &NodeId) -> bool {
        self.answers.contains_key(node)
    }

    /// Whether its last answer is from the process that has its seat now.
    pub fn has_present_answer(&self, view: &View, node: &NodeId) -> bool {
        let both = view.seat_of_node(node).zip(self.answered_in.get(node));
        both.is_some_and(|(seat, &epoch)| view.seated_since(seat, epoch))
    }

    pub fn log_of(&self, node: &NodeId) -> Log {
        self.answers
            .get(node)
            .map_or(Log::Unread { at_most: None }, |it| it.log)
    }

    pub fn has_no_tail(&self, node: &NodeId) -> bool {
        self.log_of(node) == Log::Read { tail_version: None } && !self.holders.contains(node)
    }

    /// Whether those whose answer `counts` are most members, or most of those that stay.
    pub fn has_quorum(&self, view: &View, counts: impl Fn(Log) -> bool) -> bool {
        let has_answered = |it: &Slot| self.answers.get(&it.node).is_some_and(|it| counts(it.log));
        are_most(members(view), has_answered)
            || are_most(members(view).filter(|it| !it.leaving), has_answered)
    }

    /// Whether most members have run on without storing this version, so that it was never acknowledged.
    pub fn disproves(&self, state: &State, version: u64) -> bool {
        let lacks_it = |log: Log| log.has_none_above(version.saturating_sub(1));
        let verdict = on_probation(state, |node| {
            let known = self
                .answers
                .get(node)
                .filter(|it| lacks_it(it.unbroken_log));
            known.map(|it| it.answer)
        });
        verdict.is_some_and(|it| it.is_vouched())
    }

    /// `None` unless the branch is on probation. One that `has_no_say` counts as if it had answered.
    pub fn verdict(
        &self,
        state: &State,
        has_no_say: impl Fn(&NodeId, &View) -> bool,
    ) -> Option<Verdict> {
        let proven = state.proven_view().filter(|_| state.is_open())?;
        on_probation(state, |node| {
            let answer = self.answers.get(node).map(|it| it.answer);
            answer.or_else(|| has_no_say(node, proven).then(Answer::default))
        })
    }
}

pub(crate) fn members(view: &View) -> impl Iterator<Item = &Slot> + Clone {
    let slots = view.slots.values().map(|it| &**it);
    slots.filter(|it| it.state == SlotState::Member)
}

fn are_most<'a>(
    slots: impl Iterator<Item = &'a Slot> + Clone,
    counts: impl Fn(&Slot) -> bool,
) -> bool {
    2 * slots.clone().filter(|it| counts(it)).count() > slots.count()
}

/// What a node's answer proves about the time since `view`.
pub(crate) fn proofs(view: &View) -> impl Fn(&NodeId, Option<Answer>) -> roll_rule::Heard + use<> {
    let seated = BTreeMap::from_iter(view.incarnations().map(|(_, slot, it)| (slot.node, it.id)));
    move |node, answer| match answer.map(|it| it.unbroken) {
        None => roll_rule::Heard::Nothing,
        // † A process that had its slot in that view remembers all that it has stored since, whatever its disk says.
        Some(Some(process)) if seated.get(node) == Some(&process) => roll_rule::Heard::RanOn,
        Some(_) => roll_rule::Heard::Disk,
    }
}

fn on_probation(state: &State, answer: impl Fn(&NodeId) -> Option<Answer>) -> Option<Verdict> {
    let occasion = match state.descent.is_after_gap {
        true => Occasion::Gap,
        false => Occasion::ColdStart,
    };
    let (proven, is_witnessed) = (state.proven_view()?, state.has_witnesses_word());
    Some(decide(state, proven, occasion, is_witnessed, answer))
}

/// Whether some member would be awaited, if the replicas restarted now and got these answers.
pub(crate) fn would_wait(state: &State, answer: impl Fn(&NodeId) -> Option<Answer>) -> bool {
    let is_witnessed = state.witnesses().are_in_force();
    let verdict = decide(
        state,
        &state.view,
        Occasion::ColdStart,
        is_witnessed,
        answer,
    );
    !verdict.awaited().is_empty()
}

/// How many members may be off or have restarted at a cold start, before the roll call waits for any.
pub(crate) fn spare_at_a_restart(state: &State) -> usize {
    let (view, is_witnessed) = (&state.view, state.witnesses().are_in_force());
    with_call(state, view, Occasion::ColdStart, is_witnessed, |it| {
        it.spare()
    })
}

fn decide(
    state: &State,
    proven: &View,
    occasion: Occasion,
    has_witnesses_word: bool,
    answer: impl Fn(&NodeId) -> Option<Answer>,
) -> Verdict {
    let proof = proofs(proven);
    with_call(state, proven, occasion, has_witnesses_word, |call| {
        call.decide(|node| proof(node, answer(node)))
    })
}

/// The state's view is the `proven` one, with what was ordered since the doubt arose.
fn with_call<T>(
    state: &State,
    proven: &View,
    occasion: Occasion,
    has_witnesses_word: bool,
    ask: impl FnOnce(&Call) -> T,
) -> T {
    ask(&Call {
        occasion,
        roster: &Roster::as_ordered_since(proven, &state.view),
        past: &state.past(proven),
        has_witnesses_word,
        excuses_absent: state.view.policy.excuses_absent,
    })
}
