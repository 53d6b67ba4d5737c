//! Cold starts without the slots that are off duty, and when replicas that ran on stand in for the roll call.

use kedge_core::format::Format;

use crate::{
    recovery::{await_done, disks},
    world::World,
};

/// Two replicas and one of three members have been dead for a while.
fn without_a_region(format: Format) -> World {
    let mut world = World::at_format(5, format).with_members(3);
    world.run(1000);
    (0..2).for_each(|slot| world.kill_replica(slot));
    world.stop_nodes([2]);
    world.run(5000);
    world
}

/// With a second member, so that most have not run on.
fn restart(world: &mut World, slots: &[usize]) {
    world.stop_nodes([1]);
    slots.iter().for_each(|&slot| world.kill_replica(slot));
    slots.iter().for_each(|&slot| world.start_replica(slot));
    world.run(1500);
    world.reboot(1);
}

#[track_caller]
fn waits_for_the_dead_member(world: &mut World) {
    world.run(5000);
    assert_eq!(world.status().awaited(), [world.nodes[2].id()]);
    assert_eq!(world.sequencer(), None);
}

fn blocked(world: &mut World, slot: usize) -> String {
    world.run(5000);
    world.process(slot).unwrap().status().blocked.unwrap()
}

#[test]
fn one_replica_that_ran_on_stands_in_for_a_dead_member() {
    let mut world = without_a_region(Format::NEWEST);
    for slots in [[2, 3], [3, 4], [2, 4]] {
        restart(&mut world, &slots);
        world.await_anchors(3000);
    }
}

#[test]
fn at_format_6_a_cold_start_needs_every_slot() {
    let mut world = without_a_region(Format::OLDEST);
    restart(&mut world, &[2, 3]);
    assert!(blocked(&mut world, 4).contains("[0, 1] do not answer"));
    (0..2).for_each(|slot| world.start_replica(slot));
    waits_for_the_dead_member(&mut world);
}

#[test]
fn one_of_three_can_crash_while_another_is_down() {
    let mut world = World::with_replicas(3).with_members(3);
    world.kill_replica(2);
    world.run(15_000);
    restart(&mut world, &[1]);
    world.await_anchors(3000);
}

#[test]
fn the_disks_of_such_a_start_call_the_roll_again() {
    let mut world = without_a_region(Format::NEWEST);
    restart(&mut world, &[2, 3]);
    world.await_anchors(3000);
    let old = disks(&world);
    world.run(1000);
    (2..5).for_each(|slot| world.kill_replica(slot));
    (2..5).for_each(|slot| world.replicas[slot].disk.clone_from(&old[slot]));
    world.stop_nodes([0, 1]);
    (2..5).for_each(|slot| world.start_replica(slot));
    world.run(5000);
    assert_eq!(world.status().awaited().len(), 3);
}

/// At some of these moments an anchor is under way, which the new group applies before its branch.
#[test]
fn a_replica_that_has_run_on_only_since_a_doubtful_start_ends_no_roll_call() {
    for moment in (1000..1200).step_by(40) {
        let mut world = World::serving(3);
        world.stop_nodes([2]);
        world.run(moment);
        restart(&mut world, &[2, 3, 4]);
        waits_for_the_dead_member(&mut world);
        (3..5).for_each(|slot| world.kill_replica(slot));
        world.run(15_000);
        restart(&mut world, &[1, 2]);
        waits_for_the_dead_member(&mut world);
    }
}

#[test]
fn status_names_the_slot_that_failed_last_and_the_step_that_does_without_it() {
    let mut world = World::serving(3);
    (0..2).for_each(|slot| world.kill_replica(slot));
    world.run(5000);
    world.kill_replica(4);
    let why = blocked(&mut world, 2);
    assert!(
        why.contains("[4] do not answer") && why.contains("--dead"),
        "{why}"
    );
    (0..2).for_each(|slot| world.start_replica(slot));
    assert_eq!(blocked(&mut world, 0), why);
    let order = world.recovery(|it| it.dead = vec![4]);
    await_done(&mut world, &order);
    world.await_anchors(3000);
}
