//! Revocations in format 2: the table of clients, undoing, and the merging of two views.

use std::collections::BTreeMap;

use kedge_core::{
    format::Format,
    ids::{AppName, Hash, NodeId},
    policy::{
        Caller, Expiry, Fate, Moment, Policy, PolicyChange, Quota, Shared, Standing, Subject,
        digest,
    },
    trust::TrustRoot,
    view::{Change, View},
    wire,
};
use proptest::prelude::*;

const HOUR_MS: u64 = 3_600_000;

fn app(name: &str) -> AppName {
    name.parse().unwrap()
}

fn view(format: Format) -> View {
    let mut view = View::first(&TrustRoot::empty(format));
    view.format = format;
    for name in ["pay", "web"] {
        set(&mut view, PolicyChange::App(app(name), Quota::default()));
    }
    view
}

fn set(view: &mut View, change: PolicyChange) {
    view.advance(&[Change::Policy(change)]);
}

fn clients(view: &mut View, names: &[&str], second: u64, expiry: Option<Expiry>) {
    let (names, at) = (names.iter().copied(), Moment::of(1000 * second));
    Policy::client_changes(app("pay").id(), names, at, expiry).for_each(|it| set(view, it));
}

fn pronounce(view: &mut View, subject: &Subject, second: u64, revoked: bool) {
    let at = Moment::of(1000 * second);
    let change = PolicyChange::Standing(subject.clone(), Standing { at, revoked });
    set(view, change);
}

fn caller(name: &str, instance: &str) -> Caller {
    Caller {
        app: app(name),
        instance: instance.into(),
        may_write: false,
        role: None,
        ca: Hash::of_bytes(&[]),
        expires_ms: u64::MAX,
        secret: None,
        chain: Default::default(),
    }
}

fn admits(view: &View, instance: &str) -> bool {
    view.policy.authorize(&caller("pay", instance), 0).is_ok()
}

fn merged(ours: &View, theirs: &View) -> View {
    let mut merged = ours.clone();
    merged.keep_revocations(theirs);
    merged
}

#[test]
fn no_mapping_gives_a_revoked_client_a_new_name() {
    let mut view = view(Format::V2);
    clients(&mut view, &["a", "spiffe://x/b"], 1, Some(Expiry::NEVER));
    let is_refused = |app, name| view.policy.authorize(&caller(app, name), 0).is_err();
    assert!(is_refused("pay", "kedge://pay/a/read") && is_refused("web", "kedge://pay/a/write"));
    assert!(is_refused("pay", "spiffe://x/b") && is_refused("web", "spiffe://x/b"));
    assert!(!is_refused("web", "a") && !is_refused("pay", "kedge://web/a/read"));
}

#[test]
fn a_seal_covers_every_revoked_client_and_survives_the_wire() {
    let mut view = view(Format::V2);
    let names: Vec<_> = (0..5000).map(|it| format!("i-{it}")).collect();
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    clients(&mut view, &names, 1, Some(Expiry::NEVER));
    for name in ["one", "another"] {
        view.seal();
        clients(&mut view, &[name], 1, Some(Expiry::NEVER));
        let read: View = wire::decode(&wire::encode(&view)).unwrap();
        assert_eq!((&read, read.seal()), (&view, view.seal()));
    }
    assert!(names.iter().all(|name| !admits(&view, name)) && admits(&view, "i-5000"));
    let [mut a, mut b] = [view.clone(), view];
    clients(&mut a, &["a"], 1, Some(Expiry::NEVER));
    clients(&mut b, &["b"], 1, Some(Expiry::NEVER));
    assert_ne!(a.seal(), b.seal());
}

#[test]
fn an_entry_goes_when_its_certificates_have_expired_and_they_never_count_again() {
    let mut view = view(Format::V2);
    let expiry = Some(Expiry::after(5 * HOUR_MS));
    clients(&mut view, &["for-good"], 1, Some(Expiry::NEVER));
    clients(&mut view, &["brief", "for-good"], 2, expiry);
    let before = view.clone();
    set(
        &mut view,
        PolicyChange::Lapse(Expiry::before(5 * HOUR_MS - 1)),
    );
    assert!(!admits(&view, "brief"));
    set(
        &mut view,
        PolicyChange::Lapse(Expiry::before(900 * HOUR_MS)),
    );
    assert!(admits(&view, "brief") && !admits(&view, "for-good"));
    let stolen = Caller {
        expires_ms: 5 * HOUR_MS,
        ..caller("pay", "brief")
    };
    assert!(view.policy.authorize(&stolen, 0).is_err(), "time set back");
    assert!(view.keeps_revocations_of(&before));
}

#[test]
fn a_fork_keeps_the_later_word() {
    let node = Subject::Node(NodeId::default());
    let first = view(Format::V2);
    let mut truth = first.clone();
    pronounce(&mut truth, &node, 10, true);
    clients(&mut truth, &["a"], 10, Some(Expiry::NEVER));
    let revoked = truth.clone();
    pronounce(&mut truth, &node, 20, false);
    clients(&mut truth, &["a"], 20, None);
    let standing = |view: &View| (view.policy.banned_platforms.is_empty(), admits(view, "a"));
    assert_eq!(standing(&merged(&truth, &revoked)), (true, true));
    assert_eq!(standing(&merged(&first, &revoked)), (false, false));
    assert!(!first.keeps_revocations_of(&revoked));

    let mut fork = first;
    pronounce(&mut fork, &node, 30, true);
    clients(&mut fork, &["a"], 30, Some(Expiry::NEVER));
    assert_eq!(standing(&merged(&truth, &fork)), (false, false));
}

#[test]
fn a_destroyed_app_stays_so_whatever_a_fork_says() {
    let (pay, mut view) = (Subject::App(app("pay")), view(Format::V2));
    clients(&mut view, &["a"], 1, Some(Expiry::NEVER));
    pronounce(&mut view, &pay, 1, true);
    let (before, mut fork) = (view.clone(), view.clone());
    set(&mut view, PolicyChange::Fate(app("pay"), Fate::Destroyed));
    assert!(view.policy.revoked_clients.is_empty() && view.keeps_revocations_of(&before));
    pronounce(&mut fork, &pay, 9, false);
    assert!(admits(&fork, "b"));
    assert!(!admits(&merged(&view, &fork), "b") && !admits(&merged(&fork, &view), "b"));
}

#[test]
fn what_format_1_revoked_stays_revoked_and_can_be_restored() {
    let (node, mut old) = (NodeId::default(), view(Format::V1));
    set(&mut old, PolicyChange::BanPlatform(node));
    set(
        &mut old,
        PolicyChange::RevokeInstance(app("pay"), "a".into()),
    );
    assert_eq!(Format::needed_by(&old), Format::V1);
    let mut view = old.clone();
    view.advance(&[Change::Format(Format::V2)]);
    assert!(!admits(&view, "a") && view.policy.is_revoked(&Subject::Node(node)));
    pronounce(&mut view, &Subject::Node(node), 0, false);
    clients(&mut view, &["a"], 0, None);
    assert!(admits(&view, "a") && view.keeps_revocations_of(&old));
}

proptest! {
    /// Or a node would take an honest registry for one that was rolled back.
    #[test]
    fn a_view_keeps_the_revocations_of_all_before_it(
        steps in prop::collection::vec((0..7u8, 0..3usize, 0..4u64), 1..40),
    ) {
        let mut views = vec![view(Format::V2)];
        for (kind, which, time) in steps {
            let mut view = views[views.len() - 1].clone();
            let name = [["a", "b", "x://c"][which]];
            let subject = &[
                Subject::App(app("pay")),
                Subject::Release(Hash::default()),
                Subject::ClientCa(Hash::of_bytes(&[])),
            ][which];
            match kind {
                0 => clients(&mut view, &name, time, Some(Expiry::NEVER)),
                1 | 2 => clients(&mut view, &name, time, Some(Expiry::after((1 + time) * HOUR_MS))),
                3 => clients(&mut view, &name, time, None),
                4 => set(&mut view, PolicyChange::Lapse(Expiry::before(time * HOUR_MS))),
                _ => pronounce(&mut view, subject, time, kind == 5),
            }
            prop_assert!(views.iter().all(|older| view.keeps_revocations_of(older)));
            views.push(view);
        }
    }
}

#[test]
fn apps_are_sealed_alike_if_each_new_one_has_the_first_name() {
    let mut made = view(Format::NEWEST);
    let names = Vec::from_iter((1000..2500).rev().map(|it| app(&format!("a{it}"))));
    for name in &names {
        made.apply(Change::Policy(PolicyChange::App(
            name.clone(),
            Quota::default(),
        )));
    }
    let read: View = wire::decode(&wire::encode(&made)).unwrap();
    assert_eq!(made.seal(), read.seal());
    assert!(names.iter().all(|it| made.policy.apps.contains_key(it)));
}

#[test]
fn apps_are_sealed_as_one_map_at_format_2_and_alike_in_any_order_at_format_3() {
    let with_apps = |format, numbers: &mut dyn Iterator<Item = u32>| {
        let mut view = view(format);
        for number in numbers {
            view.apply(Change::Policy(PolicyChange::App(
                app(&format!("a{number}")),
                Quota::default(),
            )));
            view.seal();
        }
        view
    };
    let [up, down] = [
        with_apps(Format::V3, &mut (0..1500)),
        with_apps(Format::V3, &mut (0..1500).rev()),
    ];
    let mut read: View = wire::decode(&wire::encode(&up)).unwrap();
    assert!(up.seal() == down.seal() && up.seal() == read.seal() && up == down);
    read.apply(Change::Policy(PolicyChange::Fate(
        app("a700"),
        Fate::Destroyed,
    )));
    assert_ne!(up.seal(), read.seal());

    let apps = &with_apps(Format::V2, &mut (0..600)).policy.apps;
    let map = BTreeMap::from_iter(apps.iter().map(|(name, app)| (name.clone(), app.clone())));
    assert!(
        map.keys().eq(apps.iter().map(|it| it.0)) && map.keys().all(|it| apps.contains_key(it))
    );
    assert!(
        apps.after(map.keys().nth(299), usize::MAX)
            .eq(map.iter().skip(300))
    );
    assert_eq!(wire::encode(apps), wire::encode(&map));
    assert_eq!(
        digest(Format::V2, "view", apps),
        digest(Format::V2, "view", &Shared::from(map))
    );
}
