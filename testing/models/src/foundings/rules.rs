//! What the servers decide. They see only the disks of one round, and never real time.

use super::tree::{At, Disk, Founding, Kind, NODES, Node, Servers, Tree};
use crate::{Rules, set::Set};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    OnlyLossesFound,
    FoundingsAreOrdered,
    UnheardNodesAreStrangers,
    HeardNodesAreListed,
    OnlyLaterFoundingsGiveUp,
    StrangersKeepTheirDisks,
    FollowOnlyOwnAdmins,
    StrangersHaveNoSay,
    HighestFoundingJudges,
    ConflictsWait,
    RegistryCounts,
    AdminSetNamesFounding,
    HeirsMaySign,
    HeirsTakeOffice,
    EveryStatesAdminsSign,
    KeepEveryRevocation,
    StrangersRevokeNothing,
    HeirsOutweighRevocations,
    RevokedHaveNoSay,
    RevokedMakeNoStrangers,
    RevokedNodesNameAdmins,
    NoteKeysFirst,
    GuardsNeedTheirAdmins,
}
use Rule::*;

/// `kedge recover`
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Order {
    /// The `admin set`s that lead to its signers.
    pub line: Set,
    pub accepts_loss: bool,
    pub keep: Option<u8>,
}

/// What a node does about a registry's view.
#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    Follows,
    SetsAside,
    Stranger,
    Objects,
}

pub struct Cluster<'a> {
    pub rules: &'a Rules<Rule>,
    pub tree: &'a Tree,
    pub servers: Servers,
}

/// A recovery that can end.
pub struct Recovery {
    /// The node whose state goes on.
    pub kept: u8,
    /// Those with a disk that it does not take for strangers.
    pub heard: Set,
    pub tree: Tree,
    pub view: At,
}

impl Cluster<'_> {
    pub fn verdict(&self, node: u8, disk: Disk, view: At) -> Verdict {
        let (own, offered) = (&self.tree[disk.view], &self.tree[view]);
        let gives_up = |it: Founding| {
            (own.founding < it.number || !self.rules.on(OnlyLaterFoundingsGiveUp))
                && !(it.heard.has(node) && self.rules.on(HeardNodesAreListed))
        };
        if offered.past.has(disk.view) && offered.facts().includes(own.facts()) {
            Verdict::Follows
        } else if self.tree.foundings(view).any(|it| it.shown.has(own.branch)) {
            match offered.line.includes(own.line) || !self.rules.on(FollowOnlyOwnAdmins) {
                true => Verdict::SetsAside,
                false => Verdict::Stranger,
            }
        } else if !self.tree.foundings(view).any(gives_up)
            || !self.rules.on(UnheardNodesAreStrangers)
        {
            Verdict::Objects
        } else if self.rules.on(StrangersKeepTheirDisks) {
            Verdict::Stranger
        } else {
            Verdict::SetsAside
        }
    }

    /// Of those that the view has not revoked.
    pub fn nodes_that(&self, verdict: Verdict, view: At) -> Set {
        let nodes = (self.servers).nodes_where(|it, disk| self.verdict(it, disk, view) == verdict);
        nodes.minus(self.tree.revoked(self.tree[view].revocations))
    }

    pub fn followers(&self, view: At) -> Set {
        Set::positions(&self.servers.nodes, |it| *it == Node::Empty)
            .minus(self.tree.revoked(self.tree[view].revocations))
            .union(self.nodes_that(Verdict::Follows, view))
            .union(self.nodes_that(Verdict::SetsAside, view))
    }

    pub fn serves(&self, at: At) -> bool {
        let (view, followers) = (&self.tree[at], self.followers(at));
        let has_data = |it: Disk| view.keys.includes(it.keys) && it.writes == view.writes;
        self.nodes_that(Verdict::Objects, at).is_empty()
            && followers.is_majority_of(view.members)
            && self.servers.disks(followers).any(has_data)
    }

    /// `None` if the registry refuses the order, or waits.
    pub fn recover(&self, order: Order) -> Option<Recovery> {
        let (tree, servers) = (self.tree, &self.servers);
        let answering = servers.nodes_where(|_, _| true);
        let named = Set::from_iter(order.keep);
        let heard = match self.rules.on(StrangersHaveNoSay) {
            true => answering.minus(self.judged_as(Verdict::Stranger).minus(named)),
            false => answering,
        };
        let current = heard.minus(self.judged_as(Verdict::SetsAside).minus(named));
        let revocations = self.revocations(match self.rules.on(StrangersRevokeNothing) {
            true => current,
            false => answering,
        });
        let counted = match self.rules.on(RevokedHaveNoSay) {
            true => current.minus(tree.revoked(revocations)),
            false => current,
        };
        // Its founding would give running nodes up, and then not go on. The admins must stop that node.
        let highest = |nodes| tree.highest_founding(servers.views(nodes));
        if highest(counted) < highest(current) && self.rules.on(RevokedMakeNoStrangers) {
            return None;
        }

        let kept = self.choose(order, counted, revocations)?;
        let disk = servers.disk(kept)?;
        let must_obey = |it| it == disk.view || self.rules.on(EveryStatesAdminsSign);
        // The registry signed a view, so even a revoked node can prove with it who the admins are.
        let showing = if self.rules.on(RevokedNodesNameAdmins) {
            current
        } else {
            counted
        };
        let states = servers.views(showing).filter(must_obey);
        if !states.iter().all(|it| self.obeys(it, order.line)) {
            return None;
        }

        let mut tree = tree.clone();
        let at = tree.add(disk.view, self.new_branch(order, heard));
        let noted = tree.gather(servers.views(answering), |it| it.keys);
        let guards = tree.gather(noted, |it| it.line);
        let view = &mut tree[at];
        view.writes = disk.writes;
        if self.rules.on(HeirsTakeOffice) {
            view.line = order.line;
        }
        if self.rules.on(KeepEveryRevocation) {
            view.revocations = view.revocations.union(revocations);
        }
        view.keys = view.line.union(match self.rules.on(GuardsNeedTheirAdmins) {
            true => noted.minus(guards),
            false => noted,
        });
        // `kedge node remove`, which follows if most members are gone.
        let followers = Cluster {
            tree: &tree,
            ..*self
        }
        .followers(at);
        if order.accepts_loss && !followers.is_majority_of(tree[at].members) {
            tree[at].members = followers;
        }
        Some(Recovery {
            kept,
            heard,
            tree,
            view: at,
        })
    }

    /// By any view of the highest founding that is shown.
    fn judged_as(&self, verdict: Verdict) -> Set {
        let shown = self.servers.views(Set::below(NODES));
        let highest = self.tree.highest_founding(shown);
        let judges = shown.filter(|it| {
            self.tree[it].founding == highest || !self.rules.on(HighestFoundingJudges)
        });
        (self.servers).nodes_where(|node, disk| {
            judges
                .iter()
                .any(|it| self.verdict(node, disk, it) == verdict)
        })
    }

    /// Those of these nodes and the registry. Former admins on old disks could revoke the nodes that know
    /// their heirs, so a view adds none if another has later admins.
    fn revocations(&self, nodes: Set) -> Set {
        let views = self.servers.views(nodes);
        let lines = self.tree.gather(views, |it| it.line);
        let counts = |it| self.tree[it].line == lines || !self.rules.on(HeirsOutweighRevocations);
        self.tree.gather(views.filter(counts), |it| it.revocations)
    }

    fn choose(&self, order: Order, counted: Set, revocations: Set) -> Option<u8> {
        let (tree, servers) = (self.tree, &self.servers);
        if let Some(node) = order.keep {
            return counted.has(node).then_some(node);
        }
        let mut servers = *servers;
        servers.registry.take_if(|_| !self.rules.on(RegistryCounts));
        let all_past = tree.gather(servers.views(counted), |it| it.past);
        let has_all = |disk: Disk| match order.accepts_loss {
            true => {
                let facts = tree.facts_on(disk).union(revocations).union(order.line);
                (servers.disks(counted)).all(|it| facts.includes(tree.facts_on(it)))
                    || !self.rules.on(ConflictsWait)
            }
            false => {
                let view = &tree[disk.view];
                view.past == all_past
                    && disk.writes == view.writes
                    && counted.is_majority_of(view.members)
            }
        };
        let fit = servers.nodes_where(|node, disk| counted.has(node) && has_all(disk));
        (fit.iter()).max_by_key(|node| servers.disk(*node).map(|it| tree[it.view].founding))
    }

    /// Whether the signers are its admins, or heirs of theirs whom no founding has given up.
    fn obeys(&self, view: At, line: Set) -> bool {
        let view = &self.tree[view];
        let is_heir = |first: At| {
            self.rules.on(HeirsMaySign)
                && (self.tree[first].founding >= view.founding
                    || !self.rules.on(AdminSetNamesFounding))
        };
        line.includes(view.line) && line.minus(view.line).iter().next().is_none_or(is_heir)
    }

    fn new_branch(&self, order: Order, heard: Set) -> Kind {
        if !order.accepts_loss && self.rules.on(OnlyLossesFound) {
            return Kind::Branch;
        }
        let tree = self.tree;
        // Stands for the admins' clocks and profiles.
        let known = match self.rules.on(FoundingsAreOrdered) {
            true => tree.events(),
            false => self.servers.views(Set::below(NODES)),
        };
        let past = tree.gather(self.servers.views(heard), |it| it.past);
        let shown = tree.gather(past, |view| match view.kind {
            Kind::Founding(earlier) => earlier.shown.with(view.branch),
            _ => Set::default().with(view.branch),
        });
        let number = tree.highest_founding(known) + 1;
        Kind::Founding(Founding {
            number,
            heard,
            shown,
        })
    }
}
