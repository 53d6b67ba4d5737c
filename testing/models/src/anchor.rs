//! The data log: sequencers that fork it, anchors that arrive in any order, reboots and clones, a read, and
//! a client's revocation.
//!
//! The registry is one atomic object here. Nothing sent is ever used up, so every message may be late, repeated or
//! lost. A reboot leaves the old process running as a clone; a dead process is one that takes no more steps. The
//! registry sees an anchor's term and height but not its ancestry, so the other rules alone must keep the head on
//! one chain.

mod cases;
mod revocation;

use stateright::{Model, Property};

use crate::Rules;
use crate::set::Set;
pub use cases::cases;
use revocation::{CUT_OFF, Revocation, SAME_TERM};

const ONE_CHAIN: &str = "the head never leaves an anchored block behind";
const STORED: &str = "a majority stores the head, but for what the registry carries";
const ACKNOWLEDGED: &str = "a majority stored an acknowledged result";
const INHERITED: &str = "a later term builds on a carried block";
const RELEASED: &str = "a released result is anchored";
const FRESH: &str = "a read sees every earlier write";
const FORK: &str = "a later term anchors past a fork";
const PRUNED: &str = "a node drops a forked block";
const REBOOTED: &str = "a rolled-back slot helps to anchor";
const READ: &str = "a read returns a write";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A host can't rewind a running process.
    NoMemorySnapshots,
    /// A block is dropped only when an anchored head excludes it, not when another takes its height.
    KeepUntilExcluded,
    CurrentSequencer,
    RaiseHeight,
    /// A term starts from the head at its grant, not from whichever head its sequencer last heard of.
    GrantWithHead,
    /// Only the acks of a slot's current incarnation count.
    CurrentIncarnation,
    ReleaseByHash,
    RoundAfterRequest,
    WaitForHead,
    /// The registry carries only a child of the head.
    CarryNextBlock,
    /// Word that a height is stored counts only for blocks of that term and earlier ones.
    StoredInTerm,
    /// A revocation is done only once a block that it judged is anchored. Without this it is done
    /// at once, and the registry checks only that each new head was judged by it.
    DoneOnceJudged,
    /// An anchor names its block's floor, not its sequencer's epoch.
    BlocksOwnFloor,
    /// A term begins only with the view of its time.
    TermBeginsInformed,
}

#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub nodes: u8,
    pub terms: u8,
    pub blocks: u8,
    pub reboots: u8,
    pub read: bool,
    pub carries: bool,
    pub revokes: bool,
}

#[derive(Clone)]
pub struct Anchor {
    pub size: Size,
    pub rules: Rules<Rule>,
}

/// Blocks, processes and terms are numbered as they are made. Block 0 is the empty log.
#[derive(Clone, PartialEq, Hash)]
pub struct State {
    blocks: Vec<Block>,
    processes: Vec<Process>,
    terms: Vec<Term>,
    head: u8,
    /// The newest block that the registry knows a majority to have stored.
    stored: u8,
    carried: Set,
    /// Every block that has been the head. News of any of them may still arrive anywhere.
    anchored: Set,
    reader: Reader,
    revocation: Revocation,
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct Block {
    term: u8,
    /// This block and its ancestors, which is what its hash stands for.
    chain: Set,
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct Process {
    slot: u8,
    current: bool,
    disk: Set,
    acked: Set,
    /// Anchored blocks that the host erased at boot, for which the protocol is not to blame.
    erased: Set,
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct Term {
    sequencer: u8,
    tip: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Reader {
    applied: u8,
    /// The head that a confirm round returned.
    confirmed: Option<u8>,
    /// The head when the request arrived: the newest write that its client can know of.
    arrived_at: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Grant { sequencer: u8, base: u8 },
    Sequence { term: u8 },
    RewindSequencer { term: u8, tip: u8 },
    Store { process: u8, block: u8 },
    Prune { process: u8, head: u8 },
    Anchor { block: u8 },
    Carry { block: u8 },
    Reboot { process: u8, rolled_back: bool },
    ReadArrives,
    Confirm,
    Apply { head: u8 },
    Revocation(revocation::Step),
}

impl Model for Anchor {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let empty_log = Set::below(1);
        let process = |slot| Process {
            slot,
            current: true,
            disk: empty_log,
            acked: empty_log,
            erased: Set::default(),
        };
        vec![State {
            blocks: vec![Block {
                term: 0,
                chain: empty_log,
            }],
            processes: (0..self.size.nodes).map(process).collect(),
            terms: vec![Term {
                sequencer: 0,
                tip: 0,
            }],
            head: 0,
            stored: 0,
            carried: Set::default(),
            anchored: empty_log,
            reader: Reader::default(),
            revocation: Revocation::default(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.sequencer_actions(state, actions);
        actions.extend(self.revocation_steps(state).map(Action::Revocation));
        for (process, node) in (0..).zip(&state.processes) {
            let storable = state
                .all_blocks()
                .filter(|block| node.disk.includes(state.chain(block).without(block)));
            let new = storable.minus(node.disk.intersection(node.acked));
            actions.extend(new.iter().map(|block| Action::Store { process, block }));
            let excluding = state
                .anchored
                .filter(|head| !state.compatible(head).includes(node.disk));
            actions.extend(excluding.iter().map(|head| Action::Prune { process, head }));
            if node.current
                && state.processes.len() < usize::from(self.size.nodes + self.size.reboots)
            {
                actions.extend([false, true].map(|rolled_back| Action::Reboot {
                    process,
                    rolled_back,
                }));
            }
        }
        if self.size.read {
            actions.extend(
                state
                    .reader
                    .arrived_at
                    .is_none()
                    .then_some(Action::ReadArrives),
            );
            actions.extend(state.reader.confirmed.is_none().then_some(Action::Confirm));
            let newer = state.anchored.minus(state.chain(state.reader.applied));
            actions.extend(newer.iter().map(|head| Action::Apply { head }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Grant { sequencer, base } => state.terms.push(Term {
                sequencer,
                tip: base,
            }),
            Action::Sequence { term } => {
                let block = state.blocks.len() as u8;
                let parent = std::mem::replace(&mut state.terms[usize::from(term)].tip, block);
                state.blocks.push(Block {
                    term,
                    chain: before.chain(parent).with(block),
                });
            }
            Action::RewindSequencer { term, tip } => state.terms[usize::from(term)].tip = tip,
            Action::Store { process, block } => {
                let node = &mut state.processes[usize::from(process)];
                if !self.rules.on(Rule::KeepUntilExcluded) {
                    node.disk = node.disk.intersection(before.compatible(block));
                }
                node.disk = node.disk.with(block);
                node.acked = node.acked.with(block);
            }
            Action::Prune { process, head } => {
                let node = &mut state.processes[usize::from(process)];
                node.disk = node.disk.intersection(before.compatible(head));
            }
            Action::Anchor { block } => {
                let is_carried = before.carried.has(block);
                state.stored = block;
                state.carried = before
                    .carried
                    .filter(|kept| is_carried && before.height(kept) > before.height(block));
                state.head = if is_carried { before.head } else { block };
                state.anchored = state.anchored.with(block);
            }
            Action::Carry { block } => {
                state.head = block;
                state.carried = state.carried.with(block);
                state.anchored = state.anchored.with(block);
            }
            Action::Reboot {
                process,
                rolled_back,
            } => {
                let old = before.processes[usize::from(process)];
                let disk = if rolled_back { Set::below(1) } else { old.disk };
                let erased = old
                    .erased
                    .union(old.disk.minus(disk).intersection(before.chain(before.head)));
                state.processes[usize::from(process)].current = false;
                state.processes.push(Process {
                    disk,
                    erased,
                    acked: Set::below(1),
                    ..old
                });
            }
            Action::ReadArrives => {
                state.reader.arrived_at = Some(state.head);
                if self.rules.on(Rule::RoundAfterRequest) {
                    state.reader.confirmed = None;
                }
            }
            Action::Confirm => state.reader.confirmed = Some(state.head),
            Action::Apply { head } => state.reader.applied = head,
            Action::Revocation(_) => {}
        }
        state.revocation = self.follow_revocation(before, action, &state)?;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_CHAIN, |_, state| {
                state.chain(state.head).includes(state.anchored)
            }),
            Property::<Self>::always(STORED, |model, state| {
                let chain = state.chain(state.head).minus(state.carried);
                model.is_majority(state, |node| {
                    node.current && node.disk.union(node.erased).includes(chain)
                })
            }),
            Property::<Self>::always(RELEASED, |model, state| {
                let anchored: Set = state
                    .anchored
                    .iter()
                    .flat_map(|head| state.chain(head).iter())
                    .collect();
                anchored.includes(model.releasable(state))
            }),
            Property::<Self>::always(ACKNOWLEDGED, |model, state| {
                let acked = state
                    .all_blocks()
                    .filter(|block| model.is_majority(state, |node| node.acked.has(block)));
                let stored: Set = acked
                    .iter()
                    .flat_map(|block| state.chain(block).iter())
                    .collect();
                let vouches = |word: u8, block: u8| {
                    state.height(word) >= state.height(block)
                        && (state.term(word) >= state.term(block)
                            || !model.rules.on(Rule::StoredInTerm))
                };
                stored.includes(
                    state
                        .chain(state.head)
                        .filter(|block| acked.iter().any(|word| vouches(word, block))),
                )
            }),
            Property::<Self>::sometimes(INHERITED, |_, state| {
                state
                    .carried
                    .iter()
                    .any(|block| state.term(block) < state.term(state.head))
            }),
            Property::<Self>::always(FRESH, |model, state| {
                model
                    .answer(state)
                    .zip(state.reader.arrived_at)
                    .is_none_or(|(seen, due)| state.chain(seen).has(due))
            }),
            Property::<Self>::always(CUT_OFF, |_, state| !state.revocation.is_broken),
            Property::<Self>::sometimes(SAME_TERM, |_, state| state.is_cut_off_in_first_term()),
            Property::<Self>::sometimes(FORK, |_, state| {
                state.blocks[usize::from(state.head)].term > 0
                    && state.compatible(state.head) != state.all_blocks()
            }),
            Property::<Self>::sometimes(PRUNED, |_, state| {
                state
                    .processes
                    .iter()
                    .any(|node| !node.disk.includes(node.acked))
            }),
            Property::<Self>::sometimes(REBOOTED, |_, state| {
                let helped =
                    |node: &Process| node.acked.has(state.head) && !node.erased.has(state.head);
                state
                    .processes
                    .iter()
                    .any(|node| !node.erased.is_empty() && helped(node))
            }),
            Property::<Self>::sometimes(READ, |model, state| {
                model.answer(state).is_some_and(|block| block > 0)
            }),
        ]
    }
}

impl Anchor {
    fn sequencer_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.terms.len() < usize::from(self.size.terms) {
            let bases = state
                .anchored
                .filter(|base| base == state.head || !self.rules.on(Rule::GrantWithHead));
            for base in bases.iter() {
                let caught_up =
                    Set::positions(&state.processes, |node| node.current && node.disk.has(base));
                actions.extend(
                    caught_up
                        .iter()
                        .map(|sequencer| Action::Grant { sequencer, base }),
                );
            }
        }
        for (term, Term { tip, .. }) in (0..).zip(&state.terms) {
            if state.blocks.len() <= usize::from(self.size.blocks) {
                actions.push(Action::Sequence { term });
            }
            if !self.rules.on(Rule::NoMemorySnapshots) {
                actions.extend(
                    state
                        .chain(*tip)
                        .iter()
                        .map(|tip| Action::RewindSequencer { term, tip }),
                );
            }
        }
        let acceptable = state
            .all_blocks()
            .without(0)
            .filter(|block| self.may_anchor(state, block));
        actions.extend(acceptable.iter().map(|block| Action::Anchor { block }));
        let continues = |block| match self.rules.on(Rule::CarryNextBlock) {
            true => state.chain(block).without(block) == state.chain(state.head),
            false => state.height(block) > state.height(state.head),
        };
        let carriable = state
            .all_blocks()
            .filter(|block| self.size.carries && state.is_in_office(block) && continues(block));
        actions.extend(carriable.iter().map(|block| Action::Carry { block }));
    }

    fn may_anchor(&self, state: &State, block: u8) -> bool {
        let counts = |node: &Process| node.current || !self.rules.on(Rule::CurrentIncarnation);
        (state.is_in_office(block) || !self.rules.on(Rule::CurrentSequencer))
            && (state.height(block) > state.height(state.stored)
                || !self.rules.on(Rule::RaiseHeight))
            && self.is_majority(state, |node| counts(node) && node.acked.has(block))
    }

    fn is_majority(&self, state: &State, test: impl Fn(&Process) -> bool) -> bool {
        let slots: Set = state
            .processes
            .iter()
            .filter(|node| test(node))
            .map(|node| node.slot)
            .collect();
        slots.is_majority_of(Set::below(self.size.nodes))
    }

    /// The blocks whose results a node would release on hearing of the head.
    fn releasable(&self, state: &State) -> Set {
        if self.rules.on(Rule::ReleaseByHash) {
            state.chain(state.head)
        } else {
            state
                .all_blocks()
                .filter(|block| state.height(block) <= state.height(state.head))
        }
    }

    /// The block from whose state the reader would answer now, if it may answer.
    fn answer(&self, state: &State) -> Option<u8> {
        let Reader {
            applied,
            confirmed,
            arrived_at,
        } = state.reader;
        let caught_up = state.chain(applied).has(confirmed?) || !self.rules.on(Rule::WaitForHead);
        (arrived_at.is_some() && caught_up).then_some(applied)
    }
}

impl State {
    fn all_blocks(&self) -> Set {
        Set::below(self.blocks.len() as u8)
    }

    fn chain(&self, block: u8) -> Set {
        self.blocks[usize::from(block)].chain
    }

    fn term(&self, block: u8) -> u8 {
        self.blocks[usize::from(block)].term
    }

    /// Whether the block's maker is the current sequencer.
    fn is_in_office(&self, block: u8) -> bool {
        let term = usize::from(self.term(block));
        term + 1 == self.terms.len()
            && self.processes[usize::from(self.terms[term].sequencer)].current
    }

    fn height(&self, block: u8) -> u8 {
        self.chain(block).len() - 1
    }

    /// The ancestors and descendants of `block`: those that it does not exclude.
    fn compatible(&self, block: u8) -> Set {
        self.chain(block)
            .union(Set::positions(&self.blocks, |other| other.chain.has(block)))
    }
}
