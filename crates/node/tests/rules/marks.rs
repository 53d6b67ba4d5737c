//! The agent marks a secret's kind before it deletes, so no quota may refuse that.

use kedge_core::{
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
