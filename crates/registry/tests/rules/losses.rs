//! What a recovery keeps, and what it says that it loses.

use kedge_core::log::Header;
use kedge_registry::admin::*;

use crate::{
    recovery::{accept_named_loss, at_rest, await_done, disks, highest_tip, restart_from},
    world::{World, block},
};

/// Has the registry carry one more block. Only blocks with writes are carried, and a write is
/// acknowledged once a majority has stored it, before the registry hears of that.
fn carry_a_write(world: &mut World, base: &Header) -> Header {
    let mut write = block(base.term, base.height + 1);
    write.version = base.version + 1;
    let (from, leader) = (world.stamp().sequencer.unwrap(), world.leader().unwrap());
    let carry = kedge_core::session::ToRegistry::Carry {
        term: base.term,
        blocks: vec![kedge_core::carry::CarriedBlock {
            head: write.head(),
            parent: base.head().hash,
            sealed: vec![7; 100].into(),
        }],
        lifetimes_from_ms: None,
    };
    world.send_as(from, leader, carry);
    world.run(200);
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
fn a_carried_write_is_kept_or_its_loss_is_shown() {
    let (mut world, base) = about_to_write();
    let write = carry_a_write(&mut world, &base);
    // These three have stored it, and are gone before the anchor is sent.
    world.stop_nodes(2..5);
    let order = world.recovery(|it| it.accept_loss = true);
    let answer = world.submit(&order, 40);
    let is_kept = world.stamp().head == write.head();
    assert!(
        matches!(answer, Answer::WouldLose(_)) || is_kept,
        "{answer:?}, at {:?}",
        world.stamp().head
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
