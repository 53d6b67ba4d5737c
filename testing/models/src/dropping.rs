//! Dropping silent members, their return, and what their disks mean once the registry has gone back.
//!
//! Cuts are free: any nodes may store a block, any members may seem silent, and a cold start or a recovery may hear
//! any nodes. As in the membership model, a block is its height.

use stateright::{Model, Property};

use crate::set::Set;
use crate::{Case, Rules};

const HELD: &str = "a majority of members hold all the data";
const FLOOR: &str = "each block is on most of the floor's number of disks";
const REGIONS: &str = "each block is in two regions";
const RECOVERY: &str = "a recovery from true disks loses no write";
const PROBATION: &str = "old disks serve again only with a majority of their members";
const COLD_START: &str = "a cold start beside true disks loses no write";
const SHRUNK: &str = "half of the members or more are dropped";
const RETURNED: &str = "a dropped node is a member again";
const RECOVERED: &str = "a recovery ends without some node";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    DropInAnAnchor,
    KeepTheFloor,
    KeepThreeRegions,
    /// An ack counts only while its process has the slot.
    ClonesVoidAcks,
    ReturnAsJoiner,
    NoDropOnProbation,
    /// A recovery waits while the nodes that it has not heard could have gone on alone.
    UnheardAreTooFew,
    UnheardJoinersCount,
    /// A joiner is promoted only by a block that was made after it got its slot.
    PromoteOnlyKnownJoiners,
}

#[derive(Clone, Copy)]
pub struct Size {
    /// Each node's.
    pub regions: &'static [u8],
    pub floor: u8,
    pub height: u8,
    pub clones: u8,
    pub returns: u8,
}

#[derive(Clone)]
pub struct Dropping {
    size: Size,
    rules: Rules<Rule>,
    /// Holds the design to [`COLD_START`], which none can keep.
    asks_too_much: bool,
}

pub fn cases() -> Vec<Case> {
    let four = Size {
        regions: &[0; 4],
        floor: 2,
        height: 3,
        clones: 1,
        returns: 1,
    };
    let spread = Size {
        regions: &[0, 0, 1, 2],
        floor: 3,
        ..four
    };
    let six = Size {
        regions: &[0, 0, 1, 1, 2, 2],
        height: 2,
        ..spread
    };
    let model = |size, rules| Dropping {
        size,
        rules,
        asks_too_much: false,
    };
    let safe = |name, size, reaches| Case::safe(name, model(size, Rules::all()), reaches);
    let needs = |rule, broken, size| Case::needs("dropping", rule, broken, |it| model(size, it));
    let limit = Dropping {
        asks_too_much: true,
        ..model(six, Rules::all())
    };
    vec![
        safe("dropping/one-region", four, &[SHRUNK, RETURNED, RECOVERED]),
        safe("dropping/three-regions", spread, &[RETURNED, RECOVERED]),
        safe("dropping/six-nodes", six, &[SHRUNK, RETURNED, RECOVERED]).large(),
        needs(Rule::DropInAnAnchor, HELD, four),
        needs(Rule::KeepTheFloor, FLOOR, four),
        needs(Rule::KeepThreeRegions, REGIONS, spread),
        needs(Rule::ClonesVoidAcks, HELD, four),
        needs(Rule::ReturnAsJoiner, HELD, four),
        needs(Rule::NoDropOnProbation, PROBATION, four),
        needs(Rule::UnheardAreTooFew, RECOVERY, six),
        needs(Rule::UnheardJoinersCount, RECOVERY, spread),
        needs(Rule::PromoteOnlyKnownJoiners, RECOVERY, spread),
        Case::breaks("dropping/limit", limit, COLD_START),
    ]
}

#[derive(Clone, PartialEq, Hash)]
pub struct State {
    registry: Disk,
    disks: Vec<Disk>,
    /// For the block after the head, on their way to the registry.
    acks: Set,
    /// The joiners when that block was made.
    known: Set,
    clones: u8,
    returned: Set,
    /// Those whose host has put their first disk back, and those of them that held the head until then.
    rolled_back: Set,
    erased: Set,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct Disk {
    height: u8,
    view: View,
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct View {
    epoch: u8,
    members: Set,
    joiners: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// It catches up, and stores the next block under the present view.
    Store {
        node: u8,
    },
    /// Another boot takes the slot, on a copy of the node's first disk.
    Clone {
        node: u8,
    },
    Anchor {
        dropped: Set,
    },
    DropAtOnce {
        dropped: Set,
    },
    Return {
        node: u8,
    },
}

impl Model for Dropping {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            registry: self.first_disk(),
            disks: vec![self.first_disk(); self.size.regions.len()],
            acks: Set::default(),
            known: Set::default(),
            clones: 0,
            returned: Set::default(),
            rolled_back: Set::default(),
            erased: Set::default(),
            broken: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let Disk { height, view } = state.registry;
        if height < self.size.height && !state.holders().is_empty() {
            let owing = view.slots().minus(state.acks);
            actions.extend(owing.iter().map(|node| Action::Store { node }));
        }
        if state.clones < self.size.clones {
            actions.extend(self.nodes().iter().map(|node| Action::Clone { node }));
        }
        if state.returned.len() < self.size.returns {
            let outside = self.nodes().minus(view.slots());
            actions.extend(outside.iter().map(|node| Action::Return { node }));
        }
        for dropped in self.spare_sets(view) {
            if self.is_quorum(state.acks, view.without(dropped)) {
                actions.push(Action::Anchor { dropped });
            }
            if !self.rules.on(Rule::DropInAnAnchor) && !dropped.is_empty() {
                actions.push(Action::DropAtOnce { dropped });
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, Disk { height, mut view }) = (before.clone(), before.registry);
        match action {
            Action::Store { node } => {
                let height = height + 1;
                state.disks[usize::from(node)] = Disk { height, view };
                if state.acks.is_empty() || !self.rules.on(Rule::PromoteOnlyKnownJoiners) {
                    state.known = view.joiners;
                }
                state.acks = state.acks.with(node);
            }
            Action::Clone { node } => {
                state.disks[usize::from(node)] = self.first_disk();
                (state.clones, state.rolled_back) =
                    (state.clones + 1, state.rolled_back.with(node));
                state.erased = state.erased.union(before.holders().filter(|it| it == node));
                if self.rules.on(Rule::ClonesVoidAcks) {
                    state.acks = state.acks.without(node);
                }
            }
            Action::Anchor { dropped } => {
                let acks = std::mem::take(&mut state.acks);
                view = view.without(dropped);
                let promoted = std::mem::take(&mut state.known).intersection(acks);
                view.members = view.members.union(promoted);
                view.joiners = view.joiners.minus(promoted);
                (state.registry.height, state.erased) = (height + 1, Set::default());
                if 2 * acks.len() <= self.size.floor {
                    state.broken = Some(FLOOR);
                } else if !self.spans(acks, self.nodes()) {
                    state.broken = Some(REGIONS);
                }
            }
            Action::DropAtOnce { dropped } => view = view.without(dropped),
            Action::Return { node } => {
                state.returned = state.returned.with(node);
                match self.rules.on(Rule::ReturnAsJoiner) {
                    true => view.joiners = view.joiners.with(node),
                    false => view.members = view.members.with(node),
                }
            }
        }
        view.epoch += u8::from(view != before.registry.view);
        state.registry.view = view;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(HELD, |_, state| {
                (state.holders().union(state.erased)).is_majority_of(state.registry.view.members)
            }),
            Property::<Self>::always(FLOOR, |_, state| state.broken != Some(FLOOR)),
            Property::<Self>::always(REGIONS, |_, state| state.broken != Some(REGIONS)),
            Property::<Self>::always(RECOVERY, |model, state| {
                let lacking = model
                    .nodes()
                    .minus(state.holders())
                    .minus(state.rolled_back);
                !lacking.subsets().any(|heard| model.recovers(state, heard))
            }),
            Property::<Self>::always(PROBATION, |model, state| {
                let unaware = model.unaware(state);
                !model.ends_probation(unaware) || unaware.is_majority_of(model.nodes())
            }),
            Property::<Self>::always(COLD_START, |model, state| {
                let is_asked = model.asks_too_much && state.registry.height > 0;
                !is_asked || !model.ends_probation(model.unaware(state).minus(state.rolled_back))
            }),
            Property::<Self>::sometimes(SHRUNK, |model, state| {
                !state.registry.view.members.is_majority_of(model.nodes())
            }),
            Property::<Self>::sometimes(RETURNED, |_, state| {
                !(state.registry.view.members.intersection(state.returned)).is_empty()
            }),
            Property::<Self>::sometimes(RECOVERED, |model, state| {
                state.registry.view.epoch > 0 && model.recovers(state, model.nodes().without(0))
            }),
        ]
    }
}

impl Dropping {
    fn nodes(&self) -> Set {
        Set::below(self.size.regions.len() as u8)
    }

    fn first_disk(&self) -> Disk {
        let view = View {
            epoch: 0,
            members: self.nodes(),
            joiners: Set::default(),
        };
        Disk { height: 0, view }
    }

    fn regions(&self, nodes: Set) -> u8 {
        let regions = nodes.iter().map(|it| self.size.regions[usize::from(it)]);
        regions.fold(Set::default(), Set::with).len()
    }

    fn spans(&self, nodes: Set, members: Set) -> bool {
        self.regions(members) < 3 || self.regions(nodes) >= 2
    }

    fn is_quorum(&self, acks: Set, view: View) -> bool {
        acks.is_majority_of(view.slots())
            && acks.is_majority_of(view.members)
            && self.spans(acks.intersection(view.members), view.members)
    }

    /// Every set of members that may be dropped, and the empty one.
    fn spare_sets(&self, view: View) -> impl Iterator<Item = Set> {
        let is_spare = move |dropped: &Set| {
            let rest = view.members.minus(*dropped);
            let keeps_regions = self.regions(rest) >= self.regions(view.members).min(3);
            (rest.len() >= self.size.floor || !self.rules.on(Rule::KeepTheFloor))
                && (keeps_regions || !self.rules.on(Rule::KeepThreeRegions))
        };
        (view.members.subsets().filter(is_spare)).chain([Set::default()])
    }

    /// The nodes that would not object to the registry's first disk.
    fn unaware(&self, state: &State) -> Set {
        Set::positions(&state.disks, |it| *it == self.first_disk())
    }

    /// Whether these nodes alone bear out a registry that starts from its first disk.
    fn ends_probation(&self, heard: Set) -> bool {
        let view = self.first_disk().view;
        let may_drop = |it: &Set| it.is_empty() || !self.rules.on(Rule::NoDropOnProbation);
        (self.spare_sets(view).filter(may_drop)).any(|it| self.is_quorum(heard, view.without(it)))
    }

    /// Whether a recovery of an empty registry ends with these nodes, and accepts no loss.
    fn recovers(&self, state: &State, heard: Set) -> bool {
        let views = heard.iter().map(|it| state.disks[usize::from(it)].view);
        views.max_by_key(|it| it.epoch).is_some_and(|view| {
            let unheard = match self.rules.on(Rule::UnheardJoinersCount) {
                true => view.slots().minus(heard),
                false => view.members.minus(heard),
            };
            let could_go_on =
                2 * unheard.len() > self.size.floor && self.spans(unheard, view.members);
            heard.is_majority_of(view.members)
                && !(could_go_on && self.rules.on(Rule::UnheardAreTooFew))
        })
    }
}

impl State {
    fn holders(&self) -> Set {
        Set::positions(&self.disks, |it| it.height >= self.registry.height)
    }
}

impl View {
    fn slots(self) -> Set {
        self.members.union(self.joiners)
    }

    fn without(self, dropped: Set) -> Self {
        let members = self.members.minus(dropped);
        Self { members, ..self }
    }
}
