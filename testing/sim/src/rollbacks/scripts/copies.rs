//! An acknowledged write that no disk knows to be anchored meets copies of itself, or another term's writes.

use kedge_registry::admin::Recover;

use super::{ANY, LARGE, PLAIN, cluster};
use crate::{
    clients::{Kind, PROBE_CLIENT, Served},
    oracle::forks::name_of,
    rollbacks::{
        hosts::Lot,
        stage::{SECOND, Stage},
    },
    violation::Checked,
    world::{
        DISK_DELAY, MachineId, World,
        network::{Cut, Narrows},
    },
};

/// How many unapplied blocks with writes a power cut would leave there.
fn stored_writes(world: &World, machine: MachineId) -> usize {
    let store = world.open(machine, &world.machines[machine].disk).unwrap();
    let blocks = store.stored_headers().into_iter();
    let blocks = blocks.filter_map(|it| store.block(&it.head().hash));
    blocks.filter(|it| it.entries().len() > 0).count()
}

impl Stage {
    fn run_until(&mut self, what: &str, holds: impl Fn(&World) -> bool) -> Checked {
        let deadline = self.world.now + 10 * SECOND;
        while !holds(&self.world) {
            assert!(self.world.now < deadline, "{what}");
            self.world.run_for(SECOND / 1000)?;
        }
        Ok(())
    }

    fn await_sequencer(&mut self) -> Checked<MachineId> {
        let leads = |world: &World| {
            world
                .running_nodes()
                .any(|it| world.sequencer() == Some(it))
        };
        self.run_until("a term", leads)?;
        Ok(self.world.processes[self.world.sequencer().unwrap()].machine)
    }

    /// Too large for the registry to carry.
    fn begin_write_at(&mut self, machine: MachineId) -> usize {
        let world = &mut self.world;
        let put = Kind::Write(world.put(name_of(world.clients.operations.len()), LARGE));
        world.begin(PROBE_CLIENT, put, Some(world.machines[machine].running[0]))
    }

    fn await_the_answer(&mut self, write: usize) -> Checked {
        self.run_until("an answer", |it| {
            matches!(
                it.clients.operations[write].answer,
                Some(Served::Written(_))
            )
        })
    }

    /// All nodes store one write, and two of them a second, which is returned with the third node. It is acknowledged,
    /// and every disk goes back to just before either was anchored.
    pub(super) fn forget_an_anchor(&mut self) -> Checked<(usize, MachineId)> {
        self.are_writing = false;
        self.pass(SECOND)?;
        let (leads, nodes) = (self.await_sequencer()?, self.world.nodes());
        let behind = nodes.clone().find(|it| *it != leads).unwrap();
        self.world.set_disk_delay(self.world.replicas(), SECOND);
        let mut write = 0;
        for copies in [3, 5] {
            write = self.begin_write_at(leads);
            self.run_until("the write", |world| {
                nodes
                    .clone()
                    .map(|it| stored_writes(world, it))
                    .sum::<usize>()
                    == copies
            })?;
            self.world.network.cuts.push(Cut {
                from: nodes.clone().collect(),
                to: vec![behind],
                until: self.world.now + SECOND / 2,
                holds: false,
            });
        }
        let unanchored = self.mark();
        self.world.set_disk_delay(self.world.replicas(), DISK_DELAY);
        self.await_the_answer(write)?;
        for (_, disk) in &mut self.snapshots[unanchored].disks {
            *disk = disk.after_power_loss();
        }
        self.world.network.narrows = Some(Narrows::new(nodes, 1));
        self.strike_as(unanchored, "bbb bbb");
        Ok((write, behind))
    }

    fn keeps_in_a_plain_recovery(&mut self, write: usize) -> Checked {
        self.strike_as(0, "... ooo");
        self.world.network.narrows = None;
        let status = self.status(self.office.present)?.unwrap();
        self.recover(self.office.present, Recover::default(), &status);
        self.follow_status(2 * SECOND)?;
        assert!(self.office.incident.last_status.contains("under way"));
        self.demand_recovery()?;
        assert_eq!((self.count(PLAIN), self.count(ANY)), (1, 1));
        self.reads_back(write)
    }
}

#[test]
fn a_partial_copy_does_not_outrank_the_original() -> Checked {
    for seed in 0..3 {
        let mut stage = cluster(3, seed)?;
        let (write, behind) = stage.forget_an_anchor()?;
        let leads = stage.await_sequencer()?;
        let holder = (stage.world.nodes()).find(|it| ![leads, behind].contains(it));
        stage.stop(holder.unwrap());
        stage.run_until("a copy", |it| stored_writes(it, behind) >= 2)?;
        let emptied = Lot {
            is_emptied: true,
            ..Lot::default()
        };
        stage.befall(leads, emptied);
        stage.keeps_in_a_plain_recovery(write)?;
    }
    Ok(())
}

/// Nobody follows the sequencer's term, and the other holder gets an old disk.
#[test]
fn a_sequencers_own_copy_does_not_hide_the_original() -> Checked {
    for seed in 0..3 {
        let mut stage = cluster(3, seed)?;
        let (write, behind) = stage.forget_an_anchor()?;
        let leads = stage.await_sequencer()?;
        let holder = (stage.world.nodes()).find(|it| ![leads, behind].contains(it));
        let old = Lot {
            back_to: Some(0),
            ..Lot::default()
        };
        stage.befall(holder.unwrap(), old);
        stage.stop(behind);
        stage.run_until("the copies", |it| stored_writes(it, leads) == 4)?;
        stage.keeps_in_a_plain_recovery(write)?;
    }
    Ok(())
}

/// Two terms begin at one block, so chance decides which has the higher versions. Only one node remembers the second.
fn keeps_the_next_terms_first_write(opens_late: bool) -> Checked {
    for seed in 0..6 {
        let mut stage = cluster(3, seed)?;
        stage.are_writing = false;
        stage.strike_as(0, "... rrr");
        stage.goes_on()?;
        let (first, nodes) = (stage.await_sequencer()?, stage.world.nodes());
        let rest = Vec::from_iter(nodes.clone().filter(|it| *it != first));
        for (from, to) in [(vec![first], rest.clone()), (rest.clone(), vec![first])] {
            let (until, holds) = (stage.world.now + 3 * SECOND, false);
            stage.world.network.cuts.push(Cut {
                from,
                to,
                until,
                holds,
            });
        }
        stage.world.run_for(SECOND / 20)?;
        stage.begin_write_at(first);
        stage.run_until("a dropped write", |it| stored_writes(it, first) == 1)?;
        let (old, write) = (stage.mark(), stage.begin_write_at(rest[0]));
        stage.stop(first);
        stage
            .world
            .set_disk_delay(stage.world.replicas(), SECOND / 5);
        stage.run_until("the next term", |it| stored_writes(it, rest[1]) == 1)?;
        let stored = stage.mark();
        stage
            .world
            .set_disk_delay(stage.world.replicas(), DISK_DELAY);
        stage.await_the_answer(write)?;
        let lot = |machine| Lot {
            back_to: Some(if machine == rest[1] { stored } else { old }),
            ..Lot::default()
        };
        stage.strike(&Vec::from_iter((0..nodes.end).map(lot)));
        if opens_late {
            let disk = stage.world.machines[rest[1]].disk.clone();
            disk.set_syncs_fail(true);
            stage.pass(10 * SECOND)?;
            let status = stage.status(stage.office.present)?.unwrap();
            stage.recover(stage.office.present, Recover::default(), &status);
            stage.follow_status(2 * SECOND)?;
            stage.pass(25 * SECOND)?;
            disk.set_syncs_fail(false);
        }
        stage.demand_recovery()?;
        assert_eq!(stage.count(PLAIN), stage.count(ANY));
        stage.reads_back(write)?;
    }
    Ok(())
}

#[test]
fn a_dropped_write_does_not_outrank_the_first_of_the_next_term() -> Checked {
    keeps_the_next_terms_first_write(false)
}

#[test]
fn nor_while_the_store_that_has_it_fails_to_open() -> Checked {
    keeps_the_next_terms_first_write(true)
}
