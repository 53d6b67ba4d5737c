//! The steps that admins, nodes and hosts can take.

use std::sync::Arc;

use stateright::{Model, Property};

use super::{
    judge::{Judge, Occasion, Wish},
    registry::{Order, Registry, Rule, Snapshot},
};
use crate::{Rules, set::Set};

pub const KEPT: &str = "no roll call ends without a silent member that has a write";
pub const SPARED: &str = "a restart goes on beside a dead member, after a change";
pub const BRIDGED: &str = "a gap goes on without a region, where a restart would not";
pub const RECOVERED: &str = "a recovery goes on without a former member";

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Joins,
    Removals,
    /// Those of whole regions only, which keeps five nodes quick.
    RegionRemovals,
    Cancels,
    Minimums,
    Revocations,
    Excuses,
    Witnesses,
    /// Entries that a leader logs, and its successor drops.
    Uncommitted,
    Rivals,
    Recoveries,
    /// Starts from disks on which the secret is only claimed.
    Geneses,
}

#[derive(Clone, Copy)]
pub struct Size {
    /// A letter for each node.
    pub regions: &'static str,
    pub founders: u8,
    pub minimum: u8,
    pub kinds: &'static [Kind],
    pub steps: Steps,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct Steps {
    pub orders: u8,
    pub blocks: u8,
    pub starts: u8,
}

#[derive(Clone)]
pub struct Whom {
    size: Size,
    rules: Rules<Rule>,
    judge: Arc<Judge>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Probation {
    is_vouched: bool,
    is_rival: bool,
    has_orders: bool,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    /// Sorted.
    snapshots: Vec<Snapshot>,
    present: Snapshot,
    probation: Option<Probation>,
    left: Steps,
    is_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Start {
    Cold,
    /// `recover --dead`
    Rival,
    Gap,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Commit(Order),
    OnlyLog(Order),
    /// The first processes of the `twins` know nothing of it.
    Store {
        storers: Set,
        joiner: Option<u8>,
        twins: Set,
    },
    Start(Start, Snapshot),
    Found(Set),
}

impl Model for Whom {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let registry = Registry::first(Set::below(self.size.founders), self.size.minimum);
        let present = Snapshot {
            registry: self.judge.note(registry),
            runs_on: false,
            since: Set::default(),
        };
        vec![State {
            snapshots: vec![present],
            present,
            probation: None,
            left: self.size.steps,
            is_lost: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        // Only a block can be lost.
        if state.left.blocks == 0 || state.is_lost {
            return;
        }
        self.blocks(state, steps);
        if state.left.orders > 0 {
            for order in self.orders(state) {
                steps.push(Step::Commit(order));
                steps.extend(self.has(Kind::Uncommitted).then_some(Step::OnlyLog(order)));
            }
        }
        if state.left.starts > 0 && state.probation.is_none_or(|it| it.has_orders) {
            for &snapshot in &state.snapshots {
                let starts = [
                    Some(Start::Cold),
                    self.has(Kind::Rivals).then_some(Start::Rival),
                    snapshot.runs_on.then_some(Start::Gap),
                ];
                let starts = starts.into_iter().flatten();
                steps.extend(starts.map(|it| Step::Start(it, snapshot)));
            }
            let founders = Set::below(self.size.regions.len() as u8).subsets();
            let founders = founders.filter(|it| 2 * it.len() > self.size.minimum);
            steps.extend(
                founders
                    .filter(|_| self.has(Kind::Geneses))
                    .map(Step::Found),
            );
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Commit(order) => {
                next.present = self.log(&mut next, order);
                (next.probation.iter_mut()).for_each(|it| it.has_orders = true);
            }
            Step::OnlyLog(order) => _ = self.log(&mut next, order),
            Step::Store {
                storers,
                joiner,
                twins,
            } => self.store(&mut next, storers, joiner, twins),
            Step::Start(start, snapshot) => self.start(&mut next, start, snapshot),
            Step::Found(founders) => self.found(&mut next, founders),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(KEPT, |_, state| !state.is_lost),
            Property::<Self>::sometimes(SPARED, |model, state| {
                state.snapshots.len() > 1 && model.judge.spares(state.present, Occasion::ColdStart)
            }),
            Property::<Self>::sometimes(BRIDGED, |model, state| {
                model.has(Kind::Rivals) && model.judge.spares_a_region(state.present)
            }),
            Property::<Self>::sometimes(RECOVERED, |model, state| {
                let spares = |own| model.judge.spares(own, Occasion::Rollback(state.present));
                model.has(Kind::Recoveries) && state.snapshots.iter().copied().any(spares)
            }),
        ]
    }
}

impl Whom {
    pub fn new(size: Size, rules: Rules<Rule>, wish: Option<Wish>) -> Self {
        let judge = Arc::new(Judge::new(size.regions, rules.clone(), wish));
        Self { size, rules, judge }
    }

    fn has(&self, kind: Kind) -> bool {
        self.size.kinds.contains(&kind)
    }

    fn orders(&self, state: &State) -> Vec<Order> {
        let registry = state.present.registry;
        let (mut orders, staying) = (Vec::new(), registry.staying());
        let may_go = |nodes: &Set| {
            self.has(Kind::Removals)
                || (self.has(Kind::RegionRemovals) && self.judge.is_a_region(*nodes))
        };
        for nodes in staying.subsets().filter(|it| *it != staying).filter(may_go) {
            let is_refused =
                registry.leaves_too_few(nodes) && self.rules.on(Rule::KeepTheMinimumsMajority);
            orders.extend((!is_refused).then_some(Order::Remove(nodes)));
            let may_matter = is_refused || self.has(Kind::Cancels);
            orders.extend(may_matter.then_some(Order::RemoveWithLoss(nodes)));
        }
        if self.has(Kind::Cancels) && !registry.leaving.is_empty() {
            orders.push(Order::CancelRemoval);
        }
        if self.has(Kind::Minimums) {
            let others = [1, 3, 4].into_iter().filter(|it| *it != registry.minimum);
            orders.extend(others.map(Order::Minimum));
        }
        if self.has(Kind::Revocations) {
            orders.extend(registry.members.iter().map(Order::RevokeOrRestore));
        }
        orders.extend(self.has(Kind::Excuses).then_some(Order::ExcuseOrCancel));
        if self.has(Kind::Witnesses) && !state.probation.is_some_and(|it| it.is_rival) {
            orders.push(Order::NameOrRemoveWitnesses);
        }
        orders
    }

    /// Only the smallest quorums: any other member may have stored the block too, and is then silent or has not run on.
    fn blocks(&self, state: &State, steps: &mut Vec<Step>) {
        let registry = state.present.registry;
        let is_rival = state.probation.is_some_and(|it| it.is_rival);
        let is_bound = is_rival && self.rules.on(Rule::RivalsNeedTwoRegions);
        let nodes = Set::below(self.size.regions.len() as u8);
        let joiners = nodes.minus(registry.members.union(registry.revoked));
        let joiners = joiners.filter(|_| self.has(Kind::Joins));
        for storers in self.judge.smallest_quorums(registry, is_bound) {
            for joiner in joiners.iter().map(Some).chain([None]) {
                let twins = storers.iter().filter(|_| !self.rules.on(Rule::NoTwins));
                let twins = twins.map(|it| Set::default().with(it));
                steps.extend(twins.chain([Set::default()]).map(|twins| Step::Store {
                    storers,
                    joiner,
                    twins,
                }));
            }
        }
    }

    fn log(&self, state: &mut State, order: Order) -> Snapshot {
        state.left.orders -= 1;
        let registry = (state.present.registry).obey(order, state.left.orders, &self.rules);
        let snapshot = Snapshot {
            registry: self.judge.note(registry),
            ..state.present
        };
        state.keep(snapshot);
        snapshot
    }

    fn store(&self, state: &mut State, storers: Set, joiner: Option<u8>, twins: Set) {
        state.left.blocks -= 1;
        let before = state.present.registry;
        let completes_removal = self.judge.is_quorum(storers, before.staying());
        let mut registry = before.store(completes_removal, joiner);
        let is_in_doubt = state.probation.take().is_some_and(|it| !it.is_vouched);
        if is_in_doubt && self.rules.on(Rule::DoubtEndsThePast) {
            registry.fewest_ever = None;
        }
        let storers = joiner.into_iter().fold(storers, Set::with);
        let keepers = (before.members.union(storers)).minus(before.revoked);
        for snapshot in &mut state.snapshots {
            snapshot.since = snapshot.since.union(storers.minus(twins));
        }
        let shown = Some(&state.snapshots[..]).filter(|_| self.has(Kind::Recoveries));
        let loses = |own: &Snapshot| {
            let rollbacks = shown.into_iter().flatten().copied().map(Occasion::Rollback);
            let starts = [Occasion::ColdStart].into_iter();
            (starts.chain(own.runs_on.then_some(Occasion::Gap)))
                .chain(rollbacks)
                .any(|occasion| self.judge.loses(*own, occasion, before, keepers))
        };
        state.is_lost = state.snapshots.iter().any(loses);
        state.present = Snapshot {
            registry: self.judge.note(registry),
            runs_on: false,
            since: Set::default(),
        };
        state.keep(state.present);
        // Nothing follows the last block, so its states need not differ.
        if state.left.blocks == 0 {
            state.snapshots.clear();
        }
    }

    /// No roll is called, and no block is stored.
    fn found(&self, state: &mut State, founders: Set) {
        let mut registry = Registry::first(founders, self.size.minimum);
        if self.rules.on(Rule::OneSetOfFounders) {
            registry.secret = state.left.starts;
        }
        state.left.starts -= 1;
        state.present = Snapshot {
            registry: self.judge.note(registry),
            runs_on: false,
            since: Set::default(),
        };
        state.probation = None;
        state.keep(state.present);
    }

    fn start(&self, state: &mut State, start: Start, snapshot: Snapshot) {
        state.left.starts -= 1;
        let occasion = match start {
            Start::Cold | Start::Rival => Occasion::ColdStart,
            Start::Gap => Occasion::Gap,
        };
        let is_rival = start == Start::Rival;
        let is_vouched = self.judge.is_vouched(snapshot, occasion)
            && !(is_rival && self.rules.on(Rule::DeadEndsThePast));
        // A group whose start was never borne out calls the whole roll after a gap too.
        if start != Start::Cold && state.probation.is_none() {
            state.keep(Snapshot {
                runs_on: true,
                ..state.present
            });
        }
        for old in std::mem::take(&mut state.snapshots) {
            let has_ended = start == Start::Cold || (start == Start::Gap && old == snapshot);
            state.keep(Snapshot {
                runs_on: old.runs_on && !has_ended,
                ..old
            });
        }
        state.present = Snapshot {
            registry: snapshot.registry.restarted(&self.rules),
            runs_on: false,
            since: snapshot.since,
        };
        state.probation = Some(Probation {
            is_vouched,
            is_rival,
            has_orders: false,
        });
    }
}

impl State {
    /// Of two with the same registry, the one that fewer nodes have outrun does for both.
    fn keep(&mut self, new: Snapshot) {
        let is_like = |it: &Snapshot| (it.registry, it.runs_on) == (new.registry, new.runs_on);
        (self.snapshots).retain(|it| !(is_like(it) && it.since.includes(new.since)));
        if !(self.snapshots.iter()).any(|it| is_like(it) && new.since.includes(it.since)) {
            let place = self.snapshots.partition_point(|it| *it < new);
            self.snapshots.insert(place, new);
        }
    }
}
