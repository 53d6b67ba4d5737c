//! Two orders to recover, each of which waits at another replica until the registry has a quorum.

use kedge_core::trust::Endorsed;
use kedge_registry::admin::{Action, Order};

use crate::{
    branches::{accept_loss, go_back, snapshot, write_up_to},
    orders::create,
    recovery::{await_done, disks},
    revocations::with_app,
    world::World,
};

/// The first order goes to slot 4, and accepts the loss of writes that only the silent nodes 1 and 2 have.
/// The second goes to slot 3, reaches the log first, and is returned.
fn two_orders_wait(has_longer_log: bool, second_accepts_loss: bool) -> (World, Endorsed<Order>) {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    for app in ["a", "b", "c"] {
        world.must(create(&[app]));
    }
    write_up_to(&mut world, 20);
    let longer = disks(&world).swap_remove(4);
    go_back(&mut world, &old, 0..1);
    for slot in [0, 1, 2, 4] {
        world.kill_replica(slot);
    }
    if has_longer_log {
        world.replicas[4].disk = longer;
    }
    world.start_replica(4);
    world.run(3000);
    let first = world.recovery(|it| it.accept_loss = true);
    world.submit(&first, 2);
    world.called = Some(3);
    let second = world.recovery(|it| it.accept_loss = second_accepts_loss);
    world.submit(&second, 2);
    world.replicas[4].lag_ms = 60;
    (0..3).for_each(|slot| world.start_replica(slot));
    world.run(30_000);
    (world, second)
}

/// It must still wait when they return, so that the next recovery hears them and keeps the fullest history.
fn a_plain_recovery_keeps_the_silent_nodes_writes(has_longer_log: bool) {
    let (mut world, _) = two_orders_wait(has_longer_log, false);
    let written = world.nodes[1..].iter().filter_map(|it| it.tip.clone());
    let written = written.max_by_key(|it| it.height).unwrap().head();
    (1..3).for_each(|node| drop(world.reboot(node)));
    accept_loss(&mut world);
    assert_eq!(world.stamp().head, written, "writes are lost unshown");
}

fn the_second_order_founds(has_longer_log: bool) {
    let (mut world, second) = two_orders_wait(has_longer_log, true);
    await_done(&mut world, &second);
    let Action::Recover(terms) = &second.statement.action else {
        unreachable!()
    };
    let founding = world.view().founding();
    assert_eq!(founding, terms.clock_ms, "the earlier order has founded");
}

#[test]
fn a_waiting_order_to_accept_a_loss_lapses_once_a_later_recovery_has_begun() {
    a_plain_recovery_keeps_the_silent_nodes_writes(false);
    the_second_order_founds(false);
}

#[test]
fn it_lapses_although_it_was_drafted_on_a_longer_log_than_goes_on() {
    a_plain_recovery_keeps_the_silent_nodes_writes(true);
    the_second_order_founds(true);
}

/// Its signers had seen more admin actions than the emptied log will ever count.
#[test]
fn it_lapses_in_an_emptied_registry_of_a_cluster_that_was_born_at_format_4() {
    let mut world = World::at_format(5, kedge_core::format::Format::V4);
    crate::recovery::restart_from(&mut world, vec![Vec::new(); 5]);
    world.called = Some(4);
    let mut held = world.recovery(|it| it.accept_loss = true).statement;
    held.after = 100;
    let held = world.keys.endorse(held);
    world.called = Some(3);
    let plain = world.recovery(|it| it.accept_empty = true);
    world.submit(&plain, 5);
    world.called = Some(4);
    let answer = world.submit(&held, 5);
    assert_eq!(
        world.status().under_way,
        Some(plain.statement.nonce),
        "{answer:?}"
    );

    let next = world.recovery(|it| it.accept_loss = true);
    world.submit(&next, 5);
    assert_eq!(world.status().under_way, Some(next.statement.nonce));
}
