//! Who could still tell of a fact, after all that the hosts have done.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kedge_core::{
    branches::Cause,
    ids::IncarnationId,
    status::Refusal,
    view::{Slot, View},
};
use kedge_testkit::MemDisk;

use super::{Effect, Fact, Forks, Line, tree::Writes};
use crate::{
    Promise, Violation,
    world::{MachineId, World},
};

/// A node that has served with a view for this long, past any probation, must have saved it.
const SAVED_AFTER: Duration = Duration::from_secs(1);

/// A key node's: its process's while it runs, and otherwise its disk's.
#[derive(Clone, Default)]
pub(super) struct Memory {
    /// Those that it has applied. One that is only stored looks like one that a failover dropped.
    pub writes: Writes,
    pub orders: BTreeMap<Effect, Seen>,
    /// Its disk was emptied, and it has applied nothing since.
    pub is_blank: bool,
    /// Its disk was damaged, and it has not served for long since. So its saved view may be gone.
    pub is_damaged: bool,
    /// Whether that damage has left it without its view, and without the note of its keys.
    pub has_lost: [bool; 2],
    /// What it knows only since it was given another disk, with how many branches had a block by then.
    pub swapped_in: BTreeMap<Fact, usize>,
    pub running_since: Option<Duration>,
    /// Its process, while that runs and has a reason to talk to the registry.
    talker: Option<IncarnationId>,
    /// The admins who signed the release that it runs.
    pub release_signers: Line,
    serving_since: Option<Duration>,
    /// The last that gave its disk keys.
    view: Option<Arc<View>>,
    /// The last view that it has surely saved, and can show.
    pub saved: Option<Arc<View>>,
    /// That view and each that it has had since, of which its disk may have any.
    pub newest: Vec<Arc<View>>,
    /// A view that it serves with, and since when.
    saving: Option<(Arc<View>, Duration)>,
    /// The writes that it has acknowledged or shown to a client, and has not left behind since.
    pub answered: BTreeSet<usize>,
}

#[derive(Clone)]
pub(super) struct Seen {
    pub at: Duration,
    pub serving_since: Option<Duration>,
    pub is_saved: bool,
    /// Those of that view.
    pub admins: Line,
}

#[derive(Clone, Default)]
pub(super) struct Registry {
    /// The replicas that have lost state, or were answered for, since all last agreed.
    harmed: BTreeSet<MachineId>,
    /// Those that were given a disk of another history, and have not been seen to vote since.
    foreign: BTreeSet<MachineId>,
    /// Each time that more than a minority had.
    pub setbacks: Vec<Duration>,
    pub restarted_at: Duration,
}

/// What the disks knew when they were copied.
pub(crate) struct Past {
    nodes: BTreeMap<MachineId, Memory>,
    registry: Registry,
    in_registry: BTreeSet<Fact>,
}

impl Memory {
    /// Whether its disk has keys that this view does not lead to. It then can't show its data.
    pub fn is_locked_out_by(&self, view: &View) -> bool {
        self.view
            .as_ref()
            .is_some_and(|own| has_more_keys(own, view))
    }

    fn note_view(&mut self, view: &Arc<View>, serves: bool, now: Duration) {
        if !self.newest.iter().any(|it| it.epoch == view.epoch) {
            self.newest.push(view.clone());
        }
        self.saving.take_if(|_| !serves);
        if let Some((saved, _)) = self.saving.take_if(|it| it.1 + SAVED_AFTER <= now) {
            (self.saved, self.newest) = (Some(saved.clone()), vec![saved, view.clone()]);
        }
        if serves {
            self.saving.get_or_insert((view.clone(), now));
        }
    }

    pub fn has(&self, fact: &Fact) -> bool {
        match fact {
            Fact::Write(write) => self.writes.contains_key(write),
            Fact::Order(effect) => self.orders.contains_key(effect),
        }
    }
}

impl Forks {
    pub fn past(&self) -> Past {
        let facts = self.facts.iter().filter(|(_, it)| it.is_in_registry);
        Past {
            nodes: self.nodes.clone(),
            registry: self.registry.clone(),
            in_registry: facts.map(|(fact, _)| fact.clone()).collect(),
        }
    }

    /// Whether the registry may have gone back since then, so that those disks are of another history.
    pub fn has_parted_from(&self, past: &Past) -> bool {
        past.registry.setbacks != self.registry.setbacks
    }

    /// These runs cut no link, so a process is silent only once it has ended or given up.
    pub(super) fn is_silent(&self, slot: &Slot) -> bool {
        let mut running = self.nodes.values().filter(|it| it.running_since.is_some());
        (slot.incarnation.as_ref()).is_none_or(|own| !running.any(|it| it.talker == Some(own.id)))
    }

    pub fn partings(&self) -> u64 {
        self.tree.partings
    }

    pub fn node_goes_back(&mut self, machine: MachineId, past: &Past) {
        let mut then = past.nodes.get(&machine).cloned().unwrap_or_default();
        let before = self.nodes.remove(&machine).unwrap_or_default();
        let since = |fact: &Fact| match before.has(fact) {
            true => before.swapped_in.get(fact).copied(),
            false => Some(self.tree.branches.len()),
        };
        let known = self.facts.keys().filter(|it| then.has(it));
        let swapped_in = known.filter_map(|it| Some((it.clone(), since(it)?)));
        (then.running_since, then.swapped_in) = (None, swapped_in.collect());
        self.nodes.insert(machine, then);
    }

    /// Its saved view may be gone. [`World::has_stopped`] finds out about its blocks.
    pub fn node_is_damaged(&mut self, machine: MachineId, is_emptied: bool) {
        self.node_has_no_view(machine);
        let memory = self.nodes.entry(machine).or_default();
        memory.is_blank |= is_emptied;
        memory.is_damaged = true;
        memory.newest.retain(|_| !is_emptied);
    }

    pub fn node_loses_files(&mut self, machine: MachineId, lost: [bool; 2]) {
        let known = &mut self.nodes.entry(machine).or_default().has_lost;
        *known = [known[0] || lost[0], known[1] || lost[1]];
    }

    #[cfg(test)]
    pub fn has_applied(&self, machine: MachineId, write: usize) -> bool {
        self.nodes[&machine].has(&Fact::Write(write))
    }

    #[cfg(test)]
    pub fn node_forgets_its_writes(&mut self, machine: MachineId) {
        self.nodes.entry(machine).or_default().writes = Writes::default();
    }

    pub fn node_has_no_view(&mut self, machine: MachineId) {
        let memory = self.nodes.entry(machine).or_default();
        (memory.orders, memory.saved) = Default::default();
    }

    /// Every replica has been given its undamaged disk of that time.
    pub fn registry_is_as_in(&mut self, past: &Past) {
        for (fact, standing) in &mut self.facts {
            standing.is_in_registry =
                past.registry.harmed.is_empty() && past.in_registry.contains(fact);
        }
    }
}

impl World {
    pub(crate) fn has_started(&mut self, machine: MachineId) {
        let (now, is_replica) = (self.now, self.replicas().contains(&machine));
        let signers = Line::of(&self.keys.admins.successions);
        if is_replica {
            self.forks().registry.restarted_at = now;
        } else {
            let memory = self.forks().nodes.entry(machine).or_default();
            (memory.running_since, memory.release_signers) = (Some(now), signers);
        }
    }

    /// A key node now knows only what is on its disk.
    pub(crate) fn has_stopped(&mut self, machine: MachineId) {
        let store = self.open(machine, &self.machines[machine].disk);
        let now = self.now;
        let forks = self.forks();
        // The only member sends its blocks to nobody.
        if let Some(store) = &store {
            let headers = store.stored_headers().into_iter();
            (headers.filter_map(|it| store.block(&it.head().hash)))
                .for_each(|it| forks.note_block(&it));
        }
        forks.note_disk(machine, store.as_ref(), now);
        let writes = store.and_then(|it| forks.tree.writes_through(&it.applied().head().hash));
        let memory = forks.nodes.entry(machine).or_default();
        memory.writes = writes.unwrap_or_default();
        if memory.running_since.take().is_some() {
            forks.stopped_at.insert(machine, now);
            let forgotten = memory
                .answered
                .iter()
                .find(|it| !memory.writes.contains_key(it));
            if let Some(write) = forgotten.filter(|_| !memory.is_damaged) {
                forks.broken.get_or_insert(Violation {
                    promise: Promise::P2Saved,
                    what: format!("a value that was read can be undone: machine {machine} has shown write {write}, and its disk does not say that it was anchored"),
                });
            }
        }
        (memory.serving_since, memory.saving, memory.answered) = Default::default();
        memory.orders.retain(|_, it| it.is_saved);
    }

    /// Those who can go on with this node alone, if its disk leaves no doubt of that.
    pub(crate) fn admins_on_sound_disk(&self, machine: MachineId) -> Option<Line> {
        let has_saved = self.known_forks().nodes[&machine].saved.is_some();
        (self.last_admins_of(machine)).filter(|_| has_saved && self.has_sound_disk(machine))
    }

    /// Those of the last view that it has had, unless that revokes it.
    pub(crate) fn last_admins_of(&self, machine: MachineId) -> Option<Line> {
        let last = self.known_forks().nodes[&machine].newest.last()?;
        self.has_a_say(machine, last).then(|| Line::in_office(last))
    }

    pub(crate) fn has_sound_disk(&self, machine: MachineId) -> bool {
        !self.known_forks().nodes[&machine].is_damaged
            && self.has_whole_state(machine, &self.machines[machine].disk)
    }

    /// Whether it has the secret, and a store that does not open.
    pub(crate) fn is_garbled(&self, machine: MachineId) -> bool {
        let disk = &self.machines[machine].disk;
        self.secret_on(machine, disk).is_some() && self.open(machine, disk).is_none()
    }

    #[cfg(test)]
    pub(crate) fn has_unapplied_writes(&self, machine: MachineId) -> bool {
        let store = self.open(machine, &self.machines[machine].disk);
        store.is_some_and(|it| {
            it.stored_headers().pop().map(|it| it.version) > Some(it.applied().version)
        })
    }

    pub(crate) fn has_whole_state(&self, machine: MachineId, disk: &MemDisk) -> bool {
        (self.open(machine, disk)).is_some_and(|it| it.is_whole() && it.applied().height > 0)
    }

    /// Whether it has a whole state, without having written off any record or value.
    pub(crate) fn has_all_data(&self, machine: MachineId) -> bool {
        let disk = &self.machines[machine].disk;
        self.has_whole_state(machine, disk)
            && (self.open(machine, disk)).is_some_and(|it| it.lost().is_none())
    }

    /// A replica's disk goes back, is damaged or is answered for. One from another history outweighs the rest.
    pub(crate) fn replica_is_harmed(&mut self, slot: MachineId, is_of_another_history: bool) {
        let (now, replicas) = (self.now, self.layout.replicas);
        let forks = self.forks();
        forks.registry.harmed.insert(slot);
        forks
            .registry
            .foreign
            .extend(is_of_another_history.then_some(slot));
        if 2 * forks.registry.harmed.len() > replicas || is_of_another_history {
            forks.registry.setbacks.push(now);
            forks.recoveries.forget_the_fence();
            (forks.facts.values_mut()).for_each(|it| it.is_in_registry = false);
        }
    }

    /// Whether a replica may still have another history's log that outranks the leader's, and so wins the next cold start.
    pub(crate) fn may_be_outranked(&mut self) -> bool {
        let mut foreign = std::mem::take(&mut self.forks().registry.foreign);
        let leader = self.ready_leader().map(|it| it.reached());
        foreign.retain(|slot| {
            let registry =
                (self.replica_at(*slot, 0)).and_then(|pid| self.processes[pid].registry());
            registry.is_none_or(|it| !it.is_voting() && Some(it.reached()) > leader)
        });
        self.forks().registry.foreign = foreign;
        !self.forks().registry.foreign.is_empty()
    }

    /// Every replica is up and current, and every node has just served.
    pub(crate) fn all_agree(&mut self, view: &View) {
        let forks = self.forks();
        forks.registry.harmed.clear();
        forks.registry.foreign.clear();
        for (fact, standing) in &mut forks.facts {
            standing.is_in_registry |= match fact {
                Fact::Write(_) => forks.nodes.values().all(|it| it.has(fact)),
                Fact::Order(effect) => effect.is_in(view),
            };
        }
    }

    /// Notes the orders that each running node has in its view.
    pub(crate) fn look_at_views(&mut self) {
        let (now, Some(forks)) = (self.now, &mut self.oracle.forks) else {
            return;
        };
        for (machine, memory) in &mut forks.nodes {
            let pid = self.machines[*machine].running.first();
            let Some(gate) = pid.and_then(|pid| self.processes[*pid].gate()) else {
                continue;
            };
            let node = gate.standing();
            let has_given_up =
                (node.refusal()).is_some_and(|it| it.is_final() || *it == Refusal::Stranger);
            memory.talker = pid
                .map(|it| self.processes[*it].id)
                .filter(|_| !has_given_up);
            let (Some(view), serves) = (&node.view, node.refusal().is_none()) else {
                continue;
            };
            // A node may serve on probation, and must then keep its older view.
            let applied = gate.counters.applied_height.load(Relaxed);
            let saves = serves && view.branches.on_probation(applied).is_none();
            memory.serving_since = saves.then(|| memory.serving_since.unwrap_or(now));
            memory.is_damaged &= memory.serving_since.is_none_or(|it| now < it + SAVED_AFTER);
            memory.has_lost = memory.has_lost.map(|it| it && memory.is_damaged);
            if serves
                || memory
                    .view
                    .as_ref()
                    .is_none_or(|it| has_more_keys(view, it))
            {
                memory.view = Some(view.clone());
            }
            let is_unsaved =
                |it: &Memory| it.saved.as_ref().is_none_or(|it| it.epoch != view.epoch);
            let was_unsaved = is_unsaved(memory);
            memory.note_view(view, saves, now);
            let is_cold = (view.branches.last()).is_some_and(|it| it.cause == Cause::ColdStart);
            if is_cold && was_unsaved && !is_unsaved(memory) {
                *(forks.counts.entry("views saved after a cold start".into())).or_default() += 1;
            }
            let (line, founding) = (Line::in_office(view), forks.foundings.get(&view.founding()));
            let orders = forks.facts.iter().rev();
            for (fact, standing) in orders.take_while(|it| matches!(it.0, Fact::Order(_))) {
                let Fact::Order(effect) = fact else { continue };
                // A view that no majority has borne out may be a false one, and counts only for what it revokes.
                if effect.is_in(view)
                    && (serves || effect.is_revocation() || memory.orders.contains_key(effect))
                {
                    let seen = memory.orders.entry(effect.clone()).or_insert(Seen {
                        at: now,
                        serving_since: None,
                        is_saved: false,
                        admins: Line::default(),
                    });
                    seen.admins.clone_from(&line);
                    seen.serving_since = saves.then(|| seen.serving_since.unwrap_or(now));
                    seen.is_saved |= seen.serving_since.is_some_and(|it| now >= it + SAVED_AFTER);
                } else if founding.is_some_and(|it| it.gave_up.contains(fact))
                    || (serves && standing.is_met(effect, view))
                {
                    memory.orders.remove(effect);
                }
            }
        }
    }
}

fn has_more_keys(view: &View, other: &View) -> bool {
    let known = &other.policy.custody.guards;
    view.key_generation > other.key_generation
        || !(view.policy.custody.guards.iter()).all(|it| known.contains(it))
}
