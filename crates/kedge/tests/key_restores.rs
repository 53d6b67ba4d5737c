//! A named key's import and restore, when they are interrupted, raced or repeated.

use std::{
    ops::RangeInclusive,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use crate::common::{Cluster, Ran, Run};
use base64::{Engine, prelude::BASE64_STANDARD};
use kedge_client::{
    Action, Algorithm, Client, Condition, ImportedVersion, KeyImport, Kind, Material, Profile,
    Write,
};
use kedge_core::named::{ContextUse, with_context};
use tokio::runtime::Runtime;

fn library(runtime: &Runtime, cluster: &Cluster) -> Client {
    let _inside = runtime.enter();
    Client::from_profile(&Profile::load(&cluster.manifest.apps["demo"].profile).unwrap()).unwrap()
}

fn keys(cluster: &Cluster, line: &str, input: &str) -> Ran {
    (cluster.kedge("demo").arg("keys").args(line.split(' '))).feed(input.as_bytes())
}

fn back_up(cluster: &Cluster) {
    let file = cluster.path("backup");
    (cluster.admin(&["backup", "--out", file.to_str().unwrap()])).ok();
}

fn restore(cluster: &Cluster, more: &[&str]) -> Ran {
    let file = cluster.path("backup");
    cluster.admin(
        &[
            &["restore", file.to_str().unwrap(), "--app=demo", "--key=k"],
            more,
        ]
        .concat(),
    )
}

fn restore_as(cluster: &Cluster, name: &str) -> Ran {
    restore(cluster, &["--as", name])
}

fn signing_key(numbers: RangeInclusive<u32>) -> KeyImport {
    let version = |number| ImportedVersion {
        number,
        created_s: None,
        is_retired: false,
        material: Material::new(Algorithm::Seed(Kind::Ed25519), &[number as u8; 32]),
    };
    KeyImport {
        versions: numbers.map(version).collect(),
        allows_deletion: false,
        is_trial: false,
    }
}

#[test]
fn an_import_that_would_overfill_a_key_leaves_it_in_use() {
    let (cluster, runtime) = (Cluster::start(), Runtime::new().unwrap());
    let client = library(&runtime, &cluster);
    let import = |numbers| runtime.block_on(client.import_key("k", &signing_key(numbers)));
    import(1..=20).unwrap();
    assert!(import(15..=1001).unwrap_err().message.contains("1,000"));
    assert!(keys(&cluster, "sign k", "m").ok().starts_with("20:"));
}

#[test]
fn a_key_in_use_signs_between_the_writes_that_add_a_few_versions() {
    let (cluster, runtime) = (Cluster::start(), Runtime::new().unwrap());
    let client = library(&runtime, &cluster);
    (runtime.block_on(client.import_key("k", &signing_key(1..=7)))).unwrap();
    for part in signing_key(1..=14).parts(Some(7)) {
        let write = Write::new("k", Action::ImportKey(part.into()), Condition::Always);
        runtime.block_on(client.write(write)).unwrap();
        keys(&cluster, "sign k", "m").ok();
    }
    assert!(keys(&cluster, "sign k", "m").ok().starts_with("14:"));
}

#[test]
fn a_later_backup_brings_its_retirements() {
    let cluster = Cluster::start();
    keys(&cluster, "create k", "").ok();
    back_up(&cluster);
    restore_as(&cluster, "copy").ok();
    let leaked = [(); 2].map(|()| {
        let hmac = keys(&cluster, "hmac k", "m").ok();
        keys(&cluster, "rotate k", "").ok();
        hmac
    });
    keys(&cluster, "retire k --below 3", "").ok();
    std::fs::remove_file(cluster.path("backup")).unwrap();
    back_up(&cluster);
    restore_as(&cluster, "copy").ok();
    for hmac in leaked {
        keys(&cluster, &format!("check-hmac copy {}", hmac.trim()), "m").fails(1, "retired");
    }
}

#[test]
fn a_half_imported_key_neither_signs_nor_calls_a_signature_false() {
    let (cluster, runtime) = (Cluster::start(), Runtime::new().unwrap());
    let client = library(&runtime, &cluster);
    let import = signing_key(1..=20);
    let import_as = |name| runtime.block_on(client.import_key(name, &import)).unwrap();
    import_as("whole");
    let verify = format!("verify k {}", keys(&cluster, "sign whole", "m").ok().trim());
    let first = Action::ImportKey(import.parts(None).remove(0).into());
    (runtime.block_on(client.write(Write::new("k", first, Condition::Always)))).unwrap();

    for line in ["sign k", "hmac k", "public k", "jwks k", &verify] {
        keys(&cluster, line, "m").fails(1, "unfinished");
    }
    back_up(&cluster);
    restore_as(&cluster, "copy").fails(1, "unfinished");
    import_as("k");
    keys(&cluster, &verify, "m").ok();
    assert!(!keys(&cluster, "show k", "").ok().contains("retired"));
}

#[test]
fn a_restore_leaves_a_key_that_is_there_as_it_is() {
    let cluster = Cluster::start();
    keys(&cluster, "create k", "").ok();
    for line in [
        "rotate k",
        "rotate k --every 90d",
        "retire k --below 2",
        "disable k",
    ] {
        keys(&cluster, line, "").ok();
    }
    back_up(&cluster);
    restore_as(&cluster, "copy").ok();
    for name in ["copy", "k"] {
        let run = |line| keys(&cluster, &format!("{line} {name}"), "").ok();
        let shown = run("show");
        assert!(
            ["disabled", "90d", "retired"]
                .iter()
                .all(|it| shown.contains(it))
        );
        for line in ["enable", "retire --below 1", "rotate --every 0"] {
            run(line);
        }
        let before = run("show");
        restore_as(&cluster, name).ok();
        assert_eq!(run("show"), before);
    }
}

#[test]
fn a_disabled_key_opens_nothing_during_its_restore() {
    let (cluster, runtime) = (Cluster::start(), Runtime::new().unwrap());
    let client = library(&runtime, &cluster);
    keys(&cluster, "create k", "").ok();
    let sealed = runtime.block_on(client.encrypt("k", "4242", "")).unwrap();
    // So that its restore takes ten writes.
    for _ in 0..70 {
        keys(&cluster, "rotate k", "").ok();
    }
    keys(&cluster, "disable k", "").ok();
    back_up(&cluster);
    let open = || runtime.block_on(client.decrypt("copy", sealed.clone(), ""));
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                assert!(open().is_err());
            }
        });
        let restored = restore_as(&cluster, "copy");
        is_over.store(true, Relaxed);
        restored.ok();
    });
    keys(&cluster, "enable copy", "").ok();
    assert_eq!(open().unwrap(), "4242");
}

fn destroy(cluster: &Cluster, name: &str) {
    (cluster.admin(&["app", "quota", "demo", "--min-destroy-wait", "0s"])).ok();
    keys(cluster, &format!("destroy {name} --wait 0s"), "").ok();
    let confirm = || keys(cluster, &format!("destroy {name} --confirm"), "").text();
    crate::common::wait_until("the wait's end", || confirm().contains("Destroyed"));
}

#[test]
fn a_new_key_takes_no_number_of_the_destroyed_one_whose_name_it_has() {
    let cluster = Cluster::start();
    let allow = |count| (cluster.admin(&["app", "quota", "demo", "--max-secrets", count])).ok();
    keys(&cluster, "create other", "").ok();
    keys(&cluster, "create k", "").ok();
    let check = format!("check-hmac k {}", keys(&cluster, "hmac k", "m").ok().trim());
    destroy(&cluster, "k");
    // An attempt that is refused must not make it forget.
    allow("1");
    keys(&cluster, "create k", "");
    assert_eq!(keys(&cluster, "list", "").ok(), "other\n");
    allow("9");
    keys(&cluster, "create k", "").ok();
    keys(&cluster, &check, "m").fails(1, "has no version 1");
}

#[test]
fn a_key_that_ignores_a_context_does_so_after_rotations_and_a_restore() {
    let (cluster, runtime) = (Cluster::start(), Runtime::new().unwrap());
    let client = library(&runtime, &cluster);
    let mut material = Material::new(Algorithm::Aes256, &[7; 32]);
    material.scheme.context = ContextUse::Ignored;
    runtime
        .block_on(client.import_key("k", &material.into()))
        .unwrap();
    let rotate_and_seal = |name| {
        keys(&cluster, &format!("rotate {name}"), "").ok();
        BASE64_STANDARD
            .decode(
                keys(&cluster, &format!("encrypt {name}"), "4242")
                    .ok()
                    .trim(),
            )
            .unwrap()
    };
    let first = rotate_and_seal("k");
    back_up(&cluster);
    restore_as(&cluster, "copy").ok();
    for sealed in [first, rotate_and_seal("copy")] {
        let opened = client.decrypt("copy", sealed, with_context(b"7", b""));
        assert_eq!(runtime.block_on(opened).unwrap(), "4242");
    }
}

#[test]
fn an_import_gives_a_destroyed_keys_number_only_to_the_same_key() {
    let cluster = Cluster::start();
    keys(&cluster, "create k", "").ok();
    let check = format!("check-hmac k {}", keys(&cluster, "hmac k", "m").ok().trim());
    back_up(&cluster);
    destroy(&cluster, "k");
    // Another key's life must not make it forget.
    keys(&cluster, "create k", "").ok();
    destroy(&cluster, "k");
    keys(
        &cluster,
        "import k --aes - --encoding hex",
        &"1f".repeat(32),
    )
    .fails(4, "destroyed");
    restore_as(&cluster, "k").ok();
    keys(&cluster, &check, "m").ok();
}

#[test]
fn a_number_that_a_destroyed_key_had_dropped_goes_only_to_the_same_key() {
    let (cluster, runtime) = (Cluster::start(), Runtime::new().unwrap());
    let client = library(&runtime, &cluster);
    let import = |numbers| runtime.block_on(client.import_key("k", &signing_key(numbers)));
    import(1..=1000).unwrap();
    (cluster.admin(&["app", "quota", "demo", "--min-destroy-wait", "0s"])).ok();
    keys(&cluster, "retire k --below 2", "").ok();
    crate::common::wait_until("room for a version", || {
        keys(&cluster, "rotate k", "").code == Some(0)
    });
    destroy(&cluster, "k");
    let other = "1f".repeat(32);
    keys(&cluster, "import k --aes - --encoding hex", &other).fails(4, "destroyed");
    import(1..=20).unwrap();
}

#[test]
fn a_later_backup_with_no_new_version_retires_once() {
    let cluster = Cluster::start();
    keys(&cluster, "create k", "").ok();
    for line in ["rotate k", "retire k --below 2"] {
        keys(&cluster, line, "").ok();
        _ = std::fs::remove_file(cluster.path("backup"));
        back_up(&cluster);
        restore_as(&cluster, "copy").ok();
    }
    let is_retired = || keys(&cluster, "show copy", "").ok().contains("retired");
    assert!(is_retired());
    keys(&cluster, "retire copy --below 1", "").ok();
    let said = restore_as(&cluster, "copy").ok();
    assert!(
        said.contains("--below 2"),
        "{said}, and retired: {}",
        is_retired()
    );
    assert!(!is_retired());
}

#[test]
fn a_destroyed_keys_number_in_any_part_stops_an_import_before_it_writes_and_a_dry_run_too() {
    let (cluster, runtime) = (Cluster::start(), Runtime::new().unwrap());
    let client = library(&runtime, &cluster);
    let import = |key: KeyImport| runtime.block_on(client.import_key("k", &key));
    import(signing_key(1..=20)).unwrap();
    keys(&cluster, "disable k", "").ok();
    back_up(&cluster);
    let mut stranger = signing_key(99..=99);
    stranger.versions[0].number = 18;
    runtime
        .block_on(client.import_key("copy", &stranger))
        .unwrap();
    destroy(&cluster, "copy");
    for more in [&["--as=copy", "--dry-run"][..], &["--as=copy"]] {
        restore(&cluster, more).fails(4, "destroyed");
    }
    for name in ["--as=k", "--as=free"] {
        restore(&cluster, &[name, "--dry-run"]).ok();
    }
    assert_eq!(keys(&cluster, "list", "").ok(), "k\n");
    let trail = || cluster.admin(&["audit", "export"]).text();
    // Reads are recorded only by the node that answers, after all that it has answered before.
    for node in 0..3 {
        cluster.curl("demo", node).get(&format!("after-{node}"));
    }
    let is_whole = |trail: String| (0..3).all(|it| trail.contains(&format!("after-{it}")));
    crate::common::wait_until("the trail", || is_whole(trail()));
    assert!(
        !trail()
            .lines()
            .any(|it| it.contains("key_import") && it.contains("free"))
    );

    let import = |numbers| runtime.block_on(client.import_key("copy", &signing_key(numbers)));
    import(1..=3).unwrap();
    assert!(import(1..=20).unwrap_err().message.contains("destroyed"));
    assert!(keys(&cluster, "sign copy", "m").ok().starts_with("3:"));
}

#[test]
fn an_interrupted_restore_gives_the_backups_settings_only_to_a_key_that_it_made() {
    let (cluster, runtime) = (Cluster::start(), Runtime::new().unwrap());
    let client = library(&runtime, &cluster);
    let import = |name, key: KeyImport| runtime.block_on(client.import_key(name, &key)).unwrap();
    import("k", signing_key(1..=20));
    for line in ["rotate k --every 90d", "disable k"] {
        keys(&cluster, line, "").ok();
    }
    back_up(&cluster);
    import("new", signing_key(1..=1).unfinished());
    import("live", signing_key(1..=1));
    import("live", signing_key(1..=8).unfinished());
    for (name, gets_them) in [("new", true), ("live", false)] {
        restore_as(&cluster, name).ok();
        let key = runtime.block_on(client.key(name)).unwrap();
        assert_eq!(
            [key.state.is_disabled, key.state.rotation_period_s > 0],
            [gets_them; 2]
        );
        assert_eq!(key.versions.iter().filter(|it| !it.is_retired).count(), 20);
    }
}
