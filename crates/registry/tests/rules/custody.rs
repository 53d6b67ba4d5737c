use std::collections::BTreeSet;

use kedge_core::{
    attest::{Platform, Role},
    crypto::UnsealKey,
    custody::{BackupNote, CustodyChange, Duty, Escrow},
    ids::{Hash, NodeId, Nonce},
    policy::{ClientCa, UriScheme},
    roots::{Root, RootChange},
    trust::RegistryRoot,
};
use kedge_registry::admin::*;

use crate::{
    orders::create,
    recovery::{disks, restart_from},
    world::World,
};
use kedge_testkit::keys::*;

#[test]
fn an_escrow_needs_the_threshold_and_no_earlier_one_comes_back() {
    let mut world = World::with_replicas(3);
    let escrow = |world: &World, number, signers| {
        let escrow = Escrow {
            proposed: None,
            last_recovery: None,
            number,
            holders: vec![key("holder", number as usize).public()],
            threshold: 1,
        };
        let signed = world.keys.sign(escrow, &world.keys.admins[..signers]);
        Action::Custody(CustodyChange::Escrow(signed))
    };
    world.must_refuse(escrow(&world, 1, 1), "signed the escrow");
    world.must(escrow(&world, 1, 2));
    world.must(escrow(&world, 2, 2));
    world.must_refuse(escrow(&world, 1, 2), "has changed");
    let present = world.view().policy.escrow(&world.keys.trust).unwrap();
    assert_eq!(present.holders, [key("holder", 2).public()]);
}

#[test]
fn a_delegate_may_make_only_the_calls_of_its_duty() {
    let (mut world, job) = (World::with_replicas(3), key("job", 0));
    let note = Action::Custody(CustodyChange::BackedUp(BackupNote {
        id: Nonce::default(),
        time_ms: u64::MAX,
        version: 1,
        generation: 0,
    }));
    let signers = std::slice::from_ref(&job);
    let [note, creation] = [note, create(&["a"])].map(|action| {
        let order = world.draft(action);
        Call::Order(Box::new(world.keys.sign(order, signers)))
    });
    let calls = [
        Call::Members,
        note,
        creation,
        Call::Status,
        Call::Actions,
        Call::Audit(Vec::new()),
    ];
    let allowed = |world: &mut World| {
        let mut answer = |call| world.call_as(world.session(&job), call);
        (calls.clone()).map(|call| !matches!(answer(call), Answer::Refused(_)))
    };
    assert_eq!(allowed(&mut world), [false; 6]);
    world.must(Action::Custody(CustodyChange::Grant(
        job.public(),
        [Duty::Backup].into(),
    )));
    assert_eq!(
        allowed(&mut world),
        [true, true, false, false, false, false]
    );
    assert!(world.view().policy.custody.last_backup.unwrap().time_ms <= world.stamp().time_ms);
    world.must(Action::Custody(CustodyChange::Dismiss(job.public())));
    assert_eq!(allowed(&mut world), [false; 6]);
}

#[test]
fn the_root_goes_only_to_a_replica_that_the_threshold_has_certified() {
    let (mut world, secret) = (World::with_replicas(3), seed("new replica", 0));
    let platform = NodeId::of_platform(&key("new replica", 0).public());
    world.must(Action::ReplaceReplica { slot: 0, platform });
    let mut root_for = |role, signers| {
        let (key, region) = (key("new replica", 0).public(), "east".into());
        let signed = (world.keys).sign(
            Platform { key, region, role },
            &world.keys.admins[..signers],
        );
        match world.call(Call::RootFor(Box::new(signed))) {
            Answer::Root(sealed) => {
                RegistryRoot::unseal(&sealed, &UnsealKey::of_signer(&secret)).is_ok()
            }
            _ => false,
        }
    };
    let replica = Role::Replica { slot: 0 };
    assert_eq!(
        [
            root_for(replica, 1),
            root_for(Role::Node, 2),
            root_for(replica, 2)
        ],
        [false, false, true]
    );
}

#[test]
fn a_generation_is_anchored_only_on_the_word_of_most_members() {
    let (mut world, seed) = (World::serving(5), (1, Hash([1; 32])));
    let anchored = |world: &World| {
        world
            .view()
            .policy
            .generations
            .anchored
            .get(&1)
            .map(|it| it.hash)
    };
    world.must(Action::Rotate);
    world.script(0..2, |it| it.seed = Some(seed));
    world.script(2..3, |it| it.seed = Some((1, Hash([2; 32]))));
    world.run(5000);
    assert_eq!(anchored(&world), None);
    world.script(3..4, |it| it.seed = Some(seed));
    world.until(5000, |it| anchored(it) == Some(seed.1));
}

#[test]
fn each_start_from_the_same_disks_has_numbers_of_its_own() {
    let mut world = World::serving(5);
    world.must(Action::Rotate);
    let snapshot = disks(&world);
    let (mut versions, mut numbers) = (BTreeSet::from([0]), BTreeSet::from([1]));
    for _ in 0..3 {
        restart_from(&mut world, snapshot.clone());
        let generations = world.view().policy.generations.clone();
        assert!(versions.insert(generations.leaps.version));
        assert!(numbers.insert(generations.pending(0).unwrap().number));
    }
}

#[test]
fn each_start_from_disks_with_only_a_claimed_secret_has_numbers_of_its_own() {
    let mut world = World::with_replicas(5);
    world.add_nodes(3);
    world.script(0..3, |it| it.holds = false);
    world.until(3000, |it| it.view().secret.hash().is_some());
    assert_eq!(world.view().policy.generations.leaps.version, 0);
    let (snapshot, mut versions) = (disks(&world), BTreeSet::from([0]));
    let mut terms = BTreeSet::from([world.stamp().term]);
    for _ in 0..3 {
        restart_from(&mut world, snapshot.clone());
        assert!(terms.insert(world.stamp().term));
        assert!(versions.insert(world.view().policy.generations.leaps.version));
    }
}

#[test]
fn an_admin_who_leaves_keeps_no_duty() {
    let mut world = World::with_replicas(3);
    let keys = [world.keys.admins[0].public(), key("job", 0).public()];
    for key in keys {
        world.must(Action::Custody(CustodyChange::Grant(
            key,
            [Duty::Audit].into(),
        )));
    }
    crate::orders::replace_admins(&mut world);
    assert!(world.view().policy.custody.delegates.keys().eq(&keys[1..]));
}

#[test]
fn a_root_is_made_by_and_for_the_replicas_that_have_a_slot() {
    let mut world = World::with_replicas(3);
    let offer = |world: &mut World, number, copies| {
        let leader = world.leader().unwrap();
        let sealed = world.keys.root.clone().seal_to(
            &key("any", 0).public().seal_key().unwrap(),
            &mut rand::rng(),
        );
        let (sealed, registry) = (sealed.unwrap(), world.process(leader).unwrap());
        let present = registry.keepers().present.into_iter().take(copies);
        let copies = present
            .map(|key| (NodeId::of_platform(&key), sealed.clone()))
            .collect();
        let root = Root {
            number,
            node_ca: vec![number as u8],
            client_ca: vec![0, number as u8],
            copies,
        };
        registry.change_roots(RootChange::Add(root));
        world.run(500);
        world.view().policy.custody.roots.later.last().cloned()
    };
    let order = |change| Action::Custody(CustodyChange::Roots(change));
    world.must(order(RootChange::Order));
    let departed = (0..2).find(|&it| Some(it) != world.leader()).unwrap();
    let platform = NodeId::of_platform(&key("new replica", 0).public());
    world.must(Action::ReplaceReplica {
        slot: departed as u8,
        platform,
    });
    world.run(500);
    assert_eq!(offer(&mut world, 1, 3), None);
    assert_eq!(offer(&mut world, 2, 1), None);
    let root = offer(&mut world, 2, 3).unwrap();
    assert_eq!(root.copies.len(), 2);
    world.must_refuse(order(RootChange::Add(root)), "only the registry");
    world.must_refuse(order(RootChange::Retire(1)), "has been replaced");

    // Mappings don't make the first CA someone else's.
    let mapped =
        |der| Action::AddClientCa(ClientCa::new(der, UriScheme::Mapped(Default::default())));
    world.must(mapped(world.keys.trust.client_ca.clone()));
    world.must(mapped(vec![9]));
    world.must(order(RootChange::Order));
    offer(&mut world, 3, 3);
    world.must(order(RootChange::Retire(3)));
    let cas = world.view().policy.client_cas.clone();
    let mut left = Vec::from_iter(cas.values().map(|it| &it.der[..]));
    left.sort_unstable();
    assert_eq!(left, [&[0, 3][..], &[9]]);
}

#[test]
fn only_a_root_of_the_registrys_is_made_a_renewer() {
    let mut world = World::with_replicas(3);
    let trust = world.keys.trust.clone();
    let renewed_by = |der: &[u8]| {
        let mut ca = ClientCa::new(trust.client_ca.clone(), UriScheme::Native);
        ca.renewers.push(der.into());
        Action::AddClientCa(ca)
    };
    world.must_refuse(renewed_by(b"the drafter's own"), "only the registry");
    world.must(renewed_by(trust.ca_for_clients()));
}

#[test]
fn a_certifier_cannot_name_another() {
    let mut world = World::serving(3);
    world.must(create(&["a"]));
    let (job, app) = (
        key("job", 0),
        "a".parse::<kedge_core::ids::AppName>().unwrap(),
    );
    world.must(Action::Custody(CustodyChange::Grant(
        job.public(),
        [Duty::Certify(app.clone())].into(),
    )));
    let is_certified = [world.keys.admins[0].public(), job.public()].map(|certifier| {
        let order = world.draft(Action::Certify(Certify {
            app: app.clone(),
            instance: "i".into(),
            may_write: false,
            role: None,
            from_s: 0,
            lifetime_s: 1,
            is_renewable: true,
            certifier,
            key: Vec::new(),
        }));
        let order = world.keys.sign(order, std::slice::from_ref(&job));
        matches!(world.submit(&order, 5), Answer::MayCertify(..))
    });
    assert_eq!(is_certified, [false, true]);
}

#[test]
fn a_limited_duty_certifies_only_its_role_and_nothing_that_outlasts_it() {
    let mut world = World::serving(3);
    world.must(create(&["a", "b"]));
    let limits = kedge_core::custody::Limits {
        role: "oncall".parse().ok(),
        until_s: Some(1000),
    };
    let (job, duty) = (
        key("job", 0),
        Duty::CertifyWithin("a".parse().unwrap(), limits.into()),
    );
    let grant = Action::Custody(CustodyChange::Grant(job.public(), [duty].into()));
    assert_eq!(grant.format(), kedge_core::format::Format::V7);
    world.must(grant.clone());
    let changes: [fn(&mut Certify); 8] = [
        |_| {},
        |it| it.role = None,
        |it| it.role = "root".parse().ok(),
        |it| it.app = "b".parse().unwrap(),
        |it| it.lifetime_s += 1,
        |it| it.lifetime_s += 1 << 32,
        |it| it.from_s += 1,
        |it| it.is_renewable = true,
    ];
    for (number, change) in changes.iter().enumerate() {
        let mut order = Certify {
            app: "a".parse().unwrap(),
            instance: "i".into(),
            may_write: false,
            role: "oncall".parse().ok(),
            from_s: 900,
            lifetime_s: 100,
            is_renewable: false,
            certifier: job.public(),
            key: Vec::new(),
        };
        change(&mut order);
        let order = world.draft(Action::Certify(order));
        let order = world.keys.sign(order, std::slice::from_ref(&job));
        let is_certified = matches!(world.submit(&order, 5), Answer::MayCertify(..));
        assert_eq!(is_certified, number == 0, "{number}");
    }
    let sooner = kedge_core::custody::Limits {
        role: "oncall".parse().ok(),
        until_s: Some(999),
    };
    let sooner = [Duty::CertifyWithin("a".parse().unwrap(), sooner.into())].into();
    world.must_refuse(
        Action::Custody(CustodyChange::Grant(job.public(), sooner)),
        "only add up",
    );
    world.must(Action::Custody(CustodyChange::Disown(job.public())));
    world.must_refuse(grant, "was dismissed");
}

#[test]
fn a_replica_that_has_lost_its_slot_makes_no_root() {
    let mut world = World::with_replicas(3);
    // Only the leader is sure to apply the order that shuts it out.
    let (leader, platform) = (world.leader().unwrap(), NodeId([7; 16]));
    assert!(world.process(leader).unwrap().keepers().may_make);
    let slot = leader as u8;
    world.must(Action::ReplaceReplica { slot, platform });
    let keepers = world.process(leader).unwrap().keepers();
    assert!(!keepers.may_make && keepers.present.is_empty());
}

#[test]
fn a_first_start_that_loses_power_with_a_claimed_secret_finishes_unattended() {
    let mut world = World::with_replicas(5);
    world.add_nodes(3);
    world.script(0..3, |it| it.holds = false);
    world.until(3000, |it| it.view().secret.hash().is_some());
    let kept = disks(&world);
    restart_from(&mut world, kept);
    assert_eq!(world.view().branches.0.len(), 1);
    world.script(0..3, |it| it.holds = true);
    world.until(20_000, |it| it.stamp().head.height > 0);
    assert!(world.view().secret.is_anchored());
}
