//! When replicas that have run on may stand in for the roll call. Any disks go back, and nothing is cloned.
//!
//! Commits and cold starts are single steps, as in `duty`, but the log is a tree. A roll call that finds no node to
//! object lets a start from old disks go on, and what that history commits is then owed in its turn.

use stateright::{Model, Property};

use crate::{Case, Rules, set::Set};

const KEPT: &str = "whatever goes on without a roll call has the last commit";
const SKIPPED: &str = "one survivor stands in for the roll call";
const FORKED: &str = "a start from old disks goes on, and is followed by one without a roll call";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// Off, any one process that ran on is enough.
    SurvivorsMeetEveryCommit,
    RestartedAreNoSurvivors,
    /// Off, the best log may be from a history that was given up.
    BestLogContinuesTheirs,
    /// A condition of the guarantee, and no rule of the product: no replica runs on unheard, while most others start
    /// from old disks.
    NoneRunsOnUnheard,
}

#[derive(Clone, Copy)]
struct Size {
    slots: u8,
    commits: u8,
    cold_starts: u8,
}

#[derive(Clone)]
struct Survivors {
    size: Size,
    rules: Rules<Rule>,
}

#[derive(Clone, Default, PartialEq, Hash)]
struct State {
    entries: Vec<Entry>,
    /// One for each slot.
    processes: Vec<Process>,
    /// The last commit of all, whichever history it is in.
    owed: u8,
    commits: u8,
    cold_starts: u8,
    is_lost: bool,
    has_forked: bool,
    /// Of the last cold start, if it called no roll.
    survivors: u8,
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct Entry {
    /// This entry and those before it.
    chain: Set,
    /// Two groups can have one number, so a group is named by its first entry.
    number: u8,
    group: u8,
    on_duty: Set,
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct Process {
    stored: u8,
    /// All that its disk has ever ended in.
    past: Set,
    has_run_on: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Commit {
        after: u8,
        on_duty: Set,
        storers: Set,
        restarted: Set,
    },
    /// Those that have `restarted` come with any of their disks, and `best` is the best of all the logs.
    ColdStart {
        answers: Set,
        restarted: Set,
        best: u8,
    },
}

impl Model for Survivors {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let first = Set::below(1);
        let process = Process {
            stored: 0,
            past: first,
            has_run_on: true,
        };
        vec![State {
            entries: vec![Entry {
                chain: first,
                number: 0,
                group: 0,
                on_duty: self.all(),
            }],
            processes: vec![process; self.size.slots.into()],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.commits < self.size.commits {
            self.commits(state, actions);
        }
        if state.cold_starts < self.size.cold_starts {
            self.cold_starts(state, actions);
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Commit {
                after,
                on_duty,
                storers,
                ..
            } => {
                state.commits += 1;
                state.is_lost |= !state.entry(after).chain.has(state.owed);
                state.append(
                    Entry {
                        on_duty,
                        ..state.entry(after)
                    },
                    storers,
                );
            }
            Action::ColdStart {
                answers,
                restarted,
                best,
            } => self.start_cold(&mut state, answers, restarted, best),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(KEPT, |_, state| !state.is_lost),
            Property::<Self>::sometimes(SKIPPED, |_, state| state.survivors == 1),
            Property::<Self>::sometimes(FORKED, |_, state| state.has_forked && state.survivors > 0),
        ]
    }
}

impl Survivors {
    fn all(&self) -> Set {
        Set::below(self.size.slots)
    }

    fn majorities(&self) -> impl Iterator<Item = Set> {
        let all = self.all();
        all.subsets().filter(move |it| it.is_majority_of(all))
    }

    /// A group goes on while a process runs that is on duty and has its log. The others that it needs may have any disk that is no later.
    fn commits(&self, state: &State, actions: &mut Vec<Action>) {
        for (after, entry) in (0..).zip(&state.entries) {
            let is_last = !state.entries[usize::from(after) + 1..]
                .iter()
                .any(|it| it.group == entry.group);
            let running = state.those(|it| it.has_run_on && it.stored == after);
            let running = running.intersection(entry.on_duty);
            // All slots are alike at first.
            let is_choice = |it: &Set| state.entries.len() > 1 || *it == Set::below(it.len());
            for on_duty in self.majorities().filter(is_choice).filter(|_| is_last) {
                let is_enough = |it: Set| {
                    [entry.on_duty, on_duty]
                        .iter()
                        .all(|duty| it.intersection(*duty).is_majority_of(self.all()))
                        && !it.intersection(running).is_empty()
                };
                let is_least =
                    |&it: &Set| is_enough(it) && !it.iter().any(|slot| is_enough(it.without(slot)));
                actions.extend(
                    self.majorities()
                        .filter(is_least)
                        .map(|storers| Action::Commit {
                            after,
                            on_duty,
                            storers,
                            restarted: storers.minus(running),
                        }),
                );
            }
        }
    }

    fn cold_starts(&self, state: &State, actions: &mut Vec<Action>) {
        for (best, entry) in (0..).zip(&state.entries) {
            for answers in self.majorities().filter(|it| it.includes(entry.on_duty)) {
                for restarted in answers.subsets().chain([Set::default()]) {
                    let stayed = || {
                        answers
                            .minus(restarted)
                            .iter()
                            .map(|slot| state.process(slot).stored)
                    };
                    let past = restarted
                        .iter()
                        .flat_map(|slot| state.process(slot).past.iter());
                    let is_best = stayed().all(|it| state.rank(it) <= state.rank(best));
                    if is_best && stayed().chain(past).any(|it| it == best) {
                        actions.push(Action::ColdStart {
                            answers,
                            restarted,
                            best,
                        });
                    }
                }
            }
        }
    }

    fn start_cold(&self, state: &mut State, answers: Set, restarted: Set, best: u8) {
        let entry = state.entry(best);
        let survivors = match self.rules.on(Rule::RestartedAreNoSurvivors) {
            true => {
                let is_continued = |it: &Process| {
                    entry.chain.has(it.stored) || !self.rules.on(Rule::BestLogContinuesTheirs)
                };
                (answers.minus(restarted))
                    .intersection(state.those(|it| it.has_run_on && is_continued(it)))
            }
            false => answers,
        };
        let is_unbroken = match self.rules.on(Rule::SurvivorsMeetEveryCommit) {
            true => !entry.on_duty.minus(survivors).is_majority_of(self.all()),
            false => !survivors.is_empty(),
        };
        let is_behind = !entry.chain.has(state.owed);
        state.is_lost |= is_behind && is_unbroken;
        state.has_forked |= is_behind;
        state.survivors = if is_unbroken { survivors.len() } else { 0 };
        state.cold_starts += 1;
        if is_behind && self.rules.on(Rule::NoneRunsOnUnheard) {
            (state.processes.iter_mut()).for_each(|it| it.has_run_on = false);
        }
        let (number, group) = (entry.number + 1, state.entries.len() as u8);
        state.append(
            Entry {
                number,
                group,
                ..entry
            },
            answers,
        );
    }
}

impl State {
    fn entry(&self, at: u8) -> Entry {
        self.entries[usize::from(at)]
    }

    fn process(&self, slot: u8) -> Process {
        self.processes[usize::from(slot)]
    }

    fn those(&self, test: impl Fn(&Process) -> bool) -> Set {
        Set::positions(&self.processes, test)
    }

    /// Of two groups with one number, the earlier has the higher terms, which is the harder case.
    fn rank(&self, at: u8) -> (u8, std::cmp::Reverse<u8>, u8) {
        let Entry { number, group, .. } = self.entry(at);
        (number, std::cmp::Reverse(group), at)
    }

    fn append(&mut self, entry: Entry, storers: Set) {
        self.owed = self.entries.len() as u8;
        self.entries.push(Entry {
            chain: entry.chain.with(self.owed),
            ..entry
        });
        for slot in storers.iter() {
            let past = self.process(slot).past.with(self.owed);
            self.processes[usize::from(slot)] = Process {
                stored: self.owed,
                past,
                has_run_on: true,
            };
        }
    }
}

pub fn cases() -> Vec<Case> {
    let size = |slots, commits, cold_starts| Size {
        slots,
        commits,
        cold_starts,
    };
    let safe = |name: &str, size| {
        let rules = Rules::all();
        Case::safe(name, Survivors { size, rules }, &[SKIPPED, FORKED])
    };
    let needs =
        |rule, size| Case::needs("survivors", rule, KEPT, |rules| Survivors { size, rules });
    vec![
        safe("survivors/three", size(3, 3, 3)),
        safe("survivors/five", size(5, 2, 2)),
        safe("survivors/three-four-starts", size(3, 4, 4)).large(),
        safe("survivors/five-three-commits", size(5, 3, 2)).large(),
        safe("survivors/five-three-starts", size(5, 2, 3)).large(),
        needs(Rule::SurvivorsMeetEveryCommit, size(3, 1, 1)),
        needs(Rule::RestartedAreNoSurvivors, size(3, 1, 1)),
        needs(Rule::BestLogContinuesTheirs, size(3, 1, 3)),
        needs(Rule::NoneRunsOnUnheard, size(3, 3, 2)),
    ]
}
