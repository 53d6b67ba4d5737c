//! Large orders, which each replica plans before the log has them.

use kedge_core::policy::Quota;
use kedge_registry::admin::*;

use crate::{orders::create, world::World};

fn begin_policy(world: &mut World, app: &str) -> Call {
    let settings = Settings::new(&[Setting::NewApp(app.parse().unwrap(), Quota::default())]);
    let order = world.draft(Action::ApplyPolicy(settings));
    let call = Call::Order(world.keys.endorse(order).into());
    world.begin_call(world.session(&world.keys.admins[0]), call.clone());
    world.run(600);
    call
}

fn finish(world: &mut World, call: &Call) {
    assert!((0..4).any(|_| matches!(world.call(call.clone()), Answer::Done { .. })));
}

fn has(world: &World, app: &str) -> bool {
    world.view().policy.apps.get(app).is_some()
}

fn world() -> World {
    let mut world = World::serving(3);
    world.rehearsals = Some(Vec::new());
    world
}

/// Returns how many there were.
fn rehearse(world: &mut World) -> usize {
    let held = world.rehearsals.replace(Vec::new()).unwrap();
    held.iter().for_each(|it| it.run());
    held.len()
}

#[test]
fn every_replica_may_plan_a_policy_before_it_is_proposed() {
    let mut world = world();
    for (called, app) in ["a", "b", "c"].into_iter().enumerate() {
        world.called = Some(called);
        let call = begin_policy(&mut world, app);
        assert!(!has(&world, app));
        assert_eq!(rehearse(&mut world), world.replicas.len());
        world.call(call);
        assert!(has(&world, app));
        world.run(500);
    }
}

#[test]
fn a_policy_waits_for_its_plan_and_is_planned_again_after_another() {
    let mut world = world();
    let calls = ["a", "b"].map(|app| begin_policy(&mut world, app));
    for call in calls.iter().cycle().take(6) {
        assert!(matches!(world.call(call.clone()), Answer::Pending(_)));
    }
    assert_eq!(rehearse(&mut world), 2 * world.replicas.len());
    calls.iter().for_each(|call| drop(world.call(call.clone())));
    assert!(has(&world, "a") != has(&world, "b"));
    assert_eq!(rehearse(&mut world), world.replicas.len());
    calls.iter().for_each(|call| finish(&mut world, call));
    assert!(has(&world, "a") && has(&world, "b"));
}

#[test]
fn more_policies_at_once_than_are_planned_at_once_all_apply() {
    let mut world = world();
    let apps = ["a", "b", "c", "d", "e", "f"];
    let calls = apps.map(|app| begin_policy(&mut world, app));
    rehearse(&mut world);
    world.rehearsals = None;
    calls.iter().for_each(|call| finish(&mut world, call));
    assert!(apps.iter().all(|app| has(&world, app)));
}

#[test]
fn a_clients_revocation_stands_and_outdates_no_plan() {
    let mut world = world();
    world.must(create(&["pay"]));
    let call = begin_policy(&mut world, "a");
    let thief = Revocation::Instance("pay".parse().unwrap(), "thief".into());
    world.must(Action::Revoke(thief));
    rehearse(&mut world);
    finish(&mut world, &call);
    assert!(has(&world, "a") && world.view().policy.revoked_client_bytes() > 0);
    assert_eq!(rehearse(&mut world), 0);
}

#[test]
fn a_revocation_during_a_rehearsal_stands() {
    let mut world = world();
    world.must(create(&["pay"]));
    let call = begin_policy(&mut world, "a");
    rehearse(&mut world);
    let revocation = world.draft(Action::Revoke(Revocation::App("pay".parse().unwrap())));
    let revocation = Call::Order(world.keys.endorse(revocation).into());
    for call in [&revocation, &call] {
        world.begin_call(world.session(&world.keys.admins[0]), call.clone());
    }
    world.rehearsals = None;
    finish(&mut world, &call);
    assert!(has(&world, "a") && world.view().policy.apps.get("pay").unwrap().revoked);
}
