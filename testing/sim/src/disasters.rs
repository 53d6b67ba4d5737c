//! What strikes more machines than a majority can mask. Each ends with the step that the runbook
//! gives, after which nothing acknowledged may be missing.

use std::{ops::Range, time::Duration};

use kedge_registry::admin::{Action, Recover};
use kedge_testkit::MemDisk;
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};

use crate::{
    cold_starts::Outage,
    faults::{Fault, Nemesis},
    progress::PATIENCE,
    violation::Checked,
    world::{Ending, MachineId, World, network::Cut},
};

#[derive(Debug, Clone, Copy)]
pub(crate) enum Disaster {
    NodesRolledBack,
    RegistryRolledBack,
    MostNodesLost,
    NeedlessRecovery,
    RevokedInTheDark,
    PowerCutUnderWrites,
}

pub(crate) const DISASTERS: [Disaster; 6] = [
    Disaster::NodesRolledBack,
    Disaster::RegistryRolledBack,
    Disaster::MostNodesLost,
    Disaster::NeedlessRecovery,
    Disaster::RevokedInTheDark,
    Disaster::PowerCutUnderWrites,
];

impl Disaster {
    pub fn strike(self, world: &mut World, nemesis: &mut Nemesis) -> Checked {
        match self {
            Self::NodesRolledBack => roll_back_nodes(world),
            Self::MostNodesLost => lose_most_nodes(world),
            Self::RegistryRolledBack => {
                let are_empty = roll_back_registry(world)?;
                recover(world, nemesis, are_empty)
            }
            Self::RevokedInTheDark => revoke_in_the_dark(world, nemesis),
            Self::PowerCutUnderWrites => Outage::draw(world).strike(world),
            Self::NeedlessRecovery => recover(world, nemesis, false),
        }
    }
}

pub(crate) fn order_recovery(world: &mut World, accept_empty: bool) {
    world.order(Action::Recover(recovery(|it| {
        it.accept_empty = accept_empty
    })));
}

pub(crate) fn revoke_a_client(world: &mut World) -> Checked {
    world.revoke_client(1);
    world.demand_progress(PATIENCE)
}

/// Often with more faults while it runs.
fn recover(world: &mut World, nemesis: &mut Nemesis, accept_empty: bool) -> Checked {
    order_recovery(world, accept_empty);
    if world.one_in(3) {
        return Ok(());
    }
    let faults = [
        Fault::Weather,
        Fault::Isolate,
        Fault::PowerLoss,
        Fault::Pause,
        Fault::SlowDisk,
    ];
    nemesis.storm(
        world,
        &faults,
        Duration::from_millis(500),
        Duration::from_secs(3),
    )
}

/// A node, often the sequencer, is revoked, and so is a client. The node's host and an accomplice's
/// freeze their clocks and hear nothing from the registry. Its enclave is broken, and asks every peer
/// for the secret and for blocks.
fn revoke_in_the_dark(world: &mut World, nemesis: &mut Nemesis) -> Checked {
    let pids: Vec<_> = world.in_service().collect();
    let picked: Vec<_> = pids.sample(&mut world.rng, 2).copied().collect();
    let victim = world
        .sequencer()
        .filter(|_| world.one_in(2))
        .unwrap_or(picked[0]);
    let machine = world.processes[victim].machine;
    if nemesis.spend(world, machine).is_none() {
        return Ok(());
    }
    let dark = vec![machine, world.processes[picked[1]].machine];
    let seconds = [4, 4, 10][world.rng.random_range(0..3)];
    tracing::info!("machines {dark:?} are in the dark for {seconds} s");
    for &machine in &dark {
        world.machines[machine].clock.set_rate(world.now, 0);
    }
    world.network.cuts.push(Cut {
        from: world.replicas().collect(),
        to: dark.clone(),
        until: world.now + Duration::from_secs(seconds),
        holds: world.rng.random(),
    });
    world.revoke_node(machine);
    world.revoke_client(2);
    for _ in 0..2 * seconds {
        world.run_for(Duration::from_millis(500))?;
        pids.iter().for_each(|&holder| world.pry(victim, holder));
    }
    dark.into_iter()
        .for_each(|machine| world.mend_clock(machine));
    Ok(())
}

/// All but `min_nodes` die. The admin removes them if the rest have the head, or else brings them back.
fn lose_most_nodes(world: &mut World) -> Checked {
    let mut lost: Vec<_> = world
        .in_service()
        .map(|pid| world.processes[pid].machine)
        .collect();
    lost.shuffle(&mut world.rng);
    let left = lost.split_off(lost.len().saturating_sub(world.layout.min_nodes.into()));
    for &machine in &lost {
        world.end_all(machine, Ending::PowerLoss);
    }
    let outage = if world.one_in(3) { 10 } else { 1 };
    world.run_for(Duration::from_secs(outage))?;
    let has_head = world.stamp().is_some_and(|stamp| {
        left.iter()
            .any(|&it| world.can_rebuild(it, &world.machines[it].disk, &stamp))
    });
    if has_head && !lost.is_empty() {
        lost.iter()
            .for_each(|&it| world.machines[it].retired = true);
        world.order(Action::Remove(
            lost.iter().map(|&it| world.machines[it].node).collect(),
        ));
    }
    Ok(())
}

/// Every key node restarts from an old disk. Later one gets its true disk back.
fn roll_back_nodes(world: &mut World) -> Checked {
    let old = copy_disks(world, world.nodes());
    let age = world.up_to(Duration::from_secs(2));
    world.run_for(age)?;
    tracing::info!("every key node is rolled back by {age:?}");
    let newest = copy_disks(world, world.nodes());
    for (machine, disk) in old {
        restart_from(world, machine, &disk);
    }
    let outage = Duration::from_secs(1) + world.up_to(Duration::from_secs(5));
    world.run_for(outage)?;
    // The registry may be between two leaders just now.
    let deadline = world.now + PATIENCE;
    while world.stamp().is_none() && world.now < deadline {
        world.run_for(Duration::from_millis(10))?;
    }
    let Some(stamp) = world.stamp() else {
        return Ok(());
    };
    let good = newest.iter().filter(|(machine, disk)| {
        !world.machines[*machine].retired && world.can_rebuild(*machine, disk, &stamp)
    });
    // With none, the old disks had the head, and the cluster has moved on.
    if let Some((machine, disk)) = good.collect::<Vec<_>>().choose(&mut world.rng) {
        tracing::info!("machine {machine} gets its disk back");
        world.end_all(*machine, Ending::Kill);
        world.machines[*machine].disk.restore(disk);
        world.machines[*machine].forges = false;
    }
    Ok(())
}

/// Every replica restarts from an old disk, or from nothing. Returns whether from nothing.
fn roll_back_registry(world: &mut World) -> Checked<bool> {
    let old = copy_disks(world, world.replicas());
    if world.one_in(2) {
        revoke_a_client(world)?;
    } else {
        world.run_for(Duration::from_secs(1))?;
    }
    let accept_empty = world.one_in(4);
    tracing::info!("every replica is rolled back; to an empty disk: {accept_empty}");
    for (machine, disk) in old {
        let disk = if accept_empty {
            MemDisk::default()
        } else {
            disk
        };
        restart_from(world, machine, &disk);
    }
    let count = world.rng.random_range(0..=world.nodes().len());
    for machine in world.nodes().sample(&mut world.rng, count) {
        if world.one_in(2) && !world.machines[machine].retired {
            world.end_all(machine, Ending::PowerLoss);
            world.boot(machine);
        }
    }
    let unnoticed = world.up_to(Duration::from_secs(4));
    world.run_for(unnoticed)?;
    Ok(accept_empty)
}

pub(crate) fn copy_disks(world: &World, machines: Range<MachineId>) -> Vec<(MachineId, MemDisk)> {
    let copy = |machine: MachineId| (machine, (*world.machines[machine].disk).clone());
    machines.map(copy).collect()
}

pub(crate) fn restart_from(world: &mut World, machine: MachineId, disk: &MemDisk) {
    world.end_all(machine, Ending::Kill);
    world.machines[machine].disk.restore(disk);
    world.machines[machine].tampered_at = Some(world.now);
    if !world.machines[machine].retired {
        world.boot(machine);
    }
}

pub(crate) fn recovery(edit: impl FnOnce(&mut Recover)) -> Recover {
    let mut recover = Recover::default();
    edit(&mut recover);
    recover
}
