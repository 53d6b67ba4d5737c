//! Every history so far, as one tree of events, and the disks that stand at its places.

use crate::set::Set;

pub const NODES: u8 = 3;

/// An event's position in the tree's list, and so its real time. Only the checks compare two.
pub type At = u8;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Kind {
    /// A cold start, or a recovery without `--accept-loss`.
    Branch,
    Founding(Founding),
    Write,
    AdminSet,
    /// Of a release that only this node runs, so the other nodes' disks get new keys.
    Revocation(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Founding {
    pub number: u8,
    pub heard: Set,
    /// The branches that it was shown, each by its first event.
    pub shown: Set,
}

/// What a registry knows just after an event.
#[derive(Clone, Copy, PartialEq, Hash)]
pub struct View {
    pub kind: Kind,
    /// The event and its ancestors.
    pub past: Set,
    pub branch: At,
    /// The number of the last founding in `past`.
    pub founding: u8,
    pub writes: Set,
    pub revocations: Set,
    /// The `admin set`s that lead to its admins.
    pub line: Set,
    /// The revocations and `admin set`s whose disk keys it hands out.
    pub keys: Set,
    pub members: Set,
}

impl View {
    /// All that a client or an admin was told is done.
    pub fn facts(&self) -> Set {
        self.writes.union(self.revocations).union(self.line)
    }
}

/// A key node's.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Disk {
    /// The newest view that it can show without any key.
    pub view: At,
    /// It may lag behind that view.
    pub writes: Set,
    /// What the writes are stored under.
    pub keys: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Node {
    Off,
    Empty,
    Has(Disk),
}

/// What the hosts have given the servers for one round.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Servers {
    /// `None` if its disks are empty.
    pub registry: Option<At>,
    pub nodes: [Node; NODES as usize],
}

impl Servers {
    pub fn disk(&self, node: u8) -> Option<Disk> {
        match self.nodes[usize::from(node)] {
            Node::Has(disk) => Some(disk),
            Node::Off | Node::Empty => None,
        }
    }

    /// The nodes that run with a disk which passes `test`.
    pub fn nodes_where(&self, test: impl Fn(u8, Disk) -> bool) -> Set {
        Set::below(NODES).filter(|node| self.disk(node).is_some_and(|disk| test(node, disk)))
    }

    pub fn disks(&self, nodes: Set) -> impl Iterator<Item = Disk> {
        nodes.iter().filter_map(|node| self.disk(node))
    }

    /// Those of these nodes, and the registry's own.
    pub fn views(&self, nodes: Set) -> Set {
        let shown = self.disks(nodes).map(|disk| disk.view);
        shown.chain(self.registry).collect()
    }
}

#[derive(Clone, PartialEq, Hash)]
pub struct Tree(Vec<View>);

impl Default for Tree {
    fn default() -> Self {
        let none = Set::default();
        Self(vec![View {
            kind: Kind::Branch,
            past: none.with(0),
            branch: 0,
            founding: 0,
            writes: none,
            revocations: none,
            line: none,
            keys: none,
            members: Set::below(NODES),
        }])
    }
}

impl std::ops::Index<At> for Tree {
    type Output = View;

    fn index(&self, at: At) -> &View {
        &self.0[usize::from(at)]
    }
}

impl std::ops::IndexMut<At> for Tree {
    fn index_mut(&mut self, at: At) -> &mut View {
        &mut self.0[usize::from(at)]
    }
}

impl Tree {
    pub fn events(&self) -> Set {
        Set::below(self.0.len() as u8)
    }

    pub fn add(&mut self, parent: At, kind: Kind) -> At {
        let (mut view, at) = (self[parent], self.0.len() as At);
        (view.kind, view.past) = (kind, view.past.with(at));
        match kind {
            Kind::Branch => view.branch = at,
            Kind::Founding(it) => (view.branch, view.founding) = (at, it.number),
            Kind::Write => view.writes = view.writes.with(at),
            Kind::AdminSet => (view.line, view.keys) = (view.line.with(at), view.keys.with(at)),
            Kind::Revocation(_) => {
                (view.revocations, view.keys) = (view.revocations.with(at), view.keys.with(at));
            }
        }
        self.0.push(view);
        at
    }

    /// The union of one part of these views.
    pub fn gather(&self, views: Set, part: impl Fn(&View) -> Set) -> Set {
        (views.iter().map(|at| part(&self[at]))).fold(Set::default(), Set::union)
    }

    pub fn foundings(&self, view: At) -> impl Iterator<Item = Founding> {
        self[view].past.iter().filter_map(|at| match self[at].kind {
            Kind::Founding(founding) => Some(founding),
            _ => None,
        })
    }

    pub fn highest_founding(&self, views: Set) -> u8 {
        views.iter().map(|at| self[at].founding).max().unwrap_or(0)
    }

    /// The nodes that these revocations name.
    pub fn revoked(&self, revocations: Set) -> Set {
        self.gather(revocations, |view| match view.kind {
            Kind::Revocation(node) => Set::default().with(node),
            _ => Set::default(),
        })
    }

    /// Of a node that has caught up with this view.
    pub fn whole_disk(&self, view: At) -> Disk {
        let View { writes, keys, .. } = self[view];
        Disk { view, writes, keys }
    }

    /// What a recovery could take from this disk.
    pub fn facts_on(&self, disk: Disk) -> Set {
        let view = &self[disk.view];
        disk.writes.union(view.revocations).union(view.line)
    }
}
