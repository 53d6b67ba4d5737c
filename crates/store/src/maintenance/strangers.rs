//! Files of this node that appear while the store runs, as when a volume is mounted late on its folder.
//!
//! They hold another state, and their numbers say nothing about which is later. A start would mix the two. So the store
//! writes, removes and vouches for nothing until it has put its own files after those, or its owner has opened the folder anew.

use std::collections::BTreeSet;

use kedge_core::log::{ERA_SHIFT, Header};

use crate::{Store, file::DataFile};

#[derive(Default)]
pub(super) struct Strangers {
    /// Those that the open has seen, or that the store has made or passed.
    pub known: BTreeSet<String>,
    names: BTreeSet<String>,
    /// How many of them were looked at, and their last header, if that could be read.
    glanced: (usize, Option<Header>),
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

    pub fn glanced(&mut self, count: usize, header: Option<Header>) {
        self.glanced = (count, header);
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
        (names.len() != glanced.0).then(|| self.strange_files().collect())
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

    fn has_a_state(&self) -> bool {
        self.applied.height > 0 && self.has_all_records()
    }

    /// For when no later block is anchored.
    pub(super) fn pass_strangers_if_settled(&mut self, is_confirmed: bool) {
        if !self.has_strangers() || !self.has_a_state() {
            return;
        }
        let (ours, theirs) = (&self.applied, &self.maintenance.strangers.glanced.1);
        let is_earlier = theirs.as_ref().is_some_and(|theirs| {
            (theirs.height <= ours.height && theirs.version <= ours.version)
                && theirs.version >> ERA_SHIFT == ours.version >> ERA_SHIFT
        });
        if is_earlier || is_confirmed {
            // They may have the last of a later history, or of a value that is missing.
            self.pass_strangers(!is_earlier || self.missing_values() > 0);
        }
    }

    /// For when it [has strangers](Self::has_strangers) and can't catch up. Returns false if theirs is the better state to go on from.
    pub fn outranks_strangers(&mut self) -> bool {
        let theirs = self.maintenance.strangers.glanced.1.as_ref();
        let outranks =
            self.has_a_state() && theirs.is_none_or(|it| it.height < self.applied.height);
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
        strangers.glanced(0, None);
        // † A start goes by the highest numbers, and removes the files below them.
        self.log.skip_past(highest);
        self.rewrite();
    }
}
