//! One admin cuts off, the threshold restores, and only the threshold destroys.

use kedge_core::{
    format::Format,
    ids::{AppName, Hash},
    policy::{Caller, ClientId, Expiry, Fate, Moment},
    session::{Confirm, ToNode, ToRegistry},
    status::Refusal,
};
use kedge_registry::admin::*;

use crate::{orders::create, world::World};
use kedge_testkit::keys::RELEASE;

pub fn pay() -> AppName {
    "pay".parse().unwrap()
}

pub fn with_app(nodes: usize) -> World {
    let mut world = World::serving(nodes);
    world.must(create(&["pay"]));
    world
}

pub fn instance(name: &str) -> Revocation {
    Revocation::Instance(pay(), name.into())
}

fn node(world: &World, number: usize) -> Revocation {
    Revocation::Node(world.nodes[number].id())
}

pub fn admits(world: &World, instance: &str) -> bool {
    let caller = Caller {
        secret: None,
        chain: Default::default(),
        app: pay(),
        instance: instance.into(),
        may_write: true,
        role: None,
        ca: Hash::of_bytes(&world.keys.trust.client_ca),
        expires_ms: u64::MAX,
    };
    world.view().policy.authorize(&caller, 0).is_ok()
}

fn alone(world: &mut World, action: Action) -> bool {
    let order = world.draft(action);
    let order = world.keys.sign(order, &world.keys.admins[..1]);
    matches!(world.submit(&order, 5), Answer::Done { .. })
}

fn destroy(step: Destruction) -> Action {
    Action::Destroy(pay(), step)
}

/// Returns the order that a confirmation must name.
fn announce(world: &mut World) -> Hash {
    let (wait_ms, clock_ms) = (10_000, world.unix_ms());
    world.must(destroy(Destruction::Announce { wait_ms, clock_ms }));
    match world.view().policy.apps[&pay()].fate {
        Fate::Doomed { order, .. } => order,
        other => panic!("{other:?}"),
    }
}

#[test]
fn one_admin_cuts_a_client_off_and_only_the_threshold_restores_it() {
    let mut world = with_app(3);
    let ca = Revocation::ClientCa(Hash::of_bytes(&world.keys.trust.client_ca));
    for revocation in [instance("a"), Revocation::App(pay()), ca] {
        world.must_refuse(Action::Restore(revocation.clone()), "is not revoked");
        assert!(alone(&mut world, Action::Revoke(revocation.clone())));
        assert!(!alone(&mut world, Action::Restore(revocation.clone())));
        assert!(!admits(&world, "a"));
        world.must(Action::Restore(revocation));
        world.until(500, |it| admits(it, "a"));
    }
}

#[test]
fn revoked_members_that_alone_hold_the_head_keep_their_slots_and_can_come_back() {
    let mut world = World::serving(5);
    world.stop_nodes([3, 4]);
    world.await_anchors(8000);
    for number in 0..3 {
        let revocation = Action::Revoke(node(&world, number));
        assert!(alone(&mut world, revocation));
    }
    world.run(3000);
    assert!((0..3).all(|it| world.denial(it) == Some(Refusal::Revoked) && world.is_member(it)));
    for number in 0..3 {
        world.must(Action::Restore(node(&world, number)));
        world.reboot(number);
    }
    world.await_anchors(10_000);
    assert!((0..5).all(|it| world.slot(it).is_some_and(|slot| !slot.leaving)));
}

#[test]
fn revoking_shrinks_the_cluster_only_to_min_nodes_and_a_new_member_frees_a_slot() {
    let mut world = World::serving(5);
    for number in 0..3 {
        world.must(Action::Revoke(node(&world, number)));
        world.await_anchors(8000);
    }
    world.run(1000);
    assert_eq!((world.members(), world.is_member(2)), (3, true));
    let new = world.add_node();
    world.until(8000, |it| it.is_member(new) && it.slot(2).is_none());
}

#[test]
fn the_running_release_can_be_restored_even_after_every_replica_has_restarted() {
    let mut world = World::serving(3);
    assert!(alone(
        &mut world,
        Action::Revoke(Revocation::Release(RELEASE))
    ));
    world.run(500);
    (0..5).for_each(|slot| world.start_replica(slot));
    world.run(5000);
    world.must(Action::Restore(Revocation::Release(RELEASE)));
    (0..3).for_each(|it| drop(world.reboot(it)));
    world.await_anchors(10_000);
}

#[test]
fn a_destruction_needs_the_threshold_twice_and_both_clocks() {
    let mut world = with_app(3);
    let (wait_ms, clock_ms) = (10_000, world.unix_ms());
    let announcement = destroy(Destruction::Announce { wait_ms, clock_ms });
    world.must_refuse(announcement.clone(), "revoke it first");
    world.must(Action::Revoke(Revocation::App(pay())));
    assert!(!alone(&mut world, announcement));

    let order = announce(&mut world);
    let confirm = |clock_ms| destroy(Destruction::Confirm { order, clock_ms });
    world.must_refuse(confirm(u64::MAX), "the wait is not over");
    world.run(15_000);
    world.must_refuse(confirm(clock_ms), "the wait is not over");
    assert!(!alone(&mut world, confirm(u64::MAX)));
    assert_ne!(world.view().policy.apps[&pay()].fate, Fate::Destroyed);
    world.must(confirm(world.unix_ms()));
    world.must_refuse(Action::Restore(Revocation::App(pay())), "was destroyed");
}

#[test]
fn one_admin_calls_a_destruction_off_and_its_confirmation_dies_with_it() {
    let mut world = with_app(3);
    world.must(Action::Revoke(Revocation::App(pay())));
    let (order, clock_ms) = (announce(&mut world), u64::MAX);
    assert!(alone(&mut world, destroy(Destruction::CallOff)));
    announce(&mut world);
    world.run(15_000);
    let stale = destroy(Destruction::Confirm { order, clock_ms });
    world.must_refuse(stale, "no such destruction");
    world.must(Action::Restore(Revocation::App(pay())));
    world.until(500, |it| admits(it, "a"));
    assert_eq!(world.view().policy.apps[&pay()].fate, Fate::Kept);
}

#[test]
fn revoking_clients_begins_no_term() {
    let mut world = with_app(3);
    let term = world.stamp().term;
    let names = (0..100_000).map(|it| format!("i-{it}")).collect();
    let list = Revocation::Instances(pay(), Instances::new(&pay(), names), Expiry::NEVER);
    world.must(Action::Revoke(instance("a")));
    world.must(Action::Revoke(list));
    world.run(6000);
    assert_eq!(world.stamp().term, term);
    let admitted = ["a", "i-99999", "i-100000"].map(|name| admits(&world, name));
    assert_eq!(admitted, [false, false, true]);
}

#[test]
fn a_large_view_is_sent_once_however_many_rounds_ask_for_it_and_again_if_it_was_lost() {
    let mut world = with_app(3);
    let names = (0..10_000).map(|it| format!("i-{it}")).collect();
    let list = Revocation::Instances(pay(), Instances::new(&pay(), names), Expiry::NEVER);
    world.must(Action::Revoke(list));
    for _ in 0..2 {
        world.run(2000);
        world.nodes[0].boot.heard.clear();
        for id in 0..5 {
            let (epoch, nonces, report) = (0, None, None);
            world.send(
                0,
                ToRegistry::Confirm(Confirm {
                    id,
                    epoch,
                    nonces,
                    report,
                    takes_stand: false,
                }),
            );
        }
        world.run(300);
        let has_view = |it: &&ToNode| matches!(it, ToNode::Confirmed(it) if it.view.is_some());
        assert_eq!(world.nodes[0].boot.heard.iter().filter(has_view).count(), 1);
    }
}

#[test]
fn a_revocation_is_not_done_while_the_sequencer_judges_by_an_older_view() {
    for insists in [false, true] {
        let mut world = with_app(3);
        let (term, epoch) = (world.stamp().term, world.stamp().epoch);
        world.script(0..3, |it| it.judges_by = epoch);
        let order = world.draft(Action::Revoke(instance("a")));
        let order = world.keys.endorse(order);
        let answer = world.submit(&order, 2);
        assert!(
            matches!(answer, Answer::Pending(why) if why.obstacle() == Some(Obstacle::NotTakenUp))
        );
        assert_eq!(world.stamp().term, term);
        let answer = match insists {
            true => world.call(Call::Insist(Box::new(order))),
            false => world.submit(&order, 4),
        };
        assert!(matches!(answer, Answer::Done { .. }), "{answer:?}");
        assert_eq!(world.stamp().term, term + 1);
    }
}

#[test]
fn a_recovery_undoes_no_restoration_and_takes_one_that_it_waits_for() {
    [Format::OLDEST, Format::NEWEST]
        .into_iter()
        .for_each(restores_in_a_recovery);
}

fn restores_in_a_recovery(format: Format) {
    let mut world = World::at_format(5, format).with_members(5);
    world.must(create(&["pay"]));
    world.must(Action::Revoke(instance("restored")));
    world.must(Action::Revoke(instance("revoked-again")));
    world.must(Action::Revoke(instance("restored-meanwhile")));
    world.must(Action::Revoke(Revocation::App(pay())));
    world.run(1000);
    world.stop_nodes([4]);
    world.must(Action::Restore(Revocation::App(pay())));
    world.must(Action::Restore(instance("restored")));
    world.must(Action::Restore(instance("revoked-again")));
    world.run(1000);

    world.stop_nodes(0..5);
    for slot in 0..5 {
        world.replicas[slot].disk.clear();
        world.start_replica(slot);
    }
    world.run(3000);
    let recovery = world.recovery(|it| it.accept_empty = true);
    world.submit(&recovery, 3);
    world.must(Action::Revoke(instance("revoked-again")));
    world.must(Action::Restore(instance("restored-meanwhile")));
    (0..5).for_each(|it| drop(world.reboot(it)));
    assert!(matches!(world.submit(&recovery, 20), Answer::Done { .. }));
    let names = ["restored", "revoked-again", "restored-meanwhile"];
    assert_eq!(names.map(|name| admits(&world, name)), [true, false, true]);
}

#[test]
fn a_serial_number_is_restored_whichever_app_its_revocation_named() {
    let (mut world, name) = (World::serving(3), ClientId::serial_name(&[7]));
    let serial = |app: &str| Revocation::Instance(app.parse().unwrap(), name.clone());
    world.must(crate::orders::create(&["old", "pay"]));
    world.must(Action::Revoke(serial("old")));
    world.must(Action::Restore(serial("pay")));
    world.run(500);
    let policy = world.view().policy.clone();
    assert!((policy.revoked_clients.values()).all(|it| !it.contains(ClientId::of(&name))));
}

#[test]
fn a_restoration_by_time_or_by_a_long_list_ends_a_serial_numbers_revocation_in_every_app() {
    let serial = ClientId::serial_name(&[7]);
    let mut names = Vec::from_iter((0..10_000).map(|it| format!("client-{it}")));
    names.push(serial.clone());
    let list = Instances::new(&pay(), names);
    assert!(matches!(list, Instances::Hashed(_)));
    for restoration in [
        Revocation::Between(pay(), Moment::of(0)..=Moment::of(1 << 41)),
        Revocation::Instances(pay(), list, Expiry::NEVER),
    ] {
        let mut world = World::serving(3);
        world.must(create(&["old", "pay"]));
        for name in [&serial, "client-0"] {
            let client = Revocation::Instance("old".parse().unwrap(), name.into());
            world.must(Action::Revoke(client));
        }
        let restore = Action::Restore(restoration);
        let Answer::Foreseen(plan) = world.call(Call::Foresee(restore.clone().into())) else {
            panic!("no outlook");
        };
        world.must(restore);
        world.run(500);
        let policy = world.view().policy.clone();
        let left = Vec::from_iter(policy.revoked_clients.values().flat_map(|it| it.ids()));
        assert_eq!(left, [ClientId::of("client-0")]);
        assert!(plan.takes_away[1].contains("serial numbers under app old"));
    }
}

/// Replicas of release 0.6.0 apply the same log.
#[test]
fn at_format_6_only_its_name_restores_a_serial_number_in_another_app() {
    let (mut world, name) = (
        World::at_format(3, Format::V6).with_members(3),
        ClientId::serial_name(&[7]),
    );
    let serial = |app: &str| Revocation::Instance(app.parse().unwrap(), name.clone());
    world.must(create(&["old", "pay"]));
    world.must(Action::Revoke(serial("old")));
    let by_time = Revocation::Between(pay(), Moment::of(0)..=Moment::of(1 << 41));
    let left = [by_time, serial("pay")].map(|it| {
        world.must(Action::Restore(it));
        world.run(500);
        (world.view().policy.revoked_clients.values())
            .flat_map(|it| it.ids())
            .count()
    });
    assert_eq!(left, [1, 0]);
}
