//! A recovery lists the revocations and rotations that it goes on without.

use kedge_core::ids::Hash;
use kedge_registry::admin::*;

use crate::{
    branches::{go_back, snapshot, write_up_to},
    foundings::keep,
    orders::replace_admins,
    recovery::{await_done, disks, restart_from},
    revocations::{instance, pay, with_app},
    world::World,
};

const GENERATION: &str = "generation 1 of the master secret";
const CLIENT: &str = "the revocation of 1 of the clients of app pay";
const APP: &str = "the revocation of app pay";

fn dropped(world: &World) -> Vec<String> {
    world
        .view()
        .branches
        .last()
        .unwrap()
        .weighed
        .dropped
        .clone()
}

fn revoke_both(world: &mut World) {
    world.must(Action::Revoke(instance("thief")));
    world.must(Action::Revoke(Revocation::App(pay())));
}

#[test]
fn a_rival_historys_rotation_is_listed_and_its_revocations_stay() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    world.script(0..3, |it| {
        (it.anchors, it.seed) = (true, Some((1, Hash([1; 32]))))
    });
    world.must(Action::Rotate);
    revoke_both(&mut world);
    world.until(5000, |it| it.view().policy.generations.newest() == 1);
    write_up_to(&mut world, 20);
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 30);
    world.reboot(2);
    keep(&mut world, 0);
    assert_eq!(dropped(&world), [GENERATION]);
}

#[test]
fn a_strangers_revocations_are_listed_once_it_answers() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    restart_from(&mut world, old.registry.clone());
    write_up_to(&mut world, 20);
    world.script(0..3, |it| it.anchors = true);
    revoke_both(&mut world);
    world.run(1000);
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 30);
    keep(&mut world, 0);
    assert!(dropped(&world).is_empty());
    world.reboot(2);
    keep(&mut world, 0);
    assert_eq!(dropped(&world), [CLIENT, APP]);
}

#[test]
fn what_former_admins_revoked_on_old_disks_is_listed() {
    let mut world = with_app(3);
    let (old, former) = (disks(&world), world.keys.admins.clone());
    replace_admins(&mut world);
    write_up_to(&mut world, 0);
    let present = (world.keys.admins.clone(), world.keys.successions.clone());
    (world.keys.admins, world.keys.successions) = (former, Vec::new());
    world.stop_nodes(0..3);
    restart_from(&mut world, old);
    revoke_both(&mut world);
    (world.keys.admins, world.keys.successions) = present;
    let order = world.recovery(|_| {});
    world.submit(&order, 2);
    (0..3).for_each(|node| drop(world.reboot(node)));
    await_done(&mut world, &order);
    assert_eq!(dropped(&world), [CLIENT, APP]);
}

#[test]
fn a_revocation_that_the_kept_history_has_undone_is_not_listed() {
    let mut world = with_app(3);
    world.must(Action::Revoke(instance("thief")));
    world.run(1000);
    let old = disks(&world);
    world.must(Action::Restore(instance("thief")));
    write_up_to(&mut world, 10);
    restart_from(&mut world, old);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    assert!(dropped(&world).is_empty());
}

#[test]
fn a_generation_is_listed_if_only_the_lost_nodes_had_its_seed() {
    for misses_it in [true, false] {
        let mut world = with_app(3);
        write_up_to(&mut world, 10);
        world.stop_nodes(0..usize::from(misses_it));
        write_up_to(&mut world, 20);
        world.script(0..3, |it| {
            (it.anchors, it.seed) = (true, Some((1, Hash([1; 32]))))
        });
        world.must(Action::Rotate);
        world.until(10_000, |it| it.view().policy.generations.newest() == 1);
        write_up_to(&mut world, 20);
        world.stop_nodes([0]);
        write_up_to(&mut world, 30);
        world.stop_nodes(1..3);
        world.reboot(0);
        crate::recovery::accept_named_loss(&mut world);
        let is_listed = dropped(&world).iter().any(|it| it.starts_with(GENERATION));
        assert_eq!(is_listed, misses_it);
    }
}
