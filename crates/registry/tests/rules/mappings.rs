//! What an order for a CA's mappings does to other apps' clients.

use kedge_core::{
    ids::{AppName, Hash},
    policy::{ClientCa, Grant, Mappings, Right, Role, UriMapping, UriScheme},
};
use kedge_registry::admin::*;

use crate::{
    orders::create,
    proposals::{add_issuer, propose, refusal},
    world::World,
};

/// Each is `PATTERN=APP`, or a pattern with `{app}`.
pub fn list(text: &str) -> Mappings {
    let mapping = |text: &str| {
        let (pattern, app) = text.split_once('=').unwrap_or((text, ""));
        UriMapping {
            is_choice: false,
            pattern: format!("x://{pattern}"),
            app: app.parse().ok(),
            may_write: false,
            role: None,
        }
    };
    text.split_whitespace().map(mapping).collect()
}

fn adding(text: &str) -> Action {
    Action::AddClientCa(ClientCa::new(b"ca".into(), UriScheme::Mapped(list(text))))
}

fn applying(text: &str) -> Action {
    let setting = Setting::Mappings(Hash::of_bytes(b"ca"), list(text));
    Action::ApplyPolicy(Settings::new(&[setting]))
}

#[test]
fn a_proposal_takes_no_client_of_an_app_that_was_made_while_it_waited() {
    for order in [applying, adding] {
        let mut world = World::serving(3);
        world.must(create(&["shop"]));
        world.must(adding("{app}/*"));
        let [stale, other] =
            ["bill/*=shop {app}/*", "test/*=shop {app}/*"].map(|it| propose(&mut world, order(it)));
        world.must(create(&["bill"]));
        assert_eq!(refusal(&mut world, &stale).unwrap(), CHANGED_SINCE);
        assert_eq!(refusal(&mut world, &other), None);
    }
}

const ROOT: &str = "\
    3081df308192a003020102020101300506032b6570300f310d300b06035504030c04726f6f74301e170d32363031\
    30313030303030305a170d3436303130313030303030305a300f310d300b06035504030c04726f6f74302a300506\
    032b65700321007c6a2a02dd2e357d5ef876e3cb0b6dd1af6c1e6d3df364c16c941cb71831d329a3133011300f06\
    03551d130101ff040530030101ff300506032b6570034100c64384032a4153068121aa930b6b5c2b99dfbadbd807\
    f6bbdca1a9e4c049d9d2a3dcb1676c7dfe0e78fa3a6fed526c339f4679c09c057fcaa69c955160c14801";
/// `ROOT` has issued it.
const INTERMEDIATE: &str = "\
    3081df308192a003020102020101300506032b6570300f310d300b06035504030c04726f6f74301e170d32363031\
    30313030303030305a170d3436303130313030303030305a300f310d300b06035504030c046e656172302a300506\
    032b6570032100293826142ce2e414bf8ae2a5f2be47cd0945aa547ab8209c665f5a253f1ec30da3133011300f06\
    03551d130101ff040530030101ff300506032b657003410029747f4f8afe1186732ff9bc11d7be67a7e869355255\
    eda4a4aedb8841f8dc56a2a3a656e1aa2759ebe0190c17ef4e2d9fab665a1622373ea872a10cf356d501";

fn listing(der: &str, text: &str) -> Action {
    let uris = UriScheme::Mapped(list(text));
    Action::AddClientCa(ClientCa::new(hex::decode(der).unwrap(), uris))
}

#[test]
fn a_proposal_ends_once_a_ca_above_or_under_its_own_has_other_mappings() {
    let as_file: fn(&str, &str) -> Action = |der, text| {
        let ca = Hash::of_bytes(&hex::decode(der).unwrap());
        Action::ApplyPolicy(Settings::new(&[Setting::Mappings(ca, list(text))]))
    };
    for order in [listing, as_file] {
        for [waiting, passing] in [[INTERMEDIATE, ROOT], [ROOT, INTERMEDIATE]] {
            let mut world = World::serving(3);
            world.must(create(&["shop", "bill"]));
            world.must(listing(ROOT, "a/a=shop"));
            world.must(listing(INTERMEDIATE, "b/b=shop"));
            let stale = propose(&mut world, order(waiting, "jobs/*=shop"));
            let unrelated = propose(&mut world, adding("jobs/*=shop"));
            world.must(order(passing, "jobs/bill=bill"));
            assert_eq!(refusal(&mut world, &stale).unwrap(), CHANGED_SINCE);
            assert_eq!(refusal(&mut world, &unrelated), None);
            let lost = order(waiting, "jobs/*=shop").outlook(&world.view());
            assert!(lost.takes_away.iter().any(|it| it.contains("jobs/bill")));
        }
    }
}

#[test]
fn the_signers_of_a_new_app_have_seen_who_has_its_clients() {
    let mut world = World::serving(3);
    world.must(create(&["shop"]));
    world.must(adding("{app}/*"));
    let [stale, other] = ["bill", "web"].map(|it| propose(&mut world, create(&[it])));
    world.must(applying("bill/*=shop {app}/*"));
    assert_eq!(refusal(&mut world, &stale).unwrap(), CHANGED_SINCE);
    assert_eq!(refusal(&mut world, &other), None);
    let lost = create(&["bill"]).outlook(&world.view()).takes_away;
    assert!(lost[0].starts_with("app bill's clients that match x://bill/*,app=shop"));
}

#[test]
fn a_plan_names_the_groups_that_a_new_role_or_app_makes_count() {
    let name = |it: &str| it.parse::<AppName>().unwrap();
    let mut world = World::serving(3);
    world.must(create(&["shop", "pay", "old"]));
    world.must(Action::Revoke(Revocation::App(name("old"))));
    let Action::AddClientCa(mut ca) = add_issuer("sso", 1) else {
        unreachable!()
    };
    let mut groups =
        list("devs/*=shop oncall/*=pay design/*=design old/*=old {role}/*=shop").to_vec();
    groups[1].role = Some(name("oncall"));
    (ca.uris, ca.named.as_mut().unwrap().keeper) = (UriScheme::Mapped(groups.into()), None);
    world.must(Action::AddClientCa(ca));
    let (right, prefix) = (Right::Read, String::new());
    let grants = Some(Role([Grant { right, prefix }].into()));
    let role = |app, its| Setting::Role(name(app), name(its), grants.clone());
    let file = |setting| Action::ApplyPolicy(Settings::new(&[setting]));
    for (order, group) in [
        (
            Action::SetRole(name("pay"), name("oncall"), grants.clone()),
            Some("oncall"),
        ),
        (file(role("pay", "oncall")), Some("oncall")),
        (file(role("shop", "oncall")), Some("{role}")),
        (file(role("pay", "other")), None),
        (create(&["design"]), Some("design")),
        (create(&["other"]), None),
        (Action::Restore(Revocation::App(name("old"))), Some("old")),
    ] {
        let lost = order.outlook(&world.view()).takes_away;
        let logins = lost.iter().filter_map(|it| it.split("both x://").nth(1));
        let groups = logins.filter_map(|it| it.split('/').next());
        assert_eq!(Vec::from_iter(groups), Vec::from_iter(group), "{order}");
    }
}

#[test]
fn a_plan_says_who_keeps_the_clients_of_a_new_mapping_or_a_restored_ca() {
    let mut world = World::serving(3);
    world.must(create(&["shop"]));
    world.must(adding("bill/api=shop {app}/*"));
    let says = |order: Action, world: &World| {
        let lost = order.outlook(&world.view()).takes_away;
        lost.iter().any(|it| it.contains("x://bill/api,app=shop"))
    };
    assert!(says(applying("bill/api=shop bill/*=bill {app}/*"), &world));
    assert!(!says(applying("bill/api=shop web/*=web {app}/*"), &world));
    let ca = Revocation::ClientCa(Hash::of_bytes(b"ca"));
    world.must(Action::Revoke(ca.clone()));
    assert!(!says(Action::Restore(ca.clone()), &world));
    world.must(create(&["bill"]));
    assert!(says(Action::Restore(ca), &world));
}

#[test]
fn nor_does_a_proposal_for_an_intermediate_take_them_from_its_root() {
    for is_listed in [true, false] {
        let mut world = World::serving(3);
        world.must(create(&["shop"]));
        world.must(listing(ROOT, "{app}/*"));
        if is_listed {
            world.must(listing(INTERMEDIATE, "shop/*=shop"));
        }
        let unrelated = propose(&mut world, adding("bill/*=shop"));
        let [stale, other] =
            ["bill/*=shop", "test/*=shop"].map(|it| propose(&mut world, listing(INTERMEDIATE, it)));
        world.must(create(&["bill"]));
        assert_eq!(refusal(&mut world, &stale).unwrap(), CHANGED_SINCE);
        assert_eq!(refusal(&mut world, &other), None);
        assert_eq!(refusal(&mut world, &unrelated), None);
    }
}

#[test]
fn a_plan_names_the_clients_that_would_change_their_app() {
    let mut world = World::serving(3);
    world.must(create(&["shop", "bill"]));
    world.must(adding("shop/api=shop ci/deploy=shop ci/*=bill {app}/*"));
    let lost = applying("bill/*=shop ci/*=bill {app}/*").outlook(&world.view());
    let moves = |it: &&String| it.contains("clients");
    assert_eq!(
        Vec::from_iter(lost.takes_away.iter().filter(moves)),
        [
            "app bill's clients that match x://bill/*,app=shop",
            "the app of the clients of x://ci/deploy,app=shop, where x://ci/*,app=bill would match"
        ]
    );
}

#[test]
fn the_log_has_what_an_order_changed_in_a_long_list() {
    let mut world = World::serving(3);
    let many = String::from_iter((0..3000).map(|it| format!(" team-{it}/*=shop")));
    let mut record_of = |action| {
        world.must(action);
        let Answer::Actions(mut log) = world.call(Call::Actions) else {
            panic!("no log");
        };
        log.pop().unwrap().description
    };
    assert!(record_of(adding(&format!("{many} a/*=a b/*=b"))).ends_with(" more bytes"));
    let changes =
        "for 3002 mappings, with x://c/*,app=c added at place 3002, without x://a/*,app=a";
    assert!(record_of(applying(&format!("{many} b/*=b c/*=c"))).ends_with(changes));
    let moves = "with x://c/*,app=c now at place 3001, with x://b/*,app=b now at place 3002";
    assert!(record_of(adding(&format!("{many} c/*=c b/*=b"))).ends_with(moves));
}
