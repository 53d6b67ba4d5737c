//! The writes of `rollback`, `restore` and `import`.

use kedge_core::{
    limits::MAX_VALUE_BYTES,
    revise::{Copied, CopiedRevision, Past},
    write::{Part, Restore, To},
};

use super::{secret::*, *};

fn restore(scene: &mut Scene, to: To) -> Restore {
    Restore {
        to,
        unchanged_since: scene.history(Values::Writers).version,
        expires_ms: None,
        labels: None,
        past: Default::default(),
    }
}

fn beside_a_put(restore: Restore) -> Write {
    let mut part = Part::restore("db", restore.clone());
    part.value = (restore.to == To::Given).then(|| "given".into());
    Write::batch(vec![Part::put("other", "value"), part])
}

#[test]
fn a_restore_brings_back_a_deleted_secrets_value_with_its_end_and_labels() {
    let mut scene = Scene::keeping_deletes();
    scene.put_all(&["hidden", "old", "good", "bad", "worse"]);
    scene.revise(Revise::Delete(Some(vec![1])));
    scene.act(Action::Delete);
    let good = Restore {
        expires_ms: Some(START + DAY),
        labels: Some("{}".into()),
        ..restore(&mut scene, To::Kept(3))
    };
    assert_eq!(scene.told_of(beside_a_put(good)), [true, true]);
    assert_eq!(scene.readable(), ["old", "good", "good"]);
    let history = scene.history(Values::Writers);
    assert_eq!(
        (history.expires_ms, history.labels),
        (Some(START + DAY), "{}".into())
    );

    let hide = restore(&mut scene, To::Hidden);
    assert_eq!(scene.told_of(beside_a_put(hide)), [true, false]);
    let in_place = restore(&mut scene, To::Kept(6));
    assert_eq!(scene.told_of(beside_a_put(in_place)), [true, true]);
    assert_eq!(scene.history(Values::Writers).expires_ms, None);
    let given = restore(&mut scene, To::Given);
    scene.write(beside_a_put(given));
    assert_eq!(scene.readable(), ["old", "good", "good", "given"]);
}

#[test]
fn a_restore_hides_what_its_past_had_hidden_with_the_copies_made_since() {
    for to in [To::Same, To::Kept(5)] {
        let mut scene = Scene::keeping_deletes();
        scene.begin_rotation();
        if to != To::Same {
            scene.act(Action::Delete);
        }
        let past = Past {
            newest: 2,
            hidden: vec![1],
            deletion: None,
        };
        let back = Restore {
            past,
            ..restore(&mut scene, to)
        };
        scene.write(beside_a_put(back));
        assert_eq!(scene.readable(), ["current", "pending", "current"]);
    }
}

#[test]
fn a_restore_to_awss_delete_hides_every_version_until_that_is_undone() {
    let mut scene = Scene::keeping_deletes();
    scene.put_all(&["old", "current"]);
    let deleted = restore(&mut scene, To::Deleted);
    assert_eq!(scene.told_of(beside_a_put(deleted)), [true, false]);
    assert!(scene.readable().is_empty());
    let again = restore(&mut scene, To::Deleted);
    assert!(is_mismatch(scene.write(beside_a_put(again))));
    let whole = Revise::whole(2, scene.history(Values::None).version);
    scene.revise(Revise::Undelete(whole));
    assert_eq!(scene.readable(), ["old", "current"]);
}

#[test]
fn a_restore_undoes_all_of_a_delete_that_a_put_has_followed() {
    for is_forced in [false, true] {
        let mut scene = Scene::keeping_deletes();
        scene.begin_rotation();
        let whole = Revise::whole(5, scene.history(Values::None).version);
        scene.revise(match is_forced {
            true => Revise::Purge,
            false => Revise::Delete(Some(whole)),
        });
        scene.put_all(&["bad"]);
        let good = restore(&mut scene, To::Kept(5));
        scene.write(beside_a_put(good));
        assert!(scene.readable().contains(&"pending".into()));
    }
}

#[test]
fn a_backups_lifetime_does_not_begin_on_a_secret_that_is_deleted_whole() {
    let mut scene = Scene::new();
    scene.put_all(&["lasting"]);
    let whole = Revise::whole(1, scene.history(Values::None).version);
    scene.revise(Revise::Delete(Some(whole)));
    let brief = Restore {
        expires_ms: Some(START + DAY),
        ..restore(&mut scene, To::Given)
    };
    assert_eq!(scene.write(beside_a_put(brief)), Outcome::Restorable);
}

#[test]
fn a_restore_that_is_stale_ended_or_of_a_destroyed_value_stops_its_batch() {
    let mut scene = Scene::keeping_deletes();
    scene.put_all(&["a", "b", "c"]);
    let stale = restore(&mut scene, To::Kept(2));
    scene.revise(Revise::Destroy(vec![1]));
    let ended = Restore {
        expires_ms: Some(START),
        ..restore(&mut scene, To::Kept(2))
    };
    for restore in [stale, ended, restore(&mut scene, To::Kept(1))] {
        let outcome = scene.write(beside_a_put(restore));
        assert!(matches!(outcome, Outcome::BatchMismatch { place: 1, .. }));
    }
    assert_eq!(scene.names(&[]), ["db"]);
}

#[test]
fn kept_values_come_from_a_cold_disk_and_count_in_a_batchs_size() {
    let mut scene = Scene::new();
    let put = |place: usize| {
        let (name, value) = (place.to_string(), vec![0; MAX_VALUE_BYTES]);
        let put = scene.write(Write::new(&name, Action::put(value), Condition::Always));
        let again = Restore {
            unchanged_since: put.into_result().unwrap(),
            ..restore(&mut scene, To::Kept(1))
        };
        Part::restore(&name, again)
    };
    let parts = Vec::from_iter((0..17).map(put));
    scene.script.disk.make_cold(|| ());
    assert_eq!(scene.write(Write::batch(parts.clone())), Outcome::TooLarge);
    assert!(
        scene
            .write(Write::batch(parts[1..].into()))
            .parts()
            .is_some()
    );
}

/// `None` is a destroyed version.
fn import(scene: &mut Scene, first: u32, values: &[Option<&'static str>], updated_s: u32) -> Write {
    let revision = |(number, value): (u32, &Option<_>)| CopiedRevision {
        number,
        is_destroyed: value.is_none(),
        ..Default::default()
    };
    let amendment = Amendment {
        values: values.iter().flatten().copied().map(Bytes::from).collect(),
        unchanged_since: scene.history(Values::Writers).version,
        copied: Some(Copied {
            revisions: (first..).zip(values).map(revision).collect(),
            updated_s,
            ..Copied::default()
        }),
        ..Amendment::default()
    };
    let action = Action::Revise(Revise::Amend(amendment.into()));
    Write::new("db", action, Condition::Always)
}

#[test]
fn an_import_shows_nothing_until_its_last_write_and_gives_each_revision_a_version() {
    let mut scene = Scene::new();
    let first = import(
        &mut scene,
        1,
        &[None, Some("a"), None, None, Some("b")],
        Copied::UNFINISHED,
    );
    assert!(scene.told_of(first).is_empty() && scene.readable().is_empty());
    let last = import(&mut scene, 6, &[Some("c"), None, Some("d")], 1);
    assert_eq!(scene.told_of(last), [true]);
    assert_eq!(scene.readable(), ["a", "b", "c", "d"]);
    let revisions = scene.history(Values::None).revisions;
    assert!(revisions.is_sorted_by(|a, b| a.version < b.version));
}
