//! AWS's stages, which the sequencer keeps for every writer.

use super::{secret::*, *};

fn rotating() -> Scene {
    let mut scene = Scene::keeping_deletes();
    scene.begin_rotation();
    scene
}

fn renote(scene: &mut Scene, note: Note) {
    let amendment = Amendment {
        labels: note.within(&[]).unwrap(),
        unchanged_since: scene.history(Values::None).version,
        ..Amendment::default()
    };
    scene
        .revise(Revise::Amend(amendment.into()))
        .into_result()
        .unwrap();
}

fn configure(keep: Option<u32>, labels: Option<Bytes>) -> Revise {
    let must_follow = None;
    Revise::Configure {
        change: SettingsChange { keep, must_follow },
        labels,
        unchanged_since: None,
    }
}

#[test]
fn a_delete_or_a_destroy_takes_a_versions_copies_along() {
    let mut scene = rotating();
    scene.script.disk.make_cold(|| ());
    scene.revise(Revise::Delete(None));
    scene.revise(Revise::Destroy(vec![1]));
    let revisions = scene.history(Values::None).revisions;
    let states = revisions
        .iter()
        .map(|it| (it.deleted_s.is_some(), it.is_destroyed));
    let (hidden, gone) = ((true, false), (false, true));
    assert_eq!(
        Vec::from_iter(states),
        [gone, hidden, (false, false), gone, hidden]
    );
}

#[test]
fn a_destroy_finds_the_copies_of_a_version_that_is_no_longer_kept() {
    let mut scene = rotating();
    scene.put_all(&["later"; 7]);
    scene.revise(Revise::Delete(Some(vec![1])));
    scene.revise(Revise::Undelete(vec![1]));
    assert_eq!(scene.readable()[..3], ["pending", "former", "current"]);
    scene.revise(Revise::Destroy(vec![1, 2]));
    assert_eq!(scene.readable()[..2], ["pending", "later"]);
}

#[test]
fn no_lifetime_begins_on_a_secret_that_is_only_noted_as_deleted() {
    let mut scene = rotating();
    scene.revise(Revise::Destroy(vec![5]));
    renote(
        &mut scene,
        Note {
            deleted_s: Some(1),
            newest: 5,
            ..Note::default()
        },
    );
    assert_eq!(scene.write(put("db", Some(60))), Outcome::Restorable);
}

#[test]
fn a_lifetime_is_refused_after_awss_delete_and_not_after_vaults_of_a_tagged_secret() {
    for is_awss in [true, false] {
        let (mut scene, mut note) = (Scene::new(), Note::default());
        scene.write(put("db", is_awss.then_some(9000)));
        note.push("id", 1, false);
        renote(&mut scene, note);
        let whole = Revise::whole(1, scene.history(Values::None).version);
        scene.revise(Revise::Delete(is_awss.then_some(whole)));
        assert_eq!(is_mismatch(scene.write(put("db", Some(60)))), is_awss);
    }
}

#[test]
fn versions_with_the_same_bytes_each_have_their_own_copies() {
    for (named, destroyed) in [(5, &[2, 5][..]), (4, &[1, 4]), (3, &[3])] {
        let mut scene = Scene::keeping_deletes();
        scene.put_all(&["same", "same"]);
        let put = scene.pending_put("same", "same");
        scene.write(put);
        scene.revise(Revise::Destroy(vec![named]));
        let revisions = scene.history(Values::None).revisions;
        let gone = revisions.iter().filter(|it| it.is_destroyed);
        assert_eq!(Vec::from_iter(gone.map(|it| it.number)), destroyed);
    }
}

#[test]
fn a_version_for_which_the_note_has_no_room_is_no_copy() {
    let (mut scene, mut note) = (Scene::keeping_deletes(), Note::default());
    scene.put_all(&["same", "same", "last"]);
    note.push("second", 2, false);
    renote(&mut scene, Note { newest: 2, ..note });
    scene.revise(Revise::Destroy(vec![1]));
    assert_eq!(scene.readable(), ["same", "last"]);
}

#[test]
fn a_later_put_of_the_same_value_is_no_copy() {
    let mut scene = rotating();
    scene.put_all(&["current"]);
    scene.revise(Revise::Destroy(vec![2]));
    assert_eq!(scene.readable(), ["former", "pending", "former", "current"]);
}

#[test]
fn naming_only_a_copy_of_the_newest_version_is_refused() {
    let mut scene = rotating();
    assert!(is_mismatch(scene.revise(Revise::Destroy(vec![1, 2]))));
    assert!(!is_mismatch(scene.revise(Revise::Undelete(vec![2]))));
    assert_eq!(scene.readable().len(), 5);
    scene.revise(Revise::Destroy(vec![2, 5]));
    assert_eq!(scene.readable(), ["former", "pending", "former"]);
}

#[test]
fn a_delete_of_the_whole_secret_hides_all_and_its_undoing_opens_nothing_else() {
    let mut scene = Scene::keeping_deletes();
    scene.put_all(&["before", "meanwhile", "kept", "current"]);
    let whole = |scene: &mut Scene| Revise::whole(4, scene.history(Values::None).version);
    scene.revise(Revise::Delete(Some(vec![1])));
    let stale = whole(&mut scene);
    scene.revise(Revise::Delete(Some(stale.clone())));
    assert!(scene.readable().is_empty());
    scene.revise(Revise::Delete(Some(vec![2])));
    assert!(is_mismatch(scene.revise(Revise::Undelete(stale))));
    let fresh = whole(&mut scene);
    scene.revise(Revise::Undelete(fresh));
    assert_eq!(scene.readable(), ["kept", "current"]);
}

#[test]
fn a_staged_version_outlasts_every_writers_puts() {
    let mut scene = rotating();
    scene.revise(configure(Some(1), None));
    scene.put_all(&["a", "b"]);
    assert_eq!(scene.readable(), ["pending", "a", "b"]);
    let (value, follows) = ("c".into(), None);
    scene.revise(Revise::Add { value, follows });
    assert_eq!(scene.readable(), ["pending", "c"]);
    assert_eq!(scene.get(Which::Previous), None);
}

#[test]
fn labels_that_would_erase_the_stages_are_refused() {
    let (mut scene, tags) = (rotating(), Bytes::from(r#"{"owner":"payments"}"#));
    let history = scene.history(Values::None);
    assert!(is_mismatch(
        scene.revise(configure(None, Some(tags.clone())))
    ));
    let amendment = Amendment {
        labels: tags.clone(),
        unchanged_since: history.version,
        ..Amendment::default()
    };
    assert!(is_mismatch(scene.revise(Revise::Amend(amendment.into()))));
    let with_note = Note::of(&history.labels).unwrap().within(&tags);
    scene.revise(configure(None, with_note.clone()));
    assert_eq!(Some(scene.history(Values::None).labels), with_note);
}

#[test]
fn labels_may_replace_a_note_that_only_an_import_left() {
    let (mut scene, imported) = (Scene::new(), Some(1));
    renote(
        &mut scene,
        Note {
            imported,
            ..Note::default()
        },
    );
    scene.revise(configure(None, Some("{}".into())));
    assert_eq!(scene.history(Values::None).labels, "{}");
}

#[test]
fn a_pending_put_is_one_change_and_leaves_the_lifetime_and_the_previous_value() {
    for former in [&["former"][..], &[]] {
        let mut scene = Scene::new();
        scene.put_all(former);
        scene.write(put("db", Some(60)));
        let end_ms = scene.history(Values::Writers).expires_ms.unwrap();
        let put = scene.pending_put("pending", "value");
        assert_eq!(scene.told_of(put), [true]);
        assert_eq!(scene.history(Values::Writers).expires_ms, Some(end_ms));
        assert_eq!(Vec::from_iter(scene.get(Which::Previous)), former);
    }
}

#[test]
fn no_lifetime_begins_on_a_secret_that_is_deleted_whole() {
    for is_of_old_agent in [false, true] {
        let mut scene = rotating();
        let whole = Revise::whole(5, scene.history(Values::None).version);
        scene.revise(Revise::Delete((!is_of_old_agent).then_some(whole)));
        assert_eq!(scene.write(put("db", Some(60))), Outcome::Restorable);
        scene.act(Action::Delete);
        assert!(scene.write(put("db", Some(60))).into_result().is_ok());
    }
}

#[test]
fn an_undelete_of_the_newest_undoes_all_of_a_whole_delete_once() {
    let mut scene = rotating();
    let whole = Revise::whole(5, scene.history(Values::None).version);
    scene.revise(Revise::Delete(Some(whole)));
    scene.revise(Revise::Undelete(vec![5]));
    assert_eq!(scene.readable().len(), 5);
    scene.revise(Revise::Delete(Some(vec![3, 5])));
    scene.revise(Revise::Undelete(vec![5]));
    assert!(!scene.readable().contains(&"pending".into()));
}

#[test]
fn a_destroy_finds_the_copies_that_a_new_secret_has_inherited() {
    let mut scene = rotating();
    scene.act(Action::Delete);
    scene.put_all(&["new"]);
    // An agent of 0.5.0 writes the note back without the sequencer's fields.
    renote(&mut scene, Note::default());
    scene.revise(Revise::Destroy(vec![5]));
    scene.revise(Revise::Undelete(vec![2, 3]));
    assert_eq!(scene.readable(), ["pending", "new"]);
}

#[test]
fn inherited_copies_stay_copies_after_the_new_secret_has_expired() {
    for way in ["at once", "deleted", "swept", "taken again"] {
        let mut scene = rotating();
        scene.act(Action::Delete);
        scene.write(put("db", Some(60)));
        scene.move_clocks(START + 120_000);
        scene.script.disk.make_cold(|| ());
        match way {
            "deleted" => _ = scene.act(Action::Delete),
            "taken again" => scene.put_all(&["new"]),
            "swept" => {
                let version = scene.history(Values::Writers).version;
                scene.move_clocks(START + DAY / 2);
                scene.write(put("other", None));
                (1..4).for_each(|it| scene.move_clocks(START + DAY / 2 + 1000 * it));
                assert!(scene.history(Values::Writers).version > version);
            }
            _ => {}
        }
        scene.revise(Revise::Undelete(vec![1, 2, 3, 4, 5]));
        scene.revise(Revise::Destroy(vec![1]));
        assert_eq!(
            scene.readable()[..3],
            ["current", "pending", "current"],
            "{way}"
        );
    }
}
