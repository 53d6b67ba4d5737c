//! How soon a loaded cluster is back after a shock to its registry, or to every process.

use std::time::Duration;

use kedge_core::write::Outcome;

use crate::{
    clients::{Kind, Load, PROBE_CLIENT, Served},
    cuts::settled,
    oracle::require,
    violation::Checked,
    world::{Ending, MachineId, World},
};

const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(20);
const WATCHED_FOR: Duration = Duration::from_secs(5);
/// A probe that takes longer is counted as failed.
const PROMPT: Duration = Duration::from_millis(700);

fn loaded(seed: u64) -> Checked<World> {
    let mut world = settled(15, seed)?;
    world.set_load(Some(Load::Mixed(Duration::from_millis(5))));
    world.run_for(SECOND + SECOND / 7 * seed as u32)?;
    Ok(world)
}

impl World {
    fn pause(&mut self, machines: &[MachineId], span: Duration) -> Checked {
        let pids = Vec::from_iter(machines.iter().map(|&it| self.machines[it].running[0]));
        for &pid in &pids {
            self.processes[pid].backlog.get_or_insert_default();
        }
        self.run_for(span)?;
        pids.into_iter().for_each(|pid| self.resume(pid));
        Ok(())
    }

    fn restart_after(&mut self, machines: &[MachineId], span: Duration) -> Checked {
        (machines.iter()).for_each(|&machine| self.end_all(machine, Ending::Kill));
        self.run_for(span)?;
        machines.iter().for_each(|&machine| _ = self.boot(machine));
        Ok(())
    }

    /// Reads and writes at each of these nodes in turn. The last to be refused or slow began this late.
    fn require_back(&mut self, nodes: &[MachineId], limit: Duration) -> Checked {
        let (start, mut open, mut last) = (self.now, Vec::new(), Duration::ZERO);
        for (turn, &machine) in nodes.iter().cycle().enumerate() {
            let kind = match turn / nodes.len() % 2 == turn % 2 {
                true => Kind::Write(self.put(format!("shock/{turn}"), 1024)),
                false => Kind::Get("shock/0".into()),
            };
            open.push(self.begin(PROBE_CLIENT, kind, Some(self.machines[machine].running[0])));
            self.run_for(STEP)?;
            open.retain(|&number| {
                let operation = &self.clients.operations[number];
                let is_slow = self.now > operation.started_at + PROMPT;
                if is_slow {
                    last = operation.started_at - start;
                }
                let answer = &operation.answer;
                !is_slow
                    && !matches!(
                        answer,
                        Some(Served::Value(_) | Served::Written(Outcome::Done { .. }))
                    )
            });
            if self.now > start + WATCHED_FOR {
                break;
            }
        }
        println!("back after {last:?}");
        require!(Progress, last <= limit, "requests were late for {last:?}");
        Ok(())
    }
}

#[test]
fn a_stall_of_every_process_costs_little_more() -> Checked {
    for (seed, seconds) in [(0, 3), (1, 3), (2, 3), (3, 10), (4, 10), (5, 10)] {
        let mut world = loaded(seed)?;
        let nodes = Vec::from_iter(world.nodes());
        world.pause(&Vec::from_iter(0..world.machines.len()), seconds * SECOND)?;
        world.require_back(&nodes, SECOND / 2)?;
    }
    Ok(())
}

#[test]
fn a_frozen_region_thaws_unnoticed_by_the_others() -> Checked {
    for seed in 0..3 {
        let mut world = loaded(seed)?;
        let region = (world.home() + seed as usize) % 3;
        let all = 0..world.machines.len();
        let frozen = Vec::from_iter(all.filter(|&it| world.machines[it].region == region));
        world.pause(&frozen, 12 * SECOND)?;
        world.require_back(&world.sides(region).1, Duration::ZERO)?;
    }
    Ok(())
}

#[test]
fn the_registry_returns_from_an_outage() -> Checked {
    for (seed, seconds) in [(0, 2), (1, 12), (2, 12)] {
        let mut world = loaded(seed)?;
        world.restart_after(&Vec::from_iter(world.replicas()), seconds * SECOND)?;
        world.require_back(&Vec::from_iter(world.nodes()), SECOND)?;
    }
    Ok(())
}

#[test]
fn everything_restarts() -> Checked {
    for seed in 0..3 {
        let mut world = loaded(seed)?;
        world.restart_after(&Vec::from_iter(0..world.machines.len()), Duration::ZERO)?;
        world.require_back(&Vec::from_iter(world.nodes()), 2 * SECOND)?;
    }
    Ok(())
}

#[test]
fn keys_do_not_wait_for_large_stores_to_open_and_reads_do() -> Checked {
    for seed in 0..4 {
        let mut world = loaded(seed)?;
        let nodes = Vec::from_iter(world.nodes());
        let quick = nodes[seed as usize];
        for &node in nodes.iter().filter(|&&it| it != quick) {
            world.machines[node].open_delay = 5 * SECOND;
        }
        let all = Vec::from_iter(0..world.machines.len());
        // Without the last blocks in flight, the quick node would have to wait for the others' disks anyway.
        world.set_load(None);
        world.run_for(SECOND)?;
        let start = world.now;
        world.restart_after([&nodes, &all][seed as usize % 2], Duration::ZERO)?;
        while !nodes.iter().all(|&it| it == quick || world.derives(it)) {
            world.run_for(STEP)?;
            require!(Progress, world.now < start + 3 * SECOND / 2, "no keys yet");
        }
        println!("all derive after {:?}", world.now - start);
        while world.now < start + 7 * SECOND {
            world.run_for(STEP)?;
            let serves = |pid: usize| world.processes[pid].refusal().is_none();
            let is_early = world.now < start + 5 * SECOND && world.in_service().any(serves);
            require!(
                P4Refuse,
                !is_early,
                "a node reads, and most disks are unchecked"
            );
            let has_gap = nodes.iter().any(|&it| it != quick && !world.derives(it));
            require!(Progress, !has_gap, "a node has stopped deriving");
        }
        world.require_back(&nodes, Duration::ZERO)?;
    }
    Ok(())
}

#[test]
fn a_region_is_lost_and_then_each_other_replica_restarts() -> Checked {
    for lost in 0..2 {
        let mut world = loaded(lost as u64)?;
        let (gone, left): (Vec<_>, Vec<_>) =
            (0..world.machines.len()).partition(|&it| world.machines[it].region == lost);
        gone.into_iter()
            .for_each(|machine| world.end_all(machine, Ending::Kill));
        world.run_for(4 * SECOND)?;
        for replica in world.replicas().filter(|it| left.contains(it)) {
            world.restart_after(&[replica], Duration::ZERO)?;
            world.require_back(&world.sides(lost).1, 2 * SECOND)?;
        }
    }
    Ok(())
}
