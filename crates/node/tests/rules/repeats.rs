//! A write whose caller has repeated it under another id, as at another agent.

use std::{sync::Arc, time::Duration};

use kedge_core::{
    log::Block,
    named::KeyChange,
    policy::{Caller, PolicyChange, Quota},
    revise::{Amendment, Revise},
    session::ToNode,
    write::{Action, Condition, Outcome, Part, Write, WriteId},
};
use kedge_node::{ClientWrite, Forwarded, HashedWrite, Message, Output};
use kedge_testkit::script::*;

use super::lifetimes::Scene;

impl Scene {
    /// It is on its way from now on.
    fn attempt(&self, caller: Caller, write: &Write) -> ClientWrite {
        let hash = |bytes: &[u8]| secret().digest_key().value_hash(bytes);
        let mut id = WriteId::new(self.script.stamp.head.height, None, &mut rand::rng());
        id.may_be_repeated = true;
        ClientWrite {
            caller: Arc::new(caller),
            id,
            hashed: Arc::new(HashedWrite {
                request_hash: hash(&kedge_core::wire::encode(write)),
                value_hash: hash(write.action.value().map_or(&[], |it| it)),
                generated: None,
                write: write.clone(),
            }),
        }
    }

    /// As this release's library sends it.
    fn told(&self, write: &Write, series: Option<u64>) -> ClientWrite {
        let mut job = self.attempt(caller(), write);
        (job.id.call, job.id.series) = (write.intent(), series);
        job
    }

    fn arrive(&mut self, ticket: u64, job: ClientWrite) {
        let (term, job) = (self.script.stamp.term, Some(job));
        let writes = vec![Forwarded { ticket, job }];
        (self.script).hear(
            self.script.process(OTHER),
            Message::Forward { term, writes },
        );
    }

    /// What is decided in a tenth of a second, by ticket.
    fn decided_soon(&mut self) -> Vec<(u64, Outcome)> {
        self.decided_within(10)
    }

    fn decided_within(&mut self, moments: u32) -> Vec<(u64, Outcome)> {
        let script = &mut self.script;
        for _ in 0..moments {
            script.pass(MOMENT);
            (script.last_block().iter()).for_each(|block| script.anchor(block));
            script.tell(ToNode::Notice(script.stamp));
        }
        let mut decided = Vec::new();
        for output in (script.outputs).extract_if(.., |it| matches!(it, Output::Applied(_))) {
            let Output::Applied(block) = output else {
                continue;
            };
            decided.extend(block.receipts().iter().map(|it| (it.ticket, it.outcome)));
        }
        decided
    }

    fn deliver(&mut self, job: ClientWrite) -> Outcome {
        self.arrive(0, job);
        let blocks = self.run();
        blocks
            .iter()
            .flat_map(Block::receipts)
            .next()
            .unwrap()
            .outcome
    }

    fn send(&mut self, write: &Write) -> Outcome {
        self.deliver(self.attempt(caller(), write))
    }
}

fn always(name: &str, action: Action) -> Write {
    Write::new(name, action, Condition::Always)
}

fn put(value: &'static str) -> Write {
    always("db", Action::put(value))
}

#[test]
fn a_write_in_doubt_undoes_nothing_that_has_followed_its_repeat() {
    let key = |change| always("key", Action::Key(change));
    let purge = always("db", Action::Revise(Revise::Purge));
    for (late, next) in [
        (put("old"), put("new")),
        (put("leaked"), purge.clone()),
        (purge, put("new")),
        (key(KeyChange::Enable), key(KeyChange::Disable)),
        (Write::batch(vec![Part::put("db", "old")]), put("new")),
    ] {
        let mut scene = Scene::new();
        scene.forward([key(KeyChange::Create(Default::default()))]);
        scene.run();
        let held = scene.attempt(caller(), &late);
        scene.send(&late);
        scene.write(next).into_result().unwrap();
        assert_eq!(scene.deliver(held.clone()), Outcome::Overtaken);
        scene.send(&late).into_result().unwrap();
        assert_eq!(scene.deliver(held), Outcome::Overtaken);
    }
}

#[test]
fn a_repeat_may_have_another_idempotency_key_and_other_dates() {
    let keyed = |write: Write| {
        ["first", "repeat"].map(|id| Write {
            idempotency_key: Some(id.into()),
            ..write.clone()
        })
    };
    let key = |change| always("key", Action::Key(change));
    let purge = always("db", Action::Revise(Revise::Purge));
    let create = |labels: &'static str| {
        let amendment = Amendment {
            values: vec!["leaked".into()],
            labels: labels.into(),
            ..Default::default()
        };
        always("db", Action::Revise(Revise::Amend(amendment.into())))
    };
    for ([late, repeat], next) in [
        (keyed(key(KeyChange::Enable)), key(KeyChange::Disable)),
        (keyed(purge.clone()), put("new")),
        ([r#"{"at": "1"}"#, r#"{"at": "2"}"#].map(create), purge),
    ] {
        let mut scene = Scene::new();
        scene.forward([key(KeyChange::Create(Default::default()))]);
        scene.run();
        let held = scene.attempt(caller(), &late);
        scene.send(&repeat);
        scene.write(next).into_result().unwrap();
        assert_eq!(scene.deliver(held), Outcome::Overtaken);
    }
}

#[test]
fn a_late_attempt_brings_no_deleted_alias_back() {
    let label = |labels: &'static str, unchanged_since| {
        let (labels, creates) = (labels.into(), None);
        always(
            "alias/a",
            Action::LabelKey {
                labels,
                unchanged_since,
                creates,
            },
        )
    };
    let mut scene = Scene::new();
    let held = scene.attempt(caller(), &label("made at 1", 0));
    let version = scene.send(&label("made at 2", 0)).into_result().unwrap();
    scene.send(&label("", version)).into_result().unwrap();
    assert_eq!(scene.deliver(held), Outcome::Overtaken);
}

#[test]
fn the_next_sequencer_knows_of_the_repeat() {
    let mut scene = Scene::new();
    let held = scene.attempt(caller(), &put("old"));
    scene.send(&put("old"));
    scene.write(put("new"));
    scene.script.begin_term(ME);
    scene.run();
    assert_eq!(scene.deliver(held), Outcome::Overtaken);
    scene.send(&put("old")).into_result().unwrap();
}

#[test]
fn the_same_writes_at_once_all_apply_and_each_only_once() {
    let mut scene = Scene::new();
    let all = [(); 3].map(|()| scene.attempt(caller(), &put("same")));
    let versions = all
        .clone()
        .map(|it| scene.deliver(it).into_result().unwrap());
    assert!(versions.is_sorted_by(|a, b| a < b));
    assert_eq!(
        all.map(|it| scene.deliver(it).into_result().unwrap()),
        versions
    );
}

#[test]
fn a_refused_third_call_does_not_let_the_first_attempt_in() {
    let mut scene = Scene::new();
    let of_call = |scene: &Scene, condition| {
        let mut job = scene.attempt(caller(), &Write::new("db", Action::put("old"), condition));
        job.id.call = Some([7; 16]);
        job
    };
    let held = of_call(&scene, Condition::Always);
    scene
        .deliver(of_call(&scene, Condition::Always))
        .into_result()
        .unwrap();
    scene.write(put("new"));
    scene
        .deliver(of_call(&scene, Condition::Absent))
        .into_result()
        .unwrap_err();
    assert_eq!(scene.deliver(held), Outcome::Overtaken);
}

#[test]
fn nor_does_a_third_call_that_is_answered_from_memory() {
    let [late, repeat] = ["first", "repeat"].map(|id| Write {
        idempotency_key: Some(id.into()),
        ..always("db", Action::Revise(Revise::Purge))
    });
    let mut scene = Scene::new();
    let held = scene.attempt(caller(), &late);
    scene.send(&repeat).into_result().unwrap();
    scene.write(put("new")).into_result().unwrap();
    scene.send(&repeat).into_result().unwrap();
    assert_eq!(scene.deliver(held), Outcome::Overtaken);
}

#[test]
fn the_same_refused_calls_at_once_do_not_overtake_each_other() {
    let create = Write::new("db", Action::put("first"), Condition::Absent);
    let mut scene = Scene::new();
    scene.send(&create).into_result().unwrap();
    scene.write(put("new")).into_result().unwrap();
    for job in [(); 3].map(|()| scene.attempt(caller(), &create)) {
        let outcome = scene.deliver(job);
        assert!(
            matches!(outcome, Outcome::VersionMismatch { .. }),
            "{outcome:?}"
        );
    }
}

#[test]
fn another_apps_same_write_is_no_repeat() {
    let (mut scene, mut other) = (Scene::new(), caller());
    other.app = "other".parse().unwrap();
    (scene.script).change_policy(PolicyChange::App(other.app.clone(), Quota::default()));
    scene.run();
    let held = scene.attempt(other, &put("guess"));
    scene.send(&put("guess"));
    scene.deliver(held).into_result().unwrap();
}

#[test]
fn a_keyed_write_that_has_applied_is_never_told_that_it_was_overtaken() {
    let keyed = |key: &str| Write {
        idempotency_key: Some(key.into()),
        ..put("on")
    };
    let mut scene = Scene::new();
    let as_one_call = |mut job: ClientWrite| {
        job.id.call = Some(kedge_core::ids::Hash::of_bytes(b"the same").truncated());
        job
    };
    let first = scene.deliver(as_one_call(scene.attempt(caller(), &keyed("first"))));
    let [repeat, held] =
        ["first", "held"].map(|it| as_one_call(scene.attempt(caller(), &keyed(it))));
    scene.deliver(as_one_call(scene.attempt(caller(), &keyed("twin"))));
    scene.send(&put("off"));
    assert!(matches!(first, Outcome::Done { .. }));
    assert_eq!(scene.deliver(repeat), first);
    assert_eq!(scene.deliver(held), Outcome::Overtaken);
}

#[test]
fn a_repeat_may_add_a_condition_a_key_or_a_lifetime() {
    let adding = |condition, write: &Write| Write {
        condition,
        idempotency_key: Some("added".into()),
        ..write.clone()
    };
    let (value, ttl_seconds) = ("old".into(), Some(600));
    let delete = always("db", Action::Delete);
    let parts = [Part::put("db", "old"), Part::delete("other")];
    let changed = Part {
        condition: Condition::Present,
        ..parts[0].clone()
    };
    for (late, repeat) in [
        (put("old"), adding(Condition::Present, &put("old"))),
        (put("old"), adding(Condition::Absent, &put("old"))),
        (put("old"), always("db", Action::Put { value, ttl_seconds })),
        (delete.clone(), adding(Condition::Present, &delete)),
        (
            Write::batch(parts.to_vec()),
            Write::batch(vec![parts[1].clone(), changed]),
        ),
    ] {
        let mut scene = Scene::new();
        scene.write(put("first"));
        let held = [scene.told(&late, None), scene.attempt(caller(), &late)];
        scene.deliver(scene.told(&repeat, None));
        scene.write(put("new")).into_result().unwrap();
        assert_eq!(held.map(|it| scene.deliver(it)), [Outcome::Overtaken; 2]);
    }
}

#[test]
fn a_write_that_names_the_last_change_is_not_overtaken() {
    let mut scene = Scene::new();
    let birth = scene.script.stamp.head.height;
    scene.deliver(scene.told(&put("on"), None));
    let version = scene.write(put("off")).into_result().unwrap();
    let mut job = scene.told(
        &Write {
            condition: Condition::Version(version),
            ..put("on")
        },
        None,
    );
    job.id.birth = birth;
    scene.deliver(job).into_result().unwrap();
}

fn lock() -> Write {
    Write::new("db", Action::put("held"), Condition::Absent)
}

/// A near worker takes the lock and frees it, while far ones of these series are on their way.
fn with_overtaken(series: &[Option<u64>]) -> Scene {
    let mut scene = Scene::new();
    let far = Vec::from_iter(series.iter().map(|it| scene.told(&lock(), *it)));
    scene
        .deliver(scene.told(&lock(), None))
        .into_result()
        .unwrap();
    scene
        .write(always("db", Action::Delete))
        .into_result()
        .unwrap();
    far.into_iter().for_each(|it| scene.arrive(0, it));
    assert_eq!(
        scene.decided_soon(),
        vec![(0, Outcome::Overtaken); series.len()]
    );
    scene
}

#[test]
fn the_same_writes_wait_for_those_that_were_overtaken_twice_and_the_first_of_those_wins() {
    let mut scene = with_overtaken(&[Some(1), Some(2)]);
    scene.arrive(3, scene.told(&lock(), None));
    scene.arrive(2, scene.told(&lock(), Some(2)));
    scene.arrive(4, scene.told(&always("other", Action::put("held")), None));
    assert!(matches!(
        scene.decided_soon()[..],
        [(4, Outcome::Done { .. })]
    ));
    scene.arrive(1, scene.told(&lock(), Some(1)));
    let decided = scene.decided_soon();
    let version = decided[0].1.into_result().unwrap();
    let taken = Outcome::VersionMismatch {
        current: Some(version),
    };
    assert_eq!(
        decided,
        [(1, Outcome::Done { version }), (2, taken), (3, taken)]
    );
}

/// As a near caller does, who sends it anew after each refusal. Returns how long each attempt waited.
fn take_the_lock(scene: &mut Scene) -> Vec<Duration> {
    let mut waits = Vec::new();
    while waits.len() < 10 {
        scene.arrive(0, scene.told(&lock(), waits.first().map(|_| 9)));
        let answer = (1..=100).find_map(|it| Some((it, scene.decided_within(1).pop()?.1)));
        let (moments, outcome) = answer.unwrap();
        waits.push(MOMENT * moments);
        if outcome != Outcome::Overtaken {
            outcome.into_result().unwrap();
            break;
        }
    }
    waits
}

#[test]
fn they_wait_only_for_a_while_and_not_for_a_first_attempt() {
    for (series, attempts, each_ms) in [(None, 1, 0..=100), (Some(1), 3, 301..=600)] {
        let waits = take_the_lock(&mut with_overtaken(&[series]));
        assert_eq!(waits.len(), attempts);
        let is_within = |it: &Duration| each_ms.contains(&it.as_millis());
        assert!(waits.iter().all(is_within), "{waits:?}");
        let sum: Duration = waits.iter().sum();
        assert!(sum <= Duration::from_millis(1500), "{waits:?}");
    }
}

#[test]
fn a_write_that_comes_back_too_late_undoes_nothing() {
    let mut scene = with_overtaken(&[Some(1)]);
    let held = scene.told(&lock(), Some(1));
    take_the_lock(&mut scene);
    scene
        .write(always("db", Action::Delete))
        .into_result()
        .unwrap();
    assert_eq!(scene.deliver(held), Outcome::Overtaken);
}

#[test]
fn a_held_write_undoes_no_later_lifetime_of_the_same_value() {
    let single = |ttl_seconds| {
        always(
            "db",
            Action::Put {
                value: "same".into(),
                ttl_seconds,
            },
        )
    };
    let batch = |ttl_seconds| {
        Write::batch(vec![Part {
            ttl_seconds,
            ..Part::put("db", "same")
        }])
    };
    for write in [single, batch] {
        for (late, next) in [(Some(600), None), (None, Some(600))] {
            let mut scene = Scene::new();
            let held = scene.told(&write(late), None);
            for it in [late, next] {
                scene
                    .deliver(scene.told(&write(it), None))
                    .into_result()
                    .unwrap();
            }
            assert_eq!(scene.deliver(held), Outcome::Overtaken);
        }
    }
}

#[test]
fn a_repeat_that_tells_no_intent_stops_an_attempt_that_told_it() {
    let mut scene = Scene::new();
    let held = scene.told(&put("old"), None);
    scene.send(&put("old"));
    scene.write(put("new"));
    assert_eq!(scene.deliver(held), Outcome::Overtaken);
}

#[test]
fn a_write_that_takes_over_half_a_second_to_come_back_gets_its_turn() {
    for tenths in [6, 12] {
        let mut scene = with_overtaken(&[Some(1)]);
        let far = scene.told(&lock(), Some(1));
        scene.arrive(0, scene.told(&lock(), None));
        for _ in 0..tenths {
            for (_, outcome) in scene.decided_soon() {
                assert_eq!(outcome, Outcome::Overtaken);
                scene.arrive(0, scene.told(&lock(), Some(2)));
            }
        }
        scene.arrive(1, far);
        assert!(matches!(
            scene.decided_soon()[..],
            [
                (1, Outcome::Done { .. }),
                (0, Outcome::VersionMismatch { .. })
            ]
        ));
    }
}

#[test]
#[should_panic(expected = "overtaken again")]
fn known_issue_a_write_that_takes_over_1500_ms_to_come_back_gets_no_turn() {
    let mut scene = with_overtaken(&[Some(1)]);
    let far = scene.told(&lock(), Some(1));
    take_the_lock(&mut scene);
    scene.write(always("db", Action::Delete));
    assert!(scene.deliver(far) != Outcome::Overtaken, "overtaken again");
}
