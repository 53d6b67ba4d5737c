//! What an answer may lack.

use std::{collections::BTreeSet, time::Duration};

use kedge_core::{
    status::Refusal,
    view::{SlotState, View},
    write::Outcome,
};

use super::{Effect, Fact, Line, facts::Standing, tree::write_of};
use crate::{
    clients::{Kind, Served},
    oracle::require,
    violation::Checked,
    world::{MachineId, World},
};

/// A node that has run beside the registry for this long has been heard.
const HEARD_AFTER: Duration = Duration::from_secs(4);

const ORDERS_ARRIVE_WITHIN: Duration = Duration::from_secs(1);

/// What an answer to a read says of the writes.
struct Shown {
    versions: Vec<(usize, u64)>,
    /// The one that was asked for, unless all were.
    only: Option<usize>,
    found: BTreeSet<usize>,
}

impl Shown {
    fn of(kind: &Kind, served: &Served) -> Option<Self> {
        let (versions, only): (Vec<_>, _) = match (kind, served) {
            (Kind::Get(name), Served::Value(found)) => {
                let write = write_of(name)?;
                (found.iter().map(|it| (write, it.0)).collect(), Some(write))
            }
            (Kind::List(""), Served::Page(page)) if page.next.is_none() => {
                let version = |(name, version): &(String, u64)| Some((write_of(name)?, *version));
                (page.secrets.iter().filter_map(version).collect(), None)
            }
            (Kind::Write(write), Served::Written(Outcome::Done { version })) => {
                let write = write_of(&write.name)?;
                (vec![(write, *version)], Some(write))
            }
            _ => return None,
        };
        Some(Self {
            found: versions.iter().map(|it| it.0).collect(),
            versions,
            only,
        })
    }

    fn lacks(&self, write: usize) -> bool {
        self.only.is_none_or(|it| it == write) && !self.found.contains(&write)
    }
}

impl World {
    /// A node is about to answer a read, or to acknowledge a write.
    pub(crate) fn serves_all_that_is_known(&mut self, attempt: usize, served: &Served) -> Checked {
        let attempt = &self.clients.attempts[attempt];
        let (pid, operation) = (attempt.node, &self.clients.operations[attempt.operation]);
        let (began, is_write) = (operation.started_at, matches!(served, Served::Written(_)));
        let process = &self.processes[pid];
        let (name, machine) = (process.name, process.machine);
        let view = process.gate().and_then(|it| it.standing().view.clone());
        let (Some(shown), Some(view)) = (Shown::of(&operation.kind, served), view) else {
            return Ok(());
        };
        self.generation_gives_one_key(pid)?;
        self.no_former_admins_order_counts(&view)?;

        let forks = self.forks();
        let loan = forks
            .loan_of(pid, &shown.versions, began)
            .filter(|_| !is_write);
        let (reader, applied) = match loan {
            Some(it) => (it.lender, it.writes.clone()),
            None => (pid, forks.nodes.entry(machine).or_default().writes.clone()),
        };
        for (write, version) in &shown.versions {
            require!(
                P2Saved,
                applied.get(write) == Some(version),
                "an answer fits no history: {name} shows write {write} as version {version}"
            );
            let banished = self
                .known_forks()
                .banished
                .get(&view.branches.since_epoch());
            require!(
                P2Saved,
                banished.is_none_or(|it| !it.contains(&Fact::Write(*write))),
                "a history that was given up wins a recovery: {name} shows write {write}"
            );
        }
        let lacks = |fact: &Fact, standing: &Standing| match fact {
            Fact::Write(write) if is_write => !applied.contains_key(write),
            Fact::Write(write) => shown.lacks(*write),
            Fact::Order(effect) => !standing.is_met(effect, &view),
        };
        let forks = self.known_forks();
        let due = forks.facts.iter().filter(|(_, it)| it.done_at < began);
        // The sequencer judges a write. The node that answers it has made no confirm for it.
        let is_news = |(fact, it): &(&Fact, &Standing)| {
            is_write && matches!(fact, Fact::Order(_)) && began < it.done_at + ORDERS_ARRIVE_WITHIN
        };
        let due = due.filter(|it| !is_news(it));
        let lacking = due.filter(|it| lacks(it.0, it.1)).map(|it| it.0.clone());
        let lacking = Vec::from_iter(lacking.filter(|it| !forks.has_given_up(view.founding(), it)));
        for fact in &lacking {
            let telling = self.who_could_tell(fact, &view, began);
            require!(
                P2Saved,
                telling.is_none(),
                "an answer lacks what is known: {name} serves without {fact:?}, and {}",
                telling.unwrap_or_default()
            );
        }
        if !lacking.is_empty() {
            self.forks().count("answers behind what none could know");
        }

        let reader = &self.processes[reader];
        let reader = reader.gate().map(|_| reader.machine);
        let (now, forks) = (self.now, self.forks());
        // The registry may have gone back while its anchor was on the way to this node.
        let is_in_registry = forks.registry.setbacks.last() < Some(&began);
        let new = |version| Standing {
            is_in_registry,
            ..Standing::new(now, version)
        };
        // A write that a read has shown counts as one that was acknowledged.
        for (write, version) in &shown.versions {
            forks
                .facts
                .entry(Fact::Write(*write))
                .or_insert_with(|| new(*version));
        }
        if let Some(machine) = reader {
            (forks.nodes.entry(machine).or_default().answered).extend(&shown.found);
        }
        if is_write {
            // What a founding has kept after all, it must go on keeping.
            if let Some(founding) = forks.foundings.get_mut(&view.founding()) {
                (founding.gave_up)
                    .retain(|it| !matches!(it, Fact::Write(it) if applied.contains_key(it)));
            }
            // Clients may use a generation as soon as it is in a view.
            for (number, it) in &view.policy.generations.anchored {
                let fact = Fact::Order(Effect::Generation(*number, it.hash));
                forks.facts.entry(fact).or_insert_with(|| new(0));
            }
        }
        Ok(())
    }

    /// Why the cluster should have stopped, rather than serve without the fact.
    fn who_could_tell(&self, fact: &Fact, view: &View, began: Duration) -> Option<String> {
        let forks = self.oracle.forks.as_ref()?;
        // A request that was under way may have had its confirm before the replicas got these disks.
        if forks.facts[fact].is_in_registry && forks.registry.setbacks.last() < Some(&began) {
            return Some("the registry has not lost it".to_owned());
        }
        let knowing = forks.nodes.iter().filter(|(machine, memory)| {
            memory.has(fact)
                && self.has_a_say(**machine, view)
                && !forks.may_be_stranger(**machine, view)
                && {
                    let effect = match fact {
                        // A client's retry may have made a lost write again while this request waited.
                        Fact::Write(it) => return !forks.is_given_since(memory.writes[it], began),
                        Fact::Order(effect) => effect,
                    };
                    // It may have been ordered again just now, or by admins who have been replaced since.
                    let seen = &memory.orders[effect];
                    seen.at < began
                        && (!effect.is_revocation() || seen.admins.includes(&Line::in_office(view)))
                }
        });
        // A process that was told of its revocation stays out until its restart.
        let is_over = |machine: MachineId| {
            let mut pids = self.machines[machine].running.iter();
            pids.any(|it| self.processes[*it].refusal() == Some(Refusal::Revoked))
        };
        let mut admitted = knowing
            .clone()
            .filter(|it| !self.is_turned_away(*it.0, view) && !is_over(*it.0));
        let heard = admitted.find(|(_, memory)| {
            let since = memory
                .running_since
                .map(|it| it.max(forks.registry.restarted_at));
            since.is_some_and(|since| since + HEARD_AFTER <= began)
        });
        if let Some((machine, _)) = heard {
            return Some(format!("machine {machine} runs, and remembers it"));
        }
        let members = self.members_of(view);
        // A branch asks a majority for its first block. What a disk brings later counts only once it is heard.
        let branch = (view.branches.last()).and_then(|it| forks.tree.branch_of(it.term));
        let is_late = |since: &usize| branch.is_some_and(|it| it < *since);
        let knowing = knowing.filter(|it| !it.1.swapped_in.get(fact).is_some_and(is_late));
        let knowing = Vec::from_iter(knowing.map(|it| it.0).filter(|it| members.contains(it)));
        (2 * knowing.len() >= members.len())
            .then(|| format!("every majority has one of {knowing:?}, which remember it"))
    }

    pub(super) fn has_a_say(&self, machine: MachineId, view: &View) -> bool {
        let is_outcast = (self.oracle.forks.iter()).any(|it| it.outcasts.contains(&machine));
        !is_outcast && !Effect::RevokedNode(self.machines[machine].node).is_in(view)
    }

    pub(crate) fn members_of(&self, view: &View) -> Vec<MachineId> {
        let is_member = |machine: &MachineId| {
            let seat = view.seat_of_node(&self.machines[*machine].node);
            seat.is_some_and(|seat| view.slots[&seat].state == SlotState::Member)
        };
        self.nodes().filter(is_member).collect()
    }

    /// Whatever the hosts do, unless the admins have accepted a loss since.
    pub(crate) fn client_never_reads_behind(&mut self, number: usize, served: &Served) -> Checked {
        let (now, operation) = (self.now, &self.clients.operations[number]);
        let (began, is_real) = (operation.started_at, self.is_real(operation.client));
        let Some(shown) = Shown::of(&operation.kind, served).filter(|_| is_real) else {
            return Ok(());
        };
        let forks = self.forks();
        let accepted_at = forks.recoveries.loss_accepted_at;
        for (write, at) in &forks.library_saw {
            require!(
                P2Saved,
                began <= *at || Some(*at) <= accepted_at || !shown.lacks(*write),
                "a running client reads behind itself: operation {number} lacks write {write}, \
                 which it saw at {at:?}"
            );
        }
        for write in shown.found {
            let at = forks.library_saw.entry(write).or_insert(began);
            if Some(*at) <= accepted_at && Some(began) > accepted_at || *at == began {
                *at = now;
            }
        }
        Ok(())
    }
}
