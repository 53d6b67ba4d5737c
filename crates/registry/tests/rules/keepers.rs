//! Whose files the log takes for a CA's keys.

use kedge_core::{
    custody::{CustodyChange, Duty},
    format::Format,
    ids::PublicKey,
    login::Publication,
    policy::{Anchors, ClientCa, ClientId, ClientUri, Named},
};
use kedge_registry::admin::{Action, Answer, Call, Revocation};

use crate::{mappings::list, orders::create, world::World};

const KEEPER: &str = "kedge://ops/keeper/read";

fn keys(key: u8) -> Anchors {
    Anchors::from([(ClientId([key; 8]), vec![key])])
}

fn name_keeper(world: &mut World, key: u8, as_of_ms: u64) {
    let named = Named {
        name: "prod".parse().unwrap(),
        anchors: keys(key),
        as_of_ms,
        keeper: Some(KEEPER.into()),
        tokens: None,
        twins: Default::default(),
        presumed_twins: Default::default(),
        is_separate: false,
        bond: None,
    };
    let mappings = list("a-long-pattern/{app}").to_vec();
    world.must(Action::AddClientCa(ClientCa::named(named, mappings)));
}

fn certifier(world: &mut World, number: u8) -> Option<PublicKey> {
    let seed = kedge_testkit::keys::seed("certifier", number.into());
    let key = kedge_core::crypto::SigningKey::from_seed(&seed).public();
    let duty = Duty::Certify("ops".parse().unwrap());
    world.must(Action::Custody(CustodyChange::Grant(key, [duty].into())));
    Some(key)
}

/// Whether the CA then has that key.
fn publish(world: &mut World, by: Option<PublicKey>, key: u8, dates: (u64, u64)) -> bool {
    let policy = world.view().policy.clone();
    let uri = ClientUri::parse(KEEPER).unwrap();
    let mut keeper = policy.callers_with(uri).next().unwrap();
    keeper.chain.forwarded_certifier = by;
    let publication = Publication {
        keeper,
        ca: policy.listings().next().unwrap().0,
        anchors: keys(key),
        as_of_ms: dates.0,
        changed_ms: dates.1,
    };
    world.process(0).unwrap().publish(publication.into());
    world.run(3000);
    (world.view().policy.listings()).any(|it| it.1.anchors == keys(key))
}

#[test]
fn a_keeper_stays_with_its_certifier_also_if_it_was_named_before_the_raise() {
    for format in [Format::V7, Format::NEWEST] {
        let mut world = World::at_format(3, format).with_members(3);
        world.must(create(&["ops"]));
        let [job, other] = [1, 2].map(|it| certifier(&mut world, it));
        name_keeper(&mut world, 0, 0);
        if format < Format::NEWEST {
            assert!(world.view().policy.listings().all(|it| it.1.bond.is_none()));
            world.must(Action::RaiseFormat(Format::NEWEST));
        }
        let later = certifier(&mut world, 3);
        assert!(!publish(&mut world, later, 1, (1, 0)));
        // It has no news, but shows who has certified it.
        assert!(publish(&mut world, job, 0, (2, 0)));
        assert!(!publish(&mut world, other, 2, (3, 0)));
        assert!(publish(&mut world, job, 3, (4, 0)));
        let Answer::Actions(log) = world.call(Call::Actions) else {
            panic!("no log");
        };
        let last = &log.last().unwrap().description;
        assert!(last.starts_with("keeper") && !last.contains("a-long-pattern"));
    }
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
    assert!(publish(&mut world, None, 3, (103, 30)));
}
