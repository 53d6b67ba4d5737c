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

/// A known issue: see docs/recovery.md. To the registry they are admins whom it may have forgotten.
#[test]
#[should_panic(expected = "given-up admins have recovered the cluster")]
fn known_issue_an_admin_set_that_was_given_up_still_orders_a_recovery() {
    let (mut world, given_up) = with_given_up_admins();
    sign_as(&mut world, given_up);
    let order = world.recovery(|it| it.accept_loss = true);
    let is_done = matches!(world.submit(&order, 40), Answer::Done { .. });
    assert!(!is_done, "given-up admins have recovered the cluster");
}

/// Their node first returns during their own recovery, with so many others running.
fn given_up_admins_return(restarts: bool, others: usize) {
    let (mut world, given_up) = given_up_on_a_branch(restarts);
    sign_as(&mut world, given_up);
    world.stop_nodes(0..2);
    let order = world.recovery(|it| it.accept_loss = true);
    world.submit(&order, 3);
    (2 - others..3).for_each(|node| drop(world.reboot(node)));
    let mut answer = world.submit(&order, 40);
    if let Answer::WouldLose(loss) = answer {
        let order = world.recovery(|it| (it.accept_loss, it.told) = (true, Some(loss)));
        answer = world.submit(&order, 40);
    }
    let is_out = world.view().policy.successions.is_empty();
    assert!(is_out, "given-up admins are in office: {answer:?}");
}

/// A known issue: see docs/recovery.md. That is also how a state that was set aside is put back.
#[test]
#[should_panic(expected = "given-up admins are in office")]
fn known_issue_given_up_admins_return_to_office_if_their_node_answers_alone() {
    given_up_admins_return(false, 0);
}

/// A known issue: see docs/recovery.md. The loss could as well be a former admin's, on old copies.
#[test]
#[should_panic(expected = "given-up admins are in office")]
fn known_issue_a_given_up_history_wins_by_its_admins_if_its_node_returns_during_a_recovery() {
    given_up_admins_return(true, 2);
}

/// A known issue: see docs/recovery.md. A moment earlier, that node would have set its state aside.
#[test]
#[should_panic(expected = "it takes that node for a second history")]
fn known_issue_a_given_up_node_that_returns_during_a_recovery_needs_another_accepted_loss() {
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
    sign_as(&mut world, given_up);
    let same = disks(&world);
    restart_from(&mut world, same);
    world.must_refuse(Action::Revoke(instance("web")), "have more sign");
    world.must_refuse(Action::Restore(instance("thief")), "have more sign");
}

#[test]
fn forgotten_admins_restore_nothing_before_their_recovery() {
    let mut world = with_app(3);
    world.must(Action::Revoke(instance("thief")));
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    replace_admins(&mut world);
    go_back(&mut world, &old, 0..0);
    world.must_refuse(Action::Restore(instance("thief")), "have more sign");
}

/// A known issue: see docs/recovery.md. A node that joined under them may have the only copy of the data.
#[test]
#[should_panic(expected = "given-up admins have added a node")]
fn known_issue_an_admin_set_that_was_given_up_still_certifies_nodes() {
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

/// A known issue: see docs/recovery.md. No view is left of the history that those orders are not in.
#[test]
#[should_panic(expected = "a former admin's order counts")]
fn known_issue_former_admins_orders_stay_if_only_a_note_is_left_of_their_heirs() {
    let mut world = with_app(3);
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
    world.must(Action::ReplaceAdmins(given_up.1[0].clone()));
    let first = sign_as(&mut world, given_up);
    write_up_to(&mut world, 7);
    let admins = world.view().policy.admins.clone();
    restart_from(&mut world, old);

    let repeated = sign_as(&mut world, first);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "newer admins");
    sign_as(&mut world, repeated);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    assert_eq!(world.view().policy.admins, admins);
}
