//! Files of this node that appear while the store runs, as when a volume is mounted late on its folder.
//!
//! They hold another state. The store vouches for none until its own is the anchored one, and its files come after those.

use std::collections::BTreeSet;

use kedge_core::log::{ERA_SHIFT, Header};

use crate::{Store, file::DataFile};

#[derive(Default)]
pub(super) struct Strangers {
    /// Those that the open has seen, or that the store has made or passed.
    pub known: BTreeSet<String>,
    /// All that were not in use, once a start would have taken any of them.
    names: BTreeSet<String>,
    /// How many of them were looked at, and their last header, if that could be read.
    glanced: (usize, Option<Header>),
}

impl Strangers {
    pub fn besides(known: Vec<String>) -> Self {
        Self {
            known: known.into_iter().collect(),
            ..Self::default()
        }
    }

    pub fn are_absent(&self) -> bool {
        self.names.is_empty()
    }

    pub fn glanced(&mut self, count: usize, header: Option<Header>) {
        self.glanced = (count, header);
    }
}

impl Store {
    pub(super) fn look_for_strangers(&mut self, unused: &[String]) {
        let (strangers, from) = (
            &mut self.maintenance.strangers,
            self.maintenance.checkpoints.order(),
        );
        let files = Vec::from_iter(unused.iter().filter_map(|it| self.log.recognize(it)));
        let is_strange = |it: &DataFile| it.order >= from && !strangers.known.contains(&it.name);
        if files.iter().any(is_strange) {
            strangers.names.extend(files.into_iter().map(|it| it.name));
        }
    }

    pub(super) fn strangers_to_glance_at(&self) -> Option<Vec<DataFile>> {
        let Strangers { names, glanced, .. } = &self.maintenance.strangers;
        (names.len() != glanced.0).then(|| self.strange_files().collect())
    }

    fn strange_files(&self) -> impl Iterator<Item = DataFile> {
        (self.maintenance.strangers.names.iter()).filter_map(|it| self.log.recognize(it))
    }

    /// For when no later block is anchored.
    pub(super) fn pass_strangers(&mut self, is_confirmed: bool) {
        let Some(highest) = self.strange_files().map(|it| it.order).max() else {
            return;
        };
        let (ours, Strangers { names, glanced, .. }) = (&self.applied, &self.maintenance.strangers);
        let is_earlier = glanced.1.as_ref().is_some_and(|theirs| {
            (theirs.height <= ours.height && theirs.version <= ours.version)
                && theirs.version >> ERA_SHIFT == ours.version >> ERA_SHIFT
        });
        let is_settled = ours.height > 0 && self.has_all_records() && (is_earlier || is_confirmed);
        if names.len() != glanced.0 || !is_settled {
            return;
        }
        // They may have the last of a later history, or of a value that is missing.
        if !is_earlier || self.missing_values() > 0 {
            let label = format!("found-{}", ours.height);
            self.log.set_aside(label, names.iter().cloned().collect());
        }
        let strangers = &mut self.maintenance.strangers;
        strangers.known.append(&mut strangers.names);
        strangers.glanced(0, None);
        // † A start goes by the highest numbers, and removes the files below them.
        self.log.skip_past(highest);
        self.rewrite();
    }
}
