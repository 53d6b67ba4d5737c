//! Who has a say in a recovery, and who can vouch.

use kedge_core::{log::Header, session::TermEnd, status::Refusal};
use kedge_registry::admin::*;

use crate::{
    branches::{forked, go_back, snapshot, write_up_to},
    foundings::keep,
    orders::replace_admins,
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

/// docs/operate/custody.md: every former replica, and every admin from before format 3, has the first root.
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
    stays_pending(&mut world, &order, "it is revoked here");
    let order = world.recovery(|it| it.accept_loss = true);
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
    stays_pending(&mut world, &order, "it is revoked here");
    let order = world.recovery(|it| (it.accept_empty, it.accept_loss) = (true, true));
    await_done(&mut world, &order);
    assert!(world.view().branches.last().unwrap().after.epoch < forged);
}

/// The last node is revoked and restored, and all store a write. Then all stop, and the others' data goes back to while
/// it was revoked, as do the views of the first `stale`. Returns the replicas' disks of that time, and the write's block.
fn with_a_restored_node(nodes: usize, stale: usize) -> (World, Vec<Vec<u8>>, Header) {
    let (mut world, last) = (World::serving(nodes), nodes - 1);
    write_up_to(&mut world, 10);
    let node = Revocation::Node(world.nodes[last].id());
    world.must(Action::Revoke(node.clone()));
    world.run(1000);
    let (logs, view, tip) = (
        disks(&world),
        world.nodes[0].view.clone(),
        highest_tip(&world),
    );
    world.must(Action::Restore(node));
    world.reboot(last);
    write_up_to(&mut world, 20);
    world.stop_nodes(0..nodes);
    for node in &mut world.nodes[..last] {
        (node.tip, node.applied) = (Some(tip.clone()), Some(tip.head()));
    }
    (world.nodes[..stale].iter_mut()).for_each(|it| it.view.clone_from(&view));
    let written = highest_tip(&world);
    assert_eq!(written.version, 20);
    let (term, height) = (tip.term, tip.height);
    (world.nodes[last].term_ends).extend((term < written.term).then_some(TermEnd { term, height }));
    (world, logs, written)
}

fn recover_as_the_nodes_start(world: &mut World, meanwhile: Option<Action>) {
    let order = world.recovery(|it| it.accept_empty = true);
    world.submit(&order, 3);
    meanwhile.into_iter().for_each(|it| world.must(it));
    (0..world.nodes.len()).for_each(|node| drop(world.reboot(node)));
    await_done(world, &order);
}

#[test]
fn a_node_has_a_say_if_the_registry_knows_of_its_restoration() {
    let (mut world, _, written) = with_a_restored_node(3, 2);
    recover_as_the_nodes_start(&mut world, None);
    assert_eq!(world.stamp().head, written.head());
}

#[test]
fn a_node_has_a_say_if_another_knows_of_its_restoration() {
    let (mut world, _, written) = with_a_restored_node(5, 3);
    restart_from(&mut world, vec![Vec::new(); 5]);
    recover_as_the_nodes_start(&mut world, None);
    assert_eq!(world.stamp().head, written.head());
}

#[test]
fn a_node_has_a_say_once_it_is_restored_during_the_recovery() {
    let (mut world, logs, written) = with_a_restored_node(3, 2);
    restart_from(&mut world, logs);
    let restore = Action::Restore(Revocation::Node(world.nodes[2].id()));
    recover_as_the_nodes_start(&mut world, Some(restore));
    assert_eq!(world.stamp().head, written.head());
}

/// A later view than the present one, as that node could sign with the first root.
pub fn forged_restoration(world: &World, node: usize) -> kedge_core::view::SignedView {
    use kedge_core::{
        policy::{Moment, PolicyChange, Standing, Subject},
        view::{Change, SignedView, View},
    };
    let (mut view, id) = (View::clone(&world.view()), world.nodes[node].id());
    let (at, revoked) = (Moment::of(u64::MAX), false);
    let restore = PolicyChange::Standing(Subject::Node(id), Standing { at, revoked });
    view.apply(Change::Policy(restore));
    view.epoch += 1000;
    let seal = (world.keys.root.signing_key()).sign(&world.keys.trust.cluster(), view.seal());
    let view = view.into();
    SignedView { view, seal }
}

#[test]
fn former_admins_on_old_disks_give_no_say_to_a_node_that_their_heirs_revoked() {
    let mut world = World::serving(3);
    let (logs, former) = (disks(&world), world.keys.admins.clone());
    let forged = forged_restoration(&world, 2);
    replace_admins(&mut world);
    let node = Revocation::Node(world.nodes[2].id());
    world.must(Action::Revoke(node.clone()));
    world.run(1000);
    world.stop_nodes(0..3);
    (world.keys.admins, world.keys.successions) = (former, Vec::new());
    restart_from(&mut world, logs);
    world.must(Action::Revoke(node.clone()));
    world.must(Action::Restore(node));
    world.nodes[2].view = Some(forged);
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    (0..3).for_each(|node| drop(world.reboot(node)));
    stays_pending(&mut world, &order, "newer admins");
}

#[test]
fn a_node_can_be_kept_although_the_other_history_has_revoked_and_restored_it() {
    let (mut world, tips) = forked(20, 30);
    let id = world.nodes[2].id();
    world.must(Action::Revoke(Revocation::Node(id)));
    world.run(1000);
    world.stop_nodes(0..2);
    world.must(Action::Restore(Revocation::Node(id)));
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    (0..3).for_each(|node| drop(world.reboot(node)));
    keep(&mut world, 2);
    assert_eq!(world.stamp().head, tips[0].head());
    assert!(!world.view().policy.banned_platforms.contains(&id));
}

#[test]
fn a_nodes_own_word_does_not_keep_its_revocation_from_carrying_over() {
    let (mut world, _) = forked(20, 30);
    let id = world.nodes[1].id();
    world.must(Action::Revoke(Revocation::Node(id)));
    world.run(1000);
    world.nodes[1].view = Some(forged_restoration(&world, 1));
    (0..3).for_each(|node| drop(world.reboot(node)));
    restart_from(&mut world, vec![Vec::new(); 5]);
    let order = world.recovery(|it| it.accept_empty = true);
    world.submit(&order, 3);
    keep(&mut world, 2);
    assert!(world.view().policy.banned_platforms.contains(&id));
}

#[test]
fn a_node_without_a_view_gets_later_keys_although_it_comes_after_the_adoption() {
    let mut world = World::serving(3);
    world.stop_nodes([2]);
    world.script(0..3, |it| it.opens = false);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "has not yet shown its data");
    world.nodes[2].view = None;
    world.reboot(2);
    world.submit(&order, 10);
    assert_eq!(world.view().key_generation, 8);
}

#[test]
fn a_revoked_release_does_not_keep_a_key_that_a_recovery_on_old_disks_gave_it() {
    let mut world = World::serving(5);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    world.must(Action::Revoke(Revocation::Release(Default::default())));
    world.run(1000);
    go_back(&mut world, &old, 0..4);
    world.stop_nodes(0..4);
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    world.nodes[0].view = None;
    (0..4).for_each(|node| drop(world.reboot(node)));
    await_done(&mut world, &order);
    write_up_to(&mut world, 10);
    let given = world.view().key_generation;

    world.reboot(4);
    keep(&mut world, 1);
    assert!(given > 1 && world.view().key_generation > given);
}

#[test]
fn nor_one_that_an_earlier_adoption_of_the_same_recovery_gave_it() {
    let mut world = World::serving(5);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    world.must(Action::Revoke(Revocation::Release(Default::default())));
    world.run(1000);
    go_back(&mut world, &old, 0..4);
    write_up_to(&mut world, 20);
    world.stop_nodes(0..4);
    world.script(0..4, |it| it.opens = false);
    let kept = world.nodes[1].id();
    let order = world.recovery(|it| (it.accept_loss, it.keep) = (true, Some(kept)));
    world.submit(&order, 3);
    world.nodes[0].view = None;
    (0..4).for_each(|node| drop(world.reboot(node)));
    world.submit(&order, 30);
    let given = world.view().key_generation;

    world.reboot(4);
    world.submit(&order, 10);
    let release = kedge_core::policy::Subject::Release(Default::default());
    assert!(given > 1, "{given}");
    assert!(world.view().policy.is_revoked(&release));
    assert!(world.view().key_generation > given, "{given}");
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

#[test]
fn a_restoration_that_a_replaced_root_has_forged_holds_up_no_recovery() {
    let (mut world, _) = with_a_revoked_node();
    crate::admin_log::replace_root(&mut world);
    world.nodes[3].view = Some(forged_restoration(&world, 3));
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
}
