//! Papers and certificates that outlive the order, or the key, that they came from.

use kedge_core::{
    attest::{AttestError, Release, StandIn},
    custody::{CustodyChange, Duty, GRACE_MS},
    format::Format,
    ids::{AppName, Hash, PublicKey},
    trust::Succession,
};
use kedge_registry::admin::*;

use crate::{
    orders::create,
    trust::{alone, pay, refusal},
    world::World,
};

#[test]
fn a_release_that_was_proposed_with_an_order_runs_only_once_that_has_passed() {
    let (mut world, measurement) = (World::serving(3), Hash([2; 32]));
    let mut paper = world.keys.endorse(Release {
        measurement,
        awaits_order: true,
    });
    let (credential, trust) = (world.nodes[2].credential.clone(), world.keys.trust.clone());
    let launch = |paper| StandIn::launch(credential.clone(), measurement, paper, &trust).err();
    let mut order = world.draft(Action::AllowRelease(measurement));
    order.era += 1;
    let order = world.keys.endorse(order);
    assert!(refusal(&mut world, &order).unwrap().contains("has lapsed"));
    assert!(matches!(
        world.call(Call::Receipt(measurement)),
        Answer::Refused(_)
    ));
    assert_eq!(launch(paper.clone()), Some(AttestError::Unlisted));

    for (allowed, error) in [
        (Hash([3; 32]), Some(AttestError::Unlisted)),
        (measurement, None),
    ] {
        world.must(Action::AllowRelease(allowed));
        let Answer::Receipt(receipt) = world.call(Call::Receipt(allowed)) else {
            panic!("no receipt");
        };
        paper.signatures.insert(trust.registry, receipt);
        assert_eq!(launch(paper.clone()), error);
    }
    world.nodes[2].release = paper;
    world.reboot(2);
    world.until(3000, |it| {
        let process = it.slot(2).unwrap().incarnation.clone();
        process.is_some_and(|it| it.release == measurement)
    });
}

pub const CERTIFIER: PublicKey = PublicKey([7; 32]);

fn grant(world: &mut World, app: &AppName) {
    let duties = [Duty::Certify(app.clone())].into();
    world.must(Action::Custody(CustodyChange::Grant(CERTIFIER, duties)));
}

/// Returns a time by which the grace that this begins is just over.
fn dismiss(world: &mut World) -> u64 {
    world.must(Action::Custody(CustodyChange::Dismiss(CERTIFIER)));
    world.stamp().time_ms + GRACE_MS + 1
}

pub fn has_ended(world: &World, app: &AppName, time_ms: u64) -> bool {
    (world.view().policy.custody).has_ended(&CERTIFIER, app, time_ms)
}

#[test]
fn what_a_dismissed_certifier_issued_ends_and_no_other_duty_prolongs_it() {
    let (mut world, ops) = (World::serving(3), "ops".parse().unwrap());
    world.must(create(&["pay", "ops"]));
    grant(&mut world, &pay());
    let end_ms = dismiss(&mut world);
    assert!(has_ended(&world, &pay(), end_ms) && !has_ended(&world, &pay(), end_ms - 60_000));

    world.run(5000);
    grant(&mut world, &ops);
    assert!(!has_ended(&world, &ops, u64::MAX));
    let later_ms = dismiss(&mut world);
    assert!(has_ended(&world, &pay(), end_ms));
    assert!(has_ended(&world, &ops, later_ms) && !has_ended(&world, &ops, end_ms));
}

#[test]
fn what_a_disowned_certifier_issued_ends_at_once_and_returns_only_with_its_duty() {
    let mut world = World::serving(3);
    world.must(create(&["pay"]));
    for is_dismissed_first in [false, true] {
        grant(&mut world, &pay());
        assert!(!has_ended(&world, &pay(), 1));
        if is_dismissed_first {
            dismiss(&mut world);
        }
        let disown = Action::Custody(CustodyChange::Disown(CERTIFIER));
        assert_eq!(alone(&mut world, 0, disown), None);
        assert!(has_ended(&world, &pay(), 0));
    }
}

#[test]
fn a_former_admins_certificates_end_at_once_unless_the_new_set_keeps_them() {
    for keeps in [false, true] {
        let mut world = World::serving(3);
        let mut keys = Vec::from_iter(world.keys.admins.iter().map(|it| it.public()));
        let former = keys.pop().unwrap();
        let mut admins = world.view().next_admins(keys, 2);
        admins.disowns &= !keeps;
        let signatures = world.keys.endorse(admins.clone()).signatures;
        world.must(Action::ReplaceAdmins(Succession { admins, signatures }));
        let (now_ms, policy) = (world.stamp().time_ms, world.view().policy.clone());
        let has_ended = |time_ms| policy.custody.has_ended(&former, &pay(), time_ms);
        assert_eq!(
            [now_ms, now_ms + GRACE_MS + 1].map(has_ended),
            [!keeps, true]
        );
    }
}

#[test]
fn a_restored_cluster_disowns_a_certifier_that_it_never_knew() {
    use kedge_core::policy::{ClientCa, UriScheme};
    let (mut world, disown) = (
        World::serving(3),
        Action::Custody(CustodyChange::Disown(CERTIFIER)),
    );
    world.must_refuse(disown.clone(), "has no duty");
    world.must(Action::AddClientCa(ClientCa::new(
        b"the old cluster's".into(),
        UriScheme::Native,
    )));
    world.must(disown);
    assert!(has_ended(&world, &pay(), 0));
}

#[test]
fn a_withdrawn_recovery_does_not_begin() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let mut world = World::at_format(3, format).with_members(3);
        let order = world.recovery(|it| it.accept_loss = true);
        assert_eq!(
            alone(&mut world, 0, Action::Withdraw(order.statement.hash())),
            None
        );
        let why = refusal(&mut world, &order);
        assert!(why.is_some_and(|it| it.contains("has withdrawn")));
        world.await_anchors(3000);
        assert_eq!(world.view().era, 0);
    }
}

#[test]
fn nodes_certificates_follow_a_step_of_most_replicas_and_most_members_clocks() {
    const DAY_MS: i64 = 86_400_000;
    for (replicas, members, days, restarts, followed) in [
        (3, true, 3, false, 3),
        (2, true, 3, false, 0),
        (5, false, 3, false, 0),
        (5, false, 3000, true, 0),
        (5, true, 400, false, 400),
    ] {
        let mut world = World::serving(3);
        (world.replicas[..replicas].iter_mut()).for_each(|it| it.shift = (0, days * DAY_MS));
        world.nodes_shift = days * DAY_MS * i64::from(members);
        if restarts {
            crate::time::restart(&mut world);
        }
        world.run(2000);
        let voted_ms = world.unix_ms() + (days * DAY_MS * i64::from(restarts)) as u64;
        let from_ms = world.process(0).unwrap().certificates_from_ms(voted_ms);
        let error_ms = from_ms.abs_diff(world.unix_ms() + (followed * DAY_MS) as u64);
        assert!(error_ms < 10_000, "{replicas} replicas, {days} days");
    }
}

/// To every server this is a true step, after which clients need such a certificate.
#[test]
#[should_panic(expected = "it lasts for a year")]
fn known_issue_most_replicas_and_members_clocks_together_prolong_a_nodes_certificate() {
    let mut world = World::serving(3);
    crate::time::set_clocks(&mut world, 0, 365 * 86_400_000);
    world.run(2000);
    let now_ms = world.unix_ms();
    let from_ms = world.process(0).unwrap().certificates_from_ms(now_ms);
    assert!(from_ms < now_ms + 86_400_000, "it lasts for a year");
}

#[test]
fn the_only_replica_is_not_replaced() {
    let mut world = World::with_replicas(1).with_members(3);
    let platform = kedge_core::ids::NodeId([1; 16]);
    world.must_refuse(Action::ReplaceReplica { slot: 0, platform }, "only replica");
    world.await_anchors(3000);
}

#[test]
fn only_a_first_share_says_that_it_hides_the_readers_own_secrets() {
    let mut world = World::serving(3);
    world.must(create(&["pay", "shop"]));
    for (prefix, hides) in [("db/", true), ("", false)] {
        let share = Action::Share(pay(), "shop".parse().unwrap(), [prefix.into()].into());
        let lost = share.outlook(&world.view()).takes_away;
        assert_eq!(lost.concat().contains("under @pay/"), hides, "{lost:?}");
        world.must(share);
    }
}
