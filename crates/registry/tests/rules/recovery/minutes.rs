//! What a recovery has heard outlasts its leader, its order, and the node that said it.

use kedge_core::{format::Format, trust::Endorsed};
use kedge_registry::admin::{Action, Answer, Order};

use super::{await_done, restart_from, stays_pending};
use crate::{
    branches::{forked, put_back, snapshot, write_up_to},
    orders::create,
    world::World,
};

/// The replica that the admins call runs on, and repeats their order.
fn change_the_leader(world: &mut World) {
    let leader = world.leader().unwrap();
    world.replicas[leader].is_cut_off = true;
    world.run(4000);
    world.replicas[leader].is_cut_off = false;
    world.run(1000);
}

/// The recovery goes on waiting, and the command ends.
fn assert_lapsed(world: &mut World, order: &Endorsed<Order>) {
    world.run(60_000);
    let answer = world.submit(order, 40);
    assert!(
        matches!(&answer, Answer::Refused(why) if why.contains("leader has changed")),
        "{answer:?}"
    );
}

fn recover_emptied(world: &mut World, accept_loss: bool) -> Endorsed<Order> {
    world.stop_nodes(0..world.nodes.len());
    restart_from(world, vec![Vec::new(); 5]);
    (0..world.nodes.len()).for_each(|node| drop(world.reboot(node)));
    world.recovery(|it| (it.accept_empty, it.accept_loss) = (true, accept_loss))
}

/// The last node alone knows of the last write, and its store is damaged. It is no member in the others' views.
fn with_a_damaged_holder(format: Format) -> World {
    let mut world = World::at_format(5, format).with_members(3);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    let holder = world.add_node();
    world.script(0..4, |it| it.anchors = true);
    world.until(15_000, |it| it.is_member(holder));
    write_up_to(&mut world, 20);
    put_back(&mut world, &old, 0..3);
    (world.nodes[holder].view, world.nodes[holder].tip) = (None, None);
    world
}

#[test]
fn a_loss_that_was_shown_is_not_taken_by_the_next_leader() {
    for format in [Format::V7, Format::NEWEST] {
        let mut world = with_a_damaged_holder(format);
        let order = recover_emptied(&mut world, true);
        let answer = world.submit(&order, 40);
        let Answer::WouldLose(loss) = answer else {
            panic!("no loss was shown: {answer:?}");
        };
        if format < Format::V8 {
            // Or no loss would need accepting, as far as that leader can know.
            world.stop_nodes([2]);
        }
        world.stop_nodes([3]);
        change_the_leader(&mut world);
        assert_lapsed(&mut world, &order);
        let order = world.recovery(|it| it.accept_loss = true);
        if format < Format::V8 {
            await_done(&mut world, &order);
            continue;
        }
        let answer = world.submit(&order, 40);
        assert!(
            matches!(answer, Answer::WouldLose(it) if it.anchored == loss.anchored),
            "{answer:?}"
        );
    }
}

#[test]
fn a_leader_that_hears_every_node_again_needs_no_new_order() {
    let mut world = World::serving(3);
    write_up_to(&mut world, 10);
    let order = recover_emptied(&mut world, true);
    world.stop_nodes([2]);
    assert!(matches!(world.submit(&order, 5), Answer::Pending(_)));
    change_the_leader(&mut world);
    await_done(&mut world, &order);
}

#[test]
fn no_history_is_chosen_by_the_next_leader() {
    let (mut world, _) = forked(20, 30);
    let order = recover_emptied(&mut world, true);
    stays_pending(&mut world, &order, "--keep");
    world.stop_nodes([2]);
    change_the_leader(&mut world);
    assert_lapsed(&mut world, &order);
}

#[test]
fn a_plain_recovery_goes_on_asking_under_another_leader_and_another_order() {
    let mut world = with_a_damaged_holder(Format::NEWEST);
    let order = recover_emptied(&mut world, false);
    stays_pending(&mut world, &order, "--accept-loss");
    world.stop_nodes([3]);
    change_the_leader(&mut world);
    stays_pending(&mut world, &order, "--accept-loss");
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "--accept-loss");
}

#[test]
fn a_node_that_is_back_with_an_older_view_does_not_unsay_the_later() {
    let mut world = World::serving(3);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    world.must(create(&["later"]));
    world.must(Action::SetMinNodes(2));
    world.run(1000);
    let later = world.nodes[2].view.clone();
    put_back(&mut world, &old, 0..2);
    let order = recover_emptied(&mut world, false);
    world.stop_nodes(0..2);
    stays_pending(&mut world, &order, "shown their view");
    put_back(&mut world, &old, 0..3);
    change_the_leader(&mut world);
    (0..3).for_each(|node| drop(world.reboot(node)));
    stays_pending(&mut world, &order, "has shown this recovery later orders");
    world.nodes[2].view = later;
    world.reboot(2);
    await_done(&mut world, &order);
    assert_eq!(world.view().policy.apps.len(), 1);
}
