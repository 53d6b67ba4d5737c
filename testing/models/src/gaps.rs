//! Groups that run on unheard, while any number of slots goes back. No process is cloned.
//!
//! Raft within one group is taken as given, so a commit is one step, and so is a cold start with its first commit. A
//! group is *overtaken* once another has committed after it. It must not go on unless it begins a branch, for which the
//! key nodes are asked. That roll call is the short one, so the admins must have declared some replica dead.

use stateright::{Model, Property};

use crate::{Case, Rules, set::Set};

const ANNOUNCED: &str = "an overtaken group goes on only on a new branch";
const BY_ADMINS: &str = "a group can go on overtaken only after `--dead`";
const CURRENT: &str = "survivors that spare a slot have the last commit";
const SPARED: &str = "a cold start does without a slot that is off duty";
const BRIDGED: &str = "a group goes on after a gap";
const OVERTAKEN: &str = "an overtaken group begins a branch";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A commit that needs a newcomer begins a branch.
    GapsBeginABranch,
    /// A cold start does without the slots off duty only if every commit needs a process that has run on.
    SurvivorsVouch,
    /// Off, one such process is enough, whatever the duty.
    SurvivorsMeetEveryCommit,
    /// Off, they vouch for the duty of the best log, which may be of a history that was lost.
    SurvivorsNameTheDuty,
}

#[derive(Clone, Copy)]
struct Size {
    slots: u8,
    commits: u8,
    admins: bool,
    /// Off, no slot goes off duty, as at format 6. Voters are demoted all the same.
    shifts: bool,
    /// The search ends at the first broken invariant, so a second group may show only without that of the survivors.
    checks_survivors: bool,
}

#[derive(Clone)]
struct Gaps {
    size: Size,
    rules: Rules<Rule>,
}

#[derive(Clone, Default, PartialEq, Hash)]
struct State {
    /// In the order of their commits. Any may outrank any other, and every disk may go back to any of its own.
    entries: Vec<Entry>,
    has_dead: bool,
    has_spared: bool,
    has_spared_in_ignorance: bool,
    has_bridged: bool,
    /// Of the last commit: whether its group was overtaken, and began a branch.
    was_overtaken: bool,
    has_branched: bool,
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct Entry {
    group: u8,
    on_duty: Set,
    voters: Set,
    storers: Set,
    /// The slots whose present process is in this group, and has stored no later entry.
    running: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// The newcomers are new boots, with any disk.
    Commit {
        group: u8,
        voters: Set,
        storers: Set,
        newcomers: Set,
    },
    /// The others that answer have restarted, one of them with the entry `best`.
    ColdStart {
        best: u8,
        answers: Set,
        survivors: Set,
    },
}

impl Model for Gaps {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let all = self.all();
        let first = Entry {
            group: 0,
            on_duty: all,
            voters: all,
            storers: all,
            running: all,
        };
        vec![State {
            entries: vec![first],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.entries.len() <= self.size.commits.into() {
            let groups = Set::from_iter(state.entries.iter().map(|it| it.group));
            (groups.iter()).for_each(|group| self.commits(state, group, actions));
            self.cold_starts(state, actions);
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let entry = match action {
            Action::Commit {
                group,
                voters,
                storers,
                newcomers,
            } => {
                state.was_overtaken = before.entries.last()?.group != group;
                let on_duty = self.duty_of(voters);
                let is_gap = !self.is_stored(before.head(group), on_duty, storers.minus(newcomers));
                state.has_branched = is_gap && self.rules.on(Rule::GapsBeginABranch);
                state.has_bridged |= is_gap;
                Entry {
                    group,
                    on_duty,
                    voters,
                    storers,
                    running: storers,
                }
            }
            Action::ColdStart {
                best,
                answers,
                survivors,
            } => {
                let is_short = !answers.includes(self.needed(before, best, answers, survivors));
                state.has_dead |= is_short;
                state.has_spared |= !is_short && answers != self.all();
                let knows = !before
                    .entries
                    .last()?
                    .running
                    .intersection(survivors)
                    .is_empty();
                state.has_spared_in_ignorance |=
                    self.size.checks_survivors && answers != self.all() && !knows;
                (state.was_overtaken, state.has_branched) = (false, true);
                Entry {
                    group: before.entries.len() as u8,
                    on_duty: self.duty_of(answers),
                    voters: answers,
                    storers: answers,
                    running: answers,
                }
            }
        };
        (state.entries.iter_mut()).for_each(|it| it.running = it.running.minus(entry.running));
        state.entries.push(entry);
        if state.entries.len() > self.size.commits.into() {
            // Nothing follows, so only the flags count.
            state.entries.fill(self.init_states()[0].entries[0]);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ANNOUNCED, |_, it| !it.was_overtaken || it.has_branched),
            Property::<Self>::always(BY_ADMINS, |_, it| !it.was_overtaken || it.has_dead),
            Property::<Self>::always(CURRENT, |_, it| !it.has_spared_in_ignorance),
            Property::<Self>::sometimes(SPARED, |_, it| it.has_spared),
            Property::<Self>::sometimes(BRIDGED, |_, it| it.has_bridged),
            Property::<Self>::sometimes(OVERTAKEN, |_, it| it.was_overtaken),
        ]
    }
}

impl Gaps {
    fn all(&self) -> Set {
        Set::below(self.size.slots)
    }

    fn is_most(&self, slots: Set) -> bool {
        slots.is_majority_of(self.all())
    }

    /// A lone voter of three keeps every slot on duty.
    fn duty_of(&self, voters: Set) -> Set {
        match self.size.shifts && self.is_most(voters) {
            true => voters,
            false => self.all(),
        }
    }

    fn is_stored(&self, head: Entry, on_duty: Set, storers: Set) -> bool {
        [head.on_duty, on_duty].map(|it| self.is_most(storers.intersection(it))) == [true; 2]
    }

    fn commits(&self, state: &State, group: u8, actions: &mut Vec<Action>) {
        let (head, members) = (state.head(group), state.running(|it| it.group == group));
        let fewest = if self.size.slots == 3 { 1 } else { 3 };
        // All slots are alike at first.
        let is_distinct = |it: &Set| state.entries.len() > 1 || *it == Set::below(it.len());
        let choices = self.all().subsets().filter(|it| it.len() >= fewest);
        for voters in choices.filter(is_distinct) {
            let on_duty = self.duty_of(voters);
            // Whoever gets a vote has stored the log.
            let has_log = |it: &Set| it.includes(voters.minus(head.voters));
            let is_enough = |it: &Set| self.is_stored(head, on_duty, *it);
            for storers in self.all().subsets().filter(has_log).filter(is_enough) {
                // More newcomers leave the same entries, so one stands for them.
                for old in storers.intersection(members).subsets().take(2) {
                    if old.is_majority_of(head.voters) && storers.is_majority_of(voters) {
                        actions.push(Action::Commit {
                            group,
                            voters,
                            storers,
                            newcomers: storers.minus(old),
                        });
                    }
                }
            }
        }
    }

    fn cold_starts(&self, state: &State, actions: &mut Vec<Action>) {
        for answers in self.all().subsets().filter(|it| self.is_most(*it)) {
            let has_copy = |it: &(u8, &Entry)| !answers.intersection(it.1.storers).is_empty();
            let mut survivors = Set::default();
            // With the same latest one, more survivors only let more start, and leave the same state.
            let running = state.entries.iter().map(|it| it.running);
            for more in [Set::default()].into_iter().chain(running) {
                survivors = survivors.union(more.intersection(answers));
                for (best, _) in (0..).zip(&state.entries).filter(has_copy) {
                    let needed = self.needed(state, best, answers, survivors);
                    if self.size.admins || answers.includes(needed) {
                        actions.push(Action::ColdStart {
                            best,
                            answers,
                            survivors,
                        });
                    }
                }
            }
        }
    }

    fn needed(&self, state: &State, best: u8, answers: Set, survivors: Set) -> Set {
        let best = &state.entries[usize::from(best)];
        let is_theirs = |it: &&Entry| !it.running.intersection(survivors).is_empty();
        let (known, survivors) = match state.entries.iter().rfind(is_theirs) {
            _ if !self.rules.on(Rule::SurvivorsVouch) => (best, answers),
            Some(_) if !self.rules.on(Rule::SurvivorsNameTheDuty) => (best, survivors),
            Some(latest) => (latest, survivors),
            None => return self.all(),
        };
        let is_vouched = !self.is_most(known.on_duty.minus(survivors));
        match is_vouched || !self.rules.on(Rule::SurvivorsMeetEveryCommit) {
            true => best.on_duty.union(known.on_duty),
            false => self.all(),
        }
    }
}

impl State {
    fn head(&self, group: u8) -> Entry {
        let last = self.entries.iter().rfind(|it| it.group == group);
        *last.expect("each group has an entry")
    }

    fn running(&self, test: impl Fn(&Entry) -> bool) -> Set {
        let entries = self.entries.iter().filter(|it| test(it));
        entries.flat_map(|it| it.running.iter()).collect()
    }
}

pub fn cases() -> Vec<Case> {
    let five = Size {
        slots: 5,
        commits: 4,
        admins: false,
        shifts: true,
        checks_survivors: true,
    };
    let three = Size {
        slots: 3,
        commits: 5,
        ..five
    };
    let admins = |size| Size {
        admins: true,
        checks_survivors: false,
        ..size
    };
    let short = Size { commits: 3, ..five };
    let forks = Size {
        checks_survivors: false,
        ..five
    };
    let safe = |name, size, reached| {
        let rules = Rules::all();
        Case::safe(name, Gaps { size, rules }, reached)
    };
    let needs =
        |rule, invariant, size| Case::needs("gaps", rule, invariant, |rules| Gaps { size, rules });
    let format_6 = Gaps {
        size: Size {
            shifts: false,
            ..admins(short)
        },
        rules: Rules::all().without(Rule::GapsBeginABranch),
    };
    vec![
        safe("gaps/five", short, &[SPARED, BRIDGED]),
        safe("gaps/five-admins", admins(short), &[OVERTAKEN]),
        safe("gaps/three", three, &[SPARED, BRIDGED]),
        safe("gaps/three-admins", admins(three), &[OVERTAKEN]),
        safe("gaps/five-longer", five, &[SPARED]).large(),
        safe("gaps/five-admins-longer", admins(five), &[OVERTAKEN]).large(),
        Case::breaks("gaps/format-6", format_6, ANNOUNCED),
        needs(Rule::GapsBeginABranch, ANNOUNCED, admins(short)),
        needs(Rule::SurvivorsVouch, BY_ADMINS, forks).depth_first(),
        needs(Rule::SurvivorsMeetEveryCommit, CURRENT, short),
        needs(Rule::SurvivorsNameTheDuty, BY_ADMINS, forks).depth_first(),
    ]
}
