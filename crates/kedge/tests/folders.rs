//! A server refuses a data folder from another cluster, and changes nothing in it.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use crate::common::{Cluster, Running, Server, wait_for};
use rustix::process::Signal;

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let of = |entry: std::io::Result<fs::DirEntry>| match entry.unwrap().path() {
        path if path.is_dir() => contents(&path),
        path => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    fs::read_dir(folder).unwrap().flat_map(of).collect()
}

/// As release 0.1.0 leaves a folder.
fn unmark(data: &Path) {
    let is_mark = |path: &PathBuf| {
        path.file_name()
            .unwrap()
            .as_encoded_bytes()
            .starts_with(b"cluster-")
    };
    fs::remove_file(contents(data).into_keys().find(is_mark).unwrap()).unwrap();
}

fn one_of_each(cluster: &Cluster) -> [Server; 2] {
    [&cluster.manifest.nodes, &cluster.manifest.registry].map(|all| all[0].clone())
}

#[test]
fn another_clusters_folder_is_refused_untouched_with_or_without_its_mark() {
    let mut other = Cluster::start();
    other.curl("demo", 0).put("kept", "value").ok();
    other.dev.stop(Signal::TERM);

    let mut cluster = Cluster::start();
    for (server, theirs) in one_of_each(&cluster).into_iter().zip(one_of_each(&other)) {
        cluster.kill(&server);
        let own = server.data.with_extension("own");
        fs::rename(&server.data, &own).unwrap();
        fs::rename(&theirs.data, &server.data).unwrap();
        let refuses = |saying| {
            let before = contents(&server.data);
            let mut command = Command::new(&server.command[0]);
            command.args(&server.command[1..]).arg("--stop-with-stdin");
            let log = cluster.path("refusal.log");
            let mut running = Running::start(&mut command, &log);
            assert_eq!(wait_for("a refusal", || running.exit()).code(), Some(1));
            assert!(fs::read_to_string(&log).unwrap().contains(saying));
            assert!(contents(&server.data) == before);
        };
        refuses("is from cluster");
        unmark(&server.data);
        refuses("from another cluster or server");

        fs::remove_dir_all(&server.data).unwrap();
        fs::rename(&own, &server.data).unwrap();
        unmark(&server.data);
        cluster.restart(&server);
        cluster.await_safe();
    }
}
