//! An orchestrator that knows nothing but `/readyz`.

use std::time::Duration;

use kedge_registry::admin::Action;
use kedge_testkit::MemDisk;
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use strum::VariantArray;

use super::{demand, harm::Harms};
use crate::{
    clients::Load,
    oracle::require,
    progress::PATIENCE,
    violation::Checked,
    world::{Ending, Event, Input, MachineId, World},
};

/// How long a stop may hold requests up.
const PAUSE: Duration = Duration::from_secs(11);
/// For each piece of a copy, so that its end can't hide such a pause.
const CRAWL: Duration = Duration::from_secs(20);
/// Until a supervisor kills what it has asked to stop.
const GRACE: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy, PartialEq, Eq, VariantArray)]
enum Exit {
    Leave,
    Drop,
    Removal,
}

/// Starts a new node in each old one's region, several at once, and stops the old one when the new one is ready.
pub(super) fn replace(world: &mut World, harms: &mut Harms, load: Load) -> Checked {
    world.set_load(Some(load));
    let exit = *Exit::VARIANTS
        .choose(&mut world.rng)
        .expect("there are some");
    harms.count(format!("exit {exit:?}"));
    if exit != Exit::Removal {
        world.order(Action::DropSilentAbove(world.layout.min_nodes));
        world.await_orders()?;
    }
    let mut old = Vec::from_iter(world.nodes());
    if world.one_in(2) {
        old.shuffle(&mut world.rng);
    }
    old.truncate(4);
    for batch in old.chunks(world.rng.random_range(1..=4)) {
        world.piece_delay = [CRAWL, CRAWL, world.up_to(CRAWL / 20)][world.rng.random_range(0..3)];
        let mut pairs = Vec::new();
        for &old in batch {
            let new = world.add_node_in(world.machines[old].region);
            world.boot(new);
            pairs.push((old, new));
        }
        let mut since = world.now;
        while !pairs.is_empty() {
            harms.step(world)?;
            let due = Vec::from_iter(pairs.extract_if(.., |(_, new)| is_ready(world, *new)));
            if !due.is_empty() {
                due.iter().for_each(|(old, _)| retire(world, *old, exit));
                demand::service(world, harms, PAUSE, Duration::ZERO)?;
                since = world.now;
            } else if world.now > since + PAUSE / 2 {
                world.piece_delay = Duration::ZERO;
            }
            let is_in_time = world.now < since + CRAWL + PATIENCE;
            require!(Progress, is_in_time, "no new node of {pairs:?} is ready");
        }
    }
    Ok(())
}

/// Restarts the servers one at a time, some key nodes with empty disks.
pub(super) fn restart(world: &mut World, harms: &mut Harms, load: Load) -> Checked {
    world.set_load(Some(load));
    world.piece_delay = world.up_to(CRAWL / 40);
    let mut all = Vec::from_iter(0..world.machines.len());
    all.shuffle(&mut world.rng);
    let is_gentle = world.one_in(2);
    for machine in all {
        if is_gentle {
            ask_to_stop(world, machine, false);
            let deadline = world.now + GRACE;
            while !world.machines[machine].running.is_empty() && world.now < deadline {
                harms.step(world)?;
            }
        }
        world.end_all(machine, Ending::Kill);
        match world.nodes().contains(&machine) && world.one_in(3) {
            true => crate::disasters::restart_from(world, machine, &MemDisk::default()),
            false => _ = world.boot(machine),
        }
        let deadline = world.now + PATIENCE;
        while !is_ready(world, machine) {
            harms.step(world)?;
            let is_in_time = world.now < deadline;
            require!(Progress, is_in_time, "machine {machine} is not ready");
        }
    }
    Ok(())
}

fn retire(world: &mut World, machine: MachineId, exit: Exit) {
    world.machines[machine].retired = true;
    let ending = [Ending::Kill, Ending::PowerLoss][world.rng.random_range(0..2)];
    match exit {
        Exit::Leave => ask_to_stop(world, machine, true),
        Exit::Drop | Exit::Removal => world.end_all(machine, ending),
    }
    if exit == Exit::Removal {
        world.order(Action::Remove(vec![world.machines[machine].node]));
    }
}

fn ask_to_stop(world: &mut World, machine: MachineId, leave: bool) {
    let pid = world.machines[machine].running[0];
    world.after(Duration::ZERO, Event::Input(pid, Input::Stop { leave }));
}

fn is_ready(world: &mut World, machine: MachineId) -> bool {
    let pid = world.machines[machine].running[0];
    match world.processes[pid].registry() {
        Some(replica) => replica.is_ready() && replica.is_voting(),
        None => world.processes[pid].is_ready(),
    }
}
