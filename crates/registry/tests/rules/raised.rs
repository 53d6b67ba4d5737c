//! State that an earlier format has left behind, in a cluster that was raised since.

use kedge_core::{
    attest::Enclave,
    custody::{CustodyChange, Duty, GRACE_MS},
    format::Format,
    policy::PolicyChange,
    session::ToRegistry,
    trust::{AdminSet, Succession},
    view::Change,
};
use kedge_registry::{Beginning, admin::Action, first_log_from};
use kedge_testkit::keys::RELEASE;

use crate::{papers::CERTIFIER, trust::leave_out_the_third, world::World};

/// Starts the registry again, from a first log that has these changes.
fn begin_with(world: &mut World, changes: impl IntoIterator<Item = PolicyChange>) {
    let mut beginning = Beginning::of(&world.keys.trust);
    (changes.into_iter()).for_each(|it| beginning.view.apply(Change::Policy(it)));
    let slots = 0..world.replicas.len();
    for slot in slots.clone() {
        world.kill_replica(slot);
        let (keys, replica) = (&world.keys, &mut world.replicas[slot]);
        let key = keys
            .enclave(&replica.credential, &keys.release(RELEASE))
            .sealing_key();
        replica.disk = first_log_from(&beginning, &keys.trust, &keys.root, &key, &mut rand::rng());
    }
    slots.for_each(|slot| world.start_replica(slot));
    world.run(5000);
}

fn admits(world: &mut World, node: usize) -> bool {
    let (node, keys) = (&world.nodes[node], &world.keys);
    let enclave = keys.enclave(&node.credential, &node.release);
    let attestation = keys.attest(&enclave, Default::default(), Default::default());
    let ToRegistry::Register(registration) = node.registration(attestation) else {
        unreachable!()
    };
    world
        .process(0)
        .unwrap()
        .check_papers(&registration)
        .is_ok()
}

#[test]
fn a_raise_whose_last_signer_leaves_out_the_admins_lets_no_new_node_in() {
    let mut world = World::at_format(3, Format::OLDEST);
    let keys = world.keys.trust.admins.keys[..2].to_vec();
    // As sets were numbered before format 4.
    let admins = AdminSet {
        founding: 0,
        disowns: false,
        awaits_order: false,
        generation: 1,
        keys,
        threshold: 2,
    };
    let signatures = world.keys.endorse(admins.clone()).signatures;
    let succession = Succession { admins, signatures };
    begin_with(&mut world, [PolicyChange::Admins(succession.clone())]);
    world.keys.admins.truncate(2);
    world.keys.successions.push(succession);
    let new = world.add_node();
    assert!(!admits(&mut world, new));
    // The world seats it without that check, which is the server's.
    world.until(5000, |it| it.slot(new).is_some());
    world.run(500);
    let later = world.add_node();
    assert!(admits(&mut world, new) && !admits(&mut world, later));
    world.stop_nodes([later]);
    leave_out_the_third(&mut world);
    world.run(500);
    assert!(admits(&mut world, later));
}

#[test]
fn the_next_order_sets_an_end_for_what_earlier_certifiers_issued() {
    let mut world = World::at_format(3, Format::OLDEST);
    let (certifier, duty) = (CERTIFIER, Duty::Certify("pay".parse().unwrap()));
    let changes = [
        CustodyChange::Grant(certifier, [duty].into()),
        CustodyChange::Dismiss(certifier),
    ];
    begin_with(&mut world, changes.map(PolicyChange::Custody));
    let has_ended = |world: &World| {
        crate::papers::has_ended(
            world,
            &"pay".parse().unwrap(),
            world.stamp().time_ms + GRACE_MS + 1,
        )
    };
    assert!(!has_ended(&world));
    world.must(Action::RaiseFormat(Format::NEWEST));
    assert!(has_ended(&world));
}
