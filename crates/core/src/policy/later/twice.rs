//! An older backup is restored, and then a newer one with the first restore's policy.

use crate::{
    format::Format,
    generations::GenerationChange,
    ids::{AppName, Hash},
    policy::{
        Bond, ClientCa, ClientId, CopyDates, Expiry, Moment, Named, Policy, PolicyChange, Quota,
        Standing, Subject, UriMapping, UriScheme,
    },
    trust::TrustRoot,
};

#[derive(Debug, Clone, Copy)]
enum Order {
    /// Its keys, and the only trust domain that it maps.
    List(&'static [u8], &'static str),
    Revoke(bool),
    Retire(bool),
    RevokeClient(bool),
}

use Order::*;

const ORDERS: [Order; 12] = [
    List(&[1], "a"),
    List(&[2], "a"),
    List(&[1, 2], "a"),
    List(&[1, 3], "a"),
    List(&[1, 2, 3], "a"),
    List(&[1], "b"),
    Revoke(true),
    Revoke(false),
    Retire(true),
    Retire(false),
    RevokeClient(true),
    RevokeClient(false),
];

fn pay() -> AppName {
    "pay".parse().unwrap()
}

fn listing(keys: &[u8], domain: &str, as_of_ms: u64) -> ClientCa {
    let named = Named {
        name: "corp".parse().unwrap(),
        anchors: keys
            .iter()
            .map(|&it| (ClientId([it; 8]), vec![it]))
            .collect(),
        as_of_ms,
        keeper: None,
        tokens: None,
        twins: Default::default(),
        presumed_twins: Default::default(),
        is_separate: false,
        bond: None,
    };
    let mapping = UriMapping {
        is_choice: false,
        pattern: format!("spiffe://{domain}/*"),
        app: Some(pay()),
        may_write: true,
        role: None,
    };
    ClientCa::named(named, vec![mapping])
}

fn corp() -> Hash {
    Hash::of_bytes(&listing(&[], "a", 0).der)
}

/// As the registry carries it out.
fn after(policy: &Policy, order: Order, day: u64) -> Policy {
    let (mut policy, time_ms) = (policy.clone(), day * 86_400_000);
    let word = |revoked| {
        let at = Moment::of(time_ms);
        PolicyChange::Standing(Subject::ClientCa(corp()), Standing { at, revoked })
    };
    let changes = match order {
        List(keys, domain) => {
            let is_revoked = policy.revoked_cas.contains_key(&corp());
            let ca = PolicyChange::AddClientCa(listing(keys, domain, time_ms));
            (is_revoked.then(|| word(false)).into_iter().chain([ca])).collect()
        }
        Revoke(revoked) => vec![word(revoked)],
        RevokeClient(revoked) => {
            let expiry = revoked.then_some(Expiry::NEVER);
            Policy::client_changes(pay().id(), ["thief"], Moment::of(time_ms), expiry).collect()
        }
        Retire(is_retired) => [
            GenerationChange::Retire(pay(), 0, is_retired),
            GenerationChange::Date(pay(), 0, time_ms),
        ]
        .map(PolicyChange::Generations)
        .into(),
    };
    changes.into_iter().for_each(|it| policy.apply(it));
    policy
}

fn without_a_ca() -> Policy {
    let mut policy = Policy::first(&TrustRoot::empty(Format::NEWEST));
    policy.apply(PolicyChange::App(pay(), Quota::default()));
    policy
}

fn first() -> Policy {
    after(&without_a_ca(), ORDERS[0], 0)
}

/// The CA's keys and mappings, unless it is revoked, and whether the generation is in use and the client revoked.
fn rights(policy: &Policy) -> (Option<(Vec<u8>, String)>, [bool; 2]) {
    let ca = policy.client_cas.get(&corp()).map(|ca| {
        let keys = ca.named.iter().flat_map(|it| it.anchors.keys());
        (keys.map(|it| it.0[0]).collect(), ca.uris.to_string())
    });
    let is_revoked = policy.revoked_clients.values().any(|it| it.count() > 0);
    (
        ca,
        [policy.generations.resolve(&pay(), 0).is_ok(), is_revoked],
    )
}

fn restored(backup: &Policy, last: &Policy) -> Policy {
    let mut policy = backup.clone();
    policy.await_keepers();
    policy.cut_off_as(last, Moment::of(4 * 86_400_000));
    policy
}

fn restored_again(backup: &Policy, first_restore: &Policy) -> Policy {
    let mut policy = backup.clone();
    policy.take_endings_of(first_restore, Moment::of(6 * 86_400_000));
    policy
}

#[test]
fn a_second_restore_ends_nothing_that_the_old_cluster_had_to_its_end() {
    let pairs = || ORDERS.iter().flat_map(|a| ORDERS.map(|b| [*a, b]));
    for [a, b] in pairs() {
        let monday = after(&first(), a, 1);
        let tuesday = after(&monday, b, 2);
        let unasked = restored_again(&tuesday, &monday);
        assert_eq!(rights(&unasked), rights(&tuesday), "{a:?} {b:?}");
        for c in ORDERS {
            let last = after(&tuesday, c, 3);
            let (direct, others) = rights(&restored(&tuesday, &last));
            let twice = rights(&restored_again(&tuesday, &restored(&monday, &last)));
            assert_eq!(twice.1, others, "{a:?} {b:?} {c:?}");
            // The first restore can't pass on what became of mappings that its own backup lacked.
            let [first, own, last] =
                [&monday, &tuesday, &last].map(|it| rights(it).0.map(|it| it.1));
            let is_remapped = last.is_some() && own != last && own != first;
            assert!(
                twice.0 == direct || is_remapped,
                "{a:?} {b:?} {c:?}: {twice:?}"
            );
        }
    }
}

#[test]
fn a_second_restore_takes_what_the_first_ones_admins_have_ended_since() {
    for (on_tuesday, since, left) in [
        (List(&[2], "a"), Revoke(true), None),
        (List(&[1], "b"), Revoke(true), None),
        (List(&[1, 2], "a"), List(&[1], "a"), Some(vec![1])),
    ] {
        let tuesday = after(&first(), on_tuesday, 2);
        let ruled = after(&restored(&first(), &tuesday), since, 5);
        let keys = rights(&restored_again(&tuesday, &ruled)).0.map(|it| it.0);
        assert_eq!(keys, left, "{on_tuesday:?} {since:?}");
    }
}

#[test]
fn a_keeper_withdraws_a_key_that_only_the_newer_backup_has() {
    let edited = |policy: &Policy, edit: &dyn Fn(&mut Named)| {
        let (mut policy, mut ca) = (policy.clone(), ClientCa::clone(&policy.client_cas[&corp()]));
        edit(ca.named.as_mut().unwrap());
        policy.apply(PolicyChange::AddClientCa(ca));
        policy
    };
    let [monday, tuesday] = [first(), after(&first(), List(&[1, 2], "a"), 2)].map(|it| {
        edited(&it, &|it| {
            (it.keeper, it.bond) = (Some("*".into()), Some(Bond::default()))
        })
    });
    let keys = |first_restore: &Policy| {
        rights(&restored_again(&tuesday, first_restore))
            .0
            .unwrap()
            .0
    };
    // The old cluster has answered the first restore, or has told it nothing new.
    for last in [&tuesday, &monday] {
        let first_restore = restored(&monday, last);
        assert_eq!(keys(&first_restore), [1, 2]);
        let published = edited(&first_restore, &|it| {
            let (current_ms, changed_ms) = (5 * 86_400_000, 0);
            it.take(
                &it.anchors.clone(),
                current_ms,
                CopyDates {
                    current_ms,
                    changed_ms,
                },
                None,
            );
        });
        assert_eq!(keys(&published), [1]);
        assert_eq!(keys(&restored(&published, &published)), [1]);
    }
}

#[test]
fn a_ca_that_was_barred_for_its_keys_regains_no_mapping_that_had_ended() {
    let tuesday = after(&first(), List(&[2], "a"), 2);
    let mut last = tuesday.clone();
    let mut narrowed = ClientCa::clone(&last.client_cas[&corp()]);
    let mapping = UriMapping {
        may_write: false,
        ..tuesday.client_cas[&corp()].uris.mappings()[0].clone()
    };
    narrowed.uris = UriScheme::Mapped(vec![mapping].into());
    last.apply(PolicyChange::AddClientCa(narrowed));
    let twice = restored_again(&tuesday, &restored(&first(), &last));
    assert_eq!(rights(&twice), rights(&last));
}

/// Monday's backup is restored, and then Tuesday's. A direct restore of Tuesday's keeps Wednesday's order.
fn second_restore_keeps(wednesday: Order, monday: &Policy, tuesday: Order, bug: &str) {
    let tuesday = after(monday, tuesday, 2);
    let last = after(&tuesday, wednesday, 3);
    let direct = rights(&restored(&tuesday, &last));
    assert_ne!(direct, rights(&tuesday));
    let twice = rights(&restored_again(&tuesday, &restored(monday, &last)));
    assert_eq!(twice, direct, "{bug}");
}

#[test]
#[should_panic(expected = "the key is back")]
fn known_issue_two_restores_bring_back_a_key_of_a_ca_that_the_older_backup_lacks() {
    let (both, one) = (List(&[1, 2], "a"), List(&[1], "a"));
    second_restore_keeps(one, &first(), both, "with the CA");
    second_restore_keeps(one, &without_a_ca(), both, "the key is back");
}

#[test]
#[should_panic(expected = "the mapping is back")]
fn known_issue_two_restores_bring_back_a_mapping_that_the_older_backup_lacks() {
    let (a, b) = (List(&[1], "a"), List(&[1], "b"));
    second_restore_keeps(a, &after(&first(), b, 1), b, "with the mapping");
    second_restore_keeps(a, &first(), b, "the mapping is back");
}
