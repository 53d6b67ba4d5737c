//! Cold starts without the slots that are off duty.

use kedge_core::format::Format;

use crate::{
    recovery::{await_done, stays_pending},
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
fn after_a_gap_the_members_that_ran_on_are_enough_if_they_are_most() {
    let mut world = World::with_replicas(5).with_members(7);
    world.run(1000);
    (0..2).for_each(|slot| world.kill_replica(slot));
    world.stop_nodes(4..7);
    world.run(5000);
    let branches = world.view().branches.0.len();
    world.kill_replica(4);
    world.start_replica(4);
    world.until(3000, |it| it.view().branches.0.len() > branches);
    world.await_anchors(3000);

    // A gap does not shorten the roll call of a cold start before it.
    (2..4).for_each(|slot| world.kill_replica(slot));
    (2..4).for_each(|slot| world.start_replica(slot));
    world.run(5000);
    assert_eq!(world.status().awaited().len(), 3);
    world.kill_replica(4);
    world.start_replica(4);
    world.until(3000, |it| it.view().branches.0.len() > branches + 2);
    world.run(5000);
    assert_eq!(world.status().awaited().len(), 3);
}

#[test]
fn a_cold_start_calls_the_whole_roll_although_a_gap_came_before_it() {
    let mut world = World::with_replicas(5).with_members(7);
    world.run(1000);
    (0..2).for_each(|slot| world.kill_replica(slot));
    world.stop_nodes(4..7);
    world.run(5000);
    world.script(0..4, |it| it.anchors = false);
    for slots in [4..5, 2..4] {
        slots.clone().for_each(|slot| world.kill_replica(slot));
        slots.for_each(|slot| world.start_replica(slot));
        world.run(5000);
    }
    assert_eq!(world.status().awaited().len(), 3);
}

/// The two that ran on may have been declared dead, and the others may have gone back since.
#[test]
fn after_a_gap_in_which_most_members_were_away_the_roll_is_called() {
    let mut world = without_a_region(Format::NEWEST);
    restart(&mut world, &[4]);
    waits_for_the_dead_member(&mut world);
}

#[test]
fn a_recovery_forgets_what_it_heard_before_a_gap() {
    let mut world = World::with_replicas(5).with_members(3);
    (0..2).for_each(|slot| world.kill_replica(slot));
    world.run(5000);
    let order = world.recovery(|_| {});
    world.script(0..2, |it| it.opens = false);
    (0..2).for_each(|node| drop(world.reboot(node)));
    world.submit(&order, 4);
    world.stop_nodes([2]);
    assert_ne!(world.leader(), Some(4));
    world.kill_replica(4);
    world.start_replica(4);
    world.run(1000);
    world.script(0..2, |it| it.opens = true);
    stays_pending(&mut world, &order, "have not answered");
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
