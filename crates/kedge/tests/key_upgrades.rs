//! A named key's import and restore beside release 0.5.0, and across the raise to format 6.

use std::path::Path;

use crate::common::{
    Cluster, KEDGE, Ran, Run,
    old::{Old, hand_out, servers, start_as},
    wait_until,
};
use kedge_client::{Algorithm, Client, Error, KeyChange, KeyImport, Material, Profile};
use kedge_core::{
    format::Format,
    named::{ContextUse, KeyInfo},
};
use tokio::runtime::Runtime;

struct Scene {
    old: Old,
    cluster: Cluster,
}

impl Scene {
    /// Its servers are of release 0.5.0.
    fn new() -> Self {
        Self::at_format(5)
    }

    fn at_format(format: u8) -> Self {
        let old = Old::of_format(format);
        let cluster = Cluster::of_release(&old.executable);
        Self { old, cluster }
    }

    fn upgrade(&mut self) {
        let cluster = &mut self.cluster;
        hand_out(
            cluster,
            &cluster.admin(&["release", "allow", KEDGE, "--json"]),
        );
        for server in servers(cluster) {
            cluster.kill(&server);
            start_as(cluster, &server, KEDGE);
            cluster.await_safe();
        }
        cluster.restart_authority_as(Path::new(KEDGE));
    }

    fn raise(&self) {
        wait_until("format 6", || {
            // It is refused until the registry has heard from the new authority.
            self.cluster.admin(&["format", "raise"]);
            self.ask(async |client| client.has_format(Format::V6).await.unwrap())
        });
    }

    fn ask<T>(&self, call: impl AsyncFnOnce(Client) -> T) -> T {
        let profile = Profile::load(&self.cluster.manifest.apps["demo"].profile).unwrap();
        let call = async { call(Client::from_profile(&profile).unwrap()).await };
        Runtime::new().unwrap().block_on(call)
    }

    fn import(&self, name: &str, import: &KeyImport) -> Result<u32, Error> {
        self.ask(async |client| client.import_key(name, import).await)
    }

    fn key(&self, name: &str) -> KeyInfo {
        self.ask(async |client| client.key(name).await).unwrap()
    }

    fn keys(&self, line: &str) {
        (self.cluster.kedge("demo").arg("keys").args(line.split(' ')))
            .run()
            .ok();
    }

    fn file(&self) -> String {
        self.cluster.path("backup").to_str().unwrap().into()
    }

    fn back_up(&self) {
        self.cluster.admin(&["backup", "--out", &self.file()]).ok();
    }

    fn restore_copy(&self) -> Ran {
        (self.cluster).admin(&[
            "restore",
            &self.file(),
            "--app=demo",
            "--key=k",
            "--as=copy",
        ])
    }

    fn destroy(&self, name: &str) {
        self.keys(&format!("destroy {name} --wait 0s"));
        let confirm = async |client: Client| client.change_key(name, KeyChange::Confirm).await;
        wait_until("the wait's end", || self.ask(confirm).is_ok());
    }
}

/// With so many versions, which ignore a context.
fn vaults(count: u32) -> KeyImport {
    let mut material = Material::new(Algorithm::Aes256, &[7; 32]);
    material.scheme.context = ContextUse::Ignored;
    let mut import = KeyImport::from(material);
    for number in 2..=count {
        let mut next = import.versions[0].clone();
        next.number = number;
        import.versions.push(next);
    }
    import
}

fn has_retired(key: &KeyInfo) -> bool {
    key.versions.iter().any(|it| it.is_retired)
}

#[test]
fn at_format_5_an_import_adds_all_its_versions_in_one_write_or_none() {
    let scene = Scene::new();
    for (refused, taken) in [(9, 8), (16, 15), (23, 22)] {
        let versions = || scene.ask(async |client| client.key_if_any("k").await.unwrap());
        let before = versions();
        let refusal = scene.import("k", &vaults(refused)).unwrap_err();
        assert!(refusal.message.contains("format raise"), "{refusal}");
        assert_eq!(versions(), before);
        assert_eq!(scene.import("k", &vaults(taken)).unwrap(), taken);
        assert!(!has_retired(&scene.key("k")));
    }
    scene.back_up();
    let dry_run = [
        "restore",
        &scene.file(),
        "--app=demo",
        "--key=k",
        "--as=copy",
        "--dry-run",
    ];
    scene.cluster.admin(&dry_run).fails(1, "format raise");
}

#[test]
fn a_key_that_is_destroyed_at_format_4_keeps_its_numbers_also_through_a_rollback() {
    let mut scene = Scene::at_format(4);
    scene.keys("create k");
    scene.upgrade();
    scene.destroy("k");
    for executable in [scene.old.executable.clone(), KEDGE.into()] {
        for node in scene.cluster.manifest.nodes.clone() {
            scene.cluster.kill(&node);
            start_as(&mut scene.cluster, &node, &executable);
            scene.cluster.await_safe();
        }
        scene.cluster.curl("demo", 0).put("up", "yes").ok();
        assert!(
            scene
                .ask(async |client| client.keys("", None).await)
                .unwrap()
                .secrets
                .is_empty()
        );
        _ = std::fs::remove_file(scene.file());
        scene.back_up();
    }
    scene.raise();
    assert!(
        scene
            .import("k", &vaults(1))
            .unwrap_err()
            .message
            .contains("destroyed")
    );
}

#[test]
fn an_old_sequencer_restores_a_key_whole_and_a_repeat_names_the_settings_that_it_lacks() {
    let scene = Scene::new();
    for line in ["create k", "rotate k", "rotate k --every 90d", "disable k"] {
        scene.keys(line);
    }
    scene.back_up();
    for _ in 0..2 {
        scene.restore_copy().ok();
        assert_eq!(scene.key("copy").state, scene.key("k").state);
        assert!(!has_retired(&scene.key("copy")));
    }
    scene.keys("enable copy");
    scene.restore_copy().fails(4, "`kedge keys disable`");
    assert!(!scene.key("copy").state.is_disabled);
}

#[test]
fn the_old_command_restores_nothing_onto_a_key_that_was_made_here() {
    let mut scene = Scene::new();
    scene.keys("create k");
    scene.keys("disable k");
    scene.back_up();
    scene.keys("enable k");
    scene.upgrade();
    let restore = ["restore", &scene.file(), "--app=demo", "--key=k"];
    (scene.old.admin(&scene.cluster, &restore)).fails(4, "replaces nothing");
    assert!(!scene.key("k").state.is_disabled);
}

#[test]
fn after_the_raise_a_rotation_treats_a_context_as_the_newest_version_does() {
    let mut scene = Scene::new();
    let names = ["rotated", "untouched", "scheduled"];
    for name in names {
        scene.import(name, &vaults(1)).unwrap();
    }
    scene.keys("rotate rotated");
    scene.upgrade();
    scene.raise();
    scene.import("rotated", &vaults(1)).unwrap();
    scene.keys("rotate rotated");
    scene.keys("rotate untouched");
    scene.keys("rotate scheduled --every 10s");
    wait_until("its rotation", || scene.key("scheduled").versions.len() > 1);
    let context = |name| Some(scene.key(name).versions.pop()?.scheme?.context);
    let ignored = Some(ContextUse::Ignored);
    assert_eq!(names.map(context), [None, ignored, ignored]);
}
