//! Old disks have the members and the minimum of their own time.

use super::*;

/// Stops those, restarts the replicas, and counts the members that are then awaited.
fn awaited_without(world: &mut World, nodes: &[usize]) -> usize {
    world.stop_nodes(nodes.iter().copied());
    restart_replicas(world);
    world.run(3000);
    let awaited = world.status().awaited().len();
    assert_eq!(world.sequencer().is_some(), awaited == 0);
    awaited
}

fn set_minimum(world: &mut World, count: u16) {
    world.must(Action::SetMinNodes(count));
    world.run(2000);
}

fn grow_to(world: &mut World, count: usize) {
    while world.nodes.len() < count {
        let node = world.add_node();
        world.until(15_000, |it| it.is_member(node));
    }
    world.run(1000);
}

#[test]
fn a_higher_minimum_spares_only_members_that_joined_under_it() {
    for (off, awaited) in [([0, 1], 2), ([0, 6], 0), ([5, 6], 0)] {
        let mut world = World::serving(3);
        set_minimum(&mut world, 4);
        grow_to(&mut world, 7);
        assert_eq!(awaited_without(&mut world, &off), awaited, "{off:?}");
    }
}

#[test]
fn a_minimum_that_was_once_1_spares_nobody_of_that_time() {
    let mut world = World::serving(3);
    [1, 3]
        .into_iter()
        .for_each(|it| set_minimum(&mut world, it));
    assert_eq!(awaited_without(&mut world, &[2]), 1);
}

/// The two could store a write on disks from before the removal.
#[test]
fn a_member_that_has_left_counts_as_one_that_is_off() {
    for format in [Format::V7, Format::NEWEST] {
        let mut world = World::at_format(5, format).with_members(5);
        world.must(Action::Remove(vec![world.nodes[4].id()]));
        world.stop_nodes([4]);
        world.until(3000, |it| it.members() == 4);
        assert_eq!(awaited_without(&mut world, &[]), 0);
        assert_eq!(awaited_without(&mut world, &[3]), 1);
    }
}

#[test]
fn a_member_that_has_joined_again_does_not() {
    let mut world = World::serving(5);
    world.must(Action::Remove(vec![world.nodes[4].id()]));
    world.until(3000, |it| it.members() == 4);
    world.reboot(4);
    world.until(15_000, |it| it.members() == 5);
    world.run(1000);
    assert_eq!(awaited_without(&mut world, &[3]), 0);
}

#[test]
fn no_minimum_from_before_format_8_spares_a_second_member() {
    for (is_raised, off, awaited) in [(false, 3..5, 2), (true, 3..5, 2), (true, 4..5, 0)] {
        let mut world = World::at_format(5, Format::V7).with_members(5);
        set_minimum(&mut world, 5);
        if is_raised {
            world.must(Action::RaiseFormat(Format::V8));
            world.run(2000);
        }
        assert_eq!(awaited_without(&mut world, &Vec::from_iter(off)), awaited);
    }
}

#[test]
fn after_a_recovery_nobody_is_spared_if_the_registry_had_forgotten_a_view() {
    for has_forgotten in [false, true] {
        let mut world = World::serving(5);
        let old = disks(&world);
        set_minimum(&mut world, if has_forgotten { 1 } else { 3 });
        set_minimum(&mut world, 3);
        if has_forgotten {
            restart_from(&mut world, old);
        }
        let order = world.recovery(|_| {});
        await_done(&mut world, &order);
        world.await_anchors(5000);
        world.run(1000);
        assert_eq!(
            awaited_without(&mut world, &[4]),
            usize::from(has_forgotten)
        );
    }
}

/// The first adoption leaps past the epochs that the registry has forgotten.
#[test]
fn nor_if_that_view_is_the_second_that_it_adopts() {
    let mut world = World::serving(5);
    let old = disks(&world);
    world.stop_nodes(0..4);
    set_minimum(&mut world, 1);
    set_minimum(&mut world, 3);
    world.stop_nodes([4]);
    restart_from(&mut world, old);
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    (0..4).for_each(|node| drop(world.reboot(node)));
    stays_pending(&mut world, &order, "have not answered");
    world.reboot(4);
    await_done(&mut world, &order);
    world.await_anchors(5000);
    world.run(1000);
    assert_eq!(awaited_without(&mut world, &[4]), 1);
}

/// Those that restarted could have left any history behind.
#[test]
fn nobody_is_spared_after_a_restart_for_which_no_running_members_vouched() {
    for (restarted, awaited) in [(0..1, 0), (0..2, 1)] {
        let mut world = World::serving(5);
        world.stop_nodes(restarted.clone());
        restart_replicas(&mut world);
        restarted.for_each(|node| drop(world.reboot(node)));
        world.await_anchors(5000);
        world.run(1000);
        assert_eq!(awaited_without(&mut world, &[4]), awaited);
    }
}

#[test]
fn nor_if_only_an_earlier_restart_of_that_probation_had_their_word() {
    let mut world = World::serving(5);
    world.script(0..5, |it| it.anchors = false);
    restart_replicas(&mut world);
    world.run(2000);
    world.stop_nodes(0..5);
    restart_replicas(&mut world);
    world.script(0..5, |it| it.anchors = true);
    (0..5).for_each(|node| drop(world.reboot(node)));
    world.await_anchors(10_000);
    world.run(1000);
    assert_eq!(awaited_without(&mut world, &[4]), 1);
}

#[test]
fn nor_after_any_restart_from_before_the_raise() {
    let mut world = World::at_format(5, Format::V7).with_members(5);
    assert_eq!(awaited_without(&mut world, &[]), 0);
    world.must(Action::RaiseFormat(Format::V8));
    world.run(2000);
    assert_eq!(awaited_without(&mut world, &[4]), 1);
}

#[test]
fn nor_after_a_recovery_that_declared_a_replica_dead() {
    let mut world = World::serving(5);
    world.kill_replica(4);
    world.run(1000);
    let order = world.recovery(|it| it.dead = vec![4]);
    await_done(&mut world, &order);
    world.start_replica(4);
    world.await_anchors(5000);
    world.run(1000);
    assert_eq!(awaited_without(&mut world, &[4]), 1);
}

#[test]
fn a_status_says_beforehand_whether_a_restart_would_wait() {
    for (off, is_excused) in [(7..7, false), (6..7, false), (5..7, false), (5..7, true)] {
        let mut world = World::serving(7);
        if is_excused {
            world.excuse_the_absent();
        }
        world.stop_nodes(off.clone());
        world.run(5000);
        let would_wait = world.ask_status().restart_would_wait;
        assert_eq!(would_wait, off.len() == 2 && !is_excused);
        assert_eq!(awaited_without(&mut world, &[]) > 0, would_wait);
    }
}

#[test]
fn a_status_says_how_many_members_a_restart_can_do_without() {
    let plain = || World::serving(7);
    let with_minimum_4 = || {
        let mut world = World::with_replicas(5);
        world.until(5000, |it| it.leader().is_some());
        set_minimum(&mut world, 4);
        world.with_members(7)
    };
    // Only the later members have joined under it.
    let raised = || {
        let mut world = World::serving(3);
        set_minimum(&mut world, 4);
        grow_to(&mut world, 7);
        world
    };
    let after_a_removal = || {
        let mut world = World::serving(7);
        world.must(Action::Remove(vec![world.nodes[6].id()]));
        world.stop_nodes([6]);
        world.until(3000, |it| it.members() == 6);
        world
    };
    let cases: [(&dyn Fn() -> World, usize); 4] = [
        (&plain, 1),
        (&with_minimum_4, 2),
        (&raised, 1),
        (&after_a_removal, 0),
    ];
    for (make, spare) in cases {
        assert_eq!(make().ask_status().restart_spares, Some(spare));
        for off in [spare, spare + 1] {
            let awaited = awaited_without(&mut make(), &Vec::from_iter(0..off));
            assert_eq!(awaited > 0, off > spare, "{off} off, and {spare} to spare");
        }
    }
}
