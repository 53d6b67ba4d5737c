//! A profile outlives the nodes that it names.

use std::{fs, net::TcpListener, process::Command};

use crate::common::{Cluster, KEDGE, Run};

#[test]
fn a_client_whose_seeds_are_all_gone_asks_the_registry() {
    let cluster = Cluster::start();
    // They accept, and never answer.
    let silent = [(); 6].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let gone: Vec<_> = silent
        .iter()
        .map(|it| it.local_addr().unwrap().to_string())
        .collect();
    let edit = |name: &str, change: &dyn Fn(Vec<String>) -> Vec<String>| {
        let path = cluster.path(name);
        let mut profile: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        let seeds = change(profile["seeds"].clone().try_into().unwrap());
        profile["seeds"] = seeds.into();
        fs::write(path, profile.to_string()).unwrap();
    };
    let derive = || {
        let mut command = Command::new(KEDGE);
        command
            .arg("--profile")
            .arg(cluster.path("new.toml"))
            .args(["derive", "k"])
            .run()
    };
    let key = cluster.kedge("demo").args(["derive", "k"]).run().ok();
    edit(cluster.manifest.admin.to_str().unwrap(), &|_| gone.clone());
    cluster
        .admin(&["app", "issue", "demo", "--out", "new.toml"])
        .ok();

    let is_replica = |seed: &String| seed.starts_with("registry@");
    edit("new.toml", &|seeds| {
        let is_current = |seed: &String| {
            cluster
                .manifest
                .nodes
                .iter()
                .any(|it| it.url.ends_with(seed))
        };
        assert!(seeds.iter().any(is_current), "{seeds:?}");
        gone.iter()
            .cloned()
            .chain(seeds.into_iter().filter(is_replica))
            .collect()
    });
    assert_eq!(derive().ok(), key);

    edit("new.toml", &|_| gone.clone());
    derive().fails(5, "no seed in the profile is a serving node");
}
