//! Every order stays, though the registry's state holds only the newest.

use kedge_core::{crypto::Cipher, policy::Expiry, trust::Succession, wire};
use kedge_registry::admin::*;

use crate::{orders::create, world::World};

/// Each order's record is 40 KB, so five fill a volume.
fn fill_log(world: &mut World, orders: usize) {
    for order in 0..orders {
        let names = (0..40).map(|it| format!("{order}-{it:01000}")).collect();
        let list = Instances::Named(names);
        let revocation = Revocation::Instances("pay".parse().unwrap(), list, Expiry::NEVER);
        world.must(Action::Revoke(revocation));
    }
    world.run(1000);
}

fn through(world: &mut World, last: u64) -> Result<Vec<ActionRecord>, String> {
    match world.call(Call::ActionsThrough(last)) {
        Answer::Actions(records) => Ok(records),
        other => Err(format!("{other:?}")),
    }
}

fn whole_log(world: &mut World) -> Vec<ActionRecord> {
    let mut log = through(world, u64::MAX).unwrap();
    while log[0].number > 1 {
        log.splice(..0, through(world, log[0].number - 1).unwrap());
    }
    assert!(log.windows(2).all(|it| it[1].previous == it[0].hash()));
    log
}

fn with_app() -> World {
    let mut world = World::with_replicas(3);
    world.must(create(&["pay"]));
    world
}

#[test]
fn old_records_leave_the_state_and_a_replica_gets_back_those_that_it_loses() {
    let mut world = with_app();
    fill_log(&mut world, 40);
    assert!(through(&mut world, u64::MAX).unwrap().len() < 25);
    let log = whole_log(&mut world);
    assert_eq!((log.len(), &*log[0].description), (41, "create app pay"));

    world.replicas[2].shelf.as_mut().unwrap().clear();
    world.replicas[2].disk.clear();
    world.start_replica(2);
    world.run(8000);
    assert_eq!(world.replicas[2].shelf, world.replicas[0].shelf);
    assert_eq!(whole_log(&mut world), log);
}

#[test]
fn records_stay_in_the_state_until_a_majority_has_them_on_disk() {
    let mut world = with_app();
    (0..2).for_each(|slot| world.replicas[slot].shelf = None);
    fill_log(&mut world, 30);
    assert_eq!(through(&mut world, u64::MAX).unwrap().len(), 31);
    world.replicas[0].shelf = Some(Default::default());
    world.run(3000);
    assert!(through(&mut world, u64::MAX).unwrap().len() < 25);
}

#[test]
fn an_admin_who_has_the_key_cannot_rewrite_a_volume() {
    let mut world = with_app();
    fill_log(&mut world, 30);
    let log = whole_log(&mut world);
    let key = world.keys.root.admin_log_key();
    for (name, file) in world.replicas[2].shelf.iter_mut().flatten() {
        let cipher = Cipher::new(&key.subkey("volume", &name.0));
        let plain = cipher.open(0, &[], file.clone()).unwrap();
        let mut records: Vec<ActionRecord> = wire::decode(&plain).unwrap();
        records[0].signers.clear();
        *file = wire::encode(&records);
        cipher.seal(0, &[], file, 0);
    }
    assert!(through(&mut world, 1).is_err_and(|why| why.contains("admin-log/")));
    world.run(1000);
    assert_eq!(through(&mut world, 1).unwrap(), log[..1]);
}

#[test]
fn a_change_of_admins_names_all_who_signed_it() {
    let mut world = with_app();
    let old = world.keys.admins.clone();
    let admins = world.view().next_admins(vec![old[0].public()], 1);
    let signatures = world.keys.sign(admins.clone(), &old).signatures;
    let order = world.draft(Action::ReplaceAdmins(Succession { admins, signatures }));
    world.submit(&world.keys.sign(order, &old[..1]), 3);
    let record = whole_log(&mut world).pop().unwrap();
    assert!(old.iter().all(|it| record.signers.contains(&it.public())));
}

#[test]
fn no_number_of_revocations_makes_a_proposal_lapse_or_lets_an_order_count_twice() {
    let mut world = World::with_replicas(1);
    world.must(create(&["pay"]));
    let done = world.draft(Action::SetMinNodes(9));
    let done = world.keys.endorse(done);
    world.submit(&done, 3);
    let waiting = world.draft(Action::SetMinNodes(8));
    let waiting = world.keys.endorse(waiting);
    fill_log(&mut world, 30);
    for number in 0..1024 {
        let revocation = Revocation::Instance("pay".parse().unwrap(), number.to_string());
        world.must(Action::Revoke(revocation));
    }
    for order in [waiting, done] {
        assert!(matches!(world.submit(&order, 3), Answer::Done { .. }));
    }
    assert_eq!(world.view().policy.min_nodes, 8);
}

#[test]
fn a_new_replica_says_that_it_lacks_old_files_until_it_has_them_or_nobody_has() {
    let mut world = with_app();
    fill_log(&mut world, 100);
    let is_fetching = |it: &World| it.replicas[2].process.as_ref().unwrap().1.is_fetching_log();
    for is_lost in [false, true] {
        let first = if is_lost { 0 } else { 2 };
        (first..3).for_each(|slot| world.replicas[slot].shelf.as_mut().unwrap().clear());
        world.start_replica(2);
        world.until(5000, is_fetching);
        world.until(60_000, |it| !is_fetching(it));
        let files = world.replicas[2].shelf.as_ref().unwrap().len();
        assert_eq!(files >= 16, !is_lost, "{files}");
    }
}

pub fn replace_root(world: &mut World) {
    use kedge_core::{
        roots::{Root, RootChange, signer_uri},
        trust::RegistryRoot,
    };
    let rng = &mut <rand_chacha::ChaCha20Rng as rand::SeedableRng>::seed_from_u64(99);
    let (later, keeper) = (RegistryRoot::random(rng), world.keys.root.petition_key());
    let sealed = later.seal_to(&keeper.public(), rng).unwrap();
    let replicas = world.view().policy.replicas.clone();
    let root = Root {
        number: 1,
        node_ca: signer_uri(&later.signing_key().public()).into(),
        client_ca: b"clients".into(),
        copies: replicas.iter().map(|it| (*it, sealed.clone())).collect(),
    };
    let order = kedge_core::custody::CustodyChange::Roots(RootChange::Order);
    world.must(Action::Custody(order));
    for slot in 0..replicas.len() {
        let (registry, later) = (world.process(slot).unwrap(), later.clone());
        registry.open_roots_with(move |_| Some(later.clone()));
        registry.change_roots(RootChange::Add(root.clone()));
    }
    world.until(1000, |it| it.view().policy.custody.roots.newest() == 1);
}

#[test]
fn the_first_root_opens_no_volume_from_after_the_next() {
    let mut world = with_app();
    fill_log(&mut world, 30);
    let earlier = world.replicas[2].shelf.clone().unwrap();
    replace_root(&mut world);
    fill_log(&mut world, 30);

    let (key, shelf) = (
        world.keys.root.admin_log_key(),
        world.replicas[2].shelf.clone().unwrap(),
    );
    assert!(shelf.len() > earlier.len());
    for (name, file) in shelf {
        let opened = Cipher::new(&key.subkey("volume", &name.0)).open(0, &[], file);
        assert_eq!(opened.is_some(), earlier.contains_key(&name));
    }
    assert_eq!(whole_log(&mut world).len(), 62);
}
