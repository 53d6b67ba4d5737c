//! Accepted losses: their numbers, their strangers, and the histories that they keep.

use kedge_core::{format::Format, log::Header, policy::ReleaseState};
use kedge_registry::admin::*;

use crate::{
    branches::{accept_loss, bring_back, forked, go_back, parted_by, snapshot, write_up_to},
    orders::{create, replace_admins},
    recovery::{accept_named_loss, await_done, disks, highest_tip, restart_from, stays_pending},
    revocations::{admits, instance, pay, with_app},
    world::World,
};

/// Keeps that node's history, and returns the loss that it had to agree to.
pub fn keep(world: &mut World, node: usize) -> Option<Loss> {
    let keep = Some(world.nodes[node].id());
    let order = world.recovery(|it| (it.accept_loss, it.keep) = (true, keep));
    let told = match world.submit(&order, 40) {
        Answer::WouldLose(loss) => Some(loss),
        Answer::Done { .. } => return None,
        other => panic!("{other:?}"),
    };
    let advice = world.status().recovery.unwrap();
    assert!(
        advice.contains(&format!("--keep {}", world.nodes[node].id())),
        "{advice}"
    );
    let order = world.recovery(|it| (it.accept_loss, it.keep, it.told) = (true, keep, told));
    await_done(world, &order);
    told
}

#[track_caller]
pub fn waits_for_a_name(world: &mut World) {
    let order = world.recovery(|it| it.accept_loss = true);
    let answer = world.submit(&order, 40);
    let asks = matches!(&answer, Answer::Pending(why) if why.contains("--keep NODE"));
    assert!(asks, "{answer:?}");
}

#[test]
fn of_two_histories_with_writes_the_admins_name_one() {
    for (node, side) in [(2, 0), (0, 1)] {
        let (mut world, tips) = forked(20, 30);
        bring_back(&mut world, 2);
        waits_for_a_name(&mut world);
        let loss = keep(&mut world, node).unwrap();
        assert_eq!((loss.version, world.stamp().head), (10, tips[side].head()));
        world.run(5000);
        assert!(world.nodes.iter().all(|it| !it.boot.is_rolled_back));
    }
}

/// The nodes that the status offers for `--keep`.
pub fn offered(world: &mut World) -> Vec<usize> {
    waits_for_a_name(world);
    let advice = world.status().recovery.unwrap();
    let is_named = |it: &usize| advice.contains(&world.nodes[*it].id().to_string());
    (0..world.nodes.len()).filter(is_named).collect()
}

#[test]
fn only_nodes_with_a_whole_state_are_offered() {
    for damaged in 0..3 {
        let mut world = parted_by(|it| it.must(create(&["later"])), 20);
        world.nodes[damaged].other_tip = world.nodes[damaged].tip.take();
        let offered = offered(&mut world);
        assert!(!offered.contains(&damaged), "{damaged}");
        assert_eq!(offered.len(), if damaged == 2 { 1 } else { 2 });
    }
}

#[test]
fn a_node_from_before_the_parting_can_be_kept_if_no_other_is_whole() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let (old, node) = (snapshot(&world), &world.nodes[0]);
    let disk = (node.view.clone(), node.tip.clone(), node.applied);
    world.must(create(&["later"]));
    write_up_to(&mut world, 20);
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 30);
    world.stop_nodes(0..2);
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    let node = &mut world.nodes[0];
    (node.view, node.tip, node.applied) = disk;
    world.reboot(0);
    for damaged in 1..3 {
        world.nodes[damaged].other_tip = world.nodes[damaged].tip.take();
        world.reboot(damaged);
    }
    assert_eq!(offered(&mut world), [0]);
    assert_eq!(keep(&mut world, 0).unwrap().version, 10);
}

#[test]
fn a_stranger_is_not_offered_if_its_own_history_has_revoked_it() {
    for revoked in [1, 2] {
        let mut world = with_app(3);
        world.excuse_the_absent();
        write_up_to(&mut world, 10);
        let old = snapshot(&world);
        go_back(&mut world, &old, 0..3);
        write_up_to(&mut world, 20);
        world.stop_nodes([revoked]);
        let node = world.nodes[revoked].id();
        world.must(Action::Revoke(Revocation::Node(node)));
        world.run(1000);
        go_back(&mut world, &old, 0..1);
        accept_loss(&mut world);
        world.stop_nodes([0]);
        let order = world.recovery(|_| {});
        world.submit(&order, 3);
        world.reboot(revoked);
        assert_eq!(offered(&mut world), [revoked]);
        world.reboot(3 - revoked);
        assert_eq!(offered(&mut world), [3 - revoked]);
    }
}

#[test]
fn so_too_of_the_nodes_with_a_history_that_was_given_up() {
    for damaged in [1, 2] {
        let mut world = with_app(3);
        world.excuse_the_absent();
        write_up_to(&mut world, 10);
        let old = snapshot(&world);
        write_up_to(&mut world, 20);
        go_back(&mut world, &old, 0..1);
        accept_loss(&mut world);
        world.stop_nodes([0]);
        (1..3).for_each(|it| drop(world.reboot(it)));
        world.nodes[damaged].other_tip = world.nodes[damaged].tip.take();
        assert_eq!(offered(&mut world), [3 - damaged]);
    }
}

#[test]
fn a_node_that_has_lost_its_view_can_be_kept_for_its_data() {
    let (mut world, tips) = forked(20, 30);
    bring_back(&mut world, 2);
    world.nodes[0].view = None;
    world.reboot(0);
    keep(&mut world, 0);
    assert_eq!(world.stamp().head, tips[1].head());
}

#[test]
fn so_too_if_one_has_an_order_and_the_other_a_write() {
    for node in [0, 2] {
        let mut world = parted_by(|it| it.must(create(&["later"])), 20);
        waits_for_a_name(&mut world);
        let loss = keep(&mut world, node);
        let has_order = world.view().policy.apps.get("later").is_some();
        assert_eq!((has_order, loss.is_some()), (node == 2, node == 2));
    }
}

#[test]
fn the_only_history_with_an_order_is_kept_although_most_nodes_have_another() {
    let mut world = parted_by(|it| it.must(create(&["later"])), 10);
    accept_loss(&mut world);
    assert!(world.view().policy.apps.get("later").is_some());
}

#[test]
fn a_history_does_not_win_by_having_revoked_the_others_nodes() {
    // Either view may be adopted first, by its hash.
    for app in ["a", "b", "c", "d", "e"] {
        let revoke = |it: &mut World| {
            it.must(create(&[app]));
            it.must(Action::Revoke(Revocation::Node(it.nodes[0].id())))
        };
        let mut world = parted_by(revoke, 20);
        world.stop_nodes([1]);
        restart_from(&mut world, vec![Vec::new(); 5]);
        let order = world.recovery(|it| (it.accept_empty, it.accept_loss) = (true, true));
        let answer = world.submit(&order, 40);
        assert!(
            matches!(&answer, Answer::Pending(why) if why.contains("--keep")),
            "{answer:?}"
        );
    }
}

#[test]
fn nor_if_the_others_view_has_been_adopted_before_it_is_heard() {
    let revoke = |it: &mut World| it.must(Action::Revoke(Revocation::Node(it.nodes[0].id())));
    let mut world = parted_by(revoke, 20);
    world.stop_nodes(1..3);
    restart_from(&mut world, vec![Vec::new(); 5]);
    world.script([0], |it| it.opens = false);
    let order = world.recovery(|it| (it.accept_empty, it.accept_loss) = (true, true));
    world.submit(&order, 25);
    assert!(world.view().secret.is_anchored());
    world.reboot(2);
    world.submit(&order, 3);
    world.script([0], |it| it.opens = true);
    let answer = world.submit(&order, 40);
    let asks = matches!(&answer, Answer::Pending(why) if why.contains("--keep NODE"));
    assert!(asks, "{answer:?}");
    assert!(world.view().policy.banned_platforms.is_empty());
}

#[test]
fn a_recovery_waits_for_the_node_that_it_is_to_keep() {
    let (mut world, _) = forked(20, 30);
    let silent = Some(world.nodes[2].id());
    let order = world.recovery(|it| (it.accept_loss, it.keep) = (true, silent));
    world.run(20_000);
    stays_pending(&mut world, &order, "which is to be kept");
    world.nodes[2].tip = None;
    world.reboot(2);
    stays_pending(&mut world, &order, "no whole state: name another");
}

#[test]
fn writes_that_a_founding_gave_up_come_back_only_by_name() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    write_up_to(&mut world, 20);
    let given_up = highest_tip(&world);
    go_back(&mut world, &old, 0..2);
    let first = accept_loss(&mut world);
    write_up_to(&mut world, first + 5);
    world.stop_nodes(0..2);
    world.reboot(2);
    waits_for_a_name(&mut world);
    assert!(keep(&mut world, 2).is_some());
    assert_eq!(world.stamp().head, given_up.head());
}

#[test]
fn the_adopted_view_stays_while_the_kept_node_reads_its_disk_again() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    write_up_to(&mut world, 20);
    go_back(&mut world, &old, 0..2);
    let first = accept_loss(&mut world);
    write_up_to(&mut world, first + 5);
    let keep = Some(world.nodes[2].id());
    let order = world.recovery(|it| (it.accept_loss, it.keep) = (true, keep));
    stays_pending(&mut world, &order, "is to be kept");
    world.reboot(2);
    assert!(matches!(world.submit(&order, 40), Answer::WouldLose(_)));
    let adopted = world.view().epoch;
    world.nodes[2].script.opens = false;
    world.run(5000);
    assert_eq!(world.view().epoch, adopted);
}

#[test]
fn no_recovery_goes_on_from_a_disk_whose_keys_it_gives_up() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    world.must(Action::Revoke(Revocation::Release(Default::default())));
    let noted = kedge_core::keying::Keying::of(&world.view());
    go_back(&mut world, &old, 0..3);
    world.stop_nodes([2]);
    world.nodes[2].keying = Some(noted);
    accept_loss(&mut world);
    world.stop_nodes(0..2);
    let order = world.recovery(|it| it.accept_loss = true);
    world.submit(&order, 3);
    world.nodes[2].is_up = true;
    stays_pending(&mut world, &order, "was given up");
}

#[test]
fn writes_that_a_founding_kept_under_another_historys_view_are_not_given_up() {
    let (mut world, [kept, _]) = forked(20, 10);
    bring_back(&mut world, 2);
    accept_loss(&mut world);
    world.stop_nodes(0..2);
    let node = &mut world.nodes[2];
    let before = node.blocks.iter().find(|it| it.height + 1 == kept.height);
    node.applied = Some(before.unwrap().head());
    accept_loss(&mut world);
    assert_eq!(world.stamp().head, kept.head());
}

/// Nodes 1 and 2 accept a loss. Nodes 0 and 1 then do so from the same copies, by a clock that is an hour slow.
pub fn founds_again(is_noted: bool) -> World {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    go_back(&mut world, &old, 1..3);
    accept_loss(&mut world);
    write_up_to(&mut world, 5);
    let known = Some(Highest::of(&world.view())).filter(|_| is_noted);
    go_back(&mut world, &old, 0..2);
    let order = world.recovery(|it| {
        (it.accept_loss, it.known) = (true, known.unwrap_or_default());
        it.clock_ms -= 3_600_000;
    });
    await_done(&mut world, &order);
    write_up_to(&mut world, 7);
    world.reboot(2);
    world.run(5000);
    world
}

#[test]
fn a_founding_outranks_one_that_only_its_signers_remember() {
    assert!(founds_again(true).status().objectors.is_empty());
}

/// A known issue: see docs/trust-model.md. Nothing that anyone present knows says which came first.
#[test]
#[should_panic(expected = "the earlier founding has stopped the later")]
fn known_issue_a_founding_by_a_slow_clock_is_outranked_by_one_that_no_signer_remembers() {
    let objectors = founds_again(false).status().objectors;
    assert!(
        objectors.is_empty(),
        "the earlier founding has stopped the later"
    );
}

#[test]
fn a_founding_outranks_one_that_only_an_objection_has_told_of() {
    let mut world = founds_again(false);
    world.stop_nodes([2]);
    let order =
        world.recovery(|it| (it.accept_loss, it.clock_ms) = (true, it.clock_ms - 3_600_000));
    await_done(&mut world, &order);
    world.reboot(2);
    world.run(5000);
    assert!(world.status().objectors.is_empty());
}

#[test]
fn a_node_that_a_founding_heard_still_stops_it_with_what_it_wrote_on_older_disks() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    accept_loss(&mut world);
    write_up_to(&mut world, 5);
    let founded = snapshot(&world);
    go_back(&mut world, &old, 0..3);
    write_up_to(&mut world, 20);
    go_back(&mut world, &founded, 0..2);
    bring_back(&mut world, 2);
}

#[test]
fn only_the_highest_founding_says_who_is_a_stranger() {
    let mut world = founds_again(true);
    let tip = world.nodes[0].tip.clone().unwrap();
    restart_from(&mut world, vec![Vec::new(); 5]);
    let order = world.recovery(|it| it.accept_empty = true);
    await_done(&mut world, &order);
    assert_eq!(world.stamp().head, tip.head());
}

#[test]
fn the_admins_can_go_back_to_a_strangers_history() {
    let mut world = founds_again(true);
    let tip = world.nodes[2].tip.clone().unwrap();
    assert_eq!(keep(&mut world, 2).unwrap().version, 10);
    assert_eq!(world.stamp().head, tip.head());
    world.run(5000);
    assert!(world.nodes.iter().all(|it| !it.boot.is_rolled_back));
}

#[test]
fn a_former_admins_founding_on_old_copies_does_not_take_the_true_registry() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let (old, former) = (snapshot(&world), world.keys.admins.clone());
    replace_admins(&mut world);
    write_up_to(&mut world, 20);
    let (present, tip) = (snapshot(&world), highest_tip(&world));
    let heirs = (world.keys.admins.clone(), world.keys.successions.clone());
    (world.keys.admins, world.keys.successions) = (former.clone(), Vec::new());
    go_back(&mut world, &old, 1..3);
    accept_loss(&mut world);
    write_up_to(&mut world, 5);
    (world.keys.admins, world.keys.successions) = heirs;
    go_back(&mut world, &present, 0..2);
    bring_back(&mut world, 2);

    // Even if the same people are among both sets.
    world.keys.admins.extend(former);
    let order = world.recovery(|it| it.accept_loss = true).statement;
    let order = world.keys.sign(order, &world.keys.admins);
    stays_pending(&mut world, &order, "has other admins");
    world.stop_nodes(0..2);
    let order = world.recovery(|it| it.accept_loss = true).statement;
    let order = world.keys.sign(order, &world.keys.admins);
    stays_pending(&mut world, &order, "the registry has other admins");
    world.stop_nodes([2]);
    (0..2).for_each(|node| drop(world.reboot(node)));
    accept_named_loss(&mut world);
    assert_eq!(world.stamp().head, tip.head());
}

#[test]
fn a_recovery_outranks_an_unfinished_one_that_a_fast_clock_had_numbered() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let (old, mut logbook) = (snapshot(&world), Logbook::default());
    let mut draft = |world: &mut World, dead: Vec<u8>, ahead_ms| {
        let (status, key) = (world.ask_status(), world.keys.admins[0].public());
        let (terms, clock_ms) = (
            Recover {
                dead,
                ..Recover::default()
            },
            world.unix_ms() + ahead_ms,
        );
        logbook.note(&status);
        let order = logbook.recovery(
            terms,
            &status,
            &world.keys.trust,
            &key,
            clock_ms,
            status.challenge,
        );
        world.keys.endorse(order.statement)
    };
    world.stop_nodes(0..3);
    let order = draft(&mut world, Vec::new(), 3_600_000);
    world.submit(&order, 3);
    let abandoned = disks(&world)[4].clone();
    go_back(&mut world, &old, 0..3);
    world.kill_replica(4);
    world.run(3000);
    let order = draft(&mut world, vec![4], 0);
    await_done(&mut world, &order);
    write_up_to(&mut world, 5);

    let mut last = disks(&world);
    last[4] = abandoned;
    world.stop_nodes(0..3);
    restart_from(&mut world, last);
    assert_eq!((world.view().era, world.status().recovery), (1, None));
}

#[test]
fn heirs_revoke_and_take_office_on_an_empty_registry_that_has_forgotten_the_raise_too() {
    let mut world = World::at_format(5, Format::OLDEST).with_members(3);
    world.must(Action::RaiseFormat(Format::NEWEST));
    write_up_to(&mut world, 10);
    let mut old = snapshot(&world);
    replace_admins(&mut world);
    old.registry = vec![Vec::new(); 5];
    go_back(&mut world, &old, 0..0);
    let order = world.recovery(|it| it.accept_empty = true);
    world.submit(&order, 3);
    let thief = kedge_core::ids::NodeId([9; 16]);
    world.must(Action::Revoke(Revocation::Node(thief)));
    old.registry = disks(&world);
    go_back(&mut world, &old, 0..3);
    await_done(&mut world, &order);
    let policy = world.view().policy.clone();
    assert_eq!(policy.successions, world.keys.successions);
    assert!(policy.banned_platforms.contains(&thief));
}

#[test]
fn heirs_whom_no_server_knew_keep_what_their_predecessors_revoked_meanwhile() {
    for world in crate::trust::at_each_format() {
        forgotten_heirs_recover(world, |_| {});
    }
}

/// From then on they look like admins whose set was only signed.
#[test]
#[should_panic(expected = "they are taken for no admins")]
fn known_issue_forgotten_heirs_of_format_6_do_not_outlast_a_raise() {
    let world = World::at_format(5, Format::V6).with_members(3);
    forgotten_heirs_recover(world, |world| {
        world.must(Action::RaiseFormat(Format::V7));
        write_up_to(world, 10);
    });
}

/// Their predecessors do that `meanwhile`, on disks from before the heirs.
fn forgotten_heirs_recover(mut world: World, meanwhile: fn(&mut World)) {
    world.must(create(&["pay"]));
    write_up_to(&mut world, 10);
    let (old, former) = (snapshot(&world), world.keys.admins.clone());
    replace_admins(&mut world);
    let heirs = (world.keys.admins.clone(), world.keys.successions.clone());
    (world.keys.admins, world.keys.successions) = (former, Vec::new());
    go_back(&mut world, &old, 0..3);
    write_up_to(&mut world, 10);
    meanwhile(&mut world);
    let later = snapshot(&world);
    go_back(&mut world, &later, 0..0);
    world.must(Action::Revoke(instance("thief")));
    (world.keys.admins, world.keys.successions) = heirs;
    let is_heard = matches!(world.call(Call::Status), Answer::Status(_));
    assert!(is_heard, "they are taken for no admins");
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    (0..3).for_each(|node| drop(world.reboot(node)));
    await_done(&mut world, &order);
    assert_eq!(world.view().policy.successions, world.keys.successions);
    assert!(!admits(&world, "thief") && admits(&world, "web"));
}

#[test]
fn nobody_is_asked_to_lose_everything_beside_a_node_with_given_up_data() {
    let mut world = founds_again(true);
    for node in &mut world.nodes[..2] {
        let empty = Header::genesis();
        (node.applied, node.tip) = (Some(empty.head()), Some(empty));
    }
    waits_for_a_name(&mut world);
}

#[test]
fn a_plain_recovery_does_not_lower_the_founding_that_admin_sets_name() {
    let mut world = World::at_format(5, Format::OLDEST).with_members(3);
    world.must(Action::RaiseFormat(Format::NEWEST));
    let founding = world.view().policy.custody.founding;
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    assert_eq!(world.view().policy.custody.founding, founding);
}

#[test]
fn an_heirs_revocation_outlasts_her_predecessors_recovery() {
    an_heir_revokes_during_a_cold_start(true);
}

#[test]
fn a_forgotten_admin_revokes_although_she_has_run_no_command() {
    an_heir_revokes_during_a_cold_start(false);
}

fn an_heir_revokes_during_a_cold_start(has_run_a_command: bool) {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let (old, former) = (snapshot(&world), world.keys.admins.clone());
    replace_admins(&mut world);
    if has_run_a_command {
        world.ask_status();
    }
    go_back(&mut world, &old, 0..0);
    world.must(Action::Revoke(instance("thief")));
    (world.keys.admins, world.keys.successions) = (former, Vec::new());
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    let mut old = old;
    old.registry = disks(&world);
    go_back(&mut world, &old, 0..3);
    await_done(&mut world, &order);
    assert!(!admits(&world, "thief"));
}

#[test]
fn an_empty_block_of_another_historys_later_era_does_not_outrank_writes() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let (old, shared) = (snapshot(&world), highest_tip(&world));
    world.must(create(&["later"]));
    write_up_to(&mut world, 20);
    let written = highest_tip(&world);
    go_back(&mut world, &old, 0..2);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    write_up_to(&mut world, 0);
    for node in &mut world.nodes[..2] {
        node.applied = Some(shared.head());
    }
    bring_back(&mut world, 2);
    accept_loss(&mut world);
    assert_eq!(world.stamp().head, written.head());
}

#[test]
fn an_admin_whose_likeliest_line_was_too_old_signs_for_the_longest_next() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let (old, mut logbook) = (disks(&world), Logbook::default());
    logbook.note_line(&[], u64::MAX);
    let (key, first) = (world.keys.admins[0].public(), world.keys.admins.clone());
    let heirs = vec![key, kedge_testkit::keys::key("heir", 0).public()];
    let admins = world.view().next_admins(heirs, 2);
    let signatures = world.keys.sign(admins.clone(), &first).signatures;
    let line = [kedge_core::trust::Succession { admins, signatures }];
    world.must(Action::ReplaceAdmins(line[0].clone()));
    write_up_to(&mut world, 20);
    logbook.note(&world.status());
    restart_from(&mut world, old);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "newer admins");

    let (status, trust) = (world.ask_status(), &world.keys.trust);
    let next = logbook.recovery(
        Recover::default(),
        &status,
        trust,
        &key,
        0,
        status.challenge,
    );
    assert_eq!(next.successions, line.map(|it| world.keys.with_receipt(it)));
}

#[test]
fn an_objection_that_holds_is_weighed_although_its_node_looks_like_a_stranger() {
    let mut world = founds_again(true);
    let mut seen = kedge_core::branches::Mark::of_epoch(world.view().era + 1, 0);
    seen.head.height = 1000;
    world.send(2, kedge_core::session::ToRegistry::Object(seen));
    world.until(1000, |it| !it.status().objectors.is_empty());
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "--accept-loss");
}

#[test]
fn of_disks_from_before_a_founding_the_one_with_more_of_its_writes_is_kept() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let (old, shared) = (snapshot(&world), highest_tip(&world));
    write_up_to(&mut world, 20);
    let kept = highest_tip(&world);
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 10);
    let empty = world.nodes[0].tip.clone().unwrap();
    bring_back(&mut world, 2);
    let first = accept_loss(&mut world);
    write_up_to(&mut world, first + 5);
    let before = [(&shared, &empty), (&shared, &empty), (&kept, &kept)];
    for (node, (applied, tip)) in world.nodes.iter_mut().zip(before) {
        (node.applied, node.tip) = (Some(applied.head()), Some(tip.clone()));
    }
    assert_eq!(accept_named_loss(&mut world).keeps, kept.head());
}

/// The registry remembers where each term ended, and not the version there.
#[test]
fn of_two_old_chains_the_longer_is_kept_although_its_last_anchored_version_is_unknown() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let short = highest_tip(&world);
    write_up_to(&mut world, 20);
    let applied = highest_tip(&world);
    write_up_to(&mut world, 20);
    let anchored = highest_tip(&world);
    let stored = Header {
        height: anchored.height + 1,
        ..anchored.clone()
    };
    for _ in 0..2 {
        let first = accept_loss(&mut world);
        write_up_to(&mut world, first + 5);
    }
    let before = [(&short, &short), (&applied, &stored), (&applied, &stored)];
    for (node, (applied, tip)) in world.nodes.iter_mut().zip(before) {
        (node.applied, node.tip) = (Some(applied.head()), Some(tip.clone()));
    }
    let loss = accept_named_loss(&mut world);
    assert_eq!((loss.keeps, loss.version), (anchored.head(), 20));
}

#[test]
fn a_recovery_keeps_a_raise_that_only_its_signers_remember() {
    let mut world = World::at_format(5, Format::OLDEST).with_members(3);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    world.must(Action::RaiseFormat(Format::NEWEST));
    replace_admins(&mut world);
    let known = Highest::of(&world.view());
    go_back(&mut world, &old, 0..3);
    let order = world.recovery(|it| it.known = known);
    await_done(&mut world, &order);
    write_up_to(&mut world, 5);
    assert_eq!(world.view().format, Format::NEWEST);
    assert_eq!(world.view().policy.successions, world.keys.successions);
}

#[test]
fn no_plain_recovery_undoes_a_founding_that_has_stored_no_block() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    accept_loss(&mut world);
    world.run(1000);
    world.nodes[2].unproven = world.nodes[2].view.clone();
    go_back(&mut world, &old, 0..3);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "more than one history");
}

#[test]
fn a_founding_before_the_raise_stores_nothing_that_the_last_release_cannot_read() {
    let mut world = World::at_format(5, Format::OLDEST).with_members(3);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    let same = disks(&world);
    restart_from(&mut world, same);
    write_up_to(&mut world, 20);
    go_back(&mut world, &old, 0..2);
    accept_loss(&mut world);
    replace_admins(&mut world);
    world.reboot(2);
    world.run(5000);
    assert!(world.status().objectors.is_empty() && world.view().founding() > 0);
    assert!(Format::needed_by(&world.status()) <= Format::OLDEST);
}

/// Former admins revoke this on old disks, and their heirs keep the other history.
fn drops_a_history_with(revocation: fn(&World) -> Revocation) -> World {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let (old, former) = (snapshot(&world), world.keys.admins.clone());
    replace_admins(&mut world);
    write_up_to(&mut world, 20);
    let heirs = (world.keys.admins.clone(), world.keys.successions.clone());
    let true_disks = disks(&world);
    (world.keys.admins, world.keys.successions) = (former, Vec::new());
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 10);
    world.must(Action::Revoke(revocation(&world)));
    world.run(1000);
    (world.keys.admins, world.keys.successions) = heirs;
    // A registry does not hear a node that it has itself revoked.
    if !world.view().policy.banned_platforms.is_empty() {
        restart_from(&mut world, true_disks);
    }
    bring_back(&mut world, 2);
    keep(&mut world, 2);
    world
}

#[test]
fn a_client_that_a_dropped_history_revoked_stays_out_although_none_of_its_admins_stays() {
    let world = drops_a_history_with(|_| instance("thief"));
    assert!(!admits(&world, "thief") && admits(&world, "web"));
}

#[test]
fn so_does_an_app_or_a_release_and_the_disks_get_keys_that_the_release_never_had() {
    let world = drops_a_history_with(|_| Revocation::App(pay()));
    assert!(!admits(&world, "web"));
    let generation = world.view().key_generation;
    let view = drops_a_history_with(|_| Revocation::Release(Default::default())).view();
    let release = view.policy.releases.get(&Default::default());
    assert_eq!(release, Some(&ReleaseState::Revoked));
    assert!(view.key_generation > generation);
}

#[test]
fn a_node_that_former_admins_revoked_is_heard_to_the_end_and_then_put_out() {
    let world = drops_a_history_with(|it| Revocation::Node(it.nodes[2].id()));
    let (view, kept) = (world.view(), &world.nodes[2]);
    assert_eq!(world.stamp().head, kept.tip.as_ref().unwrap().head());
    assert!(view.policy.banned_platforms.contains(&kept.id()));
    assert_eq!(view.seat_of(&kept.boot.id), None);
}
