//! What a sequencer makes of imported keys.

use kedge_core::{
    named::{Algorithm, ImportedVersion, KeyChange, KeyImport, KeyRefusal, Kind, Material},
    write::{Action, Outcome},
};

use crate::{
    leaps::{change_key, dropped, restart, write},
    lifetimes::Scene,
};

const DIFFERS: Result<u64, Outcome> = Err(Outcome::KeyRefused(KeyRefusal::Differs));

/// Each version is a number, and the byte that fills its key.
fn key_of(versions: &[(u32, u8)]) -> KeyImport {
    let version = |&(number, byte)| ImportedVersion {
        number,
        created_s: None,
        is_retired: false,
        material: Material::new(Algorithm::Aes256, &[byte; 32]),
    };
    KeyImport {
        versions: versions.iter().map(version).collect(),
        allows_deletion: false,
        is_trial: false,
    }
}

fn import(scene: &mut Scene, versions: &[(u32, u8)]) -> Result<u64, Outcome> {
    send(scene, key_of(versions))
}

fn send(scene: &mut Scene, import: KeyImport) -> Result<u64, Outcome> {
    let outcome = scene.write(write("k", Action::ImportKey(import.into())));
    outcome.added().map(|it| it.number).ok_or(outcome)
}

#[test]
fn a_number_keeps_its_material_and_a_refused_import_adds_nothing() {
    let mut scene = Scene::new();
    assert_eq!(import(&mut scene, &[(3, 3), (4, 4)]), Ok(4));
    assert_eq!(import(&mut scene, &[(3, 3), (4, 0)]), DIFFERS);
    assert_eq!(import(&mut scene, &[(3, 3), (4, 0), (5, 5)]), DIFFERS);
    assert_eq!(import(&mut scene, &[(3, 3)]), Ok(4));
}

#[test]
fn only_whoever_has_a_keys_newest_version_can_add_one() {
    let mut scene = Scene::new();
    import(&mut scene, &[(1, 1), (2, 2)]).unwrap();
    assert_eq!(import(&mut scene, &[(3, 3)]), DIFFERS);
    assert_eq!(import(&mut scene, &[(1, 1), (3, 3)]), DIFFERS);
    assert_eq!(import(&mut scene, &[(2, 2), (3, 3)]), Ok(3));
    let next = change_key(&mut scene, "k", KeyChange::Rotate).unwrap();
    assert!(next > 1003);
    assert_eq!(import(&mut scene, &[(3, 3), (next as u32 + 1, 5)]), DIFFERS);
}

#[test]
fn the_first_rotation_after_an_import_leaps_if_the_cluster_has_started_cold() {
    let mut scene = Scene::new();
    restart(&mut scene, |_| {});
    assert_eq!(import(&mut scene, &[(1, 1)]), Ok(1));
    assert!(change_key(&mut scene, "k", KeyChange::Rotate).unwrap() > 1000);
}

#[test]
fn a_reservation_that_an_import_has_passed_gives_no_number() {
    let (mut scene, create) = (Scene::new(), KeyChange::Create(Kind::Aes256));
    dropped(&mut scene, write("k", Action::Key(create)));
    import(&mut scene, &[(1, 1), (2, 2), (3, 3)]).unwrap();
    assert!(change_key(&mut scene, "k", KeyChange::Rotate).unwrap() > 1003);
}

#[test]
fn no_seed_stands_in_for_a_key_that_its_node_has_not_generated() {
    let mut scene = Scene::new();
    let create = write("k", Action::Key(KeyChange::Create(Kind::Rsa2048)));
    assert_eq!(
        scene.write(create),
        Outcome::KeyRefused(KeyRefusal::Missing)
    );
}

#[test]
fn only_the_first_rotation_after_an_import_leaps() {
    for number in [1, 3 << 30] {
        let mut scene = Scene::new();
        let imported = import(&mut scene, &[(number, 1)]).unwrap();
        let next = change_key(&mut scene, "k", KeyChange::Rotate).unwrap();
        assert!(next > imported + 1000);
        assert_eq!(change_key(&mut scene, "k", KeyChange::Rotate), Ok(next + 1));
    }
}

#[test]
fn nothing_but_its_last_part_finishes_a_key() {
    let (mut scene, key) = (Scene::new(), key_of(&Vec::from_iter((1..=20).zip(1..))));
    let parts = key.parts(None);
    // It is interrupted after two, and repeated.
    for place in [0, 1, 0, 1] {
        send(&mut scene, parts[place].clone()).unwrap();
        for change in [KeyChange::Rotate, KeyChange::Retire(1)] {
            let refused = Err(Outcome::KeyRefused(KeyRefusal::Newest));
            assert_eq!(change_key(&mut scene, "k", change), refused);
        }
    }
    // A second import may lag behind the first.
    for part in [parts[2].clone(), parts[2].clone().unfinished()] {
        assert_eq!(send(&mut scene, part), Ok(20));
        assert_eq!(change_key(&mut scene, "k", KeyChange::Retire(1)), Ok(20));
    }
}

#[test]
fn a_key_whose_newest_version_is_dated_ahead_rotates_once() {
    let (mut scene, mut key) = (Scene::new(), key_of(&[(1, 1)]));
    key.versions[0].created_s = Some((scene.script.stamp.time_ms / 1000) as u32 + 86_400);
    send(&mut scene, key).unwrap();
    let numbers = [(); 3].map(|()| {
        scene.run();
        change_key(&mut scene, "k", KeyChange::RotateEvery(3600)).unwrap()
    });
    assert!(
        numbers[0] == 1 && numbers[1] > 1 && numbers[2] == numbers[1],
        "{numbers:?}"
    );
}
