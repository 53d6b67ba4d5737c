//! What the admins have signed away, and whom the cluster must hear beyond [the guarantee](super::guarantee).
//!
//! It goes by what the hosts did and the admins signed. Whether the cluster admits a node, or awaits it, is no ground.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use kedge_core::{
    ids::NodeId,
    view::{SlotState, View},
};
use kedge_registry::admin::Action;

use super::{Effect, Fact, Forks, Line, memory::Memory};
use crate::world::{MachineId, World};

/// A node that has run beside the registry for less than this counts as off.
const HEARD_AFTER: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Excuses {
    /// The admins have signed that no minority which is off is awaited.
    is_standing: bool,
    /// When they last signed that what only this node has may be lost.
    losses: BTreeMap<NodeId, Duration>,
    /// Each node whose removal they have signed.
    pub removals: BTreeSet<NodeId>,
    /// The members with which each branch began, by its first epoch. Old disks can't name a later one.
    rolls: HashMap<u64, BTreeSet<NodeId>>,
}

impl Excuses {
    /// Whether the admins have given up what only this node has, of what was done by then.
    pub fn covers(&self, node: &NodeId, done_at: Duration) -> bool {
        self.is_standing || self.losses.get(node) >= Some(&done_at)
    }

    pub fn note_view(&mut self, view: &View) {
        let members = (view.slots.values()).filter(|it| it.state == SlotState::Member);
        (self.rolls.entry(view.branches.since_epoch()))
            .or_insert_with(|| members.map(|it| it.node).collect());
    }
}

impl Forks {
    pub fn order_is_signed(&mut self, action: &Action, now: Duration) {
        let excuses = &mut self.excuses;
        match action {
            Action::ExcuseAbsent(true) => excuses.is_standing = true,
            Action::RemoveWithLoss(nodes) => {
                excuses.losses.extend(nodes.iter().map(|it| (*it, now)));
                excuses.removals.extend(nodes);
            }
            Action::AbandonWitnesses => self.witnessed = None,
            Action::SetWitnesses(members) if members.is_empty() => self.witnessed = None,
            Action::Remove(nodes) => excuses.removals.extend(nodes),
            _ => {}
        }
    }

    /// Whether the node had the fact when the request began.
    fn knew(&self, memory: &Memory, fact: &Fact, view: &View, began: Duration) -> bool {
        match fact {
            // A client's retry may have made a lost write again while this request waited.
            Fact::Write(write) => {
                (memory.writes.get(write)).is_some_and(|it| !self.is_given_since(*it, began))
            }
            // It may have been ordered again just now, or by admins who have been replaced since.
            Fact::Order(effect) => memory.orders.get(effect).is_some_and(|seen| {
                seen.at < began
                    && (!effect.is_revocation() || seen.admins.includes(&Line::in_office(view)))
            }),
        }
    }
}

impl World {
    /// Why the cluster should have stopped all the same. This holds for orders too, and for nodes that joined later.
    pub(super) fn who_could_tell(
        &self,
        fact: &Fact,
        view: &View,
        began: Duration,
    ) -> Option<String> {
        let forks = self.known_forks();
        let (standing, excuses) = (&forks.facts[fact], &forks.excuses);
        let knowing = forks.nodes.iter().filter(|(machine, memory)| {
            forks.knew(memory, fact, view, began)
                && self.has_a_say(**machine, view)
                && !forks.was_signed_away(**machine, view, fact)
        });
        let running = knowing.clone().find(|(_, memory)| {
            let since = memory.running_since;
            since.is_some_and(|it| it.max(forks.registry.restarted_at) + HEARD_AFTER <= began)
        });
        if let Some((machine, _)) = running {
            return Some(format!("machine {machine} runs, and remembers it"));
        }

        let branch = view.branches.since_epoch();
        let node = |machine: &MachineId| &self.machines[*machine].node;
        // What a disk brings after the branch's first block counts only once it is heard.
        let first_block = (view.branches.last()).and_then(|it| forks.tree.branch_of(it.term));
        let is_late = |since: &usize| first_block.is_some_and(|it| it < *since);
        let off = knowing.filter(|(machine, memory)| {
            !memory.swapped_in.get(fact).is_some_and(is_late)
                && excuses.losses.get(node(machine)) < Some(&standing.done_at)
        });
        let mut off = Vec::from_iter(off.map(|it| *it.0));
        let must_be_heard = |machine: &&MachineId| {
            let times = (forks.stopped_at.get(machine)).zip(forks.branches_seen.get(&branch));
            let has_run_with_an_older_disk = forks.nodes[machine].swapped_in.contains_key(fact)
                && times.is_some_and(|(stopped, began)| began <= stopped);
            excuses.rolls[&branch].contains(node(machine)) && !has_run_with_an_older_disk
        };
        if let Some(machine) = (off.iter().find(must_be_heard)).filter(|_| !excuses.is_standing) {
            return Some(format!(
                "machine {machine} remembers it, and is off with no excuse"
            ));
        }
        let members = self.members_of(view);
        off.retain(|it| members.contains(it));
        (2 * off.len() >= members.len())
            .then(|| format!("every majority has one of {off:?}, which remember it"))
    }

    /// The admins have not revoked it.
    pub(super) fn has_a_say(&self, machine: MachineId, view: &View) -> bool {
        let is_outcast = (self.oracle.forks.iter()).any(|it| it.outcasts.contains(&machine));
        !is_outcast && !Effect::RevokedNode(self.machines[machine].node).is_in(view)
    }
}
