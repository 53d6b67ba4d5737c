//! Rotating the master secret, through changes of sequencer, revocations, rollbacks and recoveries.
//!
//! The log is one step here: a seed that is minted is anchored, and later stored by a majority. `anchor` checks that part.
//! A seed is a number, given out in order.

use stateright::{Model, Property};

use crate::{Case, Rules};

const SAME_KEY: &str = "a generation's number stands for one seed";
const KEPT: &str = "a seed that has given keys is in the log, unless the admins agreed to a loss";
const SECRET: &str = "no node that was revoked before the order knows the anchored seed";
const TWO: &str = "two generations give keys";
const FORGOTTEN: &str = "a generation that the view has lost gives keys";

const NODES: usize = 3;
const PER_ERA: u8 = 10;
const MAX_ORDERS: u8 = 2;
const MAX_SEEDS: u8 = 3;
/// It is broken, and may be revoked.
const BROKEN: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    MintOnce,
    NumbersOfThisEra,
    ReportOnlyStored,
    ServeOnlyAnchored,
    NameHasTheOrder,
}

#[derive(Clone)]
pub struct Rotation {
    rules: Rules<Rule>,
    /// A missing rule may break another invariant sooner.
    only: Option<&'static str>,
}

pub fn cases() -> Vec<Case> {
    let needs = |rule, invariant| {
        let only = Some(invariant);
        Case::needs("rotation", rule, invariant, |rules| Rotation {
            rules,
            only,
        })
    };
    let (rules, only) = (Rules::all(), None);
    vec![
        Case::safe(
            "rotation/three-nodes",
            Rotation { rules, only },
            &[TWO, FORGOTTEN],
        ),
        needs(Rule::MintOnce, KEPT),
        needs(Rule::NumbersOfThisEra, SAME_KEY),
        needs(Rule::ReportOnlyStored, KEPT),
        needs(Rule::ServeOnlyAnchored, SAME_KEY),
        needs(Rule::NameHasTheOrder, SECRET),
    ]
}

/// A seed's record.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Record {
    number: u8,
    /// 0 if it was made before any order of this number.
    order: u8,
    seed: u8,
}

#[derive(Clone, Default, PartialEq, Hash)]
struct View {
    /// The number, and the order.
    ordered: Option<(u8, u8)>,
    anchored: Vec<(u8, u8)>,
}

#[derive(Clone, Default, PartialEq, Hash)]
pub struct State {
    era: u8,
    view: View,
    /// What a recovery could go back to.
    earlier_views: Vec<View>,
    log: Vec<Record>,
    /// How much of the log a majority has stored.
    stored: usize,
    /// What each node has read, and not yet lost in a crash.
    held: [Vec<Record>; NODES],
    orders: u8,
    seeds: u8,
    /// The seeds that the broken node knows, and the orders that came after its revocation.
    leaked: Vec<u8>,
    revoked_after: Option<u8>,
    has_rolled_back: bool,
    has_agreed_to_loss: bool,
    served: Vec<(u8, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Order,
    Mint,
    /// The broken node, as sequencer, stores a seed for the next number.
    MintEarly,
    Store,
    Read(usize),
    Crash(usize),
    Anchor(Record),
    Serve(Record),
    Revoke,
    /// The registry goes back by the blocks that no majority has, and the nodes go on.
    RollBack,
    Recover {
        view: usize,
        loses_writes: bool,
    },
}

impl Rotation {
    fn pending(&self, state: &State) -> Option<(u8, u8)> {
        let is_current =
            |it: &(u8, u8)| it.0 / PER_ERA == state.era || !self.rules.on(Rule::NumbersOfThisEra);
        let is_open = |it: &(u8, u8)| state.view.anchored.iter().all(|done| done.0 != it.0);
        state.view.ordered.filter(is_current).filter(is_open)
    }

    fn next_number(&self, state: &State) -> u8 {
        let floor = state.era * PER_ERA * u8::from(self.rules.on(Rule::NumbersOfThisEra));
        state.view.ordered.map_or(0, |it| it.0).max(floor) + 1
    }

    fn is_for(&self, record: &Record, (number, order): (u8, u8)) -> bool {
        record.number == number && (record.order == order || !self.rules.on(Rule::NameHasTheOrder))
    }

    fn may_serve(&self, state: &State, record: &Record) -> bool {
        match state.view.anchored.iter().find(|it| it.0 == record.number) {
            _ if !self.rules.on(Rule::ServeOnlyAnchored) => true,
            Some(&(_, seed)) => seed == record.seed,
            None => {
                record.number / PER_ERA < state.era
                    && state.log.contains(record)
                    && record.order > 0
            }
        }
    }

    fn mint(state: &mut State, number: u8, order: u8) {
        let seed = state.seeds;
        state.seeds += 1;
        if let Some(at) = state
            .log
            .iter()
            .position(|it| (it.number, it.order) == (number, order))
        {
            state.log.remove(at);
            state.stored -= usize::from(at < state.stored);
        }
        state.log.push(Record {
            number,
            order,
            seed,
        });
        state
            .leaked
            .extend(state.revoked_after.is_none().then_some(seed));
    }
}

impl Model for Rotation {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let pending = self.pending(state);
        actions.extend((state.orders < MAX_ORDERS).then_some(Action::Order));
        if state.seeds < MAX_SEEDS {
            let is_minted = |it| state.log.iter().any(|record| self.is_for(record, it));
            let is_due = pending.is_some_and(|it| !is_minted(it) || !self.rules.on(Rule::MintOnce));
            actions.extend(is_due.then_some(Action::Mint));
            actions.extend(
                (state.revoked_after.is_none() && state.seeds == 0).then_some(Action::MintEarly),
            );
        }
        actions.extend((state.stored < state.log.len()).then_some(Action::Store));
        actions.extend(state.revoked_after.is_none().then_some(Action::Revoke));
        for node in (0..NODES).filter(|&it| it != BROKEN || state.revoked_after.is_none()) {
            actions.extend([Action::Read(node), Action::Crash(node)]);
            let servable = state.held[node]
                .iter()
                .filter(|it| self.may_serve(state, it));
            actions.extend(servable.copied().map(Action::Serve));
        }
        for record in state
            .held
            .iter()
            .flatten()
            .filter(|it| pending.is_some_and(|of| self.is_for(it, of)))
        {
            let is_stored = state.log[..state.stored].contains(record)
                || !self.rules.on(Rule::ReportOnlyStored);
            let holders = state
                .held
                .iter()
                .filter(|held| held.contains(record))
                .count();
            // A report may be from before the record was replaced.
            let was_stored =
                !self.rules.on(Rule::MintOnce) && !state.has_rolled_back && state.era == 0;
            actions.extend(
                ((is_stored || was_stored) && 2 * holders > NODES)
                    .then_some(Action::Anchor(*record)),
            );
        }
        actions.extend((!state.has_rolled_back).then_some(Action::RollBack));
        for view in (0..=state.earlier_views.len()).filter(|_| state.era == 0) {
            actions
                .extend([false, true].map(|loses_writes| Action::Recover { view, loses_writes }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Order => {
                next.orders += 1;
                next.earlier_views.push(state.view.clone());
                next.view.ordered = Some((self.next_number(state), next.orders));
            }
            Action::Mint => self
                .pending(state)
                .map(|(number, order)| Self::mint(&mut next, number, order))?,
            Action::MintEarly => Self::mint(&mut next, self.next_number(state), 0),
            Action::Store => next.stored += 1,
            Action::Read(node) => next.held[node].clone_from(&state.log),
            Action::Crash(node) => next.held[node].clear(),
            Action::Anchor(record) => {
                next.earlier_views.push(state.view.clone());
                next.view.anchored.push((record.number, record.seed));
            }
            Action::Serve(Record { number, seed, .. }) => {
                next.served.push((number, seed));
                next.served.sort_unstable();
                next.served.dedup();
            }
            Action::Revoke => {
                next.revoked_after = Some(state.orders);
                next.held[BROKEN].clear();
            }
            Action::RollBack => {
                next.has_rolled_back = true;
                next.log.truncate(state.stored);
            }
            Action::Recover { view, loses_writes } => {
                next.view = state.earlier_views.get(view).unwrap_or(&state.view).clone();
                next.log
                    .truncate(if loses_writes { 0 } else { state.stored });
                (next.era, next.stored, next.has_agreed_to_loss) =
                    (1, next.log.len(), loses_writes);
            }
        }
        if next.era > 0 {
            next.earlier_views.clear();
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut all = vec![
            Property::always(SAME_KEY, |_, state: &State| {
                state.served.array_windows().all(|[a, b]| a.0 != b.0)
            }),
            Property::always(KEPT, |_, state: &State| {
                let is_kept = |it: &(u8, u8)| state.log.iter().any(|record| record.seed == it.1);
                state.has_agreed_to_loss || state.served.iter().all(is_kept)
            }),
            Property::always(SECRET, |_, state: &State| {
                let is_after =
                    |it: &(u8, u8)| state.revoked_after.is_some_and(|orders| it.1 > orders);
                let number = state.view.ordered.filter(is_after).map(|it| it.0);
                (state.view.anchored.iter())
                    .all(|it| Some(it.0) != number || !state.leaked.contains(&it.1))
            }),
            Property::sometimes(TWO, |_, state: &State| state.served.len() == 2),
            Property::sometimes(FORGOTTEN, |_, state: &State| {
                !state.served.is_empty() && state.view.anchored.is_empty()
            }),
        ];
        all.retain(|it| self.only.is_none_or(|only| only == it.name));
        all
    }
}
