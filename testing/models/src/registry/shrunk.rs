//! Two ways for five replicas to outlive two lost slots and then a restart.
//!
//! It begins with slots 3 and 4 demoted. Raft within one group is taken as given, a commit is one
//! step, and a cold start forms at a moment when all hold their promise. What is checked is the end
//! of the old group: a cold start must keep its commits, and it must then commit and confirm nothing.
//!
//! The same holds for three slots with one voter. With all three voting, it shows why no restart can simply vote.

use stateright::{Model, Property};

use crate::{Case, Rules, set::Set};

const KEPT: &str = "a cold start keeps every commit";
const ENDED: &str = "the old group can't confirm once a new one has formed";
const SILENCED: &str = "nor can its voters stand";
const ONE_SIDE: &str = "any two quorums share a process";
const SURVIVED: &str = "with two slots never heard, a restart is survived";
const COLD_STARTED: &str = "a cold start follows a demotion";
const RELEASED: &str = "a cold start follows one that was called off";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A commit is on the disks of a majority of all slots, however few vote.
    CommitOnMostSlots,
    /// A confirm hears a majority of all slots, however few vote.
    ConfirmOnMostSlots,
    /// So does a check without the leader, in which only voters have a say.
    StandOnMostSlots,
    /// A learner counts as its slot only if it has promised no later group.
    OnlyUnpledgedLearners,
    /// A process erases the promise on its disk only once it votes again.
    OnlyVotersRelease,
    /// Off, a majority of slots may start cold if the key nodes vouch for their log. At its best:
    /// every commit has reached the nodes, and they then refuse the old group's.
    NodesDoNotVouch,
    /// Off, the two demoted slots and one voter are a quorum too, as a cut that moves would need.
    DemotedHaveNoSay,
    /// Off, a restarted process votes for its slot at once, as its crash beside a lost slot would need.
    RestartedHaveNoSay,
}

#[derive(Clone)]
struct Shrunk {
    slots: u8,
    voters: u8,
    boots: u8,
    /// Whether one attempt may come to nothing, before another under the same number.
    calls_off: bool,
    rules: Rules<Rule>,
}

#[derive(Clone, Default, PartialEq, Hash)]
struct State {
    /// Those that run, sorted.
    processes: Vec<Process>,
    /// The slots that have a vote, whether or not its identity still lives.
    voters: Set,
    /// Rolled back or cloned.
    faulty: Set,
    /// Whether the one command is committed.
    committed: bool,
    boots: u8,
    /// Slots.
    answered: Set,
    /// Whether an answer to the cold start had the command.
    found: bool,
    called_off: bool,
    formed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Process {
    slot: u8,
    in_group: bool,
    votes: bool,
    /// The leader has committed its present identity as a learner.
    invited: bool,
    pledged: bool,
    /// On disk: the promise of a later group, and the command.
    promised: bool,
    stored: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Boot {
        from: u8,
        rolled_back: bool,
        cloned: bool,
    },
    Invite(u8),
    Join(u8),
    GiveVote(u8),
    Release(u8),
    Write(Set),
    Answer(u8),
    CallOff,
    Form,
}

impl Model for Shrunk {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let process = |slot| Process {
            slot,
            in_group: slot < self.voters,
            votes: slot < self.voters,
            ..Process::default()
        };
        vec![State {
            processes: (0..self.slots).map(process).collect(),
            voters: Set::below(self.voters),
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let members = state.those(|it| it.in_group);
        let may_commit = !state.formed && self.is_quorum(state, members, Rule::CommitOnMostSlots);
        if !state.committed && !state.formed {
            let is_quorum = |&set: &Set| self.is_quorum(state, set, Rule::CommitOnMostSlots);
            let small = members.subsets().filter(|set| set.len() <= 3);
            actions.extend(small.filter(is_quorum).map(Action::Write));
        }
        let slots = state.answered;
        let vouched = !self.rules.on(Rule::NodesDoNotVouch) && state.found == state.committed;
        let enough = slots.len() == self.slots || (vouched && 2 * slots.len() > self.slots);
        if enough && !state.formed {
            actions.push(Action::Form);
        }
        if self.calls_off && !state.called_off && slots != Set::default() {
            actions.push(Action::CallOff);
        }
        for (at, process) in (0..).zip(&state.processes) {
            // The last two slots are alike.
            if process.slot < self.slots - 1 && state.boots < self.boots {
                let may_cheat = 2 * state.faulty.with(process.slot).len() < self.slots;
                let boots = [(false, false), (true, false), (false, true), (true, true)];
                let boots = boots.into_iter().take(if may_cheat { 4 } else { 1 });
                actions.extend(boots.map(|(rolled_back, cloned)| Action::Boot {
                    from: at,
                    rolled_back,
                    cloned,
                }));
            }
            let is_guest = !process.promised && state.voters.len() < self.slots;
            let offers = [
                (
                    may_commit && !process.in_group && !process.invited,
                    Action::Invite(at),
                ),
                (
                    !process.in_group && (process.invited || is_guest),
                    Action::Join(at),
                ),
                (
                    may_commit && process.in_group && !process.votes,
                    Action::GiveVote(at),
                ),
                (
                    process.in_group
                        && process.promised
                        && (process.votes || !self.rules.on(Rule::OnlyVotersRelease)),
                    Action::Release(at),
                ),
                (
                    !state.formed && !slots.has(process.slot) && !process.promised,
                    Action::Answer(at),
                ),
            ];
            actions.extend(offers.into_iter().filter(|it| it.0).map(|it| it.1));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Boot {
                from,
                rolled_back,
                cloned,
            } => state.boot(from, rolled_back, cloned),
            Action::Invite(at) => state.process(at).invited = true,
            Action::Join(at) => {
                let process = state.process(at);
                (process.in_group, process.invited, process.pledged) = (true, false, false);
            }
            Action::GiveVote(at) => {
                let slot = state.process(at).slot;
                state
                    .processes
                    .iter_mut()
                    .for_each(|it| it.votes &= it.slot != slot);
                state.voters = state.voters.with(slot);
                state.process(at).votes = true;
                state.process(at).stored |= before.committed;
            }
            Action::Release(at) => state.process(at).promised = false,
            Action::CallOff => state.call_off(),
            Action::Write(storers) => {
                state.committed = true;
                storers
                    .iter()
                    .for_each(|at| state.process(at).stored = true);
            }
            Action::Answer(at) => {
                let process = state.process(at);
                (process.in_group, process.votes, process.invited) = (false, false, false);
                (process.pledged, process.promised) = (true, true);
                state.found |= state.process(at).stored;
                state.answered = state.answered.with(before.processes[usize::from(at)].slot);
            }
            Action::Form => (state.formed, state.answered) = (true, Set::default()),
        }
        state.processes.sort_unstable();
        // An attempt in which a promise is dropped forms nothing, so it need not be followed.
        let holding = state.slots_of(state.those(|it| it.pledged));
        (state.formed || holding == state.answered).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(KEPT, |_, state| {
                !state.formed || state.found == state.committed
            }),
            Property::<Self>::always(ENDED, |model, state| {
                let members = state.those(|it| it.in_group);
                !state.formed || !model.is_quorum(state, members, Rule::ConfirmOnMostSlots)
            }),
            Property::<Self>::always(SILENCED, |model, state| {
                let voters = state.those(|it| it.in_group && it.votes);
                !state.formed || !model.is_quorum(state, voters, Rule::StandOnMostSlots)
            }),
            Property::<Self>::always(ONE_SIDE, |model, state| {
                let members = state.those(|it| it.in_group);
                let is_quorum = |set| model.is_quorum(state, set, Rule::CommitOnMostSlots);
                let splits =
                    |one: Set| is_quorum(one) && is_quorum(members.filter(|at| !one.has(at)));
                // Two quorums take more processes than there are slots.
                members.len() <= model.slots || !members.subsets().any(splits)
            }),
            Property::<Self>::sometimes(SURVIVED, |model, state| {
                let near = state.those(|it| it.in_group && it.slot <= model.slots / 2);
                near.intersection(state.those(|it| it.votes)).len() == model.slots / 2
                    && model.is_quorum(state, near, Rule::CommitOnMostSlots)
            }),
            Property::<Self>::sometimes(RELEASED, |_, state| state.formed && state.called_off),
            Property::<Self>::sometimes(COLD_STARTED, |model, state| {
                state.formed && state.voters.len() < model.slots
            }),
        ]
    }
}

impl Shrunk {
    fn is_quorum(&self, state: &State, members: Set, most_slots: Rule) -> bool {
        let voting = members.intersection(state.those(|it| it.votes));
        let counts = |at: u8| {
            voting.has(at)
                || !state.processes[usize::from(at)].promised
                || !self.rules.on(Rule::OnlyUnpledgedLearners)
        };
        let slots = state.slots_of(members.filter(counts));
        let demoted = slots.filter(|slot| !state.voters.has(slot));
        let stand_in =
            !self.rules.on(Rule::DemotedHaveNoSay) && voting.len() == 1 && demoted.len() == 2;
        let by_slot = !self.rules.on(Rule::RestartedHaveNoSay) && 2 * slots.len() > self.slots;
        (2 * voting.len() > state.voters.len() || stand_in || by_slot)
            && (2 * slots.len() > self.slots || !self.rules.on(most_slots))
    }
}

impl State {
    fn process(&mut self, at: u8) -> &mut Process {
        &mut self.processes[usize::from(at)]
    }

    fn those(&self, test: impl Fn(&Process) -> bool) -> Set {
        Set::positions(&self.processes, test)
    }

    fn slots_of(&self, processes: Set) -> Set {
        processes
            .iter()
            .map(|at| self.processes[usize::from(at)].slot)
            .collect()
    }

    fn call_off(&mut self) {
        (self.called_off, self.answered, self.found) = (true, Set::default(), false);
        (self.processes.iter_mut()).for_each(|it| it.pledged = false);
    }

    fn boot(&mut self, from: u8, rolled_back: bool, cloned: bool) {
        let old = *self.process(from);
        self.boots += 1;
        if !cloned {
            self.processes.remove(from.into());
        }
        if rolled_back || cloned {
            self.faulty = self.faulty.with(old.slot);
        }
        self.processes.push(Process {
            promised: old.promised && !rolled_back,
            stored: old.stored && !rolled_back,
            slot: old.slot,
            ..Process::default()
        });
    }
}

pub fn cases() -> Vec<Case> {
    let model = |(slots, voters), boots, rules| Shrunk {
        slots,
        voters,
        boots,
        calls_off: slots == 3,
        rules,
    };
    let safe = |name, size, boots| {
        let model = model(size, boots, Rules::all());
        let reached: &[_] = match model.calls_off {
            true => &[SURVIVED, COLD_STARTED, RELEASED],
            false => &[SURVIVED, COLD_STARTED],
        };
        Case::safe(name, model, reached)
    };
    let needs_at = |size, rule, invariant, boots| {
        Case::needs("shrunk", rule, invariant, |rules| model(size, boots, rules))
    };
    let needs = |rule, invariant, boots| needs_at((5, 3), rule, invariant, boots);
    vec![
        safe("shrunk/one-boot", (5, 3), 1),
        safe("shrunk/two-boots", (5, 3), 2).large(),
        safe("shrunk/one-of-three", (3, 1), 3),
        needs(Rule::CommitOnMostSlots, KEPT, 2).depth_first(),
        needs(Rule::ConfirmOnMostSlots, ENDED, 2).depth_first(),
        needs(Rule::StandOnMostSlots, SILENCED, 2).depth_first(),
        needs(Rule::OnlyUnpledgedLearners, ENDED, 2).depth_first(),
        needs_at((3, 1), Rule::OnlyVotersRelease, ENDED, 3),
        needs(Rule::NodesDoNotVouch, ENDED, 1),
        needs(Rule::DemotedHaveNoSay, ONE_SIDE, 1),
        needs_at((3, 3), Rule::RestartedHaveNoSay, ONE_SIDE, 1),
    ]
}
