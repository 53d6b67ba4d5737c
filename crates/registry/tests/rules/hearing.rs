//! Whose memory counts against the registry, although it has no slot.

use kedge_core::{
    branches::Mark,
    ids::Hash,
    log::Header,
    session::{Fenced, ToRegistry},
    status::Refusal,
    view::SignedView,
};
use kedge_registry::admin::*;
use kedge_testkit::keys::{RELEASE, key};

use crate::{
    branches::{go_back, snapshot, write_up_to},
    orders::{create, replace_admins},
    recovery::{await_done, disks, restart_from, stays_pending},
    witnesses::forged_restoration,
    world::World,
};

const OTHER_RELEASE: Hash = Hash([9; 32]);

pub fn is_heard(world: &mut World, message: ToRegistry) -> bool {
    world.send(3, message);
    world.run(1000);
    !world.status().objectors.is_empty()
}

pub fn objection() -> ToRegistry {
    ToRegistry::Object(Mark::of_epoch(9, 0))
}

pub fn appeal(view: &SignedView) -> ToRegistry {
    ToRegistry::Fenced(Box::new(Fenced::appeal(view.clone())))
}

/// Node 3 was a member, and may not join again.
fn with_a_node_turned_away() -> World {
    let mut world = World::serving(4);
    world.must(Action::Remove(vec![world.nodes[3].id()]));
    world.until(5000, |it| it.members() == 3);
    world.must(Action::DeprecateRelease(RELEASE));
    world.reboot(3);
    world.until(2000, |it| {
        matches!(it.denial(3), Some(Refusal::Rejected(_)))
    });
    world
}

fn its_platform(world: &World) -> Revocation {
    Revocation::Node(world.nodes[3].id())
}

/// Node 3 is cut off and restored, and all others go back to between the two. Returns its view.
fn with_a_forgotten_restoration(what: fn(&World) -> Revocation) -> (World, SignedView) {
    let mut world = World::serving(4);
    world.excuse_the_absent();
    world.nodes[3].release = world.keys.release(OTHER_RELEASE);
    world.must(Action::Revoke(what(&world)));
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    world.must(Action::Restore(what(&world)));
    world.reboot(3);
    write_up_to(&mut world, 20);
    let view = world.nodes[3].view.clone().unwrap();
    go_back(&mut world, &old, 0..3);
    write_up_to(&mut world, 10);
    world.reboot(3);
    world.until(2000, |it| it.denial(3) == Some(Refusal::Revoked));
    (world, view)
}

#[test]
fn a_node_that_may_not_join_is_heard() {
    assert!(is_heard(&mut with_a_node_turned_away(), objection()));
}

#[test]
fn a_plain_recovery_does_without_a_node_that_lost_its_slot_on_the_kept_branch() {
    let mut world = with_a_node_turned_away();
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
}

#[test]
fn a_plain_recovery_weighs_the_last_block_of_a_node_that_is_turned_away() {
    let mut world = with_a_node_turned_away();
    let mut stamp = world.stamp();
    stamp.head.height += 1000;
    world.nodes[3].boot.stamp = Some(stamp);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "was anchored");
}

/// The node lost its slot after a cold start that it missed, so it may have writes which that start forgot.
#[test]
fn a_plain_recovery_waits_for_a_shut_disk_but_not_for_an_empty_one() {
    let mut world = World::serving(4);
    world.stop_nodes([3]);
    let same = disks(&world);
    restart_from(&mut world, same);
    world.must(Action::Remove(vec![world.nodes[3].id()]));
    world.until(5000, |it| it.members() == 3);
    world.must(Action::DeprecateRelease(RELEASE));
    world.reboot(3);
    write_up_to(&mut world, 10);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "gets no keys");
    world.nodes[3].view = None;
    world.reboot(3);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
}

/// Its disk is there, so only a certificate can spare the admins the loss.
#[test]
fn an_objector_without_its_view_that_is_turned_away_is_to_be_certified() {
    let mut world = with_a_node_turned_away();
    assert!(is_heard(&mut world, objection()));
    (world.nodes[3].view, world.nodes[3].boot.stamp) = (None, Some(world.stamp()));
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "certify it");
}

#[test]
fn a_revoked_node_is_heard_only_with_a_signed_view_of_its_restoration() {
    for what in [its_platform, |_: &World| Revocation::Release(OTHER_RELEASE)] {
        let (mut world, view) = with_a_forgotten_restoration(what);
        let unsigned = SignedView {
            seal: key("node", 3).sign(&world.keys.trust.cluster(), view.view.seal()),
            ..view.clone()
        };
        assert!(!is_heard(&mut world, objection()));
        assert!(!is_heard(&mut world, appeal(&unsigned)));
        assert!(is_heard(&mut world, appeal(&view)));
    }
}

#[test]
fn a_plain_recovery_waits_for_a_revoked_objector_that_has_stopped() {
    for what in [its_platform, |_: &World| Revocation::Release(OTHER_RELEASE)] {
        let (mut world, view) = with_a_forgotten_restoration(what);
        assert!(is_heard(&mut world, appeal(&view)));
        world.stop_nodes([3]);
        let order = world.recovery(|_| {});
        stays_pending(&mut world, &order, "--accept-loss");
    }
}

#[test]
fn a_restored_node_holds_up_a_recovery_that_began_first_until_a_loss_is_accepted() {
    for what in [its_platform, |_: &World| Revocation::Release(OTHER_RELEASE)] {
        let (mut world, view) = with_a_forgotten_restoration(what);
        let order = world.recovery(|_| {});
        stays_pending(&mut world, &order, "undo that revocation");
        let order = world.recovery(|it| it.accept_loss = true);
        await_done(&mut world, &order);
        world.run(1000);
        assert!(world.nodes[3].boot.keys.is_empty());
        assert!(!is_heard(&mut world, appeal(&view)));
    }
}

/// Whoever gave those orders may have done so on the old disks, to silence it.
#[test]
fn a_lost_view_counts_after_a_later_revocation_or_other_admins() {
    let revoke_again = |world: &mut World| world.must(Action::Revoke(its_platform(world)));
    for step in [revoke_again, replace_admins] {
        let (mut world, view) = with_a_forgotten_restoration(its_platform);
        world.script(0..3, |it| it.anchors = true);
        world.run(3000);
        step(&mut world);
        world.reboot(3);
        world.until(2000, |it| it.denial(3) == Some(Refusal::Revoked));
        assert!(is_heard(&mut world, appeal(&view)));
    }
}

/// Revoking it again no longer silences a broken node, so something else must.
#[test]
fn one_accepted_loss_ends_that_for_good() {
    let (mut world, view) = with_a_forgotten_restoration(its_platform);
    world.script(0..3, |it| it.anchors = true);
    assert!(is_heard(&mut world, appeal(&view)));
    world.stop_nodes([3]);
    crate::branches::accept_loss(&mut world);
    for starts_cold in [false, true] {
        if starts_cold {
            let now = disks(&world);
            restart_from(&mut world, now);
        }
        world.nodes[3].view = Some(view.clone());
        world.reboot(3);
        world.until(2000, |it| it.denial(3).is_some());
        assert!(!is_heard(&mut world, appeal(&view)));
        assert!(!is_heard(&mut world, ToRegistry::Object(view.view.mark())));
        world.await_anchors(3000);
    }
}

#[test]
fn a_revoked_node_with_the_first_root_does_not_stop_a_registry_that_has_run_on() {
    let mut world = World::serving(4);
    world.must(Action::Revoke(its_platform(&world)));
    world.reboot(3);
    world.run(1000);
    let mut view = forged_restoration(&world, 3).view;
    std::sync::Arc::make_mut(&mut view).epoch += 1 << 30;
    let seal = (world.keys.root.signing_key()).sign(&world.keys.trust.cluster(), view.seal());
    assert!(!is_heard(&mut world, appeal(&SignedView { view, seal })));
}

#[test]
fn a_node_that_the_kept_history_has_revoked_again_holds_no_recovery_up() {
    let mut world = World::serving(4);
    world.must(Action::Revoke(its_platform(&world)));
    world.run(1000);
    let old = disks(&world);
    world.must(Action::Restore(its_platform(&world)));
    world.reboot(3);
    world.run(3000);
    world.must(Action::Revoke(its_platform(&world)));
    write_up_to(&mut world, 10);
    world.reboot(3);
    restart_from(&mut world, old);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
}

#[test]
fn a_node_removed_before_a_cold_start_holds_up_no_recovery() {
    let mut world = with_a_node_turned_away();
    let same = disks(&world);
    restart_from(&mut world, same);
    write_up_to(&mut world, 10);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
}

#[test]
fn former_admins_node_is_heard_only_with_a_signed_view_that_seats_it() {
    for starts_cold in [false, true] {
        let mut world = World::serving(4);
        let seated = world.nodes[3].view.clone().unwrap();
        world.must(Action::Remove(vec![world.nodes[3].id()]));
        world.until(5000, |it| it.members() == 3);
        replace_admins(&mut world);
        if starts_cold {
            let same = disks(&world);
            restart_from(&mut world, same);
        }
        write_up_to(&mut world, 10);
        world.reboot(3);
        world.run(2000);
        let unsigned = SignedView {
            seal: key("node", 3).sign(&world.keys.trust.cluster(), seated.view.seal()),
            ..seated.clone()
        };
        for view in [world.nodes[0].view.clone().unwrap(), unsigned] {
            world.send(3, appeal(&view));
            assert!(!is_heard(&mut world, objection()));
        }
        world.send(3, appeal(&seated));
        assert_eq!(is_heard(&mut world, objection()), starts_cold);
    }
}

#[test]
fn a_removed_stranger_stops_nothing_although_the_admins_clock_was_slow() {
    let mut world = World::serving(4);
    world.must(Action::Remove(vec![world.nodes[3].id()]));
    world.until(5000, |it| it.members() == 3);
    world.script([3], |it| it.withholds_registration = true);
    let served_ms = world.unix_ms();
    let order = world.recovery(|it| (it.accept_loss, it.clock_ms) = (true, it.clock_ms - 300_000));
    await_done(&mut world, &order);
    let (node, keys) = (&world.nodes[3], &world.keys);
    let enclave = keys.enclave(&node.credential, &node.release);
    let attestation = keys.attest(&enclave, node.boot.id, kedge_core::session::NO_SLOT);
    let registration = node.registration(attestation);
    for (time_ms, counts) in [(served_ms, false), (served_ms + 300_000, true)] {
        let seen = Mark::of_epoch(0, 1 << 35).dated(Some(time_ms));
        let relation = world.view().relate(&world.nodes[3].id(), &seen);
        assert_eq!(relation, kedge_core::foundings::Relation::Forked);
        world.send(3, registration.clone());
        world.run(1000);
        assert_eq!(is_heard(&mut world, ToRegistry::Object(seen)), counts);
    }
}

#[test]
fn a_removed_stranger_stops_nothing_before_it_has_attested_again() {
    let mut world = World::serving(4);
    let (node, served_ms) = (world.nodes[3].id(), world.unix_ms());
    world.stop_nodes([3]);
    let order = world.recovery(|it| (it.accept_loss, it.clock_ms) = (true, it.clock_ms - 300_000));
    await_done(&mut world, &order);
    world.reboot(3);
    world.run(2000);
    world.must(Action::Remove(vec![node]));
    world.until(5000, |it| it.members() == 3);
    for (time_ms, counts) in [(served_ms, false), (served_ms + 300_000, true)] {
        let seen = Mark::of_epoch(0, 1 << 35).dated(Some(time_ms));
        assert_eq!(is_heard(&mut world, ToRegistry::Object(seen)), counts);
    }
}

/// It starts too late to object, and only its blocks name the later epoch.
#[test]
fn a_plain_recovery_drops_no_orders_that_a_node_without_its_view_has_followed() {
    let mut world = World::serving(3);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    world.must(create(&["later"]));
    write_up_to(&mut world, 20);
    let floor = world.view().epoch;
    go_back(&mut world, &old, 0..2);
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    let node = &mut world.nodes[2];
    let tip = Header {
        floor,
        ..node.tip.clone().unwrap()
    };
    (node.view, node.applied, node.tip) = (None, Some(tip.head()), Some(tip));
    world.reboot(2);
    stays_pending(&mut world, &order, "later orders");
}
