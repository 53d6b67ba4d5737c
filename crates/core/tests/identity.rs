//! Who has a URI, and what becomes of a connected client when its CA's listing changes.

use kedge_core::{
    format::Format,
    ids::Hash,
    policy::{
        Access, Caller, ClientCa, ClientUri, Policy, PolicyChange, Quota, Right, UriMapping,
        UriScheme,
    },
    trust::TrustRoot,
    wire,
};

fn mapping(pattern: &str, app: Option<&str>, may_write: bool) -> UriMapping {
    UriMapping {
        is_choice: false,
        pattern: pattern.into(),
        app: app.map(|app| app.parse().unwrap()),
        may_write,
        role: None,
    }
}

fn policy() -> Policy {
    let mut policy = Policy::first(&TrustRoot::empty(Format::NEWEST));
    for app in ["pay", "ops"] {
        policy.apply(PolicyChange::App(app.parse().unwrap(), Quota::default()));
    }
    policy
}

fn remap(policy: &mut Policy, mapping: UriMapping) {
    let ca = ClientCa::new(Vec::new(), UriScheme::Mapped(vec![mapping].into()));
    policy.apply(PolicyChange::AddClientCa(ca));
}

fn connect(policy: &Policy, uri: &str) -> Option<Caller> {
    policy.callers_with(ClientUri::parse(uri).ok()?).next()
}

#[test]
fn a_native_uri_has_exactly_three_parts() {
    let caller = connect(&policy(), "kedge://pay/web-1/write").unwrap();
    assert_eq!(
        (caller.app.as_str(), &*caller.instance, caller.access()),
        ("pay", "web-1", Access::Write)
    );
    for uri in [
        "kedge://pay/web-1",
        "kedge://pay//read",
        "kedge://pay/a/role=",
        "kedge://pay/a/b/write",
        "kedge://Pay/a/read",
        "spiffe://pay/a/read",
    ] {
        assert_eq!(connect(&policy(), uri), None, "{uri}");
    }
}

#[test]
fn the_first_mapping_that_matches_whole_segments_decides() {
    let scheme = UriScheme::Mapped(
        vec![
            mapping("spiffe://corp/ns/ops/sa/rotator", Some("pay"), true),
            mapping("spiffe://corp/ns/{app}/sa/*", None, false),
        ]
        .into(),
    );
    let cases = [
        ("spiffe://corp/ns/ops/sa/rotator", Some(("pay", true))),
        ("spiffe://corp/ns/ops/sa/rotator2", Some(("ops", false))),
        ("spiffe://corp/ns/ops/sa/a/b", None),
        ("spiffe://corp/ns/ops/sa/", None),
        ("spiffe://corp/ns/OPS/sa/a", None),
        ("spiffe://corp.example/ns/ops/sa/a", None),
    ];
    for (uri, expected) in cases {
        let expected = expected.map(|(app, write)| (app.parse().unwrap(), Access::of(write, None)));
        assert_eq!(scheme.grant(uri), expected);
    }
}

#[test]
fn no_client_has_a_uri_that_an_admin_could_not_name() {
    let mut policy = policy();
    remap(&mut policy, mapping("x://*/*", Some("pay"), false));
    let secret = Hash([7; 32]);
    let caller = connect(&policy, &format!("x://h/a?secret={secret}")).unwrap();
    assert_eq!(
        (&*caller.instance, caller.secret),
        ("x://h/a", Some(secret))
    );
    let long = format!("x://h/{}", "a".repeat(2048));
    for uri in [
        "x://h/a b",
        "x://h/a,b",
        "x://h/a;",
        "x://h/\"a\"",
        "x://h/*",
        "x://h/é",
        "x://H/a",
        "x://h/a?secret=1",
        &long,
    ] {
        assert_eq!(connect(&policy, uri), None, "{uri}");
    }
}

#[test]
fn a_connected_client_has_the_rights_that_the_mappings_give_now() {
    let uri = "kedge://pay/a/write";
    let mut policy = policy();
    let native = connect(&policy, uri).unwrap();
    remap(&mut policy, mapping("kedge://{app}/*/*", None, true));
    let mapped = connect(&policy, uri).unwrap();
    // As the sequencer gets it.
    let forwarded: Caller = wire::decode(&wire::encode(&mapped)).unwrap();
    let with_role = UriMapping {
        role: "missing".parse().ok(),
        ..mapping("kedge://{app}/*/*", None, false)
    };
    for (now, expected) in [
        (mapping("kedge://{app}/*/*", None, false), [true, false]),
        (mapping("kedge://{app}/a/*", None, true), [true, true]),
        (mapping("kedge://{app}/b/*", None, true), [false, false]),
        (mapping("kedge://*/*/*", Some("ops"), true), [false, false]),
        (with_role, [false, false]),
    ] {
        remap(&mut policy, now);
        for caller in [&native, &mapped, &forwarded] {
            let may = |right| {
                let app = policy.authorize(caller, 0);
                (app.and_then(|app| policy.allow(app, caller, right, "name"))).is_ok()
            };
            assert_eq!([Right::Read, Right::Write].map(may), expected);
        }
    }
}
