//! Plays rounds by the rules, and has each one checked.

use stateright::{Model, Property};

use super::{
    checks::{self, Checked, Consent, Judge},
    rounds::{Choices, Round},
    rules::{Cluster, Rule, Verdict},
    tree::{At, Disk, Kind, NODES, Servers, Tree},
};
use crate::{Rules, set::Set};

pub const BESIDE_A_STRANGER: &str = "the cluster serves beside a stranger";
pub const TWO_FOUNDINGS: &str = "two foundings know nothing of each other";
pub const MERGED: &str = "a recovery keeps a revocation of another history";

/// Most random rounds end in a refusal, and are drawn again.
const DRAWS: usize = 200;

#[derive(Clone)]
pub struct Foundings {
    pub rules: Rules<Rule>,
    /// At most 7, since a round makes two events and a [`Set`] holds 16.
    pub rounds: u8,
    /// So many random runs, in place of all.
    pub samples: Option<u64>,
    /// A missing rule may break another invariant sooner.
    pub only: Option<&'static str>,
}

#[derive(Clone, PartialEq, Hash)]
pub struct State {
    rounds: u8,
    dice: u64,
    tree: Tree,
    /// The views that the registry's disks have had.
    registries: Set,
    /// The disks that each node has had.
    disks: [Vec<Disk>; NODES as usize],
    consents: Vec<Consent>,
    serves_beside_a_stranger: bool,
    broken: Option<&'static str>,
}

impl Foundings {
    /// `None` if the round leaves no trace.
    fn play(&self, state: &State, round: Round) -> Option<State> {
        let Round {
            servers,
            order,
            then,
        } = round;
        let recovery = match order {
            Some(order) => Some(self.cluster(&state.tree, servers).recover(order)?),
            None => None,
        };
        let mut next = state.clone();
        let view = match &recovery {
            Some(recovery) => {
                next.tree.clone_from(&recovery.tree);
                recovery.view
            }
            None => next.tree.add(servers.registry?, Kind::Branch),
        };
        let cluster = self.cluster(&next.tree, servers);
        let mut checked = Ok(());
        if let Some((order, recovery)) = order.zip(recovery) {
            checked = self
                .judge(&cluster, &next.consents)
                .recovery(order, &recovery);
            let absent = Set::below(NODES).minus(recovery.heard);
            (next.consents).extend(order.accepts_loss.then_some(Consent { at: view, absent }));
        }
        next.broken = checked
            .and_then(|()| self.judge(&cluster, &next.consents).service(view))
            .err();
        let serves = cluster.serves(view);
        if !serves && order.is_none() && next.broken.is_none() {
            return None;
        }
        next.serves_beside_a_stranger =
            serves && !cluster.nodes_that(Verdict::Stranger, view).is_empty();
        next.rounds += 1;
        if next.rounds < self.rounds {
            self.store(&mut next, servers, view, serves);
            if let Some(kind) = then.filter(|_| serves) {
                let end = next.tree.add(view, kind);
                self.store(&mut next, servers, end, true);
            }
            next.broken = next
                .broken
                .or(self.every_disk_has_a_way_out(&next, servers).err());
        }
        Some(next)
    }

    /// The servers save a view. A node stores its data under the view's keys at once, and catches up only if the cluster serves.
    fn store(&self, state: &mut State, servers: Servers, at: At, serves: bool) {
        state.registries = state.registries.with(at);
        let followers = self.cluster(&state.tree, servers).followers(at);
        if serves {
            state.tree[at].members = state.tree[at].members.union(followers);
        }
        let (cluster, view) = (self.cluster(&state.tree, servers), state.tree[at]);
        for node in followers.iter() {
            let gets_keys = |it: &Disk| {
                cluster.verdict(node, *it, at) == Verdict::Follows
                    && view.keys.includes(it.keys)
                    && view.keys != it.keys
            };
            let rekeyed = servers.disk(node).filter(gets_keys).map(|old| Disk {
                view: if self.rules.on(Rule::NoteKeysFirst) {
                    at
                } else {
                    old.view
                },
                keys: view.keys,
                ..old
            });
            for disk in rekeyed
                .into_iter()
                .chain(serves.then(|| state.tree.whole_disk(at)))
            {
                let had = &mut state.disks[usize::from(node)];
                if !had.contains(&disk) {
                    had.push(disk);
                }
            }
        }
    }

    fn every_disk_has_a_way_out(&self, state: &State, servers: Servers) -> Checked {
        let cluster = self.cluster(&state.tree, servers);
        let judge = self.judge(&cluster, &state.consents);
        (0..)
            .zip(&state.disks)
            .try_for_each(|(node, had)| had.iter().try_for_each(|disk| judge.way_out(node, *disk)))
    }

    fn cluster<'a>(&'a self, tree: &'a Tree, servers: Servers) -> Cluster<'a> {
        Cluster {
            rules: &self.rules,
            tree,
            servers,
        }
    }

    fn judge<'a>(&self, cluster: &'a Cluster, consents: &'a [Consent]) -> Judge<'a> {
        Judge {
            cluster,
            consents,
            only: self.only,
        }
    }
}

impl Model for Foundings {
    type State = State;
    /// With what the dice show afterwards.
    type Action = (Round, u64);

    fn init_states(&self) -> Vec<State> {
        let tree = Tree::default();
        let state = |dice| State {
            rounds: 0,
            dice,
            tree: tree.clone(),
            registries: tree.events(),
            disks: std::array::from_fn(|_| vec![tree.whole_disk(0)]),
            consents: Vec::new(),
            serves_beside_a_stranger: false,
            broken: None,
        };
        (0..self.samples.unwrap_or(1)).map(state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        if state.rounds == self.rounds {
            return;
        }
        let is_last = state.rounds + 1 == self.rounds;
        let choices = Choices::new(&state.tree, state.registries, &state.disks, is_last);
        if self.samples.is_none() {
            return actions.extend(choices.all().map(|round| (round, 0)));
        }
        let mut dice = state.dice;
        let mut drawn = std::iter::repeat_with(|| (choices.draw(&mut dice), dice)).take(DRAWS);
        actions.extend(drawn.find(|(round, _)| self.play(state, *round).is_some()));
    }

    fn next_state(&self, state: &State, (round, dice): Self::Action) -> Option<State> {
        self.play(state, round).map(|next| State { dice, ..next })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        // A property's condition is a plain function, which can't capture the invariant's name.
        macro_rules! always {
            ($($invariant:ident),*) => {
                vec![$(Property::always(checks::$invariant, |_, state: &State| state.broken != Some(checks::$invariant))),*]
            };
        }
        let mut all = always![
            NO_STALE_SERVICE,
            NO_STRANGER_STOPS,
            SET_ASIDE_AGREED,
            OWN_ADMINS,
            NO_FORMER_ADMINS,
            NO_GIVEN_UP_ADMINS,
            PLAIN_KEEPS_ALL,
            NO_CHOICE,
            NO_RETURN,
            SETTLES,
            REVOCATIONS_STAY,
            NO_REVOKED_SOURCE,
            SEALED,
            WAY_OUT,
            NOTHING_FORGOTTEN,
            STRANGERS_ARE_HEEDED
        ];
        all.extend([
            Property::sometimes(BESIDE_A_STRANGER, |_, state: &State| {
                state.serves_beside_a_stranger
            }),
            Property::sometimes(TWO_FOUNDINGS, |_, state: &State| {
                (state.consents.array_windows())
                    .any(|[one, next]| !state.tree[next.at].past.has(one.at))
            }),
            Property::sometimes(MERGED, |_, State { tree, .. }: &State| {
                (tree.events().iter()).any(|it| !tree[it].past.includes(tree[it].revocations))
            }),
        ]);
        all
    }
}
