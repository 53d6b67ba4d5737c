//! What a recovery keeps, and what it says that it loses.

use kedge_core::{
    carry::CarriedBlock,
    log::{Head, Header},
    session::ToRegistry,
};

use crate::{
    branches::write_up_to,
    recovery::{
        accept_named_loss, at_rest, await_done, disks, highest_tip, restart_from, stays_pending,
    },
    world::{World, block},
};

/// Asks the registry to carry a write after `parent`. `base` has its height, and the present term.
pub fn send_to_carry(world: &mut World, base: &Header, parent: Head) -> Header {
    let mut write = block(base.term, base.height + 1);
    write.version = base.version + 1;
    let (from, leader) = (world.stamp().sequencer.unwrap(), world.leader().unwrap());
    let carry = ToRegistry::Carry {
        term: base.term,
        blocks: vec![CarriedBlock {
            head: write.head(),
            parent: parent.hash,
            sealed: vec![7; 100].into(),
        }],
        lifetimes_from_ms: None,
        version: Some(write.version),
    };
    world.send_as(from, leader, carry);
    world.run(200);
    write
}

/// A write is acknowledged once a majority has stored it, before the registry hears of that.
fn carry_a_write(world: &mut World, base: &Header) -> Header {
    let write = send_to_carry(world, base, base.head());
    assert_eq!(world.stamp().head, write.head());
    write
}

fn about_to_write() -> (World, Header) {
    let mut world = World::serving(5);
    world.version = Some(0);
    world.await_anchors(3000);
    world.script(0..5, |it| it.anchors = false);
    world.run(300);
    let base = highest_tip(&world);
    assert_eq!(world.stamp().head, base.head());
    (world, base)
}

#[test]
fn a_carried_write_is_kept() {
    let (mut world, base) = about_to_write();
    let write = carry_a_write(&mut world, &base);
    // These three have stored it, and are gone before the anchor is sent.
    world.stop_nodes(2..5);
    let order = world.recovery(|it| it.accept_loss = true);
    await_done(&mut world, &order);
    assert_eq!(world.stamp().head, write.head());
}

#[test]
fn a_carried_block_that_no_node_has_stored_needs_no_accepted_loss() {
    let (mut world, base) = about_to_write();
    let write = carry_a_write(&mut world, &base);
    // The power fails, and slot 0 does not come back.
    world.stop_nodes(0..5);
    (0..5).for_each(|slot| world.kill_replica(slot));
    (1..5).for_each(|slot| world.start_replica(slot));
    (0..5).for_each(|node| drop(world.reboot(node)));
    let order = world.recovery(|it| it.dead = vec![0]);
    await_done(&mut world, &order);
    assert_eq!(
        (world.stamp().head, world.stamp().stored),
        (write.head(), base.height)
    );
}

#[test]
fn without_a_majority_no_block_is_kept_whose_versions_another_term_may_have_given_out() {
    let (mut world, base) = at_rest();
    world.stop_nodes(0..5);
    let mut never_anchored = block(base.term, base.height + 1);
    never_anchored.version = base.version + 4;
    world.nodes[0].tip = Some(never_anchored);
    restart_from(&mut world, vec![Vec::new(); 5]);
    world.reboot(0);
    let order = world.recovery(|it| it.accept_empty = true);
    world.submit(&order, 5);
    let loss = accept_named_loss(&mut world);
    assert_eq!(
        (loss.version, world.stamp().head),
        (base.version, base.head())
    );
}

#[test]
fn a_registry_that_was_rolled_back_into_the_tips_term_shows_all_of_a_loss() {
    let (mut world, base) = at_rest();
    let old = disks(&world);
    world.script(0..5, |it| it.anchors = true);
    world.stop_nodes(world.sequencer());
    world.await_anchors(10_000);
    world.run(1000);
    world.script(0..5, |it| it.anchors = false);
    world.run(1000);
    assert!(highest_tip(&world).term > base.term);

    // Every disk goes back to the end of the earlier term. The nodes that run remember the later head.
    restart_from(&mut world, old);
    let mut never_anchored = block(base.term, base.height + 1);
    never_anchored.version = base.version + 4;
    for node in 0..5 {
        if !world.nodes[node].is_up {
            world.reboot(node);
        }
        let node = &mut world.nodes[node];
        (node.applied, node.tip) = (Some(base.head()), Some(never_anchored.clone()));
    }
    assert_eq!(accept_named_loss(&mut world).version, base.version);
}

#[test]
fn a_shown_loss_names_the_block_of_its_version_or_none() {
    let (mut world, base) = at_rest();
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    world.script(0..5, |it| it.anchors = true);
    world.await_anchors(5000);
    world.script(0..5, |it| it.anchors = false);
    world.run(1000);
    let mut tip = block(base.term, base.height + 1);
    tip.version = base.version + 4;
    for node in &mut world.nodes {
        (node.applied, node.tip) = (Some(base.head()), Some(tip.clone()));
    }
    let text = accept_named_loss(&mut world).explain();
    let wrong = format!(
        "version {}, which is in block {} ",
        base.version, tip.height
    );
    assert!(!text.contains(&wrong), "{text}");
}

#[test]
fn nodes_that_all_have_damaged_records_get_one_chance_to_pool_them() {
    let (mut world, head) = at_rest();
    for node in &mut world.nodes {
        node.other_tip = node.tip.take();
    }
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "--accept-loss");
    assert!(accept_named_loss(&mut world).is_damaged);
    assert_eq!(world.stamp().head, head.head());
    let order = world.recovery(|it| it.accept_loss = true);
    stays_pending(&mut world, &order, "set aside");
}

/// It has been idle for as long as the recovery took, so it is the first to be sent back to waiting.
#[test]
fn a_joiner_with_the_only_copy_does_not_queue_behind_others_after_a_recovery() {
    let mut world = World::serving(3);
    write_up_to(&mut world, 10);
    let old = highest_tip(&world);
    write_up_to(&mut world, 20);
    let tip = highest_tip(&world);
    world.script(0..3, |it| it.disk_fails = true);
    for count in [1, 4] {
        world.add_nodes(count);
        world.script(3..world.nodes.len(), |it| {
            (it.is_idle, it.anchors) = (true, false)
        });
        world.run(500);
    }
    for (number, node) in world.nodes.iter_mut().enumerate() {
        let own = if number == 3 { &tip } else { &old };
        (node.applied, node.tip) = (Some(own.head()), Some(own.clone()));
    }
    let has_slot = |it: &World| it.view().seat_of_node(&it.nodes[3].id()).is_some();
    world.script(0..3, |it| it.opens = false);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "shown");
    assert!(has_slot(&world));
    world.script(0..3, |it| it.opens = true);
    await_done(&mut world, &order);
    world.run(1000);
    assert_eq!(world.stamp().head, tip.head());
    assert!(has_slot(&world));
}
