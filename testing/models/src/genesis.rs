//! Choosing the master secret among rival claims, and letting later nodes in.
//!
//! A secret is a number and stands for its own hash. Claims, views and holding reports may arrive late or twice.
//! The registry may give up on a claim at any time before the anchor, since it can't tell dead holders from slow ones.

pub mod founders;
pub mod restore;

use stateright::{Model, Property};

use crate::set::Set;
use crate::{Case, Rules};

const ONE_SECRET: &str = "only one secret is ever served";
const HELD: &str = "every first member holds the anchored secret";
const WIPED: &str = "a node that knows the winner keeps no other secret";
const WINDOW: &str = "joiners beyond the first never cost the majority";
const REPLACED: &str = "a second claim is anchored and served";
const LATE_JOINER: &str = "a node that joined after the anchor serves";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    ServeOnlyAnchored,
    /// An anchored claim is never replaced.
    AnchorIsFinal,
    ReportNamesClaim,
    /// A reboot voids the slot's holding report.
    ReportNamesIncarnation,
    /// A node gives up a secret only for a newer claim, not for a late view of an older one.
    OnlyNewerClaims,
    /// A joiner checks the registry's hash before it keeps a secret.
    CheckHash,
    LosersWipe,
    Window,
    /// Joiners that cost the majority go back to waiting. The window alone holds only at admission.
    EvictJoiners,
}

#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub nodes: u8,
    /// These are registered at the start; the others wait.
    pub min_nodes: u8,
    pub secrets: u8,
    pub claims: u8,
    pub reboots: u8,
}

#[derive(Clone)]
pub struct Genesis {
    pub size: Size,
    pub rules: Rules<Rule>,
}

pub fn cases() -> Vec<Case> {
    let rivals = Size {
        nodes: 3,
        min_nodes: 2,
        secrets: 2,
        claims: 2,
        reboots: 1,
    };
    let crowd = Size {
        nodes: 5,
        min_nodes: 2,
        secrets: 1,
        claims: 1,
        reboots: 1,
    };
    let safe = |name, size, reaches| {
        Case::safe(
            name,
            Genesis {
                size,
                rules: Rules::all(),
            },
            reaches,
        )
    };
    let needs = |rule, invariant, size| {
        Case::needs("genesis", rule, invariant, |rules| Genesis { size, rules })
    };
    vec![
        safe("genesis/rivals", rivals, &[REPLACED, LATE_JOINER]),
        safe("genesis/crowd", crowd, &[LATE_JOINER]),
        safe(
            "genesis/four-nodes",
            Size {
                nodes: 4,
                min_nodes: 3,
                claims: 3,
                ..rivals
            },
            &[REPLACED],
        )
        .large(),
        needs(Rule::ServeOnlyAnchored, ONE_SECRET, rivals),
        needs(Rule::AnchorIsFinal, HELD, rivals),
        needs(Rule::ReportNamesClaim, HELD, rivals),
        needs(Rule::ReportNamesIncarnation, HELD, rivals),
        needs(Rule::OnlyNewerClaims, HELD, rivals),
        needs(Rule::CheckHash, WIPED, rivals),
        needs(Rule::LosersWipe, WIPED, rivals),
        needs(Rule::Window, WINDOW, crowd),
        needs(Rule::EvictJoiners, WINDOW, crowd),
    ]
}

#[derive(Clone, Default, PartialEq, Hash)]
pub struct State {
    nodes: Vec<Node>,
    registered: Set,
    /// Empty until the anchor.
    members: Set,
    minted: u8,
    /// The secret of each claim that won, oldest first.
    claims: Vec<u8>,
    /// Whether the registry has given up on the newest claim.
    given_up: bool,
    reboots: u8,
    /// Members whose host erased the secret after the anchor, for which the protocol is not to blame.
    erased: Set,
    served: Set,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Node {
    /// A secret that this process minted, in memory only.
    candidate: Option<u8>,
    sealed: Option<u8>,
    known_claim: Option<u8>,
    /// The claims for which this node's holding reports are on their way.
    reported: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Register { node: u8 },
    Mint { node: u8 },
    ClaimWins { secret: u8 },
    GiveUpOnClaim,
    Learn { node: u8, claim: u8 },
    Exchange { node: u8, secret: u8 },
    Anchor { holders: Set },
    Serve { secret: u8 },
    Reboot { node: u8, rolled_back: bool },
}

impl Model for Genesis {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let nodes = vec![Node::default(); self.size.nodes.into()];
        vec![State {
            nodes,
            registered: Set::below(self.size.min_nodes),
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let anchored = !state.members.is_empty();
        if !anchored || self.window_is_open(state) {
            let waiting = Set::below(self.size.nodes).minus(state.registered);
            actions.extend(waiting.iter().map(|node| Action::Register { node }));
        }
        if state.claims.len() < self.size.claims.into()
            && !(anchored && self.rules.on(Rule::AnchorIsFinal))
        {
            if state.claims.is_empty() || state.given_up {
                actions.extend((0..state.minted).map(|secret| Action::ClaimWins { secret }));
            } else {
                actions.push(Action::GiveUpOnClaim);
            }
        }
        if let (false, Some(claim)) = (anchored || state.given_up, state.claim()) {
            let reporting = Set::positions(&state.nodes, |node| {
                node.reported.has(claim)
                    || !(node.reported.is_empty() || self.rules.on(Rule::ReportNamesClaim))
            });
            let majorities = reporting
                .subsets()
                .filter(|holders| holders.is_majority_of(state.registered));
            actions.extend(majorities.map(|holders| Action::Anchor { holders }));
        }
        for node in state.registered.iter() {
            self.node_actions(state, node, actions);
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Register { node } => {
                state.registered = state.registered.with(node);
                self.learn_current_view(&mut state, node);
            }
            Action::Mint { node } => {
                state.nodes[usize::from(node)].candidate = Some(state.minted);
                state.minted += 1;
            }
            Action::ClaimWins { secret } => {
                state.claims.push(secret);
                state.given_up = false;
            }
            Action::GiveUpOnClaim => state.given_up = true,
            Action::Learn { node, claim } => self.learn(&mut state, node, claim),
            Action::Exchange { node, secret } => state.nodes[usize::from(node)].seal(secret),
            Action::Anchor { holders } => (state.members, state.registered) = (holders, holders),
            Action::Serve { secret } => state.served = state.served.with(secret),
            Action::Reboot { node, rolled_back } => {
                let old = before.nodes[usize::from(node)];
                state.reboots += 1;
                state.nodes[usize::from(node)] = Node {
                    sealed: old.sealed.filter(|_| !rolled_back),
                    reported: old
                        .reported
                        .filter(|_| !self.rules.on(Rule::ReportNamesIncarnation)),
                    ..Node::default()
                };
                if rolled_back && state.members.has(node) {
                    state.erased = state.erased.with(node);
                }
                if self.rules.on(Rule::EvictJoiners) && state.joiners_cost_majority() {
                    state.registered = state.ready();
                }
                self.learn_current_view(&mut state, node);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_SECRET, |_, state| state.served.len() <= 1),
            Property::<Self>::always(HELD, |_, state| {
                state.holders().union(state.erased).includes(state.members)
            }),
            Property::<Self>::always(WIPED, |_, state| {
                let mut informed = state
                    .nodes
                    .iter()
                    .filter(|node| node.known_claim == state.claim());
                let is_winner = |secret| state.claims.last() == Some(&secret);
                state.members.is_empty()
                    || state.given_up
                    || informed
                        .all(|node| node.sealed.into_iter().chain(node.candidate).all(is_winner))
            }),
            Property::<Self>::always(WINDOW, |_, state| !state.joiners_cost_majority()),
            Property::<Self>::sometimes(REPLACED, |_, state| {
                !state.served.is_empty() && state.claims.first() != state.claims.last()
            }),
            Property::<Self>::sometimes(LATE_JOINER, |model, state| {
                state
                    .registered
                    .minus(state.members)
                    .iter()
                    .any(|node| model.serves(state, node).is_some())
            }),
        ]
    }
}

impl Genesis {
    fn node_actions(&self, state: &State, node: u8, actions: &mut Vec<Action>) {
        let Node {
            candidate,
            sealed,
            known_claim,
            ..
        } = state.nodes[usize::from(node)];
        let may_think_unclaimed =
            state.claims.is_empty() || state.given_up || known_claim < state.claim();
        if state.minted < self.size.secrets && candidate.is_none() && may_think_unclaimed {
            actions.push(Action::Mint { node });
        }
        let news = Set::below(state.claims.len() as u8)
            .filter(|claim| Some(claim) > known_claim || !self.rules.on(Rule::OnlyNewerClaims));
        actions.extend(news.iter().map(|claim| Action::Learn { node, claim }));
        if let (None, Some(claim)) = (sealed, known_claim) {
            let offered: Set = state
                .nodes
                .iter()
                .filter_map(|holder| holder.sealed)
                .collect();
            let wanted = offered.filter(|secret| {
                secret == state.claims[usize::from(claim)] || !self.rules.on(Rule::CheckHash)
            });
            actions.extend(
                wanted
                    .iter()
                    .map(|secret| Action::Exchange { node, secret }),
            );
        }
        actions.extend(
            self.serves(state, node)
                .map(|secret| Action::Serve { secret }),
        );
        if state.reboots < self.size.reboots {
            actions.extend([false, true].map(|rolled_back| Action::Reboot { node, rolled_back }));
        }
    }

    /// Registering an incarnation returns the current view.
    fn learn_current_view(&self, state: &mut State, node: u8) {
        if let Some(claim) = state.claim() {
            self.learn(state, node, claim);
        }
    }

    fn learn(&self, state: &mut State, node: u8, claim: u8) {
        let winner = state.claims[usize::from(claim)];
        let node = &mut state.nodes[usize::from(node)];
        node.known_claim = Some(claim);
        let has_winner = [node.sealed, node.candidate].contains(&Some(winner));
        node.sealed = None;
        if self.rules.on(Rule::LosersWipe) {
            node.candidate = None;
        }
        if has_winner {
            node.seal(winner);
        }
    }

    fn serves(&self, state: &State, node: u8) -> Option<u8> {
        let node = state.nodes[usize::from(node)];
        let knows_anchor = !state.members.is_empty() && node.known_claim == state.claim();
        node.sealed
            .filter(|_| knows_anchor || !self.rules.on(Rule::ServeOnlyAnchored))
    }

    fn window_is_open(&self, state: &State) -> bool {
        let ready = state.ready().len();
        ready == state.registered.len()
            || 2 * ready > state.registered.len() + 1
            || !self.rules.on(Rule::Window)
    }
}

impl State {
    fn claim(&self) -> Option<u8> {
        (self.claims.len() as u8).checked_sub(1)
    }

    fn holders(&self) -> Set {
        Set::positions(&self.nodes, |node| {
            node.sealed.is_some() && node.sealed == self.claims.last().copied()
        })
    }

    fn joiners_cost_majority(&self) -> bool {
        let ready = self.ready();
        !self.members.is_empty()
            && self.registered.minus(ready).len() > 1
            && !ready.is_majority_of(self.registered)
    }

    /// The registered slots that can store blocks, as far as the registry knows.
    fn ready(&self) -> Set {
        self.members
            .union(self.holders())
            .intersection(self.registered)
    }
}

impl Node {
    fn seal(&mut self, secret: u8) {
        self.sealed = Some(secret);
        self.reported = self.reported.union(self.known_claim.into_iter().collect());
    }
}
