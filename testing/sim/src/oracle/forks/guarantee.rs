//! [The guarantee](../../../../../docs/trust-model.md#the-guarantee), clause by clause. Nothing else excuses an older answer.
//!
//! It goes by what the hosts did and the admins signed. These runs clone no server.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use kedge_core::{
    ids::NodeId,
    log::Header,
    view::{SlotState, View},
};
use kedge_store::Store;

use super::{Fact, Forks};
use crate::world::{MachineId, World};

#[derive(Default)]
pub(super) struct Keepers {
    /// By each branch's first epoch.
    starts: HashMap<u64, Start>,
    /// Since when each write has been on each node's disk, without a break.
    on_disk: BTreeMap<MachineId, BTreeMap<usize, Duration>>,
}

/// The moment from which the registry went on.
struct Start {
    seen_at: Duration,
    unrevoked_members: BTreeSet<NodeId>,
}

impl Keepers {
    pub fn note_view(&mut self, view: &View, now: Duration) {
        let members =
            (view.slots.values()).filter(|it| it.state == SlotState::Member && !view.is_banned(it));
        let start = self.starts.entry(view.branches.since_epoch());
        start.or_insert_with(|| Start {
            seen_at: now,
            unrevoked_members: members.map(|it| it.node).collect(),
        });
    }

    /// The first time since `done_at` that the view's history went on from the replicas' disks.
    fn start_after(&self, done_at: Duration, view: &View) -> Option<&Start> {
        let mut starts = (view.branches.0.iter()).filter_map(|it| self.starts.get(&it.epoch));
        starts.find(|it| done_at <= it.seen_at)
    }
}

impl Forks {
    /// `store` is what a power cut would leave. A write counts once it is stored, whether or not the node has heard of its anchor.
    pub(super) fn note_disk(&mut self, machine: MachineId, store: Option<&Store>, now: Duration) {
        let mut writes = BTreeSet::new();
        if let Some(store) = store.filter(|it| it.is_whole()) {
            let mut tips = BTreeSet::from([store.applied().head().hash]);
            writes.extend(
                self.tree
                    .writes_through(&store.applied().head().hash)
                    .iter()
                    .flat_map(|it| it.keys()),
            );
            let mut stored = store.stored_headers();
            stored.sort_by_key(|it: &Header| it.height);
            for header in stored {
                let hash = header.head().hash;
                // A write that was sent again may be in a block that a failover dropped, too.
                if let Some(anchored) = self.tree.writes_through(&hash)
                    && tips.contains(&header.parent)
                {
                    tips.insert(hash);
                    writes.extend(anchored.keys());
                }
            }
        }
        let on_disk = self.keepers.on_disk.entry(machine).or_default();
        let since = |write| (write, *on_disk.get(&write).unwrap_or(&now));
        *on_disk = writes.into_iter().map(since).collect();
    }
}

impl World {
    /// In a disaster, for the nodes that run through it.
    pub(crate) fn look_at_disks(&mut self) {
        for machine in self.nodes() {
            if !self.machines[machine].running.is_empty() {
                let (store, now) = (self.open(machine, &self.machines[machine].disk), self.now);
                self.forks().note_disk(machine, store.as_ref(), now);
            }
        }
    }

    /// Why the guarantee holds for this write, which a request that began then must therefore see.
    pub(super) fn why_it_is_guaranteed(
        &self,
        fact: &Fact,
        view: &View,
        began: Duration,
    ) -> Option<String> {
        let forks = self.known_forks();
        let standing = &forks.facts[fact];
        if forks.was_witnessed(fact, began) {
            return Some("it was acknowledged under witnesses".to_owned());
        }
        // A request that was under way may have had its confirm before the replicas got these disks.
        if standing.is_in_registry && forks.registry.setbacks.last() < Some(&began) {
            return Some("the registry has not lost it".to_owned());
        }
        let Fact::Write(write) = fact else {
            return None;
        };
        let start = forks.keepers.start_after(standing.done_at, view)?;
        let (machine, _) = forks.keepers.on_disk.iter().find(|&(&machine, on_disk)| {
            let node = &self.machines[machine].node;
            let is_covered = forks.excuses.covers(node, standing.done_at)
                || forks.was_signed_away(machine, view, fact);
            on_disk.get(write).is_some_and(|it| *it <= start.seen_at)
                && start.unrevoked_members.contains(node)
                && !is_covered
        })?;
        Some(format!(
            "machine {machine} was a member when the registry went on without it, and still has it"
        ))
    }
}
