//! The one rule for what a client may do with which name.

use kedge_core::{
    format::Format,
    ids::{AppName, Hash},
    policy::{Caller, Grant, Policy, PolicyChange, Quota, Right, Role},
    trust::TrustRoot,
};

const RIGHTS: [Right; 5] = [
    Right::Read,
    Right::Write,
    Right::List,
    Right::Watch,
    Right::Derive,
];

fn name(text: &str) -> AppName {
    text.parse().unwrap()
}

fn policy(grants: &[(Right, &str)]) -> Policy {
    let mut policy = Policy::first(&TrustRoot::empty(Format::V2));
    for app in ["pay", "ops"] {
        policy.apply(PolicyChange::App(name(app), Quota::default()));
    }
    let grant = |&(right, prefix): &(Right, &str)| Grant {
        right,
        prefix: prefix.into(),
    };
    let role = Role(grants.iter().map(grant).collect());
    policy.apply(PolicyChange::Role(name("pay"), name("r"), Some(role)));
    policy
}

fn share(policy: &mut Policy, prefixes: &[&str]) {
    let prefixes = prefixes.iter().map(|it| it.to_string()).collect();
    policy.apply(PolicyChange::Share(name("ops"), name("pay"), prefixes));
}

/// The first letter of each right that a client of `pay` has over `asked`, in capitals if `ops` stores it.
fn rights(policy: &Policy, role: Option<&str>, asked: &str) -> String {
    let caller = Caller {
        app: name("pay"),
        instance: "a".into(),
        may_write: role.is_none(),
        role: role.map(name),
        ca: Hash::of_bytes(&[]),
        expires_ms: u64::MAX,
        secret: None,
        chain: Default::default(),
    };
    let app = policy.authorize(&caller, 0).unwrap();
    let allowed = RIGHTS.into_iter().zip(["r", "w", "l", "t", "d"]);
    let letters = allowed.filter_map(|(right, letter)| {
        let place = policy.allow(app, &caller, right, asked).ok()?;
        assert_eq!([place.mount, place.name].concat(), asked);
        Some(match place.app == app.id {
            true => letter.to_owned(),
            false => letter.to_uppercase(),
        })
    });
    letters.collect()
}

#[test]
fn a_role_has_only_its_grants_and_whatever_shows_a_name_lets_it_be_read() {
    let grants = RIGHTS.map(|right| (right, right.to_string()));
    let policy = policy(&grants.each_ref().map(|(right, it)| (*right, it.as_str())));
    let asked = [
        "read/x", "write/x", "list/x", "watch/x", "derive/x", "lis", "",
    ];
    assert_eq!(
        asked.map(|it| rights(&policy, Some("r"), it)),
        ["r", "rw", "rl", "rt", "d", "", ""]
    );
    assert_eq!(rights(&policy, None, "anything"), "rwltd");
}

#[test]
fn a_role_that_is_missing_gives_nothing() {
    assert_eq!(rights(&policy(&[]), Some("deleted"), "name"), "");
}

#[test]
fn a_share_is_read_only_keeps_to_its_prefix_and_changes_no_key() {
    let mut policy = policy(&[(Right::List, "@ops/db/main"), (Right::List, "@ops/other")]);
    assert_eq!(rights(&policy, None, "@ops/db/x"), "rwltd");
    share(&mut policy, &["db/"]);
    let asked = ["@ops/db/x", "@ops/db", "@ops/other", "@nobody/db/x"];
    assert_eq!(
        asked.map(|it| rights(&policy, None, it)),
        ["RLTd", "d", "d", "rwltd"]
    );
    let asked = ["@ops/db/main", "@ops/db/x", "@ops/other"];
    assert_eq!(
        asked.map(|it| rights(&policy, Some("r"), it)),
        ["RL", "", ""]
    );

    share(&mut policy, &[]);
    assert_eq!(rights(&policy, None, "@ops/db/x"), "d");
    share(&mut policy, &[""]);
    assert_eq!(rights(&policy, None, "@ops/.vault-deleted/x/1"), "LTd");
    policy.apply(PolicyChange::RevokeApp(name("ops")));
    assert_eq!(rights(&policy, None, "@ops/db/x"), "d");
}
