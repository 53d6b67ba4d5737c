//! The agent stores a secret's kind before it destroys a value, so no quota may refuse that.

use kedge_core::{
    log::ValueKind,
    policy::{PolicyChange, Quota},
    revise::{Revise, SettingsChange},
    write::{Action, Condition, Outcome, Write},
};
use kedge_testkit::script::*;

use crate::lifetimes::Scene;

#[test]
fn a_full_app_can_mark_its_labels_once() {
    let label = |scene: &mut Scene, labels: &'static str, unchanged_since| {
        let configure = Revise::Configure {
            change: SettingsChange::default(),
            labels: Some(labels.into()),
            unchanged_since,
        };
        scene.write(Write::new(
            "a",
            Action::Revise(configure),
            Condition::Always,
        ))
    };
    // The scene gives every value the hash of this one.
    let mut scene = Scene::new();
    let version = label(&mut scene, "value", None).into_result().ok();
    let quota = Quota {
        bytes: 1,
        ..Quota::default()
    };
    (scene.script).change_policy(PolicyChange::App(caller().app, quota));
    scene.script.confirm();
    for more in ["values", "other\n", "value\n\n"] {
        assert_eq!(label(&mut scene, more, version), Outcome::QuotaExceeded);
    }
    assert!(label(&mut scene, "value\n", version).into_result().is_ok());
}

#[test]
fn a_full_app_can_note_the_kind_of_the_value_that_it_has_read() {
    let mut scene = Scene::new();
    let mut put = || {
        let put = Write::new("a", Action::put("value"), Condition::Always);
        scene.write(put).into_result().unwrap()
    };
    let (former, newest) = (put(), put());
    let quota = Quota {
        bytes: 1,
        ..Quota::default()
    };
    (scene.script).change_policy(PolicyChange::App(caller().app, quota));
    scene.script.confirm();
    let mut note = |unchanged_since| {
        let note = Revise::NoteKind {
            kind: ValueKind::Plain,
            unchanged_since,
        };
        scene.write(Write::new("a", Action::Revise(note), Condition::Always))
    };
    assert!(matches!(note(former), Outcome::VersionMismatch { .. }));
    assert!(note(newest).into_result().is_ok());
}
