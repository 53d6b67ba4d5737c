//! The oracle for runs in which any disks may go back. It keeps a tree of blocks, and for each
//! acknowledged write and order it knows who could still tell of it.
//!
//! Such a fact may be missing only where no design could know better, or the admins gave it up.

mod excuses;
mod facts;
mod foundings;
mod guarantee;
mod lines;
mod loans;
mod memory;
mod numbers;
mod recoveries;
mod serving;
mod tree;
mod verdict;
mod witnessed;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use kedge_core::{
    guard::Guard,
    ids::{Hash, IncarnationId, NodeId},
    view::{Slot, SlotState, View},
};

pub(crate) use facts::{Effect, Fact};
pub(crate) use lines::Line;
pub(crate) use memory::Past;
pub(crate) use recoveries::Ordered;
pub(crate) use tree::name_of;

use crate::world::{MachineId, Pid};

#[derive(Default)]
pub(crate) struct Forks {
    /// How often each excuse was needed, and how much else happened.
    pub counts: BTreeMap<String, u64>,
    /// Platforms that the true admins have ordered revoked, in any history. They have no say.
    pub outcasts: BTreeSet<MachineId>,
    /// Those of every view so far, with which disks' keys are mixed.
    pub(super) guards: Vec<Vec<Guard>>,
    /// Every process that has had a slot, in any history.
    pub(super) registered: BTreeSet<IncarnationId>,
    /// Their nodes.
    seated: BTreeSet<NodeId>,
    /// What the orders of admins out of office did.
    trespasses: Vec<(Effect, Line)>,
    /// Each key node that has been ordered restored, with the admins who signed that.
    /// A refusal ends that, as does their next revocation of it.
    pub restored: BTreeSet<(NodeId, Line)>,
    /// The highest of any view. Each adoption that repeats a release's revocation raises it.
    pub key_generation: u32,
    /// Each silent member that was being dropped, and each node that was restored, with the epoch.
    may_return: BTreeSet<(NodeId, u64)>,
    /// The era and epoch of the last view that was seen, and its members.
    last_members: (u32, u64, Vec<Arc<Slot>>),
    /// The admins of every view so far.
    took_office: BTreeSet<Line>,
    /// When each branch was first in a view, by its first epoch.
    branches_seen: HashMap<u64, Duration>,
    /// By number.
    foundings: BTreeMap<u64, foundings::Founding>,
    /// The founding under which each `admin set` was signed.
    named_under: HashMap<Hash, u64>,
    /// What each recovery must not have brought back, by the first epoch after it.
    banished: HashMap<u64, BTreeSet<Fact>>,
    excuses: excuses::Excuses,
    keepers: guarantee::Keepers,
    witnessed: Option<witnessed::Witnessed>,
    look: Option<foundings::Look>,
    /// Found while a machine was stopped, and reported at the next look.
    broken: Option<crate::Violation>,
    tree: tree::Tree,
    /// By borrower, oldest first.
    loans: HashMap<Pid, Vec<loans::Lending>>,
    facts: BTreeMap<Fact, facts::Standing>,
    nodes: BTreeMap<MachineId, memory::Memory>,
    /// When each key node last ran.
    stopped_at: BTreeMap<MachineId, Duration>,
    registry: memory::Registry,
    recoveries: recoveries::Recoveries,
    numbers: numbers::Numbers,
    /// The writes that the real library has been shown, each with the time.
    library_saw: BTreeMap<usize, Duration>,
}

impl Forks {
    pub(super) fn note_view(&mut self, view: &View, now: Duration) {
        self.excuses.note_view(view);
        self.keepers.note_view(view, now);
        (self.registered).extend(view.incarnations().map(|it| it.2.id));
        for slot in view.slots.values() {
            self.seated.insert(slot.node);
            if slot.is_silent && self.is_silent(slot) {
                self.may_return.insert((slot.node, view.epoch));
            }
        }
        self.note_unseen_drops(view);
        self.key_generation = self.key_generation.max(view.key_generation);
        self.see_foundings(view, now);
        self.took_office.insert(Line::in_office(view));
        let guards = &view.policy.custody.guards;
        if !self.guards.contains(guards) {
            self.guards.push(guards.clone());
        }
    }

    /// A leader may begin a drop just before it is lost, so that no view shows the mark.
    fn note_unseen_drops(&mut self, view: &View) {
        let members = (view.slots.values()).filter(|it| it.state == SlotState::Member);
        let now = (view.era, view.epoch, members.cloned().collect());
        let (era, epoch, before) = std::mem::replace(&mut self.last_members, now);
        if view.drop_floor().is_none() || era != view.era || !view.has_been_through(epoch) {
            return;
        }
        for slot in before {
            let is_gone = (view.seat_of_node(&slot.node))
                .is_none_or(|it| view.slots[&it].state != SlotState::Member);
            let was_ordered = self.excuses.removals.contains(&slot.node) || view.is_banned(&slot);
            if is_gone && !was_ordered && !slot.is_removed() && self.is_silent(&slot) {
                self.may_return.insert((slot.node, epoch));
            }
        }
    }

    pub fn node_is_restored(&mut self, node: NodeId, epoch: u64) {
        if self.seated.contains(&node) {
            self.may_return.insert((node, epoch));
        }
    }

    /// A recovery's own epochs belong to no branch. What its admins restored in them counts from its end, if they stay.
    fn keep_restorations(&mut self, fenced: &View, resumed: &View) {
        let line = Line::in_office(resumed);
        let kept = self.may_return.iter().filter(|&&(node, epoch)| {
            (fenced.epoch..resumed.epoch).contains(&epoch)
                && line == Line::in_office(fenced)
                && self.restored.contains(&(node, line.clone()))
        });
        let kept = Vec::from_iter(kept.map(|it| (it.0, resumed.epoch)));
        self.may_return.extend(kept);
    }

    pub fn count(&mut self, what: &str) {
        *self.counts.entry(what.to_owned()).or_default() += 1;
    }
}

impl crate::world::World {
    pub(crate) fn forks(&mut self) -> &mut Forks {
        self.oracle.forks.as_mut().expect("the run began with it")
    }

    pub(crate) fn known_forks(&self) -> &Forks {
        self.oracle.forks.as_ref().expect("the run began with it")
    }
}
