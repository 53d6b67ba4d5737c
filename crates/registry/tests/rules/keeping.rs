//! What `--keep` does with the node that it names, and what counts without it.

use kedge_core::{format::Format, keying::Keying};
use kedge_registry::admin::*;

use crate::{
    branches::{accept_loss, bring_back, go_back, snapshot, write_up_to},
    foundings::{keep, offered},
    orders::create,
    recovery::{await_done, disks, restart_from, stays_pending},
    revocations::with_app,
    world::World,
};

#[test]
fn a_node_from_before_the_parting_is_kept_although_others_are_whole() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let (old, node) = (snapshot(&world), &world.nodes[0]);
    let disk = (node.view.clone(), node.tip.clone(), node.applied);
    world.must(create(&["later"]));
    write_up_to(&mut world, 20);
    let ours = world.nodes[2].tip.clone().unwrap();
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 30);
    world.stop_nodes(0..2);
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    let node = &mut world.nodes[0];
    (node.view, node.tip, node.applied) = disk;
    (0..3).for_each(|it| drop(world.reboot(it)));
    assert_eq!(keep(&mut world, 0).unwrap().version, 10);
    assert_eq!(world.stamp().head, ours.head());
}

/// Node 3 has the first write, and is removed. Every member's machine is then gone.
fn without_a_member(format: Format) -> World {
    let mut world = World::at_format(5, format).with_members(4);
    write_up_to(&mut world, 10);
    world.stop_nodes([3]);
    world.script(0..3, |it| it.anchors = true);
    world.must(Action::Remove(vec![world.nodes[3].id()]));
    world.until(5000, |it| it.members() == 3);
    write_up_to(&mut world, 20);
    world.stop_nodes(0..3);
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    world.reboot(3);
    world
}

#[test]
fn the_kept_node_becomes_a_member_if_every_members_machine_is_gone() {
    let mut world = without_a_member(Format::V7);
    assert_eq!(offered(&mut world), [3]);
    assert_eq!(keep(&mut world, 3).unwrap().version, 10);
    assert!(world.is_member(3));
    world.script([3], |it| it.anchors = true);
    let gone = Vec::from_iter(world.nodes[..3].iter().map(|it| it.id()));
    world.must(Action::RemoveWithLoss(gone));
    world.until(10_000, |it| it.members() == 1);
    world.await_anchors(3000);
}

#[test]
fn at_format_6_it_waits_for_a_member() {
    let mut world = without_a_member(Format::V6);
    let kept = Some(world.nodes[3].id());
    let order = world.recovery(|it| (it.accept_loss, it.keep) = (true, kept));
    stays_pending(&mut world, &order, "bring one back");
}

/// The members' disks are empty, and no join window opens while nothing is anchored.
#[test]
fn a_stranger_that_is_kept_gets_a_slot_before_any_other_joiner() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    go_back(&mut world, &old, 0..3);
    world.script(0..3, |it| it.anchors = true);
    world.add_nodes(1);
    world.until(10_000, |it| it.members() == 4);
    // The recovery will not hear of this branch, so by this note the node stays a stranger.
    world.nodes[3].keying = Some(Keying::of(&world.view()));
    let same = disks(&world);
    restart_from(&mut world, same);
    write_up_to(&mut world, 20);
    world.stop_nodes([3]);
    go_back(&mut world, &old, 0..3);
    accept_loss(&mut world);
    write_up_to(&mut world, 5);
    let order = world.recovery(|it| it.accept_loss = true);
    world.stop_nodes(0..3);
    world.submit(&order, 3);
    world.nodes[3].view = None;
    world.add_nodes(12);
    world.script(4..16, |it| it.acks = false);
    for node in 0..3 {
        (world.nodes[node].tip, world.nodes[node].applied) = (None, None);
    }
    (0..4).for_each(|it| drop(world.reboot(it)));
    keep(&mut world, 3);
    world.run(2000);
    assert!(world.slot(3).is_some(), "{:?}", world.denial(3));
}

#[test]
fn a_strangers_objection_asks_for_no_loss_once_its_disk_is_emptied() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    go_back(&mut world, &old, 0..3);
    write_up_to(&mut world, 20);
    go_back(&mut world, &old, 0..2);
    let first = accept_loss(&mut world);
    write_up_to(&mut world, first + 5);
    let tip = world.nodes[0].tip.clone().unwrap();
    world.stop_nodes(0..2);
    restart_from(&mut world, old.registry);
    bring_back(&mut world, 2);
    let node = &mut world.nodes[2];
    (node.view, node.tip, node.applied) = (None, None, None);
    (0..3).for_each(|it| drop(world.reboot(it)));
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    assert_eq!(world.stamp().head, tip.head());
}

/// The leader runs on, and has heard that order for long.
#[test]
fn an_accepted_loss_ends_with_the_process_that_took_it() {
    for before_the_end_ms in [5000, 300] {
        let set_up = || {
            let mut world = World::serving(3);
            write_up_to(&mut world, 10);
            world.stop_nodes(1..3);
            let order = world.recovery(|it| it.accept_loss = true);
            world.submit(&order, 3);
            (world, order)
        };
        let lasts_ms = set_up().0.until(60_000, |it| it.view().era > 0);
        let (mut world, _) = set_up();
        world.run(lasts_ms - before_the_end_ms);
        let leader = world.leader();
        assert_ne!(leader, Some(4));
        world.start_replica(4);
        world.run(30_000);
        assert_eq!((world.leader(), world.view().era), (leader, 0));
        let note = world.status().recovery.unwrap();
        assert!(note.contains("--accept-loss` again"), "{note}");
    }
}

/// Without the stranger, the others could go on by a plain recovery.
#[test]
fn an_order_to_keep_a_node_does_not_end_without_it_once_it_has_lapsed() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    go_back(&mut world, &old, 0..3);
    write_up_to(&mut world, 20);
    let theirs = world.nodes[2].tip.clone().unwrap();
    go_back(&mut world, &old, 0..2);
    let first = accept_loss(&mut world);
    write_up_to(&mut world, first + 5);
    world.reboot(2);
    let (era, kept) = (world.view().era, world.nodes[2].id());
    let order = world.recovery(|it| (it.accept_loss, it.keep) = (true, Some(kept)));
    world.submit(&order, 3);
    world.start_replica(4);
    world.run(30_000);
    assert_eq!(world.view().era, era);
    let note = world.status().recovery.unwrap();
    assert!(note.contains(&format!("--keep {kept}` again")), "{note}");
    keep(&mut world, 2);
    assert_eq!(world.stamp().head, theirs.head());
}

/// Old disks can bring the order back long after its recovery has ended.
#[test]
fn a_lapsed_order_to_keep_a_node_ends_plainly_if_that_keeps_its_history_too() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let (era, kept) = (world.view().era, world.nodes[2].id());
    world.stop_nodes(0..3);
    let order = world.recovery(|it| (it.accept_loss, it.keep) = (true, Some(kept)));
    world.submit(&order, 3);
    let same = disks(&world);
    restart_from(&mut world, same);
    (0..3).for_each(|it| drop(world.reboot(it)));
    world.until(30_000, |it| it.view().era > era);
    assert_eq!(world.view().founding(), 0);
}
