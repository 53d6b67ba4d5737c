//! Cold starts without the slots that are off duty.

use kedge_core::format::Format;

use crate::{recovery::await_done, world::World};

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

/// For all that it knows, the admins have declared it dead meanwhile, and that member has stored later writes.
#[test]
fn a_replica_that_ran_on_does_not_stand_in_for_a_dead_member() {
    let mut world = without_a_region(Format::NEWEST);
    restart(&mut world, &[2, 3]);
    waits_for_the_dead_member(&mut world);
    world.excuse_the_absent();
    for slots in [[3, 4], [2, 4]] {
        world.await_anchors(3000);
        restart(&mut world, &slots);
    }
    world.await_anchors(3000);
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
