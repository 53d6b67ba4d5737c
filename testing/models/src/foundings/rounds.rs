//! What the hosts and the admins can do in one round.

use super::{
    rules::Order,
    tree::{At, Disk, Kind, NODES, Node, Servers, Tree},
};
use crate::set::Set;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Round {
    pub(super) servers: Servers,
    /// Without one, the registry makes a cold start.
    pub(super) order: Option<Order>,
    /// What the cluster does if it then serves.
    pub(super) then: Option<Kind>,
}

/// The parts of a round, of which any combination is possible.
pub struct Choices {
    registries: Vec<Option<At>>,
    nodes: [Vec<Node>; NODES as usize],
    orders: Vec<Option<Order>>,
    thens: Vec<Option<Kind>>,
}

impl Choices {
    /// No check sees what the cluster does after the last round.
    pub fn new(
        tree: &Tree,
        registries: Set,
        disks: &[Vec<Disk>; NODES as usize],
        is_last: bool,
    ) -> Self {
        let sets = tree.events().filter(|it| tree[it].kind == Kind::AdminSet);
        let mut orders = vec![None];
        for line in sets.with(0).iter().map(|it| tree[it].line) {
            let keeps = (0..NODES).map(|node| (true, Some(node)));
            let flags = [(false, None), (true, None)].into_iter().chain(keeps);
            orders.extend(flags.map(|(accepts_loss, keep)| {
                Some(Order {
                    line,
                    accepts_loss,
                    keep,
                })
            }));
        }
        let changes = [Kind::Write, Kind::AdminSet]
            .into_iter()
            .chain((0..NODES).map(Kind::Revocation));
        Self {
            registries: registries.iter().map(Some).chain([None]).collect(),
            nodes: disks.each_ref().map(|had| {
                let disks = had.iter().copied().map(Node::Has);
                disks.chain([Node::Off, Node::Empty]).collect()
            }),
            orders,
            thens: changes
                .filter(|_| !is_last)
                .map(Some)
                .chain([None])
                .collect(),
        }
    }

    pub fn all(&self) -> impl Iterator<Item = Round> {
        let lengths = [self.registries.len(), self.orders.len(), self.thens.len()];
        let count: usize = self.nodes.iter().map(Vec::len).chain(lengths).product();
        (0..count).map(|mut rest| {
            self.pick(|len| {
                let index = rest % len;
                rest /= len;
                index
            })
        })
    }

    /// Even odds would seldom leave a node off or the admins idle, once there are many disks and admins.
    pub fn draw(&self, dice: &mut u64) -> Round {
        let mut below = |len: usize| {
            // Knuth's linear congruential generator: a state has to be hashed, and no library's can be.
            *dice = (dice.wrapping_mul(6_364_136_223_846_793_005))
                .wrapping_add(1_442_695_040_888_963_407);
            (*dice >> 33) as usize % len
        };
        let mut round = self.pick(&mut below);
        for node in round.servers.nodes.iter_mut().filter(|_| below(4) == 0) {
            *node = Node::Off;
        }
        round.order.take_if(|_| below(2) == 0);
        round
    }

    fn pick(&self, mut below: impl FnMut(usize) -> usize) -> Round {
        let registry = self.registries[below(self.registries.len())];
        let nodes = self.nodes.each_ref().map(|it| it[below(it.len())]);
        Round {
            servers: Servers { registry, nodes },
            order: self.orders[below(self.orders.len())],
            then: self.thens[below(self.thens.len())],
        }
    }
}
