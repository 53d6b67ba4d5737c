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

#[test]
fn every_replica_may_plan_a_policy_before_it_is_proposed() {
    let mut world = World::serving(3);
    for (called, app) in ["a", "b", "c"].into_iter().enumerate() {
        world.called = Some(called);
        let call = begin_policy(&mut world, app);
        assert_eq!(world.rehearsals.len(), world.replicas.len());
        assert!(!has(&world, app));
        world.rehearsals.drain(..).for_each(|it| it.run());
        world.call(call);
        assert!(has(&world, app));
        world.run(500);
    }
}

#[test]
fn policies_apply_although_no_rehearsal_ends() {
    let mut world = World::serving(3);
    let calls = ["a", "b"].map(|app| begin_policy(&mut world, app));
    calls.iter().for_each(|call| finish(&mut world, call));
    assert!(has(&world, "a") && has(&world, "b"));
}

#[test]
fn a_revocation_during_a_rehearsal_stands() {
    let mut world = World::serving(3);
    world.must(create(&["pay"]));
    let call = begin_policy(&mut world, "a");
    world.must(Action::Revoke(Revocation::App("pay".parse().unwrap())));
    assert!(!has(&world, "a"));
    world.rehearsals.drain(..).for_each(|it| it.run());
    finish(&mut world, &call);
    assert!(has(&world, "a") && world.view().policy.apps.get("pay").unwrap().revoked);
}
