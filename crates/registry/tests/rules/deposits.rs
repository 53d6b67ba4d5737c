//! Who gets an audit key that every server has forgotten.

use kedge_core::{
    audit::AuditKey,
    crypto::{Signed, SigningKey},
    custody::{CustodyChange, Duty},
    deposit::Deposit,
    format::Format,
};
use kedge_registry::admin::*;
use kedge_testkit::keys::key;

use crate::{
    admin_log::replace_root,
    branches::{go_back, snapshot},
    world::World,
};

fn keys(world: &mut World) -> Vec<AuditKey> {
    let trails = world.call(Call::Audit(vec![world.nodes[0].id()])).trails();
    trails.unwrap().remove(0).keys
}

fn deposit(world: &mut World) -> Option<Signed<Deposit>> {
    world.reboot(0);
    world.until(5000, |it| !it.nodes[0].boot.keys.is_empty());
    world.nodes[0].boot.deposit.clone()
}

fn open(world: &mut World, by: &SigningKey, deposit: &Signed<Deposit>) -> Option<AuditKey> {
    let call = Call::OpenDeposit(Box::new(deposit.clone()));
    match world.call_as(world.session(by), call) {
        Answer::AuditKey(key) => key,
        Answer::Refused(_) => None,
        other => panic!("{other:?}"),
    }
}

fn auditor(world: &mut World, number: usize) -> SigningKey {
    let auditor = key("auditor", number);
    let grant = CustodyChange::Grant(auditor.public(), [Duty::Audit].into());
    world.must(Action::Custody(grant));
    auditor
}

fn dismiss(world: &mut World, key: &SigningKey) {
    world.must(Action::Custody(CustodyChange::Dismiss(key.public())));
}

/// Returns the key that the node sealed under after the change, and its deposit.
fn forget(world: &mut World, change: impl FnOnce(&mut World)) -> (AuditKey, Signed<Deposit>) {
    let old = snapshot(world);
    change(world);
    let (used, deposit) = (keys(world).pop().unwrap(), deposit(world).unwrap());
    go_back(world, &old, 0..3);
    world.await_anchors(5000);
    assert!(!keys(world).contains(&used));
    (used, deposit)
}

#[test]
fn a_root_that_every_server_forgets_leaves_its_audit_key_to_the_readers_of_its_time() {
    let mut world = World::serving(3);
    let auditor = auditor(&mut world, 0);
    let (used, deposit) = forget(&mut world, replace_root);
    for reader in [world.keys.admins[1].clone(), auditor.clone()] {
        assert_eq!(open(&mut world, &reader, &deposit), Some(used.clone()));
    }
    dismiss(&mut world, &auditor);
    assert_eq!(open(&mut world, &auditor, &deposit), None);
}

#[test]
fn a_rollback_does_not_give_a_forgotten_key_to_the_reader_whom_it_shut_out() {
    let mut world = World::serving(3);
    let (gone, admin) = (auditor(&mut world, 0), world.keys.admins[0].clone());
    let (used, deposit) = forget(&mut world, |it| dismiss(it, &gone));
    assert_eq!(open(&mut world, &admin, &deposit), Some(used));
    assert_eq!(open(&mut world, &gone, &deposit), None);

    // Not even with a former replica's help.
    let mut widened = deposit.unverified().clone();
    widened.terms.readers.insert(gone.public());
    let (root, cluster) = (world.keys.root.signing_key(), world.keys.trust.cluster());
    assert_eq!(open(&mut world, &gone, &root.sign(&cluster, widened)), None);
}

#[test]
fn a_deposit_that_the_registry_did_not_sign_gives_no_key() {
    let mut world = World::serving(3);
    let (_, deposit) = forget(&mut world, replace_root);
    let forged = key("host", 0).sign(&world.keys.trust.cluster(), deposit.unverified().clone());
    let admin = world.keys.admins[0].clone();
    assert_eq!(open(&mut world, &admin, &forged), None);
}

#[test]
fn a_key_has_one_deposit_and_needs_none_if_every_view_leads_to_it() {
    let mut world = World::serving(3);
    assert_eq!(deposit(&mut world), None);
    replace_root(&mut world);
    assert_eq!(deposit(&mut world).unwrap(), deposit(&mut world).unwrap());

    let mut earlier = World::at_format(3, Format::V6).with_members(3);
    replace_root(&mut earlier);
    assert_eq!(deposit(&mut earlier), None);
}

#[test]
fn a_reader_gets_heads_without_keys_and_only_the_past_keys_that_it_names() {
    let mut world = World::serving(3);
    let (reader, former) = (auditor(&mut world, 0), auditor(&mut world, 1));
    world.must(Action::Custody(CustodyChange::Dismiss(former.public())));
    replace_root(&mut world);
    let head = kedge_core::audit::AuditHead {
        chain: Default::default(),
        batches: 1,
        records: 1,
        hash: Default::default(),
    };
    world.script([0], |it| it.audit = Some(head));
    world.run(2000);
    let (node, newest) = (world.nodes[0].id(), world.view().key_generation);
    let mut wanted = keys(&mut world);
    wanted.retain(|it| it.generation == newest);
    assert!(newest > 0 && wanted.len() > 1);

    let mut ask = |by, call| world.call_as(world.session(by), call).trails();
    let heads = ask(&reader, Call::AuditHeads).unwrap().remove(0);
    assert!(heads.heads == [head] && heads.keys.is_empty());
    let one = Call::AuditOf(node, vec![newest, newest + 1]);
    let trail = ask(&reader, one.clone()).unwrap().remove(0);
    assert!(trail.heads == [head] && trail.keys == wanted);
    let many = Call::AuditOf(node, vec![0; GENERATIONS_IN_A_CALL + 1]);
    assert!(ask(&reader, many).is_none());
    assert!(ask(&former, one).is_none() && ask(&former, Call::AuditHeads).is_none());
}
