//! The writes that replace labels: an amendment of a secret, and the labels of a key or an alias.

use bytes::Bytes;
use kedge_core::{
    log::Block,
    named::{KeyChange, KeyRefusal, Kind},
    policy::{PolicyChange, Quota},
    query::{Found, History, Query, Values},
    revise::{Amendment, Copied, CopiedRevision, Revise},
    write::{Action, Condition, Outcome, Write},
};
use kedge_node::{Event, Reply, Request};
use kedge_testkit::script::*;

use crate::lifetimes::Scene;

fn find(scene: &mut Scene, query: Query) -> Found {
    let (script, token, read, nonces) = (&mut scene.script, 0, true, None);
    script.outputs.clear();
    script.handle(Event::Request(Request::Confirm {
        token,
        read,
        nonces,
    }));
    script.confirm();
    let permit = script.replies().find_map(|reply| match reply {
        Reply::Confirmed { result, .. } => result.clone().ok(),
        _ => None,
    });
    permit.unwrap().query(&caller(), &query).unwrap()
}

fn history(scene: &mut Scene, query: Query) -> History {
    match find(scene, query) {
        Found::History(history) => history.unwrap_or_default(),
        _ => unreachable!(),
    }
}

fn values(scene: &mut Scene) -> Vec<Bytes> {
    let (name, values) = ("a".into(), Values::All);
    let revisions = history(scene, Query::History { name, values }).revisions;
    revisions.into_iter().filter_map(|it| it.value).collect()
}

fn amend(values: &[&'static str], spared: &[u64], unchanged_since: u64) -> Write {
    let amendment = Amendment {
        values: values.iter().copied().map(Bytes::from).collect(),
        labels: "value".into(),
        spared: spared.into(),
        copied: None,
        unchanged_since,
    };
    Write::new(
        "a",
        Action::Revise(Revise::Amend(amendment.into())),
        Condition::Always,
    )
}

fn label(name: &str, labels: &'static str, unchanged_since: u64) -> Write {
    let labels = labels.into();
    Write::new(
        name,
        Action::LabelKey {
            labels,
            unchanged_since,
            creates: None,
        },
        Condition::Always,
    )
}

fn change(name: &str, change: KeyChange) -> Write {
    Write::new(name, Action::Key(change), Condition::Always)
}

#[test]
fn of_two_amendments_from_one_reading_the_first_takes_one_block_and_the_second_does_nothing() {
    let mut scene = Scene::new();
    scene.forward([amend(&["x", "y"], &[], 0), amend(&["z"], &[], 0)]);
    let effects = |block: &Block| block.effects().len();
    assert_eq!(
        Vec::from_iter(scene.run().iter().map(effects).filter(|it| *it > 0)),
        [3]
    );
    assert_eq!(values(&mut scene), ["x", "y"]);
}

#[test]
fn an_amendment_past_the_quota_stores_no_part() {
    let mut scene = Scene::new();
    let version = scene.write(amend(&["x"], &[], 0)).into_result().unwrap();
    let quota = Quota {
        bytes: 100,
        ..Quota::default()
    };
    (scene.script).change_policy(PolicyChange::App(caller().app, quota));
    scene.script.confirm();
    assert_eq!(
        scene.write(amend(&["y", "x"], &[], version)),
        Outcome::QuotaExceeded
    );
    scene.write(amend(&["z"], &[], version));
    assert_eq!(values(&mut scene), ["x", "z"]);
}

#[test]
fn a_revision_stays_for_as_long_as_amendments_spare_it() {
    let mut scene = Scene::new();
    let mut outcome = scene.write(amend(&["dropped", "spared"], &[], 0));
    for _ in 0..6 {
        outcome = scene.write(amend(&["x", "y"], &[2], outcome.into_result().unwrap()));
    }
    assert_eq!(values(&mut scene)[..2], ["spared", "x"]);
    scene.write(amend(&["x", "y"], &[], outcome.into_result().unwrap()));
    assert_eq!(values(&mut scene)[0], "x");
}

#[test]
fn a_keys_labels_outlast_a_rotation_and_come_without_its_seeds() {
    let mut scene = Scene::new();
    let created = scene.write(change("k", KeyChange::Create(Kind::Hmac)));
    assert!(scene.write(label("k", "value", 0)).into_result().is_err());
    scene.write(label("k", "value", created.into_result().unwrap()));
    scene.write(change("k", KeyChange::Rotate));
    let history = history(&mut scene, Query::KeyLabels("k".into()));
    assert_eq!(history.labels, "value");
    assert_eq!(
        Vec::from_iter(history.revisions.iter().map(|it| it.value.is_some())),
        [false; 2]
    );
}

#[test]
fn an_alias_holds_its_name_until_its_labels_go_and_is_listed_apart() {
    let (mut scene, create) = (Scene::new(), KeyChange::Create(Kind::Aes256));
    scene.write(change("k", create));
    let version = scene.write(label("a", "value", 0)).into_result().unwrap();
    let mut names = |query| match find(&mut scene, query) {
        Found::Names(page) => Vec::from_iter(page.secrets.into_iter().map(|it| it.name)),
        _ => unreachable!(),
    };
    assert_eq!(
        names(Query::Keys {
            prefix: String::new(),
            after: None
        }),
        ["k"]
    );
    assert_eq!(
        names(Query::Aliases {
            prefix: String::new(),
            after: None
        }),
        ["a"]
    );
    assert_eq!(
        scene.write(change("a", create)),
        Outcome::KeyRefused(KeyRefusal::Exists)
    );
    scene.write(label("a", "", version));
    assert!(scene.write(change("a", create)).into_result().is_ok());
}

#[test]
fn a_copy_keeps_its_numbers_and_only_a_new_secret_keeps_its_dates() {
    let mut scene = Scene::new();
    let query = || Query::History {
        name: "a".into(),
        values: Values::None,
    };
    let mut copy = |number, updated_s| {
        let mut write = amend(&["x"], &[], history(&mut scene, query()).version);
        if let Action::Revise(Revise::Amend(it)) = &mut write.action {
            let revisions = vec![CopiedRevision {
                number,
                created_s: number,
                ..Default::default()
            }];
            it.copied = Some(Copied {
                revisions,
                updated_s,
                ..Default::default()
            });
        }
        scene.write(write).into_result().ok()?;
        (history(&mut scene, query()).revisions.pop()).map(|it| (it.number, it.created_s == number))
    };
    assert_eq!(copy(5, Copied::UNFINISHED), Some((5, true)));
    assert_eq!(copy(7, 7), Some((7, true)));
    assert_eq!(copy(7, 7), None);
    assert_eq!(copy(8, Copied::UNFINISHED), Some((8, false)));
    assert_eq!(copy(9, 9), Some((9, false)));
}

#[test]
fn no_put_takes_an_app_past_seven_quarters_of_an_unchanged_quota() {
    let mut scene = Scene::new();
    let quota = Quota {
        bytes: 50_000,
        ..Quota::of_new_app()
    };
    (scene.script).change_policy(PolicyChange::App(caller().app, quota));
    scene.script.confirm();
    for len in [49_000, 1, 1] {
        let (value, follows) = (vec![0; len].into(), None);
        scene.write(Write::new(
            "a",
            Action::Revise(Revise::Add { value, follows }),
            Condition::Always,
        ));
    }
    let mut put = |len| {
        scene.write(Write::new(
            "b",
            Action::put(vec![0; len]),
            Condition::Always,
        ))
    };
    assert_eq!(put(40_000), Outcome::QuotaExceeded);
    assert!(put(37_000).into_result().is_ok());
}
