//! A registry that starts cold: its probation, the nodes' objections, and recoveries among its histories.

use kedge_core::{
    branches::Mark,
    custody::CustodyChange,
    format::Format,
    ids::AppName,
    log::{ERA_SHIFT, Header},
    policy::Subject,
    roots::RootChange,
    session::{ToNode, ToRegistry},
    status::Refusal,
    trust::Succession,
    view::SignedView,
};
use kedge_registry::admin::*;
use kedge_testkit::keys::key;

use crate::{
    foundings::{keep, waits_for_a_name},
    losses::send_to_carry,
    orders::{create, replace_admins},
    recovery::{accept_named_loss, await_done, disks, highest_tip, restart_from, stays_pending},
    revocations::{admits, instance, pay, with_app},
    world::World,
};

/// Every disk, at a moment when all nodes have applied the head.
pub struct Snapshot {
    pub registry: Vec<Vec<u8>>,
    nodes: Vec<(Option<SignedView>, Option<Header>)>,
}

/// The nodes that run make blocks with this many versions in all, and apply them.
pub fn write_up_to(world: &mut World, version: u64) {
    let all = 0..world.nodes.len();
    (world.version, world.written) = (Some(version), version);
    world.script(all.clone(), |it| it.anchors = true);
    world.await_anchors(10_000);
    world.run(1000);
    world.script(all, |it| it.anchors = false);
    world.run(500);
    for node in world.nodes.iter_mut().filter(|it| it.is_up) {
        node.applied = node.tip.as_ref().map(Header::head);
    }
}

pub fn snapshot(world: &World) -> Snapshot {
    let nodes = world
        .nodes
        .iter()
        .map(|it| (it.view.clone(), it.tip.clone()));
    Snapshot {
        registry: disks(world),
        nodes: nodes.collect(),
    }
}

/// Stops every node, and gives these their old disks.
pub fn put_back(world: &mut World, to: &Snapshot, nodes: std::ops::Range<usize>) {
    world.stop_nodes(0..world.nodes.len());
    for number in nodes {
        let node = &mut world.nodes[number];
        (node.view, node.tip) = to.nodes[number].clone();
        node.applied = node.tip.as_ref().map(Header::head);
    }
}

/// The other nodes are off.
pub fn go_back(world: &mut World, to: &Snapshot, nodes: std::ops::Range<usize>) {
    put_back(world, to, nodes.clone());
    nodes.for_each(|node| drop(world.reboot(node)));
    restart_from(world, to.registry.clone());
}

/// From version 10, node 2 has seen the log go to `first`. The rest went back, and then to `second`.
pub fn forked(first: u64, second: u64) -> (World, [Header; 2]) {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    write_up_to(&mut world, first);
    let tip = highest_tip(&world);
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, second);
    let tips = [tip, highest_tip(&world)];
    (world, tips)
}

/// A running node, unlike one that boots, remembers the head.
pub fn bring_back(world: &mut World, node: usize) {
    world.nodes[node].is_up = true;
    world.until(5000, |it| !it.status().objectors.is_empty());
}

#[test]
fn until_a_majority_has_stored_a_block_a_new_group_only_revokes() {
    let mut world = with_app(3);
    write_up_to(&mut world, 0);
    let (base, same) = (highest_tip(&world), disks(&world));
    restart_from(&mut world, same);
    let base = Header {
        term: world.stamp().term,
        ..base
    };
    let head = world.stamp().head;
    send_to_carry(&mut world, &base, head);
    assert_eq!(world.stamp().head, head);
    world.must(Action::Revoke(Revocation::Release(Default::default())));
    let order = world.draft(create(&["later"]));
    let order = world.keys.endorse(order);
    stays_pending(&mut world, &order, "the registry has restarted");

    world.script(0..3, |it| it.anchors = true);
    await_done(&mut world, &order);
}

#[test]
fn two_groups_from_the_same_disks_share_no_epoch_and_no_term() {
    let mut world = World::serving(3);
    world.stop_nodes(0..3);
    let old = disks(&world);
    let [one, other] = [(); 2].map(|()| {
        restart_from(&mut world, old.clone());
        world.stamp()
    });
    assert!(one.epoch.abs_diff(other.epoch) > 1000 && one.term.abs_diff(other.term) > 1000);
}

#[test]
fn a_new_group_confirms_nothing_before_its_branch() {
    let mut world = World::serving(3);
    let (before, same) = (world.stamp(), disks(&world));
    (0..5).for_each(|slot| world.kill_replica(slot));
    world.run(200);
    world.nodes.iter_mut().for_each(|it| it.boot.heard.clear());
    world.script(0..3, |it| it.is_eager = true);
    restart_from(&mut world, same);
    let heard = world.nodes.iter().flat_map(|it| &it.boot.heard);
    let mut epochs = heard.filter_map(|it| match it {
        ToNode::Confirmed(confirmed) => Some(confirmed.stamp.epoch),
        _ => None,
    });
    assert!(epochs.clone().count() > 0 && epochs.all(|it| it > before.epoch + 1000));
}

#[test]
fn one_node_that_remembers_more_stops_the_cluster_until_a_recovery() {
    let (mut world, _) = forked(20, 10);
    world.script(0..3, |it| it.anchors = true);
    bring_back(&mut world, 2);
    world.stop_nodes([2]);
    let same = disks(&world);
    restart_from(&mut world, same);
    let head = world.stamp().head;
    world.nodes[0].boot.heard.clear();
    world.run(10_000);
    let heard = &world.nodes[0].boot.heard;
    assert!(heard.iter().any(|it| matches!(it, ToNode::Disputed)));
    assert!(!heard.iter().any(|it| matches!(it, ToNode::Confirmed(_))));
    assert_eq!(world.stamp().head, head);
    world.must_refuse(create(&["a"]), "remembers more");

    // It is silent now, but the registry has kept its word.
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "--accept-loss");
}

#[test]
fn an_objection_to_what_the_registry_does_remember_stops_nothing() {
    let mut world = World::serving(3);
    let seen = world.stamp().mark();
    for seen in [seen, Mark::of_epoch(0, 1)] {
        world.send(0, ToRegistry::Object(seen));
        world.run(500);
        world.await_anchors(3000);
    }
}

#[test]
fn of_two_histories_with_writes_the_loss_begins_where_they_part() {
    for (first, second) in [(20, 30), (30, 20)] {
        let (mut world, [_, tip]) = forked(first, second);
        bring_back(&mut world, 2);
        let order = world.recovery(|_| {});
        stays_pending(&mut world, &order, "find out who restored");
        let loss = keep(&mut world, 0).unwrap();
        assert_eq!((loss.version, loss.keeps), (10, tip.head()));
    }
}

#[test]
fn a_history_without_writes_gives_way_although_most_nodes_have_served_it() {
    let (mut world, [tip, _]) = forked(20, 10);
    bring_back(&mut world, 2);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "--accept-loss");
    let order = world.recovery(|it| it.accept_loss = true);
    await_done(&mut world, &order);
    assert_eq!(world.stamp().head, tip.head());
}

#[test]
fn nodes_that_joined_after_the_registrys_disks_were_copied_stop_it_too() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    world.script(0..3, |it| it.anchors = true);
    world.add_nodes(2);
    world.until(10_000, |it| it.members() == 5);
    write_up_to(&mut world, 20);
    let tip = highest_tip(&world);
    go_back(&mut world, &old, 0..3);
    write_up_to(&mut world, 10);
    (3..5).for_each(|node| drop(world.reboot(node)));
    world.until(10_000, |it| !it.status().objectors.is_empty());
    let order = world.recovery(|it| it.accept_loss = true);
    await_done(&mut world, &order);
    assert_eq!((world.stamp().head, world.members()), (tip.head(), 5));
}

#[test]
fn a_former_admins_orders_do_not_outlast_a_recovery() {
    for are_empty in [false, true] {
        let mut world = with_app(3);
        world.must(create(&["other"]));
        world.must(Action::Revoke(instance("thief")));
        let (old, former) = (disks(&world), world.keys.admins.clone());
        replace_admins(&mut world);
        write_up_to(&mut world, 0);
        let present = (world.keys.admins.clone(), world.keys.successions.clone());
        (world.keys.admins, world.keys.successions) = (former, Vec::new());
        world.stop_nodes(0..3);
        restart_from(
            &mut world,
            if are_empty { vec![Vec::new(); 5] } else { old },
        );
        let other: AppName = "other".parse().unwrap();
        if are_empty {
            let order = world.recovery(|it| it.accept_empty = true);
            stays_pending(&mut world, &order, "no key node has shown a view");
        }
        world.must(Action::Restore(instance("thief")));
        world.must(Action::Revoke(Revocation::App(other.clone())));
        let order = world.draft(Action::Custody(CustodyChange::Roots(RootChange::Order)));
        let answer = world.submit(&world.keys.endorse(order), 2);
        assert!(!matches!(answer, Answer::Done { .. }));

        (world.keys.admins, world.keys.successions) = present;
        let order = world.recovery(|_| {});
        world.submit(&order, 2);
        (0..3).for_each(|node| drop(world.reboot(node)));
        await_done(&mut world, &order);
        assert!(!admits(&world, "thief") && admits(&world, "web"));
        assert!(!world.view().policy.is_revoked(&Subject::App(other)));
    }
}

#[test]
fn new_admins_revoke_on_a_registry_that_has_forgotten_them() {
    let cases = [0, 3].map(|it| crate::trust::at_each_format().map(|world| (it, world)));
    for (nodes_go_back, mut world) in cases.into_iter().flatten() {
        world.must(create(&["pay"]));
        world.excuse_the_absent();
        write_up_to(&mut world, 10);
        let old = snapshot(&world);
        replace_admins(&mut world);
        let receipts = world.ask_status().receipts;
        write_up_to(&mut world, 20);
        go_back(&mut world, &old, 0..nodes_go_back);
        if nodes_go_back > 0 {
            // They bear the registry out, so only a receipt shows that these admins took office.
            write_up_to(&mut world, 0);
            world.receipts = Default::default();
        }
        // From format 7 it is within their line.
        if nodes_go_back > 0 && world.view().format < Format::V7 {
            world.must_refuse(
                Action::Revoke(instance("thief")),
                "run `kedge recover` first",
            );
            world.receipts = receipts;
        }
        world.must(Action::Revoke(instance("thief")));
        (0..3).for_each(|node| drop(world.reboot(node)));
        let order = world.recovery(|_| {});
        await_done(&mut world, &order);
        assert!(!admits(&world, "thief"));
    }
}

#[test]
fn a_revocation_on_a_restored_registry_outlasts_an_earlier_restoration_of_another() {
    let mut world = with_app(3);
    let old = disks(&world);
    world.run(5000);
    world.must(Action::Revoke(instance("a")));
    world.must(Action::Restore(instance("a")));
    write_up_to(&mut world, 0);
    world.stop_nodes(0..3);
    restart_from(&mut world, old);
    world.must(Action::Revoke(instance("b")));
    (0..3).for_each(|node| drop(world.reboot(node)));
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    assert!(admits(&world, "a") && !admits(&world, "b"));
}

#[test]
fn of_a_view_that_no_anchor_has_borne_out_only_the_revocations_count() {
    let mut world = with_app(3);
    world.must(Action::Revoke(Revocation::App(pay())));
    write_up_to(&mut world, 0);
    let (kept, same) = (world.nodes[0].view.clone(), disks(&world));
    world.stop_nodes(1..3);
    restart_from(&mut world, same);
    let release = Default::default();
    world.must(Action::Revoke(Revocation::Release(release)));
    world.must(Action::Restore(Revocation::App(pay())));
    world.run(1000);
    world.stop_nodes([0]);
    world.nodes[0].unproven = std::mem::replace(&mut world.nodes[0].view, kept);

    restart_from(&mut world, vec![Vec::new(); 5]);
    (0..3).for_each(|node| drop(world.reboot(node)));
    let order = world.recovery(|it| it.accept_empty = true);
    await_done(&mut world, &order);
    let policy = world.view().policy.clone();
    assert!(policy.is_revoked(&Subject::Release(release)));
    assert!(policy.is_revoked(&Subject::App(pay())));
}

#[test]
fn a_revocation_counts_although_the_registry_has_an_earlier_one_of_that_probation() {
    let mut world = with_app(3);
    write_up_to(&mut world, 0);
    let (kept, same) = (world.nodes[0].view.clone(), disks(&world));
    world.stop_nodes(1..3);
    restart_from(&mut world, same);
    world.must(Action::Revoke(instance("first")));
    world.run(500);
    let old = disks(&world);
    world.must(Action::Revoke(instance("second")));
    world.run(1000);
    world.stop_nodes([0]);
    world.nodes[0].unproven = std::mem::replace(&mut world.nodes[0].view, kept);

    restart_from(&mut world, old);
    let order = world.recovery(|_| {});
    world.submit(&order, 2);
    (0..3).for_each(|node| drop(world.reboot(node)));
    await_done(&mut world, &order);
    assert!(!admits(&world, "first") && !admits(&world, "second"));
}

/// Node 2 has seen `order`, and no write. The rest went back to before it, and then wrote up to `version`.
pub fn parted_by(order: impl FnOnce(&mut World), version: u64) -> World {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    order(&mut world);
    world.run(1000);
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, version);
    bring_back(&mut world, 2);
    world
}

#[test]
fn a_history_with_orders_of_its_own_is_not_dropped_unasked() {
    let mut world = parted_by(|it| it.must(create(&["later"])), 10);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "more than one history");
}

#[test]
fn a_history_that_shows_only_after_the_adoption_is_not_dropped_unasked() {
    shows_after_the_adoption(|it| it.must(create(&["later"])));
    // This one has nothing of its own, but a node that is silent may.
    shows_after_the_adoption(|it| drop(it.reboot(2)));
}

fn shows_after_the_adoption(change: fn(&mut World)) {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    change(&mut world);
    world.run(1000);
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 20);
    world.script(0..2, |it| it.opens = false);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "data");
    world.reboot(2);
    world.run(2000);
    world.script(0..2, |it| it.opens = true);
    stays_pending(&mut world, &order, "more than one history");
}

#[test]
fn a_history_with_newer_admins_goes_on_only_by_name() {
    let mut world = parted_by(replace_admins, 20);
    waits_for_a_name(&mut world);
    assert_eq!(keep(&mut world, 2).unwrap().version, 10);
    assert_eq!(
        world.view().policy.admins.keys,
        [world.keys.admins[0].public()]
    );
}

#[test]
fn a_plain_recovery_lets_no_other_historys_admins_rule_while_it_waits() {
    let mut world = parted_by(replace_admins, 20);
    let admins = world.view().policy.admins.clone();
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "more than one history");
    assert_eq!(world.view().policy.admins, admins);
}

#[test]
fn a_higher_era_of_another_history_does_not_win_unasked() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    write_up_to(&mut world, 5);
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 20);
    let tip = world.nodes[0].tip.clone().unwrap();
    bring_back(&mut world, 2);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "more than one history");
    waits_for_a_name(&mut world);
    let loss = keep(&mut world, 0).unwrap();
    assert_eq!((loss.version, loss.keeps), (10, tip.head()));
}

#[test]
fn an_objection_counts_although_its_node_can_no_longer_show_that_block() {
    let (mut world, _) = forked(20, 10);
    bring_back(&mut world, 2);
    (world.nodes[2].tip, world.nodes[2].applied) = (None, None);
    world.reboot(2);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "was anchored");
}

#[test]
fn a_later_view_is_adopted_although_its_node_has_yet_to_get_the_keys_in_it() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 0);
    let old = snapshot(&world);
    // More keys than a recovery tries for a node without a view.
    for release in (10..19).map(|it| kedge_core::ids::Hash([it; 32])) {
        world.must(Action::Revoke(Revocation::Release(release)));
    }
    world.run(1000);
    go_back(&mut world, &old, 0..1);
    world.nodes[0].script.opens = false;
    let order = world.recovery(|it| it.accept_loss = true);
    stays_pending(&mut world, &order, "has not yet shown its data");
    world.stop_nodes([0]);
    world.nodes[0].view = None;
    world.script(0..3, |it| it.opens = false);
    [0, 2].into_iter().for_each(|node| drop(world.reboot(node)));
    world.submit(&order, 40);
    // It tries those from the adopted view's last.
    assert_eq!(world.view().key_generation, 9 + 8);
}

#[test]
fn what_an_earlier_recovery_kept_is_not_lost_unshown() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    write_up_to(&mut world, 20);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    world.run(2000);
    let view = world.nodes[0].view.clone();
    assert_eq!(view.as_ref().unwrap().view.era, 1);

    world.stop_nodes(0..3);
    restart_from(&mut world, vec![Vec::new(); 5]);
    for (number, (_, tip)) in old.nodes.into_iter().enumerate() {
        let node = &mut world.nodes[number];
        (node.applied, node.tip) = (tip.as_ref().map(Header::head), tip);
        world.reboot(number);
    }
    let order = world.recovery(|it| it.accept_empty = true);
    stays_pending(&mut world, &order, "was anchored");
    assert_eq!(accept_named_loss(&mut world).version, 10);
}

#[test]
fn a_longer_chain_that_was_given_up_does_not_take_the_place_of_one_that_lacks_the_last_writes() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let mut given_up = highest_tip(&world);
    given_up.height += 1000;
    let first = accept_loss(&mut world);
    write_up_to(&mut world, 5);
    let kept = highest_tip(&world);
    assert!(kept.version >> ERA_SHIFT == first >> ERA_SHIFT);
    write_up_to(&mut world, 9);
    for (node, tip) in world.nodes.iter_mut().zip([&kept, &given_up, &given_up]) {
        (node.applied, node.tip) = (Some(tip.head()), Some(tip.clone()));
    }
    let loss = accept_named_loss(&mut world);
    assert_eq!(loss.keeps, kept.head());
}

#[test]
fn a_dropped_historys_revoked_client_stays_out_though_another_was_restored_later() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    world.must(Action::Revoke(instance("thief")));
    world.run(1000);
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 20);
    world.must(Action::Revoke(instance("web")));
    world.must(Action::Restore(instance("web")));
    bring_back(&mut world, 2);
    keep(&mut world, 0);
    assert!(
        !admits(&world, "thief"),
        "the dropped history's revocation is lost"
    );
}

/// A known issue: see docs/trust-model.md. To every server it is as if they had never left.
#[test]
#[should_panic(expected = "former admins have recovered the cluster")]
fn known_issue_former_admins_rule_again_if_every_server_goes_back_to_their_time() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let (old, former) = (snapshot(&world), world.keys.admins.clone());
    replace_admins(&mut world);
    (world.keys.admins, world.keys.successions) = (former, Vec::new());
    go_back(&mut world, &old, 0..3);
    let order = world.recovery(|it| it.accept_loss = true);
    let is_done = matches!(world.submit(&order, 40), Answer::Done { .. });
    assert!(!is_done, "former admins have recovered the cluster");
}

/// Returns the version above which the cluster then writes.
pub fn accept_loss(world: &mut World) -> u64 {
    let order = world.recovery(|it| it.accept_loss = true);
    await_done(world, &order);
    world.view().first_version()
}

#[test]
fn of_recoveries_that_hear_nothing_of_each_other_the_later_has_the_higher_versions() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let (old, mut last) = (snapshot(&world), 0);
    for _ in 0..12 {
        go_back(&mut world, &old, 0..3);
        let first = accept_loss(&mut world);
        assert!(first > last + 1_000_000, "versions repeat or fall");
        last = first;
    }
}

#[test]
fn a_recovery_that_hears_nothing_of_the_last_two_has_higher_versions_by_the_admins_logbook() {
    for accepts_loss in [false, true] {
        let mut world = with_app(3);
        write_up_to(&mut world, 10);
        let old = snapshot(&world);
        let [_, last] = [(); 2].map(|()| accept_loss(&mut world));
        let known = Highest::of(&world.view());
        go_back(&mut world, &old, 0..3);
        let order = world.recovery(|it| (it.accept_loss, it.known) = (accepts_loss, known));
        await_done(&mut world, &order);
        assert!(world.view().first_version() > last, "versions fall");
    }
}

#[test]
fn a_node_of_rival_admins_holds_a_recovery_up_until_it_is_stopped() {
    let mut world = rival_admins(1);
    bring_back(&mut world, 2);
    let kept = world.nodes[0].id();
    let order = world.recovery(|it| (it.accept_loss, it.keep) = (true, Some(kept)));
    stays_pending(&mut world, &order, "other admins");
    world.stop_nodes([2]);
    let (admins, tip) = (
        world.view().policy.admins.clone(),
        world.nodes[0].tip.clone(),
    );
    let loss = accept_named_loss(&mut world);
    assert_eq!((loss.version, loss.keeps), (10, tip.unwrap().head()));
    world.reboot(2);
    world.run(5000);
    assert!(world.status().objectors.is_empty());
    assert_eq!(world.view().policy.admins, admins);
}

/// Node 2 has written under one `admin set`, and the others have since made so many that never heard of it.
fn rival_admins(sets: usize) -> World {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let (old, first) = (snapshot(&world), world.keys.admins.clone());
    replace_admins(&mut world);
    write_up_to(&mut world, 15);
    (world.keys.admins, world.keys.successions) = (first, Vec::new());
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 20);
    for _ in 0..sets {
        let present = world.view().policy.admins.clone();
        let admins = world.view().next_admins(present.keys, present.threshold);
        let signatures = (world.keys.sign(admins.clone(), &world.keys.admins)).signatures;
        let succession = Succession { signatures, admins };
        world.must(Action::ReplaceAdmins(succession.clone()));
        world
            .keys
            .successions
            .push(world.keys.with_receipt(succession));
        world.run(500);
    }
    world
}

#[test]
fn no_recovery_goes_on_from_a_disk_whose_keys_it_gives_up() {
    let mut world = rival_admins(2);
    world.stop_nodes(0..2);
    bring_back(&mut world, 2);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "other admins");
    let order = world.recovery(|it| it.accept_loss = true);
    stays_pending(&mut world, &order, "other admins");
    world.stop_nodes([2]);
    world.reboot(0);
    let tip = world.nodes[0].tip.clone().unwrap();
    assert_eq!(accept_named_loss(&mut world).keeps, tip.head());
}

#[test]
fn the_only_disk_of_rival_admins_is_used_once_the_replicas_are_empty() {
    for was_given_up in [false, true] {
        let mut world = rival_admins(2);
        if was_given_up {
            accept_loss(&mut world);
        }
        world.stop_nodes(0..2);
        world.reboot(2);
        let kept = world.nodes[2].id();
        let order = world.recovery(|it| (it.accept_loss, it.keep) = (true, Some(kept)));
        stays_pending(&mut world, &order, "the registry has other admins");

        restart_from(&mut world, vec![Vec::new(); 5]);
        let theirs = world.nodes[2].view.clone().unwrap().view;
        world.keys.admins = vec![key("heir", 0)];
        world.keys.successions = theirs.policy.successions.clone();
        let order = world.recovery(|it| (it.accept_empty, it.accept_loss) = (true, true));
        await_done(&mut world, &order);
        assert_eq!(world.view().policy.admins, theirs.policy.admins);
        assert_eq!(Some(world.stamp().head), world.nodes[2].applied);
    }
}

#[test]
fn one_node_stops_a_registry_that_went_back_to_before_the_raise() {
    let mut world = World::at_format(5, Format::OLDEST).with_members(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    world.must(Action::RaiseFormat(Format::NEWEST));
    write_up_to(&mut world, 20);
    let tip = highest_tip(&world);
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 10);
    world.nodes[2].is_up = true;
    world.run(5000);
    assert!(world.nodes[2].boot.is_rolled_back);
    let objectors = world.status().objectors;
    assert!(!objectors.is_empty(), "one node's word stops nothing");
    let heard = &world.nodes[0].boot.heard;
    assert!(heard.iter().any(|it| matches!(it, ToNode::Disputed)));

    assert_eq!(keep(&mut world, 2), None);
    assert_eq!(world.view().format, Format::NEWEST);
    assert_eq!(world.stamp().head, tip.head());
}

#[test]
fn old_disks_do_not_bring_back_the_leave_to_lose() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let mut world = World::at_format(5, format).with_members(3);
        write_up_to(&mut world, 10);
        world.stop_nodes(0..3);
        let order = world.recovery(|it| it.accept_loss = true);
        world.submit(&order, 3);
        let waiting = disks(&world);
        restart_from(&mut world, waiting);
        world.reboot(2);
        world.run(40_000);
        let note = world.status().recovery.expect("it has gone on");
        assert!(note.contains("--accept-loss` again"), "{note}");
        let order = world.recovery(|it| it.accept_loss = true);
        await_done(&mut world, &order);
    }
}

#[test]
fn old_disks_do_not_bring_back_a_restoration() {
    for is_recovering in [false, true] {
        let mut world = with_app(3);
        world.must(Action::Revoke(instance("thief")));
        write_up_to(&mut world, 10);
        world.stop_nodes(0..3);
        let same = disks(&world);
        restart_from(&mut world, same);
        let order = world.recovery(|_| {});
        if is_recovering {
            world.submit(&order, 3);
        }
        world.must(Action::Restore(instance("thief")));
        world.run(500);
        let old = disks(&world);
        (0..3).for_each(|node| drop(world.reboot(node)));
        if is_recovering {
            await_done(&mut world, &order);
        }
        write_up_to(&mut world, 20);
        assert!(admits(&world, "thief"));
        world.must(Action::Revoke(instance("thief")));
        world.run(1000);

        restart_from(&mut world, old);
        let order = world.recovery(|_| {});
        await_done(&mut world, &order);
        assert!(!admits(&world, "thief"));
    }
}

#[test]
fn a_registry_that_went_back_takes_no_earlier_proposal_to_restore() {
    let mut world = with_app(3);
    world.must(Action::Revoke(instance("thief")));
    write_up_to(&mut world, 10);
    let mut proposal = world.draft(Action::Restore(instance("thief")));
    proposal.basis = Some(proposal.action.outlook(&world.view()).basis);
    let old = disks(&world);
    let same = disks(&world);
    restart_from(&mut world, same);
    write_up_to(&mut world, 20);
    let mut later = world.draft(Action::Restore(instance("thief")));
    later.basis = Some(later.action.outlook(&world.view()).basis);
    world.must(Action::Withdraw(later.hash()));
    world.run(1000);

    restart_from(&mut world, old);
    let is_refused = |world: &mut World, order: &Order| {
        let order = world.keys.endorse(order.clone());
        matches!(world.submit(&order, 2), Answer::Refused(_))
    };
    assert!(is_refused(&mut world, &proposal));
    world.script(0..3, |it| it.opens = false);
    let recovery = world.recovery(|_| {});
    stays_pending(&mut world, &recovery, "data");
    assert!(is_refused(&mut world, &later) && !admits(&world, "thief"));
}

/// The registry's own leap leaves it below the nodes' epoch, so the recovery goes on from theirs.
#[test]
fn nor_does_one_that_has_adopted_the_very_view_of_that_proposal() {
    let mut world = with_app(3);
    world.must(Action::Revoke(instance("thief")));
    write_up_to(&mut world, 10);
    let old = disks(&world);
    while world.view().epoch < kedge_core::branches::LEAPS.end {
        let (same, version) = (disks(&world), world.written + 10);
        restart_from(&mut world, same);
        write_up_to(&mut world, version);
    }
    let proposal = world.draft(Action::Restore(instance("thief")));
    world.must(Action::Withdraw(proposal.hash()));
    world.run(1000);
    let epoch = world.view().epoch;

    restart_from(&mut world, old);
    world.script(0..3, |it| it.opens = false);
    let recovery = world.recovery(|_| {});
    assert!(world.view().epoch < epoch);
    stays_pending(&mut world, &recovery, "data");
    assert!(world.view().epoch > epoch);
    let answer = world.submit(&world.keys.endorse(proposal), 2);
    assert!(matches!(answer, Answer::Refused(_)), "{answer:?}");
    assert!(!admits(&world, "thief"));
}

#[test]
fn a_withdrawal_begins_an_epoch_so_that_nodes_would_miss_it() {
    let mut world = with_app(3);
    let (order, epoch) = (world.draft(create(&["unwanted"])), world.view().epoch);
    world.must(Action::Withdraw(order.hash()));
    assert!(world.view().epoch > epoch);
}

#[test]
fn a_recovery_does_not_bring_back_a_time_that_the_admins_had_mended() {
    const DAY_MS: u64 = 86_400_000;
    let set_time = |world: &mut World, ahead_ms| {
        world.must(Action::SetTime(SetTime {
            cluster_ms: world.stamp().time_ms,
            clock_ms: world.unix_ms() + ahead_ms,
        }));
        world.run(3000);
    };
    for fast in [[0, 1], [2, 3], [4, 0]] {
        let mut world = with_app(3);
        write_up_to(&mut world, 10);
        set_time(&mut world, DAY_MS);
        let (old, epoch) = (disks(&world), world.view().epoch);
        set_time(&mut world, 0);
        assert!(world.view().epoch > epoch);
        restart_from(&mut world, old);
        for slot in fast {
            world.replicas[slot].shift.1 = DAY_MS as i64;
        }
        let recovery = world.recovery(|_| {});
        await_done(&mut world, &recovery);
        world.run(3000);
        assert!(world.stamp().time_ms.abs_diff(world.unix_ms()) < 5000);
    }
}

#[test]
fn a_minority_of_slow_clocks_does_not_help_a_recovery_to_set_the_time_back() {
    const HOUR_MS: u64 = 3_600_000;
    for slow in [[0, 1], [2, 3], [4, 0]] {
        let mut world = with_app(3);
        let old = disks(&world);
        write_up_to(&mut world, 10);
        restart_from(&mut world, old);
        for slot in slow {
            world.replicas[slot].shift.1 = -(HOUR_MS as i64);
        }
        let recovery = world.recovery(|it| it.clock_ms -= HOUR_MS / 2);
        await_done(&mut world, &recovery);
        let time_ms = world.stamp().time_ms;
        assert!(time_ms.abs_diff(world.unix_ms()) < 60_000, "{slow:?}");
    }
}

#[test]
fn a_block_of_a_later_epoch_does_not_stand_in_for_its_orders() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    world.must(Action::Revoke(instance("thief")));
    write_up_to(&mut world, 20);
    let later = world.nodes[2].view.clone();
    world.stop_nodes(0..3);
    restart_from(&mut world, vec![Vec::new(); 5]);
    for node in 0..3 {
        world.nodes[node].view.clone_from(&old.nodes[node].0);
        world.nodes[node].is_up = true;
    }
    let order = world.recovery(|it| it.accept_empty = true);
    await_done(&mut world, &order);
    assert!(admits(&world, "thief"));

    world.nodes[2].view = later;
    world.reboot(2);
    world.until(5000, |it| !it.status().objectors.is_empty());
    let order = world.recovery(|it| it.accept_loss = true);
    await_done(&mut world, &order);
    write_up_to(&mut world, 0);
    assert!(!admits(&world, "thief") && world.status().objectors.is_empty());
}

#[test]
fn a_plain_recovery_waits_a_while_for_a_disk_that_is_being_read() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    world.script(2..3, |it| it.opens = false);
    let order = world.recovery(|_| {});
    assert!(matches!(world.submit(&order, 10), Answer::Pending(_)));
    assert!(matches!(world.submit(&order, 10), Answer::Done { .. }));
}

#[test]
fn a_node_that_waits_for_a_slot_is_heard() {
    let mut world = with_app(3);
    world.stop_nodes(0..3);
    world.add_nodes(8);
    world.script(3..11, |it| it.exchange_ms = 60_000);
    world.run(1000);
    let waits = |it: &usize| world.denial(*it) == Some(Refusal::Waiting);
    let node = (3..11).find(waits).unwrap();
    let seen = Mark::of_epoch(9, 0);
    world.send(node, ToRegistry::Object(seen));
    world.until(1000, |it| !it.status().objectors.is_empty());
}

#[test]
fn a_node_that_is_revoked_and_restored_during_a_recovery_gets_its_slot_again() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    world.script(0..3, |it| it.opens = false);
    let order = world.recovery(|it| it.accept_loss = true);
    stays_pending(&mut world, &order, "data");
    let node = Revocation::Node(world.nodes[0].id());
    world.must(Action::Revoke(node.clone()));
    world.run(1000);
    world.must(Action::Restore(node));
    world.script(0..3, |it| it.opens = true);
    await_done(&mut world, &order);
    assert!(world.view().seat_of(&world.nodes[0].boot.id).is_some());
}

#[test]
fn a_node_that_is_restored_during_a_recovery_is_not_removed_afterwards() {
    let mut world = with_app(5);
    write_up_to(&mut world, 10);
    let node = Revocation::Node(world.nodes[4].id());
    world.must(Action::Revoke(node.clone()));
    world.run(1000);
    assert!(world.view().slots.values().any(|it| it.leaving));
    world.stop_nodes(0..5);
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    world.must(Action::Restore(node));
    (0..5).for_each(|node| drop(world.reboot(node)));
    await_done(&mut world, &order);
    assert!(!world.view().slots.values().any(|it| it.leaving));
}

#[test]
fn an_admin_who_is_being_left_out_cannot_prolong_a_probation() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let same = disks(&world);
    restart_from(&mut world, same);
    let mut admins = world.view().policy.admins.clone();
    (admins.generation, admins.awaits_order) = (admins.next_generation(Format::OLDEST), true);
    let thief = world.keys.admins.last().unwrap().clone();
    admins.keys.retain(|it| *it != thief.public());
    admins.threshold = 1;
    let signatures = (world.keys.sign(admins.clone(), &world.keys.admins)).signatures;
    let handover = world.draft(Action::ReplaceAdmins(Succession { signatures, admins }));
    let handover = world.keys.endorse(handover);
    stays_pending(&mut world, &handover, "the registry has restarted");

    let revocation = world.draft(Action::Revoke(Revocation::Node(world.nodes[0].id())));
    let revocation = world.keys.sign(revocation, &[thief]);
    assert!(matches!(world.submit(&revocation, 2), Answer::Pending(_)));
    world.script(0..3, |it| it.anchors = true);
    await_done(&mut world, &handover);
    assert!(world.view().policy.banned_platforms.is_empty());
}

#[test]
fn a_recovery_keeps_its_admins_when_the_one_node_that_showed_them_is_revoked() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    replace_admins(&mut world);
    world.run(1000);
    let admins = world.view().policy.admins.clone();
    go_back(&mut world, &old, 0..2);
    world.script(0..3, |it| it.opens = false);
    world.reboot(2);
    let order = world.recovery(|it| it.accept_loss = true);
    stays_pending(&mut world, &order, "data");
    world.must(Action::Revoke(Revocation::Node(world.nodes[2].id())));
    world.run(5000);
    let view = world.view();
    world.run(5000);
    assert_eq!(
        (&view.policy.admins, view.epoch),
        (&admins, world.view().epoch)
    );
}

/// Node 2 alone has seen a cold start with writes, before or after the others accept a loss without it.
fn meets_a_loss(is_later: bool, clocks_ms: i64) -> World {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let (old, mut recovered) = (snapshot(&world), None);
    for accepts_loss in [is_later, !is_later] {
        let shift = if accepts_loss { 0 } else { clocks_ms };
        world.replicas.iter_mut().for_each(|it| it.shift.1 = shift);
        go_back(&mut world, &old, if accepts_loss { 0..2 } else { 0..3 });
        write_up_to(&mut world, 20);
        if accepts_loss {
            accept_loss(&mut world);
            recovered = Some(snapshot(&world));
        }
    }
    go_back(&mut world, &recovered.unwrap(), 0..2);
    world.reboot(2);
    world.run(5000);
    world
}

#[test]
fn a_silent_nodes_unknown_branch_stops_nothing_and_stays_on_its_disk_whatever_the_clocks_say() {
    for (is_later, clocks_ms) in [
        (false, 0),
        (false, 3_600_000),
        (true, 0),
        (true, -3_600_000),
    ] {
        let world = meets_a_loss(is_later, clocks_ms);
        assert!(world.status().objectors.is_empty());
        assert!(world.nodes[2].boot.is_rolled_back);
    }
}

#[test]
fn a_node_of_an_earlier_founding_that_was_never_heard_of_stops_nothing() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    accept_loss(&mut world);
    write_up_to(&mut world, 5);
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 10);
    accept_loss(&mut world);
    world.reboot(2);
    world.run(5000);
    let objectors = world.status().objectors;
    assert!(
        objectors.is_empty(),
        "a node that was given up stops the cluster"
    );
}

/// With the admin's clock an hour behind at the second of two recoveries, and the replicas' by so much.
fn outranks_an_absent_slot(replicas_behind_ms: i64, nodes_go_back: bool, is_noted: bool) {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    write_up_to(&mut world, 5);
    let absent = disks(&world)[4].clone();
    let known = Some(Highest::of(&world.view())).filter(|_| is_noted);
    world.run(10_000);
    (world.replicas.iter_mut()).for_each(|it| it.shift.1 = -replicas_behind_ms);
    match nodes_go_back {
        true => {
            go_back(&mut world, &old, 0..3);
            write_up_to(&mut world, 10);
        }
        false => restart_from(&mut world, old.registry),
    }
    world.kill_replica(4);
    world.run(3000);
    let order = world.recovery(|it| {
        (it.dead, it.clock_ms) = (vec![4], it.clock_ms - 3_600_000);
        it.known = known.unwrap_or_default();
    });
    await_done(&mut world, &order);
    write_up_to(&mut world, 7);

    let (branch, mut last) = (world.view().branches.last().cloned(), disks(&world));
    last[4] = absent;
    restart_from(&mut world, last);
    let is_kept = world.view().branches.0.contains(&branch.unwrap());
    assert!(is_kept, "the absent slot's disk has won");
}

#[test]
fn an_admins_slow_clock_does_not_let_an_absent_slots_disk_win_a_cold_start() {
    outranks_an_absent_slot(0, true, false);
}

#[test]
fn a_recovery_under_slow_clocks_outranks_one_that_the_key_nodes_know_of() {
    outranks_an_absent_slot(3_600_000, false, false);
}

/// A known issue: see docs/trust-model.md. Neither a signer nor a server that answers knows of that number.
#[test]
#[should_panic(expected = "the absent slot's disk has won")]
fn known_issue_an_absent_slots_disk_outranks_a_recovery_under_slow_clocks_that_never_heard_of_it() {
    outranks_an_absent_slot(3_600_000, true, false);
}

#[test]
fn a_recovery_under_slow_clocks_outranks_one_that_only_the_admins_know_of() {
    outranks_an_absent_slot(3_600_000, true, true);
}

#[test]
fn an_admin_set_that_was_given_up_does_not_come_back_by_a_note() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let (old, first) = (snapshot(&world), world.keys.admins.clone());
    replace_admins(&mut world);
    let noted = kedge_core::keying::Keying::of(&world.view());
    (world.keys.admins, world.keys.successions) = (first, Vec::new());
    go_back(&mut world, &old, 0..2);
    write_up_to(&mut world, 10);
    accept_loss(&mut world);
    write_up_to(&mut world, 5);
    (world.nodes[2].view, world.nodes[2].keying) = (None, Some(noted));
    world.reboot(2);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    assert_eq!(world.view().policy.admins.generation, 0);
}

#[test]
fn a_recovery_that_old_disks_bring_back_repeats_no_versions() {
    let mut world = with_app(3);
    write_up_to(&mut world, 10);
    world.stop_nodes(0..3);
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    let waiting = snapshot(&world);
    let [first, second] = [(); 2].map(|()| {
        go_back(&mut world, &waiting, 0..3);
        world.until(20_000, |it| it.view().era == 1);
        world.run(2000);
        world.view().first_version()
    });
    assert!(second > first);
}

#[test]
fn most_nodes_do_not_outvote_the_loss_that_gave_them_up() {
    let mut world = with_app(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    restart_from(&mut world, old.registry.clone());
    write_up_to(&mut world, 20);
    go_back(&mut world, &old, 0..1);
    accept_loss(&mut world);
    let first = world.view().first_version();
    let loss = world.view().branches.last().cloned().unwrap();
    world.must(Action::RemoveWithLoss(vec![
        world.nodes[1].id(),
        world.nodes[2].id(),
    ]));
    write_up_to(&mut world, first + 5);
    let order = world.recovery(|it| it.accept_loss = true);
    world.stop_nodes([0]);
    world.submit(&order, 3);
    (0..3).for_each(|node| drop(world.reboot(node)));
    await_done(&mut world, &order);
    let is_kept = world.view().branches.0.contains(&loss);
    assert!(is_kept, "the given-up history has won");
}
