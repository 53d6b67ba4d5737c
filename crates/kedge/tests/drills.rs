//! A copy of a cluster takes nothing away from the real one.

use std::fs;

use crate::common::{Cluster, KEDGE, Ran, Run};
use rustix::process::Signal;

fn admin(cluster: &Cluster, line: &str) -> Ran {
    cluster.admin(&Vec::from_iter(line.split(' ')))
}

#[test]
fn a_development_copy_takes_no_real_profile_or_certificate_and_replaces_no_cluster() {
    let (real, mut copy) = (Cluster::start(), Cluster::start());
    admin(&real, "backup --out monday").ok();
    admin(&real, "restore monday --dev copy").ok();
    copy.dev.stop(Signal::TERM);
    fs::remove_dir_all(copy.path("dev")).unwrap();
    fs::rename(real.path("copy"), copy.path("dev")).unwrap();
    copy.run_again(KEDGE);

    let app = &real.manifest.apps["demo"];
    let twin = app.profile.with_file_name("twin.toml");
    fs::copy(&app.profile, &twin).unwrap();
    let twin = twin.to_str().unwrap();
    copy.admin(&["repoint", twin]).fails(1, "is a drill");
    copy.admin(&["repoint", "--to-drill", twin]).ok();
    fs::remove_file(&app.pem).unwrap();
    crate::common::kedge(twin).args(["derive", "k"]).run().ok();

    admin(&copy, "backup --out tuesday").ok();
    let places = "--authority 127.0.0.1:7000 --registry a=127.0.0.1:7010 --node a=127.0.0.1:7100";
    admin(&copy, "backup share tuesday --out share").ok();
    let restore = format!("restore tuesday --share share --old-is-dead --out new {places}");
    let mut kedge = std::process::Command::new(KEDGE);
    (kedge
        .current_dir(copy.path(""))
        .args(restore.split(' '))
        .run())
    .fails(1, "of a drill");
}
