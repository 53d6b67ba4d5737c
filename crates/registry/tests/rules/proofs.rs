//! What the registry has signed counts against it whoever brings it, unless a root that was replaced could have forged it.

use kedge_core::{
    branches::Mark,
    crypto::SigningKey,
    format::Format,
    proof::{Proof, Seating},
    session::ToRegistry,
    status::Refusal,
};
use kedge_registry::admin::*;
use kedge_testkit::keys::{RELEASE, key};

use crate::{
    admin_log::replace_root,
    branches::{accept_loss, go_back, snapshot, write_up_to},
    hearing::{appeal, is_heard, objection},
    orders::replace_admins,
    recovery::{await_done, disks, restart_from, stays_pending},
    witnesses::forged_restoration,
    world::World,
};

fn its_platform(world: &World) -> Revocation {
    Revocation::Node(world.nodes[3].id())
}

/// That of a new boot, with no view left.
fn proof_of(world: &mut World, node: usize) -> ToRegistry {
    world.reboot(node);
    world.until(5000, |it| it.nodes[node].boot.proof.is_some());
    ToRegistry::Prove(world.nodes[node].boot.proof.clone().unwrap())
}

fn forged(world: &World, root: u32, key: SigningKey) -> ToRegistry {
    let seating = Seating {
        node: world.nodes[3].id(),
        release: RELEASE,
        view: Mark::of_epoch(world.view().era + 1, 1 << 60),
    };
    ToRegistry::Prove(Proof::new(seating, &[(root, key)], &world.keys.trust.cluster()).into())
}

fn forged_with_the_first_root(world: &World) -> ToRegistry {
    forged(world, 0, world.keys.root.signing_key())
}

fn start_cold(world: &mut World) {
    let same = disks(world);
    restart_from(world, same);
    write_up_to(world, 10);
}

fn reboot_without_a_view(world: &mut World) {
    world.nodes[3].view = None;
    world.reboot(3);
    world.until(2000, |it| {
        matches!(it.denial(3), Some(Refusal::Revoked | Refusal::Rejected(_)))
    });
}

type Step = fn(&mut World);

const NOTHING: Step = |_| {};

/// Node 3 is revoked, and all others go back to then. Returns a later proof of that node's.
fn lose_a_history(node: usize, before: Step, within: Step) -> (World, ToRegistry) {
    let mut world = World::serving(4);
    world.must(Action::Revoke(its_platform(&world)));
    before(&mut world);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    within(&mut world);
    world.must(Action::Restore(its_platform(&world)));
    world.script(0..4, |it| it.anchors = true);
    let proof = proof_of(&mut world, node);
    go_back(&mut world, &old, 0..3);
    write_up_to(&mut world, 10);
    reboot_without_a_view(&mut world);
    (world, proof)
}

#[test]
fn a_proof_counts_whoever_brings_it_and_whichever_roots_were_lost_with_it() {
    for (node, before, within) in [
        (3, NOTHING, NOTHING),
        (0, replace_root, NOTHING),
        (3, NOTHING, replace_root),
    ] {
        let (mut world, proof) = lose_a_history(node, before, within);
        for root in 0..2 {
            let unsigned = forged(&world, root, key("node", 3));
            assert!(!is_heard(&mut world, unsigned));
        }
        assert!(!is_heard(&mut world, objection()));
        assert!(is_heard(&mut world, proof));
    }
}

#[test]
fn a_proof_counts_although_the_root_was_replaced_after_the_rollback() {
    let (mut world, proof) = lose_a_history(3, NOTHING, NOTHING);
    replace_root(&mut world);
    assert!(is_heard(&mut world, proof));
}

#[test]
fn a_proof_holds_up_plain_recoveries_until_a_loss_is_accepted() {
    let (mut world, proof) = lose_a_history(3, NOTHING, start_cold);
    for is_given_up in [false, true] {
        let order = world.recovery(|_| {});
        world.script(0..3, |it| it.opens = false);
        world.submit(&order, 3);
        world.send(3, proof.clone());
        world.script(0..3, |it| it.opens = true);
        if is_given_up {
            await_done(&mut world, &order);
        } else {
            stays_pending(&mut world, &order, "undo that revocation");
            accept_loss(&mut world);
        }
    }
    assert!(!is_heard(&mut world, proof));
}

#[test]
fn a_replaced_root_stops_the_cluster_only_for_a_start_in_its_time_and_only_once() {
    for starts_in_its_time in [false, true] {
        let mut world = World::serving(4);
        world.must(Action::Revoke(its_platform(&world)));
        write_up_to(&mut world, 10);
        if starts_in_its_time {
            start_cold(&mut world);
        }
        replace_root(&mut world);
        start_cold(&mut world);
        reboot_without_a_view(&mut world);
        let proof = forged_with_the_first_root(&world);
        assert_eq!(is_heard(&mut world, proof), starts_in_its_time);
        accept_loss(&mut world);
        let same = disks(&world);
        restart_from(&mut world, same);
        reboot_without_a_view(&mut world);
        let proof = forged_with_the_first_root(&world);
        assert!(!is_heard(&mut world, proof));
    }
}

/// Node 3 is revoked. Whoever had the first root at a cold start has left since, which made another.
fn after_a_departure() -> World {
    let mut world = World::serving(4);
    world.must(Action::Revoke(its_platform(&world)));
    write_up_to(&mut world, 10);
    start_cold(&mut world);
    replace_root(&mut world);
    reboot_without_a_view(&mut world);
    world
}

#[test]
#[should_panic(expected = "a forgery stops the cluster")]
fn known_issue_a_former_replica_forges_a_proof() {
    let mut world = after_a_departure();
    let proof = forged_with_the_first_root(&world);
    assert!(!is_heard(&mut world, proof), "a forgery stops the cluster");
}

/// A node that has lost its mark shows its view instead, so no change to proofs alone would do.
#[test]
#[should_panic(expected = "a forgery stops the cluster")]
fn known_issue_a_former_replica_forges_a_view() {
    let mut world = after_a_departure();
    let view = appeal(&forged_restoration(&world, 3));
    assert!(!is_heard(&mut world, view), "a forgery stops the cluster");
}

#[test]
fn former_admins_node_is_heard_after_an_accepted_loss_with_a_proof_of_its_own_slot() {
    let mut world = World::serving(4);
    let [others, own] = [0, 3].map(|node| proof_of(&mut world, node));
    world.must(Action::Remove(vec![world.nodes[3].id()]));
    world.until(5000, |it| it.members() == 3);
    world.stop_nodes([3]);
    replace_admins(&mut world);
    write_up_to(&mut world, 10);
    accept_loss(&mut world);
    reboot_without_a_view(&mut world);
    let served_since = Mark::of_epoch(0, 1 << 35).dated(Some(world.unix_ms() + 60_000));
    for (proof, counts) in [(others, false), (own, true)] {
        assert!(!is_heard(&mut world, proof));
        let objection = ToRegistry::Object(served_since);
        assert_eq!(is_heard(&mut world, objection), counts);
    }
}

#[test]
fn at_format_6_nothing_is_given_or_stored_that_the_last_release_cannot_read() {
    let mut world = World::at_format(5, Format::V6).with_members(3);
    write_up_to(&mut world, 10);
    start_cold(&mut world);
    assert!(world.nodes.iter().all(|it| it.boot.proof.is_none()));
    assert!(Format::needed_by(&world.view()) <= Format::V6);
}

#[test]
fn at_format_6_the_first_root_counts_from_a_cold_start_until_a_founding() {
    for has_founded in [false, true] {
        let mut world = World::at_format(5, Format::V6).with_members(4);
        world.must(Action::Revoke(its_platform(&world)));
        write_up_to(&mut world, 10);
        start_cold(&mut world);
        if has_founded {
            accept_loss(&mut world);
        }
        reboot_without_a_view(&mut world);
        let proof = forged_with_the_first_root(&world);
        assert_eq!(is_heard(&mut world, proof), !has_founded);
    }
}
