//! What becomes of the versions of a deleted secret that its app keeps.

use super::{secret::*, *};

fn deleted() -> Scene {
    let mut scene = Scene::keeping_deletes();
    scene.put_all(&["a", "b", "c"]);
    scene.act(Action::Delete);
    scene
}

#[test]
fn an_undelete_opens_only_the_versions_that_it_names() {
    let mut scene = deleted();
    scene.revise(Revise::Undelete(vec![99]));
    assert_eq!(scene.history(Values::All).version, 0);
    scene.revise(Revise::Undelete(vec![1]));
    assert_eq!(scene.readable(), ["a"]);
}

#[test]
fn a_destroy_reaches_a_kept_secret() {
    let mut scene = deleted();
    scene.revise(Revise::Destroy(vec![2]));
    assert_eq!(scene.history(Values::All).version, 0);
    scene.revise(Revise::Undelete(vec![1, 2, 3]));
    assert_eq!(scene.readable(), ["a", "c"]);
}

#[test]
fn undoing_a_soft_delete_undoes_no_forced_one() {
    let mut scene = deleted();
    let whole = Revise::whole(3, scene.history(Values::Writers).version);
    assert!(is_mismatch(scene.revise(Revise::Undelete(whole))));
    assert!(scene.readable().is_empty());
}

#[test]
fn a_new_secret_with_no_value_has_no_versions() {
    let mut scene = deleted();
    scene.revise(Revise::Configure {
        change: SettingsChange::default(),
        labels: None,
        unchanged_since: None,
    });
    assert!(scene.history(Values::None).revisions.is_empty());
    assert_eq!(scene.history(Values::Writers).revisions.len(), 3);
    let (value, follows) = ("new".into(), Some(0));
    scene.revise(Revise::Add { value, follows });
    assert_eq!(scene.readable(), ["new"]);
}

#[test]
fn a_secret_that_outlasts_its_heir_comes_back_as_a_change() {
    let mut scene = deleted();
    let brief = scene.write(put("db", Some(1))).into_result().unwrap();
    let undelete = Action::Revise(Revise::Undelete(vec![3]));
    scene.act(undelete.clone());
    scene.move_clocks(START + 60_000);
    assert_eq!(
        scene.told_of(Write::new("db", undelete, Condition::Absent)),
        [true]
    );
    assert!(scene.history(Values::None).revisions[2].version > brief);
}

#[test]
fn a_delete_while_cluster_time_is_behind_is_kept_for_its_whole_time() {
    let right_ms = START + 2 * DAY;
    for is_dated in [true, false] {
        let mut scene = Scene::keeping_deletes();
        scene.put_all(&["a"]);
        scene.clock_ms = is_dated.then_some(right_ms);
        scene.act(Action::Delete).into_result().unwrap();
        if !is_dated {
            let correction = [START + 60_000, right_ms].map(|it| (it / 1000) as u32);
            (scene.script).change_policy(PolicyChange::TimeCorrections(vec![correction.into()]));
        }
        for (later_ms, is_kept) in [(DAY - 600_000, true), (DAY + 600_000, false)] {
            scene.move_clocks(right_ms + later_ms);
            scene.write(put("other", None));
            scene.run();
            assert_eq!(scene.history(Values::Writers).version > 0, is_kept);
        }
    }
}
