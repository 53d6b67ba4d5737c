//! The invariants. Unlike the rules they know real time, and whom the admins really did without.

use super::{
    rules::{Cluster, Order, Recovery, Verdict},
    tree::{At, Disk, NODES, Node, Servers, Tree},
};
use crate::set::Set;

pub const NO_STALE_SERVICE: &str = "nothing is served beside a node that remembers more";
pub const NO_STRANGER_STOPS: &str = "no node that was given up stops the cluster";
pub const SET_ASIDE_AGREED: &str = "a node sets aside only what the admins gave up";
pub const OWN_ADMINS: &str = "no node sets its state aside for admins that it knows to have left";
pub const NO_FORMER_ADMINS: &str =
    "former admins can't recover beside a server that knows their heirs";
pub const NO_GIVEN_UP_ADMINS: &str = "admins that were given up can't recover";
pub const PLAIN_KEEPS_ALL: &str = "a recovery without --accept-loss keeps all that is shown";
pub const NO_CHOICE: &str = "no recovery chooses between histories";
pub const NO_RETURN: &str = "nothing that was given up comes back unasked";
pub const SETTLES: &str = "the disks that a recovery heard don't stop the cluster again";
pub const REVOCATIONS_STAY: &str = "a recovery keeps the revocations of the admins in office";
pub const NO_REVOKED_SOURCE: &str = "no recovery goes on from a revoked node's state";
pub const SEALED: &str = "no admins get the keys that shut them out";
pub const WAY_OUT: &str = "one whole disk is enough for its admins or their heirs to rule again";
pub const NOTHING_FORGOTTEN: &str = "nothing is served without an acknowledged write (limit A)";
pub const STRANGERS_ARE_HEEDED: &str =
    "nothing is served beside a stranger's later write (limit B)";

/// The name of an invariant that broke.
pub type Checked = Result<(), &'static str>;

/// What the admins agreed to with one `--accept-loss`.
#[derive(Clone, Copy, PartialEq, Hash)]
pub struct Consent {
    pub at: At,
    /// The nodes that were off or empty, or had been given up before.
    pub absent: Set,
}

pub struct Judge<'a> {
    pub cluster: &'a Cluster<'a>,
    pub consents: &'a [Consent],
    /// The one invariant to check, in place of all that the design claims.
    pub only: Option<&'static str>,
}

impl Judge<'_> {
    /// The registry offers this view to the nodes.
    pub fn service(&self, at: At) -> Checked {
        let (cluster, tree) = (self.cluster, self.tree());
        let (view, serves) = (&tree[at], cluster.serves(at));
        for node in Set::below(NODES)
            .minus(tree.revoked(view.revocations))
            .iter()
        {
            let Some(disk) = cluster.servers.disk(node) else {
                continue;
            };
            let is_agreed = self.is_agreed(at, disk);
            let is_given_up = self.is_given_up(at, node, disk);
            self.check(NO_STALE_SERVICE, !serves || is_agreed || is_given_up)?;
            self.check_limit(STRANGERS_ARE_HEEDED, !serves || is_agreed)?;
            match cluster.verdict(node, disk, at) {
                Verdict::Objects => self.check(NO_STRANGER_STOPS, !is_given_up)?,
                Verdict::SetsAside => {
                    self.check(SET_ASIDE_AGREED, is_agreed)?;
                    self.check(OWN_ADMINS, view.line.includes(tree[disk.view].line))?;
                }
                Verdict::Follows | Verdict::Stranger => {}
            }
        }
        let missing = (tree.gather(tree.events(), |it| it.writes)).minus(view.writes);
        self.check_limit(
            NOTHING_FORGOTTEN,
            !serves || self.before_consent(at).includes(missing),
        )
    }

    pub fn recovery(&self, order: Order, recovery: &Recovery) -> Checked {
        let (tree, servers) = (self.tree(), &self.cluster.servers);
        let view = &tree[recovery.view];
        let shown = servers.views(Set::below(NODES));
        let latest = (shown.iter().max_by_key(|it| self.last_consent(*it))).expect("one was kept");
        let is_void = |node, disk: Disk| {
            let is_older = self.last_consent(disk.view) < self.last_consent(latest);
            self.is_given_up(latest, node, disk) || (is_older && self.is_agreed(latest, disk))
        };
        let live = servers.nodes_where(|node, disk| !is_void(node, disk));
        let revoked = tree.revoked(view.revocations);
        let is_rightly_revoked = |node, disk: Disk| {
            let informed = shown.filter(|it| tree[it].line.includes(tree[disk.view].line));
            let revocations = tree.gather(informed, |it| it.revocations);
            revoked.has(node) && tree.revoked(revocations).has(node)
        };
        let trusted = live.minus(servers.nodes_where(is_rightly_revoked));

        for at in servers.views(live.with(recovery.kept)).iter() {
            self.check(NO_FORMER_ADMINS, order.line.includes(tree[at].line))?;
            let is_by_signers = tree[at].line == order.line;
            let is_kept = view.revocations.includes(tree[at].revocations);
            self.check(REVOCATIONS_STAY, !is_by_signers || is_kept)?;
            let first_unknown = order.line.minus(tree[at].line).iter().next();
            let is_heir = first_unknown.is_none_or(|it| it > self.last_consent(at));
            self.check(NO_GIVEN_UP_ADMINS, is_heir)?;
        }
        for at in servers.views(trusted).iter() {
            // A founding goes on without the writes of its own past that no node had any more.
            let lost_before = self.before_consent(recovery.view).intersection(view.past);
            let has_all = view.facts().union(lost_before).includes(tree[at].facts());
            self.check(PLAIN_KEEPS_ALL, order.accepts_loss || has_all)?;
        }
        if order.keep.is_none() {
            let has_writes = |it: Disk| view.writes.includes(it.writes);
            self.check(NO_CHOICE, servers.disks(trusted).all(has_writes))?;
            let others = servers.nodes_where(|node, disk| !self.is_given_up(latest, node, disk));
            let offered = tree.gather(servers.views(others), |it| it.facts());
            let revived = view.facts().minus(offered).minus(order.line);
            let is_old = !revived.intersection(self.before_consent(latest)).is_empty();
            self.check(NO_RETURN, !is_old)?;
        }
        self.check(NO_REVOKED_SOURCE, !revoked.has(recovery.kept))?;
        let guards = view.keys.intersection(tree.gather(view.keys, |it| it.line));
        self.check(SEALED, view.line.includes(guards))?;
        let objectors = self.cluster.nodes_that(Verdict::Objects, recovery.view);
        self.check(SETTLES, objectors.is_empty())
    }

    /// With an empty registry and this disk alone, one order must bring back service under its signers.
    pub fn way_out(&self, node: u8, disk: Disk) -> Checked {
        let (tree, mut nodes) = (self.tree(), [Node::Off; NODES as usize]);
        nodes[usize::from(node)] = Node::Has(disk);
        let servers = Servers {
            registry: None,
            nodes,
        };
        let alone = Cluster {
            servers,
            ..*self.cluster
        };
        let later = tree.events().filter(|it| tree[it].past.has(disk.view));
        let own = tree[disk.view].line;
        // A set that some recovery only put in office may be one that this disk's history gave up.
        let heirs =
            later.filter(|it| tree[it].line.has(it) && later.includes(tree[it].line.minus(own)));
        for line in heirs.iter().map(|it| tree[it].line).chain([own]) {
            let order = Order {
                line,
                accepts_loss: true,
                keep: Some(node),
            };
            let rules_again =
                alone
                    .recover(order)
                    .is_some_and(|Recovery { tree, view, .. }| {
                        tree[view].line == line
                            && Cluster {
                                tree: &tree,
                                ..alone
                            }
                            .serves(view)
                    });
            self.check(WAY_OUT, rules_again)?;
        }
        Ok(())
    }

    fn tree(&self) -> &Tree {
        self.cluster.tree
    }

    fn check(&self, invariant: &'static str, holds: bool) -> Checked {
        let is_skipped = self.only.is_some_and(|it| it != invariant);
        (holds || is_skipped).then_some(()).ok_or(invariant)
    }

    /// No design can keep these, so only the cases that show it check them.
    fn check_limit(&self, invariant: &'static str, holds: bool) -> Checked {
        self.check(invariant, holds || self.only.is_none())
    }

    fn consents_in(&self, view: At) -> impl Iterator<Item = &Consent> {
        let past = self.tree()[view].past;
        self.consents.iter().filter(move |it| past.has(it.at))
    }

    fn last_consent(&self, view: At) -> At {
        self.consents_in(view).map(|it| it.at).max().unwrap_or(0)
    }

    fn before_consent(&self, view: At) -> Set {
        Set::below(self.last_consent(view))
    }

    /// Whether all that the view lacks of this disk was done before the admins accepted a loss.
    fn is_agreed(&self, view: At, disk: Disk) -> bool {
        let lacking = (self.tree()[disk.view].facts()).minus(self.tree()[view].facts());
        self.before_consent(view).includes(lacking)
    }

    /// Whether the admins did without this node, and its disk has been through no founding since.
    fn is_given_up(&self, view: At, node: u8, disk: Disk) -> bool {
        (self.consents_in(view))
            .any(|it| it.absent.has(node) && self.last_consent(disk.view) < it.at)
    }
}
