//! What each `--accept-loss`, a *founding*, really gave up. A node that it did without is a *stranger*.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kedge_core::{
    ids::NodeId,
    view::{Slot, SlotState, View},
};

use super::{Fact, Forks, Line, memory::Memory};
use crate::{
    oracle::require,
    violation::Checked,
    world::{MachineId, Pid, World},
};

/// A node that started or stopped during the recovery is in neither set.
#[derive(Default)]
pub(super) struct Founding {
    pub ended_at: Duration,
    pub heard: BTreeSet<MachineId>,
    pub absent: BTreeSet<MachineId>,
    /// What it had the right to give up, and has not been seen to keep.
    pub gave_up: BTreeSet<Fact>,
    /// Absent nodes' writes that no client had seen by then. Another history may make facts of them.
    /// Each has its version, since a repeat can make the same write again afterwards.
    pub unseen: BTreeSet<(usize, u64)>,
}

/// The leader's state, when the oracle last looked.
pub(super) struct Look {
    leader: Pid,
    view: Arc<View>,
    objectors: Vec<NodeId>,
    actions: u64,
}

/// The numbers of those in its history.
pub(super) fn foundings_of(view: &View) -> impl Iterator<Item = u64> {
    view.branches.foundings().map(|it| it.weighed.founding)
}

impl Forks {
    pub fn last_founding(&self) -> u64 {
        self.foundings.last_key_value().map_or(0, |it| *it.0)
    }

    pub(super) fn has_given_up(&self, founding: u64, fact: &Fact) -> bool {
        (self.foundings.get(&founding)).is_some_and(|it| it.gave_up.contains(fact))
    }

    pub(super) fn lets_a_node_drop(&self, founding: u64, write: usize, version: u64) -> bool {
        self.has_given_up(founding, &Fact::Write(write))
            || (self.foundings.get(&founding))
                .is_some_and(|it| it.unseen.contains(&(write, version)))
    }

    /// The writes that are no facts yet, and that only these nodes have applied.
    pub(super) fn unseen_only_at(&self, absent: &BTreeSet<MachineId>) -> BTreeSet<(usize, u64)> {
        let writes = absent.iter().flat_map(|it| self.nodes[it].writes.iter());
        let is_unseen = |fact: &Fact| {
            let mut holders = self.nodes.iter().filter(|it| it.1.has(fact));
            !self.facts.contains_key(fact) && holders.all(|it| absent.contains(it.0))
        };
        writes
            .map(|(write, version)| (*write, *version))
            .filter(|it| is_unseen(&Fact::Write(it.0)))
            .collect()
    }

    /// A founding may be stored just as a disaster takes its leader, and show only afterwards.
    pub(super) fn see_foundings(&mut self, view: &View, now: Duration) {
        let mut previous = 0;
        for weighed in view.branches.foundings().map(|it| &it.weighed) {
            let is_lost = |(fact, it): &(&Fact, &super::facts::Standing)| match fact {
                Fact::Write(_) => {
                    it.version > weighed.sure_version || self.has_given_up(previous, fact)
                }
                Fact::Order(effect) => !effect.is_in(view),
            };
            if !self.foundings.contains_key(&weighed.founding) {
                let lost = self.facts.iter().filter(is_lost);
                let founding = Founding {
                    ended_at: now,
                    gave_up: lost.map(|it| it.0.clone()).collect(),
                    ..Founding::default()
                };
                self.foundings.insert(weighed.founding, founding);
                self.recoveries.end_the_forgotten();
            }
            previous = weighed.founding;
        }
    }

    /// Limit B: the admins may have done without this node, so what it remembers need stop nothing.
    pub(super) fn may_be_stranger(&self, machine: MachineId, view: &View) -> bool {
        self.was_left_out(machine, view, |_| true)
    }

    /// Whether a founding may have done without this node once it had the fact. None covers what came later.
    pub(super) fn was_signed_away(&self, machine: MachineId, view: &View, fact: &Fact) -> bool {
        let done_at = self.facts[fact].done_at;
        let own = match fact {
            Fact::Write(write) => {
                (self.nodes.get(&machine)).and_then(|it| Some((*write, *it.writes.get(write)?)))
            }
            Fact::Order(_) => None,
        };
        self.was_left_out(machine, view, |it| {
            done_at <= it.ended_at || own.is_some_and(|own| it.unseen.contains(&own))
        })
    }

    fn was_left_out(
        &self,
        machine: MachineId,
        view: &View,
        counts: impl Fn(&Founding) -> bool,
    ) -> bool {
        let Memory { saved, newest, .. } = &self.nodes[&machine];
        let own = saved.as_ref().map_or(0, |it| it.founding());
        let has_other_admins =
            |it: &Arc<View>| !Line::in_office(view).includes(&Line::in_office(it));
        foundings_of(view).filter(|it| own < *it).any(|number| {
            self.foundings.get(&number).is_none_or(|it| {
                counts(it) && (!it.heard.contains(&machine) || newest.iter().any(has_other_admins))
            })
        })
    }

    /// The admins did without this node, and its disk has been through no founding since, nor on a later branch.
    pub(super) fn was_done_without(&self, machine: MachineId, view: &View) -> bool {
        let own = self.nodes[&machine]
            .newest
            .iter()
            .map(|it| it.founding())
            .max();
        let branches = self.nodes[&machine]
            .newest
            .iter()
            .filter_map(|it| it.branches.last());
        // A clock that is ahead may put a branch after the founding, too.
        let began_ms = branches.clone().map(|it| it.began_ms).max();
        let seen_at = (branches.filter_map(|it| self.branches_seen.get(&it.epoch))).max();
        let later = view
            .branches
            .foundings()
            .filter(|it| began_ms <= Some(it.began_ms));
        let later = later
            .map(|it| it.weighed.founding)
            .filter(|it| own < Some(*it));
        (later.filter_map(|it| self.foundings.get(&it)))
            .any(|it| it.absent.contains(&machine) && seen_at <= Some(&it.ended_at))
    }

    /// One leader has had both views, and no recovery lies between them.
    fn only_silent_members_are_dropped(
        &mut self,
        old: &View,
        new: &View,
        was_ordered: bool,
    ) -> Checked {
        let stays = |it: &Slot| {
            it.state == SlotState::Member && !it.leaving && !it.is_silent && !old.is_banned(it)
        };
        for slot in old.slots.values().filter(|it| stays(it)) {
            let now = new.seat_of_node(&slot.node).map(|it| &new.slots[&it]);
            // No view need show a drop's mark. Nothing else takes a member that stays, but an order that names it.
            let is_named = self.excuses.removals.contains(&slot.node) || new.is_banned(slot);
            if now.map_or(!(was_ordered && is_named), |it| it.is_silent) {
                require!(
                    Progress,
                    new.drop_floor().is_some() && self.is_silent(now.unwrap_or(slot)),
                    "a member is dropped without ground: node {}",
                    slot.node
                );
                let is_left = |it: &&Arc<Slot>| it.state == SlotState::Member && !it.leaving;
                let left = new.slots.values().filter(is_left).count();
                let is_only_marked = now.is_some_and(|it| !it.leaving);
                require!(
                    Progress,
                    was_ordered || is_only_marked || Some(left) >= new.drop_floor(),
                    "a drop leaves {left} members, which is below the floor"
                );
                self.may_return.insert((slot.node, new.epoch));
                self.count("silent members dropped");
            }
        }
        Ok(())
    }

    /// A known issue: without its view and its note, a node can tell only by its era that a founding is later than its own.
    fn cannot_date_its_founding(&self, machine: MachineId, view: &View) -> bool {
        let Memory {
            has_lost, newest, ..
        } = &self.nodes[&machine];
        let own = newest.iter().map(|it| it.era).max();
        *has_lost == [true; 2] && view.branches.foundings().all(|it| Some(it.era) <= own)
    }
}

impl World {
    /// No key node may be running to show what it does.
    pub(crate) fn look_at_the_registry(&mut self) -> Checked {
        self.forks().broken.take().map_or(Ok(()), Err)?;
        self.nodes_keep_what_was_given_up()?;
        self.watch_the_recovery()?;
        let (now, before) = (self.now, self.forks().look.take());
        let Some((leader, registry)) = self.leader().zip(self.ready_leader()) else {
            return Ok(());
        };
        let (view, status) = (registry.view().clone(), registry.status());
        self.forks().note_view(&view, now);
        (self
            .forks()
            .branches_seen
            .entry(view.branches.since_epoch()))
        .or_insert(now);
        self.forks().generations_have_one_meaning(&view, now)?;
        if status.recovery.is_some() {
            return Ok(());
        }
        let objectors = status.objectors;
        if let Some(before) = before.filter(|it| it.leader == leader && it.view.era == view.era) {
            let was_ordered = before.actions != status.actions;
            (self.forks()).only_silent_members_are_dropped(&before.view, &view, was_ordered)?;
            self.only_admins_add_nodes(&before.view, &view)?;
            for machine in self.nodes() {
                let node = &self.machines[machine].node;
                require!(
                    Progress,
                    !objectors.contains(node)
                        || before.objectors.contains(node)
                        || !self.known_forks().was_done_without(machine, &view)
                        || self.known_forks().cannot_date_its_founding(machine, &view),
                    "a node that was given up stops the cluster: machine {machine}"
                );
            }
        }
        self.forks().look = Some(Look {
            leader,
            view,
            objectors,
            actions: status.actions,
        });
        Ok(())
    }

    /// The status tells the admins to take this node's data away.
    pub(crate) fn is_rightly_a_stranger(&self, machine: MachineId, view: &View) -> Checked {
        require!(
            NothingLost,
            self.known_forks().may_be_stranger(machine, view),
            "a node that no admin gave up is taken for a stranger: machine {machine}"
        );
        let (memory, disk) = (
            &self.known_forks().nodes[&machine],
            &self.machines[machine].disk,
        );
        require!(
            NothingLost,
            memory.writes.is_empty()
                || self
                    .open(machine, disk)
                    .is_some_and(|it| it.applied().height > 0),
            "a stranger has not kept its disk: machine {machine}"
        );
        Ok(())
    }
}
