//! Every block that any node has applied, in any history.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    rc::Rc,
    time::Duration,
};

use kedge_core::{
    branches::are_near,
    ids::Hash,
    log::{Block, Header},
};

use kedge_store::Disk;

use super::{Fact, Forks};
use crate::{
    oracle::require,
    violation::Checked,
    world::{Pid, World},
};

/// Each write has a name of its own, so a list shows just which writes a history has.
const NAMES: &str = "write/";

const SETS_ASIDE_WITHIN: Duration = Duration::from_secs(1);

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
    /// Those that were sent or stored, and that no node has been seen to apply.
    unapplied: HashMap<Hash, Block>,
    /// By parent.
    children: HashMap<Hash, Hash>,
    /// By term and height.
    places: HashMap<(u64, u64), Hash>,
    /// A term of each branch that has a block, in the order in which they got their first.
    pub branches: Vec<u64>,
    /// Where each process has stood.
    visited: HashSet<(Pid, Hash)>,
    /// Processes that have left a write behind, and by when they must have a copy of it.
    setting_aside: Vec<(Pid, Duration)>,
    /// How many blocks have got a sibling.
    pub partings: u64,
    /// A term that has two chains, and a height at which they differ.
    pub split_term: Option<(u64, u64)>,
}

impl Default for Tree {
    fn default() -> Self {
        Self {
            writes: HashMap::from([(Header::genesis().head().hash, Writes::default())]),
            unapplied: HashMap::new(),
            children: HashMap::new(),
            places: HashMap::new(),
            branches: Vec::new(),
            visited: HashSet::new(),
            setting_aside: Vec::new(),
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

impl Forks {
    pub(in crate::oracle) fn note_block(&mut self, block: &Block) {
        let hash = block.head().hash;
        if !self.tree.writes.contains_key(&hash) {
            self.tree
                .unapplied
                .entry(hash)
                .or_insert_with(|| block.clone());
        }
    }

    fn add_block(&mut self, block: &Block, now: Duration) -> Checked {
        if self.tree.writes.contains_key(&block.head().hash) {
            return Ok(());
        }
        self.add_unapplied(&block.header().parent, now)?;
        self.tree.unapplied.remove(&block.head().hash);
        self.tree.add(block)?;
        (block.effects().iter()).try_for_each(|it| self.versions_have_one_meaning(it, now))
    }

    /// A node tells only the header of a block that it applies with a damaged value.
    fn add_unapplied(&mut self, hash: &Hash, now: Duration) -> Checked {
        let block = self.tree.unapplied.remove(hash);
        block.map_or(Ok(()), |it| self.add_block(&it, now))
    }
}

impl World {
    pub(crate) fn grow_the_tree(&mut self, pid: Pid, block: &Block) -> Checked {
        let now = self.now;
        self.forks().add_block(block, now)?;
        self.see_position(pid, block.header())
    }

    /// A node has applied this block, or copies its state. It may leave a write behind only for a
    /// recovery that could give that up.
    pub(crate) fn see_position(&mut self, pid: Pid, header: &Header) -> Checked {
        let (machine, name) = (self.processes[pid].machine, self.processes[pid].name);
        let Some(forks) = &mut self.oracle.forks else {
            return Ok(());
        };
        forks.add_unapplied(&header.head().hash, self.now)?;
        let gate = self.processes[pid].gate();
        let founding = gate.and_then(|it| Some(it.standing().view.as_ref()?.founding()));
        let Some(writes) = forks.tree.writes_through(&header.head().hash) else {
            return Ok(());
        };
        let is_back = !forks.tree.visited.insert((pid, header.head().hash));
        let memory = forks.nodes.entry(machine).or_default();
        memory.is_blank = false;
        let before = std::mem::replace(&mut memory.writes, writes.clone());
        if Rc::ptr_eq(&before, &writes) {
            return Ok(());
        }
        memory.answered.retain(|it| writes.contains_key(it));
        if forks.outcasts.contains(&machine) {
            return Ok(());
        }
        // Until it has caught up, it may be on its way to them.
        let mut left = before.iter().filter(|&(write, version)| {
            !writes.contains_key(write)
                && *version <= header.version
                && forks.facts.contains_key(&Fact::Write(*write))
        });
        let is_given_up =
            |write, version| founding.is_some_and(|it| forks.lets_a_node_drop(it, write, version));
        let dropped = left.clone().find(|it| !is_given_up(*it.0, *it.1));
        if left.next().is_none() {
            return Ok(());
        }
        // One that opens its store again is back where a restart would have left it. A saved copy is no such place.
        let disk = &self.machines[machine].disk;
        if is_back
            && self
                .open(machine, disk)
                .is_some_and(|it| it.applied() == header)
        {
            return Ok(());
        }
        require!(
            NothingLost,
            dropped.is_none(),
            "a node drops a write: {name} had applied {dropped:?}, and goes on from {:?}",
            header.head()
        );
        let due_at = self.now + SETS_ASIDE_WITHIN;
        self.forks().tree.setting_aside.push((pid, due_at));
        Ok(())
    }

    pub(super) fn nodes_keep_what_was_given_up(&mut self) -> Checked {
        let now = self.now;
        let due = (self.forks().tree.setting_aside).extract_if(.., |it| it.1 <= now);
        for (pid, _) in Vec::from_iter(due) {
            let process = &self.processes[pid];
            require!(
                NothingLost,
                process.gate().is_none()
                    || process
                        .mount
                        .disk
                        .list_aside()
                        .is_ok_and(|it| !it.is_empty()),
                "a node keeps no copy of what was given up: {}",
                process.name
            );
        }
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
