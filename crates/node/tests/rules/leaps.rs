//! The numbers that a sequencer gives out after a cold start.

use std::sync::Arc;

use kedge_core::{
    error::Code,
    generations::{Generations, last_client_version},
    named::{KeyChange, KeyRefusal, Kind},
    write::{Action, Condition, Outcome, Write},
};
use kedge_testkit::script::*;

use crate::lifetimes::Scene;

pub fn start_cold(script: &mut Script, edit: impl FnOnce(&mut Generations)) {
    script.start_cold(1 << 24);
    let view = &mut script.view;
    let generations = Arc::make_mut(&mut view.policy).generations.edit();
    generations.leap(&view.branches, view.era);
    edit(generations);
    script.confirm();
}

fn restart(scene: &mut Scene, edit: impl FnOnce(&mut Generations)) {
    scene.script.stamp.sequencer = None;
    start_cold(&mut scene.script, edit);
    next_term(scene);
}

fn next_term(scene: &mut Scene) {
    scene.script.outputs.clear();
    scene.script.begin_term(ME);
    assert!(!scene.run().is_empty());
}

fn put(scene: &mut Scene) -> Outcome {
    let (value, ttl_seconds) = ("value".into(), None);
    scene.write(Write::new(
        "a",
        Action::Put { value, ttl_seconds },
        Condition::Always,
    ))
}

fn change_key(scene: &mut Scene, name: &str, change: KeyChange) -> Result<u64, Outcome> {
    let outcome = scene.write(Write::new(name, Action::Key(change), Condition::Always));
    outcome.added().map(|it| it.number).ok_or(outcome)
}

#[test]
fn versions_leap_once_and_only_with_a_write() {
    let mut scene = Scene::new();
    assert_eq!(put(&mut scene), Outcome::Done { version: 1 });
    restart(&mut scene, |_| {});
    assert_eq!(scene.script.header.version, 1);
    let start = scene.script.view.policy.generations.leaps.version;
    assert!(start > 1 << 33);
    for version in [start + 1, start + 2] {
        next_term(&mut scene);
        assert_eq!(put(&mut scene), Outcome::Done { version });
    }
}

#[test]
fn an_old_key_and_a_new_one_each_leap_once() {
    let (mut scene, create) = (Scene::new(), KeyChange::Create(Kind::Aes256));
    assert_eq!(change_key(&mut scene, "old", create), Ok(1));
    restart(&mut scene, |_| {});
    for (name, change) in [("old", KeyChange::Rotate), ("new", create)] {
        let leapt = change_key(&mut scene, name, change).unwrap();
        assert!(leapt > 1000);
        assert_eq!(
            change_key(&mut scene, name, KeyChange::Rotate),
            Ok(leapt + 1)
        );
    }
}

#[test]
fn at_the_end_of_an_era_writes_are_refused_with_the_way_on() {
    let (mut scene, version) = (Scene::new(), last_client_version(0));
    restart(&mut scene, |it| it.leaps.version = version - 1);
    assert_eq!(put(&mut scene), Outcome::Done { version });
    let error = put(&mut scene).into_result().unwrap_err();
    assert!(error.code == Code::QuotaExceeded && error.message.contains("kedge recover"));

    scene.script.view.era += 1;
    scene.script.stamp.era += 1;
    scene.script.replace(OTHER);
    next_term(&mut scene);
    assert_eq!(
        put(&mut scene),
        Outcome::Done {
            version: (1 << 40) + 1
        }
    );
}

#[test]
fn a_key_without_a_next_number_is_not_rotated_and_stays() {
    let mut scene = Scene::new();
    change_key(&mut scene, "k", KeyChange::Create(Kind::Aes256)).unwrap();
    restart(&mut scene, |it| it.offset = u32::MAX - 1000);
    let refused = Outcome::KeyRefused(KeyRefusal::OutOfNumbers);
    assert_eq!(change_key(&mut scene, "k", KeyChange::Rotate), Err(refused));
    assert_eq!(change_key(&mut scene, "k", KeyChange::Enable), Ok(1));
}
