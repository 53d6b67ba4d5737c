//! Joining, promotion and removal while the head moves.
//!
//! The log is one chain, which the anchor model shows, so a block is its height. A node's disk is a run of blocks,
//! and its ack for any block of that run may reach the registry at any time.

use stateright::{Model, Property};

use crate::set::Set;
use crate::{Case, Rules};

const REGISTERED: &str = "a majority of registered slots stored each anchored block";
const MEMBERS: &str = "a majority of members hold all the data";
const JOINER_NEEDED: &str = "an anchor needs a joiner's ack";
const PROMOTED: &str = "a joiner becomes a member";
const RESCUED: &str = "a majority of the members is removed";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    RegisteredMajority,
    MemberMajority,
    /// A member acks only if it holds the state and every block since.
    MemberAckCoversAll,
    /// Promotion needs a member's kind of ack for the current head, not for an earlier one.
    PromoteAtHead,
    /// Removal needs acks for the current head, not only for one as new as the request.
    RemoveAtHead,
}

#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub members: u8,
    pub joiners: u8,
    /// The head starts at height 1.
    pub height: u8,
    pub rollbacks: u8,
}

#[derive(Clone)]
pub struct Membership {
    pub size: Size,
    pub rules: Rules<Rule>,
}

pub fn cases() -> Vec<Case> {
    let size = Size {
        members: 3,
        joiners: 1,
        height: 3,
        rollbacks: 1,
    };
    let growing = Size {
        members: 1,
        joiners: 2,
        ..size
    };
    let reaches = &[JOINER_NEEDED, PROMOTED, RESCUED];
    let safe = |name, size| {
        Case::safe(
            name,
            Membership {
                size,
                rules: Rules::all(),
            },
            reaches,
        )
    };
    let needs = |rule, invariant, size| {
        Case::needs("membership", rule, invariant, |rules| Membership {
            size,
            rules,
        })
    };
    vec![
        safe("membership/three-and-one", size),
        safe("membership/one-and-two", growing),
        safe("membership/three-and-two", Size { joiners: 2, ..size }).large(),
        needs(Rule::RegisteredMajority, REGISTERED, size),
        needs(Rule::MemberMajority, MEMBERS, growing),
        needs(Rule::MemberAckCoversAll, MEMBERS, size),
        needs(Rule::PromoteAtHead, MEMBERS, size),
        needs(Rule::RemoveAtHead, MEMBERS, size),
    ]
}

#[derive(Clone, PartialEq, Hash)]
pub struct State {
    disks: Vec<Disk>,
    members: Set,
    joiners: Set,
    waiting: Set,
    head: u8,
    removal: Removal,
    rollbacks: u8,
    /// Nodes that held the head until their host erased it, for which the protocol is not to blame.
    erased: Set,
    anchored_by_minority: bool,
}

/// The blocks above `after`, up to `through`. With `after` at 0 that is all the data.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Disk {
    after: u8,
    through: u8,
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum Removal {
    NotAsked,
    Pending { nodes: Set, asked_at: u8 },
    Done { of_majority: bool },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Register { node: u8 },
    BackToWaiting { node: u8 },
    StoreNext { node: u8 },
    CopyState { node: u8 },
    RebootEmpty { node: u8 },
    Anchor { height: u8 },
    Promote { node: u8 },
    AskRemoval { nodes: Set },
    CompleteRemoval,
}

impl Model for Membership {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let members = Set::below(self.size.members);
        let all = Set::below(self.size.members + self.size.joiners);
        vec![State {
            disks: all
                .iter()
                .map(|node| Disk {
                    after: 0,
                    through: members.has(node).into(),
                })
                .collect(),
            members,
            joiners: Set::default(),
            waiting: all.minus(members),
            head: 1,
            removal: Removal::NotAsked,
            rollbacks: 0,
            erased: Set::default(),
            anchored_by_minority: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(state.waiting.iter().map(|node| Action::Register { node }));
        actions.extend(
            state
                .joiners
                .iter()
                .map(|node| Action::BackToWaiting { node }),
        );
        for node in state.registered().iter() {
            let disk = state.disks[usize::from(node)];
            actions.extend((disk.through < self.size.height).then_some(Action::StoreNext { node }));
            let has_source = !state.holding_all(disk.after).is_empty();
            actions.extend((disk.after > 0 && has_source).then_some(Action::CopyState { node }));
            actions.extend(
                (state.rollbacks < self.size.rollbacks).then_some(Action::RebootEmpty { node }),
            );
        }
        let anchorable =
            (state.head + 1..=self.size.height).filter(|&height| self.may_anchor(state, height));
        actions.extend(anchorable.map(|height| Action::Anchor { height }));
        let caught_up = state.holding_all(if self.rules.on(Rule::PromoteAtHead) {
            state.head
        } else {
            1
        });
        actions.extend(
            state
                .joiners
                .intersection(caught_up)
                .iter()
                .map(|node| Action::Promote { node }),
        );
        match state.removal {
            Removal::NotAsked => actions.extend(
                state
                    .members
                    .subsets()
                    .map(|nodes| Action::AskRemoval { nodes }),
            ),
            Removal::Pending { nodes, asked_at } => {
                let proof = if self.rules.on(Rule::RemoveAtHead) {
                    state.head
                } else {
                    asked_at
                };
                let proven = state
                    .holding_all(proof)
                    .is_majority_of(state.members.minus(nodes));
                actions.extend(proven.then_some(Action::CompleteRemoval));
            }
            Removal::Done { .. } => {}
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let only_new_blocks = Disk {
            after: state.head,
            through: state.head,
        };
        match action {
            Action::Register { node } => {
                state.waiting = state.waiting.without(node);
                state.joiners = state.joiners.with(node);
                if state.disks[usize::from(node)].through < state.head {
                    state.disks[usize::from(node)] = only_new_blocks;
                }
            }
            Action::BackToWaiting { node } => {
                state.joiners = state.joiners.without(node);
                state.waiting = state.waiting.with(node);
            }
            Action::StoreNext { node } => state.disks[usize::from(node)].through += 1,
            Action::CopyState { node } => state.disks[usize::from(node)].after = 0,
            Action::RebootEmpty { node } => {
                state.rollbacks += 1;
                state.disks[usize::from(node)] = only_new_blocks;
                if before.holding_all(state.head).has(node) {
                    state.erased = state.erased.with(node);
                }
            }
            Action::Anchor { height } => {
                state.anchored_by_minority |=
                    !before.storing(height).is_majority_of(state.registered());
                state.head = height;
                state.erased = Set::default();
            }
            Action::Promote { node } => {
                state.joiners = state.joiners.without(node);
                state.members = state.members.with(node);
            }
            Action::AskRemoval { nodes } => {
                state.removal = Removal::Pending {
                    nodes,
                    asked_at: state.head,
                }
            }
            Action::CompleteRemoval => {
                let Removal::Pending { nodes, .. } = state.removal else {
                    return None;
                };
                state.removal = Removal::Done {
                    of_majority: nodes.is_majority_of(state.members),
                };
                state.members = state.members.minus(nodes);
                nodes
                    .iter()
                    .for_each(|node| state.disks[usize::from(node)] = Disk::default());
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(REGISTERED, |_, state| !state.anchored_by_minority),
            Property::<Self>::always(MEMBERS, |_, state| {
                state
                    .holding_all(state.head)
                    .union(state.erased)
                    .is_majority_of(state.members)
            }),
            Property::<Self>::sometimes(JOINER_NEEDED, |model, state| {
                let members_alone = state.storing(state.head + 1).intersection(state.members);
                model.may_anchor(state, state.head + 1)
                    && !members_alone.is_majority_of(state.registered())
            }),
            Property::<Self>::sometimes(PROMOTED, |model, state| {
                state.members.len() > model.size.members
            }),
            Property::<Self>::sometimes(RESCUED, |_, state| {
                state.removal == Removal::Done { of_majority: true }
            }),
        ]
    }
}

impl Membership {
    fn may_anchor(&self, state: &State, height: u8) -> bool {
        let storing = state.storing(height);
        let member_acks = if self.rules.on(Rule::MemberAckCoversAll) {
            state.holding_all(height)
        } else {
            storing
        };
        let acks = member_acks.union(storing.intersection(state.joiners));
        (acks.is_majority_of(state.registered()) || !self.rules.on(Rule::RegisteredMajority))
            && (member_acks.is_majority_of(state.members) || !self.rules.on(Rule::MemberMajority))
    }
}

impl State {
    fn registered(&self) -> Set {
        self.members.union(self.joiners)
    }

    /// The nodes that hold every block above the head, up to `height`.
    fn storing(&self, height: u8) -> Set {
        Set::positions(&self.disks, |disk| {
            disk.after <= self.head && disk.through >= height
        })
    }

    /// The nodes that hold all the data up to `height`.
    fn holding_all(&self, height: u8) -> Set {
        Set::positions(&self.disks, |disk| {
            disk.after == 0 && disk.through >= height
        })
    }
}
