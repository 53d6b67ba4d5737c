//! Whom a recovery waits for, once the registry is known to have gone back.

use std::ops::Range;

use kedge_core::{format::Format, trust::Endorsed};
use kedge_registry::admin::{Action, Answer, Logbook, Order, Revocation};

use super::{await_done, disks, restart_from, stays_pending};
use crate::{
    branches::{Snapshot, put_back, snapshot, write_up_to},
    orders::create,
    world::World,
};

const FORMATS: [Format; 2] = [Format::V7, Format::NEWEST];

fn written(format: Format, members: usize) -> World {
    let mut world = World::at_format(5, format).with_members(members);
    write_up_to(&mut world, 10);
    world
}

/// The nodes come back only once the recovery has begun, since scripted ones would save a view that is on probation.
fn recover_from(world: &mut World, old: &Snapshot, nodes: Range<usize>) -> Endorsed<Order> {
    put_back(world, old, nodes.clone());
    restart_from(world, old.registry.clone());
    let order = world.recovery(|it| it.accept_empty = true);
    world.submit(&order, 3);
    nodes.for_each(|node| drop(world.reboot(node)));
    order
}

/// It waits for the last node, and ends with its write once that is back.
#[track_caller]
fn waits_for_the_holder(world: &mut World, order: Endorsed<Order>) {
    let holder = world.nodes.len() - 1;
    let start = format!("start {:.8}", world.nodes[holder].id());
    stays_pending(world, &order, &start);
    world.reboot(holder);
    await_done(world, &order);
    let last = world.nodes[holder].tip.as_ref().map(|it| it.head());
    assert_eq!(Some(world.stamp().head), last);
}

#[test]
fn a_cancelled_excuse_does_not_come_back_with_a_view() {
    for (format, is_standing, is_emptied) in [
        (Format::V7, false, false),
        (Format::NEWEST, false, true),
        (Format::NEWEST, true, false),
        (Format::V7, true, true),
    ] {
        let mut world = written(format, 3);
        let earlier = disks(&world);
        let [excuse, cancel] = match is_standing {
            true => [true, false].map(Action::ExcuseAbsent),
            false => [
                Action::RemoveWithLoss(vec![world.nodes[2].id()]),
                Action::CancelRemoval,
            ],
        };
        world.must(excuse);
        world.run(1000);
        let mut old = snapshot(&world);
        match (is_emptied, is_standing) {
            (true, _) => old.registry = vec![Vec::new(); 5],
            (false, true) => old.registry = earlier,
            (false, false) => {}
        }
        world.must(cancel);
        write_up_to(&mut world, 20);
        let order = recover_from(&mut world, &old, 0..2);
        waits_for_the_holder(&mut world, order);
    }
}

#[test]
fn nor_with_replicas_that_a_node_has_shown_to_be_old() {
    let mut world = written(Format::NEWEST, 3);
    world.excuse_the_absent();
    let registry = disks(&world);
    world.must(create(&["later"]));
    write_up_to(&mut world, 15);
    let mut old = snapshot(&world);
    old.registry = registry;
    world.must(Action::ExcuseAbsent(false));
    write_up_to(&mut world, 20);
    let order = recover_from(&mut world, &old, 0..2);
    waits_for_the_holder(&mut world, order);
}

#[test]
fn a_standing_excuse_covers_a_recovery_of_a_registry_that_has_lost_nothing() {
    let mut world = written(Format::NEWEST, 3);
    world.excuse_the_absent();
    write_up_to(&mut world, 20);
    let same = snapshot(&world);
    let order = recover_from(&mut world, &same, 0..2);
    await_done(&mut world, &order);
}

/// The last of four nodes is out in the second snapshot, and has been let back since.
fn let_back(format: Format, is_revoked: bool) -> (World, [Snapshot; 2]) {
    let mut world = written(format, 4);
    let (first, node) = (snapshot(&world), world.nodes[3].id());
    world.must(match is_revoked {
        true => Action::Revoke(Revocation::Node(node)),
        false => Action::Remove(vec![node]),
    });
    write_up_to(&mut world, 10);
    assert!(!world.is_member(3));
    let second = snapshot(&world);
    if is_revoked {
        world.must(Action::Restore(Revocation::Node(node)));
    }
    world.reboot(3);
    world.script(0..4, |it| it.anchors = true);
    world.until(15_000, |it| it.is_member(3));
    write_up_to(&mut world, 20);
    (world, [first, second])
}

#[test]
fn a_member_of_the_registrys_own_view_may_have_been_let_back() {
    for format in FORMATS {
        let (mut world, [first, mut second]) = let_back(format, false);
        second.registry = first.registry;
        let order = recover_from(&mut world, &second, 0..3);
        waits_for_the_holder(&mut world, order);
    }
}

#[test]
fn its_old_view_is_no_answer_if_its_note_has_more() {
    let (mut world, [first, mut second]) = let_back(Format::NEWEST, false);
    second.registry = first.registry;
    let noted = world.view().mark();
    world.script(3..4, |it| (it.opens, it.noted) = (false, Some(noted)));
    let order = recover_from(&mut world, &second, 0..4);
    stays_pending(&mut world, &order, "asks for its volume");
    world.nodes[3].script.noted = None;
    await_done(&mut world, &order);
}

#[test]
fn so_may_one_that_the_nodes_know_as_revoked() {
    let (mut world, [first, mut second]) = let_back(Format::NEWEST, true);
    second.registry = first.registry;
    let order = recover_from(&mut world, &second, 0..3);
    let start = format!("start {:.8}", world.nodes[3].id());
    stays_pending(&mut world, &order, &start);
}

#[test]
fn so_may_a_member_of_an_older_nodes_view() {
    let (mut world, [first, mut second]) = let_back(Format::NEWEST, false);
    put_back(&mut world, &first, 0..1);
    second.registry = vec![Vec::new(); 5];
    let order = recover_from(&mut world, &second, 1..3);
    world.reboot(0);
    waits_for_the_holder(&mut world, order);
}

#[test]
fn a_member_that_only_the_signers_know_of_is_waited_for() {
    let (mut world, [_, second]) = let_back(Format::NEWEST, false);
    let mut logbook = Logbook::default();
    logbook.note(&world.ask_status());
    put_back(&mut world, &second, 0..3);
    restart_from(&mut world, second.registry);
    let order = world.recovery(|_| {});
    let ask = |world: &mut World, order: &Endorsed<Order>| {
        world.call(logbook.call_to_recover(order.clone()));
        world.run(3000);
        (0..3).for_each(|node| drop(world.reboot(node)));
        world.run(20_000);
        world.call(logbook.call_to_recover(order.clone()))
    };
    let (answer, start) = (
        ask(&mut world, &order),
        format!("start {:.8}", world.nodes[3].id()),
    );
    assert!(
        matches!(&answer, Answer::Pending(why) if why.contains(&start)),
        "{answer:?}"
    );
    world.reboot(3);
    assert!(matches!(ask(&mut world, &order), Answer::Done { .. }));
}

#[test]
fn one_that_has_stayed_out_answers_without_getting_back_in() {
    for is_revoked in [false, true] {
        let mut world = written(Format::NEWEST, 4);
        let (registry, node) = (disks(&world), world.nodes[3].id());
        world.must(match is_revoked {
            true => Action::Revoke(Revocation::Node(node)),
            false => Action::Remove(vec![node]),
        });
        write_up_to(&mut world, 20);
        let mut old = snapshot(&world);
        old.registry = registry;
        let order = recover_from(&mut world, &old, 0..4);
        await_done(&mut world, &order);
        assert!(!is_revoked || world.slot(3).is_none());
    }
}

#[test]
fn members_that_have_run_on_answer_for_one_former_member_but_not_for_two() {
    for gone in [1, 2] {
        let mut world = written(Format::NEWEST, 3 + gone);
        let old = disks(&world);
        for node in 3..3 + gone {
            world.must(Action::Revoke(Revocation::Node(world.nodes[node].id())));
        }
        world.stop_nodes(3..3 + gone);
        write_up_to(&mut world, 20);
        restart_from(&mut world, old);
        let order = world.recovery(|_| {});
        match gone {
            1 => await_done(&mut world, &order),
            _ => stays_pending(&mut world, &order, "members that have not answered"),
        }
    }
}

/// No view that anyone shows has that minimum.
#[test]
fn nor_for_one_that_could_have_gone_on_alone_meanwhile() {
    let mut world = written(Format::NEWEST, 4);
    let old = disks(&world);
    for minimum in [1, 3] {
        world.must(Action::SetMinNodes(minimum));
        world.run(2000);
    }
    world.must(Action::Revoke(Revocation::Node(world.nodes[3].id())));
    world.stop_nodes([3]);
    write_up_to(&mut world, 20);
    restart_from(&mut world, old);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "members that have not answered");
}

#[test]
fn a_folder_whose_note_names_a_later_order_is_no_answer() {
    let mut world = written(Format::NEWEST, 3);
    let (mut old, same) = (snapshot(&world), world.view().mark());
    world.must(create(&["later"]));
    world.nodes[2].script.noted = Some(world.view().mark());
    old.registry = vec![Vec::new(); 5];
    let order = recover_from(&mut world, &old, 0..3);
    let start = format!("start {:.8}", world.nodes[2].id());
    stays_pending(&mut world, &order, &start);
    stays_pending(
        &mut world,
        &order,
        "if one's log asks for its volume, mount that",
    );
    world.nodes[2].script.noted = Some(same);
    await_done(&mut world, &order);
}
