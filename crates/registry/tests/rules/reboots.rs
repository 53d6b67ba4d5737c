//! Which of a platform's boots gets its slot, and what it inherits with it.

use kedge_core::{session::ToRegistry, status::Refusal};
use kedge_registry::admin::Action;

use crate::world::World;

fn holds_slot(world: &World, node: usize) -> bool {
    let holder = world
        .slot(node)
        .and_then(|it| Some(it.incarnation.as_ref()?.id));
    holder == Some(world.nodes[node].boot.id)
}

/// A boot of the node attests, and its registration is still on its way.
fn boot_unheard(world: &mut World, node: usize) {
    world.reboot(node);
    world.nodes[node].script.withholds_registration = true;
    world.until(1000, |it| it.nodes[node].boot.attestation.is_some());
    world.nodes[node].script.withholds_registration = false;
}

#[test]
fn a_dead_boots_late_registration_does_not_unseat_the_running_one() {
    let mut world = World::serving(3);
    boot_unheard(&mut world, 1);
    let dead = world.reboot(1);
    world.until(1000, |it| holds_slot(it, 1));
    let running = std::mem::replace(&mut world.nodes[1].boot, dead);
    let attestation = world.nodes[1].boot.attestation.clone().unwrap();
    world.send(1, world.nodes[1].registration(attestation));
    world.nodes[1].boot = running;
    world.run(4000);
    assert!(holds_slot(&world, 1));
}

#[test]
fn a_boot_that_was_overtaken_and_lives_attests_again_and_gets_the_slot() {
    let mut world = World::serving(3);
    boot_unheard(&mut world, 1);
    let earlier = world.reboot(1);
    world.until(1000, |it| holds_slot(it, 1));
    world.nodes[1].boot = earlier;
    world.until(3000, |it| holds_slot(it, 1));
}

/// Node 4 asks to leave while nothing is anchored. Then `meanwhile` happens, and it restarts.
fn restart_a_leaver(meanwhile: impl Fn(&mut World)) -> World {
    let mut world = World::serving(5);
    world.script(0..5, |it| it.anchors = false);
    world.run(500);
    world.send(4, ToRegistry::Leave);
    world.until(1000, |it| it.slot(4).unwrap().leaving);
    meanwhile(&mut world);
    world.reboot(4);
    world.until(1000, |it| holds_slot(it, 4));
    world.script(0..5, |it| it.anchors = true);
    world.await_anchors(10_000);
    world.run(1000);
    world
}

#[test]
fn a_new_boot_does_not_inherit_the_last_ones_wish_to_leave() {
    let world = restart_a_leaver(|_| {});
    assert!(world.is_member(4) && world.denial(4).is_none());
}

#[test]
fn a_restart_does_not_undo_an_admins_removal() {
    for cancels_first in [false, true] {
        let world = restart_a_leaver(|world| {
            if cancels_first {
                world.must(Action::CancelRemoval);
            }
            world.must(Action::Remove(vec![world.nodes[4].id()]));
        });
        assert_eq!(world.denial(4), Some(Refusal::Removed));
    }
}

#[test]
fn a_boot_that_registered_before_its_replica_met_the_others_need_not_ask_again() {
    let mut world = World::serving(3);
    world.replicas[2].is_cut_off = true;
    world.start_replica(2);
    world.reboot(2);
    world.run(600);
    world.nodes[2].script.withholds_registration = true;
    world.run(100);
    assert!(!holds_slot(&world, 2));
    world.replicas[2].is_cut_off = false;
    world.until(1500, |it| holds_slot(it, 2));
}
