//! Orders that wait for signatures while the cluster moves on.

use kedge_core::{
    custody::{CustodyChange, Duty},
    ids::AppName,
    login::Publication,
    policy::{Anchors, ClientCa, ClientId, ClientUri, Expiry, Named, Quota, Scope, UriScheme},
    trust::Endorsed,
};
use kedge_registry::admin::*;

use crate::{
    orders::create,
    time::{restart, set_clocks},
    world::World,
};

const DAY_MS: u64 = 86_400_000;

fn pay() -> AppName {
    "pay".parse().unwrap()
}

fn with_app() -> World {
    let mut world = World::serving(3);
    world.must(create(&["pay"]));
    world
}

pub fn propose(world: &mut World, action: Action) -> Endorsed<Order> {
    let mut order = world.draft(action.clone());
    let Answer::Foreseen(outlook) = world.call(Call::Foresee(action.into())) else {
        panic!("no outlook");
    };
    order.basis = Some(outlook.basis);
    world.keys.endorse(order)
}

pub fn refusal(world: &mut World, order: &Endorsed<Order>) -> Option<String> {
    match world.submit(order, 5) {
        Answer::Done { .. } => None,
        Answer::Refused(why) => Some(why.into()),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_proposal_to_restore_lapses_with_the_next_word_on_its_subject_and_no_other() {
    let mut world = with_app();
    let instance = |name: &str| Revocation::Instance(pay(), name.into());
    for what in [instance("a"), Revocation::App(pay())] {
        world.must(Action::Revoke(what.clone()));
        let stale = propose(&mut world, Action::Restore(what.clone()));
        world.must(Action::Revoke(what.clone()));
        assert_eq!(refusal(&mut world, &stale).unwrap(), CHANGED_SINCE);

        let fresh = propose(&mut world, Action::Restore(what));
        world.must(Action::Revoke(instance("bystander")));
        assert_eq!(refusal(&mut world, &fresh), None);
    }
}

#[test]
fn a_proposal_lapses_though_its_setting_has_come_back_to_what_it_was() {
    let mut world = with_app();
    let quota = |secrets| {
        Action::SetQuota(
            pay(),
            Quota {
                secrets,
                bytes: 9,
                ..Quota::default()
            },
        )
    };
    world.must(quota(1));
    let stale = propose(&mut world, quota(2));
    world.must(quota(2));
    world.must(quota(1));
    assert_eq!(refusal(&mut world, &stale).unwrap(), CHANGED_SINCE);
}

#[test]
fn a_withdrawal_ends_every_copy_of_its_proposal_and_no_other() {
    for format in [
        kedge_core::format::Format::OLDEST,
        kedge_core::format::Format::NEWEST,
    ] {
        let mut world = World::at_format(3, format).with_members(3);
        for withdrawer in [2, 0] {
            let [order, twin] = [(); 2].map(|()| {
                let order = world.draft(Action::SetMinNodes(1));
                world.keys.sign(order, &world.keys.admins[..2])
            });
            let withdrawal = world.draft(Action::Withdraw(order.statement.hash()));
            let withdrawal = (world.keys).sign(withdrawal, &world.keys.admins[withdrawer..][..1]);
            assert_eq!(refusal(&mut world, &withdrawal), None);
            assert!(refusal(&mut world, &order).unwrap().contains("withdrawn"));
            assert_eq!(refusal(&mut world, &twin), None);
        }
    }
}

#[test]
fn revoked_clients_go_only_when_an_admins_clock_agrees() {
    let mut world = with_app();
    let count =
        |world: &World| world.view().policy.revoked_clients[&Scope::App(pay().id())].count();
    let (names, now_ms) = (Instances::Named(vec!["a".into()]), world.unix_ms());
    let expiry = Expiry::after(now_ms + DAY_MS);
    world.must(Action::Revoke(Revocation::Instances(pay(), names, expiry)));
    let later_ms = now_ms + 9 * DAY_MS;
    world.must(Action::Prune { clock_ms: later_ms });
    set_clocks(&mut world, 0, 10 * DAY_MS as i64);
    restart(&mut world);
    world.until(30_000, |it| it.stamp().time_ms > later_ms);
    world.must(Action::Prune { clock_ms: now_ms });
    assert_eq!(count(&world), 1);
    world.must(Action::Prune { clock_ms: later_ms });
    assert_eq!(count(&world), 0);
}

#[test]
fn a_keepers_file_counts_only_while_it_is_the_newest_and_the_keeper_is_not_revoked() {
    let mut world = with_app();
    let anchors = |key: u8| Anchors::from([(ClientId([key; 8]), vec![key])]);
    let (uri, name) = ("kedge://pay/keeper/read", pay());
    let named = Named {
        twins: Default::default(),
        presumed_twins: Default::default(),
        is_separate: false,
        bond: None,
        name,
        anchors: anchors(0),
        as_of_ms: 0,
        keeper: Some(uri.into()),
        tokens: None,
    };
    world.must(Action::AddClientCa(ClientCa::named(named, Vec::new())));
    let policy = world.view().policy.clone();
    let keeper = policy
        .callers_with(ClientUri::parse(uri).unwrap())
        .next()
        .unwrap();
    let ca = policy.ca_named(&pay()).unwrap().0;
    let publish = |world: &mut World, key: u8| {
        let (keeper, anchors, as_of_ms) = (keeper.clone(), anchors(key), key.into());
        world.process(0).unwrap().publish(Box::new(Publication {
            keeper,
            ca,
            anchors,
            as_of_ms,
            copy: Default::default(),
        }));
        world.run(500);
        world.view().policy.client_cas[&ca]
            .named
            .clone()
            .unwrap()
            .as_of_ms
    };
    assert_eq!([2, 1].map(|key| publish(&mut world, key)), [2, 2]);
    world.must(Action::Revoke(Revocation::Instance(pay(), "keeper".into())));
    assert_eq!(publish(&mut world, 3), 2);
}

#[test]
fn a_leftover_proposal_gives_a_dismissed_delegate_no_duty() {
    let mut world = with_app();
    let key = world.keys.admins[2].public();
    let grant = || Action::Custody(CustodyChange::Grant(key, [Duty::Backup].into()));
    let stale = propose(&mut world, grant());
    world.must(grant());
    world.must(Action::Custody(CustodyChange::Dismiss(key)));
    assert_eq!(refusal(&mut world, &stale).unwrap(), CHANGED_SINCE);
}

#[test]
fn no_leftover_proposal_undoes_a_destruction_or_its_calling_off() {
    let mut world = with_app();
    world.must(Action::Revoke(Revocation::App(pay())));
    let announce = |wait_ms| {
        Action::Destroy(
            pay(),
            Destruction::Announce {
                wait_ms,
                clock_ms: 0,
            },
        )
    };
    let restore = propose(&mut world, Action::Restore(Revocation::App(pay())));
    let before = propose(&mut world, announce(5000));
    world.must(announce(DAY_MS));
    assert_eq!(refusal(&mut world, &restore).unwrap(), CHANGED_SINCE);
    let during = propose(&mut world, announce(6000));
    world.must(Action::Destroy(pay(), Destruction::CallOff));
    for leftover in [before, during] {
        assert_eq!(refusal(&mut world, &leftover).unwrap(), CHANGED_SINCE);
    }
    world.must(announce(DAY_MS));
}

#[test]
fn a_full_list_refuses_only_growth() {
    let mut world = with_app();
    let ca = |number, uris| Action::AddClientCa(ClientCa::new(vec![number], uris));
    for number in 1..64 {
        world.must(ca(number, UriScheme::Native));
    }
    world.must_refuse(ca(64, UriScheme::Native), "already 64");
    world.must(ca(1, UriScheme::Mapped(Default::default())));

    world.must(create(&["ops", "web"]));
    let share = |with: &str, count| {
        let prefixes = (0..count).map(|it| format!("{it:1024}"));
        Action::Share(pay(), with.parse().unwrap(), prefixes.collect())
    };
    world.must(share("ops", 64));
    world.must_refuse(share("web", 1), "at most 64 KiB");
    world.must(share("ops", 1));
}

pub fn one_key(key: u8) -> Anchors {
    Anchors::from([(ClientId([key; 8]), vec![key])])
}

/// All have one URL, and any client is a keeper.
pub fn add_issuer(name: &str, key: u8) -> Action {
    use kedge_core::policy::{Tokens, UriMapping};
    let pattern = format!("oidc://{name}/*");
    let tokens = Tokens {
        issuer: "https://ci".into(),
        audience: name.into(),
        claims: vec!["sub".into()],
        lifetime_seconds: 60,
    };
    let named = Named {
        twins: Default::default(),
        presumed_twins: Default::default(),
        is_separate: false,
        bond: None,
        name: name.parse().unwrap(),
        anchors: one_key(key),
        as_of_ms: 0,
        keeper: Some(pattern.clone()),
        tokens: Some(tokens),
    };
    let mapping = UriMapping {
        is_choice: false,
        pattern,
        app: Some(pay()),
        may_write: false,
        role: None,
    };
    Action::AddClientCa(ClientCa::named(named, vec![mapping]))
}

fn add_bundle(name: &str, key: u8) -> Action {
    let Action::AddClientCa(ca) = add_issuer(name, key) else {
        unreachable!()
    };
    let mut bundle = *ca.named.unwrap();
    bundle.tokens = None;
    Action::AddClientCa(ClientCa::named(bundle, Vec::new()))
}

#[test]
fn the_log_bars_a_keeper_under_its_issuers_other_name() {
    use kedge_core::format::Format;
    for format in [Format::OLDEST, Format::NEWEST] {
        let mut world = World::at_format(3, format).with_members(3);
        world.must(crate::orders::create(&["pay"]));
        for name in ["old", "new"] {
            world.must(add_issuer(name, 0));
        }
        world.must(Action::Revoke(Revocation::Instance(
            pay(),
            "oidc://old/keeper".into(),
        )));
        let uri = ClientUri::parse("oidc://new/keeper").unwrap();
        let mut keeper = world.view().policy.callers_with(uri).next().unwrap();
        keeper.chain.anchor = Some(ClientId([0; 8]));
        let (ca, anchors, as_of_ms) = (keeper.ca, one_key(1), 1);
        world.process(0).unwrap().publish(Box::new(Publication {
            keeper,
            ca,
            anchors,
            as_of_ms,
            copy: Default::default(),
        }));
        world.run(500);
        assert!(!world.view().policy.listings().any(|it| it.1.as_of_ms == 1));
    }
}

#[test]
fn a_proposed_bundle_expires_only_with_a_listing_that_has_one_of_its_roots() {
    let mut world = with_app();
    let bundle = |name: &str, key: u8| {
        let named = Named {
            twins: Default::default(),
            presumed_twins: Default::default(),
            is_separate: false,
            bond: None,
            name: name.parse().unwrap(),
            anchors: [(ClientId([key; 8]), vec![key])].into(),
            as_of_ms: 0,
            keeper: None,
            tokens: None,
        };
        Action::AddClientCa(ClientCa::named(named, Vec::new()))
    };
    world.must(bundle("old", 1));
    let [stale, other] = [bundle("new", 1), bundle("other", 3)].map(|it| propose(&mut world, it));
    world.must(bundle("old", 2));
    assert_eq!(refusal(&mut world, &stale).unwrap(), CHANGED_SINCE);
    assert_eq!(refusal(&mut world, &other), None);
}

#[test]
fn a_proposal_brings_back_no_key_that_was_listed_and_withdrawn_while_it_waited() {
    for is_by_keeper in [true, false] {
        let mut world = with_app();
        world.must(add_issuer("old", 1));
        let [stale, other] = [("new", 2), ("other", 3)]
            .map(|(name, key)| propose(&mut world, add_bundle(name, key)));
        for (as_of_ms, from, to) in [(1, 1, 2), (2, 2, 1)] {
            if is_by_keeper {
                let uri = ClientUri::parse("oidc://old/keeper").unwrap();
                let mut keeper = world.view().policy.callers_with(uri).next().unwrap();
                keeper.chain.anchor = Some(ClientId([from; 8]));
                let file = Publication {
                    ca: keeper.ca,
                    keeper,
                    anchors: one_key(to),
                    as_of_ms,
                    copy: Default::default(),
                };
                world.process(0).unwrap().publish(file.into());
            } else {
                world.must(add_issuer("old", to));
            }
            world.run(3000);
            assert!(
                world
                    .view()
                    .policy
                    .listings()
                    .any(|it| it.1.anchors == one_key(to))
            );
        }
        assert_eq!(refusal(&mut world, &stale).as_deref(), Some(CHANGED_SINCE));
        assert_eq!(refusal(&mut world, &other), None);
    }
}

#[test]
fn a_leftover_grant_brings_back_no_clients_that_were_cut_off_since() {
    let (mut world, key) = (with_app(), crate::papers::CERTIFIER);
    let grant = || Action::Custody(CustodyChange::Grant(key, [Duty::Certify(pay())].into()));
    world.must(grant());
    world.must(Action::Custody(CustodyChange::Dismiss(key)));
    let stale = propose(&mut world, grant());
    world.must(Action::Custody(CustodyChange::Disown(key)));
    assert_eq!(refusal(&mut world, &stale).unwrap(), CHANGED_SINCE);
}

#[test]
fn a_repeated_removal_ends_a_leftover_grant_of_that_key_and_no_other() {
    let mut world = with_app();
    let keys = [crate::papers::CERTIFIER, world.keys.admins[2].public()];
    let grant = |key| Action::Custody(CustodyChange::Grant(key, [Duty::Certify(pay())].into()));
    let disown = |key| Action::Custody(CustodyChange::Disown(key));
    for (key, other) in [(keys[0], keys[1]), (keys[1], keys[0])] {
        world.must(grant(key));
        world.must(disown(key));
        let [stale, bystander] = [key, other].map(|it| propose(&mut world, grant(it)));
        world.must(disown(key));
        assert_eq!(refusal(&mut world, &stale).as_deref(), Some(CHANGED_SINCE));
        assert_eq!(refusal(&mut world, &bystander), None);
        let fresh = propose(&mut world, grant(key));
        assert_eq!(refusal(&mut world, &fresh), None);
    }
}

/// Replicas of release 0.6.0 take both, and must stay in step.
#[test]
fn at_format_6_the_log_notes_no_repeated_removal_and_no_key() {
    let mut world = World::at_format(3, kedge_core::format::Format::V6).with_members(3);
    world.must(create(&["pay"]));
    let key = crate::papers::CERTIFIER;
    let grant = || Action::Custody(CustodyChange::Grant(key, [Duty::Certify(pay())].into()));
    let disown = || Action::Custody(CustodyChange::Disown(key));
    for action in [grant(), disown(), add_issuer("old", 1)] {
        world.must(action);
    }
    let leftovers = [grant(), add_bundle("new", 2)].map(|it| propose(&mut world, it));
    for action in [disown(), add_issuer("old", 2), add_issuer("old", 1)] {
        world.must(action);
    }
    assert_eq!(leftovers.map(|it| refusal(&mut world, &it)), [None, None]);
}

#[test]
fn two_waiting_issuers_with_one_url_both_pass_and_are_one_unless_the_admins_part_them() {
    for is_separate in [false, true] {
        let mut world = with_app();
        let proposals = [("east", 1), ("west", 2)].map(|(name, key)| {
            let Action::AddClientCa(mut ca) = add_issuer(name, key) else {
                unreachable!()
            };
            ca.named.as_mut().unwrap().is_separate = is_separate;
            propose(&mut world, Action::AddClientCa(ca))
        });
        assert_eq!(proposals.map(|it| refusal(&mut world, &it)), [None, None]);
        world.must(Action::Revoke(Revocation::Instance(
            pay(),
            "oidc://east/thief".into(),
        )));
        world.run(500);
        let policy = &world.view().policy;
        let west = policy.ca_named(&"west".parse().unwrap()).unwrap().0;
        let verdict = policy.check_other_names(&west, &[], |_| Ok(vec!["thief".into()]));
        assert_eq!(verdict.is_ok(), is_separate);
    }
}

#[test]
fn an_admin_in_office_loses_only_the_clients_of_her_duty() {
    let mut world = with_app();
    let key = world.keys.admins[2].public();
    world.must(Action::Custody(CustodyChange::Grant(
        key,
        [Duty::Certify(pay())].into(),
    )));
    world.must(Action::Custody(CustodyChange::Disown(key)));
    let has_ended = |app: &str| {
        world
            .view()
            .policy
            .custody
            .has_ended(&key, &app.parse().unwrap(), 1)
    };
    assert_eq!(["pay", "ops"].map(has_ended), [true, false]);
}

#[test]
fn one_admins_revocation_of_the_own_ca_ends_no_renewals() {
    let mut world = with_app();
    let (hash, own) = world.view().policy.client_cas.clone().pop_first().unwrap();
    let mut own = ClientCa::clone(&own);
    own.renewers = vec![world.keys.trust.ca_for_clients().into()];
    world.must(Action::AddClientCa(own));
    let mark = world.view().policy.custody.renewal_mark;
    world.must(Action::Revoke(Revocation::ClientCa(hash)));
    world.must(Action::AddClientCa(ClientCa::new(
        b"next".into(),
        kedge_core::policy::UriScheme::Native,
    )));
    world.must(Action::Restore(Revocation::ClientCa(hash)));
    let policy = &world.view().policy;
    assert!(policy.client_cas[&hash].renews() && policy.custody.renewal_mark == mark);
}
