//! A plain recovery interrupts a cold start that is copying an acknowledged write, which no disk knows to be anchored.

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
            write = self.world.clients.operations.len();
            let put = Kind::Write(self.world.put(name_of(write), LARGE));
            (self.world).begin(PROBE_CLIENT, put, self.world.sequencer());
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
        self.world.run_for(3 * SECOND)?;
        let answer = &self.world.clients.operations[write].answer;
        assert!(matches!(answer, Some(Served::Written(_))));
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
        self.pass(5 * SECOND)?;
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
