//! The clusters that earlier releases made, in `releases/`.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use rustix::process::Signal;

use super::{Cluster, KEDGE, Run};

pub fn archives() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases")
}

pub fn tar(cluster: &Cluster, arguments: &[&str], archive: &Path, paths: &[&str]) {
    Command::new("tar")
        .current_dir(cluster.path(""))
        .args(arguments)
        .arg(archive)
        .args(paths)
        .run()
        .ok();
}

/// Runs the archived cluster on the ports of a new one, since its own may be taken.
pub fn open(archive: &Path) -> Cluster {
    open_with(archive, KEDGE.as_ref())
}

pub fn open_with(archive: &Path, executable: &Path) -> Cluster {
    let mut cluster = unpack(archive);
    cluster.run_again(executable);
    cluster
}

/// Like [`open`], but starts nothing.
pub fn unpack(archive: &Path) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.dev.stop(Signal::TERM);
    let first_port = |cluster: &Cluster| {
        let plan: toml::Table = fs::read_to_string(cluster.path("dev/dev.toml"))
            .unwrap()
            .parse()
            .unwrap();
        plan["first_port"].as_integer().unwrap()
    };
    let new = first_port(&cluster);
    for made in ["dev/cluster", "dev/apps"] {
        fs::remove_dir_all(cluster.path(made)).unwrap();
    }
    tar(&cluster, &["--no-same-owner", "-xzf"], archive, &[]);
    let old = first_port(&cluster);
    let files = Command::new("find")
        .arg(cluster.path(""))
        .args(["-name", "*.toml"])
        .run()
        .ok();
    for file in files.lines() {
        let mut text = fs::read_to_string(file).unwrap().replace(
            &format!("first_port = {old}"),
            &format!("first_port = {new}"),
        );
        for offset in 0..32 {
            text = text.replace(
                &format!("127.0.0.1:{}\"", old + offset),
                &format!("127.0.0.1:~{}\"", new + offset),
            );
        }
        fs::write(file, text.replace(":~", ":")).unwrap();
    }
    cluster
}
