//! Copies of every server's whole folder, with the notes outside its data.

use std::{fs, path::Path, process::Command};

use rustix::process::Signal;

use super::{Cluster, Run};

pub fn copy(from: &Path, to: &Path) {
    Command::new("cp").arg("-aT").args([from, to]).run().ok();
}

pub fn put_back(folder: &Path, old: &Path) {
    fs::remove_dir_all(folder).unwrap();
    copy(old, folder);
}

/// Does this to each key node's and replica's folder, and the place of its copy. Then starts them again.
pub fn while_stopped(cluster: &mut Cluster, each: impl Fn(&Path, &Path)) {
    let all = |it: &Cluster| [it.manifest.nodes.clone(), it.manifest.registry.clone()].concat();
    for (number, server) in all(cluster).iter().enumerate() {
        cluster.stop(server, Signal::TERM);
        let old = cluster.path(&format!("old-{number}"));
        each(server.data.parent().unwrap(), &old);
    }
    all(cluster).iter().for_each(|it| cluster.restart(it));
}
