//! Whose files the log takes for a CA's keys.

use kedge_core::{
    crypto::SigningKey,
    custody::{CustodyChange, Duty},
    format::Format,
    ids::PublicKey,
    login::Publication,
    policy::{Anchors, ClientCa, ClientId, ClientUri, CopyDates, Named},
};
use kedge_registry::admin::{Action, Answer, Call, Certify, Revocation, issued_in};

use crate::{
    branches::{go_back, snapshot},
    mappings::list,
    orders::create,
    recovery::await_done,
    world::World,
};

const KEEPER: &str = "kedge://ops/keeper/read";

fn keys(key: u8) -> Anchors {
    Anchors::from([(ClientId([key; 8]), vec![key])])
}

fn name_keeper(world: &mut World, key: u8, as_of_ms: u64) {
    name_keepers(world, KEEPER, key, as_of_ms);
}

fn name_keepers(world: &mut World, pattern: &str, key: u8, as_of_ms: u64) {
    world.must(Action::AddClientCa(listing(Some(pattern), key, as_of_ms)));
}

fn listing(keeper: Option<&str>, key: u8, as_of_ms: u64) -> ClientCa {
    let named = Named {
        name: "prod".parse().unwrap(),
        anchors: keys(key),
        as_of_ms,
        keeper: keeper.map(Into::into),
        tokens: None,
        twins: Default::default(),
        presumed_twins: Default::default(),
        is_separate: false,
        bond: None,
    };
    let mappings = list("a-long-pattern/{app}").to_vec();
    ClientCa::named(named, mappings)
}

fn key_of(number: u8) -> SigningKey {
    SigningKey::from_seed(&kedge_testkit::keys::seed("certifier", number.into()))
}

fn certifier(world: &mut World, number: u8) -> Option<PublicKey> {
    let (key, duty) = (
        key_of(number).public(),
        Duty::Certify("ops".parse().unwrap()),
    );
    world.must(Action::Custody(CustodyChange::Grant(key, [duty].into())));
    Some(key)
}

fn certify(world: &mut World, number: u8, instance: &str, may_write: bool) {
    let order = world.draft(Action::Certify(Certify {
        app: "ops".parse().unwrap(),
        instance: instance.into(),
        may_write,
        role: None,
        from_s: world.unix_ms(),
        lifetime_s: 1,
        is_renewable: true,
        certifier: key_of(number).public(),
        key: Vec::new(),
    }));
    let order = world.keys.sign(order, &[key_of(number)]);
    assert!(matches!(world.submit(&order, 5), Answer::MayCertify(..)));
}

/// Whether the CA then has that key. The copy is the present one, and had changed at the second date.
fn publish(world: &mut World, by: Option<PublicKey>, key: u8, dates: (u64, u64)) -> bool {
    publish_as(world, (KEEPER, by), key, [dates.0, dates.0, dates.1])
}

/// The dates are when it was read, when it was current, and when it had changed.
fn publish_as(
    world: &mut World,
    (uri, by): (&str, Option<PublicKey>),
    key: u8,
    [as_of_ms, current_ms, changed_ms]: [u64; 3],
) -> bool {
    let policy = world.view().policy.clone();
    let uri = ClientUri::parse(uri).unwrap();
    let mut keeper = policy.callers_with(uri).next().unwrap();
    keeper.chain.forwarded_certifier = by;
    let publication = Publication {
        keeper,
        ca: policy.listings().next().unwrap().0,
        anchors: keys(key),
        as_of_ms,
        copy: CopyDates {
            current_ms,
            changed_ms,
        },
    };
    world.process(0).unwrap().publish(publication.into());
    world.run(3000);
    (world.view().policy.listings()).any(|it| it.1.anchors == keys(key))
}

/// As a keeper that follows a file, or a cache, which has been as it is since the second date.
fn follow(world: &mut World, key: u8, (read_ms, since_ms): (u64, u64)) -> bool {
    publish_as(world, (KEEPER, None), key, [read_ms, since_ms, since_ms])
}

fn with_ops(format: Format) -> World {
    let mut world = World::at_format(3, format).with_members(3);
    world.must(create(&["ops"]));
    world
}

#[test]
fn a_keeper_stays_with_its_certifier_also_if_it_was_named_before_the_raise() {
    for format in [Format::V7, Format::NEWEST] {
        let mut world = with_ops(format);
        let [job, other] = [1, 2].map(|it| certifier(&mut world, it));
        certify(&mut world, 2, "keeper", false);
        certify(&mut world, 1, "keeper", false);
        certify(&mut world, 2, "keeper", true);
        name_keeper(&mut world, 0, 0);
        if format < Format::NEWEST {
            assert!(world.view().policy.listings().all(|it| it.1.bond.is_none()));
            world.must(Action::RaiseFormat(Format::NEWEST));
        }
        let later = certifier(&mut world, 3);
        // The keeper has not been heard.
        assert!(!publish(&mut world, later, 1, (1, 0)));
        assert!(!publish(&mut world, other, 2, (3, 0)));
        certify(&mut world, 1, "keeper", false);
        assert!(publish(&mut world, job, 3, (4, 0)));
        let Answer::Actions(log) = world.call(Call::Actions) else {
            panic!("no log");
        };
        let last = &log.last().unwrap().description;
        assert!(last.starts_with("keeper") && !last.contains("a-long-pattern"));
    }
}

#[test]
fn a_keeper_that_nobody_has_certified_stays_with_the_first_that_is_heard() {
    let mut world = with_ops(Format::NEWEST);
    let [job, other] = [1, 2].map(|it| certifier(&mut world, it));
    name_keeper(&mut world, 0, 0);
    let later = certifier(&mut world, 3);
    assert!(!publish(&mut world, later, 1, (1, 0)));
    // It has no news, but shows who has certified it.
    assert!(publish(&mut world, job, 0, (2, 0)));
    assert!(!publish(&mut world, other, 2, (3, 0)));
    assert!(publish(&mut world, job, 3, (4, 0)));
}

#[test]
fn where_the_log_does_not_say_only_certificates_from_before_the_raise_count() {
    let mut world = with_ops(Format::V7);
    let [job, rival] = [1, 2].map(|it| certifier(&mut world, it));
    name_keeper(&mut world, 0, 0);
    world.must(Action::RaiseFormat(Format::NEWEST));
    certify(&mut world, 2, "keeper", false);
    certify(&mut world, 1, "another", false);
    assert!(!publish(&mut world, rival, 1, (1, 0)));
    name_keeper(&mut world, 0, 0);
    assert!(!publish(&mut world, rival, 1, (2, 0)));
    assert!(publish(&mut world, job, 2, (3, 0)));
}

#[test]
fn each_keeper_under_one_pattern_keeps_its_certifier_through_the_raise() {
    let mut world = with_ops(Format::V7);
    let [east, west] = [1, 2].map(|it| certifier(&mut world, it));
    let issue = |world: &mut World| {
        certify(world, 1, "east", false);
        certify(world, 2, "west", false);
    };
    issue(&mut world);
    name_keepers(&mut world, "kedge://ops/*/read", 0, 0);
    world.must(Action::RaiseFormat(Format::NEWEST));
    issue(&mut world);
    assert!(publish_as(
        &mut world,
        ("kedge://ops/east/read", east),
        1,
        [1, 1, 0]
    ));
    assert!(publish_as(
        &mut world,
        ("kedge://ops/west/read", west),
        2,
        [2, 2, 0]
    ));
}

#[test]
fn a_keeper_whose_ca_was_revoked_at_the_raise_is_bound_once_it_is_heard() {
    let mut world = World::at_format(3, Format::V7).with_members(3);
    world.must(create(&["ops"]));
    name_keeper(&mut world, 0, 0);
    let ca = Revocation::ClientCa(world.view().policy.listings().next().unwrap().0);
    world.must(Action::Revoke(ca.clone()));
    world.must(Action::RaiseFormat(Format::NEWEST));
    world.must(Action::Restore(ca));
    assert!(publish(&mut world, None, 0, (1, 0)));
    let later = certifier(&mut world, 1);
    assert!(!publish(&mut world, later, 1, (2, 0)));
}

#[test]
fn a_keepers_older_set_replaces_the_admins_keys_but_no_keepers_newer_set() {
    let mut world = World::serving(3);
    world.must(create(&["ops"]));
    name_keeper(&mut world, 0, 0);
    assert!(publish(&mut world, None, 2, (100, 20)));
    assert!(!publish(&mut world, None, 1, (101, 10)));
    name_keeper(&mut world, 2, 102);
    assert!(!publish(&mut world, None, 1, (103, 10)));
    name_keeper(&mut world, 1, 104);
    assert!(publish(&mut world, None, 2, (105, 20)));
}

#[test]
fn no_older_set_replaces_the_admins_keys_once_a_keeper_has_confirmed_them() {
    let mut world = World::serving(3);
    world.must(create(&["ops"]));
    name_keeper(&mut world, 2, 0);
    assert!(publish(&mut world, None, 2, (100, 20)));
    assert!(!publish(&mut world, None, 1, (101, 10)));
    // A later copy of the same keys is no change, and costs no record.
    let epoch = world.view().epoch;
    assert!(publish(&mut world, None, 2, (102, 40)));
    assert_eq!(world.view().epoch, epoch);
    assert!(!publish(&mut world, None, 3, (103, 30)));
    assert!(publish(&mut world, None, 3, (104, 40)));
}

#[test]
fn a_held_publication_does_not_undo_a_later_one_that_changed_nothing() {
    let mut world = with_ops(Format::NEWEST);
    name_keeper(&mut world, 0, 0);
    let epoch = world.view().epoch;
    assert!(publish(&mut world, None, 0, (20, 0)) && follow(&mut world, 0, (30, 5)));
    assert!(!publish(&mut world, None, 1, (25, 0)));
    assert_eq!(world.view().epoch, epoch);
    assert!(publish(&mut world, None, 1, (31, 0)));
}

#[test]
fn what_the_admins_withdraw_comes_back_only_by_a_copy_that_was_current_afterwards() {
    let mut world = with_ops(Format::NEWEST);
    name_keeper(&mut world, 0, 50);
    assert!(follow(&mut world, 1, (60, 10)));
    name_keeper(&mut world, 2, 100);
    assert!(!follow(&mut world, 1, (110, 10)));
    // A source whose clock is slow, and that has just been asked.
    assert!(publish(&mut world, None, 3, (120, 11)));
}

#[test]
fn a_keepers_unchanged_copy_mends_an_order_with_keys_that_were_listed_before() {
    let mut world = with_ops(Format::NEWEST);
    name_keeper(&mut world, 0, 0);
    assert!((1..=40).all(|it| follow(&mut world, it, (it.into(), it.into()))));
    for (old, at_ms) in [(0, 100), (39, 200)] {
        name_keeper(&mut world, old, at_ms);
        assert!(!follow(&mut world, 38, (at_ms + 1, 38)));
        assert!(follow(&mut world, 40, (at_ms + 2, 40)));
    }
}

#[test]
fn a_file_by_hand_stays_until_the_source_changes_whatever_that_ones_clock() {
    let mut world = with_ops(Format::NEWEST);
    name_keeper(&mut world, 0, 0);
    assert!(publish(&mut world, None, 0, (100, 10)));
    assert!(publish(&mut world, None, 1, (110, 0)));
    assert!(!publish(&mut world, None, 0, (120, 10)));
    assert!(publish(&mut world, None, 2, (130, 20)));
}

#[test]
fn a_keeper_that_the_log_lacks_is_bound_to_those_of_the_raise() {
    let mut world = with_ops(Format::V7);
    name_keeper(&mut world, 0, 0);
    world.must(Action::RaiseFormat(Format::NEWEST));
    let later = certifier(&mut world, 1);
    assert!(!publish(&mut world, later, 1, (1, 0)));
}

#[test]
fn a_certifier_that_a_recovery_has_forgotten_is_no_keeper_and_can_be_removed() {
    let mut world = World::serving(3);
    world.must(create(&["ops"]));
    name_keeper(&mut world, 0, 0);
    let (old, key) = (snapshot(&world), key_of(1).public());
    world.must_refuse(Action::Custody(CustodyChange::Disown(key)), "no duty");
    go_back(&mut world, &old, 0..3);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    assert!(!publish(&mut world, Some(key), 1, (1, 0)));
    world.must(Action::Custody(CustodyChange::Disown(key)));
    assert!(world.view().policy.custody.has_ended_all(&key));
}

#[test]
fn whoever_certifies_a_keeper_while_its_ca_is_revoked_does_not_become_it() {
    for format in [Format::V7, Format::NEWEST] {
        let mut world = with_ops(format);
        let rival = certifier(&mut world, 1);
        name_keeper(&mut world, 0, 0);
        let ca = Revocation::ClientCa(world.view().policy.listings().next().unwrap().0);
        world.must(Action::Revoke(ca.clone()));
        world.must(Action::RaiseFormat(Format::NEWEST));
        certify(&mut world, 1, "keeper", false);
        world.must(Action::Restore(ca));
        assert!(!publish(&mut world, rival, 1, (1, 0)));
        assert!(publish(&mut world, None, 2, (2, 0)));
    }
}

#[test]
fn a_new_bond_takes_no_copy_from_before_the_keys_were_listed() {
    for way in ["named with them", "named later", "raised"] {
        let mut world = with_ops(if way == "raised" {
            Format::V7
        } else {
            Format::NEWEST
        });
        world.must(Action::AddClientCa(listing(None, 1, 10)));
        if way == "named later" {
            world.must(Action::AddClientCa(listing(None, 2, 100)));
        }
        name_keeper(&mut world, 2, 100);
        world.must(Action::RaiseFormat(Format::NEWEST));
        assert!(!follow(&mut world, 1, (110, 50)), "{way}");
        assert!(follow(&mut world, 3, (120, 105)), "{way}");
    }
}

#[test]
fn under_a_pattern_an_earlier_certifier_of_the_same_name_does_not_count() {
    for format in [Format::V7, Format::NEWEST] {
        let mut world = with_ops(format);
        let [rival, job] = [1, 2].map(|it| certifier(&mut world, it));
        certify(&mut world, 1, "keeper", false);
        certify(&mut world, 2, "keeper", false);
        name_keepers(&mut world, "kedge://ops/keeper/*", 0, 0);
        world.must(Action::RaiseFormat(Format::NEWEST));
        assert!(!publish(&mut world, rival, 1, (1, 0)) && publish(&mut world, job, 2, (2, 0)));
    }
}

#[test]
fn a_keeper_that_is_certified_while_its_order_waits_stays_with_that_certifier() {
    let mut world = with_ops(Format::NEWEST);
    let [job, rival] = [1, 2].map(|it| certifier(&mut world, it));
    let (ca, nobody) = (listing(Some(KEEPER), 0, 0), issued_in([].iter()));
    let Ok(bond) = world
        .view()
        .policy
        .next_bond(&ca, || Ok::<_, std::convert::Infallible>(nobody));
    certify(&mut world, 1, "keeper", false);
    world.must(Action::AddClientCa(ca.with_bond(bond.unwrap())));
    certify(&mut world, 2, "keeper", false);
    assert!(!publish(&mut world, rival, 1, (1, 0)) && publish(&mut world, job, 2, (2, 0)));
}

#[test]
fn the_view_alone_knows_that_a_keeper_has_confirmed_an_order() {
    let mut world = with_ops(Format::NEWEST);
    name_keeper(&mut world, 0, 0);
    assert!(follow(&mut world, 1, (20, 10)));
    name_keeper(&mut world, 0, 30);
    assert!(publish(&mut world, None, 0, (40, 0)));
    let (view, copy) = (
        world.view(),
        CopyDates {
            current_ms: 10,
            changed_ms: 10,
        },
    );
    assert!(
        !view
            .policy
            .listings()
            .any(|it| it.1.is_older_than(50, copy, None))
    );
}

#[test]
fn a_file_by_hand_outlasts_an_older_source_that_was_never_heard() {
    let mut world = with_ops(Format::NEWEST);
    name_keeper(&mut world, 0, 0);
    assert!(publish(&mut world, None, 1, (100, 0)));
    assert!(!publish(&mut world, None, 0, (110, 50)));
}
