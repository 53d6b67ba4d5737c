//! Members that go without an admin: the silent, and those that their issuer removes.

use std::ops::Range;

use kedge_core::{
    attest::{Issuer, PlatformCertificate},
    ids::Nonce,
    session::{ToNode, ToRegistry},
    status::Refusal,
    trust::Endorsed,
};
use kedge_registry::admin::{Action, Answer, Call, Order, Revocation, TenureEnd};
use kedge_testkit::keys::{RELEASE, key};

use crate::{
    branches::{bring_back, go_back, snapshot},
    foundings::keep,
    recovery::{await_done, restart_from, stays_pending},
    trust::leave_out_the_third,
    world::World,
};

fn dropping(mut world: World, floor: u16) -> World {
    world.must(Action::DropSilentAbove(floor));
    world.run(3000);
    world
}

fn kill(world: &mut World, nodes: impl IntoIterator<Item = usize>) {
    for node in nodes {
        world.stop_nodes([node]);
        world.disconnect(world.nodes[node].boot.id);
    }
}

fn wake(world: &mut World, nodes: Range<usize>) {
    nodes.for_each(|it| world.nodes[it].is_up = true);
}

fn issuer(world: &World, cap: u16) -> Endorsed<Issuer> {
    let key = key("issuer", 0).public();
    world.keys.endorse(Issuer { key, cap })
}

fn scale_up(world: &mut World, issuer: &Endorsed<Issuer>, count: usize) {
    for _ in 0..count {
        let node = world.add_node();
        let certificate = &mut world.nodes[node].credential.certificate;
        let platform = certificate.unverified().clone();
        *certificate = PlatformCertificate::ByIssuer {
            issuer: issuer.clone(),
            platform: key("issuer", 0).sign(&world.keys.trust.cluster(), platform),
        };
    }
}

/// Three of the admins' nodes, and six of the issuer's, which fill its cap.
pub fn scaled() -> (World, Endorsed<Issuer>) {
    let mut world = World::serving(3);
    let issuer = issuer(&world, 6);
    scale_up(&mut world, &issuer, 6);
    world.until(20_000, |it| it.members() == 9);
    (world, issuer)
}

/// Returns the refusal, or what the removal waits for.
pub fn remove_as(world: &mut World, issuer: &Endorsed<Issuer>, nodes: Range<usize>) -> String {
    let ids = nodes.map(|it| world.nodes[it].id()).collect();
    let action = Action::RemoveAsIssuer(Box::new(issuer.clone()), ids);
    let nonce = Nonce(u128::from(world.now).to_le_bytes());
    let order = Order::new(action, &world.status(), nonce);
    let call = Call::Order(Box::new(world.keys.sign(order, &[key("issuer", 0)])));
    let session = world.session(&key("issuer", 0));
    let answers = [(); 4].map(|()| world.call_as(session.clone(), call.clone()));
    match &answers[3] {
        Answer::Done { .. } => String::new(),
        Answer::Refused(why) => why.to_string(),
        Answer::Pending(why) => why.to_string(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn when_most_nodes_are_killed_outright_the_rest_go_on() {
    let mut world = dropping(World::serving(9), 3);
    kill(&mut world, 3..9);
    world.until(2000, |it| it.members() == 3);
    world.await_anchors(1000);
    assert_eq!(world.status().dropped.len(), 6);
}

#[test]
fn a_silent_minority_gets_time_to_restart() {
    let mut world = dropping(World::serving(9), 3);
    kill(&mut world, 7..9);
    world.run(50_000);
    assert_eq!(world.members(), 9);
    world.until(12_000, |it| it.members() == 7);
}

/// Another node's restart keeps a batch on its way, so that the next one has much to decide.
#[test]
fn a_member_that_restarts_just_as_its_time_is_up_is_not_taken_for_silent() {
    let without_three = || {
        let mut world = dropping(World::serving(7), 3);
        kill(&mut world, 4..7);
        world
    };
    let is_going = |world: &World| world.slot(6).is_none_or(|it| it.is_silent);
    let patience = without_three().until(10_000, is_going);
    for early in (40..240).step_by(20) {
        let mut world = without_three();
        world.run(patience - early - 30);
        world.reboot(3);
        world.run(30);
        world.reboot(6);
        for _ in 0..500 {
            world.run(1);
            let is_seated = world.view().seat_of(&world.nodes[6].boot.id).is_some();
            assert!(!(is_seated && is_going(&world)), "{early} ms early");
        }
        world.until(5000, |it| !is_going(it));
    }
}

#[test]
fn drops_end_at_the_floor_and_with_the_order() {
    let mut world = dropping(World::serving(9), 5);
    kill(&mut world, 3..9);
    world.run(10_000);
    assert_eq!(world.members(), 5);
    world.await_anchors(1000);
    world.must(Action::SetMinNodes(3));
    world.run(10_000);
    assert_eq!(world.members(), 5);
}

#[test]
fn one_region_of_three_never_goes_on_alone() {
    let mut world = dropping(World::serving(9), 1);
    kill(&mut world, [1, 4, 7]);
    world.run(65_000);
    assert_eq!(world.members(), 7);
    kill(&mut world, [2, 5, 8]);
    world.run(10_000);
    assert!(world.members() == 7 && world.status().anchor_age_ms > Some(9000));
}

#[test]
fn a_drop_that_a_cold_start_interrupts_is_called_off() {
    let mut world = dropping(World::serving(9), 3);
    world.script(0..9, |it| it.anchors = false);
    kill(&mut world, 3..9);
    world.until(2000, |it| {
        it.status().removal.is_some_and(|it| it.leaving.len() == 6)
    });
    world.run(300);
    (0..5).for_each(|slot| world.kill_replica(slot));
    (0..5).for_each(|slot| world.start_replica(slot));
    world.script(0..9, |it| it.anchors = true);
    world.run(15_000);
    assert_eq!((world.members(), world.status().removal), (9, None));
}

#[test]
fn a_dropped_node_returns_on_the_papers_and_the_release_that_it_had() {
    let mut world = dropping(World::serving(9), 3);
    leave_out_the_third(&mut world);
    world.must(Action::DeprecateRelease(RELEASE));
    world.stop_nodes(3..9);
    world.until(4000, |it| it.members() == 3);
    wake(&mut world, 3..9);
    world.reboot(8);
    world.until(20_000, |it| it.members() == 9);
    assert_eq!(world.status().dropped, []);
}

#[test]
fn a_dropped_process_stays_out_once_it_is_replaced_or_removed() {
    let mut world = dropping(World::serving(9), 3);
    world.stop_nodes(3..9);
    world.until(4000, |it| it.members() == 3);
    let paused = world.reboot(3);
    world.until(5000, |it| it.is_member(3));
    world.must(Action::Remove(vec![world.nodes[4].id()]));
    world.nodes[3].boot = paused;
    wake(&mut world, 4..5);
    world.run(2000);
    let denials = [3, 4].map(|it| world.denial(it));
    assert_eq!(denials, [Refusal::Replaced, Refusal::Removed].map(Some));
}

#[test]
fn a_block_from_before_a_joiners_slot_does_not_make_it_a_member() {
    let mut world = World::serving(6);
    let epoch = world.view().epoch;
    world.script(0..6, |it| it.judges_by = epoch);
    let joiner = world.add_node();
    world.run(3000);
    assert!(world.slot(joiner).is_some() && !world.is_member(joiner));
    world.script(0..6, |it| it.judges_by = u64::MAX);
    world.until(1000, |it| it.is_member(joiner));
}

#[test]
fn a_recovery_waits_for_silent_joiners_and_not_for_their_data() {
    let mut world = dropping(World::serving(12), 3);
    world.add_nodes(2);
    world.script(12..14, |it| it.copy_ms = 600_000);
    world.until(2000, |it| it.view().slots.len() == 14);
    world.run(1000);
    world.stop_nodes(12..14);
    let order = world.recovery(|_| {});
    let answer = world.submit(&order, 8);
    let waits = matches!(&answer, Answer::Pending(why) if why.contains("could have gone on"));
    assert!(waits, "{answer:?}");
    wake(&mut world, 12..14);
    let answer = world.submit(&order, 8);
    assert!(matches!(answer, Answer::Done { .. }), "{answer:?}");
}

#[test]
fn the_dead_do_not_fill_their_issuers_cap() {
    for floor in [3, 9] {
        let (world, issuer) = scaled();
        let mut world = dropping(world, floor);
        kill(&mut world, 7..9);
        scale_up(&mut world, &issuer, 3);
        world.run(12_000);
        let joined = (9..12).filter(|&it| world.is_member(it)).count();
        assert_eq!((joined, world.view().slots.len()), (2, 9), "floor {floor}");
    }
}

#[test]
fn an_issuer_removes_only_its_own_nodes_and_only_down_to_the_floor() {
    let (mut world, issuer) = scaled();
    world.must(Action::SetMinNodes(4));
    kill(&mut world, 3..9);
    assert!(remove_as(&mut world, &issuer, 2..4).contains("not this issuer's"));
    assert!(remove_as(&mut world, &issuer, 3..9).contains("fewer than 4"));
    assert!(remove_as(&mut world, &issuer, 3..5).contains("hold all the data"));
    assert_eq!(world.members(), 9);
    assert_eq!(remove_as(&mut world, &issuer, 5..8), "");
    assert_eq!(world.members(), 4);
}

#[test]
fn an_issuer_that_has_ended_removes_nothing() {
    let (mut world, issuer) = scaled();
    world.must(Action::SetMinNodes(9));
    world.must(Action::Revoke(Revocation::Issuer(issuer.statement.key)));
    assert!(remove_as(&mut world, &issuer, 3..4).contains("not one of the cluster's admins"));

    let (mut world, issuer) = scaled();
    let unsigned = Endorsed::unsigned(issuer.statement.clone(), Vec::new());
    assert!(remove_as(&mut world, &unsigned, 3..4).contains("have not made it"));
    leave_out_the_third(&mut world);
    assert!(remove_as(&mut world, &issuer, 3..4).contains("have not made it"));
    assert_eq!(world.members(), 9);
}

#[test]
fn a_recovery_does_not_go_on_from_a_majority_that_its_issuer_has_removed() {
    let (mut world, issuer) = scaled();
    world.run(1000);
    kill(&mut world, 3..9);
    assert_eq!(remove_as(&mut world, &issuer, 3..9), "");
    recovery_waits_for_the_first_three(world);
}

#[test]
fn nor_from_one_whose_view_has_a_removal_under_way() {
    let mut world = World::serving(9);
    world.script(0..9, |it| it.anchors = false);
    world.must(Action::Remove(
        (3..7).map(|it| world.nodes[it].id()).collect(),
    ));
    recovery_waits_for_the_first_three(world);
}

#[test]
fn a_recovery_says_to_start_only_the_nodes_that_do_not_answer() {
    let (mut world, _) = scaled();
    world.run(1000);
    kill(&mut world, 0..9);
    restart_from(&mut world, vec![Vec::new(); 5]);
    (world.nodes[0].view, world.nodes[1].view) = (None, None);
    (1..9).for_each(|node| drop(world.reboot(node)));
    let order = world.recovery(|it| it.accept_empty = true);
    let silent = world.nodes[0].id();
    stays_pending(&mut world, &order, &format!("such as {silent:.8}: start"));
    world.reboot(0);
    stays_pending(
        &mut world,
        &order,
        "have none to show: bring back their disks",
    );
}

fn recovery_waits_for_the_first_three(mut world: World) {
    world.run(1000);
    kill(&mut world, 0..9);
    restart_from(&mut world, vec![Vec::new(); 5]);
    (3..9).for_each(|node| drop(world.reboot(node)));
    let order = world.recovery(|it| it.accept_empty = true);
    stays_pending(&mut world, &order, "3 other nodes could have gone on");
    (0..2).for_each(|node| drop(world.reboot(node)));
    stays_pending(&mut world, &order, "members that have not answered");
    world.reboot(2);
    await_done(&mut world, &order);
}

/// Former admins can repeat the `admin set` that ended their office on old disks, where their node is still a member.
#[test]
fn a_node_that_only_another_history_has_dropped_does_not_return_on_old_papers() {
    let mut world = dropping(World::serving(6), 3);
    world.excuse_the_absent();
    let old = snapshot(&world);
    kill(&mut world, [5]);
    world.must(Action::Remove(vec![world.nodes[5].id()]));
    leave_out_the_third(&mut world);
    world.run(2000);
    let handover = world.keys.successions.pop().unwrap();
    go_back(&mut world, &old, 0..4);
    let mut signed = handover.clone();
    signed.signatures.remove(&world.keys.trust.registry);
    world.must(Action::ReplaceAdmins(signed));
    world.keys.successions.push(handover);
    world.until(70_000, |it| it.members() == 4);

    bring_back(&mut world, 4);
    keep(&mut world, 4);
    world.reboot(5);
    world.await_anchors(5000);
    world.run(5000);
    assert!(matches!(world.denial(5), Some(Refusal::Rejected(_))));
}

/// Its disk fails before or after the dead have ceased to pass for live, and before or after they are marked.
#[test]
fn a_joiner_that_stores_nothing_does_not_keep_the_dead_from_being_dropped() {
    for fails_after in (1700..2400).step_by(100) {
        let mut world = dropping(World::serving(5), 3);
        let joiner = world.add_node();
        world.script([joiner], |it| it.copy_ms = 600_000);
        world.run(3000);
        world.stop_nodes(2..5);
        world.run(fails_after);
        world.script([joiner], |it| it.disk_fails = true);
        world.until(5000, |it| it.members() == 3);
        world.await_anchors(1000);
    }
}

#[test]
fn a_dropped_node_whose_return_is_interrupted_can_return_again() {
    let mut world = dropping(World::serving(9), 3);
    leave_out_the_third(&mut world);
    world.must(Action::DeprecateRelease(RELEASE));
    world.stop_nodes(3..9);
    world.until(4000, |it| it.members() == 3);
    wake(&mut world, 3..4);
    world.until(5000, |it| it.slot(3).is_some());
    world.stop_nodes([3]);
    world.until(10_000, |it| it.slot(3).is_none());
    world.reboot(3);
    world.until(20_000, |it| it.is_member(3));
    assert_eq!(world.status().dropped.len(), 5);
}

#[test]
fn an_idle_header_is_given_only_while_the_log_stands_still() {
    let is_given = |world: &mut World| {
        world.nodes[0].boot.heard.clear();
        world.send(0, ToRegistry::FetchCarried);
        world.run(1000);
        (world.nodes[0].boot.heard.iter()).any(|it| matches!(it, ToNode::Idle(_)))
    };
    let mut world = World::serving(9);
    world.run(3000);
    assert!(!is_given(&mut world));
    kill(&mut world, 3..9);
    world.run(3000);
    assert!(is_given(&mut world));

    world.script(0..3, |it| it.anchors = false);
    (0..5).for_each(|slot| world.kill_replica(slot));
    (0..5).for_each(|slot| world.start_replica(slot));
    world.run(15_000);
    assert!(is_given(&mut world), "the roll call holds them back");
    world.excuse_the_absent();
    world.script(0..3, |it| it.disk_fails = true);
    (0..5).for_each(|slot| world.kill_replica(slot));
    (0..5).for_each(|slot| world.start_replica(slot));
    world.run(15_000);
    assert!(!is_given(&mut world), "nothing else would");
}

#[test]
fn each_time_that_a_node_has_had_a_slot_is_noted_with_its_end_and_its_certifiers() {
    let (world, issuer) = scaled();
    let mut world = dropping(world, 3);
    let [permanent, dropped, revoked] = [0, 7, 8].map(|it| world.nodes[it].id());
    kill(&mut world, [7]);
    world.until(70_000, |it| it.slot(7).is_none());
    wake(&mut world, 7..8);
    world.until(10_000, |it| it.is_member(7));
    world.reboot(7);
    world.must(Action::Revoke(Revocation::Node(revoked)));

    // A host can add any name to a certificate that has enough good signatures.
    let forger = world.add_node();
    let PlatformCertificate::ByAdmins(forged) = &mut world.nodes[forger].credential.certificate
    else {
        unreachable!()
    };
    let signers = Vec::from_iter(forged.signatures.keys().copied());
    forged.sign(&key("stranger", 0), &world.keys.trust.cluster());
    world.until(10_000, |it| it.is_member(forger));

    let Answer::Tenures(tenures) = world.call(Call::Tenures) else {
        panic!("no answer")
    };
    let of = |node| Vec::from_iter(tenures.list.iter().filter(move |it| it.node == node));
    let ends = |node| Vec::from_iter(of(node).iter().map(|it| it.end));
    assert_eq!(ends(permanent), [None]);
    assert_eq!(ends(dropped), [Some(TenureEnd::Dropped), None]);
    assert_eq!(ends(revoked), [Some(TenureEnd::Revoked)]);
    assert!(of(dropped)[0].until_ms > Some(of(dropped)[0].from_ms + 60_000));
    assert_eq!(of(dropped)[1].issuer, Some(issuer.statement.key));
    assert!(tenures.list.iter().all(|it| it.admins == signers));
    assert_eq!(tenures.list.len(), 11);
}
