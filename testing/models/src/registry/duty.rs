//! Slots off duty, among five and more: commits and confirms count only the rest, and a cold start needs only those.
//!
//! Raft within one group is taken as given, so there is one log, and a commit is one step. So is a cold start, at the
//! moment when all hold their promise. Votes are left out: any process that has promised no later group counts as its
//! slot. The parent model has elections, uncommitted entries and overlapping attempts.

use stateright::{Model, Property};

use crate::{Case, Rules, set::Set};

const KEPT: &str = "a cold start keeps every commit";
const ENDED: &str = "the old group can't confirm once a new one has formed";
const BARE: &str = "a bare majority starts cold";
const SHORT: &str = "a cold start does without a slot";
const REPLACED: &str = "a bare majority starts cold after a replacement";
const EXCUSED: &str = "a group commits without a dead slot that was on duty";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// Off, a slot that returns may at once stand in for one that is lost on duty.
    OffDutyStoreNothing,
    OffDutyConfirmNothing,
    /// The entry that names other slots is on those that were on duty.
    OldDutyStores,
    /// Off, a cold start does without one more slot, as a power cut with a dead replica would need.
    AllOnDutyAnswer,
    /// Off, the log of any answer may say who is on duty.
    BestLogNamesTheDuty,
    /// The entry that does without a dead slot is on the living ones that were on duty.
    TheLivingStoreTheExcuse,
    /// No rule of the product: a slot that was declared dead uses up the minority, until it has stored a commit.
    DeadCountAsRolledBack,
}

#[derive(Clone, Copy)]
struct Size {
    slots: u8,
    /// How many slots may be rolled back or cloned at once.
    hostile: u8,
    /// How many slots on duty a commit or a confirm needs.
    quorum: u8,
    entries: u8,
    boots: u8,
    cold_starts: u8,
    /// Whether entries may take slots off duty, and admins may declare a slot dead.
    shifts: bool,
    admins: bool,
    /// Whether a slot may move to a machine with an empty disk, while its retired process runs on for a time.
    replaces: bool,
    /// The search ends at the first broken invariant, so a lost commit may show only without confirms.
    confirms: bool,
}

#[derive(Clone)]
struct Duty {
    size: Size,
    rules: Rules<Rule>,
}

#[derive(Clone, Default, PartialEq, Hash)]
struct State {
    /// Sorted.
    processes: Vec<Process>,
    /// For each committed entry, the slots on duty from there on.
    log: Vec<Set>,
    rolled_back: Set,
    cloned: Set,
    boots: u8,
    group: u8,
    /// The duty that the last cold start's first entry names, and the dead.
    excuse: Option<(Set, Set)>,
    /// The last duty of the group before this one.
    ended: Set,
    /// Of the last cold start.
    answers: u8,
    lost: bool,
    replaced: bool,
    excused: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Process {
    slot: u8,
    /// On disk: a group, and the last entry.
    promised: u8,
    stored: u8,
    is_retired: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Boot {
        from: u8,
        back_to: Option<u8>,
        cloned: bool,
    },
    Replace(u8),
    /// A retired replica's key is destroyed.
    Destroy(u8),
    Commit {
        on_duty: Set,
        storers: Set,
    },
    ColdStart {
        answers: Set,
        dead: Set,
    },
}

impl Model for Duty {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let process = |slot| Process {
            slot,
            ..Process::default()
        };
        vec![State {
            processes: (0..self.size.slots).map(process).collect(),
            log: vec![self.all()],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.lost {
            return;
        }
        self.boots(state, actions);
        actions.extend(state.those(|it| it.is_retired).iter().map(Action::Destroy));
        if state.group < self.size.cold_starts {
            self.commits(state, actions);
            self.cold_starts(state, actions);
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Boot {
                from,
                back_to,
                cloned,
            } => state.boot(from, back_to, cloned),
            Action::Replace(from) => state.replace(from),
            Action::Destroy(at) => {
                // What only it had stored or promised is gone.
                let retired = state.processes.remove(at.into());
                state.rolled_back = state.rolled_back.with(retired.slot);
            }
            Action::Commit { on_duty, storers } => {
                state.log.push(on_duty);
                state.excused |= state.excuse.take().is_some();
                let present = storers.intersection(state.those(|it| !it.is_retired));
                state.rolled_back = state.rolled_back.minus(state.slots_of(present));
                for at in storers.iter() {
                    let process = &mut state.processes[usize::from(at)];
                    (process.stored, process.promised) = (before.log.len() as u8, before.group);
                }
            }
            Action::ColdStart { answers, dead } => self.start_cold(&mut state, answers, dead),
        }
        if state.group == self.size.cold_starts {
            // Only the old group's confirms are left to follow.
            (state.log, state.excuse) = (Vec::new(), None);
            (state.processes.iter_mut()).for_each(|it| it.stored = 0);
        }
        state.processes.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(KEPT, |_, state| !state.lost),
            Property::<Self>::always(ENDED, |model, state| {
                let slots = state.slots_of(state.those(|it| it.promised < state.group));
                !model.size.confirms
                    || !model.meets(slots, state.ended, Rule::OffDutyConfirmNothing)
            }),
            Property::<Self>::sometimes(BARE, |model, state| state.answers == model.size.quorum),
            Property::<Self>::sometimes(SHORT, |model, state| {
                state.group > 0 && state.answers < model.size.slots
            }),
            Property::<Self>::sometimes(REPLACED, |model, state| {
                state.replaced && state.answers == model.size.quorum
            }),
            Property::<Self>::sometimes(EXCUSED, |_, state| state.excused),
        ]
    }
}

impl Duty {
    fn all(&self) -> Set {
        Set::below(self.size.slots)
    }

    fn meets(&self, slots: Set, on_duty: Set, only_on_duty: Rule) -> bool {
        let counted = if self.rules.on(only_on_duty) {
            on_duty
        } else {
            self.all()
        };
        slots.intersection(counted).len() >= self.size.quorum
    }

    fn may_cheat(&self, state: &State, slots: Set) -> bool {
        let retired = state.slots_of(state.those(|it| it.is_retired));
        slots
            .union(retired)
            .union(state.rolled_back)
            .union(state.cloned)
            .len()
            <= self.size.hostile
    }

    /// An honest restart changes nothing.
    fn boots(&self, state: &State, actions: &mut Vec<Action>) {
        for (from, it) in (0..)
            .zip(&state.processes)
            .filter(|_| state.boots < self.size.boots)
        {
            let disks = (0..=it.stored).map(Some).chain([None]);
            let boot = |cloned| {
                move |back_to| Action::Boot {
                    from,
                    back_to,
                    cloned,
                }
            };
            if self.may_cheat(state, Set::default().with(it.slot)) {
                actions.extend(disks.clone().filter(Option::is_some).map(boot(false)));
                actions.extend(disks.map(boot(true)));
                actions.extend(
                    (self.size.replaces && !it.is_retired).then_some(Action::Replace(from)),
                );
            }
        }
    }

    fn commits(&self, state: &State, actions: &mut Vec<Action>) {
        if state.log.len() > self.size.entries.into() {
            return;
        }
        let old = state.log[state.log.len() - 1];
        let is_choice = |on_duty: &Set| match state.excuse {
            Some((named, _)) => *on_duty == named,
            None if !self.size.shifts => *on_duty == old,
            // All slots are alike at first.
            None if state.log.len() == 1 && state.boots == 0 && state.group == 0 => {
                *on_duty == Set::below(on_duty.len()) && on_duty.len() >= self.size.quorum
            }
            None => on_duty.len() >= self.size.quorum,
        };
        for on_duty in self.all().subsets().filter(is_choice) {
            let is_enough = |storers: Set| {
                let slots = state.slots_of(storers);
                let meets = |slots, on_duty| self.meets(slots, on_duty, Rule::OffDutyStoreNothing);
                let meets_old = match state.excuse {
                    Some((_, dead)) => {
                        meets(slots.union(dead), old)
                            || !self.rules.on(Rule::TheLivingStoreTheExcuse)
                    }
                    None => meets(slots, old) || !self.rules.on(Rule::OldDutyStores),
                };
                meets_old && meets(slots, on_duty)
            };
            // A slot that lags may store an entry later. One more commit stands for that.
            let is_least =
                |&set: &Set| is_enough(set) && !set.iter().any(|at| is_enough(set.without(at)));
            let sets = state.those(|_| true).subsets().filter(is_least);
            actions.extend(sets.map(|storers| Action::Commit { on_duty, storers }));
        }
    }

    fn cold_starts(&self, state: &State, actions: &mut Vec<Action>) {
        let Size {
            hostile,
            quorum,
            admins,
            ..
        } = self.size;
        // Every commit and the answers must share more slots than can be hostile.
        let spare = quorum - hostile - 1 + u8::from(!self.rules.on(Rule::AllOnDutyAnswer));
        for answers in state
            .those(|_| true)
            .subsets()
            .filter(|it| it.len() >= quorum - spare)
        {
            let slots = state.slots_of(answers);
            let logs = answers
                .iter()
                .map(|at| state.processes[usize::from(at)].stored);
            let silent = |log: u8| state.log[usize::from(log)].minus(slots);
            let silent = match self.rules.on(Rule::BestLogNamesTheDuty) {
                true => logs.max().map(silent),
                false => logs.map(silent).min_by_key(|it| it.len()),
            };
            let Some(silent) = silent.filter(|_| slots.len() == answers.len()) else {
                continue;
            };
            if silent.len() <= spare {
                actions.push(Action::ColdStart {
                    answers,
                    dead: Set::default(),
                });
            } else if admins && self.may_cheat(state, silent) {
                actions.push(Action::ColdStart {
                    answers,
                    dead: silent,
                });
            }
        }
    }

    fn start_cold(&self, state: &mut State, answers: Set, dead: Set) {
        let logs = answers
            .iter()
            .map(|at| state.processes[usize::from(at)].stored);
        let best = usize::from(logs.max().unwrap_or(0));
        let (slots, on_duty) = (state.slots_of(answers), state.log[best]);
        state.lost = best + 1 < state.log.len();
        state.ended = state.log[state.log.len() - 1];
        (state.group, state.answers) = (state.group + 1, answers.len());
        if self.rules.on(Rule::DeadCountAsRolledBack) {
            state.rolled_back = state.rolled_back.union(dead);
        }
        let is_short = on_duty.intersection(slots).len() < self.size.quorum;
        state.excuse = (is_short && !dead.is_empty()).then_some((slots.union(dead), dead));
        for (at, process) in (0..).zip(&mut state.processes) {
            if answers.has(at) {
                process.promised = state.group;
            }
        }
    }
}

impl State {
    fn those(&self, test: impl Fn(&Process) -> bool) -> Set {
        Set::positions(&self.processes, test)
    }

    fn slots_of(&self, processes: Set) -> Set {
        (processes
            .iter()
            .map(|at| self.processes[usize::from(at)].slot))
        .collect()
    }

    fn replace(&mut self, from: u8) {
        let retired = &mut self.processes[usize::from(from)];
        retired.is_retired = true;
        let slot = retired.slot;
        self.processes.push(Process {
            slot,
            ..Process::default()
        });
        (self.boots, self.replaced) = (self.boots + 1, true);
        self.rolled_back = self.rolled_back.with(slot);
    }

    fn boot(&mut self, from: u8, back_to: Option<u8>, cloned: bool) {
        let mut process = self.processes[usize::from(from)];
        self.boots += 1;
        match cloned {
            true => self.cloned = self.cloned.with(process.slot),
            false => drop(self.processes.remove(from.into())),
        }
        if let Some(stored) = back_to {
            (process.stored, process.promised) = (stored, 0);
            self.rolled_back = self.rolled_back.with(process.slot);
        }
        self.processes.push(process);
    }
}

pub fn cases() -> Vec<Case> {
    let five = Size {
        slots: 5,
        hostile: 2,
        quorum: 3,
        entries: 2,
        boots: 2,
        cold_starts: 1,
        shifts: true,
        admins: false,
        replaces: false,
        confirms: true,
    };
    let three = Size {
        slots: 3,
        hostile: 1,
        quorum: 2,
        entries: 4,
        boots: 3,
        cold_starts: 2,
        admins: true,
        ..five
    };
    let admins = Size {
        boots: 1,
        cold_starts: 2,
        admins: true,
        ..five
    };
    let replacing = Size {
        replaces: true,
        ..five
    };
    // Other ways to do without a slot, by larger quorums and with every slot on duty.
    let plain = Size {
        entries: 1,
        shifts: false,
        ..five
    };
    let six = Size {
        slots: 6,
        quorum: 4,
        ..plain
    };
    let safe = |name, size, reached| {
        Case::safe(
            name,
            Duty {
                size,
                rules: Rules::all(),
            },
            reached,
        )
    };
    let commits = |size| Size {
        confirms: false,
        ..size
    };
    let needs =
        |rule, invariant, size| Case::needs("duty", rule, invariant, |rules| Duty { size, rules });
    let one_more = |name, size| {
        let rules = Rules::all().without(Rule::AllOnDutyAnswer);
        Case::breaks(
            name,
            Duty {
                size: commits(size),
                rules,
            },
            KEPT,
        )
    };
    vec![
        safe("duty/five", five, &[BARE]),
        safe("duty/three", three, &[BARE, EXCUSED]).large(),
        safe("duty/five-admins", admins, &[BARE, EXCUSED]).large(),
        safe("duty/five-replaced", replacing, &[REPLACED]).large(),
        safe(
            "duty/three-small",
            Size {
                replaces: true,
                entries: 2,
                boots: 2,
                ..three
            },
            &[REPLACED, EXCUSED],
        ),
        safe(
            "duty/three-replaced",
            Size {
                replaces: true,
                entries: 3,
                ..three
            },
            &[REPLACED, EXCUSED],
        )
        .large(),
        safe(
            "duty/five-three-replaced",
            Size {
                boots: 3,
                ..replacing
            },
            &[REPLACED],
        )
        .large(),
        safe(
            "duty/five-three-entries",
            Size { entries: 3, ..five },
            &[BARE],
        )
        .large(),
        safe("duty/five-three-boots", Size { boots: 3, ..five }, &[BARE]).large(),
        safe(
            "duty/five-admins-two-boots",
            Size { boots: 2, ..admins },
            &[EXCUSED],
        )
        .large(),
        safe(
            "duty/none-four-of-five",
            Size { quorum: 4, ..plain },
            &[SHORT],
        ),
        safe("duty/none-four-of-six", six, &[SHORT]),
        one_more("duty/none-five-one-silent", plain),
        one_more("duty/none-six-two-silent", six),
        needs(Rule::OffDutyStoreNothing, KEPT, commits(five)).depth_first(),
        needs(Rule::OffDutyConfirmNothing, ENDED, five),
        needs(Rule::OldDutyStores, KEPT, commits(five)),
        needs(Rule::AllOnDutyAnswer, KEPT, commits(five)),
        needs(Rule::BestLogNamesTheDuty, ENDED, five),
        needs(Rule::TheLivingStoreTheExcuse, KEPT, commits(admins)).depth_first(),
        needs(
            Rule::DeadCountAsRolledBack,
            KEPT,
            commits(Size {
                entries: 2,
                boots: 1,
                ..three
            }),
        ),
    ]
}
