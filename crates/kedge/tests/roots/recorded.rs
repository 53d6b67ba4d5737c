//! Stopped clusters of release 0.2.0, with what its admins did before the migration. Their keys protect nothing.

use std::{
    fs,
    path::{Path, PathBuf},
};

use kedge_client::Profile;
use kedge_server::files::{self, IssuerCredential, Stored};
use rustix::process::Signal;

use crate::common::{Cluster, Ran, archive, old::Old};

fn archive_of(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/roots/{name}.tar.gz"))
}

/// Migrates it. `folder` is beside the cluster, and gets the paper that allows this release too.
pub fn open(name: &str, folder: &str) -> Cluster {
    let cluster = archive::open(&archive_of(name));
    let releases = cluster.manifest.nodes[0].data.with_file_name("releases");
    for file in fs::read_dir(releases).unwrap().map(Result::unwrap) {
        let copy = cluster.path(folder).join("releases").join(file.file_name());
        fs::copy(file.path(), copy).unwrap();
    }
    cluster
}

fn admin(cluster: &Cluster, line: &str) -> Ran {
    Old::of_format(2).admin(cluster, &Vec::from_iter(line.split(' ')))
}

fn record(name: &str, folder: &str, prepare: fn(&mut Cluster)) {
    assert!(!archive_of(name).exists(), "an archive is never replaced");
    let mut cluster = Cluster::of_release(&Old::of_format(2).executable);
    prepare(&mut cluster);
    cluster.dev.stop(Signal::TERM);
    let paths = [folder, "dev/dev.toml", "dev/cluster", "dev/apps"];
    archive::tar(&cluster, &["-czf"], &archive_of(name), &paths);
}

/// The new replica has never run, so its disk is empty.
fn replace_a_replica(cluster: &mut Cluster) {
    let old = cluster.manifest.registry[0].clone();
    let folder = old.data.parent().unwrap();
    cluster.stop(&old, Signal::TERM);
    admin(cluster, "registry replace 0 --region a --out next").ok();
    fs::rename(folder, cluster.path("replaced")).unwrap();
    fs::rename(cluster.path("next"), folder).unwrap();
}

/// The admin makes an issuer, and ends it. Its paper is then given the later list of admins.
fn revive_an_issuer(cluster: &mut Cluster) {
    admin(cluster, "platform delegate --cap 3 --out ended").ok();
    let own = admin(cluster, "admin list --json").json()["you"].take();
    let own = own.as_str().unwrap();
    admin(cluster, &format!("admin set {own} --threshold 1")).ok();
    admin(cluster, "platform delegate --cap 3 --out later").ok();
    let load = |folder: &str| {
        let profile = Profile::load(cluster.path(folder).join("issuer.toml")).unwrap();
        let text = profile.admin.as_ref().unwrap()["issuer"].as_str().unwrap();
        (IssuerCredential::from_text(text).unwrap(), profile)
    };
    let (mut ended, mut profile) = load("ended");
    ended.issuer.successions = load("later").0.issuer.successions;
    profile.admin.as_mut().unwrap()["issuer"] = ended.to_text().into();
    let path = cluster.path("ended/issuer.toml");
    files::write_private(&path, profile.to_toml().as_bytes()).unwrap();
}

#[test]
#[ignore = "builds 0.2.0, and made the archives"]
fn record_release_0_2_0() {
    record("replaced-replica", "replaced", replace_a_replica);
    record("revived-issuer", "ended", revive_an_issuer);
}
