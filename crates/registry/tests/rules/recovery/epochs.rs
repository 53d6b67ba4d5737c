//! A log that has gone back counts its epochs again, and a recovery takes none of those for another history's.

use kedge_core::{branches::Mark, session::ToRegistry, trust::Endorsed};
use kedge_registry::admin::{Action, Call, Order};

use super::{await_done, disks, restart_from, stays_pending};
use crate::{
    branches::{Snapshot, put_back, snapshot, write_up_to},
    orders::create,
    revocations::{admits, instance, with_app},
    world::World,
};

fn on_probation() -> World {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let same = disks(&world);
    restart_from(&mut world, same);
    world
}

/// Every disk, just after the leader has logged an objection, and so an epoch, that its successor never has.
fn with_an_uncommitted_objection(world: &mut World) -> Snapshot {
    with_an_uncommitted_epoch(world, |world, leader| {
        let seen = Mark::of_epoch(0, world.view().epoch + 1);
        world.send_as(world.nodes[0].boot.id, leader, ToRegistry::Object(seen));
    })
}

fn with_an_uncommitted_epoch(world: &mut World, log: impl FnOnce(&mut World, usize)) -> Snapshot {
    let leader = world.leader().unwrap();
    world.nodes[0].boot.move_to(leader);
    world.run(1000);
    let mut all = snapshot(world);
    world.replicas[leader].is_cut_off = true;
    log(world, leader);
    world.run(100);
    all.registry[leader].clone_from(&world.replicas[leader].disk);
    world.kill_replica(leader);
    world.replicas[leader].is_cut_off = false;
    world.run(3000);
    assert!(world.status().objectors.is_empty());
    all
}

/// Each new boot of a node makes an epoch, also in a dispute.
fn go_back_and_count_up(world: &mut World, old: &Snapshot) {
    let lost = world.view().epoch;
    put_back(world, old, 0..3);
    restart_from(world, old.registry.clone());
    assert!(!world.status().objectors.is_empty());
    for node in (0..3).cycle().take(9) {
        world.reboot(node);
        world.run(300);
    }
    assert!(world.view().epoch >= lost);
}

fn begin_recovery(world: &mut World) -> Endorsed<Order> {
    world.stop_nodes(0..3);
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    order
}

#[test]
fn a_revocation_in_a_running_nodes_view_is_kept() {
    let mut world = on_probation();
    let old = with_an_uncommitted_objection(&mut world);
    world.must(Action::Revoke(instance("thief")));
    world.run(1000);
    let unproven = world.nodes[2].view.clone();
    go_back_and_count_up(&mut world, &old);
    world.nodes[2].unproven = unproven;
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    assert!(!admits(&world, "thief"));
}

#[test]
fn a_note_of_a_later_order_is_no_answer() {
    for (is_on_probation, orders) in [(true, 1), (true, 3), (false, 1), (false, 3)] {
        let mut world = match is_on_probation {
            true => on_probation(),
            false => with_app(3),
        };
        world.script(0..3, |it| it.anchors = false);
        world.run(1000);
        let old = with_an_uncommitted_objection(&mut world);
        write_up_to(&mut world, 10);
        (0..orders).for_each(|it| world.must(create(&[&format!("later-{it}")])));
        let noted = world.view().mark();
        go_back_and_count_up(&mut world, &old);
        world.nodes[2].script.noted = Some(noted);
        let order = world.recovery(|_| {});
        stays_pending(&mut world, &order, "asks for its volume");
    }
}

#[test]
fn a_later_view_is_in_the_minutes() {
    for orders in [1, 3] {
        recalls_a_view_after(on_probation(), orders);
        let mut world = with_app(3);
        write_up_to(&mut world, 10);
        recalls_a_view_after(world, orders);
    }
}

fn recalls_a_view_after(mut world: World, orders: usize) {
    let old = with_an_uncommitted_objection(&mut world);
    write_up_to(&mut world, 10);
    (0..orders).for_each(|it| world.must(create(&[&format!("later-{it}")])));
    world.run(1000);
    let later = world.nodes[2].view.clone();
    go_back_and_count_up(&mut world, &old);
    let order = begin_recovery(&mut world);
    world.nodes[2].view = later;
    world.reboot(2);
    stays_pending(&mut world, &order, "shown their view");
    put_back(&mut world, &old, 0..3);
    let same = disks(&world);
    restart_from(&mut world, same);
    (0..3).for_each(|node| drop(world.reboot(node)));
    stays_pending(&mut world, &order, "has shown this recovery later orders");
}

/// The node saved it only once a block had ended the probation, which this log has forgotten.
#[test]
fn a_saved_view_of_the_logs_own_probation_shows_that_its_excuse_is_old() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let same = disks(&world);
    restart_from(&mut world, same);
    let registry = disks(&world);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    world.must(Action::ExcuseAbsent(false));
    write_up_to(&mut world, 20);
    put_back(&mut world, &old, 0..2);
    restart_from(&mut world, registry);
    let order = begin_recovery(&mut world);
    (0..2).for_each(|node| drop(world.reboot(node)));
    let start = format!("start {:.8}", world.nodes[2].id());
    stays_pending(&mut world, &order, &start);
}

#[test]
fn the_witnesses_last_order_is_not_one_that_a_leader_had_only_logged() {
    let mut world = with_app(3);
    world.name_witnesses();
    write_up_to(&mut world, 10);
    let old = with_an_uncommitted_objection(&mut world);
    world.must(Action::Revoke(instance("thief")));
    put_back(&mut world, &old, 0..3);
    restart_from(&mut world, old.registry.clone());
    let order = begin_recovery(&mut world);
    (0..3).for_each(|node| drop(world.reboot(node)));
    stays_pending(&mut world, &order, "the witnesses remember an order");
}

#[test]
fn an_order_is_not_given_up_for_what_a_leader_had_only_logged() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let old = with_an_uncommitted_objection(&mut world);
    world.must(create(&["done"]));
    write_up_to(&mut world, 20);
    let done = world.view().epoch;

    world.stop_nodes(0..3);
    restart_from(&mut world, old.registry);
    let parent = world.view().branches.last().unwrap().after;
    assert_eq!(parent.epoch, done);
    let order = begin_recovery(&mut world);
    (0..3).for_each(|node| drop(world.reboot(node)));
    await_done(&mut world, &order);
    assert_eq!(world.view().policy.apps.len(), 2);
}

/// The leader's clock stands still, so it never says that they were committed.
#[test]
fn nor_is_one_that_no_node_has_saved_if_the_witnesses_know_of_no_more() {
    let mut world = with_app(3);
    world.name_witnesses();
    write_up_to(&mut world, 10);
    let (leader, epoch) = (world.leader().unwrap(), world.view().epoch);
    let orders = ["saved", "unsaved"].map(|it| world.draft(create(&[it])));
    world.called = Some(leader);
    world.nodes[0].boot.move_to(leader);
    world.script([0], |it| it.is_eager = true);
    world.run(1000);
    world.replicas[leader].frozen_at = Some(world.now);
    for (order, epoch) in orders.into_iter().zip(epoch + 1..) {
        let order = Call::Order(Box::new(world.keys.endorse(order)));
        world.begin_call(world.session(&world.keys.admins[0]), order);
        world.until(1000, |it| it.view().epoch == epoch);
        let is_saved = |it: &World| it.nodes[0].view.as_ref().unwrap().view.epoch == epoch;
        world.until(1000, |it| !it.nodes[0].is_up || is_saved(it));
        world.stop_nodes(0..3);
    }
    (world.replicas[leader].frozen_at, world.called) = (None, None);
    let same = disks(&world);
    restart_from(&mut world, same);
    let order = begin_recovery(&mut world);
    (0..3).for_each(|node| drop(world.reboot(node)));
    await_done(&mut world, &order);
    assert_eq!(world.view().policy.apps.len(), 3);
}

/// The replicas go back to before it, although it has said "Done".
fn stops_or_keeps_a_revocation(cut_after_ms: u64) -> bool {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let order = world.draft(create(&["logged"]));
    let order = Call::Order(Box::new(world.keys.endorse(order)));
    let old = with_an_uncommitted_epoch(&mut world, |world, leader| {
        (world.replicas[leader].is_cut_off, world.called) = (false, Some(leader));
        world.begin_call(world.session(&world.keys.admins[0]), order);
        world.run(cut_after_ms);
        (world.replicas[leader].is_cut_off, world.called) = (true, None);
    });
    world.must(Action::Revoke(instance("thief")));
    world.stop_nodes(0..3);
    restart_from(&mut world, old.registry);
    (0..3).for_each(|node| drop(world.reboot(node)));
    world.run(4000);
    if !world.status().objectors.is_empty() {
        return true;
    }
    write_up_to(&mut world, 20);
    !admits(&world, "thief")
}

#[test]
#[should_panic(expected = "the thief is back")]
fn known_issue_a_cold_start_takes_a_cut_off_leaders_order_for_its_successors() {
    assert!(stops_or_keeps_a_revocation(0));
    // It logs the order only once it has heard from a quorum, which takes about so many milliseconds.
    assert!(
        (62..68).all(stops_or_keeps_a_revocation),
        "the thief is back"
    );
}
