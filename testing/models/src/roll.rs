//! What the answers to a roll call prove, held to the guarantee of `docs/trust-model.md`. [`whom`] has the rest.
//!
//! The registry is one state, and goes back to any earlier one. Its history is a set of events: writes, and changes of the
//! members or their minimum. A node that is off or cut off is one that a step leaves out.

pub mod whom;

use kedge_core::ids::NodeId;
use kedge_registry::roll_rule::{Call, Heard, Member, Occasion, Past, Roster, Witnessed};
use stateright::{Model, Property};

use crate::set::Set;
use crate::{Case, Rules};

const KEPT: &str = "nothing is served without a write that an unexcused member of that moment has";
const SKIPPED: &str = "a restart goes on beside a dead member";
const LOST: &str = "a write is lost, beyond the guarantee";
const NODES: usize = 5;
const FIRST_MINIMUM: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    NodesObject,
    CallTheRoll,
    OnlyUnbrokenHaveRunOn,
    /// The roll is skipped only if the others are no majority of the minimum.
    OthersAreTooFew,
    AwaitStoredWrites,
    KeepTheMinimumsMajority,
    LowerMinimumIsStored,
    /// A write that was read must be kept like one that was acknowledged.
    ReadsAwaitAMajority,
    /// A node whose note has a write that its folder lacks gives no answer.
    NotesOutlastVolumes,
    /// The end of a term that a leader has only logged voids no stored write.
    EndsAreUnsure,
    /// What a node has shown counts for the next leader too, so no loss is accepted unseen.
    MinutesOutlastLeaders,
    /// The last two are conditions of the guarantee, and no rules of the product.
    NoTwins,
    OnlyMembersOfThatMoment,
}

#[derive(Clone, Copy)]
pub struct Size {
    pub nodes: u8,
    pub members: u8,
    pub events: u8,
    pub cold_starts: u8,
    /// Late volumes, uncommitted entries and changes of leader.
    pub has_mishaps: bool,
}

#[derive(Clone)]
pub struct Roll {
    size: Size,
    rules: Rules<Rule>,
}

pub fn cases() -> Vec<Case> {
    let size = |nodes, members, events, cold_starts| Size {
        nodes,
        members,
        events,
        cold_starts,
        has_mishaps: false,
    };
    let mishaps = Size {
        has_mishaps: true,
        ..size(3, 3, 2, 1)
    };
    let safe = |name: &str, size| {
        let rules = Rules::all();
        Case::safe(
            &format!("roll/{name}"),
            Roll { size, rules },
            &[SKIPPED, LOST],
        )
    };
    let needs = |rule, size| Case::needs("roll", rule, KEPT, |rules| Roll { size, rules });
    let (three, five) = (size(3, 3, 3, 1), size(5, 5, 2, 1));
    vec![
        safe("three-nodes", size(3, 3, 3, 2)),
        safe("one-joiner", size(4, 3, 3, 1)),
        safe("five-nodes", five),
        safe("mishaps", mishaps),
        safe("three-events", size(5, 5, 3, 1)).large(),
        safe("two-cold-starts", size(5, 5, 2, 2)).large(),
        needs(Rule::NodesObject, three),
        needs(Rule::CallTheRoll, three),
        needs(Rule::OnlyUnbrokenHaveRunOn, three),
        needs(Rule::OthersAreTooFew, five),
        needs(Rule::AwaitStoredWrites, three),
        needs(Rule::KeepTheMinimumsMajority, three),
        needs(Rule::LowerMinimumIsStored, three),
        needs(Rule::ReadsAwaitAMajority, three),
        needs(Rule::NotesOutlastVolumes, mishaps),
        needs(Rule::EndsAreUnsure, mishaps),
        needs(Rule::MinutesOutlastLeaders, mishaps),
        needs(Rule::NoTwins, three),
        needs(Rule::OnlyMembersOfThatMoment, size(4, 3, 2, 1)),
    ]
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Registry {
    events: Set,
    members: Set,
    minimum: u8,
    /// The nodes whose seated process still runs.
    run_on: Set,
    /// Those that have ever been members.
    ever: Set,
    /// Whether its last entry ends the term, and was never committed.
    has_logged_an_end: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Node {
    /// The events that it knows to have happened.
    knows: Set,
    /// The writes in its log. It need not have heard that the last was anchored.
    stored: Set,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    registry: Registry,
    copy: Option<Registry>,
    is_cold: bool,
    nodes: [Node; NODES],
    /// Those that run on an empty folder, and still have their volumes.
    late: Set,
    /// Those that have shown the registry more than it has, and those of them that its leader knows of.
    shown: (Set, Set),
    acknowledged: Set,
    events: u8,
    cold_starts: u8,
    has_skipped: bool,
    /// Once a write is lost: whether the guarantee covered it.
    loss: Option<bool>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// A twin's part of a quorum is on no disk that comes back.
    Write {
        storers: Set,
    },
    /// The registry carries a write, and one node applies it. The `hearers` remember its anchor, and store nothing.
    Carry {
        node: u8,
        hearers: Set,
    },
    Join {
        storers: Set,
        node: u8,
    },
    Remove {
        storers: Set,
        rest: Set,
    },
    LowerTheMinimum {
        storers: Set,
    },
    CopyTheReplicas,
    CopyACutOffLeader,
    RestartTheReplicas,
    RollTheReplicasBack,
    Restart(u8),
    Empty(u8),
    MountLate(u8),
    /// It may stop afterwards.
    Show(u8),
    ChangeTheLeader,
    /// Unless the roll is skipped, the admins have signed for the members that are not heard.
    Serve {
        heard: Set,
        awaited: Set,
    },
}

impl Model for Roll {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let members = Set::below(self.size.members);
        let registry = Registry {
            events: Set::default(),
            members,
            minimum: FIRST_MINIMUM,
            run_on: members,
            ever: members,
            has_logged_an_end: false,
        };
        vec![State {
            registry,
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.is_cold {
            return self.cold_steps(state, steps);
        }
        if state.cold_starts < self.size.cold_starts {
            steps.extend([Step::CopyTheReplicas, Step::RestartTheReplicas]);
            steps.extend(self.size.has_mishaps.then_some(Step::CopyACutOffLeader));
            steps.extend(state.copy.map(|_| Step::RollTheReplicasBack));
            if state.events < self.size.events {
                self.events(state, steps);
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Write { storers } => next.anchor(storers, true),
            Step::Carry { node, hearers } => {
                next.anchor(Set::default().with(node), true);
                for hearer in hearers.iter() {
                    next.nodes[usize::from(hearer)].knows = next.registry.events;
                }
                next.registry.run_on = next.registry.run_on.union(hearers);
                let is_known = hearers.is_majority_of(state.registry.members);
                if !is_known && self.rules.on(Rule::ReadsAwaitAMajority) {
                    next.acknowledged = state.acknowledged;
                }
            }
            Step::Join { storers, node } => {
                next.anchor(storers.with(node), false);
                next.registry.members = state.registry.members.with(node);
                next.registry.ever = state.registry.ever.with(node);
            }
            Step::Remove { storers, rest } => {
                next.anchor(storers, false);
                next.registry.members = rest;
            }
            Step::LowerTheMinimum { storers } => {
                next.anchor(storers, false);
                next.registry.minimum = 1;
            }
            Step::CopyTheReplicas => next.copy = Some(state.registry),
            Step::CopyACutOffLeader => {
                next.copy = Some(Registry {
                    has_logged_an_end: true,
                    ..state.registry
                });
            }
            Step::RestartTheReplicas => next.start_cold(state.registry),
            Step::RollTheReplicasBack => next.start_cold(state.copy?),
            Step::Restart(node) => next.restart(node),
            Step::Empty(node) => {
                next.restart(node);
                next.nodes[usize::from(node)] = Node::default();
            }
            Step::MountLate(node) => {
                next.restart(node);
                next.late = state.late.with(node);
            }
            Step::Show(node) => next.shown = (state.shown.0.with(node), state.shown.1.with(node)),
            Step::ChangeTheLeader if self.rules.on(Rule::MinutesOutlastLeaders) => {}
            Step::ChangeTheLeader => next.shown.1 = Set::default(),
            Step::Serve { heard, awaited } => self.serve(&mut next, heard, awaited),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(KEPT, |_, state| state.loss != Some(true)),
            Property::<Self>::sometimes(SKIPPED, |_, state| state.has_skipped),
            Property::<Self>::sometimes(LOST, |_, state| state.loss == Some(false)),
        ]
    }
}

impl Roll {
    /// Those that know of nothing which the registry lacks.
    fn followers(&self, state: &State) -> Set {
        let nodes = &state.nodes[..self.size.nodes.into()];
        Set::positions(nodes, |it| state.registry.events.includes(it.knows))
    }

    fn events(&self, state: &State, steps: &mut Vec<Step>) {
        let (
            Registry {
                members, minimum, ..
            },
            followers,
        ) = (state.registry, self.followers(state));
        let quorums = |of: Set| {
            let subsets = of.intersection(followers).subsets();
            subsets.filter(move |it| it.is_majority_of(of))
        };
        for node in members.intersection(followers).iter() {
            let groups = quorums(members).filter(|it| it.has(node));
            let groups = groups.chain([Set::default().with(node)]);
            steps.extend(groups.map(|hearers| Step::Carry { node, hearers }));
        }
        for storers in quorums(members) {
            steps.push(Step::Write { storers });
            let twins = storers.iter().filter(|_| !self.rules.on(Rule::NoTwins));
            steps.extend(twins.map(|it| Step::Write {
                storers: storers.without(it),
            }));
            let joiners = followers.minus(members).iter();
            steps.extend(joiners.map(|node| Step::Join { storers, node }));
            if minimum > 1 {
                let storers = storers.filter(|_| self.rules.on(Rule::LowerMinimumIsStored));
                steps.push(Step::LowerTheMinimum { storers });
            }
        }
        let is_enough = |rest: &Set| {
            rest.len() / 2 >= minimum / 2 || !self.rules.on(Rule::KeepTheMinimumsMajority)
        };
        for rest in members
            .subsets()
            .filter(|it| *it != members)
            .filter(is_enough)
        {
            steps.extend(quorums(rest).map(|storers| Step::Remove { storers, rest }));
        }
    }

    /// A node's restart or loss before the cold start has the same effect as one here.
    fn cold_steps(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((0..self.size.nodes).flat_map(|it| [Step::Restart(it), Step::Empty(it)]));
        let members = state.registry.members;
        let content = match self.rules.on(Rule::NodesObject) {
            true => members.intersection(self.followers(state)),
            false => members,
        };
        if self.size.has_mishaps {
            steps.extend(members.iter().map(Step::MountLate));
            steps.extend(members.minus(content).iter().map(Step::Show));
            steps.push(Step::ChangeTheLeader);
        }
        // The admins are asked.
        if !state.shown.1.is_empty() {
            return;
        }
        let is_noted = |node: u8| {
            let stored = state.nodes[usize::from(node)].stored;
            self.rules.on(Rule::NotesOutlastVolumes) && !state.registry.events.includes(stored)
        };
        let content = (content.minus(state.late)).union(state.late.filter(|it| !is_noted(it)));
        for heard in content.subsets().filter(|it| it.is_majority_of(members)) {
            let may_do = |it: &Set| *it == heard || !self.rules.on(Rule::AwaitStoredWrites);
            steps.extend(
                heard
                    .subsets()
                    .filter(may_do)
                    .map(|awaited| Step::Serve { heard, awaited }),
            );
        }
    }

    fn may_skip(&self, registry: Registry, heard: Set) -> bool {
        let is_unbroken =
            |node| registry.run_on.has(node) || !self.rules.on(Rule::OnlyUnbrokenHaveRunOn);
        let (members, run_on) = (registry.members, heard.filter(is_unbroken));
        if !self.rules.on(Rule::CallTheRoll) {
            return true;
        }
        // The rule is slow to ask, and with all heard its answer changes nothing.
        let have_most_run_on = run_on.is_majority_of(members);
        if heard == members || !have_most_run_on || !self.rules.on(Rule::OthersAreTooFew) {
            return have_most_run_on;
        }
        let hear = |node: &NodeId| match node.0[0] {
            node if run_on.has(node) => Heard::RanOn,
            node if heard.has(node) => Heard::Disk,
            _ => Heard::Nothing,
        };
        // The minimum only falls here.
        let call = Call {
            occasion: Occasion::ColdStart,
            roster: &roster(members, registry.minimum),
            past: &Past::of_view(&roster(registry.ever, registry.minimum)),
            has_witnesses_word: false,
            excuses_absent: false,
        };
        call.decide(hear).is_vouched()
    }

    fn serve(&self, state: &mut State, heard: Set, awaited: Set) {
        let (members, skips) = (state.registry.members, self.may_skip(state.registry, heard));
        let is_void = std::mem::take(&mut state.registry.has_logged_an_end)
            && !self.rules.on(Rule::EndsAreUnsure);
        let holders = awaited.minus(state.late).filter(|_| !is_void);
        for node in holders.intersection(self.followers(state)).iter() {
            let stored = state.nodes[usize::from(node)].stored;
            state.registry.events = state.registry.events.union(stored);
        }
        let lost = state.acknowledged.minus(state.registry.events);
        let counted = match self.rules.on(Rule::OnlyMembersOfThatMoment) {
            true => members,
            false => Set::below(self.size.nodes),
        };
        let excused = members.minus(heard.union(state.shown.0)).filter(|_| !skips);
        let keepers = Set::positions(&state.nodes, |it| !it.stored.intersection(lost).is_empty());
        let is_covered = !keepers.intersection(counted).minus(excused).is_empty();
        state.loss = (!lost.is_empty()).then_some(is_covered);
        (state.late, state.shown) = Default::default();
        state.has_skipped = skips && heard != members;
        (state.acknowledged, state.is_cold) = (state.acknowledged.minus(lost), false);
    }
}

fn roster(members: Set, minimum: u8) -> Roster<'static> {
    let member = |node| Member {
        node: NodeId([node; 16]),
        region: "",
        is_leaving: false,
        is_revoked: false,
        accepts_loss: false,
    };
    Roster {
        members: members.iter().map(member).collect(),
        vacated: Vec::new(),
        minimum: minimum.into(),
        fewest_ever: Some(minimum.into()),
        excuses_absent: false,
        witnessed: Witnessed::No,
    }
}

impl State {
    /// Each storer hears of all that came before the block, and of a change that it was made under.
    fn anchor(&mut self, storers: Set, is_write: bool) {
        let (before, event) = (self.registry.events, Set::default().with(self.events));
        let write = event.filter(|_| is_write);
        for node in storers.iter() {
            self.nodes[usize::from(node)] = Node {
                knows: before.union(event.minus(write)),
                stored: before.intersection(self.acknowledged).union(write),
            };
        }
        self.registry.run_on = self.registry.run_on.union(storers);
        (self.registry.events, self.events) = (before.union(event), self.events + 1);
        self.acknowledged = self.acknowledged.union(write);
    }

    fn start_cold(&mut self, registry: Registry) {
        (self.registry, self.is_cold) = (registry, true);
        (self.has_skipped, self.loss) = (false, None);
        self.cold_starts += 1;
    }

    fn restart(&mut self, node: u8) {
        for registry in self.copy.iter_mut().chain([&mut self.registry]) {
            registry.run_on = registry.run_on.without(node);
        }
    }
}
