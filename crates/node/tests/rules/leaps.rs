//! The numbers that a sequencer gives out after a cold start or a failover.

use std::{collections::BTreeSet, sync::Arc};

use kedge_core::{
    error::Code,
    format::Format,
    generations::{CHOICES, Generations, PER_ERA, TERM_GAP, last_client_version},
    limits::MAX_NAME_BYTES,
    log::Block,
    named::{KeyChange, KeyRefusal, Kind},
    revise::Revise,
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

pub fn restart(scene: &mut Scene, edit: impl FnOnce(&mut Generations)) {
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
    scene.write(write("a", Action::put("value")))
}

pub fn write(name: &str, action: Action) -> Write {
    Write::new(name, action, Condition::Always)
}

/// The next block with a receipt. Only those before it are anchored.
pub fn await_decision(script: &mut Script) -> Block {
    for _ in 0..3 {
        script.pass(MOMENT);
        let block = script.last_block().unwrap();
        if !block.receipts().is_empty() {
            return block;
        }
        script.anchor(&block);
        script.confirm();
    }
    panic!("it is not decided")
}

/// The write's outcome in a block that a failover then drops.
pub fn dropped(scene: &mut Scene, write: Write) -> Outcome {
    scene.forward([write]);
    let block = await_decision(&mut scene.script);
    next_term(scene);
    block.receipts()[0].outcome
}

pub fn change_key(scene: &mut Scene, name: &str, change: KeyChange) -> Result<u64, Outcome> {
    let outcome = scene.write(write(name, Action::Key(change)));
    outcome.added().map(|it| it.number).ok_or(outcome)
}

#[test]
fn versions_leap_once_and_only_with_a_write() {
    let mut scene = Scene::new();
    let before = put(&mut scene).into_result().unwrap();
    restart(&mut scene, |_| {});
    assert_eq!(scene.script.header.version, before);
    let start = scene.script.view.policy.generations.leaps.version;
    assert!(start > 1 << 33);
    (0..3).for_each(|_| next_term(&mut scene));
    let first = put(&mut scene).into_result().unwrap();
    assert!((start + 1..=start + TERM_GAP + CHOICES).contains(&first));
    assert_eq!(put(&mut scene), Outcome::Done { version: first + 1 });
}

#[test]
fn no_term_reuses_the_version_of_a_dropped_block() {
    let mut scene = Scene::new();
    put(&mut scene);
    let versions = [(); 4].map(|()| {
        let outcome = dropped(&mut scene, write("a", Action::put("value")));
        outcome.into_result().unwrap()
    });
    assert!(versions[1..].iter().all(|it| *it >= versions[0] + TERM_GAP));
    assert_eq!(BTreeSet::from(versions).len(), 4);
}

#[test]
fn a_failover_skips_only_the_numbers_of_the_seeds_that_it_drops() {
    let (mut scene, create) = (Scene::new(), KeyChange::Create(Kind::Aes256));
    for (change, number) in [(create, 1), (KeyChange::Rotate, 3)] {
        let outcome = dropped(&mut scene, write("k", Action::Key(change)));
        assert_eq!(outcome.added().unwrap().number, number);
        assert_eq!(change_key(&mut scene, "k", change), Ok(number + 1));
    }
    next_term(&mut scene);
    assert_eq!(change_key(&mut scene, "k", KeyChange::Rotate), Ok(5));
    assert_eq!(change_key(&mut scene, "new", create), Ok(1));
}

/// Release 0.5.0 left nothing of a key that it destroyed, and rolling upgrades need no cold start.
#[test]
fn a_key_leaps_once_where_an_early_release_may_have_destroyed_one_of_its_name() {
    for (format, leaps) in [(Format::V5, true), (Format::V6, false)] {
        let mut script = Script::serving_at(format);
        script.begin_term(ME);
        let mut scene = Scene::of(script);
        let first = change_key(&mut scene, "k", KeyChange::Create(Kind::Aes256)).unwrap();
        assert_eq!(first > PER_ERA.into(), leaps);
        assert_eq!(
            change_key(&mut scene, "k", KeyChange::Rotate),
            Ok(first + 1)
        );
    }
}

#[test]
fn no_seed_is_made_before_its_reservation_is_anchored() {
    let mut scene = Scene::new();
    let create = || write("k", Action::Key(KeyChange::Create(Kind::Aes256)));
    scene.forward([create(), create()]);
    scene.script.pass(MOMENT);
    let block = scene.script.last_block().unwrap();
    assert!(!block.is_empty() && block.receipts().is_empty());
}

#[test]
fn changes_at_once_share_a_wait_and_leave_no_gap() {
    let (mut scene, name) = (Scene::new(), "k".repeat(MAX_NAME_BYTES));
    let mut numbers = |change| {
        scene.forward(vec![write(&name, Action::Key(change)); 3]);
        let blocks = scene.run();
        let block = blocks.iter().find(|it| !it.receipts().is_empty()).unwrap();
        let added = block.receipts().iter().filter_map(|it| it.outcome.added());
        Vec::from_iter(added.map(|it| it.number))
    };
    assert_eq!(numbers(KeyChange::Create(Kind::Aes256)), [1]);
    assert_eq!(numbers(KeyChange::Rotate), [2, 3, 4]);
}

/// A known issue: see docs/internals/numbers.md. Vault's clients compute these numbers, so they can't leap.
#[test]
#[should_panic(expected = "one number for two values")]
fn known_issue_vaults_kv_numbers_repeat_after_an_unnoticed_rollback() {
    let add = |scene: &mut Scene, value: &'static str| {
        let (value, follows) = (value.into(), None);
        let outcome = scene.write(write("a", Action::Revise(Revise::Add { value, follows })));
        outcome.added().unwrap().number
    };
    let [mut lost, mut restored] = [Scene::new(), Scene::new()];
    assert_eq!([add(&mut lost, "old"), add(&mut restored, "old")], [1; 2]);
    restart(&mut restored, |_| {});
    let numbers = [add(&mut lost, "lost"), add(&mut restored, "new")];
    assert!(numbers[0] != numbers[1], "one number for two values");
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
    let start_at = |version| {
        let mut scene = Scene::new();
        restart(&mut scene, |it| it.leaps.version = version);
        scene
    };
    // Every scene draws the same leap for its term.
    let leap = put(&mut start_at(0)).into_result().unwrap();
    let version = last_client_version(0);
    let mut scene = start_at(version - leap);
    assert_eq!(put(&mut scene), Outcome::Done { version });
    for _ in 0..2 {
        let error = put(&mut scene).into_result().unwrap_err();
        assert!(error.code == Code::QuotaExceeded && error.message.contains("kedge recover"));
        next_term(&mut scene);
    }

    scene.script.view.era += 1;
    scene.script.stamp.era += 1;
    scene.script.replace(OTHER);
    next_term(&mut scene);
    let skipped = put(&mut scene).into_result().unwrap() - (1 << 40);
    assert!((1..=TERM_GAP + CHOICES).contains(&skipped));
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
