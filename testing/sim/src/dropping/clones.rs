//! The two limits of the guarantee that clones set. In each, a member that has the write is off, with its disk.

use super::{Fate, SECOND, STEP, without_an_issuer};
use crate::{
    clients::Load,
    disasters::{copy_disks, restart_from},
    violation::Checked,
    world::{Ending, World},
};

/// A fault of the set-up must not pass for the expected one.
fn serve_after(set_up: Checked<World>) {
    let Ok(mut world) = set_up else {
        panic!("the set-up failed");
    };
    world.set_load(Some(Load::Mixed(STEP)));
    if let Err(broken) = world.run_for(20 * SECOND) {
        assert!(broken.what.contains("is applied, and so was"), "{broken}");
        let is_served = world
            .ready_leader()
            .is_some_and(|it| it.status().awaited().is_empty());
        assert!(is_served, "the roll call still waits: {broken}");
        panic!("a second history takes the place of the write's");
    }
}

/// The two that run on would see the same if the replicas had restarted beside one dead node.
#[test]
#[should_panic(expected = "a second history takes the place of the write's")]
fn known_issue_a_process_that_ran_on_does_not_know_what_its_twin_stored() {
    let play = || -> Checked<World> {
        let mut world = without_an_issuer(3)?;
        let [doubled, away, keeper] = [0, 1, 2].map(|it| world.nodes().start + it);
        world.befall(Fate::CutOff, &[away]);
        world.befall(Fate::Paused, &[doubled]);
        world.machines[doubled].clock.set_rate(world.now, 0);
        world.run_for(SECOND)?;
        let old = copy_disks(&world, world.replicas());
        let disk = (*world.machines[doubled].disk).clone();
        world.machines[doubled].tampered_at = Some(world.now);
        // The host runs the twin's clock, and puts the first one's back afterwards.
        let stopped = world.machines[doubled].clock.clone();
        world.machines[doubled].clock.mend(world.now);
        let twin = world.boot_from(doubled, disk.into());
        world.run_for(3 * SECOND)?;
        world.await_a_write(&[keeper])?;
        world.end(twin, Ending::Kill);
        world.befall(Fate::Killed, &[keeper]);
        (old.iter()).for_each(|(machine, disk)| restart_from(&mut world, *machine, disk));
        world.run_for(SECOND)?;
        let first = world.machines[doubled].running[0];
        world.processes[first].backlog = Some(Vec::new());
        world.machines[doubled].clock = stopped;
        world.machines[doubled].clock.mend(world.now);
        world.revive(&[doubled, away]);
        Ok(world)
    };
    serve_after(play());
}

/// The first replicas never start cold, so they call no roll.
#[test]
#[should_panic(expected = "a second history takes the place of the write's")]
fn known_issue_replicas_that_were_cloned_call_no_roll() {
    let play = || -> Checked<World> {
        let mut world = without_an_issuer(3)?;
        let (nodes, replicas) = (
            Vec::from_iter(world.nodes()),
            Vec::from_iter(world.replicas()),
        );
        let old = copy_disks(&world, world.nodes());
        world.befall(Fate::Paused, &replicas);
        // The hosts send all traffic to the clones.
        let first = (replicas.iter()).map(|it| std::mem::take(&mut world.machines[*it].running));
        let first = Vec::from_iter(first);
        let clones = copy_disks(&world, world.replicas()).into_iter();
        let clones = Vec::from_iter(clones.map(|(it, disk)| world.boot_from(it, disk.into())));
        world.befall(Fate::Killed, &nodes[..1]);
        world.run_for(5 * SECOND)?;
        world.await_a_write(&nodes[1..])?;
        clones
            .into_iter()
            .for_each(|it| world.end(it, Ending::Kill));
        world.befall(Fate::Killed, &nodes[1..]);
        for (machine, running) in first.into_iter().enumerate() {
            world.processes[running[0]].backlog = Some(Vec::new());
            world.machines[machine].running = running;
        }
        restart_from(&mut world, old[1].0, &old[1].1);
        world.revive(&[&replicas[..], &nodes[..1]].concat());
        Ok(world)
    };
    serve_after(play());
}
