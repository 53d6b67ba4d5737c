//! Every block that any node has applied, in any history.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    rc::Rc,
};

use kedge_core::{
    branches::are_near,
    ids::Hash,
    log::{Block, ERA_SHIFT, Header},
};

use super::{Fact, facts::Standing};
use crate::{
    oracle::require,
    violation::Checked,
    world::{Pid, World},
};

/// Each write has a name of its own, so a list shows just which writes a history has.
const NAMES: &str = "write/";

pub(crate) fn name_of(write: usize) -> String {
    format!("{NAMES}{write:06}")
}

pub(super) fn write_of(name: &str) -> Option<usize> {
    name.strip_prefix(NAMES)?.parse().ok()
}

/// The version of each write in a block and its ancestors.
pub(super) type Writes = Rc<BTreeMap<usize, u64>>;

pub(super) struct Tree {
    writes: HashMap<Hash, Writes>,
    /// By parent.
    children: HashMap<Hash, Hash>,
    /// By term and height.
    places: HashMap<(u64, u64), Hash>,
    /// A term of each branch that has a block, in the order in which they got their first.
    pub branches: Vec<u64>,
    /// Where each process has stood.
    visited: HashSet<(Pid, Hash)>,
    /// How many blocks have got a sibling.
    pub partings: u64,
    /// A term that has two chains, and a height at which they differ.
    pub split_term: Option<(u64, u64)>,
}

impl Default for Tree {
    fn default() -> Self {
        Self {
            writes: HashMap::from([(Header::genesis().head().hash, Writes::default())]),
            children: HashMap::new(),
            places: HashMap::new(),
            branches: Vec::new(),
            visited: HashSet::new(),
            partings: 0,
            split_term: None,
        }
    }
}

impl Tree {
    pub fn writes_through(&self, block: &Hash) -> Option<Writes> {
        self.writes.get(block).cloned()
    }

    /// Its place in [`Self::branches`].
    pub fn branch_of(&self, term: u64) -> Option<usize> {
        self.branches.iter().position(|it| are_near(*it, term))
    }

    fn add(&mut self, block: &Block) -> Checked {
        let (header, hash) = (block.header(), block.head().hash);
        if self.writes.contains_key(&hash) {
            return Ok(());
        }
        let before = self.writes_through(&header.parent);
        require!(P2Saved, before.is_some(), "{block:?} follows no block");
        let mut writes = before.unwrap_or_default();
        for effect in block.effects() {
            if let Some(write) = write_of(&effect.key().name) {
                let earlier = Rc::make_mut(&mut writes).insert(write, effect.version());
                require!(
                    P2Saved,
                    earlier.is_none(),
                    "one history has write {write} twice"
                );
            }
        }
        if self.children.insert(header.parent, hash).is_some() {
            tracing::info!("the history parts at {block:?}");
            self.partings += 1;
        }
        if self.branch_of(header.term).is_none() {
            self.branches.push(header.term);
        }
        let place = (header.term, header.height);
        if self.places.insert(place, hash).is_some() {
            self.split_term.get_or_insert(place);
        }
        self.writes.insert(hash, writes);
        Ok(())
    }
}

impl World {
    pub(crate) fn grow_the_tree(&mut self, pid: Pid, block: &Block) -> Checked {
        self.forks().tree.add(block)?;
        for effect in block.effects() {
            if let Some(write) = write_of(&effect.key().name) {
                let between = (self.clients.operations[write].started_at, self.now);
                (self.forks()).version_has_one_meaning(effect.version(), write, between)?;
            }
        }
        self.see_position(pid, block.header())
    }

    /// A node has applied this block, or copies its state. It may leave a write behind only for a
    /// recovery that could give that up.
    pub(crate) fn see_position(&mut self, pid: Pid, header: &Header) -> Checked {
        let (machine, name) = (self.processes[pid].machine, self.processes[pid].name);
        let Some(forks) = &mut self.oracle.forks else {
            return Ok(());
        };
        let Some(writes) = forks.tree.writes_through(&header.head().hash) else {
            return Ok(());
        };
        let is_back = !forks.tree.visited.insert((pid, header.head().hash));
        let memory = forks.nodes.entry(machine).or_default();
        memory.is_blank = false;
        let before = std::mem::replace(&mut memory.writes, writes.clone());
        if Rc::ptr_eq(&before, &writes) || forks.outcasts.contains(&machine) {
            return Ok(());
        }
        // Until it has caught up, it may be on its way to them.
        let mut left = before.iter().filter(|it| !writes.contains_key(it.0));
        let dropped = left.find(|&(write, version)| {
            let standing = forks.facts.get(&Fact::Write(*write));
            let is_due = |it: &Standing| {
                let is_elsewhere = header.version >> ERA_SHIFT != u64::from(it.waived_in);
                let is_revived = |by| is_elsewhere || before.contains_key(&by);
                it.waived_at.is_none() && it.revived_by.is_none_or(is_revived)
            };
            *version <= header.version && standing.is_some_and(is_due)
        });
        // One that opens its store again is back where a restart would have left it. A saved copy is no such place.
        let on_disk = || self.open(machine, &self.machines[machine].disk);
        require!(
            NothingLost,
            dropped.is_none() || (is_back && on_disk().is_some_and(|it| it.applied() == header)),
            "a node drops a write: {name} had applied {dropped:?}, and goes on from {:?}",
            header.head()
        );
        Ok(())
    }

    /// Last, so that a run first shows what users would see of it.
    pub(crate) fn no_term_has_two_chains(&mut self) -> Checked {
        let split = self.forks().tree.split_term;
        require!(
            P2Saved,
            split.is_none(),
            "a term has two chains: at term and height {split:?}"
        );
        Ok(())
    }
}
