//! Admins whom the registry does not know: it may have forgotten them, or a loss may have given them up.

use kedge_core::{crypto::SigningKey, trust::Succession};
use kedge_registry::admin::*;

use crate::{
    branches::{accept_loss, go_back, snapshot, write_up_to},
    orders::{create, replace_admins},
    recovery::{await_done, disks, restart_from, stays_pending},
    revocations::{instance, with_app},
    world::World,
};

type Line = (Vec<SigningKey>, Vec<Succession>);

/// Returns those who signed until now.
fn sign_as(world: &mut World, (keys, successions): Line) -> Line {
    (
        std::mem::replace(&mut world.keys.admins, keys),
        std::mem::replace(&mut world.keys.successions, successions),
    )
}

/// The first admins have accepted a loss that never heard of these.
fn with_given_up_admins() -> (World, Line) {
    given_up_on_a_branch(false)
}

/// The third node is off, and has their view. The loss has heard of its branch unless the registry `restarts`.
fn given_up_on_a_branch(restarts: bool) -> (World, Line) {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let (old, first) = (snapshot(&world), world.keys.admins.clone());
    if restarts {
        let same = disks(&world);
        restart_from(&mut world, same);
        write_up_to(&mut world, 10);
    }
    replace_admins(&mut world);
    write_up_to(&mut world, 10);
    let given_up = sign_as(&mut world, (first, Vec::new()));
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 10);
    accept_loss(&mut world);
    write_up_to(&mut world, 5);
    (world, given_up)
}

#[test]
fn an_admin_set_that_was_given_up_orders_no_recovery_and_names_no_heirs_who_could() {
    for names_heirs in [false, true] {
        let (mut world, (keys, mut line)) = with_given_up_admins();
        if names_heirs {
            let mut admins = line[0].admins.clone();
            (admins.generation, admins.founding) = (admins.generation + 1, u64::MAX);
            let signatures = world.keys.sign(admins.clone(), &keys).signatures;
            line.push(world.keys.with_receipt(Succession { signatures, admins }));
        }
        let order = world.recovery(|it| it.accept_loss = true).statement;
        assert!(is_refused(&mut world, order, (keys, line)));
    }
}

/// An admin in office passes it on, since the others get no session.
fn is_refused(world: &mut World, order: Order, signers: Line) -> bool {
    let present = sign_as(world, signers);
    let order = world.keys.endorse(order);
    assert!(order.verify(&world.keys.trust).is_ok());
    assert!(matches!(world.call(Call::Status), Answer::Refused(_)));
    sign_as(world, present);
    matches!(world.submit(&order, 5), Answer::Refused(why) if why.contains("have more sign"))
}

#[test]
fn given_up_admins_do_not_recover_an_empty_registry_beside_a_node_of_the_founding() {
    for restarts in [false, true] {
        let (mut world, given_up) = given_up_on_a_branch(restarts);
        let present = sign_as(&mut world, given_up);
        restart_from(&mut world, vec![Vec::new(); 5]);
        (0..3).for_each(|node| drop(world.reboot(node)));
        let order = world.recovery(|it| (it.accept_empty, it.accept_loss) = (true, true));
        stays_pending(&mut world, &order, "other admins");
        sign_as(&mut world, present);
        accept_loss(&mut world);
        assert!(world.view().policy.successions.is_empty());
    }
}

#[test]
fn a_given_up_node_that_answers_alone_brings_back_neither_its_history_nor_its_admins() {
    let (mut world, _) = with_given_up_admins();
    world.stop_nodes(0..2);
    world.reboot(2);
    let order = world.recovery(|it| it.accept_loss = true);
    let answer = world.submit(&order, 40);
    assert!(
        matches!(&answer, Answer::Pending(why) if why.contains("was given up")),
        "{answer:?}"
    );
    assert!(world.view().policy.successions.is_empty());
}

#[test]
fn a_given_up_node_that_returns_during_a_recovery_needs_no_accepted_loss() {
    let (mut world, _) = given_up_on_a_branch(true);
    world.stop_nodes(0..2);
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    (0..3).for_each(|node| drop(world.reboot(node)));
    assert!(
        matches!(world.submit(&order, 40), Answer::Done { .. }),
        "it takes that node for a second history"
    );
}

#[test]
fn it_neither_revokes_nor_restores_on_a_registry_that_has_restarted() {
    let (mut world, given_up) = with_given_up_admins();
    world.must(Action::Revoke(instance("thief")));
    let same = disks(&world);
    restart_from(&mut world, same);
    for action in [
        Action::Revoke(instance("web")),
        Action::Restore(instance("thief")),
    ] {
        let order = world.draft(action);
        assert!(is_refused(&mut world, order, given_up.clone()));
    }
}

#[test]
fn forgotten_admins_restore_nothing_before_their_recovery() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    world.must(Action::Revoke(instance("thief")));
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    replace_admins(&mut world);
    go_back(&mut world, &old, 0..0);
    world.must_refuse(Action::Restore(instance("thief")), "have more sign");
}

#[test]
fn an_admin_set_that_was_given_up_certifies_no_node() {
    let (mut world, given_up) = with_given_up_admins();
    sign_as(&mut world, given_up);
    let node = world.add_node();
    world.script(0..4, |it| it.anchors = true);
    world.run(10_000);
    assert!(
        world.slot(node).is_none(),
        "given-up admins have added a node"
    );
}

/// A known issue: see docs/trust-model.md. No view is left of the history that those orders are not in.
#[test]
#[should_panic(expected = "a former admin's order counts")]
fn known_issue_former_admins_orders_stay_if_only_a_note_is_left_of_their_heirs() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let (old, first) = (snapshot(&world), world.keys.admins.clone());
    replace_admins(&mut world);
    let noted = kedge_core::keying::Keying::of(&world.view());
    let heirs = sign_as(&mut world, (first, Vec::new()));
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 10);
    world.must(create(&["theirs"]));
    write_up_to(&mut world, 10);
    (world.nodes[2].view, world.nodes[2].keying) = (None, Some(noted));
    world.reboot(2);
    sign_as(&mut world, heirs);
    accept_loss(&mut world);
    let policy = world.view().policy.clone();
    assert_eq!(policy.successions, world.keys.successions);
    let app = policy.apps.get("theirs");
    assert!(app.is_none(), "a former admin's order counts");
}

/// New admins follow so many losses, and every server then goes back to just after the first.
fn recovers_with_no_trace_of_its_admins(losses: usize) {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    accept_loss(&mut world);
    write_up_to(&mut world, 5);
    let old = snapshot(&world);
    (1..losses).for_each(|_| _ = accept_loss(&mut world));
    replace_admins(&mut world);
    go_back(&mut world, &old, 0..3);
    let order = world.recovery(|it| it.accept_loss = true);
    let is_done = matches!(world.submit(&order, 40), Answer::Done { .. });
    assert!(is_done, "the true admins can't recover");
    let view = world.view();
    assert_eq!(view.policy.successions, world.keys.successions);
    assert_eq!(view.policy.custody.guards.last(), view.guard().as_ref());
}

#[test]
fn admins_from_after_a_loss_can_recover_although_no_server_remembers_them() {
    (1..=2).for_each(recovers_with_no_trace_of_its_admins);
}

#[test]
fn forgotten_admins_do_not_give_themselves_up() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    replace_admins(&mut world);
    go_back(&mut world, &old, 0..3);
    for _ in 0..2 {
        accept_loss(&mut world);
        write_up_to(&mut world, 5);
    }
}

#[test]
fn an_admin_set_that_was_repeated_after_the_loss_recovers_by_the_nodes_word() {
    let (mut world, given_up) = with_given_up_admins();
    let old = disks(&world);
    world.must_refuse(
        Action::ReplaceAdmins(given_up.1[0].clone()),
        "make it again",
    );
    let first = (world.keys.admins.clone(), Vec::new());
    replace_admins(&mut world);
    write_up_to(&mut world, 7);
    let admins = world.view().policy.admins.clone();
    restart_from(&mut world, old);

    let repeated = sign_as(&mut world, first);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "newer admins");
    sign_as(&mut world, repeated);
    world.reboot(2);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    assert_eq!(world.view().policy.admins, admins);
}

#[test]
fn former_admins_get_no_node_in_by_revoking_and_restoring_it_on_old_disks() {
    let mut world = with_app(4);
    write_up_to(&mut world, 10);
    let (old, former) = (disks(&world), world.keys.admins.clone());
    let theirs = world.nodes[3].id();
    world.stop_nodes([3]);
    world.must(Action::Remove(vec![theirs]));
    replace_admins(&mut world);
    write_up_to(&mut world, 20);
    let heirs = sign_as(&mut world, (former, Vec::new()));
    world.stop_nodes(0..3);
    restart_from(&mut world, old);
    world.must(Action::Revoke(Revocation::Node(theirs)));
    world.must(Action::Restore(Revocation::Node(theirs)));

    sign_as(&mut world, heirs);
    (0..3).for_each(|node| drop(world.reboot(node)));
    accept_loss(&mut world);
    world.reboot(3);
    write_up_to(&mut world, 5);
    world.run(5000);
    assert!(world.slot(3).is_none());
}
