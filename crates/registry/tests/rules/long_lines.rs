//! Admins whom the registry has forgotten, after very many changes.

use kedge_core::trust::{Endorsed, Succession};
use kedge_registry::admin::*;
use kedge_testkit::keys::key;

use crate::{recovery::await_done, world::World};

/// Only the admins themselves remember these.
fn change_admins(world: &mut World, times: usize) {
    let mut view = (*world.view()).clone();
    for turn in 0..times {
        let heir = key("heir", turn);
        let admins = view.next_admins(vec![heir.public()], 1);
        let signatures = world.keys.endorse(admins.clone()).signatures;
        view.edit_policy().admins = admins.clone();
        let done = world.keys.with_receipt(Succession { admins, signatures });
        world.keys.successions.push(done);
        world.keys.admins = vec![heir];
    }
}

fn after(world: &World, start: &[Succession], rest: &[Succession]) -> Session {
    Session {
        line_start: Some(LineStart::of(start).into()),
        successions: rest.into(),
        ..world.session(&world.keys.admins[0])
    }
}

fn shows(world: &mut World, start: &[Succession], rest: &[Succession]) -> bool {
    match world.call_as(after(world, start, rest), Call::Show) {
        Answer::HasLine(has_it) => has_it,
        other => panic!("{other:?}"),
    }
}

/// With none of its line in any request.
fn recover_by_name(world: &mut World, mut order: Endorsed<Order>) {
    let line = std::mem::take(&mut order.successions);
    let is_done = (0..40).any(|_| {
        let call = Call::Order(Box::new(order.clone()));
        matches!(
            world.call_as(after(world, &line, &[]), call),
            Answer::Done { .. }
        )
    });
    assert!(is_done);
    assert_eq!(world.view().policy.successions, line);
}

#[test]
fn heirs_recover_after_hundreds_of_forgotten_changes() {
    let mut world = World::serving(3);
    change_admins(&mut world, 260);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    assert_eq!(world.view().policy.successions, world.keys.successions);
}

#[test]
fn a_line_comes_in_pieces_and_is_then_only_named() {
    let mut world = World::serving(3);
    change_admins(&mut world, 4);
    let line = world.keys.successions.clone();
    let status = |world: &mut World| world.call_as(after(world, &line, &[]), Call::Status);
    assert!(matches!(status(&mut world), Answer::HasLine(false)));
    assert!(!shows(&mut world, &line[..2], &line[2..]));
    assert!(shows(&mut world, &[], &line[..2]) && shows(&mut world, &line[..2], &line[2..]));
    assert!(matches!(status(&mut world), Answer::Status(_)));
    let order = world.recovery(|_| {});
    recover_by_name(&mut world, order);
}

#[test]
fn a_stranger_adds_no_set_to_a_line_and_spoils_no_signature_in_it() {
    let mut world = World::serving(3);
    change_admins(&mut world, 3);
    let line = world.keys.successions.clone();
    let spoilt = |at: usize| {
        let mut line = line.clone();
        line[at].signatures.clear();
        line
    };
    assert!(!shows(&mut world, &[], &spoilt(1)));
    let session = after(&world, &[], &spoilt(2));
    assert!(matches!(
        world.call_as(session, Call::Status),
        Answer::Refused(_)
    ));
    assert!(shows(&mut world, &[], &spoilt(0)));
    let order = world.recovery(|_| {});
    recover_by_name(&mut world, order);
}
