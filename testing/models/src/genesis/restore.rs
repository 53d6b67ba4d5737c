//! Restoring the registry, and perhaps every folder, from the copy that `init` left.
//!
//! A genesis is one step here. A secret is a number, and the first is 0. A restore of every folder can't be told from
//! a first start, so a second genesis is reachable; what must hold is that it does no harm.

use stateright::{Model, Property};

use crate::{Case, Rules};

const SAME_KEYS: &str = "a client gets keys from one secret only";
const ONCE: &str = "there is no second genesis while the registry's folder remembers the first";
const FIRST_KEPT: &str = "no node gives up the first secret's view";
const NEVER_SECOND: &str = "a recovery that hears of the first secret keeps no other";
const SECOND: &str = "a second secret is made";
const RECOVERED: &str = "the client is served again after a restore";

const NODES: usize = 2;
const MAX_SECRETS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    FolderRemembers,
    CertificateNamesSecret,
    NodeKeepsItsView,
    RecoverNeverChooses,
}

#[derive(Clone)]
pub struct Restore {
    rules: Rules<Rule>,
}

pub fn cases() -> Vec<Case> {
    let needs =
        |rule, invariant| Case::needs("restore", rule, invariant, |rules| Restore { rules });
    let rules = Rules::all();
    vec![
        Case::safe("restore/two-nodes", Restore { rules }, &[SECOND, RECOVERED]),
        needs(Rule::FolderRemembers, ONCE),
        needs(Rule::CertificateNamesSecret, SAME_KEYS),
        needs(Rule::NodeKeepsItsView, FIRST_KEPT),
        needs(Rule::RecoverNeverChooses, NEVER_SECOND),
    ]
}

#[derive(Clone, Default, PartialEq, Hash)]
pub struct State {
    minted: u8,
    /// The secret that the registry's log anchors, and the one that its folder remembers.
    log: Option<u8>,
    folder: Option<u8>,
    /// The secret of each node's kept view.
    nodes: [Option<u8>; NODES],
    certificate: Option<u8>,
    was_restored: bool,
    has_forgotten: bool,
    is_served_again: bool,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Genesis {
        node: usize,
    },
    Follow {
        node: usize,
    },
    Issue,
    Derive {
        node: usize,
    },
    Wipe {
        node: usize,
    },
    Restore {
        with_folder: bool,
    },
    /// The view of `node` ranks highest. `alone`, if the other node is silent.
    Recover {
        node: usize,
        alone: bool,
    },
}

impl Model for Restore {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Issue);
        actions.extend([false, true].map(|with_folder| Action::Restore { with_folder }));
        for node in 0..NODES {
            actions.extend([
                Action::Genesis { node },
                Action::Follow { node },
                Action::Derive { node },
                Action::Wipe { node },
            ]);
            actions.extend([false, true].map(|alone| Action::Recover { node, alone }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, on) = (before.clone(), |rule| self.rules.on(rule));
        let mut require = |holds: bool, invariant| {
            state.broken = state.broken.or((!holds).then_some(invariant));
        };
        match action {
            Action::Genesis { node } => {
                let is_barred = on(Rule::FolderRemembers) && before.folder.is_some();
                let is_open = before.log.or(before.nodes[node]).is_none() && !is_barred;
                (is_open && before.minted < MAX_SECRETS).then_some(())?;
                require(before.minted == 0 || before.has_forgotten, ONCE);
                (state.log, state.nodes[node]) = (Some(before.minted), Some(before.minted));
                state.minted += 1;
            }
            Action::Follow { node } => {
                let (held, said) = (before.nodes[node], before.log?);
                (held.is_none() || !on(Rule::NodeKeepsItsView)).then_some(())?;
                require(held != Some(0) || said == 0, FIRST_KEPT);
                state.nodes[node] = Some(said);
            }
            Action::Issue => state.certificate = before.certificate.or(before.log),
            Action::Derive { node } => {
                let (named, held) = (before.certificate?, before.nodes[node]?);
                let is_let_in = named == held || !on(Rule::CertificateNamesSecret);
                (before.log == Some(held) && is_let_in).then_some(())?;
                require(named == held, SAME_KEYS);
                state.is_served_again |= before.was_restored && held == 0;
            }
            Action::Wipe { node } => state.nodes[node] = None,
            Action::Restore { with_folder } => {
                (state.log, state.was_restored) = (None, before.minted > 0);
                if with_folder {
                    (state.folder, state.has_forgotten) = (None, before.minted > 0);
                }
            }
            Action::Recover { node, alone } => {
                let chosen = before.nodes[node]?;
                let other = before.nodes[1 - node].filter(|_| !alone);
                let heard = [other, before.log, before.folder];
                let agrees = heard.iter().flatten().all(|&secret| secret == chosen);
                (agrees || !on(Rule::RecoverNeverChooses)).then_some(())?;
                require(chosen == 0 || !heard.contains(&Some(0)), NEVER_SECOND);
                state.log = Some(chosen);
            }
        }
        state.folder = state.folder.or(state.log);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAME_KEYS, |_, state| state.broken != Some(SAME_KEYS)),
            Property::<Self>::always(ONCE, |_, state| state.broken != Some(ONCE)),
            Property::<Self>::always(FIRST_KEPT, |_, state| state.broken != Some(FIRST_KEPT)),
            Property::<Self>::always(NEVER_SECOND, |_, state| state.broken != Some(NEVER_SECOND)),
            Property::<Self>::sometimes(SECOND, |_, state| state.minted > 1),
            Property::<Self>::sometimes(RECOVERED, |_, state| state.is_served_again),
        ]
    }
}
