//! Who has a say in a recovery, and who can vouch.

use kedge_core::{log::Header, status::Refusal};
use kedge_registry::admin::*;

use crate::{
    recovery::{at_rest, await_done, disks, highest_tip, restart_from, stays_pending},
    world::{World, block},
};

/// Node 3 is revoked, and has left. It boots again, and its enclave is broken.
fn with_a_revoked_node() -> (World, std::sync::Arc<kedge_core::view::View>) {
    let mut world = World::serving(4);
    let before = world.view();
    world.must(Action::Revoke(Revocation::Node(world.nodes[3].id())));
    world.until(5000, |it| it.members() == 3);
    world.run(1000);
    world.reboot(3);
    world.run(1000);
    assert_eq!(world.denial(3), Some(Refusal::Revoked));
    (world, before)
}

/// docs/custody.md: every former replica, and every admin from before format 3, has the first root.
#[test]
fn a_revoked_node_with_the_first_root_cannot_give_a_recovery_its_view() {
    use kedge_core::{
        policy::{Moment, PolicyChange, Standing, Subject},
        view::{Change, SignedView, View},
    };
    let (mut world, before) = with_a_revoked_node();
    let (mut view, id) = (View::clone(&before), world.nodes[3].id());
    let (at, revoked) = (Moment::of(u64::MAX), false);
    let restore = PolicyChange::Standing(Subject::Node(id), Standing { at, revoked });
    view.apply(Change::Policy(restore));
    view.epoch += 1000;
    let seal = (world.keys.root.signing_key()).sign(&world.keys.trust.cluster(), view.seal());
    let view = view.into();
    world.nodes[3].view = Some(SignedView { view, seal });

    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    world.run(1000);
    let is_banned = world.view().policy.banned_platforms.contains(&id);
    let has_keys = !world.nodes[3].boot.keys.is_empty();
    assert_eq!(
        (is_banned, world.is_member(3), has_keys),
        (true, false, false)
    );
}

#[test]
fn a_revoked_node_cannot_choose_the_era() {
    let (mut world, _) = with_a_revoked_node();
    let mut stamp = world.stamp();
    stamp.era = u32::MAX - 1;
    world.nodes[3].boot.stamp = Some(stamp);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    let era = u64::from(world.stamp().era);
    assert!(era < 1 << (63 - kedge_core::log::ERA_SHIFT), "era {era}");
}

#[test]
fn a_revoked_node_cannot_hold_a_recovery_up() {
    let (mut world, _) = with_a_revoked_node();
    let mut stamp = world.stamp();
    stamp.head.height += 1_000_000;
    world.nodes[3].boot.stamp = Some(stamp);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
}

#[test]
fn a_damaged_disk_that_is_behind_is_no_loss_after_a_recovery_that_found_no_secret() {
    let world = World::with_replicas(5);
    let first_logs = disks(&world);
    let mut world = world.with_members(5);
    world.script(0..5, |it| it.anchors = false);
    world.run(1000);
    let head = highest_tip(&world);
    for node in &mut world.nodes {
        (node.tip, node.applied) = (Some(head.clone()), Some(head.head()));
    }
    world.stop_nodes(0..5);
    restart_from(&mut world, first_logs);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);

    (world.nodes[0].tip, world.nodes[0].applied) = (None, Some(block(head.term, 1).head()));
    let order = world.recovery(|_| {});
    world.submit(&order, 2);
    (0..5).for_each(|node| drop(world.reboot(node)));
    await_done(&mut world, &order);
    assert_eq!(world.stamp().head, head.head());
}

#[test]
fn a_revoked_node_has_no_say_before_a_registry_that_has_forgotten_it() {
    use kedge_core::{
        policy::{Moment, PolicyChange, Standing, Subject},
        view::{Change, SignedView, View},
    };
    let (mut world, before) = with_a_revoked_node();
    restart_from(&mut world, vec![Vec::new(); 5]);
    let (mut view, id) = (View::clone(&before), world.nodes[3].id());
    let (at, revoked) = (Moment::of(u64::MAX), false);
    let restore = PolicyChange::Standing(Subject::Node(id), Standing { at, revoked });
    view.apply(Change::Policy(restore));
    view.epoch += 1000;
    let (forged, root) = (view.epoch, world.keys.root.signing_key());
    let (seal, view) = (
        root.sign(&world.keys.trust.cluster(), view.seal()),
        view.into(),
    );
    world.nodes[3].view = Some(SignedView { view, seal });
    let mut stamp = world.nodes[0].boot.stamp.unwrap();
    stamp.head.height += 1_000_000;
    world.nodes[3].boot.stamp = Some(stamp);
    let order = world.recovery(|it| it.accept_empty = true);
    await_done(&mut world, &order);
    assert!(world.view().branches.last().unwrap().after.epoch < forged);
}

#[test]
fn members_with_empty_disks_answer_but_never_vouch() {
    // The second has got the secret again, and has begun a store.
    for tip in [None, Some(Header::genesis())] {
        let (mut world, head) = at_rest();
        for node in &mut world.nodes[..3] {
            (node.tip, node.applied) = (tip.clone(), Some(Header::genesis().head()));
        }
        let order = world.recovery(|_| {});
        stays_pending(&mut world, &order, "2 of 5 members have shown their data");
        let order = world.recovery(|it| it.accept_loss = true);
        await_done(&mut world, &order);
        assert_eq!(world.stamp().head, head.head());
    }
}

#[test]
fn recoveries_that_know_nothing_of_each_other_give_out_other_numbers() {
    let (mut world, _) = at_rest();
    let survivor = world.nodes[0].view.clone();
    world.stop_nodes([0]);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    let mut floors = vec![world.view().policy.generations.floor(1)];
    world.stop_nodes(0..5);
    for _ in 0..2 {
        world.nodes[0].view.clone_from(&survivor);
        world.reboot(0);
        restart_from(&mut world, vec![Vec::new(); 5]);
        let order = world.recovery(|it| (it.accept_empty, it.accept_loss) = (true, true));
        await_done(&mut world, &order);
        let view = world.view();
        assert!((65..=128).contains(&view.era), "era {}", view.era);
        floors.push(view.policy.generations.floor(view.era));
    }
    floors.sort_unstable();
    // Further apart than any choice of era alone could put them.
    assert!(floors.windows(2).all(|it| it[1] - it[0] > 128_000));
}
