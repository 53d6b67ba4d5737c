//! No way of losing a slot leaves a majority smaller than that of the minimum which most members know.

use kedge_core::{format::Format, ids::NodeId, session::ToRegistry};
use kedge_registry::admin::{Action, Revocation};

use crate::{
    dropping::{remove_as, scaled},
    recovery::{await_done, disks, restart_from},
    world::World,
};

fn ids(world: &World, nodes: std::ops::Range<usize>) -> Vec<NodeId> {
    nodes.map(|it| world.nodes[it].id()).collect()
}

fn staying(world: &World) -> usize {
    let view = world.status().view;
    view.slots.values().filter(|it| !it.leaving).count()
}

fn with_minimum(mut world: World, count: u16) -> World {
    world.must(Action::SetMinNodes(count));
    world.run(1000);
    world
}

#[test]
fn a_removal_to_a_smaller_majority_than_the_minimums_needs_an_accepted_loss() {
    for (minimum, fewest) in [(3, 2), (4, 4), (5, 4)] {
        let mut world = with_minimum(World::serving(6), minimum);
        world.script(0..6, |it| it.anchors = false);
        world.must_refuse(Action::Remove(ids(&world, fewest - 1..6)), "--accept-loss");
        world.must(Action::Remove(ids(&world, fewest..6)));
        // Those that are still leaving don't count.
        let one_more = ids(&world, fewest - 1..fewest);
        world.must_refuse(Action::Remove(one_more.clone()), "--accept-loss");
        world.must(Action::RemoveWithLoss(one_more));
        world.script(0..6, |it| it.anchors = true);
        world.until(10_000, |it| it.members() == fewest - 1);
    }
}

#[test]
fn a_lower_minimum_counts_once_a_majority_has_stored_a_block_that_knows_of_it() {
    type Ousting = fn(&mut World);
    let ways: [Ousting; 4] = [
        |it| it.must(Action::Revoke(Revocation::Node(it.nodes[4].id()))),
        |it| it.send(4, ToRegistry::Leave),
        |it| it.stop_nodes([4]),
        |it| it.must_refuse(Action::Remove(ids(it, 3..5)), "not yet"),
    ];
    for oust in ways {
        let mut world = with_minimum(World::serving(5), 5);
        world.script(0..5, |it| it.anchors = false);
        world.run(500);
        world.must(Action::DropSilentAbove(2));
        world.must(Action::DropSilentAbove(1));
        oust(&mut world);
        world.run(70_000);
        assert_eq!(staying(&world), 5);
        world.script(0..5, |it| it.anchors = true);
        world.await_anchors(10_000);
        world.must(Action::Remove(ids(&world, 1..4)));
    }
}

#[test]
fn a_revoked_member_goes_as_soon_as_the_lower_minimum_counts() {
    let mut world = with_minimum(World::serving(5), 5);
    world.must(Action::Revoke(Revocation::Node(world.nodes[4].id())));
    world.must(Action::SetMinNodes(4));
    world.until(5000, |it| it.members() == 4);
}

#[test]
fn an_issuer_waits_for_the_lower_minimum_too() {
    let (world, issuer) = scaled();
    let mut world = with_minimum(world, 9);
    world.script(0..9, |it| it.anchors = false);
    world.run(500);
    world.must(Action::SetMinNodes(3));
    assert!(remove_as(&mut world, &issuer, 8..9).contains("fewer than 9"));
}

#[test]
fn format_6_has_neither_rule() {
    let mut world = with_minimum(World::at_format(5, Format::V6).with_members(5), 5);
    world.script(0..5, |it| it.anchors = false);
    world.must(Action::Remove(ids(&world, 3..5)));
    world.must(Action::SetMinNodes(1));
    world.must(Action::Revoke(Revocation::Node(world.nodes[2].id())));
    assert_eq!(staying(&world), 2);
}

/// The removal may have been cancelled, and the other three removed in its place.
#[test]
fn a_member_that_is_being_removed_counts_among_those_that_could_have_gone_on() {
    let mut world = World::serving(5);
    world.script(0..5, |it| it.anchors = false);
    world.run(500);
    world.must(Action::Remove(ids(&world, 4..5)));
    world.stop_nodes(3..5);
    let same = disks(&world);
    restart_from(&mut world, same);
    world.run(5000);
    assert_eq!(world.ask_status().awaited().len(), 2);
}

/// Most members have not heard of it, and would skip the roll call if the replicas went back once more.
#[test]
fn a_lower_minimum_that_a_recovery_adopts_waits_for_a_block_too() {
    for is_emptied in [false, true] {
        let mut world = with_minimum(World::serving(5), 5);
        world.script(0..5, |it| it.anchors = false);
        world.run(500);
        let old = disks(&world);
        world.stop_nodes(1..5);
        world.must(Action::SetMinNodes(1));
        world.run(1000);
        let emptied = vec![Vec::new(); old.len()];
        restart_from(&mut world, if is_emptied { emptied } else { old });
        let order = world.recovery(|it| it.accept_empty = is_emptied);
        world.submit(&order, 3);
        (1..5).for_each(|node| drop(world.reboot(node)));
        await_done(&mut world, &order);
        assert_eq!(world.view().policy.min_nodes, 1);
        world.must_refuse(Action::Remove(ids(&world, 1..5)), "not yet");
        world.script(0..5, |it| it.anchors = true);
        world.await_anchors(10_000);
        world.must(Action::Remove(ids(&world, 1..5)));
    }
}
