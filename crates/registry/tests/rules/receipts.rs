//! What new admins can do without a receipt, and what a replica's host can do to one.

use kedge_core::{crypto::SigningKey, ids::NodeId, wire};
use kedge_registry::admin::*;
use kedge_testkit::keys::key;

use crate::{
    branches::{go_back, snapshot},
    orders::replace_admins,
    trust::succession,
    world::World,
};

#[test]
fn a_replica_passes_on_no_receipt_that_its_host_has_altered() {
    let mut world = World::serving(3);
    let old = snapshot(&world);
    replace_admins(&mut world);
    let (line, own) = (world.keys.successions.clone(), world.receipts.clone());
    let mut bytes = wire::encode(&own);
    *bytes.last_mut().unwrap() ^= 1;
    world.remembered = (line, wire::decode(&bytes).unwrap());
    go_back(&mut world, &old, 0..3);
    assert!(!world.ask_status().forgotten_successions.is_empty());
    assert_eq!(world.receipts, own);
}

/// A limit. She sends just what one does whose `admin set` was never carried out.
#[test]
#[should_panic(expected = "has not been carried out here")]
fn known_issue_a_forgotten_admin_without_a_receipt_cannot_revoke() {
    let mut world = World::serving(3);
    let old = snapshot(&world);
    replace_admins(&mut world);
    world.receipts = Receipts::default();
    go_back(&mut world, &old, 0..3);
    world.must(Action::Revoke(Revocation::Node(NodeId([1; 16]))));
}

#[test]
#[should_panic(expected = "they have taken office")]
fn known_issue_admins_whose_set_was_only_signed_take_office_by_a_recovery() {
    let mut world = World::serving(3);
    let heirs = vec![key("heir", 0), key("heir", 1)];
    let next = succession(&world, heirs.iter().map(SigningKey::public).collect());
    (world.keys.admins, world.keys.successions) = (heirs, vec![next.clone()]);
    let order = world.recovery(|_| {});
    world.submit(&order, 40);
    assert!(
        world.view().policy.admins != next.admins,
        "they have taken office"
    );
}
