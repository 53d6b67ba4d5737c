//! Cold starts without the slots that are off duty.

use kedge_core::format::Format;
use kedge_registry::admin::Action;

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

const FIRST_REGION: [usize; 3] = [0, 3, 6];

fn seven_members() -> World {
    World::with_replicas(5).with_members(7)
}

/// Two replicas and these members are lost, and then a third replica restarts. Counts the members that are then awaited.
fn awaited_after_a_gap(world: &mut World, lost: &[usize]) -> usize {
    world.run(1000);
    (0..2).for_each(|slot| world.kill_replica(slot));
    world.stop_nodes(lost.iter().copied());
    world.run(5000);
    let branches = world.view().branches.0.len();
    world.kill_replica(4);
    world.start_replica(4);
    world.until(3000, |it| it.view().branches.0.len() > branches);
    world.run(3000);
    let awaited = world.status().awaited().len();
    match awaited {
        0 => _ = world.await_anchors(500),
        _ => assert_eq!(world.sequencer(), None),
    }
    awaited
}

/// A recovery may have gone on with those three, under this minimum or that of old disks.
#[test]
fn after_a_gap_most_members_that_ran_on_are_not_enough() {
    for minimum in [3, 7] {
        let mut world = seven_members();
        world.must(Action::SetMinNodes(minimum));
        assert_eq!(awaited_after_a_gap(&mut world, &[4, 5, 6]), 3);
        world.excuse_the_absent();
        world.await_anchors(3000);
    }
}

#[test]
fn after_a_gap_all_members_but_one_regions_are_enough() {
    for format in [Format::V7, Format::NEWEST] {
        let mut world = World::at_format(5, format).with_members(7);
        assert_eq!(awaited_after_a_gap(&mut world, &FIRST_REGION), 0);
    }
}

/// Old disks name only those three, and a recovery from them needs no second region.
#[test]
fn after_a_gap_a_region_that_was_once_alone_is_waited_for() {
    let (mut world, later) = (World::with_replicas(5), [1, 2, 4, 5]);
    world.add_nodes(7);
    world.stop_nodes(later);
    world.until(15_000, |it| it.members() == 3);
    later.into_iter().for_each(|it| drop(world.reboot(it)));
    world.until(15_000, |it| it.members() == 7);
    assert_eq!(awaited_after_a_gap(&mut world, &FIRST_REGION), 3);
}

#[test]
fn so_it_is_if_other_old_disks_need_no_member_that_runs() {
    let orders = |world: &World| {
        [
            vec![Action::ExcuseAbsent(true), Action::ExcuseAbsent(false)],
            vec![Action::SetMinNodes(1), Action::SetMinNodes(3)],
            vec![Action::Remove(vec![world.nodes[7].id()])],
        ]
    };
    for case in 0..3 {
        let mut world = World::with_replicas(5).with_members(8);
        for action in orders(&world)[case].clone() {
            world.must(action);
            world.run(1000);
        }
        assert_eq!(awaited_after_a_gap(&mut world, &FIRST_REGION), 3, "{case}");
    }
}

/// A recovery has declared two replicas dead, and no block has followed.
fn waits_for_the_first_block(mut world: World, action: Action) {
    world.script(0..7, |it| it.anchors = false);
    (0..5).for_each(|slot| world.kill_replica(slot));
    (2..5).for_each(|slot| world.start_replica(slot));
    world.run(3000);
    let order = world.recovery(|it| it.dead = vec![0, 1]);
    await_done(&mut world, &order);
    let order = world.draft(action);
    let order = world.keys.endorse(order);
    let actions = world.status().actions;
    world.submit(&order, 2);
    assert_eq!(world.status().actions, actions);
    world.script(0..7, |it| it.anchors = true);
    world.submit(&order, 10);
    assert_eq!(world.status().actions, actions + 1);
}

#[test]
fn no_replica_is_replaced_before_two_regions_have_borne_out_its_death() {
    waits_for_the_first_block(
        seven_members(),
        Action::ReplaceReplica {
            slot: 0,
            platform: kedge_core::ids::NodeId([7; 16]),
        },
    );
}

#[test]
fn nor_are_witnesses_named() {
    let mut world = seven_members();
    let ids = [1, 2, 3].map(|it| kedge_core::ids::IncarnationId([it; 32]));
    let new = |id| (id, kedge_witness::Witness::new(Default::default()));
    world.witnesses = ids.map(new).into();
    let named = ids.map(|id| kedge_core::witnesses::Witness {
        id,
        address: "host:1".into(),
    });
    waits_for_the_first_block(world, Action::SetWitnesses(named.into()));
}

/// A leader without a quorum may have logged that order, and those that run on would never ask them.
#[test]
fn witnesses_spare_a_rival_its_second_region_only_once_a_block_has_followed_them() {
    for is_stored in [false, true] {
        let (mut world, others) = (seven_members(), [1, 2, 4, 5]);
        world.script(0..7, |it| it.anchors = is_stored);
        world.run(1000);
        world.name_witnesses();
        world.stop_nodes(others);
        (0..5).for_each(|slot| world.kill_replica(slot));
        (2..5).for_each(|slot| world.start_replica(slot));
        world.run(3000);
        let order = world.recovery(|it| (it.dead, it.accept_loss) = (vec![0, 1], true));
        await_done(&mut world, &order);
        world.script(0..7, |it| it.anchors = true);
        let others = others.map(|it| world.nodes[it].id());
        let order = world.draft(Action::RemoveWithLoss(others.into()));
        let order = world.keys.endorse(order);
        world.submit(&order, 10);
        assert_eq!(world.members(), if is_stored { 3 } else { 7 });
    }
}

/// As in the install guide, the first three are of two regions.
#[test]
fn after_a_gap_a_region_that_had_most_founders_is_not_waited_for() {
    let (mut world, later) = (World::with_replicas(5), [2, 4, 5, 6]);
    world.add_nodes(7);
    world.stop_nodes(later);
    world.until(15_000, |it| it.members() == 3);
    later.into_iter().for_each(|it| drop(world.reboot(it)));
    world.until(15_000, |it| it.members() == 7);
    assert_eq!(awaited_after_a_gap(&mut world, &FIRST_REGION), 0);
}

#[test]
fn a_gap_does_not_shorten_the_roll_call_of_a_cold_start_before_it() {
    let mut world = seven_members();
    world.run(1000);
    (0..2).for_each(|slot| world.kill_replica(slot));
    world.stop_nodes(FIRST_REGION);
    world.run(5000);
    let branches = world.view().branches.0.len();
    (2..4).for_each(|slot| world.kill_replica(slot));
    (2..4).for_each(|slot| world.start_replica(slot));
    world.run(5000);
    assert_eq!(world.status().awaited().len(), 3);
    world.kill_replica(4);
    world.start_replica(4);
    world.until(3000, |it| it.view().branches.0.len() > branches + 1);
    world.run(5000);
    assert_eq!(world.status().awaited().len(), 3);
}

#[test]
fn a_cold_start_calls_the_whole_roll_although_a_gap_came_before_it() {
    let mut world = World::with_replicas(5).with_members(7);
    world.run(1000);
    (0..2).for_each(|slot| world.kill_replica(slot));
    world.stop_nodes(FIRST_REGION);
    world.run(5000);
    world.script(0..7, |it| it.anchors = false);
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
