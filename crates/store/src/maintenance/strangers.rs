//! Files of this node that appear while the store runs, as when a volume is mounted late on its folder.
//!
//! They hold another state, and their numbers say nothing about which is later. A start would mix the two. So the store
//! writes, removes and vouches for nothing until it has put its own files after those, or its owner has opened the folder anew.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use kedge_core::log::{ERA_SHIFT, Header};
use kedge_folder::{Identity, if_found};

use crate::{
    Store,
    file::{DataFile, Kind},
    glance::Ends,
    state::Shared,
};

/// After a failed read.
const RETRY_TICKS: u64 = 10;
/// Storage that is away comes back. After two minutes it is taken for a bad sector, with which only a start copes.
const MAX_FAILED_GLANCES: u32 = 120;

/// What an audit has seen in the folder.
pub(super) struct Listing {
    newcomer: Option<Identity>,
    pub names: Vec<String>,
    /// The sizes of those that are longer than the store's file of that name, which must be a copy from before they grew.
    longer: BTreeMap<String, u64>,
}

impl Listing {
    pub fn of<'a>(
        shared: &Shared,
        ours: impl Iterator<Item = &'a Arc<DataFile>>,
    ) -> io::Result<Self> {
        let (disk, mut longer) = (&*shared.disk, BTreeMap::new());
        // First, so that no folder is admitted for what the one before it had.
        let newcomer = disk.newcomer();
        let names = if_found(disk.list())?.unwrap_or_default();
        for file in ours {
            shared.count_read();
            // In another folder, one that can't be measured may be longer.
            let unknown = newcomer.map(|_| u64::MAX);
            let size = file.outgrown_by(disk).unwrap_or(unknown);
            longer.extend(size.map(|it| (file.name.clone(), it)));
        }
        Ok(Self {
            newcomer,
            names,
            longer,
        })
    }
}

#[derive(Default)]
pub(super) struct Strangers {
    /// Those that the open has seen, or that the store has made or passed.
    pub known: BTreeSet<String>,
    /// Of the files that were longer than the store's own, the sizes that it has seen.
    known_sizes: BTreeMap<String, u64>,
    names: BTreeSet<String>,
    /// All of this node's at the last audit. Their state may rest on any.
    listed: Vec<String>,
    /// The folder that they are in, until the store moves to it.
    newcomer: Option<Identity>,
    /// Whether nothing will tell what they hold.
    are_unreadable: bool,
    failed_glances: u32,
    /// How many of them were read, and where their log ends.
    glanced: (usize, Ends),
    /// The first tick at which they may be read again.
    glance_due: u64,
    /// Whether their applied block is of the present history, if anything tells.
    are_held: Option<bool>,
    /// Whether they have stored a later one that it lacks.
    have_other_block: bool,
    /// The tick at which a sync found its file gone, until an audit has looked for others in its place.
    pub suspected_at: Option<u64>,
}

impl Strangers {
    pub fn besides(known: Vec<String>) -> Self {
        Self {
            known: known.into_iter().collect(),
            ..Self::default()
        }
    }

    pub fn are_absent(&self) -> bool {
        self.names.is_empty() && self.suspected_at.is_none() && !self.are_unreadable
    }

    pub fn glanced(&mut self, count: usize, ends: Option<Ends>, now: u64) {
        self.failed_glances = ends.as_ref().map_or(self.failed_glances + 1, |_| 0);
        self.are_unreadable |= self.failed_glances >= MAX_FAILED_GLANCES;
        match ends {
            Some(ends) => (self.glanced, self.are_held) = ((count, ends), None),
            None => self.glance_due = now + RETRY_TICKS,
        }
    }
}

impl Store {
    /// The listing is from the tick `listed_at`.
    pub(super) fn look_for_strangers(&mut self, listing: &Listing, listed_at: u64) {
        let ours = self.files().into_iter().map(|file| file.name.clone());
        let (names, it) = (
            BTreeSet::from_iter(&listing.names),
            &mut self.maintenance.strangers,
        );
        it.suspected_at.take_if(|at| *at < listed_at);
        it.known.retain(|name| names.contains(name));
        it.known.extend(ours);
        for &name in names.iter().filter(|name| !it.known.contains(**name)) {
            if self.log.recognize(name).is_some() {
                it.names.insert(name.clone());
            } else if listing.newcomer.is_some() && Kind::of(name).is_some() {
                // It may be under a key that a later registry gave.
                it.are_unreadable |= !name.ends_with(".new");
            }
        }
        it.known_sizes.retain(|name, _| it.known.contains(name));
        for (name, &size) in &listing.longer {
            // † A file is not ours by its name alone.
            if it.known_sizes.insert(name.clone(), size) < Some(size) {
                it.names.insert(name.clone());
            }
        }
        it.newcomer = listing.newcomer;
        if it.are_absent() {
            self.move_in();
        } else {
            let is_ours = |name: &&String| self.log.recognize(name).is_some();
            it.listed = names.into_iter().filter(is_ours).cloned().collect();
        }
    }

    fn move_in(&mut self) {
        if let Some(folder) = self.maintenance.strangers.newcomer.take() {
            self.shared.disk.move_to(folder);
        }
    }

    pub(super) fn strangers_to_glance_at(&self) -> Option<Vec<DataFile>> {
        let Strangers { names, glanced, .. } = &self.maintenance.strangers;
        (names.len() != glanced.0
            && self.maintenance.ticks >= self.maintenance.strangers.glance_due)
            .then(|| self.strange_files().collect())
    }

    fn strange_files(&self) -> impl Iterator<Item = DataFile> {
        (self.maintenance.strangers.names.iter()).filter_map(|it| self.log.recognize(it))
    }

    /// Whether it makes nothing durable, since its folder may have other files of this node.
    pub fn is_paused(&self) -> bool {
        !self.maintenance.strangers.are_absent()
    }

    /// Whether it has found such files, and knows what it can of them.
    pub fn has_strangers(&self) -> bool {
        let it = &self.maintenance.strangers;
        it.are_unreadable || (!it.names.is_empty() && it.names.len() == it.glanced.0)
    }

    /// Tells it, by their last headers, whether they are of the present history.
    pub fn judge_strangers(&mut self, is_held: impl Fn(&Header) -> Option<bool>) {
        let has_some = self.has_strangers();
        let it = &mut self.maintenance.strangers;
        let Ends { applied, stored } = &it.glanced.1;
        it.are_held = (has_some && applied.height > 0)
            .then(|| is_held(applied))
            .flatten();
        it.have_other_block = has_some && stored.as_ref().and_then(is_held) == Some(false);
    }

    /// † Any other state may be the true one, whatever the registry says: it may have started on old files too.
    fn is_past_strangers(&self) -> bool {
        let (ours, it) = (&self.applied, &self.maintenance.strangers);
        let theirs = &it.glanced.1.applied;
        let is_earlier = theirs.height <= ours.height && theirs.version <= ours.version;
        let is_akin = it.are_held.unwrap_or(
            theirs.height == 0 || theirs.version >> ERA_SHIFT == ours.version >> ERA_SHIFT,
        );
        // † That block may have an acknowledged write. Only writes of its own are a reason to go on without it.
        let is_akin = is_akin && (!it.have_other_block || ours.version > theirs.version);
        let are_read = self.has_strangers() && !it.are_unreadable;
        are_read && ours.height > 0 && self.has_all_records() && is_earlier && is_akin
    }

    /// For when no later block is anchored.
    pub(super) fn pass_strangers_if_settled(&mut self) {
        if self.is_past_strangers() {
            // They may have read as zeros, be of another history, or have the last of a value that is missing.
            let it = &self.maintenance.strangers;
            let is_unknown = it.are_held.is_none() || it.have_other_block;
            self.pass_strangers(is_unknown || self.missing_values() > 0);
        }
    }

    /// For when it [has strangers](Self::has_strangers) and has not passed them. Returns false if theirs is the state to go on from.
    pub fn outranks_strangers(&mut self) -> bool {
        let theirs = self.maintenance.strangers.glanced.1.applied.height;
        let outranks = self.is_past_strangers() && (1..self.applied.height).contains(&theirs);
        if outranks {
            self.pass_strangers(true);
        }
        outranks
    }

    fn pass_strangers(&mut self, keeps_them: bool) {
        let highest = self.strange_files().map(|it| it.order).max().unwrap_or(0);
        let strangers = &mut self.maintenance.strangers;
        if keeps_them {
            let label = format!("found-{}", self.applied.height);
            (self.log).set_aside(label, std::mem::take(&mut strangers.listed));
        }
        strangers.known.append(&mut strangers.names);
        strangers.glanced.0 = 0;
        // † A start goes by the highest numbers, and removes the files below them.
        self.log.skip_past(highest);
        self.rewrite();
        self.move_in();
    }
}
