//! A named key's import and restore beside release 0.5.0, and across the raise to format 6.

mod common;

use std::path::Path;

use common::{
    Cluster, Curl, KEDGE, Ran, Run, Running,
    old::{Old, hand_out, servers, start_as},
    wait_until,
};
use kedge_client::{Algorithm, Client, Error, KeyImport, Material, Profile};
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
        let old = Old::of_format(5);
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

    /// As after a kill between its two writes. Returns the status.
    fn repeat_create_with_period(&self) -> u16 {
        self.keys("create k");
        let (mut command, socket) = (self.cluster.kedge("demo"), self.cluster.path("agent.sock"));
        command.args(["agent", "--socket"]).arg(&socket);
        let _agent = Running::start(&mut command, &self.cluster.path("agent.log"));
        let (curl, body) = (Curl::through(&socket), br#"{"auto_rotate_period": "24h"}"#);
        wait_until("the agent", || curl.put("up", "yes").status == 200);
        curl.request("POST", "/v1/transit/keys/k", &[], body).status
    }

    /// A quota stops it after a few writes.
    fn interrupt_import(&self) {
        (self
            .cluster
            .admin(&["app", "quota", "demo", "--max-bytes=3000"]))
        .ok();
        let refusal = self.import("k", &vaults(60)).unwrap_err();
        assert!(refusal.message.contains("has versions up to"), "{refusal}");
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
fn at_format_5_an_import_retires_nothing_of_its_own() {
    let scene = Scene::new();
    scene.interrupt_import();
    assert!(!has_retired(&scene.key("k")));
}

/// A known issue: see docs/keys.md. Release 0.5.0 would never clear the mark.
#[test]
#[should_panic(expected = "half a key is in use")]
fn known_issue_before_format_6_a_half_imported_key_is_in_use() {
    let scene = Scene::new();
    scene.interrupt_import();
    assert!(scene.key("k").is_unfinished(), "half a key is in use");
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
    wait_until("format 6", || {
        // It is refused until the registry has heard from the new authority.
        scene.cluster.admin(&["format", "raise"]);
        scene.ask(async |client| client.has_format(Format::V6).await.unwrap())
    });
    scene.import("rotated", &vaults(1)).unwrap();
    scene.keys("rotate rotated");
    scene.keys("rotate untouched");
    scene.keys("rotate scheduled --every 10s");
    wait_until("its rotation", || scene.key("scheduled").versions.len() > 1);
    let context = |name| Some(scene.key(name).versions.pop()?.scheme?.context);
    let ignored = Some(ContextUse::Ignored);
    assert_eq!(names.map(context), [None, ignored, ignored]);
}

#[test]
fn at_format_5_a_create_with_a_period_passes_for_a_key_that_exists() {
    assert_eq!(Scene::new().repeat_create_with_period(), 200);
}

/// A known issue. Nothing tells this key from one that is meant to have no period.
#[test]
#[should_panic(expected = "the period is dropped")]
fn known_issue_before_format_6_a_repeated_create_drops_the_period() {
    let scene = Scene::new();
    let is_refused = scene.repeat_create_with_period() != 200;
    assert!(
        is_refused || scene.key("k").state.rotation_period_s > 0,
        "the period is dropped"
    );
}
