//! Named keys that formats 4 and 5 have left.

use std::path::Path;

use crate::common::{Cluster, Run, archive, wait_until};
use kedge_client::{Algorithm, Client, Error, KeyImport, Material, Profile};
use kedge_core::named::{ContextUse, KeyInfo};
use tokio::runtime::Runtime;

struct Scene {
    cluster: Cluster,
}

impl Scene {
    /// At format 4, release 0.4.0 created the key "k", and 0.6.0 destroyed it. At format 5, 0.5.0 imported
    /// [`vaults`] as "rotated", "untouched" and "scheduled", and rotated the first.
    fn recorded() -> Self {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/key_upgrades");
        let cluster = archive::open(&folder.join("formats-4-and-5.tar.gz"));
        wait_until("the raise", || {
            cluster.status()["format"].as_u64() >= Some(6)
                || cluster.admin(&["format", "raise"]).code == Some(0)
        });
        Self { cluster }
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
}

/// It ignores a context.
fn vaults() -> KeyImport {
    let mut material = Material::new(Algorithm::Aes256, &[7; 32]);
    material.scheme.context = ContextUse::Ignored;
    material.into()
}

#[test]
fn a_key_that_was_destroyed_at_format_4_keeps_its_numbers() {
    let refusal = Scene::recorded().import("k", &vaults()).unwrap_err();
    assert!(refusal.message.contains("destroyed"), "{refusal}");
}

#[test]
fn after_the_raise_a_rotation_treats_a_context_as_the_newest_version_does() {
    let (scene, names) = (Scene::recorded(), ["rotated", "untouched", "scheduled"]);
    scene.import("rotated", &vaults()).unwrap();
    scene.keys("rotate rotated");
    scene.keys("rotate untouched");
    scene.keys("rotate scheduled --every 10s");
    wait_until("its rotation", || scene.key("scheduled").versions.len() > 1);
    let context = |name| Some(scene.key(name).versions.pop()?.scheme?.context);
    let ignored = Some(ContextUse::Ignored);
    assert_eq!(names.map(context), [None, ignored, ignored]);
}
