//! Files of this node that appear while the store runs, as when a volume is mounted late on its folder.
//!
//! They hold another state, and their numbers say nothing about which is later. A start would mix the two. So the store
//! writes, removes and vouches for nothing until it has put its own files after those, or its owner has opened the folder anew.

use std::collections::BTreeSet;

use kedge_core::log::{ERA_SHIFT, Header};

use crate::{Store, file::DataFile};

/// After a failed read.
const RETRY_TICKS: u64 = 10;

#[derive(Default)]
pub(super) struct Strangers {
    /// Those that the open has seen, or that the store has made or passed.
    pub known: BTreeSet<String>,
    names: BTreeSet<String>,
    /// How many of them were read, and their last header.
    glanced: (usize, Header),
    /// The first tick at which they may be read again.
    glance_due: u64,
    /// Whether that header is of the present history, if anything tells.
    are_held: Option<bool>,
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
        self.names.is_empty() && self.suspected_at.is_none()
    }

    pub fn glanced(&mut self, count: usize, header: Option<Header>, now: u64) {
        match header {
            Some(header) => (self.glanced, self.are_held) = ((count, header), None),
            None => self.glance_due = now + RETRY_TICKS,
        }
    }
}

impl Store {
    /// `names` were in the folder at the tick `listed_at`.
    pub(super) fn look_for_strangers(&mut self, names: &[String], listed_at: u64) {
        let ours = self.files().into_iter().map(|file| file.name.clone());
        let (names, it) = (BTreeSet::from_iter(names), &mut self.maintenance.strangers);
        it.suspected_at.take_if(|at| *at < listed_at);
        it.known.retain(|name| names.contains(name));
        it.known.extend(ours);
        let new = names.into_iter().filter(|name| !it.known.contains(*name));
        (it.names).extend(
            new.filter(|name| self.log.recognize(name).is_some())
                .cloned(),
        );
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

    /// Whether it has found such files, and knows what they hold.
    pub fn has_strangers(&self) -> bool {
        let Strangers { names, glanced, .. } = &self.maintenance.strangers;
        !names.is_empty() && names.len() == glanced.0
    }

    /// Tells it, by their last header, whether they are of the present history.
    pub fn judge_strangers(&mut self, is_held: impl FnOnce(&Header) -> Option<bool>) {
        let has_some = self.has_strangers();
        let it = &mut self.maintenance.strangers;
        it.are_held = (has_some && it.glanced.1.height > 0)
            .then(|| is_held(&it.glanced.1))
            .flatten();
    }

    /// † Any other state may be the true one, whatever the registry says: it may have started on old files too.
    fn is_past_strangers(&self) -> bool {
        let (ours, it) = (&self.applied, &self.maintenance.strangers);
        let theirs = &it.glanced.1;
        let is_earlier = theirs.height <= ours.height && theirs.version <= ours.version;
        let is_akin = it.are_held.unwrap_or(
            theirs.height == 0 || theirs.version >> ERA_SHIFT == ours.version >> ERA_SHIFT,
        );
        self.has_strangers() && ours.height > 0 && self.has_all_records() && is_earlier && is_akin
    }

    /// For when no later block is anchored.
    pub(super) fn pass_strangers_if_settled(&mut self) {
        if self.is_past_strangers() {
            // They may have read as zeros, be of another history, or have the last of a value that is missing.
            let is_unknown = self.maintenance.strangers.are_held.is_none();
            self.pass_strangers(is_unknown || self.missing_values() > 0);
        }
    }

    /// For when it [has strangers](Self::has_strangers) and has not passed them. Returns false if theirs is the state to go on from.
    pub fn outranks_strangers(&mut self) -> bool {
        let theirs = self.maintenance.strangers.glanced.1.height;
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
            (self.log).set_aside(label, strangers.names.iter().cloned().collect());
        }
        strangers.known.append(&mut strangers.names);
        strangers.glanced.0 = 0;
        // † A start goes by the highest numbers, and removes the files below them.
        self.log.skip_past(highest);
        self.rewrite();
    }
}
