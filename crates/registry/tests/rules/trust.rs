//! What one admin, a former admin or a revoked party can't get, and can't break.

use kedge_core::{
    attest::{Issuer, Platform, PlatformCertificate, Role},
    crypto::SigningKey,
    custody::{CustodyChange, Duty, Escrow},
    format::Format,
    guard::ReplicaPapers,
    ids::{AppName, Hash, NodeId, PublicKey},
    policy::{ClientCa, ClientId, Expiry, Moment, Scope, UriScheme},
    roots::RootChange,
    status::Refusal,
    trust::{Endorsed, Succession},
    view::View,
};
use kedge_registry::admin::*;
use kedge_testkit::keys::*;

use crate::{
    branches::{go_back, snapshot},
    orders::create,
    recovery::await_done,
    world::World,
};

pub fn pay() -> AppName {
    "pay".parse().unwrap()
}

/// Why an order that only this admin has signed is refused, if it is.
pub fn alone(world: &mut World, admin: usize, action: Action) -> Option<String> {
    let order = world.draft(action);
    let order = world.keys.sign(order, &world.keys.admins[admin..][..1]);
    refusal(world, &order)
}

pub fn refusal(world: &mut World, order: &Endorsed<Order>) -> Option<String> {
    match world.submit(order, 9) {
        Answer::Done { .. } | Answer::MayCertify(..) => None,
        Answer::Refused(why) => Some(why.into()),
        other => panic!("{other:?}"),
    }
}

pub fn succession(world: &World, keys: Vec<PublicKey>) -> Succession {
    let admins = world.view().next_admins(keys, 2);
    let signatures = world.keys.endorse(admins.clone()).signatures;
    Succession { admins, signatures }
}

pub fn at_each_format() -> [World; 2] {
    [Format::OLDEST, Format::NEWEST].map(|it| World::at_format(5, it).with_members(3))
}

fn first_two(world: &World) -> Vec<PublicKey> {
    Vec::from_iter(world.keys.admins[..2].iter().map(SigningKey::public))
}

pub fn leave_out_the_third(world: &mut World) {
    let next = succession(world, first_two(world));
    world.must(Action::ReplaceAdmins(next.clone()));
    world.keys.admins.truncate(2);
    world.keys.successions.push(world.keys.with_receipt(next));
}

fn issuer(world: &World, number: usize) -> Endorsed<Issuer> {
    let key = key("issuer", number).public();
    world.keys.endorse(Issuer { key, cap: 9 })
}

/// Reboots the node with a certificate from the issuer of this number.
fn certify(world: &mut World, node: usize, number: usize, issuer: Endorsed<Issuer>) {
    let certificate = &mut world.nodes[node].credential.certificate;
    let platform = certificate.unverified().clone();
    let platform = key("issuer", number).sign(&world.keys.trust.cluster(), platform);
    *certificate = PlatformCertificate::ByIssuer { issuer, platform };
    world.reboot(node);
}

#[test]
fn new_admins_are_real_keys_and_come_with_no_foreign_signature() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let mut world = World::at_format(3, format);
        let mut padded = succession(&world, first_two(&world));
        let junk = *padded.signatures.values().next().unwrap();
        padded.signatures.insert(PublicKey([255; 32]), junk);
        world.must_refuse(Action::ReplaceAdmins(padded), "not a present admin's");

        let mut keys = first_two(&world);
        keys.push(PublicKey::default());
        let mistyped = succession(&world, keys);
        world.must_refuse(Action::ReplaceAdmins(mistyped), "is not a public key");
        leave_out_the_third(&mut world);
    }
}

#[test]
fn a_later_list_of_admins_does_not_revive_what_earlier_ones_endorsed() {
    let mut world = World::with_replicas(3);
    let mut ended = issuer(&world, 0);
    leave_out_the_third(&mut world);
    let mut next = issuer(&world, 1);
    assert!(next.verify(&world.keys.trust).is_ok());
    leave_out_the_third(&mut world);
    for paper in [&mut ended, &mut next] {
        paper.successions.clone_from(&world.keys.successions);
        assert!(paper.verify(&world.keys.trust).is_err());
    }
}

#[test]
fn a_revoked_issuers_node_stays_out_whoever_certifies_it_again() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let mut world = World::at_format(3, format).with_members(3);
        world.must(Action::SetMinNodes(4));
        let (node, papers) = (world.add_node(), [0, 1].map(|it| issuer(&world, it)));
        let [first, second] = papers;
        certify(&mut world, node, 0, first.clone());
        world.until(9000, |it| it.is_member(node));
        world.must(Action::Revoke(Revocation::Issuer(first.statement.key)));
        certify(&mut world, node, 1, second);
        world.run(3000);
        assert_eq!(world.denial(node), Some(Refusal::Revoked));
        assert!(world.slot(node).unwrap().incarnation.is_none());
    }
}

#[test]
fn a_member_that_a_hostile_admin_revoked_comes_back_after_he_has_gone() {
    let mut world = World::serving(5);
    let stranger = world.add_node();
    world.stop_nodes([stranger]);
    let nodes = [4, stranger].map(|it| Revocation::Node(world.nodes[it].id()));
    for node in nodes.clone() {
        assert_eq!(alone(&mut world, 2, Action::Revoke(node)), None);
    }
    world.until(9000, |it| it.slot(4).is_none());
    leave_out_the_third(&mut world);
    for node in nodes {
        world.must(Action::Restore(node));
    }
    world.reboot(4);
    world.reboot(stranger);
    world.until(9000, |it| it.is_member(4));
    assert!(matches!(world.denial(stranger), Some(Refusal::Rejected(_))));
}

#[test]
fn no_root_goes_to_a_replica_before_its_order_has_passed() {
    let mut world = World::with_replicas(3);
    let (key, region) = (key("new replica", 0).public(), "east".into());
    let role = Role::Replica { slot: 0 };
    let certified = Box::new(world.keys.endorse(Platform { key, region, role }));
    let answer = world.call(Call::RootFor(certified.clone()));
    assert!(matches!(answer, Answer::Refused(_)), "{answer:?}");

    let (platform, former) = (NodeId::of_platform(&key), world.keys.trust.replicas[0]);
    world.must(Action::ReplaceReplica { slot: 0, platform });
    let answer = world.call(Call::RootFor(certified));
    assert!(matches!(answer, Answer::Root(_)), "{answer:?}");
    let (slot, platform) = (0, former);
    world.must_refuse(
        Action::ReplaceReplica { slot, platform },
        "has been a replica",
    );
}

fn first_escrow(world: &World) -> Escrow {
    Escrow {
        proposed: None,
        last_recovery: None,
        number: 1,
        holders: vec![world.keys.admins[1].public()],
        threshold: 1,
    }
}

#[test]
fn two_recoveries_that_begin_one_era_share_no_escrow() {
    let mut world = World::serving(3);
    let old = snapshot(&world);
    let [first, second] = [(); 2].map(|()| {
        go_back(&mut world, &old, 0..3);
        let order = world.recovery(|_| {});
        await_done(&mut world, &order);
        Escrow {
            proposed: Some((world.view().era, Default::default())),
            last_recovery: world.view().last_recovery,
            ..first_escrow(&world)
        }
    });
    assert_eq!(first.proposed, second.proposed);
    let [stale, fresh] =
        [first, second].map(|it| Action::Custody(CustodyChange::Escrow(world.keys.endorse(it))));
    world.must_refuse(stale, "before a recovery");
    world.must(fresh);
}

#[test]
fn each_removal_of_a_delegate_is_dated_from_format_8() {
    for format in [Format::V7, Format::V8] {
        let (mut world, job) = (World::at_format(3, format), key("job", 0).public());
        let [first, second] = [(); 2].map(|()| {
            world.must(Action::Custody(CustodyChange::Grant(
                job,
                [Duty::Backup].into(),
            )));
            world.must(Action::Custody(CustodyChange::Disown(job)));
            world.view().policy.custody.dismissed_ms.get(&job).copied()
        });
        assert_eq!(first < second, format == Format::V8);
    }
}

#[test]
fn an_escrow_that_follows_its_withdrawal_into_the_log_is_refused() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let mut world = World::at_format(3, format);
        let escrow = world
            .keys
            .sign(first_escrow(&world), &world.keys.admins[..2]);
        let actions = [
            Action::Withdraw(escrow.statement.hash()),
            Action::Custody(CustodyChange::Escrow(escrow)),
        ];
        let orders = actions.map(|it| world.draft(it));
        let [_, last] = orders.map(|order| {
            let order = world.keys.sign(order, &world.keys.admins[..1]);
            let session = world.session(&world.keys.admins[0]);
            // A call's id is its time.
            world.run(1);
            world.begin_call(session, Call::Order(Box::new(order)))
        });
        let answer = world.answer_to(last);
        let is_refused = matches!(&answer, Answer::Refused(why) if why.contains("has withdrawn"));
        assert!(is_refused, "{answer:?}");
        assert!(world.view().policy.custody.escrow.is_none());
    }
}

#[test]
fn a_withdrawn_escrow_is_refused() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let mut world = World::at_format(3, format);
        let escrow = first_escrow(&world);
        assert_eq!(alone(&mut world, 0, Action::Withdraw(escrow.hash())), None);
        let escrow = world.keys.sign(escrow, &world.keys.admins[..2]);
        let why = alone(
            &mut world,
            1,
            Action::Custody(CustodyChange::Escrow(escrow)),
        );
        assert!(why.unwrap().contains("has withdrawn"));
    }
}

/// By the first admin, as a certifier.
pub fn certification(world: &mut World) -> Endorsed<Order> {
    world.must(create(&["pay"]));
    let certifier = world.keys.admins[0].public();
    let grant = CustodyChange::Grant(certifier, [Duty::Certify(pay())].into());
    world.must(Action::Custody(grant));
    let order = world.draft(Action::Certify(Certify {
        app: pay(),
        instance: "i".into(),
        may_write: false,
        role: None,
        from_s: 0,
        lifetime_s: 1,
        is_renewable: false,
        certifier,
        key: Vec::new(),
    }));
    world.keys.sign(order, &world.keys.admins[..1])
}

#[test]
fn a_dismissed_certifier_gets_nothing_by_repeating_an_order() {
    let mut world = World::serving(3);
    let (order, certifier) = (certification(&mut world), world.keys.admins[0].public());
    assert_eq!(refusal(&mut world, &order), None);
    assert_eq!(refusal(&mut world, &order), None);
    world.must(Action::Custody(CustodyChange::Dismiss(certifier)));
    assert!(
        refusal(&mut world, &order)
            .unwrap()
            .contains("may not certify")
    );
}

#[test]
fn an_order_that_names_no_basis_undoes_no_revocation() {
    let mut world = World::serving(3);
    world.must(create(&["pay"]));
    world.must(Action::Revoke(Revocation::App(pay())));
    let mut order = world.draft(Action::Restore(Revocation::App(pay())));
    order.basis = None;
    let order = world.keys.endorse(order);
    assert!(
        refusal(&mut world, &order)
            .unwrap()
            .contains("make it again")
    );
}

/// Revokes made-up things in ever smaller orders, until not even one is taken.
fn fill(world: &mut World, admin: usize, most: u64, made_up: impl Fn(u64, u64) -> Revocation) {
    let (mut next, mut count) = ((admin as u64) << 32, most);
    while count > 0 {
        match alone(world, admin, Action::Revoke(made_up(next, count))) {
            None => next += count,
            Some(_) => count /= 2,
        }
    }
}

fn hashed(scope: Scope, from: u64, count: u64) -> Revocation {
    let ids = (from..from + count).map(|it| ClientId(it.to_be_bytes()));
    let list = Instances::Hashed([(scope, ids.collect())].into());
    Revocation::Instances(pay(), list, Expiry::NEVER)
}

#[test]
fn one_admin_cannot_fill_the_table_of_revoked_clients() {
    let mut world = World::serving(3);
    world.must(create(&["pay"]));
    let scope = Scope::App(pay().id());
    fill(&mut world, 2, 125_000, |from, count| {
        hashed(scope, from, count)
    });
    assert_eq!(
        alone(&mut world, 0, Action::Revoke(hashed(scope, 0, 125_000))),
        None
    );

    let made_up = Scope::App("none".parse::<AppName>().unwrap().id());
    let why = alone(&mut world, 0, Action::Revoke(hashed(made_up, 0, 1)));
    assert!(why.unwrap().contains("no app"));
}

#[test]
fn one_admin_cannot_fill_the_list_of_revoked_nodes() {
    let mut world = World::with_replicas(1);
    let made_up = |from: u64, _| Revocation::Node(NodeId(Hash::of("node", &from).truncated()));
    fill(&mut world, 2, 1, made_up);
    for number in 0..100 {
        assert_eq!(
            alone(&mut world, 0, Action::Revoke(made_up(number, 1))),
            None
        );
    }
}

#[test]
fn a_serial_number_is_revoked_and_restored_in_every_app() {
    let mut world = World::serving(3);
    world.must(create(&["pay"]));
    let name = ClientId::serial_name(&[7; 9]);
    let is_barred = |world: &World| {
        let tables = &world.view().policy.revoked_clients;
        (tables.get(&Scope::Uris)).is_some_and(|it| it.contains(ClientId::of(&name)))
    };
    world.must(Action::Revoke(Revocation::Instance(pay(), name.clone())));
    world.until(500, is_barred);
    world.must(Action::Restore(Revocation::Instance(pay(), name.clone())));
    world.until(500, |it| !is_barred(it));
}

#[test]
fn no_client_is_certified_under_a_root_that_is_being_replaced() {
    let mut world = World::serving(3);
    let order = certification(&mut world);
    world.must(Action::Custody(CustodyChange::Roots(RootChange::Order)));
    let answer = world.submit(&order, 1);
    assert!(matches!(answer, Answer::Pending(_)), "{answer:?}");
}

#[test]
fn disks_get_a_guard_that_bars_former_admins_replicas_and_no_later_one() {
    let mut world = World::with_replicas(3);
    leave_out_the_third(&mut world);
    let [former, next, other] = [
        world.keys.trust.replicas[0],
        NodeId([1; 16]),
        NodeId([2; 16]),
    ];
    world.must(Action::ReplaceReplica {
        slot: 0,
        platform: next,
    });
    world.run(500);
    let (view, present) = (world.view(), vec![world.view().policy.admins.hash()]);
    let guards = &view.policy.custody.guards;
    let admits = |platform, admins| {
        let papers = ReplicaPapers { platform, admins };
        guards.iter().all(|it| it.admits(&papers))
    };
    assert!(admits(view.policy.replicas[1], Vec::new()) && admits(other, present.clone()));
    assert!(!admits(former, present) && !admits(other, Vec::new()));

    let mut older = View::clone(&view);
    std::sync::Arc::make_mut(&mut older.policy)
        .custody
        .edit()
        .guards
        .clear();
    older.keep_revocations(&view);
    assert_eq!(older.policy.custody.guards.len(), 2);
}

#[test]
fn a_dismissed_auditor_has_no_key_to_later_records() {
    let (mut world, auditor) = (World::serving(3), key("auditor", 0).public());
    world.must(Action::Custody(CustodyChange::Grant(
        auditor,
        [Duty::Audit].into(),
    )));
    world.must(Action::Custody(CustodyChange::Dismiss(auditor)));
    world.until(3000, |it| {
        it.nodes.iter().all(|node| node.boot.keys.len() == 2)
    });
}

#[test]
fn a_seated_key_keeps_its_region_and_its_issuer() {
    let mut world = World::serving(4);
    let papers = issuer(&world, 0);
    certify(&mut world, 2, 0, papers);
    let seed = world.nodes[3].credential.seed.clone();
    world.nodes[3].credential = world.keys.credential(seed, "elsewhere", Role::Node);
    world.reboot(3);
    world.run(3000);
    for node in [2, 3] {
        assert!(
            matches!(world.denial(node), Some(Refusal::Rejected(why)) if why.contains("another region or issuer"))
        );
    }
}

#[test]
fn an_admin_whom_her_own_order_has_removed_hears_that_it_is_done() {
    let mut world = World::with_replicas(3);
    let others = world.keys.admins[1..]
        .iter()
        .map(SigningKey::public)
        .collect();
    let order = world.draft(Action::ReplaceAdmins(succession(&world, others)));
    let order = world.keys.sign(order, &world.keys.admins[..1]);
    assert_eq!([(); 2].map(|()| refusal(&mut world, &order)), [None, None]);
    assert!(matches!(world.call(Call::Status), Answer::Refused(_)));
}

#[test]
fn an_escrow_that_was_carried_out_cannot_be_withdrawn_and_one_from_another_era_is_refused() {
    let mut world = World::with_replicas(3);
    let escrow = |era| Escrow {
        number: 1,
        holders: vec![key("holder", 0).public()],
        threshold: 1,
        proposed: Some((era, Default::default())),
        last_recovery: None,
    };
    let [stale, fresh] =
        [1, 0].map(|era| Action::Custody(CustodyChange::Escrow(world.keys.endorse(escrow(era)))));
    world.must_refuse(stale, "before a recovery");
    world.must(fresh);
    world.must_refuse(Action::Withdraw(escrow(0).hash()), "carried out already");
}

#[test]
fn the_threshold_restores_a_list_whose_names_it_lacks_by_its_time() {
    let mut world = World::serving(3);
    world.must(create(&["pay"]));
    let scope = Scope::App(pay().id());
    let mut times = Vec::new();
    for (admin, count) in [(0, 1), (2, 5000), (0, 2)] {
        world.run(3000);
        times.push(Moment::of(world.stamp().time_ms - 1000));
        let list = hashed(scope, count << 32, count);
        assert_eq!(alone(&mut world, admin, Action::Revoke(list)), None);
    }
    let between = Revocation::Between(pay(), times[1]..=times[2]);
    assert!(alone(&mut world, 2, Action::Restore(between.clone())).is_some());
    world.must_refuse(Action::Revoke(between.clone()), "only clients to restore");
    world.must(Action::Restore(between));
    world.until(500, |it| {
        it.view().policy.revoked_clients[&scope].count() == 3
    });
}

#[test]
fn a_restoration_by_time_frees_only_those_whom_the_log_has_revoked_at_no_other_time() {
    let mut world = World::serving(3);
    world.must(create(&["pay"]));
    let scope = Scope::App(pay().id());
    world.must(Action::Revoke(hashed(scope, 0, 30)));
    // Each moves the order of later revocations on by a second.
    for id in 0..30 {
        world.must(Action::Restore(hashed(scope, id, 1)));
    }
    let mut times = Vec::new();
    // The list has one client that was revoked before it, and one that is revoked again after it.
    for (from, count) in [(99, 2), (100, 3000), (3099, 2)] {
        world.run(3000);
        times.push(Moment::of(world.stamp().time_ms - 1000));
        world.must(Action::Revoke(hashed(scope, from, count)));
    }
    world.must(Action::Restore(Revocation::Between(
        pay(),
        times[1]..=times[2],
    )));
    world.run(500);
    let revoked = world.view().policy.revoked_clients[&scope].clone();
    let stays = |id: &u64| revoked.contains(ClientId(id.to_be_bytes()));
    assert_eq!(
        Vec::from_iter((0..4000).filter(stays)),
        [99, 100, 3099, 3100]
    );
}

#[test]
fn a_restored_ca_does_not_bring_back_renewals_that_were_turned_off() {
    let mut world = World::with_replicas(3);
    let own = |der: &[u8], renewers| {
        let mut ca = ClientCa::new(der.into(), UriScheme::Native);
        ca.renewers = renewers;
        Action::AddClientCa(ca)
    };
    let (first, renewer) = (
        world.keys.trust.client_ca.clone(),
        world.keys.trust.node_ca.clone(),
    );
    world.must(own(b"second", vec![renewer]));
    let revocation = Revocation::ClientCa(Hash::of_bytes(&first));
    world.must(Action::Revoke(revocation.clone()));
    world.must(own(b"second", Vec::new()));
    world.must(Action::Restore(revocation));
    world.run(500);
    let renews = Vec::from_iter(
        world
            .view()
            .policy
            .client_cas
            .values()
            .map(|it| it.renews()),
    );
    assert_eq!(renews, [false; 2]);
}

#[test]
fn the_raise_waits_for_every_authority() {
    let mut world = World::at_format(1, Format::OLDEST);
    world
        .process(0)
        .unwrap()
        .note_authority_release("a:1", Some(Format::OLDEST));
    world.must_refuse(Action::RaiseFormat(Format::NEWEST), "the authority at a:1");
    world
        .process(0)
        .unwrap()
        .note_authority_release("a:1", None);
    world.must(Action::RaiseFormat(Format::NEWEST));
}

#[test]
fn replicas_roll_off_a_release_that_was_revoked_first() {
    let mut world = World::with_replicas(3);
    world.must(Action::Revoke(Revocation::Release(RELEASE)));
    // Half way, the others restart with what they have.
    let next = Hash([2; 32]);
    for (slot, release) in [(0, next), (1, RELEASE), (2, RELEASE), (1, next), (2, next)] {
        world.replicas[slot].release = release;
        world.start_replica(slot);
        world.run(5000);
        for slot in [0, slot] {
            assert!(world.process(slot).unwrap().is_ready(), "slot {slot}");
        }
    }
}

#[test]
fn of_two_replicas_that_are_replaced_at_once_only_one_can_be_spared() {
    let mut world = World::with_replicas(3);
    let orders = [0, 1].map(|slot| {
        let platform = NodeId([slot + 1; 16]);
        let order = world.draft(Action::ReplaceReplica { slot, platform });
        world.keys.endorse(order)
    });
    for order in orders {
        let session = world.session(&world.keys.admins[0]);
        world.begin_call(session, Call::Order(Box::new(order)));
    }
    world.run(3000);
    let policy = world.process(2).unwrap().view().policy.clone();
    assert_eq!(policy.custody.roots.former_replicas.len(), 1);
}

#[test]
fn a_platform_that_was_once_revoked_gets_no_registry_slot() {
    let (mut world, platform) = (World::with_replicas(3), NodeId([1; 16]));
    world.must(Action::Revoke(Revocation::Node(platform)));
    world.must(Action::Restore(Revocation::Node(platform)));
    world.must_refuse(
        Action::ReplaceReplica { slot: 0, platform },
        "make a new key",
    );
}

#[test]
fn an_order_that_is_on_its_way_to_the_log_is_not_refused() {
    let mut world = World::at_format(3, Format::OLDEST);
    let order = world.draft(Action::RaiseFormat(Format::NEWEST));
    let (order, session) = (
        world.keys.endorse(order),
        world.session(&world.keys.admins[0]),
    );
    world.replicas.iter_mut().for_each(|it| it.sync_ms = 400);
    let id = world.begin_call(session, Call::Order(Box::new(order)));
    world.run(200);
    world
        .process(2)
        .unwrap()
        .note_authority_release("a:1", Some(Format::OLDEST));
    world.run(3000);
    assert_eq!(world.view().format, Format::NEWEST);
    let answer = world.answer_to(id);
    assert!(!matches!(answer, Answer::Refused(_)), "{answer:?}");
}

#[test]
fn a_registry_takes_no_revocation_from_admins_who_were_only_proposed() {
    let mut world = World::with_replicas(3);
    let heirs = vec![key("heir", 0), key("heir", 1)];
    let next = succession(&world, heirs.iter().map(SigningKey::public).collect());
    let order = world.draft(Action::Revoke(Revocation::Node(NodeId([1; 16]))));
    (world.keys.admins, world.keys.successions) = (heirs, vec![next]);
    let Answer::Refused(why) = world.submit(&world.keys.endorse(order), 5) else {
        panic!("it is not refused");
    };
    assert!(why.contains("admin"), "{why}");
    assert!(world.view().policy.banned_platforms.is_empty());
}

#[test]
fn admins_whose_set_was_signed_and_never_carried_out_neither_revoke_nor_audit() {
    for mut world in at_each_format() {
        let heirs = vec![key("heir", 0), key("heir", 1)];
        let next = succession(&world, heirs.iter().map(SigningKey::public).collect());
        let order = world.draft(Action::Revoke(Revocation::Node(NodeId([1; 16]))));
        (world.keys.admins, world.keys.successions) = (heirs, vec![next]);
        for answer in [
            world.submit(&world.keys.endorse(order), 5),
            world.call(Call::Audit(Vec::new())),
            world.call(Call::Actions),
        ] {
            let is_right = |why: &str| why == NOT_IN_OFFICE || why == Denial::NoAdmin.to_string();
            assert!(matches!(answer, Answer::Refused(why) if is_right(&why)));
        }
        assert!(world.view().policy.banned_platforms.is_empty());
    }
}

#[test]
fn admins_whose_set_was_only_signed_revoke_nobody_during_a_cold_start() {
    for mut world in at_each_format() {
        let heirs = vec![key("heir", 0), key("heir", 1)];
        let next = succession(&world, heirs.iter().map(SigningKey::public).collect());
        world.stop_nodes(0..3);
        crate::time::restart(&mut world);
        let order = world.draft(Action::Revoke(Revocation::Node(NodeId([1; 16]))));
        (world.keys.admins, world.keys.successions) = (heirs, vec![next]);
        world.submit(&world.keys.endorse(order), 5);
        let banned = &world.view().policy.banned_platforms;
        assert!(banned.is_empty(), "one who never took office revokes");
    }
}

#[test]
fn admins_whose_set_was_only_signed_get_no_audit_keys_during_a_recovery() {
    for mut world in at_each_format() {
        let heirs = vec![key("heir", 0), key("heir", 1)];
        let next = succession(&world, heirs.iter().map(SigningKey::public).collect());
        let node = world.nodes[0].id();
        world.stop_nodes(0..3);
        let recovery = world.recovery(|_| {});
        world.submit(&recovery, 3);
        (world.keys.admins, world.keys.successions) = (heirs, vec![next]);
        let trails = world.call(Call::Audit(vec![node])).trails();
        assert!(
            trails.is_none_or(|it| it.iter().all(|it| it.keys.is_empty())),
            "it has the keys"
        );
    }
}

#[test]
fn admins_whose_set_was_only_signed_revoke_nobody_during_a_recovery() {
    for mut world in at_each_format() {
        let heirs = vec![key("heir", 0), key("heir", 1)];
        let next = succession(&world, heirs.iter().map(SigningKey::public).collect());
        world.stop_nodes(0..3);
        let recovery = world.recovery(|_| {});
        world.submit(&recovery, 3);
        let order = world.draft(Action::Revoke(Revocation::Node(NodeId([1; 16]))));
        (world.keys.admins, world.keys.successions) = (heirs, vec![next]);
        world.submit(&world.keys.endorse(order), 5);
        let banned = &world.view().policy.banned_platforms;
        assert!(banned.is_empty(), "one who never took office revokes");
    }
}

#[test]
fn a_set_in_a_replicas_folder_counts_only_with_its_receipt() {
    for is_carried_out in [false, true] {
        let mut world = World::at_format(5, Format::V6).with_members(3);
        let (old, heirs) = (
            crate::branches::snapshot(&world),
            vec![key("heir", 0), key("heir", 1)],
        );
        let next = succession(&world, heirs.iter().map(SigningKey::public).collect());
        if is_carried_out {
            world.must(Action::ReplaceAdmins(next.clone()));
            let former = std::mem::replace(&mut world.keys.admins, heirs.clone());
            world.ask_status();
            world.keys.admins = former;
        }
        world.remembered = (vec![next], std::mem::take(&mut world.receipts));
        crate::branches::go_back(&mut world, &old, 0..3);
        world.await_anchors(5000);
        // Their own profiles know nothing of it.
        world.keys.admins = heirs;
        let trails = world.call(Call::Audit(Vec::new())).trails();
        assert_eq!(trails.is_some(), is_carried_out);
        world.ask_status();
        let (set, trust) = (&world.remembered.0[0].admins, &world.keys.trust);
        assert_eq!(world.receipts.show(set, trust), is_carried_out);
    }
}
