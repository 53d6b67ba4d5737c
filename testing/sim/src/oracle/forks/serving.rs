//! What an answer may lack.

use std::{collections::BTreeSet, time::Duration};

use kedge_core::{
    view::{SlotState, View},
    write::Outcome,
};

use super::{Effect, Fact, facts::Standing, tree::write_of};
use crate::{
    clients::{Kind, Served},
    oracle::require,
    violation::Checked,
    world::{MachineId, World},
};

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

        let (now, forks) = (self.now, self.forks());
        forks.serves_the_last_founding(&view, began, now)?;
        forks.excuses.note_view(&view);
        forks.keepers.note_view(&view, now);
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
            let telling = (self.why_it_is_guaranteed(fact, &view, began))
                .or_else(|| self.who_could_tell(fact, &view, began));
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
            (shown.found.iter()).for_each(|it| forks.acknowledge(Fact::Write(*it), now));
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
